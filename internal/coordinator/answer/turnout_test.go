package answer

import (
	"math"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/proof"
)

// The rows lack all that a missing branch has, however new its last snapshot is.
func TestAnAnswerHasOneEstimateOfWhatIsMissing(t *testing.T) {
	for name, c := range map[string]struct {
		sizes, totals []float32
		want          float64
	}{
		"as usual":                       {[]float32{200, 400, 400}, []float32{20, 40, 40}, 0.2},
		"last heard early in the window": {[]float32{200, 400, 400}, []float32{1, 40, 40}, 0.2},
		"with most of the selected keys": {[]float32{200, 400, 400}, []float32{90, 5, 5}, 0.9},
		"larger than all the others":     {[]float32{800, 100, 100}, []float32{0, 10, 10}, 0.8},
		"of an unknown size":             {[]float32{0, 400, 400}, []float32{0, 40, 40}, 1.0 / 3},
	} {
		o := newOutcome(3, func(b int, s *proof.Source) {
			if b == 0 {
				s.Asked = time.Time{} // so it is missing, with a snapshot from this very second
			}
		})
		o.Sizes, o.Totals = c.sizes, c.totals
		a, err := o.Top(Question{K: 1, Arrived: now}, counters)
		if err != nil {
			t.Fatal(err)
		}
		if got := a.Answered.OthersShareEstimate; math.Abs(got-c.want) > 1e-6 || *a.UncountedEstimate != got {
			t.Errorf("%s: the estimates are %.3g and %.3g, want %.3g", name, got, *a.UncountedEstimate, c.want)
		}
	}
}
