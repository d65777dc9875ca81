package branch

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestARefusedStandInRecordsNoLoss(t *testing.T) {
	t.Parallel()
	n := start(t)
	want(t, post(t, n, "", "key\trequests\n/full\t1125899906842623\n"), "200", `"seq":1`)
	for _, c := range []struct {
		body, isNew  string
		status, owed int
	}{
		{"key\trequests\n/a\tmany\n", "", 400, 0},
		{"key\trequests\n/full\t1\n", "", 400, 0},
		{"key\trequests\n", "true", 400, 0},
		{"key\trequests\n", "", 200, 1},
	} {
		request, err := http.NewRequest("POST", n.URL()+"/v1/updates?producer=p&batch=1", strings.NewReader(c.body))
		check(t, err)
		request.Header = http.Header{"Content-Type": {typeTSV}, client.LossHeader: {"1"}, client.NewBatchHeader: {c.isNew}}
		reply, err := http.DefaultClient.Do(request)
		check(t, err)
		check(t, reply.Body.Close())
		if owed := n.store.Health().Owed; reply.StatusCode != c.status || len(owed) != c.owed {
			t.Fatalf("%+v got %d, and the branch is owed %v", c, reply.StatusCode, owed)
		}
	}
}

func TestNoProducerBeginsUnderTheNameOfAReport(t *testing.T) {
	t.Parallel()
	n := start(t)
	want(t, post(t, n, "?producer=p.lost-7&batch=2", "key\trequests\n"), "409", "")
	want(t, post(t, n, "?producer=p.lost-7&batch=1", oneUpdate), "400", "another name")
	if !n.store.Health().Behind {
		t.Error("a batch has undone the report of a loss")
	}
}

func TestACopyWaitsForProducersThatAreNamedLikeReports(t *testing.T) {
	m := newMachine(t)
	b := m.send("shop.lost-and-found")
	_, err := b.store.Apply(t.Context(), b.store.NewBatch("shop.lost-1", 1)) // as an earlier release allowed
	check(t, err)
	b.stop()
	m.ProgressFile += ".lost"
	b = m.send()
	check(t, b.store.Owe(map[string]uint64{"p": 4}))
	if unheard := b.store.Health().Unheard; !slices.Equal(unheard, []string{"p", "q", "shop.lost-1", "shop.lost-and-found"}) {
		t.Errorf("it waits for %v", unheard)
	}
}

// Each Flush gets only a few requests, and the loss is accepted after the first.
func TestAnOldProducerSoonCountsAgainAtANewDisk(t *testing.T) {
	t.Parallel()
	const last = 100_000
	n := start(t)
	var giveUp func()
	requests := 0
	c, err := client.New(client.Config{Servers: []string{n.URL()}, Transport: transport(func(r *http.Request) (*http.Response, error) {
		requests++
		if requests%6 == 0 {
			giveUp()
		}
		return http.DefaultTransport.RoundTrip(r)
	})})
	check(t, err)
	p := c.NewProducer("p", last, "requests")
	check(t, p.Add("/new", 7))
	flush := func() error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		giveUp = cancel
		_, err := p.Flush(ctx)
		return err
	}
	if flush() == nil || !n.store.Health().BeyondReplay() {
		t.Fatalf("after the first Flush it is %+v", n.store.Health())
	}
	check(t, n.store.AcceptLoss())
	for flush() != nil && requests < 60 {
	}
	if next := n.store.NextBatch("p"); next <= last+1 || n.store.Health().Behind {
		t.Errorf("after %d requests it expects batch %d, and is %+v", requests, next, n.store.Health())
	}
}

func TestStandInsCoverOnlyWhatIsGone(t *testing.T) {
	m := newMachine(t)
	b := m.send()
	c, err := client.New(client.Config{Servers: []string{b.URL()}})
	check(t, err)
	defer c.Close()
	one := client.NewBatch("requests")
	check(t, one.Add("/kept", 1))
	var asked uint64
	_, err = c.Deliver(t.Context(), client.Delivery{Producer: "r", Number: 40_000, Batch: one, Earlier: func(number uint64) (*client.Batch, error) {
		asked++
		if number != asked {
			t.Fatalf("call %d is for batch %d", asked, number)
		} else if number == 3 || number == 30_000 {
			return one, nil
		}
		return nil, client.ErrGone
	}})
	check(t, err)
	b.stop()
	b = m.send()
	if got := (&faultyLine{T: t, node: b.Node, config: m.Config}).count("/kept"); got != 3 || !b.store.Health().BeyondReplay() {
		t.Errorf("it has counted %d, and is %+v", got, b.store.Health())
	}
}

// The producer's first attempt ends between its skip and its report.
func TestALateReportUndoesNoAcceptanceOfItsLoss(t *testing.T) {
	t.Parallel()
	n := start(t)
	want(t, post(t, n, "?producer=p&batch=9", oneUpdate), "409", "")
	check(t, n.store.AcceptLoss())
	for _, lost := range []uint64{1, 9, 10} {
		want(t, post(t, n, "?batch=2&producer="+client.LossReport("p", lost), "key\trequests\n"), "409", "")
		if n.store.Health().Behind != (lost > 9) {
			t.Errorf("after the report of batch %d it is %+v", lost, n.store.Health())
		}
	}
}
