package topk

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/item"
)

// Between questions a view is kept so that its next proof closes in one round:
// whatever comes near the cut is named, and the thresholds sum to about τ/2.
// Counters only grow, so neglect lengthens differences but lowers α.
const (
	// A view is unsettled when a fingerprint's excess passes this share of the slack.
	alarmShare = 0.85
	// A name is idle when its item, if unnamed, would be below this share of the slack.
	idleShare = 0.5
	// Thresholds are split anew when α leaves this range.
	lowAlpha, restingAlpha, highAlpha = 0.42, 0.5, 0.58
	// alphaStep limits a rise of α, so that nothing that was short of near can survive it.
	alphaStep = 0.12
	// rejoinCeilings is how many ceilings a branch sends when it has lost its base.
	rejoinCeilings = 300
)

// A Memory is what the coordinator keeps of a view, beside each branch's last
// report. It is a cache, and it never changes once made.
type Memory struct {
	// K is the largest k that the view is ready to prove in one round.
	K int
	// Tau is the K-th largest total when the Memory was made. With 0, nothing but its keys is of use.
	Tau  uint64
	roll *roll
	keys map[item.ID]string
	// thresholds replace those of the branches' last reports.
	thresholds map[string]tuning
}

// A tuning is a threshold for one process of a branch. The next rejoins with its own.
type tuning struct {
	level item.Level
	epoch uint64
}

// Borrowed returns the memory for a view of only some of the same branches.
// The first question there tries the proof, but asks for leaders too.
func (m *Memory) Borrowed() *Memory {
	return &Memory{Tau: m.Tau, roll: m.roll, keys: m.keys}
}

// Bytes is roughly the memory that m holds.
func (m *Memory) Bytes() int {
	return item.IDBytes*len(m.roll.ids) + (keyBytes+48)*len(m.keys) + 32*len(m.thresholds)
}

func (m *Memory) threshold(b Branch) item.Level {
	if t, set := m.thresholds[b.Name]; set && t.epoch == b.Epoch {
		return t.level
	}
	return item.LevelOf(b.Last.threshold)
}

// rejoinThreshold lets a restarted branch send a short report instead of its
// usual one. The slack of the whole fleet is large beside one branch's threshold.
func (m *Memory) rejoinThreshold(last *Report) item.Level {
	return min(last.levelLeaving(rejoinCeilings), item.LevelOf(min(last.threshold+m.Tau/200, item.MaxValue)))
}

// A Lesson is what a finished question leaves for the next.
type Lesson struct {
	// Memory is nil if the old one stands.
	Memory *Memory
	// Reports has each branch's new report, or nil.
	Reports []*Report
	// Failed means that no cheap proof was found. The reports bound their branches, but are poor bases.
	Failed bool
	// Replanned means that the names or thresholds were chosen anew, from what the branches hold now.
	Replanned bool
	// Unsettled means that a thorough question would make the next one faster or surer.
	Unsettled bool
}

