//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/transport/pki"
)

// More fingerprints are near the cut than a sum lists as peaks, and none of them survives.
// Then one of the crowd becomes the winner, and it is among the peaks that are left out.
func TestAWinnerFromACrowdNearTheCutIsFound(t *testing.T) {
	r := newRig(t, 1, "a")
	c, a := r.coordinator(0), r.branch("a")
	secret := must(pki.Load(r.authority.Path("a")))(t).Secret()
	var winner string
	var last item.ID
	for batch := range 8 {
		var body strings.Builder
		body.WriteString("key\tbytes_saved\n")
		for i := range proof.MaxPeaks / 6 {
			key := fmt.Sprintf("/v/%d/%d", batch, i)
			fmt.Fprintf(&body, "%s\t850\n", key)
			if id := secret.ID([]byte(key)); id.Compare(last) > 0 {
				winner, last = key, id
			}
		}
		a.post(body.String())
	}
	a.send("", 0, "/v/first", 1000)
	c.await("a", client.StateUp)
	const query = "k=1&prefix=/v/"
	c.want(query, "exact /v/first=1000")
	c.want(query, "exact /v/first=1000")

	a.send("", 0, winner, 350)
	if answer := c.want(query, "exact "+winner+"=1200"); answer.Rounds > 3 {
		t.Errorf("it took %d rounds", answer.Rounds)
	}
}

// The catalogue has only short keys, so the first round orders thousands of keys beside the leaders, in one message.
//
//test:heavy
func TestALargeQuestionOnLongKeysLosesNoBranch(t *testing.T) {
	r := newRig(t, 1, "a")
	a := r.branch("a")
	a.skewed()
	c := r.coordinator(0)
	r.eventually(func() error {
		_, err := os.Stat(r.path("coordinator0/views/catalogue-1"))
		return err
	})
	const keys = 9000
	for batch := range keys / 1000 {
		var body strings.Builder
		body.WriteString("key\tbytes_saved\n")
		for i := range 1000 {
			fmt.Fprintf(&body, "/long/%d/%d/%s\t1\n", batch, i, strings.Repeat("x", 2000))
		}
		a.post(body.String())
	}
	for range 2 {
		if answer := c.top("k=10000&prefix=/long/"); answer.Status != client.Exact || len(answer.Items) != keys {
			t.Errorf("%s with %d items; missing: %+v", answer.Status, len(answer.Items), answer.Missing)
		}
	}
}
