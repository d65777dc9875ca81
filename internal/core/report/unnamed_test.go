package report

import (
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

func TestOnlyLevelsAreReadAsUnnamed(t *testing.T) {
	for _, want := range []item.Unnamed{{}, {0, 7}, {item.Levels - 1, 7: byte(item.CountersFull)}} {
		if got, err := readUnnamed(TellUnnamed(want)); got != want || err != nil {
			t.Errorf("%v is read as %v (%v)", want, got, err)
		}
	}
	for _, told := range [][]byte{{item.Levels}, make([]byte, 2*item.MaxCounters+1), {item.MaxCounters: byte(item.LinesLost)}} {
		if _, err := readUnnamed(told); err == nil {
			t.Errorf("%v is taken", told)
		}
	}
}
