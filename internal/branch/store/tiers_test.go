package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// Keys come, turn hot and expire, so slots are reused and the meter's buckets split. The branch restarts, and steps are skipped.
func TestTiersHoldForEveryKeyOfAStore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		m, rng := startMachine(t, 0), rand.New(rand.NewPCG(seed, 0))
		m.shareRetention(2 * day * time.Second)
		var batches []map[string]uint64
		first, lowered, forgot := 0, 0, false
		for range 300 {
			keys := m.s.Health().Keys
			switch rng.IntN(40) {
			case 0:
				m.restart()
			case 1:
				m.reboot(rng.Int64N(hour))
			case 2:
				for range 8 {
					m.Add(hour * 8)
					m.meet(0)
				}
				first += 1000
			case 3:
				first++
			}
			m.Add(rng.Int64N(150))
			m.meet(0)
			forgot = forgot || m.s.Health().Keys < keys
			batch := map[string]uint64{}
			for range 200 {
				rank := rng.IntN(1 << rng.IntN(13))
				batch[fmt.Sprint("/", first+rank)] += 1 + rng.Uint64N(10000)/uint64(1+rank)
			}
			var updates []line
			for key, value := range batch {
				updates = append(updates, one(key, value))
			}
			mustSend(t, m.s, "", 0, updates...)
			batches = append(batches, batch)
			p := m.s.Pin()
			for _, roof := range p.Recap().Roofs {
				if roof.Open {
					roof.Seq = p.Seq()
				}
				lowered += checkTiers(t, roof, batches)
			}
			p.Close()
		}
		if lowered == 0 || !forgot {
			t.Errorf("seed %d: tiers lowered %d roofs, and keys expired: %t", seed, lowered, forgot)
		}
	}
}

// checkTiers holds a roof's tiers against every key's gain, and returns for how many keys they are below the roof.
func checkTiers(t *testing.T, roof item.Roof, batches []map[string]uint64) (lowered int) {
	if roof.Earlier == 0 {
		return 0
	}
	sum := func(since, seq uint64) map[string]uint64 {
		sums := map[string]uint64{}
		for _, batch := range batches[since:seq] {
			for key, value := range batch {
				sums[key] += value
			}
		}
		return sums
	}
	had := sum(roof.SinceSeq-roof.Earlier, roof.SinceSeq)
	for key, gain := range sum(roof.SinceSeq, roof.Seq) {
		most := roof.Tiers[0].After(had[key])
		if gain > most.Ceiling() {
			t.Fatalf("%s has gained %d after %d, under %+v", key, gain, had[key], roof)
		}
		if most < roof.Most[0] {
			lowered++
		}
	}
	return lowered
}
