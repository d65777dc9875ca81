package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func newCensus(terms proof.Terms) *Census {
	return &Census{table: proof.NewCensus(terms), terms: terms, room: math.Inf(1), declared: map[int]float64{}}
}

// enrol takes a page from each branch.
func (d *desk) enrol(t failer, c *Census, seed uint64) {
	branches := d.branches(0)
	e := NewEnrolment(d.Fleet, branches, c, 1<<24, seed)
	d.run(e, 0, branches).toEnd(t)
	d.standings = map[int]Standing{}
	for b := range branches {
		d.standings[b] = e.Standing(b)
	}
}

// Lots may be so few that most are refused. Pages and questions overlap, answers are lost, branches forget their
// lots or have another's, and a copy of the coordinator permits other lots under the same numbers.
func TestLiftedQueriesAgreeWithBruteForce(t *testing.T) {
	t.Parallel()
	// A shared key's small values add up to about as much as a winner.
	plateau := func(r *rand.Rand, _ int) uint64 { return 1 + r.Uint64N(8) + r.Uint64N(16)/15*r.Uint64N(80) }
	seeds, spared := tier.Size[uint64](24, 48), uint64(0)
	for seed := range seeds {
		r := rand.New(rand.NewPCG(seed, 1))
		w := &world{r, pick(r, 0, 5, 20), 80, pick(r, plateau, plateau, plateau, pick(r, valueLaws...))}
		d := newDesk(w.sites(pick(r, 4, 16, 16)), Link{RTT: .3, Up: 100, Down: 100, Share: 1})
		d.rand, d.Bits, d.lossRate = r, pick(r, 6, 10, 16), pick(r, 0, 0, .05)
		terms := proof.Terms{Bits: pick(r, 4, 12, 16, 16), Holders: pick[uint8](r, 1, 2)}
		clone := newDesk(d.sites, plainLink)
		clone.lossRate = .3
		census, cloned := newCensus(terms), newCensus(terms)
		d.enrol(t, census, 0)
		for step := range uint64(12) {
			v, k := pick(r, 0, 0, 1), pick(r, 1, 3, 8)
			branches := d.branches(v)
			q := NewQuery(d.Fleet, k, branches, d.options(v, math.Inf(1)))
			run := d.run(q, v, branches)
			for run.step(t) {
				switch r.IntN(12) {
				case 0, 1, 2, 3:
					d.enrol(t, census, step)
				case 4:
					clone.enrol(t, cloned, 0)
				case 5:
					census, d.standings = newCensus(terms), nil
					d.enrol(t, census, pick(r, 0, step))
				case 6:
					pick(r, d.sites...).reporter = pick(r, d.sites...).reporter
				case 7, 8:
					d.disturb(t, w, v, true)
				}
			}
			d.views[v].learn(run, run.finish(t, k))
			var alone uint64
			for _, b := range q.reported() {
				alone += q.reports[b].Threshold
			}
			if !q.listedAll && alone >= q.tau && q.result.Exact() {
				spared++
			}
			d.disturb(t, w, v, false)
		}
	}
	if spared < seeds {
		t.Errorf("only %d exact answers rested on a census, so little was tested", spared)
	}
}

// scatteredDesk has branches with a few large items and many small ones. All branches have some share of the keys.
func scatteredDesk(branches, keys int, shared float64) *desk {
	r := rand.New(rand.NewPCG(1, 2))
	var sites []*site
	for b := range branches {
		counts := map[string]uint64{}
		for i := range keys {
			owner := b
			if float64(keys-i) <= shared*float64(keys) {
				owner = -1
			}
			counts[fmt.Sprint("/0/", owner, "/", i)] = 1 + r.Uint64N(180)/uint64(i+1)
		}
		sites = append(sites, newSite(fmt.Sprint("b", b), counts))
	}
	return newDesk(sites, Link{RTT: .3, Up: 300, Down: 1e5, Share: 1})
}

func (d *desk) ceilingsTold() (n int) {
	for _, r := range d.views[0].reports {
		n += r.Told().Ceilings.Len()
	}
	return n
}

