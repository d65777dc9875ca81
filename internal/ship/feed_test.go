package ship

import (
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogThatIsGivenARunningShippersOutboxIsAwaitedOnceItExists(t *testing.T) {
	inBubble(func(t *testing.T) {
		w := newWorld(t)
		w.expectExact()
		w.reports = nil
		second := w.config
		second.Log, second.Name, second.Registerer = filepath.Join(t.TempDir(), "later.log"), "later", nil
		ended := make(chan error)
		go func() { ended <- Run(t.Context(), second) }()
		time.Sleep(time.Minute)
		synctest.Wait()
		w.with(func() {
			if len(w.reports) > 0 {
				t.Errorf("with no log, the branch was told %v", w.reports)
			}
		})
		w.must(os.WriteFile(second.Log+".1", nil, 0o600))
		w.expectError(<-ended, "Answers list the branch")
	})(t)
}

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
