package ship

import (
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestARefusedShipperTellsABranchThatWasDown(t *testing.T) {
	for name, c := range map[string]struct{ suffix, awaited string }{
		"another log's outbox": {".other", "retire-feed new"},
		"a new name":           {"", "retire-feed test"},
	} {
		t.Run(name, inBubble(func(t *testing.T) {
			w := newWorld(t)
			w.serve("/a", 5)
			w.expectExact()
			w.kill()
			w.with(func() { w.down, w.reports = true, nil })
			config, ended := w.config, make(chan error)
			config.Name, config.Log = "new", w.path(c.suffix)
			go func() { ended <- Run(t.Context(), config) }()
			time.Sleep(time.Hour)
			synctest.Wait()
			w.with(func() { w.down = false })
			w.expectError(<-ended, c.awaited)
			if !slices.ContainsFunc(w.reports, func(r url.Values) bool { return strings.Contains(r.Encode(), "folder+of+its+own") }) {
				t.Errorf("the branch has heard only %v", w.reports)
			}
		}))
	}
}
