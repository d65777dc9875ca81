package plan

import (
	"math"
	"os"
	"testing"
)

// The file is what that release saved after two questions for the top 5 of these sites.
func TestAViewOfAnEarlierReleaseStillBoundsItsBranches(t *testing.T) {
	t.Parallel()
	file, err := os.Open("testdata/view-e805e1da")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	guess, reports, err := ReadView(file, []int{0, 1, 2})
	if err != nil || !guess.Covers(5) || len(reports) != 3 {
		t.Fatalf("got %d reports and %+v: %v", len(reports), guess, err)
	}
	d := newDesk(tabulate(3, 40, "/%d", func(i, b int) uint64 { return uint64(100_000/(i+1) + b) }), plainLink)
	for b, r := range reports {
		d.views[0].guess, d.views[0].reports[b] = guess, r
	}
	result, _ := d.ask(t, 0, 5, math.Inf(1), 2)
	for i, row := range result.Rows() {
		if want := uint64(3*(100_000/(i+1)) + 3); row.Lower != want || row.Upper != want || !result.Certain(row) {
			t.Errorf("row %d is %+v, want %d", i, row, want)
		}
	}
}
