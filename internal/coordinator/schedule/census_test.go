package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
)

func TestACensusIsOfTheHardViewsKeysAndServesNoOthers(t *testing.T) {
	s, now := New(Config{Counters: 3}), time.Unix(100*3600, 0)
	hourAgo := now.Unix() - 3600
	for _, selection := range []item.Selection{{Counter: 1, Prefix: "/è/"}, {Counter: 2, Prefix: "/é/a/", Since: hourAgo}, {Counter: 2, Prefix: "/é/b/", Since: hourAgo + 300}} {
		v := s.view(s.keyOf(&Question{Selection: selection, K: 10, arrived: now}))
		v.hard, v.asks = true, 2
	}
	// Each is given up in turn, as where all time is on disk and the last hour is not.
	for _, want := range []item.Selection{{Prefix: "/"}, {Counter: 2, Prefix: "/é/", Since: hourAgo}, {Counter: 2, Prefix: "/é/b/", Since: hourAgo + 300}} {
		got, wanted := s.hardKeys(now)
		if !wanted || got != want {
			t.Fatalf("the census is of %+v (%v), not %+v", got, wanted, want)
		}
		s.giveUpCensus(now, got)
	}
	if _, wanted := s.hardKeys(now); wanted {
		t.Error("a census is wanted again at once")
	}

	c := census{table: new(plan.Census), keys: item.Selection{Counter: 2, Prefix: "/a", Since: hourAgo}}
	for selection, want := range map[item.Selection]bool{
		{Counter: 2, Prefix: "/a/b", Since: hourAgo + 300}:   true,
		{Counter: 1, Prefix: "/a", Since: hourAgo}:           false,
		{Counter: 2, Prefix: "/", Since: hourAgo}:            false,
		{Counter: 2, Prefix: "/a"}:                           false,
		{Counter: 2, Prefix: "/a", Since: hourAgo, Depth: 1}: false,
	} {
		if c.reaches(selection) != want {
			t.Errorf("it reaches %+v: %v", selection, !want)
		}
	}
}

func TestACensusThatAnOutageHasSpoiltIsTriedAgainSoon(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 100 {
		w.add(100*time.Millisecond, 1000, "west", 100)
	}
	v := w.view(w.keyOf(&Question{K: 10, arrived: w.now}))
	v.hard, v.asks = true, 2
	enrolWhile := func(away *Absence) {
		for _, s := range w.sites[51:] {
			s.Absence = away
		}
		w.observe()
		w.enrol(w.now)
		w.run(5 * time.Minute)
	}
	enrolWhile(&Absence{Reason: client.Unreachable})
	if w.census.table != nil {
		t.Fatal("half of the fleet was enough for a census")
	}
	enrolWhile(nil)
	if w.census.table == nil {
		t.Error("the whole fleet has no census")
	}
}
