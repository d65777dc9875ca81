package branch

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/sys/adminsocket"
)

func TestDoubtedLinesAreAGapOnceTheirFeedHasGone(t *testing.T) {
	const (
		retire  = "DELETE web"
		catchUp = "through the client"
	)
	for name, c := range map[string]struct {
		calls []string
		gaps  int
	}{
		"retired":                  {[]string{retire}, 1},
		"refused and retired":      {[]string{"PUT web?log=true&waits=true&sender=old", retire}, 1},
		"replaced":                 {[]string{"PUT web?log=true&sender=new", "PUT web?log=true&caught_up=true&sender=new"}, 1},
		"rolled back":              {[]string{"PUT web?log=true&caught_up=true&sender=old"}, 1},
		"cleared and retired":      {[]string{catchUp, retire}, 0},
		"another name comes, goes": {[]string{"PUT api?log=true&caught_up=true&sender=new", "DELETE api"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			since := time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC)
			m.callFeeds(http.MethodPut, "web?log=true&waits=true&sender=old&doubted_since="+since.Format(time.RFC3339))
			for _, call := range c.calls { // the branch restarts for each
				if call == catchUp {
					b := m.send()
					api, err := client.New(client.Config{Servers: []string{b.URL()}, Transport: adminsocket.Follow(http.DefaultTransport)})
					check(t, err)
					_, err = api.ReportLogFeed(t.Context(), "web", "old", time.Now(), "")
					b.stop()
					check(t, err)
					continue
				}
				method, path, _ := strings.Cut(call, " ")
				m.callFeeds(method, path)
			}
			b := m.send()
			defer b.stop()
			snap := b.store.Pin()
			defer snap.Close()
			if gaps := snap.Gaps(); len(gaps) != c.gaps || c.gaps > 0 && gaps[0].Since > since.Unix() {
				t.Errorf("the gaps are %v, want %d", gaps, c.gaps)
			}
		})
	}
}
