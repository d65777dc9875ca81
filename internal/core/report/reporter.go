package report

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// A Table is one counter of the selected keys at one snapshot of a branch.
// Items whose value is 0 do not exist. Sequences are in rising order of id.
type Table interface {
	Total() float64
	// Histogram is a guide, and may count too few or too many. Only its two highest items prove anything: they bound the two largest.
	Histogram() *item.Histogram
	Above(threshold uint64) iter.Seq2[item.ID, uint64]
	// Under takes fingerprints that rise.
	Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64]
	// ByDirectory gives every item once, in any order, with the place of its key's directory.
	// If it returns a rest for each directory, it has left out that much.
	ByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) []item.Rest
	Value(item.ID) uint64
	Key(item.ID) (string, bool)
}

// pace is called between the steps of work on so many items. A table that shares its core
// with other questions lets them pass.
func pace(t Table, items int) {
	if shared, ok := t.(interface{ Pace(items int) }); ok {
		shared.Pace(items)
	}
}

// isSampled reports whether a table's total, if it is read after this, may be an estimate.
func isSampled(t Table) bool {
	s, ok := t.(interface{ Sampled() bool })
	return ok && s.Sampled()
}

// isSpilled reports whether some of a table's items are on disk. Its histogram may then count too few, and listing even a few may read them all.
func isSpilled(t Table) bool {
	s, ok := t.(interface{ Spilled() bool })
	return ok && s.Spilled()
}

// sizeOf returns the level of the number of items that names must tell apart.
func sizeOf(t Table) item.Level {
	return item.LevelOf(uint64(toTellApart(t.Histogram(), isSpilled(t))))
}

const (
	// pacedItems take about 100 µs.
	pacedItems = 1 << 11
	// PageBytes is the size at which a page is sent. The coordinator holds about two pages of every branch.
	PageBytes = 16 << 10
	// unpagedBytes bounds a reply that may not be paged.
	unpagedBytes = 15 << 20
	// MaxKeyedLeaders is how many leaders fit such a reply with their keys, however long those are.
	MaxKeyedLeaders = unpagedBytes / (item.MaxKeyBytes + 16)
)

var errTooLarge = errors.New("the reply would be too large")

// A Reporter is the branch's half of the protocol. It is safe for concurrent use.
type Reporter struct {
	secret    item.Secret
	pageBytes int
	bases     bases
	watches   watches
	lotLists  lotLists
	// directories are those that outlines may refer to.
	directories keptDirectories
}

// NewReporter returns a Reporter for a fleet with the given secret, which sends pages of about pageBytes.
func NewReporter(secret item.Secret, pageBytes int) *Reporter {
	return &Reporter{secret: secret, pageBytes: pageBytes}
}

// Answer tells what ask wants to know of t. It calls send once for each page.
// Also has the same selection's table for each counter of the ask's Also.
func (r *Reporter) Answer(t Table, ask *wire.Ask, send func(*wire.Tell) error, also ...Table) error {
	return r.answer(t, also, ask, &r.bases, send)
}

func (r *Reporter) answer(t Table, also []Table, ask *wire.Ask, bases baseKeeper, send func(*wire.Tell) error) (err error) {
	if ask == nil || max(mostLeaders(ask), ask.Runners, ask.LeaderKeys, ask.List.GetSkipLeaders()) > MaxLeaders ||
		ask.SpareBits >= item.FingerprintBits || max(ask.Report.GetThreshold(), ask.Report.GetCellCap()) >= item.Levels || ask.Report.GetMostCeilings() > MaxCeilings ||
		len(ask.ValuesOfIds)%item.IDBytes != 0 || ask.Report.GetLift() > item.MaxValue {
		return errMalformed
	}
	bits, o := item.FingerprintBits-int(ask.SpareBits), others{item.CounterSet(ask.Also), also}
	// A list with a floor has no place for the items that only the other counters have.
	if ask.Also>>item.MaxColumns != 0 || o.counters.Len() != len(also) || ask.Also != 0 && (ask.List.GetAbove() > 0 || ask.List.GetSkipLeaders() > 0) {
		return errMalformed
	}
	tell, leaders := &wire.Tell{}, ask.Leaders
	made := nothing
	if ask.Report != nil {
		var asExpected bool
		made, tell.Report, asExpected, err = tellReport(t, o, ask.Report, bases, r.lotLists.forReport(ask.Report), bits)
		if err != nil {
			return err
		}
		if !asExpected {
			leaders = max(leaders, ask.Report.FallbackLeaders)
		}
	}
	if ask.AllLeaders > 0 && (made == nothing || made.Ceilings.Len() > 0) && t.Histogram().Above(0) <= int(ask.AllLeaders) {
		leaders = max(leaders, ask.AllLeaders)
	}
	if leaders > 0 {
		tell.Leaders, err = tellLeaders(t, int(leaders), ask, made.names)
		if err != nil {
			return err
		}
	}
	if ask.Outline != nil {
		tell.Outline, err = r.tellOutline(t, ask.Outline, bits)
		if err != nil {
			return err
		}
	}
	if ask.Census != nil {
		tell.Declaration, err = r.lotLists.tell(t, ask.Census)
		if err != nil {
			return err
		}
	}
	if ask.Rising != 0 {
		tell.Rising = r.watches.rising(t, ask.Rising, bits)
	}
	for _, id := range valuedBy(ask, r.secret) {
		tell.Values = append(tell.Values, t.Value(id))
	}
	// This comes late, since the reads above may have turned an estimate into the sum.
	tell.Sampled = isSampled(t)
	tell.Total = float32(t.Total())
	p := pager{table: t, others: o, ask: ask, page: tell, pageBytes: r.pageBytes, send: send}
	if ask.List != nil && len(ask.List.Under) == 0 {
		err = p.listAbove()
	} else {
		err = p.listUnder(bits)
	}
	if err != nil {
		return err
	}
	return send(p.page.Squeeze())
}

