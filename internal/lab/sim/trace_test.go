package sim

import (
	"math"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func TestTheTraceHasTheFullestWindowByCause(t *testing.T) {
	t.Parallel()
	f := settledFleet(t, 0)
	f.Traces()
	waits(t, f, client.Question{Prefix: "/img/0/", Cold: true})
	before, _ := f.Carried(0)
	f.RunUntil(f.Now().Add(time.Minute))
	up, _ := f.Traces()
	for _, trace := range []Trace{up.All, up.Fullest} {
		if trace.Ledger.Total() != trace.Bytes || trace.Bytes <= 0 || trace.Bytes > int64(trace.Links)*before.Bytes {
			t.Errorf("the ledger of %+v does not add up", trace)
		}
		if got := trace.Causes["first-time small, leaders"].Kinds()["leaders"]; got == 0 || got != trace.Ledger.Kinds()["leaders"] {
			t.Errorf("%+v has %d bytes of the question's leaders", trace, got)
		}
	}
	if up.All.Links != 3 || 3*up.Fullest.Needed() < up.All.Needed() || up.Fullest.Branch == "" {
		t.Errorf("the fullest is %+v, and all are %+v", up.Fullest, up.All)
	}
	if later, _ := f.Traces(); later.All.Bytes != 0 {
		t.Errorf("a second call gave %+v", later)
	}
}

func TestTestsAndParityDoNotMakeAWindowTheFullest(t *testing.T) {
	t.Parallel()
	var recent recentEntries
	var fullest Trace
	for _, window := range []Ledger{{Tests: 90, Spare: 30, Headers: 10}, {Spare: 5, Headers: 20}, {Headers: 19}} {
		for key, n := range window {
			recent.enter(entry{key: key}, n)
		}
		for range recent.seconds {
			recent.tick(origin, &fullest)
		}
	}
	if fullest.Bytes != 25 || fullest.Needed() != 20 {
		t.Errorf("the fullest is %+v", fullest)
	}
}

func TestAnExplanationDividesEachRoundsTime(t *testing.T) {
	t.Parallel()
	f := settledFleet(t, 0)
	var rounds []client.Round
	f.Ask(0, "staff", client.Question{By: "requests", K: 100, Cold: true, Explain: true}, time.Minute, func(a *client.Answer, err error) {
		if err != nil {
			t.Fatal(err)
		}
		rounds = a.Explain.Rounds
	})
	f.RunWhile(func() bool { return rounds == nil })
	for _, r := range rounds {
		c := r.Last
		if c == nil || r.Ninetieth == nil || r.HalfSeconds < 0.2 || r.HalfSeconds > r.NinetySeconds || r.NinetySeconds > r.Seconds {
			t.Fatalf("a round is %+v", r)
		}
		sum := c.HeldSeconds + c.ShareSeconds + c.RoundTripSeconds + c.SendingSeconds + c.BranchSeconds + c.CoordinatorSeconds
		if math.Abs(sum-r.Seconds) > 1e-6 || math.Abs(c.RoundTripSeconds-0.2) > 0.02 || c.ShareSeconds > 0 {
			t.Errorf("a round of %v s on idle links of 200 ms has %+v", r.Seconds, *c)
		}
	}
}
