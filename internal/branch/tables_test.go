package branch

import (
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestAGapLeavesAProducersOwnOtherKeyInTheTable(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n := start(t)
	b := n.store.NewBatch("log", 1)
	check(t, b.Add([]byte(item.OtherKey), []uint64{5000, 0, 0, 0, 0, 0}[:len(n.config.Counters)]))
	b.OfLog(&window.Lines{Gaps: []window.Gap{{Since: 1, Until: 2, Reason: "truncated"}}})
	_, err := n.store.Apply(t.Context(), b)
	check(t, err)
	s := n.newSession()
	defer s.Close()
	id := n.config.Identity.Secret().ID([]byte(item.OtherKey))
	for _, asked := range []*wire.Ask{{ValuesOf: [][]byte{[]byte(item.OtherKey)}}, {Lookup: id.Append(nil)}} {
		tell := ask(t, s, taking(&wire.Read{Pin: 1, Ask: asked})).Parts[0].Tell
		if tell.Values[0] != 5000 || item.Reason(tell.Unnamed[0]) != item.LinesLost {
			t.Errorf("asked %v, it tells %v", asked, tell)
		}
	}
}
