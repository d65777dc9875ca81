//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

const rosterWithALoweredRate = "name,kbps,region\na,128,a\n"

// A link's rate in the roster is lowered from 100 Mb/s to 128 Kb/s. From then on Treetop may take 160 KB of it in 20 s.
func TestALoweredRateInTheRosterIsKeptTo(t *testing.T) {
	t.Run("once the roster is confirmed", func(t *testing.T) {
		r := newRig(t, 1, "a")
		c, a := r.coordinator(0), r.branch("a")
		c.await("a", client.StateUp)
		time.Sleep(3 * time.Second)
		c.wantReply("PUT", "/v1/roster?overwrite=true", rosterWithALoweredRate, 200, "")
		wantTheShareOf128Kbps(c, a)
	})
	// The branch has a connection to one of them at all times.
	t.Run("once both coordinators have been restarted with it, one after the other", func(t *testing.T) {
		r := newRig(t, 2, "a")
		r.useEtcd()
		cs, a := []node{r.coordinator(0), r.coordinator(1)}, r.branch("a")
		for _, c := range cs {
			c.await("a", client.StateUp)
		}
		time.Sleep(3 * time.Second)
		r.check(os.WriteFile(r.path("roster.csv"), []byte(rosterWithALoweredRate), 0o600))
		for i := range cs {
			cs[i].stop()
			cs[i] = r.coordinator(i)
			cs[i].await("a", client.StateUp)
			cs[i].wantReply("GET", "/v1/roster", "", 200, "128")
		}
		wantTheShareOf128Kbps(cs[0], a)
	})
}

// wantTheShareOf128Kbps asks for 2 MB of keys, and counts what the branch sends in the next 10 s.
func wantTheShareOf128Kbps(c, a node) {
	time.Sleep(5 * time.Second)
	c.await("a", client.StateUp)
	c.awaitReady()
	var body strings.Builder
	body.WriteString("key\tbytes_saved\n")
	for i := range 2000 {
		fmt.Fprintf(&body, "/%d/%s\t%d\n", i, strings.Repeat(fmt.Sprintf("%04d", i), 250), 1+i)
	}
	before, start := wireBytes(c, "received"), time.Now()
	a.wantReply("POST", "/v1/updates", body.String(), 200, "")
	ctx, cancel := context.WithTimeout(c.Context(), 10*time.Second)
	defer cancel()
	if reply, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, "GET", c.url+"/v1/top?k=2000&wait=30m", nil))(c)); err == nil {
		reply.Body.Close()
	}
	took, bytes := time.Since(start), wireBytes(c, "received")-before
	if allowed := 160e3 * float64(1+took/(20*time.Second)); bytes > allowed {
		c.Errorf("the branch sent %.0f KB in %v, where half of its link is %.0f KB", bytes/1e3, took.Round(time.Millisecond), allowed/1e3)
	}
}