// Lesson returns what to remember, once the Result has been read.
func (p *Adaptive) Lesson() Lesson {
	lesson := Lesson{Reports: make([]*Report, len(p.parts)), Failed: p.listedAll || p.Needed() > 0}
	for b := range p.branches {
		// Leaders alone are kept only for want of anything better.
		if br := &p.branches[b]; br.pinned && (br.report.digest != 0 || br.Last == nil || br.Last.digest == 0) {
			lesson.Reports[b] = br.report
		}
	}
	if lesson.Failed || p.ReportsOnly || p.present() == 0 {
		return lesson
	}
	thresholds, changed := p.Memory.thresholds, p.rethresholded || !p.Familiar()
	if p.rethresholded {
		thresholds, lesson.Replanned = nil, true
	}

	names, slack := p.nextRoll(), p.slack(p.deepTau)
	alpha := float64(p.floor) / float64(p.deepTau)
	lesson.Unsettled = !names.equal(p.roll) || len(p.roll.ids) < maxNames(p.depth) && len(p.peaksAbove(share(max(1, slack), alarmShare))) > 0
	lesson.Unsettled = lesson.Unsettled || lesson.Replanned && alpha > highAlpha
	if p.Thorough && (alpha < lowAlpha || alpha > highAlpha) {
		if retuned := p.retune(min(restingAlpha, alpha+alphaStep)); retuned != nil {
			thresholds, changed, lesson.Unsettled = retuned, true, true
		}
	}
	keys := map[item.ID]string{}
	for _, id := range names.ids {
		if key := p.key(id); key != "" {
			keys[id] = key
		}
	}
	for _, t := range p.tallies {
		if _, named := names.index(t.id); named && t.key != "" {
			keys[t.id] = t.key
		}
	}
	for i, id := range p.roll.ids {
		lesson.Unsettled = lesson.Unsettled || !p.Thorough && p.lower[i] >= share(p.deepTau, alarmShare) && keys[id] == "" && p.present() == len(p.parts)
	}
	if changed || p.Thorough || names != p.roll || !maps.Equal(keys, p.Memory.keys) {
		lesson.Memory = &Memory{K: p.depth, Tau: p.deepTau, roll: names, keys: keys, thresholds: thresholds}
	}
	return lesson
}

// nextRoll names the largest item under each fingerprint that was opened. A
// thorough question also drops the idle names, once they are worth a change.
func (p *Adaptive) nextRoll() *roll {
	var kept, idle []candidate
	var excess []uint64
	if p.Thorough {
		excess = p.namedExcess()
	}
	cut := share(max(1, p.slack(p.deepTau)), idleShare)
	for i, id := range p.roll.ids {
		if c := (candidate{id: id, lower: p.lower[i]}); p.Thorough && excess[i] < cut && c.lower < share(p.deepTau, nearShare) {
			idle = append(idle, c)
		} else {
			kept = append(kept, c)
		}
	}
	worthAChange := len(idle) > len(kept)/4+8
	for _, c := range idle {
		// An item may be named only because others share its fingerprint.
		if !worthAChange || p.excess(c.id.Fingerprint(p.Bits)) >= cut/2 {
			kept = append(kept, c)
		}
	}
	same := len(kept) == len(p.roll.ids)
	slices.SortFunc(p.tallies, byTally)
	seen := map[item.Fingerprint]bool{}
	for _, t := range p.tallies {
		if fp := t.id.Fingerprint(p.Bits); !seen[fp] || t.value >= p.deepTau/2 {
			kept, seen[fp], same = append(kept, candidate{id: t.id, lower: t.value}), true, false
		}
	}
	if same {
		return p.roll
	}
	slices.SortStableFunc(kept, func(a, b candidate) int { return cmp.Compare(b.lower, a.lower) })
	ids := make([]item.ID, min(len(kept), 2*maxNames(p.depth)))
	for i := range ids {
		ids[i] = kept[i].id
	}
	return newRoll(ids)
}

// namedExcess returns the excess that each named item would have if it were not named.
func (p *Adaptive) namedExcess() []uint64 {
	excess := make([]uint64, len(p.roll.ids))
	for b := range p.branches {
		if r := p.branches[b].report; r != nil {
			for i, value := range r.valuesOn(p.roll) {
				if value > r.threshold {
					excess[i] += item.LevelOf(value).Ceiling() - r.threshold
				}
			}
		}
	}
	return excess
}

// retune splits ατ anew. It returns nil if that would change little, or take long.
func (p *Adaptive) retune(alpha float64) map[string]tuning {
	s := splitter{curves: p.curves(func(part part) bool { return part.reported })}
	split := s.split(share(p.deepTau, alpha) - 1)
	thresholds := map[string]tuning{}
	var sum uint64
	for b, c := range s.curves {
		if c != nil {
			thresholds[p.branches[b].Name] = tuning{split.levels[b], p.branches[b].Epoch}
			sum += split.levels[b].Ceiling()
		}
	}
	if max(sum, p.floor)-min(sum, p.floor) <= p.deepTau/25 || split.seconds > p.Budget/4 {
		return nil
	}
	return thresholds
}
