package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// checkRecap holds a snapshot's recap against the batches, and against its own answer for a window, which is nil if that was refused.
func (l *life) checkRecap(p *Snapshot, r *item.Recap, sel item.Selection, table *Table) {
	since, known := r.Edges.At(sel.Since)
	if sel.Until == 0 && known && (table == nil || table.SinceSeq() != since || table.Lost().Any()) {
		l.Fatalf("the recap starts %+v after batch %d, but its table is %+v", sel, since, table)
	}
	if known {
		l.counts["edges recapped"]++
	}
	if l.rng.IntN(8) > 0 {
		return
	}
	if all := r.Roofs[0]; !all.Open || all.SinceSeq > p.keptSince() {
		l.Fatalf("no roof covers all that is kept, from batch %d: %+v", p.keptSince()+1, r.Roofs)
	}
	for _, roof := range r.Roofs {
		if roof.Open {
			roof.Seq = p.Seq()
		}
		for counter := range l.opts.Counters {
			// Each batch adds as much to /hot as to one other key.
			var hot uint64
			most := roof.Most[counter].Ceiling()
			if roof.Full {
				most *= 2
			}
			for _, b := range l.disk[roof.SinceSeq:roof.Seq] {
				hot += b.increment(counter)
			}
			if counter < item.TieredCounters && !roof.Full {
				var before uint64
				for _, b := range l.disk[roof.SinceSeq-roof.Earlier : roof.SinceSeq] {
					before += b.increment(counter)
				}
				most = min(most, roof.Tiers[counter].After(before).Ceiling())
			}
			if hot > most || 2*hot > roof.Sum[counter].Ceiling() {
				l.Fatalf("in counter %d, a key has had %d under %+v", counter, hot, roof)
			}
		}
	}
}

func TestARecapVouchesForJustTheWindowsThatNoGapTouches(t *testing.T) {
	t.Parallel()
	for gaps := range 2 * item.MostGaps {
		t.Run(fmt.Sprint(gaps), func(t *testing.T) {
			m, random := newShop(t), rand.New(rand.NewPCG(tier.Seed(t), uint64(gaps)))
			for n := int64(1); n < 100; n += 1 + random.Int64N(9) {
				m.wait(n)
				m.ship(endedAt(minutes(n)), one("/a", 1))
			}
			m.wait(101)
			for range gaps {
				since := minutes(0) + random.Int64N(6000)
				m.ship(gapFrom(since, since+random.Int64N(400)))
			}
			m.meet(0)
			p := m.s.Pin()
			r := p.Recap()
			h := proof.History{Head: proof.Source{Snapshot: proof.Snapshot{Seq: p.Seq()}}, Step: r.Step, Edges: r.Edges, Further: r.Further, Gaps: r.Gaps}
			for first := int64(0); first <= 100; first += 5 {
				for last := first + 5; last <= 105; last += 5 {
					sel := item.Selection{Since: minutes(first), Until: minutes(last)}
					want, sound := p.startOf(sel)
					// Beyond MostGaps, the time between two gaps may be lost.
					if since, _, known := h.Window(sel); known && (!sound || since != want) || !known && sound && gaps <= item.MostGaps {
						t.Errorf("with the gaps %v, the minutes %d to %d are known (%t) from %d, and sound (%t) from %d", r.Gaps, first, last, known, since, sound, want)
					}
				}
			}
			p.Close()
		})
	}
}

func TestALateRequestLeavesTheNewestEdgeDoubted(t *testing.T) {
	t.Parallel()
	m := startMachine(t, 0)
	m.add(0, 1)
	m.Store(at(1) - 5)
	m.meet(0)
	mustSend(t, m.s, "", 0, one("/a", 1))
	m.Add(10)
	mustSend(t, m.s, "", 0, one("/a", 1))
	recap := func(sent time.Time) item.Recap {
		m.request(sent, 1)
		p := m.s.PinFor(m.heard)
		defer p.Close()
		return p.Recap()
	}
	sent, edge := m.trueTime(), item.Edge{Time: at(1), Seq: 2}
	if r := recap(sent); !slices.Contains(r.Edges, edge) || r.Doubted != nil {
		t.Errorf("a prompt request gets %+v", r)
	}
	m.Add(40)
	if r := recap(sent); slices.Contains(r.Edges, edge) || !slices.Contains(r.Doubted, edge) {
		t.Errorf("a late request gets %+v", r)
	}
}

func TestARoofCoversKeysThatAFullStoreCouldNotName(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem(), newClock())
	opts.KeyLimit = 1
	s := mustOpen(t, opts)
	wantError(t, overflow(s, one("/a", 1000)), nil)
	wantError(t, overflow(s, one("/b", 1000)), nil)
	for range 2 {
		p := s.Pin()
		// Nothing shows that the 1,000 without a name were not for /a.
		if all := p.Recap().Roofs[0]; all.SinceSeq != 0 || !all.Full || all.Most[0].Ceiling() < 1000 || all.Most[0].Ceiling() > 8000 {
			t.Errorf("the roof is %+v", all)
		}
		p.Close()
		s = reopen(t, s)
	}
}

func TestTheLargestValuesStillHaveARoof(t *testing.T) {
	t.Parallel()
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	for i := range int64(4) {
		if i == 2 {
			s = reopen(t, s)
		}
		c.Store(at(i) + 10)
		wantError(t, overflow(s, one(fmt.Sprint("/", i), item.MaxValue), one(fmt.Sprint("/b", i), item.MaxValue)), nil)
		p := s.Pin()
		for _, roof := range p.Recap().Roofs {
			if roof.Open && (roof.Most[0] != item.Levels-1 || roof.Sum[0] != item.Unbounded) {
				t.Errorf("in hour %d a roof is %+v", i, roof)
			}
		}
		p.Close()
	}
}

func TestALineageLeadsThroughItsOwnEnds(t *testing.T) {
	t.Parallel()
	s, other := mustOpen(t, testOptions(vfs.NewMem(), newClock())), mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "p", 1, one("/a", 1))
	mustSend(t, other, "p", 1, one("/a", 2))
	p := s.Pin()
	end := p.End()
	p.Close()
	s = reopen(t, s)
	mustSend(t, s, "p", 2, one("/a", 1))
	p, q := s.Pin(), other.Pin()
	defer p.Close()
	defer q.Close()
	if !p.LeadsThrough(end) || q.LeadsThrough(end) {
		t.Errorf("the store leads through its end: %t, and another does: %t", p.LeadsThrough(end), q.LeadsThrough(end))
	}
}

// Every call that pins a snapshot pays for this.
func BenchmarkRecap(b *testing.B) {
	c := newClock()
	s := mustOpen(b, testOptions(vfs.NewMem(), c))
	for i := range int64(12 * 24 * 40) {
		if i%12 == 0 && (i%(12*24) == 0 || i > 12*24*37) || i > 12*24*40-30 {
			c.Store(at(0) + 300*i + 10)
			must(0, overflow(s, one("/a", 1)))
		}
	}
	p := s.Pin()
	defer p.Close()
	for b.Loop() {
		p.Recap()
	}
}
