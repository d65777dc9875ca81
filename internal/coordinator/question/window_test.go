package question

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

func TestAWindowLastsUntilItsSnapshots(t *testing.T) {
	parts := []answerPart{{takenAt: time.Unix(1012, 0)}, {takenAt: time.Unix(9000, 0)}, {takenAt: time.Unix(1011, 0)}, {takenAt: time.Unix(5, 0), missing: true}}
	for _, asked := range []int64{1002, 1012, 1290} {
		for until, want := range map[int64]float64{0: 12, 1300: 12, 1005: 5} {
			if got := lengthSoFar(item.Selection{Since: 1000, Until: until}, parts, time.Unix(asked, 0)); got != want {
				t.Errorf("a window until %d, asked for at %d, has lasted %v s; want %v", until, asked, got, want)
			}
		}
	}
}

func BenchmarkLengthSoFar(b *testing.B) {
	parts := make([]answerPart, 2400)
	for i := range parts {
		parts[i].takenAt = time.UnixMilli(int64(i) * 7919 % 900)
	}
	for b.Loop() {
		lengthSoFar(item.Selection{Since: 1}, parts, time.Time{})
	}
}
