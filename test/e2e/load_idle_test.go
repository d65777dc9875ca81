//go:build e2e

package e2e

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

func TestAnIdleBranchIsSentAbout30BytesASecond(t *testing.T) {
	if knownbug.Open(t, 2161, "an idle link took") {
		return
	}
	r := newRig(t, 1, "a")
	c := r.coordinator(0)
	r.branch("a")
	c.await("a", client.StateUp)
	time.Sleep(8 * time.Second)
	before, start := wireBytes(c, "sent"), time.Now()
	time.Sleep(12 * time.Second)
	if rate := (wireBytes(c, "sent") - before) / time.Since(start).Seconds(); rate > 40 {
		t.Errorf("an idle link took %.0f bytes a second", rate)
	}
}

// wireBytes returns what a coordinator has sent or received on its links.
func wireBytes(c node, direction string) float64 {
	_, text := c.do("GET", "/metrics", "")
	found := regexp.MustCompile(`treetop_link_wire_bytes_total\{direction="` + direction + `"\} (\S+)`).FindStringSubmatch(text)
	return must(strconv.ParseFloat(found[1], 64))(c)
}
