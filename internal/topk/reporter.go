package topk

import (
	"cmp"
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

// A Table is one counter of the selected keys at one snapshot of a branch.
// Items whose value is 0 do not exist. Sequences are in rising order of id.
type Table interface {
	Total() float64
	Histogram() *item.Histogram
	Above(threshold uint64) iter.Seq2[item.ID, uint64]
	Under(fp item.Fingerprint, bits int) iter.Seq2[item.ID, uint64]
	Value(item.ID) uint64
	Key(item.ID) (string, bool)
}

// MaxK is the most items that a question may ask for.
const MaxK = 10_000

// pageBytes is the size at which a page of a list is sent. The coordinator
// holds about two pages of every branch.
const pageBytes = 16 << 10

// A Reporter is the branch's half of the protocol. It is safe for concurrent use.
type Reporter struct {
	secret    item.Secret
	pageBytes int
}

// NewReporter returns a Reporter for a fleet with the given secret.
func NewReporter(secret item.Secret) *Reporter {
	return &Reporter{secret: secret, pageBytes: pageBytes}
}

// Answer tells what ask wants to know of t. It calls send once for each page.
func (r *Reporter) Answer(t Table, ask *wire.Ask, send func(*wire.Tell) error) error {
	if ask == nil || ask.Leaders > MaxK || ask.List.GetSkipLeaders() > MaxK {
		return errMalformed
	}
	tell := &wire.Tell{Total: float32(t.Total())}
	if ask.Leaders > 0 {
		var err error
		if tell.Leaders, err = tellLeaders(t, ask); err != nil {
			return err
		}
	}
	for _, key := range ask.ValuesOf {
		tell.Values = append(tell.Values, t.Value(r.secret.ID(key)))
	}
	if ask.List != nil {
		return r.list(t, ask, tell, send)
	}
	return send(tell)
}

func tellLeaders(t Table, ask *wire.Ask) (*wire.Leaders, error) {
	top, rest := leaders(t, t.Histogram(), int(ask.Leaders))
	told := &wire.Leaders{Entries: &wire.Entries{}, Rest: rest}
	for _, e := range top {
		if err := appendEntry(told.Entries, t, e.id, e.value, ask.WholeKeys); err != nil {
			return nil, err
		}
	}
	return told, nil
}

// leaders returns the n largest items in id order, and the largest value left
// out. Ties go to the lower id, so the same table always has the same leaders.
func leaders(t Table, h *item.Histogram, n int) (top []entry, rest uint64) {
	level := item.Level(item.Levels - 1)
	for count := 0; level > 0 && count <= n; level-- {
		count += int(h[level])
	}
	trim := func() {
		slices.SortFunc(top, func(a, b entry) int { return cmp.Or(cmp.Compare(b.value, a.value), byID(a, b)) })
		if len(top) > n {
			top, rest = top[:n], max(rest, top[n].value)
		}
	}
	for id, value := range t.Above(level.Ceiling()) {
		if value > rest {
			if top = append(top, entry{id: id, value: value}); len(top) > 4*n {
				trim()
			}
		}
	}
	trim()
	slices.SortFunc(top, byID)
	return top, rest
}

// list sends the items that ask.List selects, starting with the page tell.
func (r *Reporter) list(t Table, ask *wire.Ask, tell *wire.Tell, send func(*wire.Tell) error) error {
	var skip []entry
	if n := ask.List.SkipLeaders; n > 0 {
		skip, _ = leaders(t, t.Histogram(), int(n))
	}
	tell.Listed = &wire.Entries{}
	size := 0
	for id, value := range t.Above(ask.List.Above) {
		if _, sent := slices.BinarySearchFunc(skip, entry{id: id}, byID); sent {
			continue
		}
		if size >= r.pageBytes {
			tell.More = true
			if err := send(tell); err != nil {
				return err
			}
			tell, size = &wire.Tell{Listed: &wire.Entries{}}, 0
		}
		if err := appendEntry(tell.Listed, t, id, value, ask.WholeKeys); err != nil {
			return err
		}
		size += item.IDBytes
		if keys := tell.Listed.Keys; ask.WholeKeys {
			size += len(keys[len(keys)-1])
		}
	}
	return send(tell)
}
