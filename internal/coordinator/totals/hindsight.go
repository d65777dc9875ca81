package totals

// An entry of the first format was read before there were revisions, so its period may have changed unnoticed. It is
// Unconfirmed until its branch gives a new one. Meanwhile, or if the branch cannot, it is whole only on two proofs:
//
//   - It has all the batches of its period. A branch places its batches in order, so it is enough that the next one lies after the period.
//   - No later batch has told of a gap or of late lines in its period. A branch that has answered since the upgrade has
//     given their times as revisions. Of any other, the mark has the times of the accepted gaps. A later entry with a
//     Gap that none of those touches may have late lines of any time.

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// Heard is what a coordinator knows of a branch, apart from the stored totals.
type Heard struct {
	// Gone means that waiting for the branch is of no use: it has answered already, has left the roster, or no longer has the period.
	Gone bool
	// Seq is the last batch that the branch is known to have had. It is 0 if there is none, or if that is of another disk.
	Seq uint64
	// Edges and LastFlaw are from the branch's recap as of Seq. Edges is empty if there is no such recap.
	Edges    item.Edges
	LastFlaw uint64
	// WrittenOff has the times of its accepted gaps, and with HadLoss those of accepted losses too.
	WrittenOff []window.Period
	HadLoss    bool
}

// A Hindsight reads the store for one report, and confirms the entries that it can. It is safe for concurrent use.
type Hindsight struct {
	store    *Store
	calendar window.Calendar
	heard    func(branch string) Heard

	mu sync.Mutex
	// sequels is by month and branch.
	sequels map[Period]map[string]*sequel
}

// A sequel is what is known of one branch from the start of a month on.
type sequel struct {
	Heard
	// ends[seq] is a time before which no batch after seq counts.
	ends map[uint64]int64
	// dated is WrittenOff, but for a loss that touches the month. That may have been joined with a gap in the month.
	dated []window.Period
	// stored is the last batch of any entry, and flawedUntil the end of the last one with a flaw whose time is not known.
	stored      uint64
	flawedUntil int64
	// hasRevisions means that a disk with the month's batches has answered since the upgrade.
	hasRevisions bool
}

// Hindsight returns one that has read nothing yet.
func (s *Store) Hindsight(c window.Calendar, heard func(branch string) Heard) *Hindsight {
	return &Hindsight{store: s, calendar: c, heard: heard, sequels: map[Period]map[string]*sequel{}}
}

// Confirm takes the flaw Unconfirmed from those of a record's entries that are proven whole. The record must not be stored afterwards.
func (h *Hindsight) Confirm(r *Record) (err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	month, unread := PeriodOf(h.calendar, Month, r.Since), map[string]bool{}
	if h.sequels[month] == nil {
		h.sequels[month] = map[string]*sequel{}
	}
	sequels := h.sequels[month]
	for i := range r.Entries {
		if e := &r.Entries[i]; e.Flaws&Unconfirmed != 0 && sequels[e.Branch] == nil {
			sequels[e.Branch], unread[e.Branch] = newSequel(h.heard(e.Branch), month), true
		}
	}
	if len(unread) > 0 {
		err = h.read(month, unread, sequels)
	}
	for i := range r.Entries {
		if e := &r.Entries[i]; err == nil && e.Flaws&Unconfirmed != 0 && sequels[e.Branch].confirms(e, r.Period) {
			e.Flaws &^= Unconfirmed
		}
	}
	if err != nil {
		delete(h.sequels, month)
	}
	return err
}

// get is Store.Get and Confirm.
func (h *Hindsight) get(p Period, wanted map[string]bool) (*Record, error) {
	r, err := h.store.Get(p, wanted)
	return r, cmp.Or(err, h.Confirm(r))
}

func newSequel(heard Heard, month Period) *sequel {
	s := &sequel{Heard: heard, ends: map[uint64]int64{}, dated: heard.WrittenOff}
	if heard.HadLoss {
		s.dated = slices.DeleteFunc(slices.Clone(s.dated), month.isTouchedBy)
	}
	for _, edge := range heard.Edges {
		s.ends[edge.Seq] = max(s.ends[edge.Seq], edge.Time)
	}
	if heard.Seq > 0 {
		s.ends[heard.Seq] = math.MaxInt64
	}
	return s
}

