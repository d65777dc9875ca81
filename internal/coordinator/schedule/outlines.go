package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/window"
)

// Outlines of closed steps, hours and days (package outline) are fetched with what questions leave: not in a process's first
// minutes, not while questions queue, and not over a link that has lately been busy. One that comes late or never costs only certain rows.
const (
	// They take at most outlineShare of each link's share. A step's take stepPart of that, and the rest is for longer and older ones.
	outlineShare, stepPart = 0.03, 0.8
	// outlineOverhead is about what an outline takes of the link for each of its own bytes.
	outlineOverhead = 1.15
	// An outline has at most mostOutline bytes. Slower links get a fifth less, as often as need be, and none that would be under leastOutline.
	mostOutline, leastOutline = 64 << 10, 192
	// All of a fleet's take at most outlineDisk bytes, and those in memory one part in shelfPart of that.
	outlineDisk, shelfPart = 16 << 30, 16
	// So many jobs run at once, each for at most one part in outlineParts of the fleet, or for leastOutlined branches.
	mostOutlineJobs, outlineParts, leastOutlined = 2, 16, 32
	// No job starts while the questions ahead of it have over quietBacklog seconds of work.
	quietBacklog = 1
	// mostUnsaved is how many outlines may wait for the disk.
	mostUnsaved = 1024
)

// outlining is a branch's part of that.
type outlining struct {
	// Its link may spend allowance bytes, as of allowed. It is not looked at again before nextOutline.
	allowance            float64
	allowed, nextOutline time.Time
	// Its process with keptEpoch has been sent the directories with that number.
	keptEpoch, keptDirectories uint64
}

type outlines struct {
	shelf      *outline.Shelf
	shelfBytes int
	asks       plan.OutlineAsks
	// The search for the next job goes on from the place nextOutlined in the roster.
	nextOutlined    int
	unsavedOutlines []File
}

func (s *Scheduler) stepTime() time.Duration {
	return time.Duration(window.Step(s.hour())) * time.Second
}

// fetchOutlines starts a job for the next branch that is due an outline, and for the others that want the same.
func (s *Scheduler) fetchOutlines(now time.Time) {
	jobs, questionSeconds := 0, 0.0
	for _, j := range s.jobs {
		if j.priority <= Ordinary {
			questionSeconds += j.cost.seconds()
		} else if j.isUpkeep() && j.view == nil && j.selection.Windowed() {
			jobs++
		}
	}
	if jobs >= mostOutlineJobs || len(s.unsavedOutlines) > mostUnsaved || s.counters[0].catalogue == nil || questionSeconds > quietBacklog {
		return
	}
	var members []*branch
	var want outline.Want
	var sizes []int
	first, next := s.nextOutlined, -1
	for i := 0; i < len(s.roster) && len(members) < max(leastOutlined, len(s.roster)/outlineParts); i++ {
		b := s.roster[(first+i)%len(s.roster)]
		w, bytes := s.dueOutline(now, b)
		switch {
		case bytes > 0 && (members == nil || w == want):
			want, members, sizes = w, append(members, b), append(sizes, bytes)
			s.nextOutlined = b.place + 1
		case bytes > 0 && next < 0:
			next = b.place
		}
	}
	if next >= 0 {
		s.nextOutlined = next
	}
	if members != nil {
		s.startOutlining(now, want, members, sizes)
	}
}

