package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// docs/time.md: if one bad time server misleads the whole fleet, "is put right within a day, and the branch has not booted
// meanwhile, … no key was forgotten for it". Here it is a year fast for two hours, and in that time steps by two minutes more.
func TestATimeServerThatStepsAgainWhileItIsWrongForgetsNothing(t *testing.T) {
	if knownbug.Open(t, 10) {
		return
	}
	for _, again := range []int64{120, -120} {
		t.Run(fmt.Sprint(again), func(t *testing.T) {
			m := newMachine(t)
			m.opts.Retention = 35 * 24 * time.Hour
			m.reboot(0)
			m.add(0, 1000)
			for _, wrong := range []int64{0, year, year + again, 0} {
				m.Add(hour)
				m.wallError.Store(wrong)
				m.meet(wrong)
			}
			if got, err := m.value(0, 0); got != 1000 || err != nil {
				t.Errorf("a key of four hours ago has %d (%v), want 1000", got, err)
			}
		})
	}
}
