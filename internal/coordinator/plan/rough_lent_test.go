package plan

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// A busyDesk has counts that creep, on links so slow that values travel roughly and as predicted.
type busyDesk struct {
	*desk
	world *world
}

func drawBusyDesk(t *rapid.T, leastSites int) busyDesk {
	r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 1))
	nearTheMost := func(r *rand.Rand, rank int) uint64 {
		return item.MaxValue / uint64(rank/8+1) / 100 * (90 + r.Uint64N(10))
	}
	multiples := func(r *rand.Rand, rank int) uint64 { return uint64(1000+rank*rank) * zipf(r, 4*rank) }
	w := &world{r, pick(r, 150, 400), pick(r, 0, 60), pick(r, zipf, nearTheMost, multiples)}
	d := newDesk(w.sites(max(leastSites, pick(r, 1, 2, 5))), Link{RTT: .3, Up: 1e4, Down: 1e6, Share: 1})
	d.rand, d.Bits, d.NameBits = r, pick(r, 6, 10, 24, 24), pick(r, 0, 0, 16)
	d.also = pick[item.CounterSet](r, 0, 0, 0b110)
	return busyDesk{d, w}
}

// step changes the counts, and returns the view that is asked next, with a lender.
func (d busyDesk) step(t failer) (v int, options Options) {
	r := d.rand
	v = pick(r, 0, 0, 1)
	d.creep(r, pick[uint64](r, 2, 10, 50))
	switch i := r.IntN(d.world.keys); r.IntN(8) {
	case 0:
		d.disturb(t, d.world, v, false)
	case 1:
		d.lift(fmt.Sprintf("/%d/%d/k/%d", i%3, i%2, i), d.world.value(r, r.IntN(5)))
	case 2:
		d.views[1] = &view{reports: make([]*report.Report, len(d.sites))}
		d.since, v = pick[int64](r, 0, 1000, 2000), 1
	}
	d.lent = Lender{}
	if v == 0 {
		d.since = 0
	} else {
		d.lent = d.lender(0, v)
	}
	options = d.options(v, math.Inf(1))
	options.Depth = 40
	return v, options
}

// mirror leaves a view only the bare bases that another coordinator would have of it.
func (d busyDesk) mirror(t failer, v int) {
	var file bytes.Buffer
	unwritten := report.WriteBases(&file, d.views[v].reports)
	bases, unread := report.ReadBases(bufio.NewReader(&file), len(d.sites))
	if err := cmp.Or(unwritten, unread); err != nil {
		t.Fatalf("mirror: %v", err)
	}
	d.views[v].reports = bases
}

// Rough reports are lent to a narrower view, give their names to a window, are mirrored, and stand in for lost branches.
//
//test:seed 15285677138974051462
func TestLentAndMirroredRoughReportsAgreeWithBruteForce(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		d := drawBusyDesk(t, 1)
		d.lossRate = pick(d.rand, 0, 0, .05)
		for range rapid.IntRange(1, 14).Draw(t, "steps") {
			if d.rand.IntN(6) == 0 {
				d.mirror(t, d.rand.IntN(2))
			}
			v, options := d.step(t)
			d.askWith(t, v, pick(d.rand, 1, 5, 20, 40), d.branches(v), options)
		}
	})
}

// bendIncrements spoils how a report's values have travelled.
func bendIncrements(r *rand.Rand, told *wire.Difference) {
	switch field := pick(r, &told.Increments, &told.Multiples, &told.Predicted, nil, nil); {
	case field == nil:
		flag := pick(r, &told.Rough, &told.Signed)
		*flag = !*flag
	case len(*field) > 0:
		*field = slices.Clone(*field)
		(*field)[r.IntN(len(*field))] ^= 1 << r.IntN(8)
	default:
		*field = wire.Pack([]wire.Pair{{At: r.Uint32N(100), N: r.Uint64N(item.MaxValue)}})
	}
}

// Branch 0 spoils its short values, or calls them exact. That leaves no proof open, and gets no other branch listed.
//
//test:seed 10965663428528330140
func TestALiarWithRoughValuesHarmsNoOtherBranch(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		d := drawBusyDesk(t, 2)
		r := d.rand
		for range rapid.IntRange(1, 14).Draw(t, "steps") {
			d.rogue = nil
			v, options := d.step(t)
			d.rogue = func(_ string, _ *wire.Ask, pages []*wire.Tell) []*wire.Tell {
				if page := pick(r, pages...); page.Report != nil && r.IntN(4) == 0 {
					bendIncrements(r, page.Report)
				} else if r.IntN(6) == 0 {
					bend(r, page)
				}
				return pages
			}
			branches := d.branches(v)
			query := NewQuery(d.Fleet, pick(r, 1, 5, 20, 40), branches, options)
			run := d.run(query, v, branches).toEnd(t)
			result := query.Result()
			parts, missing := result.Parts(), func(p proof.Part) bool { return p.Missing }
			if len(parts) == 0 || result.Exact() == parts[0].Missing || slices.ContainsFunc(parts[1:], missing) {
				t.Fatalf("%s: exact is %v with %v lost (%v)", run.story(), result.Exact(), run.lost, run.refused)
			}
			run.wantNothingHidden(t, result)
			d.views[v].learn(run, result)
		}
	})
}

// The winner has next to nothing at the branches whose reports are rough, so only its other counters are in doubt.
func TestAWinnerThatIsRoughOnlyInOtherCountersIsOpened(t *testing.T) {
	t.Parallel()
	d, r := newSteadyDesk(t)
	d.also = 0b110
	for _, s := range d.sites {
		s.add(map[string]uint64{"/climber": 1})
	}
	d.lift("/climber", 100_000)
	d.askDeep(t, 200) // which names it
	for range 20 {
		d.creep(r, 4)
		d.askDeep(t, 10)
	}
	d.creep(r, 4)
	d.lift("/climber", 5_000_000)
	d.views[0].reports[0] = nil // so that its own branch reports exactly
	if rounds, _ := d.askDeep(t, 10); rounds != 2 || !d.isRough() {
		t.Errorf("it took %d rounds, and rough is %v", rounds, d.isRough())
	}
}
