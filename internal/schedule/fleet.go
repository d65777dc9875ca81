package schedule

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/report"
)

// A Fleet is the roster and the state of its links at one moment. The Scheduler copies its Branches.
type Fleet struct {
	RosterVersion int64
	// Labels are the roster's, and Branches is sorted by name.
	Labels   []string
	Branches []Branch
	Port     Port
}

// A Branch is one row of a Fleet.
type Branch struct {
	Name   string
	Labels map[string]string
	// Absence is nil if the branch can be asked. Epoch is then that of its process.
	Absence     *Absence
	Epoch       uint64
	LastContact time.Time
	// CountedSince has, for each counter that the process has, when it was added or else 0. Nil stands for the coordinator's counters.
	CountedSince []int64
	Link         plan.Link
	// Nominal is the link's rate by the roster, in bytes a second.
	Nominal float64
	// Slowed means that the link has been seen to deliver far less than it used to.
	Slowed bool
}

// An Absence says why a branch's reply cannot be counted.
type Absence = report.Absence

// A branch is all that is known under one name. It outlives changes to the roster.
type branch struct {
	// Branch is as last observed, at place in the Fleet.
	Branch
	number, place int

	// left is when it was first seen to be off the roster, or zero.
	left time.Time
	// lingering is the call that a round has given up, and that is still open. It may be nil.
	lingering *Call
	// sharing has the reads that may travel together, and some that have left.
	sharing []part
	// held is the memory that jobs hold for its replies.
	held int
}

var lacksCounter = &Absence{Reason: client.Unreachable, Detail: "it does not have the counter yet: restart it with the coordinator's --counters"}

// absence says why the branch cannot be asked about some counters, or returns nil.
func (b *branch) absence(counters item.CounterSet) *Absence {
	if b.Absence == nil && b.CountedSince != nil && !counters.Within(len(b.CountedSince)) {
		return lacksCounter
	}
	return b.Absence
}

// isLagging reports whether upkeep should expect little of the branch for now.
func (b *branch) isLagging() bool { return b.Slowed || b.lingering != nil }

type fleet struct {
	Fleet
	// branches is by number, and roster by place.
	branches, roster []*branch
	numbers          map[string]int
	// These describe the links that are up and have not slowed. The longest round trip is farthest,
	// and the mean share is share. One byte takes byteSeconds of the slowest links' share.
	farthest, share, byteSeconds float64
}

var offRoster = &Absence{Reason: client.Unreachable, Detail: "it has been taken off the roster"}

// Observe replaces what is known of the fleet. Call it about once a second, and when the roster has changed.
func (s *Scheduler) Observe(f Fleet) {
	if !slices.EqualFunc(s.roster, f.Branches, func(b *branch, seen Branch) bool { return b.Name == seen.Name }) {
		for _, b := range s.roster {
			b.Absence = offRoster
		}
		s.roster = make([]*branch, len(f.Branches))
		for place := range f.Branches {
			s.roster[place] = s.branchNamed(f.Branches[place].Name)
		}
	}
	s.Fleet = Fleet{RosterVersion: f.RosterVersion, Labels: f.Labels, Port: f.Port}
	var farthest, shares float64
	byteSeconds := make([]float64, 0, len(s.roster))
	for place, b := range s.roster {
		s.ObserveBranch(place, &f.Branches[place])
		if l := b.Link; b.Absence == nil && !b.Slowed {
			farthest, shares = max(farthest, l.RTT), shares+l.Share
			byteSeconds = append(byteSeconds, 1/max(min(l.Up, l.Down)*l.Share, 1))
		}
	}
	if up := len(byteSeconds); up > 0 {
		s.farthest, s.share, s.byteSeconds = farthest, shares/float64(up), slowest(byteSeconds)
	}
}

// ObserveBranch replaces one row of the last Fleet. Before each Ask, call it for the branches that
// have come, gone or restarted, so that the question sees every branch that was up when it arrived.
func (s *Scheduler) ObserveBranch(place int, seen *Branch) {
	b := s.roster[place]
	// A new process is not to blame for the call that the last one left open.
	if seen.Epoch != 0 && seen.Epoch != b.Epoch && b.lingering != nil {
		s.cancel(b.lingering)
	}
	b.Branch, b.place, b.left = *seen, place, time.Time{}
}

func (f *fleet) branchNamed(name string) *branch {
	number, known := f.numbers[name]
	if !known {
		number, f.numbers[name] = len(f.branches), len(f.branches)
		f.branches = append(f.branches, &branch{Branch: Branch{Name: name, Absence: offRoster}, number: number})
	}
	return f.branches[number]
}

// usualLink returns the branch's link as plans and costs are to see it. One bad link must not
// shape them for everyone. So if it has slowed, or has far less of a share than the others, it is taken to be as it should be.
func (f *fleet) usualLink(b *branch) plan.Link {
	l := b.Link
	if b.Slowed || l.Share < f.share/8 {
		l.RTT, l.Up, l.Down = min(l.RTT, max(f.farthest, l.RTT/4)), max(l.Up, b.Nominal), max(l.Down, b.Nominal)
		l.Share, l.UpCredit, l.DownCredit = max(l.Share, f.share), math.Inf(1), math.Inf(1)
	}
	return l
}

// ErrWhere is wrapped by the error of a question whose Where is the asker's to mend.
var ErrWhere = errors.New("where")

// matching returns the branches that have, for every label in where, one of its values. A branch's name is a label too.
func (f *fleet) matching(where map[string][]string) ([]*branch, error) {
	for label := range where {
		if label != "name" && !slices.Contains(f.Labels, label) {
			return nil, fmt.Errorf("%w: the roster has no label %q; it has %s", ErrWhere, label, strings.Join(append([]string{"name"}, f.Labels...), ", "))
		}
	}
	members := f.roster
	for label, values := range where {
		wanted := map[string]bool{}
		for _, value := range values {
			wanted[value] = true
		}
		members = slices.DeleteFunc(slices.Clone(members), func(b *branch) bool {
			if label == "name" {
				return !wanted[b.Name]
			}
			return !wanted[b.Labels[label]]
		})
	}
	if len(members) == 0 {
		return nil, fmt.Errorf("%w: no branch on the roster has such a %s; 'treetop branches' lists them",
			ErrWhere, strings.Join(slices.Sorted(maps.Keys(where)), " and "))
	}
	return members, nil
}
