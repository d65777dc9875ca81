package branch

// A feed that waits for a flag may have had lines counted under wrong keys. Only its own outbox can
// clear them, so they become a gap before the feed is retired or replaced.

import (
	"context"

	"github.com/fernway/treetop/internal/core/window"
)

const doubtedGap = "lines whose layout was unclear have counted, and their feed has then been retired or replaced"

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
func (f *feeds) doubtedBefore(id feedID) (since int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if own := f.byID[id]; own.passed != 0 || own.restored != 0 {
		return 0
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
