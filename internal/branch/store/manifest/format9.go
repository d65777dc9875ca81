package manifest

// Up to format 9 a digest was dropped once it had left the trail. The manifest said instead which
// of those batches no coordinator had seen, since a tip from among them must be another lineage's.

import (
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
)

// unseenMargin9 is how many batches at the end of a run may have been seen all the same.
const unseenMargin9 = 256

// manifest9 holds the fields that only format 9 has set.
type manifest9 struct {
	// Unseen9 spans the last batches that left the trail before a coordinator was known to have seen them.
	Unseen9 item.Span `json:"unseen,omitzero"`
	// Parting9 has the digests of the first of those, which may have been seen after all.
	Parting9 trail `json:"parting,omitempty"`
}

// contradicts9 reports whether that shows a tip to be of another lineage.
func (l *Manifest) contradicts9(t lineage.Tip) bool {
	if t.Seq < l.Unseen9[0] || t.Seq > l.Unseen9[1] {
		return false
	} else if i := t.Seq - l.Unseen9[0]; i < uint64(len(l.Parting9)) {
		return l.Parting9[i] != t.Digest
	}
	_, end, _ := l.FindRun(t.Run)
	return t.Seq+unseenMargin9 <= end
}
