package coordinator

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/engine"
	"github.com/fernway/treetop/internal/item"
)

const (
	everyCounter = item.CounterSet(math.MaxUint8)
	// maxExamples is how many branches a client.PartialCount or a client.LateStart names.
	maxExamples = 5
)

// A part is what an answer has of one branch: the batches sinceSeq+1 to seq, of the snapshot that it names.
type part struct {
	branch               string
	epoch, sinceSeq, seq uint64
	takenAt              time.Time
	// missing means that the snapshot is an earlier question's.
	missing bool
	// traffic is the sum over the selected keys. An answer about one key does not have it.
	traffic float64
}

// partsOfTop returns an answer's parts, in order of branch.
func partsOfTop(a *engine.Answer) []part {
	parts, missing := make([]part, 0, a.Branches), namesOf(a.Missing)
	for name, s := range a.Snapshots() {
		parts = append(parts, part{name, s.Epoch, s.SinceSeq, s.Seq, time.UnixMilli(s.TakenAtMillis), missing[name], float64(s.Total)})
	}
	return parts
}

// partsOfItem is partsOfTop for an answer about one key.
func partsOfItem(a *client.ItemAnswer) []part {
	parts, missing := make([]part, 0, len(a.Snapshots)), namesOf(a.Missing)
	for _, name := range slices.Sorted(maps.Keys(a.Snapshots)) {
		s := a.Snapshots[name]
		p := part{branch: name, seq: s.Seq, takenAt: s.TakenAt, missing: missing[name]}
		p.epoch, _ = strconv.ParseUint(s.Epoch, 16, 64) // which the engine has written
		if s.SinceSeq != nil {
			p.sinceSeq = *s.SinceSeq
		}
		parts = append(parts, p)
	}
	return parts
}

func namesOf(missing []client.Missing) map[string]bool {
	names := make(map[string]bool, len(missing))
	for _, m := range missing {
		names[m.Branch] = true
	}
	return names
}

// coverage says how much of some counters the parts of an answer about a selection have really counted.
func (n *Node) coverage(selection item.Selection, counters item.CounterSet, parts []part) client.Coverage {
	var sums [item.MaxCounters]gapSum
	coverage := client.Coverage{LateStart: lateStart(selection, parts)}
	keptSince := n.oldestKept()
	for _, p := range parts {
		if n.fleet.NotFed(p.branch) {
			coverage.NotFed = append(coverage.NotFed, p.branch)
		}
		known := n.fleet.Coverage(p.branch)
		if known != nil && p.sinceSeq > 0 {
			keptSince = max(keptSince, known.KeptSince)
		}
		for _, counter := range counters.All() {
			sums[counter].add(p, known, counter)
		}
	}

	// A question without a window is not turned into one from the start of the retention. A branch
	// that cannot place that edge, or has had a replay since, would have to refuse it for weeks,
	// and each midnight would part it from the reports that bound missing branches.
	if !selection.Windowed() {
		coverage.KeptSince = windowEnd(keptSince)
	}
	for counter, name := range n.config.Counters {
		sum := sums[counter]
		if sum.Branches == 0 {
			continue
		}
		if coverage.PartlyCounted == nil {
			coverage.PartlyCounted, coverage.CountedSince = map[string]client.PartialCount{}, map[string]time.Time{}
		}
		coverage.PartlyCounted[name] = sum.PartialCount
		if !sum.undated {
			coverage.CountedSince[name] = time.Unix(sum.since, 0).UTC()
		}
	}
	return coverage
}

// A gapSum adds up the gaps that one counter has in an answer.
type gapSum struct {
	client.PartialCount
	// since is when the last of the gaps ended, unless one of them is undated.
	since   int64
	undated bool
}

// add takes one branch's part. What is known of the branch may be newer than its snapshot, or nil.
func (s *gapSum) add(p part, known *item.Coverage, counter int) {
	if p.sinceSeq == p.seq {
		return
	}
	var gap item.Gap
	if known != nil {
		gap = known.Gap(counter)
	}
	switch {
	case known == nil || known.Seq < p.seq:
		s.Unknown, gap = s.Unknown+1, item.Gap{}
	case gap.LeftOut.Overlaps(p.sinceSeq, p.seq):
		if !gap.Named.Overlaps(p.sinceSeq, p.seq) {
			s.Never++
		}
	case (gap.LeftOut != item.Span{} || known.MayHaveOverflowed) && known.Epoch != p.epoch:
		// Another process may have had the same batches replayed in another order, or with more room, so its record proves nothing.
		s.Unknown, gap = s.Unknown+1, item.Gap{}
	default:
		return
	}
	s.Branches++
	s.since, s.undated = max(s.since, gap.Since), s.undated || gap.Since == 0
	if len(s.Examples) < maxExamples {
		s.Examples = append(s.Examples, p.branch)
	}
}

// lateStart describes the parts that had no batch before the selection's window, or returns nil if there are none.
func lateStart(selection item.Selection, parts []part) *client.LateStart {
	var late client.LateStart
	for _, p := range parts {
		if p.seq == 0 {
			late.Never++
		} else if selection.Since == 0 || p.sinceSeq > 0 {
			continue
		}
		late.Branches++
		if len(late.Examples) < maxExamples {
			late.Examples = append(late.Examples, p.branch)
		}
	}
	if late.Branches == 0 {
		return nil
	}
	late.NothingCounted = late.Never == len(parts)
	return &late
}

// addRatios gives each item the ratios of its exact counters, and those over the branches that answered.
func addRatios(a *client.Answer) {
	for i := range a.Items {
		it := &a.Items[i]
		if it.Also == nil {
			continue
		}
		exact := map[string]client.Count{}
		for counter, b := range boundsOf(a.By, *it) {
			if b.Upper != nil && *b.Upper == b.Lower {
				exact[counter] = b.Lower
			}
		}
		it.HitRatio, it.ByteHitRatio = ratios(exact, a.Coverage)
		if it.Answered != nil {
			it.Answered.HitRatio, it.Answered.ByteHitRatio = ratios(it.Answered.Values, a.Coverage)
		}
	}
}

// ratios returns each ratio whose two counters are among some values, and were counted in every batch.
func ratios(values map[string]client.Count, coverage client.Coverage) (hitRatio, byteHitRatio *float64) {
	whole := map[string]uint64{}
	for counter, n := range values {
		if _, partly := coverage.PartlyCounted[counter]; !partly {
			whole[counter] = uint64(n)
		}
	}
	return item.HitRatio.Of(whole), item.ByteHitRatio.Of(whole)
}

// boundsOf returns the bounds of every counter that an item has, the one that it is ranked by included.
func boundsOf(by string, it client.Item) map[string]client.Bounds {
	bounds := map[string]client.Bounds{by: {Lower: it.Lower, Upper: it.Upper}}
	maps.Copy(bounds, it.Also)
	return bounds
}
