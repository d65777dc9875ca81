package schedule

import (
	"cmp"
	"encoding/gob"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/report"
)

// Surveys and saved views come later than answers do. Roofs (see package report) cover the time between:
//
//   - A branch that lacks a listing sends its roof in every counter with the first question that counts it.
//     So does every branch with each report that might have to be forgotten for lack of memory. These roofs
//     bound a branch only when nothing else does.
//   - Before an answer leaves, the roofs of its reports are saved. A process that is killed then
//     leaves the next one a loose bound at that snapshot, in place of a tight one that is known to be out of date.

type roofs struct {
	// served has the views that have served an answer since their roofs were saved.
	served map[*view]bool
	// unroofed has the names of the files that are to be removed.
	unroofed map[string]bool
	// roofsChanged means that some branch's are not saved.
	roofsChanged bool
}

// lacksRoofs reports whether some counter might have nothing to bound the branch with.
func (s *Scheduler) lacksRoofs(b *branch) bool {
	if r := b.roofs; r != nil && s.stands(b, &r.Source) && len(r.Levels) >= len(s.counters) {
		return false
	}
	for i := range s.counters {
		if !s.stands(b, s.counters[i].catalogue.Source(b.number)) {
			return true
		}
	}
	return false
}

// dropLostRoofs takes a report that has just come. Roofs that are ahead of it are of a lineage that was
// lost or made up. They are never renewed, and after a restart they would pass for the newer.
func (s *Scheduler) dropLostRoofs(b *branch, r *report.Report) {
	if old := b.roofs; old != nil && r.Selection.Until == 0 && old.Source.Snapshot.Epoch != r.Snapshot.Epoch && old.Source.Snapshot.Seq > r.Snapshot.Seq {
		b.roofs, s.roofsChanged = nil, true
	}
}

// askForRoofs adds them to a read that has not left yet, if they are needed. mayForget is as of the start of the read's round.
func (s *Scheduler) askForRoofs(j *job, member int, read *plan.Read, mayForget bool) {
	if !j.pinned[member] && read.Ask.Lookup == nil && (mayForget || !j.isUpkeep() && s.lacksRoofs(j.members[member])) {
		read.Ask.Roofs = uint32(len(s.counters))
	}
}

// keepRoofs takes the roofs that have come in a reply. A job's read can pass that of an earlier job, so they may be the older.
func (s *Scheduler) keepRoofs(b *branch, roofs *report.Roofs) {
	if old := b.roofs; old != nil && old.Source.Generation == roofs.Source.Generation &&
		old.Source.Snapshot.Epoch == roofs.Source.Snapshot.Epoch && old.Source.Snapshot.Seq > roofs.Source.Snapshot.Seq {
		return
	}
	b.roofs, s.roofsChanged = roofs, true
}

// noteAnswer has the roofs of a job's view saved. The stand-ins are by member.
func (s *Scheduler) noteAnswer(j *job, standIns map[int]*report.Report) {
	v := j.view
	s.served[v] = true
	reports := v.newestReports()
	reports = append(reports, make([]*report.Report, len(s.branches)-len(reports))...)
	for member, roof := range standIns {
		if number := j.members[member].number; v.prefers(roof, reports[number]) {
			reports[number] = roof
		}
	}
	old := v.standIns
	v.standIns = nil
	for number, roof := range reports {
		if r := old.report(number); r != nil && r.Selection != roof.Selection {
			s.displace(v, number, r)
		}
		if roof != v.report(number) {
			v.standIns = cmp.Or(v.standIns, &view{tag: v.tag})
			v.standIns.keep(number, roof, 0)
		}
	}
}

// prefers reports whether a report says more than another, which may be nil, about the view's question.
func (v *view) prefers(r, other *report.Report) bool {
	if other != nil && r.Selection.Includes(v.selection) != other.Selection.Includes(v.selection) {
		return r.Selection.Includes(v.selection)
	}
	return r.Supersedes(other)
}