// mostLeaders returns how many leaders a reply may have.
func mostLeaders(ask *wire.Ask) uint32 {
	return max(ask.Leaders, ask.AllLeaders, ask.Report.GetFallbackLeaders())
}

// tellReport makes the report that ask describes, unless that needs a base which is gone. Things are not as the coordinator
// expects if there is none, if the total has doubled since the base, or if the names are too short for so many items.
func tellReport(t Table, o others, ask *wire.ReportAsk, bases baseKeeper, lots *lotList, bits int) (made *Report, d *wire.Difference, asExpected bool, err error) {
	base := bases.find(ask.View, ask.Base).asBaseFor(ask)
	if base == nil && ask.PrefixBits == 0 {
		return nothing, nil, false, nil
	}
	names, err := rename(base, ask)
	if err != nil {
		return nil, nil, false, err
	}
	base = cmp.Or(base, nothing)
	encoding, err := takeEncoding(base, names, ask)
	if err != nil {
		return nil, nil, false, err
	}
	draft := &draft{workspace: newWorkspace(), names: names, encoding: encoding, exactFrom: ask.ExactFrom, mayPredict: ask.Predict, bits: bits, size: sizeOf(t)}
	defer draft.release()
	found, ok := draft.lookUp(t, o, ask.Sure)
	if !ok {
		return nothing, &wire.Difference{}, false, nil
	}
	draft.cover(t, found.ids, item.Level(ask.Threshold), int(ask.MostCeilings), lots, ask.Lift)
	draft.gather(capOf(ask, draft.threshold), base)
	d, fresh := difference(base, ask.WiderBase, draft, o.counters)
	made = draft.seal()
	made.Total = t.Total()
	d.Lots = draft.lots
	d.Twins, d.Raised = found.twins, uint32(draft.threshold)-ask.Threshold
	// The coordinator knows the strangers of the base.
	room := min(names.form.roomFor(float64(found.misses), ask.Sure), fresh)
	draft.attest(d, made.digest, min(room, mostStrangers))
	made.digest = d.Digest
	if ask.View != 0 {
		made.Values, made.Also = draft.packer.Pack(draft.slab, draft.values, draft.also)
		bases.keep(ask.View, made)
	}
	return made, d, room <= mostStrangers && (base == nothing || ask.WiderBase || made.Total <= 2*base.Total), nil
}

// cover bounds all items but some, whose ids rise. It takes the lowest threshold, from least up, that gives at most so many ceilings.
// With a lotList, the items in its permitted lots may be higher by the lift.
func (d *draft) cover(t Table, named []item.ID, least item.Level, most int, lots *lotList, lift uint64) {
	h, quiet := t.Histogram(), len(named)
	if lots != nil {
		d.lots, quiet = lots.digest, quiet+2*lots.permitted // a lot seldom has two of a branch's items
	}
	d.threshold = h.Leaving(most+quiet, least)
	d.ceilings = make([]proof.Ceiling, 0, min(h.Above(d.threshold), most))
	unnamed := 0
	for id, value := range lots.unpermitted(t.Above(d.threshold.Ceiling()), d.threshold.Ceiling()+lift) {
		for len(named) > 0 && named[0].Compare(id) < 0 {
			named = named[1:]
		}
		if len(named) == 0 || named[0] != id {
			d.ceilings = proof.Raise(d.ceilings, proof.NewCeiling(id.Fingerprint(d.bits), item.LevelOf(value)))
			unnamed++
		}
	}
	d.shared = unnamed > len(d.ceilings)
	if len(d.ceilings) > most {
		d.ceilings, d.threshold = keepHighest(d.ceilings, most, d.threshold)
	}
}

