package branch

import (
	"cmp"
	"errors"

	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// tables are those that one read needs.
type tables struct {
	// open has all that are the store's. The first has the counts of the read's selection.
	open    []*store.Table
	unnamed item.Unnamed
	// ranked and also are as the reporter takes them.
	ranked report.Table
	also   []report.Table
	// now and before have the counts of the two windows, if the read compares.
	now, before report.Table
	earlier     proof.Earlier
}

var errNoEarlierWindow = errors.New("it is asked to compare, but not with which window")

// openTables reads nothing but the unnamed traffic. The tables must be closed even if it fails.
func (s *session) openTables(t *tables, p *pin, selection item.Selection, ask *wire.Ask) (err error) {
	add := func(selection item.Selection, unnamed *item.Unnamed) report.Table {
		if err != nil {
			return nil
		}
		var table *store.Table
		table, err = p.Select(s.own(selection))
		if err != nil {
			return nil
		}
		t.open = append(t.open, table)
		return s.byName(table, selection.Space, unnamed.Amount(selection.Counter))
	}
	counts, also := selection.Counts(), item.CounterSet(ask.GetAlso())
	t.unnamed, err = s.unnamed(p.Snapshot, counts)
	t.now = add(counts, &t.unnamed)
	t.ranked = t.now
	if w, e := ask.GetBefore(), &t.earlier; w != nil && err == nil {
		e.Window = item.Window{Since: w.Since, Until: w.Until}
		e.Unnamed, err = s.unnamed(p.Snapshot, selection.In(e.Window))
		t.before = add(selection.In(e.Window), &e.Unnamed)
	} else if selection.Rises() || also.Has(item.Before) {
		return cmp.Or(err, errNoEarlierWindow)
	}
	for _, counts.Counter = range also.All() {
		switch counts.Counter {
		case item.Before:
			t.also = append(t.also, t.before)
		case item.Now:
			t.also = append(t.also, t.now)
		default:
			t.also = append(t.also, add(counts, &t.unnamed))
		}
	}
	return err
}

// manyItems is so many that no plan lists them all lightly. The earlier window is then spared the scan that would count its own.
const manyItems = 1 << 16

// compare returns what to tell of the earlier window, or nil if there is none. For a selection by rise it replaces the ranked table.
func (t *tables) compare(p *pin, selection item.Selection) *wire.Earlier {
	if t.before == nil {
		return nil
	}
	e, before := t.earlier, t.open[1]
	e.SinceSeq, e.Seq, e.Lost = before.SinceSeq(), before.Seq(), before.Lost()
	if selection.Rises() {
		risen := p.risen.Load()
		if risen == nil {
			risen = report.FindRisen(t.now, t.before)
		}
		if t.failure() == nil {
			p.risen.Store(risen)
		}
		t.ranked, e.Floor = risen.Table(t.now), risen.Floor
	}
	items := t.now.Histogram().Above(0)
	if items < manyItems {
		items += t.before.Histogram().Above(0)
	}
	return report.TellEarlier(e, items)
}

func (t *tables) failure() (err error) {
	for _, table := range t.open {
		err = cmp.Or(err, table.Err())
	}
	return err
}

func (t *tables) abandon() {
	for _, table := range t.open {
		table.Abandon()
	}
}

func (t *tables) close() {
	for _, table := range t.open {
		table.Close()
	}
}