// read gives some branches' sequels the days of a month, and all that follows it without a break.
func (h *Hindsight) read(month Period, branches map[string]bool, sequels map[string]*sequel) (err error) {
	for _, day := range month.Parts(h.calendar) {
		_, failure := h.take(day, branches, sequels)
		err = cmp.Or(err, failure)
	}
	for p := month; len(branches) > 0 && err == nil; {
		p = PeriodOf(h.calendar, Month, p.Until)
		branches, err = h.follow(p, branches, sequels)
	}
	return err
}

// follow takes a period's entries, or else those of its parts up to the first that is absent. It returns the branches that lack none.
func (h *Hindsight) follow(p Period, branches map[string]bool, sequels map[string]*sequel) (map[string]bool, error) {
	found, err := h.take(p, branches, sequels)
	if p.Kind == Hour {
		return found, err
	}
	rest := maps.Clone(branches)
	maps.DeleteFunc(rest, func(branch string, _ bool) bool { return found[branch] })
	for _, part := range p.Parts(h.calendar) {
		if len(rest) > 0 && err == nil {
			rest, err = h.follow(part, rest, sequels)
		}
	}
	maps.Copy(found, rest)
	return found, err
}

// take adds one period's entries to the sequels, and returns the branches that have one.
func (h *Hindsight) take(p Period, branches map[string]bool, sequels map[string]*sequel) (map[string]bool, error) {
	r, err := h.store.Get(p, branches)
	found := map[string]bool{}
	for i := range r.Entries {
		e, s := &r.Entries[i], sequels[r.Entries[i].Branch]
		if _, allAccepted := s.Edges.At(item.NoWindow); !allAccepted && e.SinceSeq < s.LastFlaw && s.LastFlaw <= e.Seq {
			s.flawedUntil = max(s.flawedUntil, p.Until)
		}
		if e.Flaws&(Gap|WrittenOff) == WrittenOff { // it may be from another disk
			continue
		}
		if e.IsSettled() && e.SinceSeq >= s.stored && len(s.dated) == len(s.WrittenOff) {
			s.hasRevisions = true
		}
		found[e.Branch], s.stored = true, max(s.stored, e.Seq)
		if size(e.Values) > 0 { // a branch that has counted nothing may yet place batches at any time
			s.ends[e.SinceSeq] = max(s.ends[e.SinceSeq], p.Since)
		}
	}
	return found, cmp.Or(err, h.dateFlaws(r, sequels))
}

// dateFlaws notes those of a record's Unconfirmed entries with a Gap that no accepted gap accounts for.
// Where one touches a month or a day, the parts are read, since another of them may have late lines.
func (h *Hindsight) dateFlaws(r *Record, sequels map[string]*sequel) error {
	touched := map[string]bool{}
	for i := range r.Entries {
		switch e, s := &r.Entries[i], sequels[r.Entries[i].Branch]; {
		case e.Flaws&(Gap|Unconfirmed) != Gap|Unconfirmed:
		case slices.ContainsFunc(s.dated, r.isTouchedBy):
			touched[e.Branch] = true
		default:
			s.flawedUntil = max(s.flawedUntil, r.Until)
		}
	}
	if len(touched) == 0 {
		return nil
	}
	for _, p := range r.Parts(h.calendar) {
		part, err := h.store.Get(p, touched)
		err = cmp.Or(err, h.dateFlaws(part, sequels))
		if err != nil {
			return err
		}
	}
	return nil
}

func (p Period) isTouchedBy(t window.Period) bool { return t.Touches(p.Since, p.Until) }

// confirms reports whether both proofs hold for an entry. If its branch is gone, the second covers only the hours that were stored.
func (s *sequel) confirms(e *Entry, p Period) bool {
	read := e.TakenAtMillis / 1000
	// A loss after the entry was read takes nothing from it, but the lines of a gap were never counted.
	isGap := func(t window.Period) bool { return p.isTouchedBy(t) && (!s.HadLoss || t[1] <= read) }
	switch {
	case s.ends[e.Seq] < p.Until:
		return false
	case s.hasRevisions, s.Seq > 0 && e.Seq == s.Seq, len(s.Edges) > 0 && s.LastFlaw <= e.Seq:
		return true
	case slices.ContainsFunc(s.WrittenOff, isGap):
		return false
	}
	return (s.Gone || e.Revision > 0) && s.flawedUntil <= read && s.LastFlaw <= s.stored
}
