//go:build e2e

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

// The interface allows k = 10,000, keys of 2,048 bytes, and either plan.
//
//test:heavy
func TestTPUTOnLongKeysCallsNoHealthyBranchUnreachable(t *testing.T) {
	r := newRig(t, 1, "a")
	c, a := r.coordinator(0), r.branch("a")
	var body strings.Builder
	body.WriteString("key\tbytes_saved\n")
	for i := range 10_000 {
		fmt.Fprintf(&body, "/%05d%s\t%d\n", i, strings.Repeat("x", 2000), 1+i)
	}
	a.wantReply("POST", "/v1/updates", body.String(), 200, "")
	c.await("a", client.StateUp)
	if answer := c.top("k=10000&plan=tput"); answer.Status != client.Exact {
		t.Errorf("the branch is up, and is missing as %s: %s", answer.Missing[0].Reason, answer.Missing[0].Detail)
	}
}
