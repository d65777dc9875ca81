package store

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// The whole fleet's clocks are wrong for six hours, in which the machine boots.
func TestABootMakesNoWrongTimeFinal(t *testing.T) {
	for _, c := range []struct {
		wrong          int64
		mendedWhileOff bool
	}{{-2 * hour, false}, {-2 * hour, true}, {2 * hour, false}} {
		for _, start := range []func(*testing.T, int64) *machine{startHardware, startMachine} {
			t.Run(fmt.Sprint(c), func(t *testing.T) {
				m := start(t, 0)
				var wrong int64
				for h := range int64(16) {
					switch h {
					case 4:
						wrong = c.wrong
					case 10:
						wrong = 0
					}
					m.wallError.Store(wrong)
					if h == 8 && !c.mendedWhileOff || h == 10 && c.mendedWhileOff {
						m.reboot(60)
					}
					m.Add(300)
					m.meet(wrong)
					m.add(h, 1<<h)
					m.Add(300)
					m.meet(wrong)
				}
				for h := range int64(16) {
					if got, err := m.value(at(h), at(h+1)); err == nil && got != 1<<h {
						t.Errorf("hour %d has %b", h, got)
					}
				}
				m.want(0, 1, 1)
				m.want(14, 15, 1<<14)
			})
		}
	}
}

func TestAStepForwardThatIsUndoneWhileOffShiftsNoWindow(t *testing.T) {
	if knownbug.Open(t, 1608, "hour 4 has 4") {
		return
	}
	m := startMachine(t, 0)
	m.add(0, 1)
	m.Add(300)
	m.meet(0)
	m.wallError.Store(2 * hour)
	for h := int64(0); h < 5; h++ {
		m.Add(300)
		m.meet(2 * hour)
		m.add(h, 1<<h)
	}
	m.Add(300)
	m.meet(2 * hour)
	m.wallError.Store(0)
	m.reboot(8 * hour)
	m.meet(0)
	if got, err := m.value(at(4), at(5)); err == nil && got != 1<<4 {
		t.Errorf("hour 4 has %d", got)
	}
}
