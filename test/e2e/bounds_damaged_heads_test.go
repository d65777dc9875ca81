//go:build e2e

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestAMissingBranchStaysBoundedAfterItsSavedHeadsAreDamaged(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	c, _, b := r.coordinator(0), r.branch("a"), r.branch("b")
	b.send("p", 1, "/b", 1000)
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	c.want("", "exact /b=1000")
	b.stop()
	c.stop()
	r.check(os.WriteFile(filepath.Join(r.coordinatorConfig(0).Dir, "views", "heads"), []byte("damaged"), 0o600))
	c = r.coordinator(0)
	c.await("a", client.StateUp)
	wantBounded(t, "", c.top(""), "b", 1, "/b", 1000)
}
