package lineage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/item"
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

// Bug 494. Origins add nothing to the largest tip, and never cost a claim its Later.
func TestOriginsGiveWayToLaterDigests(t *testing.T) {
	later := strings.Repeat("A", MaxLaterBytes*4/3)
	for producers, want := range map[int]uint32{900: 3, 1000: 0} {
		tip := Tip{Claims: map[string]Claim{}}
		for i := range producers {
			tip.Claims[fmt.Sprint(i)] = Claim{Batch: 1, Sum: 7, Later: later, Origin: 3}
		}
		tip.BoundLater()
		if got := tip.Claims["0"]; got.Origin != want || got.Later != later {
			t.Errorf("with %d producers a claim is %+v", producers, got)
		}
	}
}

// Bug 494. They take no room from what claims had before.
func TestTagsAndEarlierOriginsAreDroppedBeforeOrigins(t *testing.T) {
	tip := Tip{Claims: map[string]Claim{}}
	for i := range 2000 {
		tip.Claims[string(rune('a'+i))] = Claim{Origin: 1, OriginFrom: 1, Tag: 1, Earlier: "AQQJAAAA"}
	}
	tip.BoundLater()
	if got, want := tip.Claims["a"], (Claim{Origin: 1, OriginFrom: 1}); got != want {
		t.Errorf("the claim is %+v, want %+v", got, want)
	}
}
