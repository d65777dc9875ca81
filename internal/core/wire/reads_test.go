package wire

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

// There are more texts than places for them, so each takes over another's.
func TestASelectionComesBackWhateverCameBefore(t *testing.T) {
	t.Parallel()
	for i := range 8 * len(recentTexts) {
		want := item.Selection{Prefix: fmt.Sprint("/", i/2), Filter: item.Filter{Suffix: item.Texts(fmt.Sprint(".", i%700))}}
		if got := NewSelection(want).Item(); got != want {
			t.Fatalf("got %+v, not %+v", got, want)
		}
	}
}

func BenchmarkSelection(b *testing.B) {
	for s := NewSelection(item.Selection{Prefix: "/img/0/autumn/"}); b.Loop(); {
		s.Item()
	}
}
