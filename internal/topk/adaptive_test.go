package topk

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/item"
)

// A view is the coordinator's memory, kept as package engine keeps it.
type view struct {
	memory  *Memory
	reports []*Report
}

func (v *view) learn(lesson Lesson) {
	v.memory = cmp.Or(lesson.Memory, v.memory)
	for b, r := range lesson.Reports {
		if r != nil && (!lesson.Failed || v.reports[b] == nil) {
			v.reports[b] = r
		}
	}
}

func (v *view) branches(sites []*site, link func() Link) []Branch {
	branches := make([]Branch, len(sites))
	for b, s := range sites {
		branches[b] = Branch{Name: s.name, Epoch: s.epoch, Last: v.reports[b], Link: link()}
	}
	return branches
}

// reload is a restart of the coordinator.
func (v *view) reload(t failer, sites []*site) {
	reports := map[string]*Report{}
	for b, r := range v.reports {
		if r != nil {
			reports[sites[b].name] = r
		}
	}
	var file bytes.Buffer
	err := Archive(&file, v.memory, reports)
	if err == nil {
		v.memory, reports, err = Unarchive(&file)
	}
	if err != nil {
		t.Fatalf("archive: %v", err)
	}
	for b, s := range sites {
		v.reports[b] = reports[s.name]
	}
}

// catchUp fetches the reports of some branches, as upkeep does.
func (v *view) catchUp(t failer, sites []*site, r *rand.Rand, bits int) {
	branches := v.branches(sites, plainLink)
	for b := range branches {
		branches[b].Absent = r.IntN(2) == 0
	}
	a := NewAdaptive(1, testSecret, branches, Options{View: 1, Memory: v.memory, Bits: bits, ReportsOnly: true})
	for run := newRun(a.Question, sites, r.Uint64(), 0); run.step(t); {
	}
	if result, err := a.Result(); err != nil || result.Exact {
		t.Fatalf("reports alone gave %+v, %v", result, err)
	}
	v.learn(a.Lesson())
}

func plainLink() Link { return Link{RTT: .3, Up: 1e5, Down: 1e5, Share: 1} }

// anyLink gives the planner wild figures, and so wild thresholds.
func anyLink(r *rand.Rand) Link {
	rate := func() float64 { return math.Pow(10, 1+6*r.Float64()) }
	return Link{RTT: r.Float64(), Up: rate(), Down: rate(), UpCredit: rate(), DownCredit: rate(), Share: r.Float64()}
}

// TestAdaptiveAgreesWithBruteForce asks many questions in a row, and overlapping
// ones, while counts grow, branches are lost, and both ends forget what they knew.
func TestAdaptiveAgreesWithBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorld(t)
		sites := w.sites(rapid.SampledFrom([]int{1, 2, 5, 12, 24}).Draw(t, "branches"))
		bits := rapid.SampledFrom([]int{1, 3, 6, 10, 24, 24}).Draw(t, "bits")
		lossRate := rapid.SampledFrom([]float64{0, 0, .01, .2}).Draw(t, "loss")
		v := &view{reports: make([]*Report, len(sites))}
		type pending struct {
			*run
			adaptive *Adaptive
		}
		var underway []pending
		var lessons []Lesson
		finish := func(p pending) {
			result := p.finish(t)
			if over := len(result.OverBudget) > 0; over && (math.IsInf(p.adaptive.Budget, 1) || p.adaptive.Needed() <= p.adaptive.Budget) {
				t.Fatalf("over a budget of %v s, and %v s are needed", p.adaptive.Budget, p.adaptive.Needed())
			}
			lessons = append(lessons, p.adaptive.Lesson())
			v.learn(lessons[len(lessons)-1])
		}
		for range rapid.IntRange(1, 40).Draw(t, "steps") {
			s := sites[w.rand.IntN(len(sites))]
			switch step := w.rand.IntN(23); {
			case step < 6:
				options := Options{
					View: 1, Memory: v.memory, Bits: bits, Thorough: w.rand.IntN(3) == 0,
					Budget: []float64{math.Inf(1), math.Inf(1), 2000, 20, 2}[w.rand.IntN(5)],
					Alpha:  []float64{0, 0, 0, 1e-6, .99, 1, 5}[w.rand.IntN(7)],
				}
				branches := v.branches(sites, func() Link { return anyLink(w.rand) })
				if w.rand.IntN(3) == 0 {
					branches = v.branches(sites, plainLink)
				}
				for b := range branches {
					branches[b].Absent = w.rand.Float64() < lossRate
				}
				a := NewAdaptive([]int{1, 2, 5, 5, 5, 20, 400}[w.rand.IntN(7)], testSecret, branches, options)
				p := pending{newRun(a.Question, sites, w.rand.Uint64(), lossRate), a}
				if w.rand.IntN(3) > 0 {
					finish(p)
				} else {
					underway = append(underway, p)
				}
			case step < 11 && len(underway) > 0:
				if !underway[0].step(t) {
					finish(underway[0])
					underway = underway[1:]
				}
			case step < 14:
				s.add(w.counts(s.name))
			case step < 16:
				for _, s := range sites {
					s.add(w.counts(s.name))
				}
			case step == 16:
				s.reporter.bases.views = nil
			case step == 17 && len(underway) == 0:
				s.restart()
			case step == 18 && len(lessons) > 0:
				v.learn(lessons[w.rand.IntN(len(lessons))]) // late, or repeated
			case step == 19 && w.rand.IntN(2) == 0:
				v.reports[w.rand.IntN(len(sites))] = nil
			case step == 19:
				v.memory = nil
			case step == 20 && v.memory != nil:
				v.memory = v.memory.Borrowed()
			case step == 21:
				v.reload(t, sites)
			case step == 22:
				v.catchUp(t, sites, w.rand, bits)
			}
		}
		for _, p := range underway {
			finish(p)
		}
	})
}

// A view names its survivors even when its roll is full, or it would open them in every question.
func TestAFullRollStillTakesASurvivor(t *testing.T) {
	p := NewAdaptive(5, testSecret, nil, Options{})
	var ids []item.ID
	for i := range maxNames(5) {
		ids, p.lower = append(ids, item.ID{Hi: uint64(i)}), append(p.lower, 1000)
	}
	// It is smaller than every named item, and survived by sharing a fingerprint.
	survivor := item.ID{Hi: 1 << 63}
	p.roll, p.deepTau, p.tallies = newRoll(ids), 1000, []*tally{{entry: entry{id: survivor, value: 300}}}
	if _, named := p.nextRoll().index(survivor); !named {
		t.Error("the survivor was not named")
	}
}
