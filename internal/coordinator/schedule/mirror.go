package schedule

// Coordinators mirror each other's views, so that whichever is asked next finds them familiar. A
// view is sent whenever a job on it has ended: its guess, and its reports as bare bases. None of
// that bounds a branch, so what is wrong, old or missing costs time and never an answer.
// A standby therefore still fetches its own catalogue, outlines and views of all keys.
//
// Tags are not mirrored. A branch finds a base under any tag, and forgets older ones only under
// the asker's, so two coordinators that both ask do not take away each other's bases.

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
)

type mirroring struct {
	// changes numbers the changes to views.
	changes uint64
	// standby means that another coordinator takes the questions.
	standby bool
	// usedBases has the files of bases that have been loaded, and are to be removed.
	usedBases []string
	trading
}

// mirrorState is a view's part of that.
type mirrorState struct {
	// changed is the number of its last change, and adopted means that another coordinator made that.
	changed uint64
	adopted bool
}

// SetStandby says whether another coordinator takes the questions, and so keeps their views fresh.
func (s *Scheduler) SetStandby(standby bool) { s.standby = standby }

// Reached returns how many branches can be asked, and how many the roster has.
func (s *Scheduler) Reached() (reached, of int) {
	for _, b := range s.roster {
		if b.Absence == nil {
			reached++
		}
	}
	return reached, len(s.roster)
}

func (s *Scheduler) isStandbysUpkeep(j *job) bool { return s.standby && j.asker == &s.upkeeper }

// noteChange has the view of a job that has ended sent to the other coordinators.
func (s *Scheduler) noteChange(j *job) {
	if !s.isStandbysUpkeep(j) && isOfObjects(j.selection) {
		s.changes, s.allNumbered = s.changes+1, false
		j.view.mirrorState = mirrorState{changed: s.changes}
	}
}

// base returns the report from which to ask a branch for a difference, or nil. It may be a bare base.
func (v *view) base(number int) *report.Report {
	if v != nil && number < len(v.reports) {
		return cmp.Or(v.reports[number].base, v.reports[number].Report)
	}
	return nil
}

// A mirrorHeader starts each view or catalogue that is sent.
type mirrorHeader struct {
	Header header
	Also   item.CounterSet
	Before item.Window
	// WithBases means that they follow the guess.
	WithBases bool
	Prices    []mirroredPrice
}

type mirroredPrice struct {
	Familiar                 bool
	Tier                     int
	Bytes, Port, Cores, Seen float64
}

// A MirrorCursor is how far one other coordinator has been sent the views.
type MirrorCursor struct {
	// withBases is false if it could not read them.
	withBases bool
	// It has the changes up to sent. Of those up to began, it gets the adopted ones too.
	sent, began uint64
	// catalogues has the counters whose catalogues it lacks.
	catalogues []int
}

// NewMirrorCursor returns the cursor of a coordinator that has been sent nothing.
func (s *Scheduler) NewMirrorCursor(withBases bool, catalogues []int) *MirrorCursor {
	c := &MirrorCursor{withBases: withBases, catalogues: slices.Clone(catalogues)}
	if !s.standby {
		c.began = s.changes
	}
	return c
}

// LackedCatalogues returns the counters that have none.
func (s *Scheduler) LackedCatalogues() (counters []int) {
	for i := range s.counters {
		if s.counters[i].catalogue == nil {
			counters = append(counters, i)
		}
	}
	return counters
}

// NextToMirror returns what is to be sent next, or nil if the other coordinator has all. Write may be called on any goroutine.
func (s *Scheduler) NextToMirror(c *MirrorCursor) (write func(io.Writer) error) {
	for len(c.catalogues) > 0 {
		i := c.catalogues[0]
		c.catalogues = c.catalogues[1:]
		if i >= 0 && i < len(s.counters) && s.counters[i].catalogue != nil {
			catalogue := s.counters[i].catalogue
			return s.mirrored(mirrorHeader{Header: header{Counter: i}}, func(w io.Writer) error { return plan.WriteCatalogue(w, catalogue) })
		}
	}
	var v *view
	for _, w := range s.all {
		if w.changed > c.sent && (!w.adopted || w.changed <= c.began) && w.guess != nil && (v == nil || w.changed < v.changed) {
			v = w
		}
	}
	if v == nil {
		return nil
	}
	c.sent = v.changed
	return s.mirroredView(v, c.withBases)
}

func (s *Scheduler) mirroredView(v *view, withBases bool) func(io.Writer) error {
	h := mirrorHeader{
		Header: header{View: new(v.key), Selection: v.selection, Slides: v.slides, K: v.k, Asks: v.asks, Asked: v.asked},
		Also:   v.also, Before: v.before, WithBases: withBases,
	}
	for k, p := range s.prices {
		h.Prices = append(h.Prices, mirroredPrice{k.familiar, k.tier, p.bytes, p.port, p.cores, p.seen})
	}
	guess, bases := v.guess, make([]*report.Report, len(v.reports))
	for number := range bases {
		bases[number] = v.base(number)
	}
	return s.mirrored(h, func(w io.Writer) error {
		if err := plan.WriteView(w, guess, nil); err != nil || !h.WithBases {
			return err
		}
		return report.WriteBases(w, bases)
	})
}

func (s *Scheduler) mirrored(h mirrorHeader, write func(io.Writer) error) func(io.Writer) error {
	h.Header.Branches = s.branchNames()
	return func(w io.Writer) error { return errors.Join(gob.NewEncoder(w).Encode(h), write(w)) }
}

// basesSuffix follows the name of a view's file in that of its bases, which is therefore loaded after it.
const basesSuffix = "." + report.BasesFormat

