package roster

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/window"
)

func TestCoordinatorsUniteWriteOffsAndRevisionsInRecordsOfTheirOwn(t *testing.T) {
	store := newMemoryStore()
	one, other := store.ledger(), store.ledger()
	one.Raise("b1", branchmark.Mark{Progress: branchmark.Progress{"p": 1}})
	save(t, one)
	still, moving := shardKeys(fleetstate.Shard("b1"))
	before := slices.Concat(store.records[still], store.records[moving])

	one.Raise("b1", branchmark.Mark{WrittenOff: []window.Period{{0, 100}}})
	save(t, one)
	other.Raise("b1", branchmark.Mark{WrittenOff: []window.Period{{500, 600}}})
	save(t, other)
	revisions := window.Revisions{{Number: 5, Touched: window.Period{1, 2}}, {Number: 7, Touched: window.Period{8, 9}}}
	for i, ledger := range []*Ledger{one, other} {
		ledger.Raise("b1", branchmark.Mark{Revisions: revisions[i : i+1]})
		save(t, ledger)
	}
	if !bytes.Equal(before, slices.Concat(store.records[still], store.records[moving])) {
		t.Error("the records that earlier releases read have changed")
	}
	// A later acceptance forgives the progress, and nothing that was written off.
	one.Raise("b1", branchmark.Mark{Generation: 1})
	save(t, one)
	later := store.ledger()
	check(t, later.Load(t.Context()))
	if got := later.Mark("b1"); len(got.Progress) > 0 || !slices.Equal(got.WrittenOff, []window.Period{{0, 100}, {500, 600}}) || !slices.Equal(got.Revisions, revisions) {
		t.Errorf("the store has %+v", got)
	}
}
