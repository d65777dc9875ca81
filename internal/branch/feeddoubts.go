package branch

// A feed that waits may have had lines counted under wrong keys, or wrongly passed over. Only its own outbox can
// clear them, so they become a gap before the feed is retired or replaced.

import (
	"context"

	"github.com/fernway/treetop/internal/core/window"
)

const doubtedGap = "lines were in doubt, as for an unclear layout or a file that came again, and their feed has then been retired or replaced"

// earlier returns the earlier of two Unix times, where 0 means none.
func earlier(a, b int64) int64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// doubtedOf returns the Unix time of the oldest doubted line of a name's feeds, or 0.
func (f *feeds) doubtedOf(name string) (since int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for id, one := range f.byID {
		if id.name == name {
			since = earlier(since, one.doubted)
		}
	}
	return since
}

// doubtedBefore is doubtedOf for the feeds that a sender may replace when it first catches up.
// It includes the sender's own unless that keeps doubts: a shipper that has gone back to an earlier release has forgotten them.
func (f *feeds) doubtedBefore(id feedID, keepsDoubts bool) (since int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	own := f.byID[id]
	if !keepsDoubts {
		since = own.doubted
	}
	if own.passed != 0 || own.restored != 0 {
		return since
	}
	for other, one := range f.byID {
		if other.name == id.name && other != id {
			since = earlier(since, one.doubted)
		}
	}
	return since
}

// giveUpDoubts stores a gap from a Unix time until now, unless the time is 0.
func (n *Node) giveUpDoubts(ctx context.Context, since int64) error {
	if since == 0 {
		return nil
	}
	batch := n.store.NewBatch("", 0)
	batch.OfLog(&window.Lines{Gaps: []window.Gap{{Since: since, Reason: doubtedGap}}})
	if _, err := n.store.Apply(context.WithoutCancel(ctx), batch); err != nil {
		return err
	}
	n.knocker.knock()
	return nil
}
