package report

// A branch's part in comparing two windows. proof/rise.go has the rule that it serves.

import (
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// No item has risen by more than it has now. So a branch compares only about so many of its largest,
	// which bounds its work, and gives an excess to at most mostRisen of those, which bounds its bytes.
	mostCompared, mostRisen = 1 << 14, 1 << 11
)

// Risen has the items that have risen by more than a floor at one snapshot. It never changes.
type Risen struct {
	Floor uint64
	// entries has by how much more, in id order.
	entries []proof.Entry
	levels  item.Histogram
	total   float64
}

// FindRisen compares two tables. The floor depends on a histogram, which is only a guide, so all rounds of a question must use one result.
func FindRisen(now, before Table) *Risen { return findRisen(now, before, mostCompared, mostRisen) }

func findRisen(now, before Table, compared, kept int) *Risen {
	least := now.Histogram().Leaving(compared, 0)
	var entries []proof.Entry
	var fps []item.Fingerprint
	for id, value := range now.Above(least.Ceiling()) {
		entries, fps = append(entries, proof.Entry{ID: id, Value: value}), append(fps, id.Fingerprint(item.FingerprintBits))
	}
	rest := entries
	for id, value := range before.Under(slices.Compact(fps), item.FingerprintBits) {
		for len(rest) > 0 && rest[0].ID.Compare(id) < 0 {
			rest = rest[1:]
		}
		if len(rest) > 0 && rest[0].ID == id {
			rest[0].Value -= min(rest[0].Value, value)
		}
	}
	var rises item.Histogram
	for _, e := range entries {
		rises[item.LevelOf(e.Value)]++
	}
	r := &Risen{Floor: rises.Leaving(kept, least).Ceiling()}
	for _, e := range entries {
		if e.Value > r.Floor {
			e.Value -= r.Floor
			r.entries, r.total = append(r.entries, e), r.total+float64(e.Value)
			r.levels[item.LevelOf(e.Value)]++
		}
	}
	return r
}

// Table returns the excesses as a table. It takes their keys from that of the counts.
func (r *Risen) Table(now Table) Table { return excesses{r, now} }

type excesses struct {
	*Risen
	now Table
}

func (t excesses) Total() float64 { return t.total }

func (t excesses) Histogram() *item.Histogram { return new(t.levels) }

func (t excesses) those(wanted func(proof.Entry) bool) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		for _, e := range t.entries {
			if wanted(e) && !yield(e.ID, e.Value) {
				return
			}
		}
	}
}

func (t excesses) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return t.those(func(e proof.Entry) bool { return e.Value > threshold })
}

func (t excesses) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return t.those(func(e proof.Entry) bool {
		_, found := slices.BinarySearch(fps, e.ID.Fingerprint(bits))
		return found
	})
}

// ByDirectory bounds nothing, since outlines are of counts.
func (t excesses) ByDirectory(dirs item.Directories, _ func(int, item.ID, uint64)) []item.Rest {
	return slices.Repeat([]item.Rest{{Most: item.MaxValue, Sum: item.MaxValue}}, len(dirs))
}

func (t excesses) Value(id item.ID) uint64 {
	if i, found := slices.BinarySearchFunc(t.entries, proof.Entry{ID: id}, byID); found {
		return t.entries[i].Value
	}
	return 0
}

func (t excesses) Key(id item.ID) (string, bool) { return t.now.Key(id) }

// TellEarlier returns what a branch says of the earlier window as it travels. A list of everything would have about so many items.
func TellEarlier(e proof.Earlier, items int) *wire.Earlier {
	return &wire.Earlier{
		SinceSeq: e.SinceSeq, Batches: e.Seq - e.SinceSeq, Unnamed: TellUnnamed(e.Unnamed), LostSince: e.Lost.Since, LostUntil: e.Lost.Until,
		Floor: uint32(item.LevelOf(e.Floor)), Items: uint32(item.LevelOf(uint64(items))),
	}
}

// readEarlier checks what a page says of the earlier window, if that was asked about. It returns the
// very Earlier of a former round if that is the same, so that sources can be compared.
func (r *Request) readEarlier(page Page) (*proof.Earlier, error) {
	asked, told := r.Ask.Before, page.Tell.Before
	if asked == nil {
		return nil, nil
	}
	if newest := page.Snapshot.Seq + page.Ahead; told == nil || told.SinceSeq > newest || told.Batches > newest-told.SinceSeq || max(told.Floor, told.Items) >= item.Levels {
		return nil, errMalformed
	}
	unnamed, err := readUnnamed(told.Unnamed)
	if err != nil {
		return nil, err
	}
	lost, err := readLoss(&wire.Tell{LostSince: told.LostSince, LostUntil: told.LostUntil}, item.Selection{Since: asked.Since, Until: asked.Until})
	e := &proof.Earlier{
		Window: item.Window{Since: asked.Since, Until: asked.Until}, SinceSeq: told.SinceSeq, Seq: told.SinceSeq + told.Batches,
		Unnamed: unnamed, Lost: lost, Floor: item.Level(told.Floor).Ceiling(),
	}
	if r.Earlier != nil && r.Earlier.Before != nil && *r.Earlier.Before == *e {
		e = r.Earlier.Before
	}
	return e, err
}
