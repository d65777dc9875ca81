package topk

import (
	"cmp"
	"errors"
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

const (
	// MaxK is the most items that a question may ask for.
	MaxK = 10_000
	// maxCeilings bounds one report. Plans stay well below it.
	maxCeilings = 4 << 20
	// pageBytes is the size at which a page is sent. The coordinator holds about two pages of every branch.
	pageBytes = 16 << 10
	// unpagedBytes bounds a reply that may not be paged.
	unpagedBytes = 15 << 20
)

var errTooLarge = errors.New("the reply would be too large")

// A Reporter is the branch's half of the protocol. It is safe for concurrent use.
type Reporter struct {
	secret    item.Secret
	pageBytes int
	bases     bases
}

// NewReporter returns a Reporter for a fleet with the given secret.
func NewReporter(secret item.Secret) *Reporter {
	return &Reporter{secret: secret, pageBytes: pageBytes}
}

// Answer tells what ask wants to know of t. It calls send once for each page.
func (r *Reporter) Answer(t Table, ask *wire.Ask, send func(*wire.Tell) error) (err error) {
	if ask == nil || max(ask.Leaders, ask.List.GetSkipLeaders(), ask.Report.GetFallbackLeaders()) > MaxK ||
		ask.SpareBits >= item.FingerprintBits || ask.Report.GetThreshold() >= item.Levels {
		return errMalformed
	}
	bits := item.FingerprintBits - int(ask.SpareBits)
	tell, leaders := &wire.Tell{Total: float32(t.Total())}, ask.Leaders
	if ask.Report != nil {
		var enough bool
		if tell.Report, enough, err = r.report(t, ask.Report, bits, leaders == 0); err != nil {
			return err
		} else if !enough {
			leaders = max(leaders, ask.Report.FallbackLeaders)
		}
	}
	if leaders > 0 {
		if tell.Leaders, err = tellLeaders(t, int(leaders), ask.WholeKeys); err != nil {
			return err
		}
	}
	for _, key := range ask.ValuesOf {
		tell.Values = append(tell.Values, t.Value(r.secret.ID(key)))
	}
	p := pager{table: t, ask: ask, page: tell, pageBytes: r.pageBytes, send: send}
	if ask.List != nil && len(ask.List.Under) == 0 {
		err = p.listAbove()
	} else {
		err = p.listUnder(bits)
	}
	if err != nil {
		return err
	}
	return send(p.page)
}

// report makes the report that ask describes, unless that is too long. It is
// not enough if there is none, or if so much has changed that the coordinator
// needs leaders too. Beside leaders, only a short report is worth its bytes.
func (r *Reporter) report(t Table, ask *wire.ReportAsk, bits int, alone bool) (d *wire.Difference, enough bool, err error) {
	base, names := r.bases.find(ask.View, ask.Base), emptyRoll
	switch {
	case base == nil && !ask.WholeRoll:
		return nil, false, nil
	case base == nil:
		base = nothing
	case !ask.WholeRoll:
		names = base.roll
	}
	if names, err = (amendment{ask.Drop, ask.Add}).apply(names); err != nil {
		return nil, false, err
	}
	enough = base == nothing || t.Total() <= 2*base.Total && base.Total <= 2*t.Total()
	limit := unpagedBytes
	if ask.FallbackLeaders > 0 {
		if limit = min(limit, int(ask.Limit)); !enough || !alone {
			limit /= 8
		}
	}
	made := makeReport(t, names, item.Level(ask.Threshold), bits, len(base.ceilings), min(maxCeilings, len(base.ceilings)+limit))
	if made != nil {
		d = difference(base, made)
	}
	if made == nil || len(d.Increments)+len(d.Changed)+len(d.Added) > limit {
		if ask.FallbackLeaders == 0 {
			err = errTooLarge
		}
		return nil, false, err
	}
	r.bases.keep(ask.View, made)
	return d, enough, nil
}

// makeReport returns nil if the report would have over most ceilings.
func makeReport(t Table, names *roll, threshold item.Level, bits, expected, most int) *Report {
	r := &Report{
		Total: t.Total(), roll: names, values: make([]uint64, len(names.ids)), bits: bits,
		cover: cover{threshold.Ceiling(), make([]ceiling, 0, expected+expected/32+16)},
	}
	next := 0
	for id, value := range t.Above(r.threshold) {
		for next < len(names.ids) && names.ids[next].Compare(id) < 0 {
			next++
		}
		if next < len(names.ids) && names.ids[next] == id {
			r.values[next] = value
		} else if r.ceilings = raise(r.ceilings, newCeiling(id.Fingerprint(bits), item.LevelOf(value))); len(r.ceilings) > most {
			return nil
		}
	}
	for i, id := range names.ids {
		if r.values[i] == 0 {
			r.values[i] = t.Value(id)
		}
	}
	r.seal()
	return r
}

func tellLeaders(t Table, n int, wholeKeys bool) (*wire.Leaders, error) {
	h := t.Histogram()
	top, rest := leaders(t, h, n)
	told := &wire.Leaders{Entries: &wire.Entries{}, Rest: rest}
	for _, e := range top {
		if _, err := appendEntry(told.Entries, t, e.id, e.value, wholeKeys); err != nil {
			return nil, err
		}
	}
	if !wholeKeys {
		var counts []wire.Pair
		for level, count := range h {
			if count > 0 {
				counts = append(counts, wire.Pair{At: uint32(level), N: uint64(count)})
			}
		}
		told.Histogram = wire.Pack(counts)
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
