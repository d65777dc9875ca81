package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/fernway/treetop/internal/core/wire"
)

func TestCommonUnit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		samples []uint64
		want    uint64
	}{
		"multiples":             {[]uint64{6 * 5003, 10 * 5003, 15 * 5003}, 5003},
		"a partial reply":       {[]uint64{6 * 5003, 777_777, 10 * 5003, 15 * 5003}, 5003},
		"a partial reply first": {[]uint64{777_777, 6 * 5003, 10 * 5003, 15 * 5003}, 5003},
		"too few":               {[]uint64{2 * 5003, 3 * 5003}, 0},
		"counts of requests":    {[]uint64{1001, 730, 4096, 999}, 0},
		"a small divisor":       {[]uint64{700, 1410, 2130}, 0},
	} {
		if got := commonUnit(c.samples); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

// countValues returns an honest rogue that adds up the bytes of branch 0's values, and of the units that it is sent.
func countValues(up, down *int) func(string, *wire.Ask, []*wire.Tell) []*wire.Tell {
	return func(_ string, ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
		*up += len(pages[0].Report.GetIncrements()) + len(pages[0].Report.GetMultiples()) + len(pages[0].Report.GetPredicted())
		*down += len(ask.Report.GetUnits())
		return pages
	}
}

// valueBytesOf asks a question, and returns what countValues finds.
func valueBytesOf(t *testing.T, d *desk, k int) (up, down int) {
	t.Helper()
	d.rogue = countValues(&up, &down)
	if result, r := d.ask(t, 0, k, math.Inf(1)); !result.Exact() {
		t.Fatalf("%s is not exact: %v", r.story(), r.refused)
	}
	return up, down
}

func TestUnitsAreFoundFromLeadersTheCatalogueOrIncrements(t *testing.T) {
	t.Parallel()
	const keys, k = 300, 100
	size := func(i int) uint64 { return uint64(500_009 + 1013*i) }
	for name, c := range map[string]struct {
		survey, partial bool
		// So many questions may send whole bytes.
		learning int
	}{"leaders": {}, "the catalogue": {survey: true}, "increments, after partial replies": {partial: true, learning: 2}} {
		r := rand.New(rand.NewPCG(1, 2))
		d := newDesk(tabulate(12, keys, "/%d", func(i, _ int) uint64 {
			bytes := size(i) * (uint64(20_000/(i+10)) + r.Uint64N(20))
			if c.partial {
				bytes += r.Uint64N(size(i))
			}
			return bytes
		}), plainLink)
		if c.survey {
			d.survey(t, 1)
		}
		sent := 0
		for asked := range 6 {
			up, down := valueBytesOf(t, d, k)
			names := d.views[0].guess.names.Len()
			sent += down
			// Whole bytes take four for a first value, and over two and a half for an increment. Each unit is sent once.
			if most := names * 2 / min(1+asked, 2); asked >= c.learning && (up > most || 2*sent > 7*names) {
				t.Errorf("%s: question %d on %d names takes %d bytes up, and all so far %d down", name, asked, names, up, sent)
			}
			for _, s := range d.sites {
				more := map[string]uint64{}
				for i := range keys {
					more[fmt.Sprint("/", i)] = size(i) * (1 + r.Uint64N(4))
				}
				s.add(more)
			}
		}
	}
}

func TestCountsOfRequestsGetNoUnits(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	d := newDesk(tabulate(12, 300, "/%d", func(i, _ int) uint64 { return zipf(r, i) }), plainLink)
	for range 2 {
		if _, down := valueBytesOf(t, d, 100); down > 0 {
			t.Errorf("%d bytes of units were sent", down)
		}
	}
}
