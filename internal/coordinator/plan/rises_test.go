package plan

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

var risingFleets = flag.Uint64("rising-fleets", 30, "how many fleets to rank by rise")

var earlierWindow = item.Window{Since: 1, Until: 2}

// A riser is a site's counts in two windows, of which the earlier is first, and what it had no room to name in each.
type riser struct {
	counted [2]reporttest.Table
	unnamed [2]map[string]uint64
	levels  [2]item.Unnamed
}

func (w *world) riser(s *site) (r riser) {
	s.history = append(s.history, w.counts(s.name))
	r.counted = [2]reporttest.Table{s.table(s.seq()-w.rand.IntN(2), ""), s.table(s.seq(), "")}
	for window := range 2 {
		if n := w.value(w.rand, 0); w.rand.IntN(40) == 0 {
			r.unnamed[window], r.levels[window] = map[string]uint64{pick(w.rand, "/0/0/k/0", "/"): n}, item.Unnamed{byte(item.LevelOf(n))}
		}
	}
	return r
}

// answer gives a job the riser's reply to a read. The branch may be lost before any page.
func (r riser) answer(t *testing.T, d *desk, job Job, b int, read *Read) {
	before, now, s := r.counted[0], r.counted[1], d.sites[b]
	risen, number := report.FindRisen(now, before), 0
	var also []report.Table
	for _, counter := range item.CounterSet(read.Ask.Also).All() {
		also = append(also, map[int]report.Table{item.Before: before, item.Now: now}[counter])
	}
	err := s.reporter.Answer(risen.Table(now), reporttest.Recode(read.Ask), func(tell *wire.Tell) error {
		if d.rand.Float64() < d.lossRate {
			return errLost
		}
		tell.Unnamed, tell.Before = report.TellUnnamed(r.levels[1]), report.TellEarlier(proof.Earlier{SinceSeq: 1, Seq: 1, Unnamed: r.levels[0], Floor: risen.Floor}, len(now)+len(before))
		reply, err := read.Read(d.Secret, report.Page{
			Branch: s.name, Read: &wire.Read{Selection: wire.NewSelection(item.Selection{Depth: item.ByRise}), Ask: read.Ask},
			Snapshot: report.Snapshot{Epoch: s.epoch, Seq: uint64(s.seq())}, Asked: d.now, Number: number, Tell: reporttest.Recode(tell),
		})
		if err != nil {
			return err
		}
		number++
		return job.Accept(b, reply)
	}, also...)
	if err == errLost {
		job.Lose(b)
	} else if err != nil {
		t.Fatalf("honest branch %d is refused: %v", b, err)
	}
}

var errLost = errors.New("lost")

// risesOf returns the rises at some risers, and the k highest.
func risesOf(risers []riser, k int, counts func(b int) bool) (rises map[string]uint64, top []string) {
	totals := [2]map[string]uint64{{}, {}}
	for b, r := range risers {
		for window := 0; window < 2 && counts(b); window++ {
			for _, e := range r.counted[window] {
				totals[window][e.Key] += e.Value
			}
			for key, n := range r.unnamed[window] {
				totals[window][key] += n
			}
		}
	}
	rises = map[string]uint64{}
	for key, now := range totals[1] {
		if now > totals[0][key] {
			rises[key] = now - totals[0][key]
		}
	}
	top = slices.SortedFunc(maps.Keys(rises), func(a, b string) int { return cmp.Or(cmp.Compare(rises[b], rises[a]), cmp.Compare(a, b)) })
	return rises, top[:min(k, len(top))]
}

func refuteRises(v proof.Verdict, risers []riser) error {
	answers := func(b int) bool { return !v.Parts()[b].Missing }
	rises, top := risesOf(risers, v.K(), func(int) bool { return true })
	answered, topAnswered := risesOf(risers, v.K(), answers)
	_, topSound := risesOf(risers, v.K(), func(b int) bool { return answers(b) && risers[b].levels == [2]item.Unnamed{} })
	whole, among := v.WithUnnamed(), v.CertainAmongAnswered(v.Question().Also)
	var listed []string
	for i, row := range whole.Rows() {
		if _, bounded := whole.Rest(); row.Lower > rises[row.Key] || bounded && row.Upper < rises[row.Key] || whole.Certain(row) && !slices.Contains(top, row.Key) {
			return fmt.Errorf("%+v has risen by %d, or is not in %v", row, rises[row.Key], top)
		}
		if share := v.Share(row); share.Lower > answered[row.Key] || share.Upper < answered[row.Key] || among[i] && !slices.Contains(topSound, row.Key) {
			return fmt.Errorf("the share %+v is %d, or is not in %v", share, answered[row.Key], topSound)
		}
		listed, rises[row.Key], answered[row.Key] = append(listed, row.Key), 0, 0
	}
	most := func(rises map[string]uint64) uint64 {
		return slices.Max(slices.AppendSeq([]uint64{0}, maps.Values(rises)))
	}
	if rest, bounded := whole.Rest(); bounded && most(rises) > rest || most(answered) > v.AnsweredRest() {
		return fmt.Errorf("the rest is %d and %d, not at most %d and %d", most(rises), most(answered), rest, v.AnsweredRest())
	}
	if whole.Exact() && !slices.Equal(listed, top) || v.AnsweredIsProven() && !slices.Equal(listed, topAnswered) {
		return fmt.Errorf("%v is called proven, and is neither %v nor %v", listed, top, topAnswered)
	}
	return nil
}

// The rises come through real reports and lists, while branches are lost or full, and old reports stand in for them.
func TestQueriesByRiseAgreeWithBruteForce(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := range *risingFleets {
		r := rand.New(rand.NewPCG(seed, 712))
		w := &world{r, pick(r, 3, 10, 40, 40, 300), pick(r, 0, 2, 60), pick(r, valueLaws...)}
		if seed%15 == 0 { // enough for a floor
			w.keys = 5000
		}
		d := newDesk(w.sites(pick(r, 1, 2, 5, 9)), plainLink)
		d.rand, d.Bits, d.also = r, pick(r, 6, 10, 24), item.CounterSet(0).With(item.Before).With(item.Now)
		for range 5 {
			var risers []riser
			for _, s := range d.sites {
				risers = append(risers, w.riser(s))
			}
			d.lossRate, d.now = pick(r, 0, 0, .02, .2), d.now.Add(1e9)
			o := d.options(0, math.Inf(1))
			o.Selection.Depth, o.Before, o.Rises = item.ByRise, earlierWindow, pick(r, 1, 3, 10)
			q := NewQuery(d.Fleet, pick(r, 1, 3, 15)*o.Rises, d.branches(0), o)
			for round := q.Next(); round != nil; round = q.Next() {
				for b, read := range round.Reads {
					if read != nil {
						risers[b].answer(t, d, q, b, read)
					}
				}
			}
			result := q.Result()
			d.views[0].learn(&run{job: q}, result)
			v := result.ByRise(o.Rises)
			if err := refuteRises(v, risers); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			seen[fmt.Sprintf("exact %t, proven among those that answered %t", v.WithUnnamed().Exact(), v.AnsweredIsProven())]++
		}
	}
	t.Log(seen)
	if len(seen) < 3 {
		t.Errorf("the verdicts were only %v, so little was tested", seen)
	}
}
