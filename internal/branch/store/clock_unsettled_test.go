package store

import (
	"fmt"
	"testing"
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

// countFiveHours has the machine take a batch in each of five hours from first on, while every clock is off by so many seconds.
func (m *machine) countFiveHours(first, wrong int64) {
	m.wallError.Store(wrong)
	for h := first; h < first+5; h++ {
		m.Add(300)
		m.meet(wrong)
		m.add(h, 1<<h)
	}
	m.Add(300)
	m.meet(wrong)
}

// Every clock is two hours wrong for five hours. The machine is off when the error begins, or ends, or both.
func TestAStepThatIsMadeOrUndoneWhileOffShiftsNoWindow(t *testing.T) {
	for _, wrong := range []int64{2 * hour, -2 * hour} {
		for _, off := range []struct{ before, after int64 }{{0, 8 * hour}, {0, 3 * day}, {3 * hour, 0}, {3 * hour, 8 * hour}} {
			for _, start := range []func(*testing.T, int64) *machine{startHardware, startMachine} {
				t.Run(fmt.Sprint(wrong, off), func(t *testing.T) {
					m := start(t, 0)
					m.coordinator = 1
					m.countFiveHours(0, 0)
					if off.before > 0 {
						m.wallError.Store(wrong)
						m.reboot(off.before)
					}
					m.countFiveHours(8, wrong)
					m.wallError.Store(0)
					if off.after > 0 {
						m.reboot(off.after)
						// The first coordinator that it meets is new.
						m.coordinator = 2
						m.meet(0)
						m.coordinator = 1
					}
					m.meet(0)
					m.restart()
					m.meet(0)
					for h := range int64(16) {
						var want uint64
						if h < 5 || 8 <= h && h < 13 {
							want = 1 << h
						}
						if got, err := m.value(at(h), at(h+1)); err == nil && got != want {
							t.Errorf("hour %d has %d", h, got)
						}
					}
					if off.after < day {
						m.want(0, 1, 1)
					}
				})
			}
		}
	}
}

// The fleet's time stays right, so a pause and a boot cost no more edges than they do with a coordinator that says nothing.
func TestACoordinatorThatHasNotSteppedCostsNoWindow(t *testing.T) {
	m := startMachine(t, 0)
	m.coordinator = 1
	m.meet(0)
	m.pause(2 * hour)
	m.countFiveHours(2, 0)
	m.reboot(8 * hour)
	m.meet(0)
	for h := int64(3); h < 7; h++ {
		m.want(h, h+1, 1<<h)
	}
}
