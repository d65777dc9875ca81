//go:build e2e

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

// Each branch has a few thousand objects of its own, which are about equally popular, and the counts are young and grow fast.
// The same large question is asked after each rise. With every branch up it must stay exact, whatever its view has gathered.
func TestALargeQuestionOnYoungEvenCountsStaysAnswerable(t *testing.T) {
	const branches, keys = 18, 4200
	var names []string
	for i := range branches {
		names = append(names, fmt.Sprint("b", i))
	}
	r := newRig(t, 1, names...)
	c := r.coordinator(0)
	var all []node
	for _, name := range names {
		all = append(all, r.branch(name))
	}
	for _, name := range names {
		c.await(name, client.StateUp)
	}
	for step, rise := 0, 1000; step < 6; step, rise = step+1, 3*rise {
		for i, b := range all {
			var batch strings.Builder
			batch.WriteString("key\trequests\n")
			for key := range keys {
				// In turn, each third of the keys is a little ahead of the others.
				lead := 0
				if key%3 == step%3 {
					lead = rise / 2
				}
				fmt.Fprintf(&batch, "/shop/%d/%d\t%d\n", i, key, rise+lead+(key*31+i)%97)
			}
			b.post(batch.String())
		}
		answer := c.top("by=requests&prefix=/shop/&k=10000")
		if answer.Status != client.Exact {
			again := c.top("by=requests&prefix=/shop/&k=10000")
			t.Fatalf("asking %d: every branch is up, yet %d are missing, as %+v; asked again, %d are", step+1, len(answer.Missing), answer.Missing[0], len(again.Missing))
		}
	}
}
