package plan

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

func TestASavedGuessWithMoreNamesThanABranchAcceptsIsDropped(t *testing.T) {
	for _, n := range []int{report.MaxNames, report.MaxNames + 1} {
		ids := make([]item.ID, n)
		for i := range ids {
			ids[i].Hi = uint64(i)
		}
		var file bytes.Buffer
		if err := WriteView(&file, &Guess{K: MaxK, names: proof.NewNames(ids)}, nil); err != nil {
			t.Fatal(err)
		}
		if g, _, err := ReadView(&file, nil); err != nil || (g == nil) != (n > report.MaxNames) {
			t.Errorf("with %d names the guess is dropped: %v (%v)", n, g == nil, err)
		}
	}
}

// Branch 1 has only a little of the winners, so the last round must ask it for all of them.
func TestTPUTAsksForTheValuesOfMoreLongKeysThanFitAMessage(t *testing.T) {
	t.Parallel()
	const k = report.MaxKeyedLeaders + 1
	sites := tabulate(2, k+10, "/%05d"+strings.Repeat("x", 1200), func(i, b int) uint64 { return []uint64{1e6 + uint64(i), 3}[b] })
	d := newDesk(sites, plainLink)
	branches := d.branches(0)
	r := d.run(d.tput(0, k, branches, .5), 0, branches)
	if result := r.finish(t, k); !result.Exact() || len(r.rounds) != 3 {
		t.Fatalf("%s has %v over budget", r.story(), result.OverBudget)
	}
	if down := r.rounds[2].Reads[1].Down; down > maxSurvivorBytes {
		t.Errorf("the last round sends %.0f bytes", down)
	}
}

// At so large a k the leaders come without keys, and count only when they are listed again, or given in the last round.
func TestTPUTRefusesABranchThatTakesBackItsLeaders(t *testing.T) {
	t.Parallel()
	const k = report.MaxKeyedLeaders + 1
	for name, value := range map[string]uint64{"in its list": 1e9, "in the last round": 3} {
		d := newDesk(tabulate(2, k+10, "/%05d", func(i, b int) uint64 { return []uint64{value, 1e6 + uint64(i)}[b] }), plainLink)
		branches := d.branches(0)
		r := d.run(d.tput(0, k, branches, .5), 0, branches)
		r.rogue = func(ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
			if ask.List != nil {
				return []*wire.Tell{{}}
			}
			clear(pages[0].Values)
			return pages
		}
		r.finish(t, k)
		if !errors.Is(r.refused, errTakenBack) {
			t.Errorf("%s: got %v", name, r.refused)
		}
	}
}

// The other links really are too slow for the outlier's survivors, which only trying can show.
func TestBranchesThatAnOutliersSurvivorsMakeLateAreNotMissing(t *testing.T) {
	t.Parallel()
	sites := tabulate(3, 300, "/k/%d", func(i, _ int) uint64 { return 1 + 50/uint64(1+i) })
	for i := range uint64(30_000) {
		sites[0].history[0][fmt.Sprint("/own/", i)] = 100_000 + i%300
	}
	d := newDesk(sites, Link{RTT: .5, Up: 1000, Down: 1000, Share: 1})
	branches := d.branches(0)
	branches[0].Link = Link{RTT: .5, Up: 1e6, Down: 1e6, Share: 1}
	q := NewQuery(d.Fleet, 10, branches, d.options(0, 20))
	r := d.run(q, 0, branches)
	r.limit(20, d.realLinks(branches))
	r.toEnd(t)
	result := q.Result()
	if !r.lost[1] || !r.lost[2] || !r.rounds[2].Trial {
		t.Fatalf("%s has lost only %v", r.story(), r.lost)
	}
	if err := r.refute(result.Verdict, 10); err != nil || len(result.Rows()) != 10 || !slices.Equal(result.OverBudget, []int{0}) || result.Needed <= 20 {
		t.Fatalf("%d rows, with %v over budget until a wait of %.0f s: %v", len(result.Rows()), result.OverBudget, result.Needed, err)
	}
	for b, part := range result.Parts() {
		if part.Missing != (b == 0) {
			t.Errorf("branch %d is missing: %v", b, part.Missing)
		}
	}
}

// Every round looks far too long and is not. One branch is away from the start, or is lost after some round.
func TestNoBranchThatAnswersIsListedBecauseAnotherIsAway(t *testing.T) {
	t.Parallel()
	for lostAfter := range 3 {
		d := skewedDesk()
		d.real, d.link = plainLink, func() Link { return Link{RTT: .3, Up: 100, Down: 100, Share: 1} }
		branches := d.branches(0)
		r := d.run(NewQuery(d.Fleet, 100, branches, d.options(0, 20)), 0, branches)
		r.limit(20, d.realLinks(branches))
		for range lostAfter {
			r.step(t)
		}
		r.job.Lose(3)
		r.lost[3] = true
		if result := r.finish(t, 100); slices.ContainsFunc(result.OverBudget, func(b int) bool { return b != 3 }) {
			t.Errorf("lost after %d rounds: %s lists %v", lostAfter, r.story(), result.OverBudget)
		}
	}
}
