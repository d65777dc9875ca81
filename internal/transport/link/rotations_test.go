package link

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/pki"
)

func TestABranchConnectsAfterManyRotations(t *testing.T) {
	t.Parallel()
	for _, rotations := range []int{1, 60} {
		t.Run(fmt.Sprint(rotations), func(t *testing.T) {
			simulate(t, slowest, func(t *testing.T, bed *testbed) {
				for range rotations {
					bed.authority = must(pki.Rotate(filepath.Dir(bed.authority.Path(pki.Coordinator)), false))
				}
				bed.listen(1)
				identity := must(pki.Load(must(bed.authority.Issue(strings.Repeat("b", 64), time.Hour))))
				if _, err := bed.newTarget(identity, bed.open(branchPort, &bed.up), supply).connect(t.Context(), nil); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
