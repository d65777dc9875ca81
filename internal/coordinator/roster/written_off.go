package roster

// The times that marks have written off are in a record of their own beside each shard. Few marks
// have any, and a coordinator of an earlier release passes over that record and leaves it as it is.

import (
	"fmt"
	"hash/maphash"

	"github.com/fernway/treetop/internal/core/window"
)

// writtenOffKey returns that of a shard. It is among the still records, and so is read whenever those are.
func writtenOffKey(shard int) string { return fmt.Sprintf("%swritten-off/%02d", stillKey, shard) }

// writtenOff is for one branch's entry in such a record.
func (p *packer) writtenOff(branch *string, periods *[]window.Period) {
	p.still.text(branch)
	for i := range list(p, periods) {
		number(&p.still, &(*periods)[i][0])
		number(&p.still, &(*periods)[i][1])
	}
}

// hashWrittenOff returns what a mark's periods add to the hash of its packed form, which is 0 if it has none.
func hashWrittenOff(periods []window.Period) (hash uint64) {
	for _, p := range periods {
		hash ^= maphash.Comparable(stillSeed, p)
	}
	return hash
}

// addWrittenOff gives the marks of a shard their periods, from a store's records.
func addWrittenOff(stored []packedMark, shard int, found records) error {
	key, byBranch := writtenOffKey(shard), map[string][]window.Period{}
	p := unpacker(found[key], nil)
	for p.more() {
		var branch string
		var periods []window.Period
		p.writtenOff(&branch, &periods)
		byBranch[branch] = periods
	}
	if err := p.end(); err != nil {
		return fmt.Errorf("the stored record %q is damaged: %w", key, err)
	}
	for i := range stored {
		one := &stored[i]
		one.mark.WrittenOff = byBranch[one.branch]
		one.hash ^= hashWrittenOff(one.mark.WrittenOff)
	}
	return nil
}