// dueOutline returns the outline that a branch should send now, and its size. That is 0 if there is none.
func (s *Scheduler) dueOutline(now time.Time, b *branch) (_ outline.Want, bytes int) {
	if b.Absence != nil || b.Untested || b.isLagging() || now.Before(b.nextOutline) && b.nextOutline.Sub(now) <= 2*s.stepTime() {
		return outline.Want{}, 0
	}
	step, counters := s.stepTime(), min(item.ReadyCounters, len(s.counters))
	rate := outlineShare * b.Link.Share * min(b.Link.Up, b.Nominal)
	for bytes = mostOutline; bytes >= leastOutline; bytes -= bytes / 5 {
		if float64(counters*bytes)*outlineOverhead <= stepPart*rate*step.Seconds() && bytes*counters*outline.Slots*len(s.roster) <= outlineDisk {
			break
		}
	}
	if b.allowed.IsZero() {
		b.allowed, b.nextOutline = now, now.Add(step*2/3)
		return outline.Want{}, 0
	}
	b.allowance, b.allowed = min(b.allowance+rate*max(0, now.Sub(b.allowed).Seconds()), rate*step.Seconds()), now

	// A step's last lines take a moment to reach the branch, and would count in the next if it had answered for this one.
	settled := now.Add(-step / 20).Unix()
	untilNext := time.Duration(int64(step.Seconds())-settled%int64(step.Seconds())) * time.Second
	want, wanted := b.record.Wanted(counters, settled, s.hour(), func(said *proof.Source) bool { return s.stands(b, said) })
	cost := float64(bytes) * outlineOverhead
	spare := b.allowance - cost
	if !want.Newest {
		spare = min(spare, spare+rate*untilNext.Seconds()-float64(counters)*cost)
	}
	switch {
	case !wanted || bytes < leastOutline:
		b.nextOutline = now.Add(min(untilNext, step/4))
	case spare < 0:
		b.nextOutline = now.Add(min(untilNext, seconds(-spare/rate)))
	case b.Link.UpCredit < 1.5*cost:
		b.nextOutline = now.Add(step / 100)
	default:
		return want, bytes
	}
	return outline.Want{}, 0
}

func (s *Scheduler) startOutlining(now time.Time, want outline.Want, members []*branch, sizes []int) {
	j := s.startUpkeepJob(now, want.Selection, 0, members, surveyBudget)
	s.asks = s.asks.For(s.counters[0].catalogue, now, 24*time.Duration(s.hour())*time.Second)
	kept := make([]uint64, len(members))
	for i, b := range members {
		b.allowance, b.nextOutline = b.allowance-float64(sizes[i])*outlineOverhead, now.Add(2*s.stepTime())
		if b.keptEpoch == b.Epoch {
			kept[i] = b.keptDirectories
		}
	}
	asks := s.asks
	j.make = func() plan.Job { return plan.NewOutlining(s.planFleet(), s.planBranches(j), asks, sizes, kept) }
	j.finish = func(now time.Time) {
		for i, b := range members {
			// The link's allowance for questions fills again meanwhile.
			b.nextOutline, b.keptDirectories = now.Add(s.stepTime()/20), 0
			reply, directories := j.plan.(*plan.Outlining).Outline(i)
			if reply == nil || b.record == nil {
				b.nextOutline = now.Add(s.stepTime() / 4)
				continue
			}
			stored, write := s.shelf.Put(reply, want.Slot, directories)
			b.keptEpoch, b.keptDirectories, b.record, s.recordsChanged = reply.Snapshot.Epoch, directories, b.record.With(stored), true
			s.unsavedOutlines = append(s.unsavedOutlines, File{stored.File(b.Name), write})
			// It can move any question on to a later snapshot.
			at := b.record.Outlined(want.Selection.Counter, math.MaxUint64)
			for kind := 4 * want.Selection.Counter; at.Epoch != 0 && kind < 4*want.Selection.Counter+4; kind++ {
				b.had[kind] = b.record.Later(b.had[kind], at)
			}
		}
	}
}

// dropOutlines is for a branch that has long been off the roster. Its roofs still bound it if it is put back.
func (s *Scheduler) dropOutlines(b *branch) {
	if b.record != nil && b.record.Outlines != nil {
		b.record, s.recordsChanged = b.record.WithoutOutlines(), true
		s.unsavedOutlines = append(s.unsavedOutlines, File{Name: outline.Folder(b.Name)})
	}
}

// UnsavedOutlines returns the files that Config.ReadOutline is to find, each in a folder for its branch, and the folders to remove. None need be synced.
func (s *Scheduler) UnsavedOutlines() (files []File) {
	files, s.unsavedOutlines = s.unsavedOutlines, nil
	return files
}

// OutlineFolders returns, sorted, the folders that are still needed.
func (s *Scheduler) OutlineFolders() (names []string) {
	for _, b := range s.branches {
		if b.record != nil && b.record.Outlines != nil {
			names = append(names, outline.Folder(b.Name))
		}
	}
	slices.Sort(names)
	return names
}