// unsavedBases lets the next process ask for differences, if this one is stopping and no other has its views.
// Only a stop can do that: a branch forgets a base a few jobs later, and to name one that is forgotten costs a round.
func (s *Scheduler) unsavedBases(now time.Time, stopping bool) (files []File) {
	for _, name := range s.usedBases {
		files = append(files, File{Name: name})
	}
	s.usedBases = nil
	if !stopping || s.standby {
		return files
	}
	for _, v := range s.byWorth(now) {
		if v.guess != nil && v.reports != nil && v.regular() && isOfObjects(v.selection) {
			files = append(files, File{v.key.name() + basesSuffix, s.mirroredView(v, true)})
		}
	}
	return files
}

func (s *Scheduler) loadBases(name string, r io.Reader) error {
	m, err := ReadMirrored(bufio.NewReader(r), s.config.Secret, len(s.counters), s.Numbers)
	if err != nil || m.Header.View == nil {
		return cmp.Or(err, errMirrored)
	}
	if v := s.all[*m.Header.View]; v != nil {
		s.keepBases(v, m)
	}
	s.usedBases = append(s.usedBases, name)
	return nil
}

// Numbers returns the numbers of some branches.
func (s *Scheduler) Numbers(names []string) []int {
	numbers := make([]int, len(names))
	for i, name := range names {
		if i < len(s.branches) && s.branches[i].Name == name {
			numbers[i] = i
		} else {
			numbers[i] = s.branchNamed(name).number
		}
	}
	return numbers
}

// Mirrored is a view or a catalogue that another coordinator has sent.
type Mirrored struct {
	mirrorHeader
	catalogue *plan.Catalogue
	guess     *plan.Guess
	// bases are in the order of numbers.
	bases   []*report.Report
	numbers []int
}

var errMirrored = errors.New("its header does not fit this fleet")

// ReadMirrored reads what NextToMirror wrote, which the caller has checked for damage.
// It may take a while, and touches no Scheduler but through numbers, which is to call Numbers.
func ReadMirrored(r *bufio.Reader, secret item.Secret, counters int, numbers func(names []string) []int) (_ *Mirrored, err error) {
	m := new(Mirrored)
	if err := gob.NewDecoder(r).Decode(&m.mirrorHeader); err != nil {
		return nil, err
	}
	h := &m.Header
	isCounter := func(i int) bool { return i >= 0 && i < counters }
	if !isCounter(h.Counter) || !m.Also.Counters().Within(counters) || len(h.Branches) > 4*item.MaxBranches {
		return nil, errMirrored
	}
	m.numbers = numbers(h.Branches)
	if h.View == nil {
		m.catalogue, err = plan.ReadGuide(r, secret, m.numbers)
		return m, err
	}
	keys := h.Selection
	keys.Since, keys.Until = 0, 0
	if keys != h.View.Keys || !isCounter(keys.Counter) || h.K < 0 || h.K > plan.MaxK {
		return nil, errMirrored
	}
	m.guess, err = plan.ReadGuess(r, secret, m.numbers)
	if err == nil && m.WithBases {
		m.bases, err = report.ReadBases(r, len(m.numbers))
	}
	return m, err
}

// Adopt takes what another coordinator has sent, unless this one has better: a catalogue of its own, or a question under way on that view.
func (s *Scheduler) Adopt(now time.Time, m *Mirrored) {
	h := &m.Header
	defer s.makeRoom(now, 0)
	if h.View == nil {
		if c := &s.counters[h.Counter]; c.catalogue == nil {
			c.catalogue, c.catalogueBytes = m.catalogue, m.catalogue.Bytes()
		}
		return
	}
	s.limitViews(now)
	v := s.view(*h.View)
	// A standby's own upkeep can take many seconds, in which the branches forget the bases of a busy view.
	if m.guess == nil || slices.ContainsFunc(s.jobs, func(j *job) bool { return j.view == v && !s.isStandbysUpkeep(j) }) {
		return
	}
	v.selection, v.slides, v.also, v.before = h.Selection, h.Slides, m.Also, m.Before
	v.guess, v.k, v.hinted, v.unsaved = m.guess, max(v.k, h.K), false, true
	v.asks, v.asked = max(v.asks, min(h.Asks, mostAsks)), later(v.asked, earlier(h.Asked, now))
	// A standing view must be read in time all the same, since only this coordinator's own reports are bounds.
	if v.key != (viewKey{Keys: item.Selection{Counter: v.key.Keys.Counter}}) {
		v.read = now
	}
	s.keepBases(v, m)
	s.changes++
	v.mirrorState = mirrorState{changed: s.changes, adopted: true}
	for _, p := range m.Prices {
		// A familiar question costs more without its bases.
		if s.standby && (m.WithBases || !p.Familiar) && p.Bytes >= 0 && p.Port >= 0 && p.Cores >= 0 && p.Seen >= 0 {
			s.prices[kind{p.Familiar, p.Tier}] = price{p.Bytes, p.Port, p.Cores, p.Seen}
		}
	}
}

func (s *Scheduler) keepBases(v *view, m *Mirrored) {
	for i, base := range m.bases {
		if base != nil {
			v.keepBase(s.branches[m.numbers[i]], base)
		}
	}
	v.measure()
}

// keepBase takes a bare base, unless the view has one that is newer.
func (v *view) keepBase(b *branch, base *report.Report) {
	v.reports = append(v.reports, make([]kept, max(0, b.number+1-len(v.reports)))...)
	old := v.base(b.number)
	if old.IsBaseFor(base.Snapshot.Epoch) && old.Selection == base.Selection && old.Snapshot.Seq > base.Snapshot.Seq ||
		old.IsBaseFor(b.Epoch) && !base.IsBaseFor(b.Epoch) {
		return
	}
	v.reports[b.number].base, v.halved = base, 0
}
