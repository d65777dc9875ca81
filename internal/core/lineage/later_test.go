package lineage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

func TestLaterDigestsCannotSwellATip(t *testing.T) {
	for producers, kept := range map[int]bool{1000: true, 5000: false} {
		tip := Tip{Claims: map[string]Claim{}}
		for i := range producers {
			tip.Claims[fmt.Sprint(i)] = Claim{Batch: 1, Sum: 7, Later: strings.Repeat("A", MaxLaterBytes*4/3)}
		}
		want := LaterDropped
		if kept {
			want = tip.Claims["0"].Later
		}
		tip.BoundLater()
		if c := tip.Claims["0"]; c.Later != want || tip.laterBytes() > item.MaxProducersBytes || c.Sum != 7 || len(tip.Claims) != producers {
			t.Errorf("of %d claims, the first is %+v", producers, c)
		}
	}
}
