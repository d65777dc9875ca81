package question

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/core/item"
)

const (
	everyCounter = item.CounterSet(math.MaxUint8)
	// maxExamples is how many branches each part of a client.Coverage names.
	maxExamples = 5
)

// An answerPart is what an answer has of one branch: the batches sinceSeq+1 to seq, of the snapshot that it names.
type answerPart struct {
	branch        string
	sinceSeq, seq uint64
	takenAt       time.Time
	// missing means that the snapshot is an earlier question's.
	missing bool
	// traffic is the sum over the selected keys. An answer about one key does not have it.
	traffic float64
	// counted came with the snapshot, or is nil. Nothing that the branch has said at another time can stand in
	// for it: that may be of another disk, whose batches have the same numbers and other counters.
	counted *item.Coverage
}

// partsOf returns an answer's parts, in order of branch.
func partsOf(snapshots answer.Snapshots, missing []client.Missing) (parts []answerPart) {
	isMissing, n := namesOf(missing), 0
	for range snapshots {
		n++
	}
	parts = slices.Grow(parts, n)
	for name, s := range snapshots {
		parts = append(parts, answerPart{name, s.SinceSeq, s.Seq, time.UnixMilli(s.TakenAtMillis), isMissing[name], float64(s.Total), s.Coverage})
	}
	return parts
}

// partOf returns a branch's part, or nil.
func partOf(parts []answerPart, branch string) *answerPart {
	i, found := slices.BinarySearchFunc(parts, branch, func(p answerPart, name string) int { return strings.Compare(p.branch, name) })
	if !found {
		return nil
	}
	return &parts[i]
}

// absent returns the missing branches that did not answer.
func absent(missing []client.Missing) []client.Missing {
	return slices.DeleteFunc(slices.Clone(missing), client.Missing.Answered)
}

func namesOf(missing []client.Missing) map[string]bool {
	names := make(map[string]bool, len(missing))
	for _, m := range missing {
		names[m.Branch] = true
	}
	return names
}

// describe returns what every answer about one window says beside its counts: more of its missing
// branches, and its coverage, with the branches that were closed, removed or written off.
func (svc *Service) describe(q *Request, asked time.Time, under *answer.Roster, closed []client.ClosedBranch, counters item.CounterSet,
	parts []answerPart, missing []client.Missing, hasCounts func(branch string) bool) ([]client.Missing, client.Coverage) {
	missing = svc.withFeedProblems(missing)
	addWindowShares(missing, q.Selection, parts, asked)
	coverage := svc.answerCoverage(q.Selection, counters, parts, missing)
	coverage.Removed, coverage.Closed = svc.removedFrom(q, under), closed
	coverage.ClosedButCounting = svc.noteClosures(q, asked, missing, hasCounts)
	return missing, coverage
}

// coverage says how much of some counters the parts of an answer about a selection have really counted.
func (svc *Service) coverage(selection item.Selection, counters item.CounterSet, parts []answerPart) client.Coverage {
	var sums [item.MaxCounters]gapSum
	coverage := client.Coverage{Of: selection.Space.Name(), LateStart: lateStart(selection, parts, nil)}
	for counter, name := range svc.Counters {
		if counters.Has(counter) && (name == "bytes_saved" || name == "bytes_missed") {
			coverage.BytesServed = bytesServed(parts)
			break
		}
	}
	keptSince := svc.OldestKept()
	for _, p := range parts {
		if svc.Fleet.NotFed(p.branch) || p.counted != nil && p.counted.NotFed {
			coverage.NotFed = append(coverage.NotFed, p.branch)
		}
		if p.counted != nil && p.sinceSeq > 0 {
			keptSince = max(keptSince, p.counted.KeptSince)
		}
		for _, counter := range counters.All() {
			sums[counter].add(p, counter)
		}
	}

	// A question without a window is not turned into one from the start of the retention. A branch
	// that cannot place that edge, or has had a replay since, would have to refuse it for weeks,
	// and each midnight would part it from the reports that bound missing branches.
	if !selection.Windowed() {
		coverage.KeptSince = windowEnd(keptSince)
	}
	for counter, name := range svc.Counters {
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

// add takes one branch's part.
func (s *gapSum) add(p answerPart, counter int) {
	if p.sinceSeq == p.seq {
		return
	}
	var gap item.Omission
	if p.counted != nil {
		gap = p.counted.Omission(counter)
	}
	switch {
	case p.counted == nil:
		s.Unknown++
	case gap.LeftOut.Overlaps(p.sinceSeq, p.seq):
		if !gap.Named.Overlaps(p.sinceSeq, p.seq) {
			s.Never++
		}
	default:
		return
	}
	s.Branches++
	s.since, s.undated = max(s.since, gap.Since), s.undated || gap.Since == 0
	if len(s.Examples) < maxExamples {
		s.Examples = append(s.Examples, p.branch)
	}
}

// lateStart describes the parts that have no batch from before the selection's window, or returns nil if there are none.
func lateStart(selection item.Selection, parts []answerPart, writtenOff []client.WriteOff) *client.LateStart {
	late := client.LateStart{Examples: []string{}}
	for _, p := range parts {
		if p.seq == 0 {
			late.Never++
		} else if selection.Since == 0 || p.sinceSeq > 0 {
			continue
		}
		late.Branches++
		// A branch whose loss began within the window, before which it had no batch, did start late.
		if w := writeOffOf(writtenOff, p.branch); w != nil && (p.seq == 0 || w.Since == nil || w.Since.Unix() <= selection.Since) {
			late.WrittenOff++
		} else if len(late.Examples) < maxExamples {
			late.Examples = append(late.Examples, p.branch)
		}
	}
	if late.Branches == 0 {
		return nil
	}
	late.NothingCounted = late.Never == len(parts)
	return &late
}

// bytesServed describes the parts with a batch whose log did not say what was fetched, or returns nil if there are none.
func bytesServed(parts []answerPart) (served *client.BytesServed) {
	for _, p := range parts {
		if p.hasBytesServed() {
			served = withServed(served, p.branch)
		}
	}
	return served
}

func (p answerPart) hasBytesServed() bool {
	return p.counted != nil && p.counted.BytesServed.Overlaps(p.sinceSeq, p.seq)
}

// withServed adds a branch to a description, which may be nil.
func withServed(served *client.BytesServed, branch string) *client.BytesServed {
	served = cmp.Or(served, new(client.BytesServed))
	served.Branches++
	if len(served.Examples) < maxExamples {
		served.Examples = append(served.Examples, branch)
	}
	return served
}

// addRatios gives each item the ratios of its exact counters, and those over the branches that answered.
func addRatios(a *client.Answer) {
	for i := range a.Items {
		it := &a.Items[i]
		if it.Also == nil {
			continue
		}
		exact := map[string]client.Count{}
		for counter, b := range BoundsOf(a.By, *it) {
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

// BoundsOf returns the bounds of every counter that an item has, the one that it is ranked by included.
func BoundsOf(by string, it client.Item) map[string]client.Bounds {
	bounds := map[string]client.Bounds{by: it.Count()}
	maps.Copy(bounds, it.Also)
	return bounds
}
