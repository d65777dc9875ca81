package roster

// The times that marks have written off, and their revisions, are in two records of their own beside each shard.
// They seldom change, and a coordinator of an earlier release passes over those records and leaves them as they are.

import (
	"errors"
	"fmt"
	"hash/maphash"

	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/window"
)

// These return the keys of a shard's records. They are among the still records, and so are read whenever those are.
func writtenOffKey(shard int) string { return fmt.Sprintf("%swritten-off/%02d", stillKey, shard) }
func revisionsKey(shard int) string  { return fmt.Sprintf("%srevisions/%02d", stillKey, shard) }

// writtenOff is for one branch's entry in such a record.
func (p *packer) writtenOff(branch *string, periods *[]window.Period) {
	p.still.text(branch)
	for i := range list(p, periods) {
		number(&p.still, &(*periods)[i][0])
		number(&p.still, &(*periods)[i][1])
	}
}

func (p *packer) revisions(branch *string, all *window.Revisions) {
	p.still.text(branch)
	for i := range list(p, (*[]window.Revision)(all)) {
		number(&p.still, &(*all)[i].Number)
		number(&p.still, &(*all)[i].Touched[0])
		number(&p.still, &(*all)[i].Touched[1])
		p.still.flag(&(*all)[i].AfterLoss)
	}
}

// hashPast returns what those two lists add to the hash of a mark's packed form, which is 0 if they are empty.
func hashPast(m *branchmark.Mark) (hash uint64) {
	for _, p := range m.WrittenOff {
		hash ^= maphash.Comparable(stillSeed, p)
	}
	for _, r := range m.Revisions {
		hash ^= maphash.Comparable(stillSeed, r)
	}
	return hash
}

// addPast gives the marks of a shard their lists, from a store's records.
func addPast(stored []packedMark, shard int, found records) error {
	writtenOff, errWrittenOff := unpackLists(found, writtenOffKey(shard), (*packer).writtenOff)
	revisions, errRevisions := unpackLists(found, revisionsKey(shard), (*packer).revisions)
	for i := range stored {
		one := &stored[i]
		one.mark.WrittenOff, one.mark.Revisions = writtenOff[one.branch], revisions[one.branch]
		one.hash ^= hashPast(&one.mark)
	}
	return errors.Join(errWrittenOff, errRevisions)
}

// unpackLists returns the lists of one record, by branch.
func unpackLists[L any](found records, key string, entry func(*packer, *string, *L)) (map[string]L, error) {
	byBranch, p := map[string]L{}, unpacker(found[key], nil)
	for p.more() {
		var branch string
		var one L
		entry(p, &branch, &one)
		byBranch[branch] = one
	}
	if err := p.end(); err != nil {
		return nil, fmt.Errorf("the stored record %q is damaged: %w", key, err)
	}
	return byBranch, nil
}
