package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

func TestAskingKeepsNoOldClientsAtTheCoordinator(t *testing.T) {
	t.Parallel()
	for of, stays := range map[item.Space]bool{item.Statuses: true, item.Clients: false} {
		for _, maxAge := range []time.Duration{0, 24 * time.Hour} {
			w, away := twoRegions(Config{})
			q := Question{K: 1, Selection: item.Selection{Space: of}, MaxAge: maxAge}
			w.countedAt(t, q, away)
			w.takeAway(away)
			for _, want := range []bool{true, stays} {
				w.run(viewLife/2 + time.Minute)
				if shown := w.countedAt(t, q, away) > 0; shown != want {
					t.Errorf("%s, max_age %v: the old report is shown: %t, want %t", of.Name(), maxAge, shown, want)
				}
			}
		}
	}
}
