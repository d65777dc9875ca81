package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
)

// forgetFilters drops the tallies that have a filter, unless a table holds them.
func (s *Store) forgetFilters() {
	must(0, s.whileOpen(func() {
		for t := range s.tallies.all {
			if t.sieve != nil && t.holders == 0 {
				s.tallies.drop(t)
			}
		}
	}))
}

// The unfiltered tally is behind the snapshot, at it or beyond it, while keys come, move to the tail and are forgotten.
func TestRemaindersAgainstModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, c, m := rand.New(rand.NewPCG(seed, 0)), newClock(), new(model)
			opts := testOptions(vfs.NewMem(), c)
			opts.Retention, opts.limits.tallies = time.Duration(seed%2)*2*time.Hour, 40
			keys := 1500
			if seed == 2 {
				keys, opts.MemoryKeys = 150, 150
			}
			s, taken := mustOpen(t, opts), 0
			send := func() {
				lines := make([]line, keys/8)
				for i := range lines {
					n := rng.IntN(keys)
					lines[i] = line{fmt.Sprint("/", min(n%5, 1), pick(rng, "/", "-"), n%7, "-", n), [2]uint64{1 + rng.Uint64N(1000), rng.Uint64N(3)}}
				}
				c.Add(rng.Int64N(hour / 4))
				mustSend(t, s, "", 0, lines...)
				m.add(c.Load(), lines)
			}
			for range 30 {
				send()
				settle(s)
				pins := []*Snapshot{s.Pin()}
				whole := item.Selection{Counter: rng.IntN(2), Prefix: pick(rng, "", "/1"), Depth: pick(rng, 0, 0, 2), Since: pick(rng, 0, (c.Load()/hour-1)*hour)}
				if whole.Since != 0 && rng.IntN(3) == 0 {
					whole.Until = whole.Since + hour
				}
				send()
				pins = append(pins, s.Pin())
				wantError(t, m.check(rng, pick(rng, pins...), whole), nil)

				sel, first := whole, rng.IntN(2)
				sel.Filter = pick(rng, item.Filter{Exclude: "3-"}, item.Filter{Exclude: "12\x0045"}, item.Filter{Exclude: "nothing"}, item.Filter{Contains: "1"})
				table := must(pins[first].Select(sel))
				if table.ready() {
					table.tally.mu.Lock()
					table.tally.takeRemainder(pins[first])
					taken += min(len(table.tally.heads), 1)
					table.tally.unlock()
				}
				for _, p := range []*Snapshot{pins[first], pins[1-first]} {
					// With a tail, which may begin at any moment, a histogram is only a guide.
					if err := m.checkFamiliar(p, sel, 30); !must(p.Select(sel)).Spilled() {
						wantError(t, err, nil)
					}
					wantError(t, m.check(rng, p, sel), nil)
					wantError(t, m.check(rng, p, whole), nil)
				}
				pins[0].Close()
				pins[1].Close()
				s.forgetFilters()
			}
			if taken < 5 {
				t.Errorf("only %d tallies were made from the unfiltered one", taken)
			}
		})
	}
}

func TestOnlyAFilterThatDropsFewKeysStartsFromTheUnfilteredTally(t *testing.T) {
	s, _ := manyDirectories(t, newClock(), 1<<20)
	p := s.Pin()
	whole := must(p.Select(item.Selection{}))
	whole.Total()
	whole.tally.mu.Lock()
	whole.tally.summary.addToSum(1) // which shows in any tally that is made from it
	whole.tally.unlock()
	for filter, extra := range map[item.Filter]uint64{{Exclude: "/7/"}: 1, {Contains: "/7/"}: 0} {
		sel := item.Selection{Filter: filter}
		for _, value := range s.sums(sel, 0, 1) {
			extra += value
		}
		if total := must(p.Select(sel)).Total(); total != float64(extra) {
			t.Errorf("%+v has the total %v, want %d", filter, total, extra)
		}
	}
}
