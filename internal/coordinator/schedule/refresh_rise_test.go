package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

func TestUpkeepLeavesALoadedViewByRiseForItsNextQuestion(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{})
	w.add(200*time.Millisecond, 1000, "west", 100)
	key := viewKey{Keys: item.Selection{Depth: item.ByRise}}
	loaded := w.view(key)
	loaded.selection, loaded.k, loaded.asks, loaded.asked = key.Keys, 150, 5, w.now
	w.sent = func([]*Call) {
		for _, j := range w.jobs {
			if j.view == loaded {
				t.Fatal("branches are asked for rises, with no earlier window")
			}
		}
	}
	w.run(2 * time.Minute)
}