// newestReports returns, by the branch's number, the view's report or the stand-in that has taken its place.
func (v *view) newestReports() []*report.Report {
	reports := make([]*report.Report, max(len(v.reports), len(cmp.Or(v.standIns, v).reports)))
	for number := range reports {
		reports[number] = v.report(number)
		if roof := v.standIns.report(number); roof != nil && v.prefers(roof, reports[number]) {
			reports[number] = roof
		}
	}
	return reports
}

// dropRoofs is for a view that is being taken from under its key.
func (s *Scheduler) dropRoofs(v *view) {
	delete(s.served, v)
	if v.roofed {
		s.unroofed[header{View: &v.key, Roofs: true}.name()], v.roofed = true, false
	}
}

// UnsavedRoofs returns the files that are to be written, in this order, before any answer so far is passed on.
func (s *Scheduler) UnsavedRoofs() (files []File) {
	// A file may lack a report that it had, so whatever now speaks for that report goes first.
	if s.roofsChanged {
		all := map[int]report.Roofs{}
		for _, b := range s.roster {
			if b.roofs != nil {
				all[b.number] = b.roofs.Archived()
			}
		}
		files = append(files, s.file(header{Roofs: true}, func(w io.Writer) error { return gob.NewEncoder(w).Encode(all) }))
	}
	files = append(files, s.unsavedRemnants()...)
	for _, standing := range []bool{true, false} {
		for v := range s.served {
			if v.standing != standing {
				continue
			}
			reports := v.newestReports()
			v.roofed, v.roofsBehind = true, false
			h := header{View: new(v.key), Roofs: true, Selection: v.selection, Slides: v.slides, K: v.k, Asks: v.asks, Asked: v.asked}
			files = append(files, s.file(h, func(w io.Writer) error { return plan.WriteView(w, nil, roofsOf(reports)) }))
			delete(s.unroofed, h.name())
		}
	}
	// A view that has moved to another key loses its old file only once it has the new one.
	for name := range s.unroofed {
		files = append(files, File{Name: name})
	}
	clear(s.unroofed)
	clear(s.served)
	s.roofsChanged = false
	return files
}

// ResaveRoofs makes every file of UnsavedRoofs due again, since some could not be written.
func (s *Scheduler) ResaveRoofs() {
	for _, v := range s.all {
		if v.roofed {
			s.served[v] = true
		}
	}
	for _, r := range s.left {
		r.due = true
	}
	s.roofsChanged, s.cutoffsChanged = true, true
}

// HasRoofs reports whether a file is one of those from UnsavedRoofs. If it is lost, the others may be known to be out of date.
func HasRoofs(name string) bool { return strings.HasSuffix(name, "roofs") }

func roofsOf(reports []*report.Report) []*report.Report {
	roofs := slices.Clone(reports)
	for i, r := range reports {
		if r != nil {
			roofs[i] = r.Roof()
		}
	}
	return roofs
}

// loadBranchRoofs takes the new number for each of the file's.
func (s *Scheduler) loadBranchRoofs(r io.Reader, numbers []int) error {
	var all map[int]report.Roofs
	if err := gob.NewDecoder(r).Decode(&all); err != nil {
		return err
	}
	for number, roofs := range all {
		if number >= len(numbers) {
			return errors.New("it has roofs of a branch that it does not name")
		}
		s.branches[numbers[number]].roofs = &roofs
	}
	return nil
}

// takeRoofs adds saved roofs to what the view's own file has given it, where they are newer.
// It returns those of the rest that are on another window, by the branch's number.
func (v *view) takeRoofs(roofs map[int]*report.Report) []*report.Report {
	rest := &view{}
	for number, roof := range roofs {
		if old := v.report(number); roof.Supersedes(old) || roof.Selection.Since > old.Selection.Since {
			v.keep(number, roof, 0)
		} else if roof.Selection != old.Selection {
			rest.keep(number, roof, 0)
		}
	}
	v.roofed = true
	return rest.newestReports()
}
