package schedule

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/report"
)

// If a view simply dropped a report, an older one from elsewhere could take its place, and make a row
// certain that an earlier answer has shown to be overtaken. So a report is forgotten in two steps:
//
//   - Unless the standing view has one as new, its roof stays in a remnant, and goes on bounding the branch.
//   - Remnants have a small part of the memory. The oldest are folded into cutoffs, which keep only the
//     snapshot. No report from before its branch's cutoff bounds anything.
//
// Both are saved with the roofs, before an answer leaves.
//
// A cutoff must not rise above all that bounds its branch's keys. So a report comes without the branch's own roofs
// only while the remnants have room for every report that exists (mayForget), and such reports are folded last.

// Remnants take one part in remnantsPart of the memory. With the roofs that are needed, they take at most one in neededPart.
const remnantsPart, neededPart = 32, 8

// A remnant is a view under no key, whose reports are roofs and never change. It was last asked for when the view that left it was.
type remnant struct {
	*view
	id uint64
	// due means that its file has yet to be written.
	due bool
}

// A cutoff is the newest snapshot of a branch that has been forgotten altogether.
type cutoff struct {
	Generation, Epoch, Seq uint64
	TakenAtMillis          int64
	// SetBack means that the branch has been read below its cutoff, so its numbers cannot be compared across processes. Epoch is then the last that was read.
	SetBack bool
}

// A cutoffKey stands for the selections that share cutoffs. None includes a selection of another key.
type cutoffKey struct {
	Counter             int
	Since, Until, Depth bool
}

func cutoffKeyOf(s item.Selection) cutoffKey {
	return cutoffKey{s.Counter, s.Since != 0, s.Until != 0, s.Depth != 0}
}

func cutoffOf(r *report.Report) cutoff {
	return cutoff{Generation: r.Generation, Epoch: r.Snapshot.Epoch, Seq: r.Snapshot.Seq, TakenAtMillis: r.Snapshot.TakenAtMillis}
}

func (f cutoff) isAbove(other cutoff) bool {
	return cmp.Or(cmp.Compare(f.Generation, other.Generation), cmp.Compare(f.Seq, other.Seq)) > 0
}

// outdates reports whether a newer report than r may have been forgotten. A window that has ended stays at its last seq, however late it is read.
func (f cutoff) outdates(r *report.Report) bool {
	if f.SetBack && r.Snapshot.Epoch != f.Epoch {
		return true
	}
	// A clock can be set back, so a later time says nothing of a window that was still open.
	ended := r.Selection.Until != 0 && r.Snapshot.TakenAtMillis >= 1000*r.Selection.Until
	return f.isAbove(cutoffOf(r)) && (!ended || r.Snapshot.TakenAtMillis <= f.TakenAtMillis)
}

// with returns the cutoff that stands for both.
func (f cutoff) with(other cutoff) cutoff {
	if f.SetBack && f.Epoch != other.Epoch {
		return f
	}
	if other.SetBack && f.Epoch != other.Epoch {
		return other
	}
	if other.isAbove(f) {
		f.Generation, f.Epoch, f.Seq = other.Generation, other.Epoch, other.Seq
	}
	f.TakenAtMillis, f.SetBack = max(f.TakenAtMillis, other.TakenAtMillis), f.SetBack || other.SetBack
	return f
}

type remnants struct {
	// left has the oldest first.
	left []*remnant
	// displaced has the reports that may yet need one, in views under no key.
	displaced []*view
	// cutoffs are by the branch's number. cutoffsChanged means that they are not saved.
	cutoffs        map[cutoffKey][]cutoff
	cutoffsChanged bool
	// remnantBytes is the memory of both, and neededBytes how much of that could not be folded when that was last tried.
	remnantBytes, neededBytes int
}

// isNewer reports whether r is to be preferred to another report, which may be nil, for having more batches.
func isNewer(r, other *report.Report) bool {
	return other == nil || r.Supersedes(other) && (r.Snapshot.Seq != other.Snapshot.Seq || r.Generation != other.Generation)
}

