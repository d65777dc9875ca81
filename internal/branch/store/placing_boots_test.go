package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// Old lines arrive among boots, pauses and wrong clocks. None of those can have touched their times, so every day must stay.
func TestOldLinesKeepTheirDaysThroughBootsAndPauses(t *testing.T) {
	t.Parallel()
	const day, days = 24 * hour, 20
	for seed := range uint64(tier.Size(20, 200)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng, m := rand.New(rand.NewPCG(tier.Seed(t), seed)), newMachine(t)
			m.steady = rng.IntN(4) == 0
			m.Store(minutes(0))
			m.reboot(0)
			if rng.IntN(4) > 0 {
				m.meet(0)
			}
			for ago := int64(days); ago > 2; ago-- {
				m.ship(endedAt(midnight-ago*day), one("/a", 1))
				m.ship(endedAt(midnight-ago*day+day-1), one("/a", uint64(ago)))
				m.Add(rng.Int64N(60))
				switch rng.IntN(12) {
				case 0:
					m.wallError.Store([]int64{0, 0, -12 * hour, 3 * hour}[rng.IntN(4)])
					m.reboot(rng.Int64N(2 * hour))
				case 1:
					if !m.steady {
						m.pause(rng.Int64N(2 * hour))
					}
				case 2:
					m.restart()
				}
			}
			if rng.IntN(2) == 0 { // a clock with no battery may start before all of the lines
				m.wallError.Store(-400 * day)
				m.reboot(15)
			}
			m.wallError.Store(0)
			m.reboot(15)
			m.meet(0)
			for ago := int64(days); ago > 2; ago-- {
				m.wantLines(midnight-ago*day, midnight-ago*day+day, 1+uint64(ago), 0)
			}
		})
	}
}

func TestAMidnightThatABootWithASlowClockCrossedKeepsItsSums(t *testing.T) {
	t.Parallel()
	const day = 24 * hour
	m := startHardware(t, 0)
	m.meet(0)
	m.add(20, 1000)
	m.Add(5)
	m.meet(0)
	m.wallError.Store(-12 * hour)
	m.reboot(12 * hour)
	m.add(32, 1)
	m.wallError.Store(0)
	m.meet(0)
	for days := int64(2); days < 60; days++ {
		m.add(24*days, 1)
		m.meet(0)
	}
	p := m.s.PinFor(m.heard)
	defer p.Close()
	if _, err := p.seqAt(midnight+day, p.manifest.Midnights()...); err != nil {
		t.Error(err)
	}
}
