package fleet

// How far the coordinator's wall clock has been set. A branch that was off cannot see that in its
// own clocks, so each request tells it: see manifest.CoordinatorClock.
//
// Within a boot, the sum of the steps is the change in the wall clock less the uptime. A file
// carries the sum over to the next boot. That goes on from it only once a branch has agreed with
// the clock, since a machine often boots with a wrong time, and is put right a moment later.
// A step from between the two boots is learned from the branches: see branchboots.go.

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"time"

	"github.com/fernway/treetop/internal/sys/durable"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// clockSteps is the contents of that file. It is replaced, never changed.
type clockSteps struct {
	// ID is random. Sums can be compared only under the same one.
	ID uint64 `json:"id"`
	// Sum is in seconds, and is above 0 if the clock has been set forward.
	Sum int64 `json:"sum"`
	// In the machine's boot Boot, the wall clock less the uptime is Origin plus the sum.
	Boot   string `json:"boot"`
	Origin int64  `json:"origin"`
	// Boots has those of the branches that were heard in that boot, at the coordinator's uptime.
	Boots map[string]branchBoot `json:"boots,omitempty"`
	// Earlier has those from before it, at the wall clock less the sum, until the vote on them ends.
	Earlier map[string]branchBoot `json:"earlier,omitempty"`
}

// loadClockSteps begins a new sum if the file is missing or damaged.
func loadClockSteps(path string) *clockSteps {
	var s clockSteps
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &s) != nil || s.ID == 0 {
		return &clockSteps{ID: rand.Uint64() | 1}
	}
	return &s
}

// sumAt returns the sum of the steps at a reading of both clocks.
func (s *clockSteps) sumAt(now time.Time, up uptime.Reading) int64 {
	if up.Boot != s.Boot {
		return s.Sum
	}
	return now.Add(-up.Elapsed).Unix() - s.Origin
}

// after returns what to save after a reading, or s if nothing has changed. So many branches' clocks agree with it, and so many do not.
func (s *clockSteps) after(now time.Time, up uptime.Reading, agreeing, differing int) *clockSteps {
	next := *s
	switch sum := s.sumAt(now, up); {
	case agreeing == 0 && differing > 0: // this clock alone is wrong, and a boot may mend it
		return s
	case up.Boot != s.Boot && agreeing > 0:
		next.Boot, next.Origin = up.Boot, now.Add(-up.Elapsed).Unix()-s.Sum
		next.Boots, next.Earlier = nil, s.bootsSoFar()
	case max(sum-s.Sum, s.Sum-sum) > 1:
		next.Sum = sum
	default:
		return s
	}
	return &next
}

// followClockSteps looks at the clocks each second, and once more when ctx ends. It is apart from sweep, since the disk may hang.
func (f *Fleet) followClockSteps(ctx context.Context) {
	saved, failing := f.clockSteps.Load(), false
	var votes []time.Duration
	var differing int
	for running := true; running; {
		running = uptime.Sleep(ctx, sweepEvery)
		if running { // or else the connections are closing
			votes, differing = f.clockVotes(f.now())
		}
		now, up := f.config.Now(), f.config.Uptime()
		steps := f.clockSteps.Load().after(now, up, len(votes), differing)
		steps = steps.afterBoots(up, f.branchBoots(), int64(f.clockTolerance()/time.Second))
		f.clockSteps.Store(steps)
		if steps == saved || f.config.ClockFile == "" {
			continue
		}
		text, _ := json.Marshal(steps) // strings and numbers cannot fail
		err := durable.Replace(f.config.ClockFile, text)
		if err == nil {
			saved = steps
		} else if !failing {
			f.log.Warn("cannot save how far the clock has been set", "error", err)
		}
		failing = err != nil
	}
}
