package check

import (
	"net/http"
	"slices"
)

// updates holds what one branch told its producers against what it was later found to have.
func (j *judge) updates(branch int, readings []*reading) {
	shown := map[*history]uint64{}
	for _, r := range readings {
		shown[r.life] = max(shown[r.life], r.Seq)
	}
	epochs := map[string]bool{}
	for _, h := range j.lives[branch] {
		j.ofLife(h, OneSnapshot, !epochs[h.Epoch], "an earlier process had the same epoch")
		epochs[h.Epoch] = true
		j.inheritance(h, shown[h.parent])
		j.receipts(h)
	}
}

// inheritance checks what a process found on its disk. Answers have shown its parent at seq shown.
func (j *judge) inheritance(h *history, shown uint64) {
	if h.parent == nil {
		j.ofLife(h, Once, h.BaseSeq == 0, "it started on an empty disk at seq %d", h.BaseSeq)
		return
	}
	acked := h.parent.ackedBefore(h.CopiedAt)
	j.ofLife(h, Durable, h.Base.covers(acked), "it started with batches %v, but %v had been acknowledged", h.Base, acked)
	if h.Origin == fromOwnDisk {
		j.ofLife(h, Durable, h.BaseSeq >= shown, "it started at seq %d, but an answer had shown seq %d", h.BaseSeq, shown)
	}
	j.ofLife(h, Once, slices.Contains(h.parent.at(h.BaseSeq), h.Base),
		"it started at seq %d with batches %v, which its disk never held", h.BaseSeq, h.Base)
}

// comparedBatches is how many of a producer's last batches a branch can always compare.
const comparedBatches = 1024

// receipts checks the replies of one process. Each producer's posts are in the
// order sent, and it moves to a new number only when the last is settled.
func (j *judge) receipts(h *history) {
	acked, tried := h.Base, h.Base
	seqs, applied := map[uint64]bool{}, map[[2]uint64]bool{}
	for _, post := range h.Posts {
		p, n := post.Producer, post.Number
		holds := func(promise Promise, kept bool, what string) {
			j.ofLife(h, promise, kept, "batch %d of producer %d %s: %+v", n, p, what, post)
		}
		temporary := slices.Contains([]int{0, http.StatusTooManyRequests, http.StatusServiceUnavailable}, post.Status)
		switch {
		case post.Changed:
			holds(Durable, temporary || post.Status == http.StatusPreconditionFailed, "has other contents than are saved, but got no 412")
			continue
		case post.Status == http.StatusConflict && post.Expected > n+comparedBatches:
			holds(Once, acked[p] < post.Expected && post.Expected <= tried[p]+1, "is too old to compare, and was told the wrong next number")
			continue
		case post.Status == http.StatusOK:
			// The rogue's lies come back to its store as batches that it has lost, and it then begins a new epoch.
			holds(OneSnapshot, post.Epoch == h.Epoch || j.Branches[h.Branch] == j.Rogue, "was acknowledged in another epoch")
			holds(Once, p == anonymous || n <= acked[p]+1, "was taken across a gap")
			if post.Duplicate {
				holds(Durable, p != anonymous && n <= tried[p], "was new, but was dropped as a duplicate")
			} else {
				batch := [2]uint64{uint64(p), n}
				holds(Once, p == anonymous || n > h.Base[p] && !applied[batch], "was applied twice")
				holds(Once, !seqs[post.Seq] && post.Seq > h.BaseSeq, "got a seq that was in use")
				applied[batch], seqs[post.Seq] = true, true
			}
			holds(Once, len(h.at(post.Seq)) > 0, "got a seq that does not count the batches applied")
			holds(Once, post.Duplicate || post.Seq > h.ackedBefore(post.Sent).seq(), "was put before a batch that was acknowledged earlier")
			acked[p] = max(acked[p], n)
		case post.Status == http.StatusConflict:
			holds(Once, post.Expected < n, "was in order, but was refused as a gap")
			holds(Durable, post.Expected > acked[p], "was told to send again what had been acknowledged")
			holds(Once, post.Expected <= tried[p]+1, "was told to go on from a batch never sent")
			continue
		default:
			holds(Available, temporary, "was refused")
		}
		if n <= acked[p]+1 {
			tried[p] = max(tried[p], n)
		}
	}
}