func TestACensusSparesMostCeilingsOfAHardView(t *testing.T) {
	t.Parallel()
	d, census := scatteredDesk(100, 300, 0), new(Census)
	d.sites[0] = scatteredDesk(1, sampleLots+100, 0).sites[0]
	_, first := d.ask(t, 0, 10, 20)
	plain := d.ceilingsTold()
	if use := first.rounds[1].Census; use == nil || !use.Hard {
		t.Fatal("the view is not taken to be hard")
	}
	for page := range uint64(2) {
		d.enrol(t, census, page)
		if s := d.standings[0]; census.Useless() || s.Behind != (page == 0) || s.Covered < .8 {
			t.Fatalf("after page %d: %+v, and a branch has %+v", page, *census, s)
		}
	}
	d.ask(t, 0, 10, 20)
	d.ask(t, 0, 10, 20)
	if _, run := d.ask(t, 0, 10, 20); d.ceilingsTold() > plain/2 || len(run.rounds) > 1 {
		t.Errorf("%s: %d ceilings with a census, and %d without", run.story(), d.ceilingsTold(), plain)
	}

	// A branch that has restarted costs no other its lift, and enrols again.
	d.sites[3].epoch++
	d.sites[3].forget()
	d.ask(t, 0, 10, 20)
	d.enrol(t, census, 2)
	if d.ceilingsTold() > plain/2 || d.standings[3].Covered < .8 {
		t.Errorf("after a restart: %d ceilings, and the branch has %+v", d.ceilingsTold(), d.standings[3])
	}

	// Each time takes more of the room.
	for page := uint64(3); !census.Worn(); page++ {
		if page == 12 {
			t.Fatalf("the census never wears out: %+v", *census)
		}
		for _, s := range d.sites {
			s.epoch++
		}
		d.enrol(t, census, page)
	}
}

func TestACensusIsGivenUpWhereItIsOfNoUse(t *testing.T) {
	t.Parallel()
	spilled := scatteredDesk(100, 50, 0)
	for _, s := range spilled.sites {
		s.hot = 10
	}
	for name, d := range map[string]*desk{"few branches": scatteredDesk(20, 50, 0), "shared keys": scatteredDesk(100, 50, .8), "keys on disk": spilled} {
		census := new(Census)
		d.enrol(t, census, 1)
		if !census.Useless() {
			t.Errorf("%s: %+v", name, *census)
		}
	}
}

func TestARoguesDeclarationsSpoilNoOtherPermit(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*wire.Tell){
		"none":           func(tell *wire.Tell) { tell.Declaration = nil },
		"another digest": func(tell *wire.Tell) { tell.Declaration.Digest++ },
		"garbage":        func(tell *wire.Tell) { tell.Declaration.Lots = slices.Repeat([]byte{0xff}, 20) },
		"no such lot":    func(tell *wire.Tell) { tell.Declaration.Lots = wire.PackSet([]uint64{1 << 16}) },
		"over all":       func(tell *wire.Tell) { tell.Declaration.Permitted = report.MaxLots },
	} {
		d := scatteredDesk(8, 50, 0)
		d.rogue = func(_ string, _ *wire.Ask, pages []*wire.Tell) []*wire.Tell { spoil(pages[0]); return pages }
		d.enrol(t, newCensus(proof.Terms{Bits: 16, Holders: 2}), 1)
		if d.standings[0].Covered > 0 || d.standings[1].Covered < 1 {
			t.Errorf("%s: the rogue has %+v, and another branch %+v", name, d.standings[0], d.standings[1])
		}
	}
}

func TestOneBranchCannotFillACensus(t *testing.T) {
	t.Parallel()
	d, census := scatteredDesk(100, 50, 0), new(Census)
	d.rogue = func(_ string, ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
		lots := make([]uint64, ask.Census.GetMost())
		for i := range lots {
			lots[i] = uint64(i)
		}
		if len(lots) > 0 {
			pages[0].Declaration.Lots = wire.PackSet(lots)
		}
		return pages
	}
	for page := range uint64(40) {
		d.enrol(t, census, page)
	}
	if census.Worn() || census.Useless() {
		t.Errorf("it has permitted %v lots and refused %v, with room for %v", census.permitted, census.refused, census.room)
	}
}
