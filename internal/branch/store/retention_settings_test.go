package store

import (
	"testing"
	"time"
)

// A mistyped setting costs neither keys nor the midnights of windows. One that was matched holds through a restart.
func TestOnlySettingsThatTheFleetSharesForgetAnything(t *testing.T) {
	t.Parallel()
	for name, mistype := range map[string]func(*Options){
		"retention": func(o *Options) { o.Retention = 35 * time.Hour },
		"hour":      func(o *Options) { o.Hour = time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			m.opts.Retention, m.opts.AwaitFleet = 35*24*time.Hour, true
			m.reboot(0)
			m.s.MatchFleet()
			mustSend(t, m.s, "", 0, one("/old", 7))
			for h := int64(1); h < 10*24; h += 2 {
				m.add(h, 1)
				m.meet(0)
			}
			right := m.opts
			mistype(&m.opts)
			m.restart()
			for range 3 {
				m.add(10*24, 0)
				m.meet(0)
			}
			m.opts = right
			m.restart()
			m.meet(0)
			wantValue(t, m.s, "/old", 0, 0, 7)
			m.want(2*24, 3*24, 12)

			m.add(38*24, 1)
			m.meet(0)
			if keys := m.s.Health().Keys; keys != 1 {
				t.Errorf("it has %d keys, want 1", keys)
			}
		})
	}
}

func TestNothingIsForgottenOnceTheFleetKeepsMore(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.opts.Retention, m.opts.AwaitFleet = 7*24*time.Hour, true
	m.reboot(0)
	m.s.MatchFleet()
	m.meet(0)
	mustSend(t, m.s, "", 0, one("/old", 7))
	m.s.DisputeRetention()
	for day := int64(1); day <= 12; day++ {
		m.add(day*24, 1)
		m.meet(0)
		m.restart()
	}
	if keys := m.s.Health().Keys; keys != 2 {
		t.Errorf("it has %d keys, want 2", keys)
	}
	m.s.MatchFleet()
	m.add(13*24, 1)
	m.meet(0)
	if keys := m.s.Health().Keys; keys != 1 {
		t.Errorf("once the fleet agrees again it has %d keys, want 1", keys)
	}
}
