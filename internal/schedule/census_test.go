package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/plan"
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
