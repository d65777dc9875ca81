package fleet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/wire"
)

// A snapshot counts only if it holds each tip of the mark, and so has the very batches that were seen. Only the
// branch can say that, so a request names the tips. It leaves out one of the run and the stretch that the
// connection is in: once the branch has held the mark on this connection, a higher seq of that run holds a lower one.

// asks reports whether the request names a tip of its mark.
func (b basis) asks(t lineage.Tip) bool {
	return !b.whole || t.Run != b.tip.Run || t.Stretch != b.tip.Stretch
}

// tipsToAsk returns the tips for the request.
func (b basis) tipsToAsk() (tips []*wire.Tip) {
	for _, t := range b.mark.Tips {
		if b.asks(t) {
			tips = append(tips, &wire.Tip{Run: t.Run, Seq: t.Seq, Digest: t.Digest})
		}
	}
	return tips
}

// completeTip returns a reply's tip, with what it leaves out because the request knew it. The progress is the reply's, complete.
func (b basis) completeTip(reply *wire.Reply, progress branchmark.Progress) lineage.Tip {
	t := reply.Standing.GetTip().Lineage()
	t.Seq, t.Stretch = reply.Snapshot.Seq, cmp.Or(reply.Standing.GetStretch(), b.tip.Stretch)
	if t.Run == 0 {
		t.Run, t.Past = b.tip.Run, b.tip.Past
	}
	if len(t.Losses) == 0 {
		t.Losses = b.tip.Losses
	}
	// Claims move only with the progress, so the same batches have the same claims.
	if len(t.Claims)+len(reply.Standing.GetProgress()) == 0 && t.Seq == b.tip.Seq {
		t.Claims = b.tip.Claims
		return t
	}
	for producer, c := range b.tip.Claims {
		if t.Claims == nil {
			t.Claims = map[string]lineage.Claim{}
		}
		if _, moved := t.Claims[producer]; !moved {
			t.Claims[producer] = c
		}
	}
	// The border has bounded the progress, and so the claims that go with it.
	maps.DeleteFunc(t.Claims, func(producer string, c lineage.Claim) bool { return c.Batch == 0 || c.Batch != progress[producer] })
	t.BoundLater()
	return t
}

// holdTips returns those of the mark's tips that a snapshot does not hold, and what the snapshot adds to the mark's.
// The tips must be all of the mark's, or none.
func (b basis) holdTips(tips []lineage.Tip, got lineage.Tip, heldBits uint32) (unheld, adds []lineage.Tip) {
	for _, t := range tips {
		held := got.LeadsThrough(t.Point)
		if b.asks(t) {
			held, heldBits = heldBits&1 == 1, heldBits>>1
		}
		if held {
			got = got.Holding(t.Point).Following(t)
		} else {
			unheld = append(unheld, t)
		}
	}
	// A process that was reverted with its memory has another lineage in the same run. Its tip would push out the evidence of that.
	if got.Run == 0 || slices.ContainsFunc(unheld, func(t lineage.Tip) bool { return got.LeadsThrough(t.Point) }) {
		return unheld, nil
	}
	return unheld, []lineage.Tip{got}
}

// noteSetback finds out whether the snapshots that have been counted may have lacked batches: the disk that they
// came from has learned of a loss. If another disk has, they still hold. The caller holds the branch's mu.
func (s *session) noteSetback(tip lineage.Tip, unheld []lineage.Tip, losses uint64, behind bool) {
	b := s.branch
	// A tip names only a few of its earlier runs, so leaving one out does not show another disk.
	if !tip.LeadsThrough(b.counted) && slices.ContainsFunc(unheld, func(t lineage.Tip) bool { return t.LeadsThrough(b.counted) }) {
		s.apartFrom = new(b.counted)
	}
	// That must outlast the reply, since one that has had its replay counts the loss only when it holds every tip.
	otherDisk := s.epoch != b.countedEpoch && s.apartFrom != nil && *s.apartFrom == b.counted
	if behind && !s.behind && len(unheld) == 0 || !otherDisk && losses != b.losses {
		b.setbacks++
		b.change(b.absence, b.epoch)
	}
	b.losses = losses
	if !behind {
		b.counted, b.countedEpoch = tip.Point, s.epoch
	}
}

func wireTips(tips []lineage.Tip) (messages []*wire.Tip) {
	for _, t := range tips {
		messages = append(messages, wire.NewTip(t))
	}
	return messages
}

// hasTold reports whether the last debt that the branch confirmed had each of these tips.
func (s *session) hasTold(tips []lineage.Tip) bool {
	return !slices.ContainsFunc(tips, func(t lineage.Tip) bool {
		return !slices.ContainsFunc(s.toldTips, func(told *wire.Tip) bool { return told.Run == t.Run && told.Seq == t.Seq })
	})
}

// lostBatches returns the last batch of each producer that the mark has and the connection lacks.
func (b basis) lostBatches() map[string]uint64 {
	lost := b.progress.Lacks(b.mark.Progress)
	for _, t := range b.mark.Tips {
		// Later anonymous batches have the same numbers, and make up for nothing.
		if claim, ok := t.Claims[anonymous.Producer]; ok && claim != b.tip.Claims[anonymous.Producer] && !b.tip.LeadsThrough(t.Point) {
			lost[anonymous.Producer] = max(lost[anonymous.Producer], claim.Batch)
		}
	}
	return lost
}
