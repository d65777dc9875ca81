package plan

import (
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

func TestASmallBranchSendsFewerCeilingsAndALargeOneNoMore(t *testing.T) {
	var curves []*curve
	for _, value := range []uint64{1, 1 << 20, 1 << 24} {
		var h item.Histogram
		h[item.LevelOf(value)] = 100
		curves = append(curves, curveOf(&h, 1))
	}
	if sizes := relativeSizes(curves, 10); sizes[0] != 1/mostUneven || sizes[2] != 1 || !slices.IsSorted(sizes) {
		t.Errorf("the sizes are %v", sizes)
	}
}
