//go:build e2e

package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

// postAnonymousWithHeader sends one anonymous batch, and reports whether the branch took it.
func (n node) postAnonymousWithHeader(header http.Header, body string) (taken bool) {
	n.Helper()
	request := must(http.NewRequest("POST", n.url+"/v1/updates", strings.NewReader(body)))(n)
	request.Header, request.Close = header, true
	reply := must(http.DefaultClient.Do(request))(n)
	defer reply.Body.Close()
	if text := must(io.ReadAll(reply.Body))(n); reply.StatusCode != 200 && reply.StatusCode != 400 {
		n.Fatalf("got %d %s", reply.StatusCode, text)
	}
	return reply.StatusCode == 200
}

// A program knows the cache status of some objects and not of others. Sent as two batches, these
// updates give no hit ratio. In one batch, the update that says nothing of misses must not pass for all hits.
func TestAJSONUpdateThatLeavesOutMissesGivesNoHitRatio(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	b.postAnonymousWithHeader(http.Header{"Content-Type": {"application/json"}}, `{"updates": [
		{"key": "/known", "requests": 10, "bytes_saved": 10, "misses": 9, "bytes_missed": 90},
		{"key": "/unknown", "requests": 1000}]}`)
	c.await("b1", client.StateUp)

	answer := c.top("by=requests&also=misses")
	for _, it := range answer.Items {
		if it.Key == "/unknown" && it.HitRatio != nil {
			t.Errorf("nobody has counted the misses of %s, yet its hit ratio is %v, and partly_counted is %v", it.Key, *it.HitRatio, answer.PartlyCounted)
		}
	}
	if one := must(c.api.Item(t.Context(), "/unknown", client.Question{Wait: day / 24}))(t); one.HitRatio != nil {
		t.Errorf("/v1/item gives /unknown the hit ratio %v", *one.HitRatio)
	}
}

// A batch says that it has its misses for only part of its traffic. The branch may refuse
// how it says so, but must not take the batch and forget what it said.
func TestPartialCountersAreNeverSilentlyIgnored(t *testing.T) {
	t.Parallel()
	for name, lines := range map[string][]string{
		"one line for each counter": {"bytes_missed", "misses"},
		"a misspelt name":           {"bytes_missed,Misses"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			c, b := r.coordinator(0), r.branch("b1")
			b.postAnonymousWithHeader(http.Header{"Content-Type": {"text/tab-separated-values"}, client.PartialHeader: lines}, allCounters+"/a\t1000\t10\t1\t10\n")
			c.await("b1", client.StateUp)
			for _, it := range c.top("by=requests&also=misses").Items {
				if it.HitRatio != nil {
					t.Errorf("the batch came with %s: %q, yet %s has the hit ratio %v", client.PartialHeader, lines, it.Key, *it.HitRatio)
				}
			}
		})
	}
}