func tellLeaders(t Table, n int, ask *wire.Ask, names *ShortNames) (*wire.Leaders, error) {
	h, wholeKeys := t.Histogram(), ask.WholeKeys
	top, rest := leaders(t, h, n+int(ask.Runners))
	var runners []byte
	if len(top) > n {
		top, runners, rest = splitRunners(t, top, n, item.FingerprintBits-int(ask.SpareBits))
	}
	told, size := &wire.Leaders{Entries: &wire.Entries{}, Runners: runners, Rest: rest}, 0
	for i, e := range top {
		if (i+1)%pacedItems == 0 {
			pace(t, pacedItems)
		}
		more, err := appendEntry(told.Entries, t, e.ID, e.Value, wholeKeys)
		size += more
		if err != nil {
			return nil, err
		} else if size > unpagedBytes {
			return tellLeaders(t, MaxKeyedLeaders, ask, names)
		}
	}
	var counts []wire.Pair
	for level, count := range h {
		if count > 0 {
			counts = append(counts, wire.Pair{At: uint32(level), N: uint64(count)})
		}
	}
	told.Histogram, told.Spilled = wire.Pack(counts), isSpilled(t)
	if ask.LeaderKeys == 0 || rest > 0 {
		return told, nil
	}
	top = slices.DeleteFunc(top, func(e proof.Entry) bool { return names.mayName(e.ID) })
	slices.SortFunc(top, byValue)
	// These keys are a hint, and the first page cannot be split. So long ones are left to a later round.
	room := unpagedBytes / 4
	for _, e := range top[:min(len(top), int(ask.LeaderKeys))] {
		key, ok := t.Key(e.ID)
		if !ok {
			return nil, errNoKey
		}
		room -= len(key) + KeyOverhead
		if room < 0 {
			break
		}
		told.Keys = append(told.Keys, []byte(key))
	}
	return told, nil
}

func byValue(a, b proof.Entry) int { return cmp.Or(cmp.Compare(b.Value, a.Value), byID(a, b)) }

// leaders returns the n largest items in id order, and the largest value left
// out. Ties go to the lower id, so the same table always has the same leaders.
func leaders(t Table, h *item.Histogram, n int) (top []proof.Entry, rest uint64) {
	level := item.Level(item.Levels - 1)
	for count := 0; level > 0 && count <= n; level-- {
		count += int(h[level])
	}
	top = make([]proof.Entry, 0, min(h.Above(level), 2*n+1))
	for id, value := range t.Above(level.Ceiling()) {
		if value > rest {
			top = append(top, proof.Entry{ID: id, Value: value})
			if len(top) > 2*n {
				top, rest = trim(t, top, n)
			}
		}
	}
	if len(top) > n {
		top, rest = trim(t, top, n)
	}
	if rest == 0 && level > 0 { // the histogram has counted too many
		lower := *h
		clear(lower[level:])
		return leaders(t, &lower, n)
	}
	return top, rest
}

// trim leaves the n largest of more than n items, and returns the largest value left out. It keeps
// the order, and so has to sort only the values of the level in which it cuts.
func trim(t Table, top []proof.Entry, n int) (_ []proof.Entry, rest uint64) {
	var levels item.Histogram
	for _, e := range top {
		levels[item.LevelOf(e.Value)]++
	}
	pace(t, len(top))
	cutLevel := levels.Leaving(n, 0)
	values := make([]uint64, 0, levels[cutLevel])
	for _, e := range top {
		if item.LevelOf(e.Value) == cutLevel {
			values = append(values, e.Value)
		}
	}
	pace(t, len(top))
	slices.Sort(values)
	pace(t, len(top))
	leftOut := len(values) - 1 - (n - levels.Above(cutLevel))
	rest = values[leftOut]
	larger, _ := slices.BinarySearch(values, rest+1)
	ties := larger - 1 - leftOut
	return slices.DeleteFunc(top, func(e proof.Entry) bool {
		if e.Value == rest {
			ties--
		}
		return e.Value < rest || e.Value == rest && ties < 0
	}), rest
}
