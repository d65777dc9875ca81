package report

import (
	"testing"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/wire"
)

func TestASavedReportFromAfterALossSupersedesOneWithAHigherSeq(t *testing.T) {
	before := newRoof(proof.Source{Snapshot: Snapshot{Epoch: 1, Seq: 100}}, 7, item.FingerprintBits)
	after := newRoof(proof.Source{Snapshot: Snapshot{Epoch: 2, Seq: 3}, Generation: 1}, 7, item.FingerprintBits)
	if !after.Supersedes(before) || before.Supersedes(after) {
		t.Error("the report from before the loss wins")
	}
}

func TestRoofsThatWereNotAskedForOrAreOffTheScaleAreRefused(t *testing.T) {
	for _, c := range []struct {
		asked uint32
		told  []byte
		taken bool
	}{{2, []byte{0, item.Levels - 1}, true}, {2, nil, true}, {0, []byte{1}, false}, {2, []byte{1}, false}, {1, []byte{item.Levels}, false}} {
		r := Request{Ask: &wire.Ask{Roofs: c.asked}}
		_, err := r.Read(item.Secret{}, Page{Read: &wire.Read{Ask: r.Ask, Selection: wire.NewSelection(item.Selection{})}, Tell: &wire.Tell{Roofs: c.told}})
		if (err == nil) != c.taken {
			t.Errorf("%v for %d counters: %v", c.told, c.asked, err)
		}
	}
}
