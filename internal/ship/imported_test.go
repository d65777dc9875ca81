package ship

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/window"
)

func TestTheTimeBetweenAnImportAndASpoolIsOneGap(t *testing.T) {
	for name, lines := range map[string]int{"an idle cache": 0, "a busy cache": 5} {
		t.Run(name, inBubble(func(t *testing.T) {
			w := newWorld(t)
			end, start := w.clock.Unix()-3600, time.Now().Unix()
			if lines > 0 {
				start = w.clock.Unix() + 1
			}
			w.fleet.Imported = []client.ImportedFile{{Ended: window.Period{end - 100, end}}}
			w.useSpool()
			for range 2 {
				w.serve("/a", lines)
				w.expectGap("end of the import")
				w.kill()
			}
			w.expectCounted()
			if gaps := w.gaps(); len(gaps) != 1 || gaps[0].Since != end || gaps[0].Until != start {
				t.Errorf("the gaps are %v, want one from %d to %d", gaps, end, start)
			}
		}))
	}
}