// leave makes a remnant of the reports that a view is letting go. They are by the branch's number, and any may be nil.
func (s *Scheduler) leave(v *view, reports []*report.Report) {
	// A branch's own roof has no view of its own to speak for it, so its one copy goes where every question finds it.
	allKeys, onAllKeys := item.Selection{Counter: v.selection.Counter}, &view{}
	for number, r := range reports {
		if r != nil && (s.passToStanding(number, r) || r.Selection != v.selection && s.isInRemnant(number, r)) {
			reports[number] = nil
		} else if r != nil && r.Selection == allKeys && v.selection != allKeys {
			onAllKeys.keep(number, r, 0)
			reports[number] = nil
		}
	}
	s.addRemnant(v.selection, later(v.asked, v.read), roofsOf(reports))
	s.addRemnant(allKeys, later(v.asked, v.read), roofsOf(onAllKeys.newestReports()))
	s.limitRemnants()
}

// isInRemnant reports whether some remnant has a report's roof already. Any number of views may have had it as a stand-in.
func (s *Scheduler) isInRemnant(number int, r *report.Report) bool {
	onAllKeys := r.Selection == item.Selection{Counter: r.Selection.Counter}
	return slices.ContainsFunc(s.left, func(left *remnant) bool {
		roof := left.report(number)
		return roof != nil && roof.Snapshot == r.Snapshot && roof.Generation == r.Generation && roof.Selection == r.Selection &&
			(!onAllKeys || left.selection == r.Selection)
	})
}

// sharesCutoffsWithAllKeys reports whether a selection's cutoffs are those that can put a branch's listing and own roofs out of use.
func sharesCutoffsWithAllKeys(selection item.Selection) bool {
	return !selection.Windowed() && selection.Depth == 0
}

// mayForget reports whether a job's reports might have to be folded before the standing view has
// newer ones: the remnants would not have room if every view of their kind let go of all its reports.
func (s *Scheduler) mayForget(j *job) bool {
	if j.view == nil || j.view.standing || !sharesCutoffsWithAllKeys(j.selection) {
		return false
	}
	bytes := s.remnantBytes
	add := func(v *view) {
		if v != nil && sharesCutoffsWithAllKeys(v.selection) {
			bytes += v.mostLeft(len(s.branches))
		}
	}
	for _, v := range s.all {
		if v.reports != nil {
			add(v)
		}
	}
	for _, other := range s.jobs {
		if other.view != nil && other.view.reports == nil {
			add(other.view)
		}
	}
	return bytes > s.memory()/neededPart-s.memory()/remnantsPart
}

// mostLeft bounds the memory of the remnants that a view leaves in a fleet of so many branches. It leaves one for each halving.
func (v *view) mostLeft(branches int) int {
	var roof report.Report
	roof.Selection = v.selection
	empty := view{key: viewKey{Keys: v.selection}}
	empty.measure()
	// A slice that has grown may have twice the room that it needs.
	return branches*roof.Bytes() + (mostHalvings+1)*(empty.bytes+2*branches*keptBytes)
}

// passToStanding reports whether the standing view has as new a report as r. It then speaks for r, and so must on disk too.
func (s *Scheduler) passToStanding(number int, r *report.Report) bool {
	standing := s.all[viewKey{Keys: item.Selection{Counter: r.Selection.Counter}}]
	if standing == nil || !standing.standing || !standing.selection.Includes(r.Selection) || isNewer(r, standing.report(number)) {
		return false
	}
	if standing.roofsBehind {
		s.served[standing] = true
	}
	return true
}

// displace notes that a view no longer has a report, which may be nil, since it has one on another window or other keys instead.
func (s *Scheduler) displace(v *view, number int, r *report.Report) {
	if r == nil {
		return
	}
	i := slices.IndexFunc(s.displaced, func(d *view) bool { return d.selection == r.Selection && d.report(number) == nil })
	if i < 0 {
		i, s.displaced = len(s.displaced), append(s.displaced, &view{selection: r.Selection, asked: later(v.asked, v.read)})
	}
	s.displaced[i].keep(number, r, 0)
}

