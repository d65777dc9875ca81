package plan

import (
	"maps"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/wire"
)

// An item that all branches hold can climb past τ while it is still far down every
// branch's list, and gains so little at each that none can tell it from chance. It
// shows only in the sum. So a few branches on fast links, the scouts, keep a deep
// report without names up to date, and the watcher looks for the fingerprints whose
// ceilings rise at many of them.
//
// A rise scores the part of the new ceiling that it makes up, so at most 1. For an item
// that keeps in step, small or large, a scout's expected score is at most the part by
// which its total has grown. A sum of such scores strays no further than a Poisson count.
const (
	// One in scoutShare of a watch's branches is a scout, up to scoutsPerWatch.
	scoutShare, scoutsPerWatch = 4, 16
	// A scout has as many ceilings as its link sends bytes in scoutSeconds, up to deepestScout.
	scoutSeconds, deepestScout = 0.125, 1 << 15
	// Scores are halved after so many watches, and the scouts that answered in none of them are replaced.
	halvingWatches = 16
	// A fingerprint is climbing if its score is 1 and so many standard deviations above what is expected.
	climbingDeviations = 4
)

type scout struct {
	depth int
	// last is its newest report, or nil.
	last  *report.Report
	heard bool
}

// A score has what the scouts have seen of one fingerprint.
type score struct {
	sum float32
	// by is the number of the last to see it rise. That one cannot add to the sum again, so no scout can raise it alone.
	by int32
}

type scouts struct {
	// team is by the branch's number.
	team   map[int]*scout
	scores map[item.Fingerprint]score
	// expected is the score of an item that all scouts hold, and that keeps in step.
	expected float64
	// totals has that of every branch, by its number.
	totals []float64
}

// A climber is a fingerprint that is rising at many scouts, and the place in the watch of one of them.
type climber struct {
	fp item.Fingerprint
	b  int
}

// recruitScouts brings the watch's scouts to their number. A first report is long, so a scout
// stays for as long as its link can bear it. New ones are the fastest of the other branches.
func (w *Watch) recruitScouts() {
	depthFor := func(m *member) int { return int(min(m.Link.Up*scoutSeconds, deepestScout, report.MaxCeilings)) }
	present := w.present()
	lacking := min((len(present)+scoutShare-1)/scoutShare, scoutsPerWatch)
	for _, b := range present {
		m := &w.members[b]
		if s := w.team[m.Number]; s != nil && lacking > 0 && s.depth <= outsized*depthFor(m) {
			lacking--
		} else if s != nil {
			delete(w.team, m.Number)
		}
	}
	if lacking == 0 {
		return
	}
	for _, b := range w.byRate() {
		if m := &w.members[b]; lacking > 0 && w.team[m.Number] == nil {
			w.team[m.Number] = &scout{depth: depthFor(m), heard: true}
			lacking--
		}
	}
}

// askScout adds a report to the read of a member that is a scout.
func (w *Watch) askScout(m *member, read *Read) {
	s := w.team[m.Number]
	if s == nil {
		return
	}
	base, ceilings := s.last, float64(s.depth)/16
	if !base.IsBaseFor(m.Epoch) {
		base, ceilings = nil, float64(s.depth)
	}
	read.Up += ceilingBytes(ceilings, w.bits())
	read.AskForReport(&wire.ReportAsk{View: w.tag, MostCeilings: uint32(s.depth)}, base, report.Whole(report.Shorten(proof.NoNames, item.IDBytes)))
}

// hearScouts scores the reports that have come, and returns the climbers that they have added to.
func (w *Watch) hearScouts() (climbers []climber) {
	var risen []climber
	for b := range w.members {
		m := &w.members[b]
		if m.said == nil {
			continue
		}
		w.totals = grown(w.totals, m.Number)
		w.totals[m.Number] = m.said.Total
		s := w.team[m.Number]
		if s == nil || !m.said.Reported {
			continue
		}
		before, now := s.last, m.fresh()
		s.last, s.heard = now, true
		if before == nil || now.Total <= before.Total {
			continue
		}
		rises := risenCeilings(before, now)
		// When many have risen, the branch is being loaded, or the difference has shifted them all.
		if len(rises) > len(now.Ceilings)/4+report.MostRising {
			continue
		}
		w.expected += min(1-before.Total/now.Total, 0.25)
		for _, r := range rises {
			seen, known := w.scores[r.fp]
			if known && seen.by != int32(m.Number) {
				seen.sum, risen = seen.sum+r.part, append(risen, climber{r.fp, b})
			}
			w.scores[r.fp] = score{seen.sum, int32(m.Number)}
		}
	}
	least, found := 1+w.expected+climbingDeviations*math.Sqrt(w.expected), map[item.Fingerprint]bool{}
	for _, c := range risen {
		if float64(w.scores[c.fp].sum) >= least && !found[c.fp] {
			climbers, found[c.fp] = append(climbers, c), true
		}
	}
	if w.newcomers.version%halvingWatches == halvingWatches-1 {
		w.fade()
	}
	return climbers
}

// A rise is the part of a ceiling that is new.
type rise struct {
	fp   item.Fingerprint
	part float32
}

func risenCeilings(before, now *report.Report) (rises []rise) {
	old := before.Ceilings
	for _, c := range now.Ceilings {
		for len(old) > 0 && old[0].Fingerprint() < c.Fingerprint() {
			old = old[1:]
		}
		was, is := before.Threshold, c.Level().Ceiling()
		if len(old) > 0 && old[0].Fingerprint() == c.Fingerprint() {
			was = old[0].Level().Ceiling()
		}
		if is > was {
			rises = append(rises, rise{c.Fingerprint(), 1 - float32(was)/float32(is)})
		}
	}
	return rises
}

// fade halves the scores, and forgets the least of them and the scouts that have been silent.
func (s *scouts) fade() {
	s.expected /= 2
	for fp, seen := range s.scores {
		seen.sum /= 2
		if seen.sum < 1.0/16 {
			delete(s.scores, fp)
		} else {
			s.scores[fp] = seen
		}
	}
	maps.DeleteFunc(s.team, func(_ int, member *scout) bool { return !member.heard })
	for _, member := range s.team {
		member.heard = false
	}
}

// estimate returns about the fleet's total under each climber, from the scouts' part of it.
func (s *scouts) estimate(climbers []climber) []uint64 {
	if len(climbers) == 0 {
		return nil
	}
	var reports []*report.Report
	var totals []float64
	for _, number := range slices.Sorted(maps.Keys(s.team)) {
		if r := s.team[number].last; r != nil {
			reports, totals = append(reports, r), append(totals, r.Total)
		}
	}
	scale := report.CappedSum(s.totals) / max(report.CappedSum(totals), 1)
	estimates, values := make([]uint64, len(climbers)), make([]float64, len(reports))
	for i, c := range climbers {
		for n, r := range reports {
			values[n] = float64(r.Excess(c.fp))
			if values[n] > 0 {
				values[n] += float64(r.Threshold)
			}
		}
		estimates[i] = uint64(min(scale*report.CappedSum(values)/usualLooseness, item.MaxValue))
	}
	return estimates
}

// Bytes is roughly the memory that the watcher holds. No watch may be running.
func (w *Watcher) Bytes() int {
	size := 24*len(w.scores) + 8*len(w.totals) + 256*len(w.rises)
	for _, s := range w.team {
		if s.last != nil {
			size += s.last.Bytes()
		}
	}
	return size
}
