package report

import (
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

func TestABranchWithKeysOnDiskMayListAllThatItHasUnderAnOpening(t *testing.T) {
	const keys, opened = 2_000_000_000, 1000
	fps := make([]item.Fingerprint, opened)
	for i := range fps {
		fps[i] = item.Fingerprint(i)
	}
	const needed = opened * (keys >> item.FingerprintBits) * EntryBytes
	for said, spilled := range map[*Reply]bool{
		{Leaders: &Leaders{Histogram: new(item.Histogram)}}:                false,
		{Leaders: &Leaders{Histogram: new(item.Histogram), Spilled: true}}: true,
		{Report: &Report{digest: 1, size: item.LevelOf(5_000_000)}}:        false,
		{Report: &Report{digest: 1, size: item.LevelOf(spilledItems)}}:     true,
	} {
		r := Request{Ask: &wire.Ask{}, Earlier: said}
		r.AskForList(NewListAsk(proof.NewOpening(fps)))
		if most := r.MostBytes(); most >= needed != spilled {
			t.Errorf("keys on disk: %v; it may send %d bytes, and the fullest branch needs %d", spilled, most, needed)
		}
	}
}
