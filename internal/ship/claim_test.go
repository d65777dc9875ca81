package ship

import "testing"

func TestALogMayHaveShippersThatCountOtherThings(t *testing.T) {
	for name, change := range map[string]func(*Config){
		"counters": func(c *Config) { c.Rules.Counters = []string{"misses"} },
		"pattern":  func(c *Config) { c.Rules.Pattern = `^(?P<key>\S+)` },
		"branch":   func(c *Config) { c.Branch = "http://other" },
	} {
		w := newWorld(t)
		w.expectExact()
		second := w.config
		second.Name = "second"
		change(&second)
		c, err := claimLog(second)
		c.release()
		if err != nil {
			t.Errorf("with another %s: %v", name, err)
		}
	}
}
