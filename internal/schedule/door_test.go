package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// A new connection has a sixty-fourth of the share, until its branch has said how many coordinators it has.
func TestLinksWithLittleShareDoNotRefuseALoneAsker(t *testing.T) {
	for name, c := range map[string]struct{ kbps, little int }{"one slow link": {128, 1}, "every fast link": {50_000, 4}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(Config{NoUpkeep: true})
			for i := range 4 {
				w.add(10*time.Millisecond, c.kbps, "west", 100)
				if l := &w.sites[i].Link; i < c.little {
					l.Share, l.UpCredit, l.DownCredit = l.Share/64, l.UpCredit/64, l.DownCredit/64
				}
			}
			w.observe()
			for range 5 {
				if a, _ := w.await(t, &Question{K: 10, Cold: true}); a.Status != client.Exact {
					t.Errorf("missing: %+v", a.Missing)
				}
			}
		})
	}
}
