package sim

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
)

// settledFleet returns three branches on one kind of slow link, which have been surveyed.
func settledFleet(t *testing.T, readTimes float64) *Fleet {
	w, err := workload.New(workload.Spec{Shape: "mixed", Seed: 1, Branches: 3, Counters: 20_000, Rate: 10, Interval: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	sites, err := launch.Spec{Branches: 3, Seed: 1, Links: "512kbps/200ms"}.Sites()
	if err != nil {
		t.Fatal(err)
	}
	f, err := New(Config{Workload: w, Sites: sites, Seed: 1, Cores: 2, ReadTimes: readTimes})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	f.RunUntil(f.Now().Add(2 * time.Minute))
	return f
}

// waits asks some questions, a tenth of a second apart, and returns how long each took.
func waits(t *testing.T, f *Fleet, questions ...client.Question) []time.Duration {
	took, left := make([]time.Duration, len(questions)), len(questions)
	for i, q := range questions {
		sent := f.Now()
		q.By, q.K = "requests", 10
		f.Ask(0, "staff", q, time.Minute, func(a *client.Answer, err error) {
			if err != nil || a.Status != client.Exact {
				t.Errorf("%+v has no exact answer: %v", q, err)
			}
			took[i], left = f.Now().Sub(sent), left-1
		})
		f.RunUntil(sent.Add(time.Second / 10))
	}
	f.RunWhile(func() bool { return left > 0 })
	return took
}

func TestTheLedgersAddUpToWhatTheLinksCarried(t *testing.T) {
	f := settledFleet(t, 0)
	waits(t, f, client.Question{Prefix: "/img/0/"}, client.Question{Depth: 2}, client.Question{Contains: []string{"sale"}})
	f.RunUntil(f.Now().Add(5 * time.Second))
	up, down, links := f.Ledgers()
	var carriedUp, carriedDown int64
	for b := range links {
		u, d := f.Carried(b)
		carriedUp, carriedDown = carriedUp+u.Bytes, carriedDown+d.Bytes
	}
	for _, way := range []struct {
		ledger  Ledger
		carried int64
		kinds   []string
	}{
		{up, carriedUp, []string{Headers, Spare, Tests, Signals, Envelope, Upkeep, "values", "leaders"}},
		{down, carriedDown, []string{Headers, Spare, Signals, Envelope, Upkeep, "names"}},
	} {
		kinds, sum := way.ledger.Kinds(), int64(0)
		for _, n := range kinds {
			sum += n
		}
		if sum != way.carried {
			t.Errorf("%v adds up to %d, but the links carried %d", kinds, sum, way.carried)
		}
		for _, kind := range way.kinds {
			if kinds[kind] <= 0 {
				t.Errorf("%v has no %s", kinds, kind)
			}
		}
	}
}

func TestEveryFieldThatHasAKindExists(t *testing.T) {
	for name := range fieldKinds {
		message, field, _ := strings.Cut(name, ".")
		m := wire.File_ask_proto.Messages().ByName(protoreflect.Name(message))
		if m == nil || m.Fields().ByName(protoreflect.Name(field)) == nil {
			t.Errorf("there is no field %s: give its kind to what has taken its place", name)
		}
	}
}

func TestFirstReadsWaitForEachOtherAndFamiliarOnesPass(t *testing.T) {
	// These branches are as slow as full-size ones would be on machines a tenth as fast.
	quick, slow := settledFleet(t, 0), settledFleet(t, 10*timedKeys/20_000)
	questions := []client.Question{{Contains: []string{"sale"}}, {Contains: []string{"gift"}}, {}}
	pass := 10 * readTimes[textPass].allKeys
	before, after := waits(t, quick, questions...), waits(t, slow, questions...)
	if after[0] < pass || after[1] < 2*pass || before[1] > pass || after[2] > before[2]+time.Second/10 {
		t.Errorf("with a pass of %v they waited %v, and without %v", pass, after, before)
	}
	if again := waits(t, slow, questions[0]); again[0] > time.Second {
		t.Errorf("asked again, a filter took %v", again[0])
	}
}
