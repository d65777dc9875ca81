package store

import (
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	reports "github.com/fernway/treetop/internal/core/report"
)

// BenchmarkRises times what a familiar question by rise adds to a branch's work.
func BenchmarkRises(b *testing.B) {
	t, c := traffic{*benchKeys}, newClock()
	s := openSubject(b.TempDir(), c)
	defer s.Close()
	t.pass(b, s.apply, 24, 1)
	for range 5 {
		c.Add(step)
		for range step {
			must(0, s.apply(t.requests(updatesPerSecond)))
		}
		settle(s.Store)
	}
	since := c.Load()/step*step - step
	find := func() {
		p := s.Pin()
		defer p.Close()
		now, before := must(p.Select(item.Selection{Counter: 1, Since: since})), must(p.Select(item.Selection{Counter: 1, Since: since - 2*step, Until: since}))
		if reports.FindRisen(now, before).Floor == 0 {
			b.Fatal("it has compared every key", now.Err(), now.Total())
		}
	}
	find()
	for b.Loop() {
		b.StopTimer()
		must(0, s.apply(t.requests(updatesPerSecond)))
		b.StartTimer()
		find()
	}
}