// leaveDisplaced is called before reports are looked for or saved. Windows slide every
// few minutes, so their reports leave a remnant only where some older one could take their place.
func (s *Scheduler) leaveDisplaced() {
	for _, d := range s.displaced {
		others := s.holders(func(other item.Selection) bool {
			return mayInclude(other, d.selection) || mayInclude(d.selection, other)
		})
		reports := d.newestReports()
		for number, r := range reports {
			hasOlder := func(v *view) bool {
				old := v.report(number)
				return old != nil && (old.Selection.Includes(r.Selection) || r.Selection.Includes(old.Selection)) && isNewer(r, old)
			}
			if r != nil && !slices.ContainsFunc(others, hasOlder) {
				reports[number] = nil
			}
		}
		s.leave(d, reports)
	}
	s.displaced = nil
}

// addRemnant names a remnant by what it holds, so that its file takes the name of no other.
func (s *Scheduler) addRemnant(selection item.Selection, asked time.Time, roofs []*report.Report) {
	r, content := &remnant{view: &view{key: viewKey{Keys: selection}, selection: selection, asked: asked}, due: true}, xxh3.New()
	for number, roof := range roofs {
		if roof != nil {
			r.keep(number, roof, 0)
			_, _ = fmt.Fprintln(content, roof.Branch, roof.Selection, roof.Snapshot, roof.Generation)
		}
	}
	_, _ = fmt.Fprintf(content, "%#v", selection)
	r.id = content.Sum64() | 1
	if r.reports == nil || slices.ContainsFunc(s.left, func(other *remnant) bool { return other.id == r.id }) {
		return
	}
	r.measure()
	s.insertRemnant(r)
}

func (s *Scheduler) insertRemnant(r *remnant) {
	at, _ := slices.BinarySearchFunc(s.left, r.asked, func(r *remnant, asked time.Time) int { return r.asked.Compare(asked) })
	s.left, s.remnantBytes = slices.Insert(s.left, at, r), s.remnantBytes+r.bytes
}

func (r *remnant) header() header {
	return header{Remnant: r.id, Selection: r.selection, Asked: r.asked}
}

// isAway reports whether a branch is on the roster and cannot be asked.
func (s *Scheduler) isAway(number int, _ *report.Report) bool {
	absence := s.branches[number].Absence
	return absence != nil && absence != offRoster
}

// isNeeded reports whether a roof is in use, or is above all bounds.
func (s *Scheduler) isNeeded(number int, roof *report.Report) bool {
	return s.isAway(number, roof) || s.isAboveAllBounds(number, roof)
}

// isAboveAllBounds reports whether a roof is newer than its branch's listing and own roofs. Its cutoff
// would put those out of use, and the branch might go away with nothing to bound it, whatever is asked.
func (s *Scheduler) isAboveAllBounds(number int, roof *report.Report) bool {
	b, c := s.branches[number], &s.counters[roof.Selection.Counter]
	if !sharesCutoffsWithAllKeys(roof.Selection) || !s.stands(b, &roof.Source) || s.Roster != nil && b.Absence == offRoster {
		return false
	}
	if own := b.roofs.Report(roof.Selection.Counter); own != nil && s.stands(b, &own.Source) && !cutoffOf(roof).outdates(own) {
		return false
	}
	listed := c.catalogue.Source(number)
	return !s.stands(b, listed) || listed.Generation < roof.Generation || listed.Snapshot.Seq < roof.Snapshot.Seq
}

// limitRemnants folds the oldest until the rest fit. The roofs that are above all bounds go last, and only if branches have failed to send their own.
func (s *Scheduler) limitRemnants() {
	part, most := s.memory()/remnantsPart, s.memory()/neededPart
	if s.remnantBytes <= min(part+s.neededBytes, most) {
		return
	}
	foldTo := func(bytes int, spared func(int, *report.Report) bool) {
		for _, r := range slices.Clone(s.left) {
			if s.remnantBytes > bytes {
				s.fold(r, spared)
			}
		}
	}
	foldTo(part, s.isNeeded)
	// Some room to spare keeps this from being done for every remnant.
	foldTo(most-part, s.isAboveAllBounds)
	foldTo(most-part, s.isAway)
	foldTo(most-part, spareNone)
	s.neededBytes = 0
	if s.remnantBytes > part {
		s.neededBytes = s.remnantBytes
	}
}

func spareNone(int, *report.Report) bool { return false }

func (s *Scheduler) expireRemnants(now time.Time) {
	// A view leaves its remnant as it expires, and other views may then have older reports for as long again.
	for _, r := range slices.Clone(s.left) {
		if now.Sub(r.asked) > 2*viewLife {
			s.fold(r, s.isNeeded)
		}
	}
}

