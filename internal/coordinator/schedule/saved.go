package schedule

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/window"
)

// What has been learned outlives the process in two ways. Files keep a branch
// that is away bounded across a restart, and the views familiar. Hints tell other
// coordinators which views to keep warm, in case they cannot be sent the views (mirror.go).

const (
	// A view is saved at once when it is new, has a guess for a larger k, or bounds a branch that it did not.
	// Otherwise it is saved at most every saveEvery plus savePerBranch for each of its branches.
	saveEvery     = time.Second
	savePerBranch = 50 * time.Millisecond
)

// A File is a view or a catalogue that is to be saved.
type File struct {
	Name string
	// Write may be called on any goroutine. It is nil if the file is to be removed.
	Write func(io.Writer) error
}

// A header starts each file.
type header struct {
	// View is nil in the file of a counter's catalogue.
	View *viewKey
	// Selection and Slides are those of a view.
	Selection item.Selection
	Slides    bool
	Counter   int
	K, Asks   int
	Asked     time.Time
	// Surveyed and Outlined are those of a catalogue's counter.
	Surveyed, Outlined []time.Time
	// Branches has the name of each number.
	Branches []string
}

func (h header) name() string {
	if h.View == nil {
		return fmt.Sprint("catalogue-", h.Counter)
	}
	return h.View.name()
}

func (key viewKey) name() string {
	// Only views of objects are saved, so the space is no part of a name.
	text := strings.Replace(fmt.Sprintf("%#v", key), "Space:0x0, ", "", 1)
	return fmt.Sprintf("%x", xxh3.HashString128(text).Bytes())
}

// file returns one that starts with a header, to which it adds the branches' names.
func (s *Scheduler) file(h header, write func(io.Writer) error) File {
	h.Branches = s.branchNames()
	return File{h.name(), func(w io.Writer) error { return errors.Join(gob.NewEncoder(w).Encode(h), write(w)) }}
}

// branchNames returns the name of each number. The list never changes.
func (s *Scheduler) branchNames() []string {
	for _, b := range s.branches[len(s.names):] {
		s.names = append(s.names, b.Name)
	}
	return s.names
}

// Unsaved returns the files that are due, the records first. If the process is stopping, so is whatever has
// a branch's newest report, since the next process would otherwise have only looser bounds.
func (s *Scheduler) Unsaved(now time.Time, stopping bool) (files []File) {
	files = s.UnsavedRecords(now, stopping)
	for _, key := range s.forgotten {
		files = append(files, File{Name: key.name()})
	}
	s.forgotten = nil
	add := func(h header, write func(io.Writer) error) { files = append(files, s.file(h, write)) }
	views := maps.Values(s.all)
	// A stop may be cut short, so the views that are worth most go first.
	if stopping {
		views = slices.Values(s.byWorth(now))
	}
	for v := range views {
		if !isOfObjects(v.selection) {
			continue
		}
		pause := saveEvery + savePerBranch*time.Duration(len(v.reports))
		if !v.standing {
			pause *= 4
		}
		// The first reports come before the guess, which is what makes the view familiar.
		deeper := v.guess.Covers(v.savedK + 1)
		due := v.unsaved && (stopping || now.Sub(v.saved) >= pause || deeper || v.standing && v.gained && now.Sub(v.saved) > pause/16)
		// The standing views and the catalogues bound every view that has no window and no depth.
		whole := v.regular() || v.selection.Windowed() || v.selection.Depth != 0
		var reports []*report.Report
		for i := 0; whole && due && i < len(v.reports); i++ {
			reports = append(reports, v.reports[i].Report)
		}
		if !whole && stopping {
			reports = s.newerThanStanding(v)
		}
		if !due && reports == nil {
			continue
		}
		guess := v.guess
		v.unsaved, v.gained, v.saved = false, false, now
		if guess != nil {
			v.savedK = guess.K
		}
		add(header{View: new(v.key), Selection: v.selection, Slides: v.slides, K: v.k, Asks: v.asks, Asked: v.asked}, func(w io.Writer) error { return plan.WriteView(w, guess, reports) })
	}
	for i := range s.counters {
		if c := &s.counters[i]; c.unsaved {
			catalogue := c.catalogue
			c.unsaved = false
			add(header{Counter: i, Surveyed: slices.Clone(c.surveyed), Outlined: slices.Clone(c.outlined)}, func(w io.Writer) error { return plan.WriteCatalogue(w, catalogue) })
		}
	}
	return append(files, s.unsavedBases(now, stopping)...)
}

// NotSaved takes back the names of files from Unsaved that could not be written, which makes them due again.
func (s *Scheduler) NotSaved(names map[string]bool) {
	s.recordsChanged = s.recordsChanged || names[recordsFile]
	for i := range s.counters {
		s.counters[i].unsaved = s.counters[i].unsaved || names[header{Counter: i}.name()]
	}
	for key, v := range s.all {
		v.unsaved = v.unsaved || names[key.name()]
	}
}

