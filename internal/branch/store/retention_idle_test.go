package store

import (
	"testing"
	"time"
)

// Uptime ages keys only if it is logged before the next boot, and a full branch takes no batch until it has forgotten.
func TestABranchThatTakesNoBatchesAndIsOffEveryNightStillForgets(t *testing.T) {
	for name, keyLimit := range map[string]int{"idle": 0, "full": 1} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			m.opts.Retention, m.opts.KeyLimit = 7*24*time.Hour, keyLimit
			m.reboot(0)
			m.meet(0)
			mustSend(t, m.s, "", 0, one("/old", 1))
			for days := 1; days <= 7+6; days++ {
				m.reboot(16 * hour)
				m.meet(0)
				if keyLimit > 0 && days < 7 {
					_, err := send(m.s, "", 0, one("/new", 1))
					wantError(t, err, ErrFull)
				}
				m.Add(8 * hour)
				m.meet(0)
				if days < 7 && m.s.Health().Keys == 0 {
					t.Fatalf("the key is forgotten after %d days", days)
				}
			}
			if m.s.Health().Keys != 0 {
				t.Errorf("the key is still held, and ageing lags by %d hours", m.s.published().Unproven()/hour)
			}
			mustSend(t, m.s, "", 0, one("/new", 1))
		})
	}
}