// fold raises the cutoffs to a remnant's roofs, and keeps only those of some branches.
func (s *Scheduler) fold(r *remnant, spared func(number int, roof *report.Report) bool) {
	rest, folded := make([]*report.Report, len(r.reports)), false
	for number, roof := range r.reports {
		switch {
		case roof.Report == nil:
		case s.passToStanding(number, roof.Report):
			folded = true
		case spared(number, roof.Report):
			rest[number] = roof.Report
		default:
			s.raiseCutoff(number, roof.Report)
			folded = true
		}
	}
	if !folded {
		return
	}
	s.left, s.remnantBytes = without(s.left, r), s.remnantBytes-r.bytes
	if r.roofed {
		s.unroofed[r.header().name()] = true
	}
	s.addRemnant(r.selection, r.asked, rest)
}

func (s *Scheduler) raiseCutoff(number int, r *report.Report) {
	s.raiseCutoffTo(cutoffKeyOf(r.Selection), number, cutoffOf(r))
}

func (s *Scheduler) raiseCutoffTo(key cutoffKey, number int, to cutoff) {
	cutoffs := s.cutoffs[key]
	if more := len(s.branches) - len(cutoffs); more > 0 {
		cutoffs = append(cutoffs, make([]cutoff, more)...)
		s.cutoffs[key], s.remnantBytes = cutoffs, s.remnantBytes+more*int(unsafe.Sizeof(to))
	}
	to = cutoffs[number].with(to)
	cutoffs[number], s.cutoffsChanged = to, s.cutoffsChanged || to != cutoffs[number]
}

// resetCutoff takes a report that has just come. If a new process is below its cutoff, that is from a
// lineage that was lost or made up, and would leave the branch unbounded until it had got as far again.
func (s *Scheduler) resetCutoff(number int, r *report.Report) {
	cutoffs := s.cutoffs[cutoffKeyOf(r.Selection)]
	if number < len(cutoffs) && cutoffs[number].Epoch != r.Snapshot.Epoch && cutoffs[number].outdates(r) {
		cutoffs[number] = cutoffOf(r)
		cutoffs[number].SetBack, s.cutoffsChanged = true, true
	}
}

func (s *Scheduler) unsavedRemnants() (files []File) {
	s.leaveDisplaced()
	if s.cutoffsChanged && len(s.cutoffs) > 0 {
		cutoffs := map[cutoffKey][]cutoff{}
		for key, list := range s.cutoffs {
			cutoffs[key] = slices.Clone(list)
		}
		files = append(files, s.file(header{Floors: true}, func(w io.Writer) error { return gob.NewEncoder(w).Encode(cutoffs) }))
	}
	s.cutoffsChanged = false
	for _, r := range s.left {
		if r.due {
			roofs := r.newestReports()
			r.due, r.roofed = false, true
			files = append(files, s.file(r.header(), func(w io.Writer) error { return plan.WriteView(w, nil, roofs) }))
			delete(s.unroofed, r.header().name())
		}
	}
	return files
}

func (s *Scheduler) loadRemnant(h header, from io.Reader, numbers []int) error {
	_, roofs, err := plan.ReadView(from, numbers)
	// A view that gave way as it was loaded may have left the same again.
	if err != nil || slices.ContainsFunc(s.left, func(r *remnant) bool { return r.id == h.Remnant }) {
		return err
	}
	r := &remnant{view: &view{key: viewKey{Keys: h.Selection}, selection: h.Selection, asked: h.Asked}, id: h.Remnant}
	r.takeRoofs(roofs)
	r.measure()
	s.insertRemnant(r)
	s.limitRemnants()
	return nil
}

func (s *Scheduler) loadCutoffs(from io.Reader, numbers []int) error {
	var cutoffs map[cutoffKey][]cutoff
	if err := gob.NewDecoder(from).Decode(&cutoffs); err != nil {
		return err
	}
	for key, list := range cutoffs {
		if len(list) > len(numbers) {
			return errors.New("it has cutoffs of a branch that it does not name")
		}
		for number, f := range list {
			s.raiseCutoffTo(key, numbers[number], f)
		}
	}
	return nil
}