// newerThanStanding returns, by the branch's number, those of a view's reports that its counter's standing view does not supersede. It is nil if there are none.
func (s *Scheduler) newerThanStanding(v *view) (reports []*report.Report) {
	standing := cmp.Or(s.all[viewKey{Keys: item.Selection{Counter: v.selection.Counter}}], v)
	for number, r := range v.reports {
		if r.Report != nil && (standing == v || r.Supersedes(standing.report(number))) {
			reports = append(reports, make([]*report.Report, number+1-len(reports))...)
			reports[number] = r.Report
		}
	}
	return reports
}

// Load takes back a file, which the caller has checked for damage. It is called before any other method.
// The files may hold far more than the memory does, so the views give way after each one.
func (s *Scheduler) Load(now time.Time, name string, data []byte) error {
	s.limitViews(now)
	defer s.makeRoom(now, 0)
	var h header
	r := bytes.NewReader(data)
	switch name {
	case HeadsFile:
		return s.loadHeads(data)
	case recordsFile:
		return s.loadRecords(r)
	}
	if strings.HasSuffix(name, basesSuffix) {
		return s.loadBases(name, r)
	}
	if err := gob.NewDecoder(r).Decode(&h); err != nil {
		return err
	}
	if h.name() != name {
		return errors.New("it was never published")
	}
	numbers := s.Numbers(h.Branches)
	if h.View == nil {
		catalogue, err := plan.ReadCatalogue(r, s.config.Secret, numbers)
		if c := &s.counters[h.Counter]; err == nil {
			c.catalogue, c.catalogueBytes = catalogue, catalogue.Bytes()
			c.surveyed = make([]time.Time, len(s.branches))
			c.outlined = make([]time.Time, len(s.branches))
			for i := range min(len(numbers), len(h.Surveyed), len(h.Outlined)) {
				c.surveyed[numbers[i]] = earlier(h.Surveyed[i], now)
				c.outlined[numbers[i]] = earlier(h.Outlined[i], now)
			}
		}
		return err
	}
	guess, reports, err := plan.ReadView(r, numbers)
	if err != nil {
		return err
	}
	v := s.view(*h.View)
	v.selection, v.slides = h.Selection, h.Slides
	// Until upkeep has chosen its counters, the view of all keys must not give way for any of them.
	v.standing = !s.config.NoUpkeep && v.key == viewKey{Keys: item.Selection{Counter: v.key.Keys.Counter}}
	for number, r := range reports {
		v.keep(number, r, 0)
	}
	// However long the coordinator was down, the branches that are away need their bounds.
	v.guess = guess
	v.k = h.K
	v.asks = h.Asks
	v.asked = later(h.Asked, now.Add(-viewLife/2))
	v.saved = now
	v.unsaved = false
	v.gained = false
	if guess != nil {
		v.savedK = guess.K
	}
	v.measure()
	s.changes++
	v.mirrorState = mirrorState{changed: s.changes, adopted: true}
	return nil
}

// A Hint tells other coordinators of a view in use. It is coarse, so that it seldom changes.
type Hint struct {
	View    viewKey
	Also    item.CounterSet `json:",omitempty"`
	K, Asks int
	Asked   int64
}

// mostHints is how many views a coordinator tells the others of. Hints are kept for an hour, so one with a long key is not worth its memory.
const mostHints, mostHintBytes = 256, 4 << 10

// ExchangeHints takes the hints that coordinators have shared, and returns those of this one that are new, by a name for each.
func (s *Scheduler) ExchangeHints(now time.Time, theirs []Hint) map[string]Hint {
	for _, h := range theirs {
		asked := time.Unix(h.Asked, 0)
		valid := !h.View.Keys.Rises() && h.View.Keys.Counter >= 0 && h.View.Keys.Counter < len(s.counters) && h.Also.Within(len(s.counters)) && h.K > 0 && h.K <= plan.MaxK && tierOf(h.K) == h.View.Tier
		if !valid || h.View.bytes() > mostHintBytes || now.Sub(asked) > viewLife || s.all[h.View] == nil && len(s.all) >= maxViews/2 {
			continue
		}
		v := s.view(h.View)
		if v.asks == 0 || v.hinted {
			v.hinted = true
			v.selection = h.View.at(now)
			v.also = h.Also
		}
		v.k = max(v.k, h.K)
		v.asks = max(v.asks, min(h.Asks, mostAsks))
		v.asked = later(v.asked, asked)
	}
	ours, views := map[string]Hint{}, s.byWorth(now)
	for _, v := range views[:min(len(views), mostHints)] {
		h := Hint{View: v.key, Also: v.also.Counters(), K: v.k, Asks: 1 << math.Ilogb(float64(max(1, v.asks))), Asked: v.asked.Truncate(10 * time.Minute).Unix()}
		// A hint names a window by its age, which for one that stands still is soon another's.
		lasting := v.slides || v.key.Since.Unit != window.Step(s.hour())
		if v.asks > 0 && lasting && v.key.bytes() <= mostHintBytes && v.guess.Covers(v.k) && (h.K != v.shared.K || h.Asks != v.shared.Asks || h.Asked != v.shared.Asked) {
			ours[v.key.name()], v.shared = h, h
		}
	}
	return ours
}
