package store

import (
	"fmt"
	"testing"
	"time"
)

// docs/reference/time.md: if one bad time server misleads the whole fleet, "is put right within a day, and the branch has not booted
// meanwhile, … no key was forgotten for it". Here it is a year fast for two hours, and in that time steps by two minutes more.
func TestATimeServerThatStepsAgainWhileItIsWrongForgetsNothing(t *testing.T) {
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

// Each fault ends with every clock right, well within the retention of 35 days.
func TestNoWrongTimeAgesKeys(t *testing.T) {
	for name, fault := range map[string]func(*machine){
		"a week under a bad time server, with a boot each night": func(m *machine) {
			m.wallError.Store(year)
			for range 7 {
				m.reboot(8 * hour)
				m.meet(year)
				m.Add(16 * hour)
				m.meet(year)
			}
		},
		"a time server is slow for three days": func(m *machine) {
			m.wallError.Store(-year)
			for range 4 {
				m.meet(-year)
				m.Add(day)
			}
			m.wallError.Store(0)
			m.meet(0)
			m.Add(3 * day)
		},
		"corrections that the wall clock does not share": func(m *machine) {
			for off := int64(day); off < 50*day; off += day {
				m.Add(2 * hour)
				m.meet(off)
			}
			m.Add(3 * day)
			m.meet(49 * day)
		},
		"corrections into the past, and on from there": func(m *machine) {
			for _, off := range []int64{-year, -year + 2*day, -year + 4*day, -year + 6*day} {
				m.meet(off)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			m.opts.Retention = 35 * 24 * time.Hour
			m.reboot(0)
			m.add(0, 1000)
			m.Add(100)
			m.meet(0)
			fault(m)
			m.wallError.Store(0)
			m.Add(hour)
			m.meet(0)
			if horizon := m.s.published().Horizon; horizon != 0 {
				t.Errorf("the horizon is %d", horizon)
			}
			if got, err := m.value(0, 0); got != 1000 || err != nil {
				t.Errorf("the key has %d (%v), want 1000", got, err)
			}
		})
	}
}

// It is up for eight hours a day, so each night is believed four days later.
func TestAMachineThatIsOffEveryNightStillForgets(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.opts.Retention = 7 * 24 * time.Hour
	for range 60 {
		m.reboot(16 * hour)
		m.meet(0)
		mustSend(t, m.s, "", 0, one(fmt.Sprint("/", m.Load()), 1))
		m.Add(8 * hour)
		m.meet(0)
		if keys := m.s.Health().Keys; keys > 7+6 {
			t.Fatalf("it holds the keys of %d days", keys)
		}
	}
}
