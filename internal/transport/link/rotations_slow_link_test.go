package link

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/pki"
)

// The branch began under the first authority, so its hello must name the one that it has now.
func TestABranchConnectsOverASlowLinkAfterManyRotations(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		identity := must(pki.Load(must(bed.authority.Issue("b0", time.Hour))))
		target := bed.newTarget(identity, bed.open(branchPort, &bed.up), supply)
		for range 160 {
			bed.authority = must(pki.Rotate(filepath.Dir(bed.authority.Path("b0")), false))
		}
		must(bed.authority.Issue("b0", time.Hour))
		bed.listen(1)
		if _, err := target.connect(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
	})
}
