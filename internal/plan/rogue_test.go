package plan

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report/reporttest"
	"github.com/fernway/treetop/internal/wire"
)

// buriedDesk has a winner that leads nowhere, so a first question takes all three rounds.
func buriedDesk() *desk {
	var sites []*site
	for b := range 3 {
		counts := map[string]uint64{"all": 600}
		for i := range 40 {
			counts[fmt.Sprint(b, "/", i)] = uint64(1000 - 5*i - b)
		}
		sites = append(sites, newSite(fmt.Sprint(b), counts))
	}
	d := newDesk(sites, Link{RTT: .3, Up: 1000, Down: 1000, Share: 1})
	d.Bits = 8
	return d
}

// Each rogue is refused, and what it said before still gives true bounds.
func TestARogueIsRefusedAndTheBoundsHold(t *testing.T) {
	for name, spoil := range map[string]func(ask *wire.Ask, page *wire.Tell){
		"it withholds every key": func(_ *wire.Ask, page *wire.Tell) { page.Keys = nil },
		"it withholds the keys beside its list": func(ask *wire.Ask, page *wire.Tell) {
			if ask.List != nil {
				page.Keys = nil
			}
		},
		"it lists more than its report allows": func(_ *wire.Ask, page *wire.Tell) {
			for i := range page.Listed.GetValues() {
				page.Listed.Values[i] += 1e6
			}
		},
		"it lists an item that was not asked for": func(ask *wire.Ask, page *wire.Tell) {
			if ask.List != nil {
				page.Listed = &wire.Entries{Ids: item.ID{}.Append(nil), Values: []uint64{1}}
			}
		},
		"its report fails its digest": func(_ *wire.Ask, page *wire.Tell) {
			if page.Report != nil {
				page.Report.Digest++
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := buriedDesk()
			branches := d.branches(0)
			r := d.run(NewQuery(d.Fleet, 2, branches, d.options(0, math.Inf(1))), 0, branches)
			r.rogue = func(ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
				for _, page := range pages {
					spoil(ask, page)
				}
				return pages
			}
			if r.finish(t, 2); r.refused == nil {
				t.Errorf("%s: it was believed", r.story())
			}
		})
	}
}

func TestTPUTRefusesAnItemTwice(t *testing.T) {
	for name, rogue := range map[string]func(d *desk, ask *wire.Ask, pages []*wire.Tell) []*wire.Tell{
		"a page again and again": func(_ *desk, _ *wire.Ask, pages []*wire.Tell) []*wire.Tell {
			return slices.Repeat(pages[:1], 1000)
		},
		"its leaders again": func(d *desk, ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
			if ask = reporttest.Recode(ask); ask.List != nil {
				ask.List.SkipLeaders = 0
				pages, _ = d.sites[0].answer(0, "", ask)
			}
			return pages
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := buriedDesk()
			branches := d.branches(0)
			r := d.run(NewTPUT(d.Fleet, 2, branches, .5), 0, branches)
			r.rogue = func(ask *wire.Ask, pages []*wire.Tell) []*wire.Tell { return rogue(d, ask, pages) }
			if r.finish(t, 2); !errors.Is(r.refused, proof.ErrPage) {
				t.Errorf("%s: got %v", r.story(), r.refused)
			}
		})
	}
}

// converse runs every kind of job, and lets tamper replace each message from or to branch 0.
func converse(t failer, tamper func(proto.Message) proto.Message) {
	d := buriedDesk()
	play := func(job Job, branches []Branch) *run {
		r := d.run(job, 0, branches)
		r.rogue = func(ask *wire.Ask, pages []*wire.Tell) []*wire.Tell {
			_, _ = d.sites[0].answer(0, "", tamper(ask).(*wire.Ask))
			for i, page := range pages {
				pages[i] = tamper(page).(*wire.Tell)
			}
			return pages
		}
		return r.toEnd(t)
	}
	all := d.branches(0)
	play(NewTPUT(d.Fleet, 2, all, .5), all)
	play(NewLookup(d.Fleet, "all", 0, all), all)
	for n := range 3 {
		if n == 1 {
			survey := NewSurvey(d.Fleet, all, 0, []*Catalogue{nil}, nil)
			play(survey, all)
			d.catalogue, d.views[0].guess = survey.Catalogue(), nil
		}
		branches := d.branches(0)
		q := NewQuery(d.Fleet, 2, branches, d.options(0, math.Inf(1)))
		r := play(q, branches)
		d.views[0].learn(r, q.Result())
		d.sites[0].add(map[string]uint64{"crowd": 2000})
		watch := d.watcher.NewWatch(d.Fleet, all, 1, 1000)
		play(watch, all)
		d.newcomers = watch.Newcomers()
	}
	if branches := d.branches(0); d.views[0].guess != nil {
		play(keeper{NewRefresh(d.Fleet, branches, []bool{true, true, false}, d.options(0, 20)), d.views[0]}, branches)
	}
}

// FuzzPeer replaces one message of a real conversation. A peer that lies can make the
// answer wrong, but must not make either end panic, take a fourth round, or get another refused.
func FuzzPeer(f *testing.F) {
	n := 0
	converse(f, func(m proto.Message) proto.Message {
		data, _ := proto.Marshal(m)
		f.Add(n, data)
		n++
		return m
	})
	f.Fuzz(func(t *testing.T, target int, data []byte) {
		converse(t, func(m proto.Message) proto.Message {
			forged := m.ProtoReflect().New().Interface()
			if target--; target == -1 && proto.Unmarshal(data, forged) == nil {
				return forged
			}
			return m
		})
	})
}
