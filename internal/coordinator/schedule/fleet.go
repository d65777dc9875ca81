package schedule

import (
	"cmp"
	"math"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// A Fleet is the roster and the state of its links at one moment. The Scheduler copies its Branches.
type Fleet struct {
	// Roster is a new pointer whenever it or Revoked has changed. Branches has a row for each of its entries.
	Roster   *answer.Roster
	Branches []Branch
	Revoked  proof.Senders
	Port     Port
	// Troubled is how many links are overdue, delayed or losing packets.
	Troubled int
}

// A Branch is one row of a Fleet.
type Branch struct {
	Name string
	// Absence is nil if the branch can be asked. Epoch is then that of its process.
	Absence     *Absence
	Epoch       uint64
	LastContact time.Time
	// Generation is how many of its losses have been accepted.
	Generation uint64
	// Setbacks rises when its earlier snapshots turn out to have lacked batches.
	Setbacks uint64
	// Gaps counts those in its logs that are not accepted. LastGap is the last batch that told of any.
	Gaps    int
	LastGap uint64
	Link    plan.Link
	// Nominal is the link's rate by the roster, in bytes a second.
	Nominal float64
	// Slowed means that the link has been seen to deliver far less than it used to.
	Slowed bool
	// Harmed means that it has lately lost several packets at once, or some of its rate.
	Harmed bool
	// Untested means that its rates are only the roster's, which may be many times too high.
	Untested bool
}

// An Absence says why a branch's reply cannot be counted.
type Absence = report.Absence

// A branch is all that is known under one name. It outlives changes to the roster.
type branch struct {
	// Branch is as last observed, at place in the Fleet.
	Branch
	number, place int
	// region is its label of that name, if the roster has one.
	region string

	// One byte takes byteSeconds of its link's share. That is 0 while it is absent or has slowed.
	byteSeconds float64
	// left is when it was first seen to be off the roster, or zero.
	left time.Time
	// lingering is the call that a round has given up, and that is still open. It may be nil.
	lingering *Call
	// overdue means that a question has waited its whole budget for a call, and that it has answered nothing but watches since that was sent.
	overdue bool
	// replied is when it last answered anything but a watch, whose reply is too short to show much.
	replied time.Time
	pace    pace
	// called is when the last call of a question left for it.
	called time.Time
	// bookedUntil is the slot of the port in which its last long reply is to end.
	bookedUntil int64
	// caughtUp is when it last sent a reply or a page for a call that had been open for long.
	caughtUp time.Time
	// sharing has the reads that may travel together, and some that have left.
	sharing []part
	drain   drain
	// held is the memory that jobs hold for its replies.
	held int
	// Every call uses the fields so far, and the start of this one. See prefetch.
	recorded
	outlining
	blame blame
	// standing is its part in the census.
	standing plan.Standing
}

// isLagging reports whether upkeep should expect little of the branch for now.
func (b *branch) isLagging() bool { return b.Slowed || b.lingering != nil }

// longestTrip is the round trip of the farthest links that Treetop is made for, in seconds.
const longestTrip = 0.6

type fleet struct {
	Fleet
	// branches is by number, and roster by place.
	branches, roster []*branch
	numbers          map[string]int
	// names is by number, for the files. It may lack the newest.
	names []string
	// era rises when the roster changes, a loss is found or accepted, or Outdate is called. No question is served by a job of an earlier one.
	era int
	// From troubledSince to troubledUntil, so many links were last in trouble that the cause may be at the coordinator.
	// widespread is when such trouble was last seen to have harmed many.
	troubledSince, troubledUntil, widespread time.Time
	// harmed counts the links that are so.
	harmed int
	// laggards has the branches that have lately begun to lag, each with when it last did while not suspect.
	laggards map[*branch]time.Time
	// The rest describes the links that are up and have not slowed. share is their mean share.
	share float64
	// byteSeconds is the time that one byte takes on the slowest of them, at that share.
	byteSeconds float64
	// secondByteSeconds is the same for the second slowest link, and bestShare is the largest share.
	secondByteSeconds, bestShare float64
}

// stands reports whether something that a branch has said, if not nil, can still bound it: no loss
// has been accepted since, and the certificate under which it came is not revoked.
func (f *fleet) stands(b *branch, said *proof.Source) bool {
	return said != nil && said.Generation >= b.Generation && !f.Revoked.Has(said)
}

var offRoster = &Absence{Reason: client.Unreachable, Detail: "it has been taken off the roster"}

// Outdate keeps every job that has started by now from serving a later question, whatever its MaxAge.
func (s *Scheduler) Outdate() { s.era++ }

// Observe replaces what is known of the fleet. Call it about once a second, and when the roster has changed.
func (s *Scheduler) Observe(f Fleet) {
	if f.Roster != s.Roster {
		s.era++
		for _, b := range s.roster {
			b.Absence = offRoster
		}
		s.roster = make([]*branch, len(f.Branches))
		region, _ := f.Roster.Label("region")
		for place := range f.Branches {
			s.roster[place] = s.branchNamed(f.Branches[place].Name)
			s.roster[place].region = f.Roster.Entries[place].Labels[region]
		}
	}
	s.Fleet = Fleet{Roster: f.Roster, Revoked: f.Revoked, Port: f.Port, Troubled: f.Troubled}
	var shares float64
	var byteSeconds []float64
	s.doubtSlowest(f.Branches)
	s.harmed = 0
	for place, b := range s.roster {
		s.ObserveBranch(place, &f.Branches[place])
		if b.Harmed && b.Absence == nil {
			s.harmed++
		}
		if b.byteSeconds > 0 {
			shares += b.Link.Share
			byteSeconds = append(byteSeconds, b.byteSeconds)
		}
	}
	if up := len(byteSeconds); up > 0 {
		s.share = shares / float64(up)
		s.byteSeconds = slowest(byteSeconds)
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
	if seen.Generation != b.Generation || seen.Setbacks != b.Setbacks || seen.Gaps > b.Gaps {
		s.era++
	}
	s.headsDue = s.headsDue || seen.LastGap != b.LastGap
	b.Branch = *seen
	b.place = place
	b.left = time.Time{}
	b.byteSeconds = 0
	if b.Absence == nil {
		b.pace.usualTrip = min(cmp.Or(b.pace.usualTrip, b.Link.RTT)+tripDrift, b.Link.RTT)
	}
	if b.Absence == nil && !b.Untested {
		b.pace.usualRate = max(rateDrift*b.pace.usualRate, min(b.Link.Up, b.Link.Down))
	}
	if b.Absence == nil && !b.Slowed {
		b.byteSeconds = min(seen.claimedByteSeconds(), s.mostByteSeconds(b))
	}
}

func (b *Branch) claimedByteSeconds() float64 {
	return 1 / max(min(b.Link.Up, b.Link.Down)*b.Link.Share, 1)
}

// doubtSlowest notes what the slowest link is held against. A link's rate and share rest on its
// branch's word, and in a small fleet one link sets the cost of every question that includes it.
func (f *fleet) doubtSlowest(branches []Branch) {
	var first float64
	f.secondByteSeconds, f.bestShare = 0, 0
	for i := range branches {
		if b := &branches[i]; b.Absence == nil && !b.Slowed {
			claimed := b.claimedByteSeconds()
			first, f.secondByteSeconds = max(first, claimed), max(f.secondByteSeconds, min(first, claimed))
			f.bestShare = max(f.bestShare, b.Link.Share)
		}
	}
}

// mostByteSeconds returns how slow costs will believe a link to be: as slow as some other, or half as
// fast as the roster says. If it really is slower, its jobs take longer than their costs, and the drag shows that.
func (f *fleet) mostByteSeconds(b *branch) float64 {
	return max(f.secondByteSeconds, 1/max(b.Nominal/2*f.bestShare, 1))
}

// linkCost returns the time that an exchange is charged of a branch's link.
func (f *fleet) linkCost(b *branch, down, up float64) float64 {
	return min(linkSeconds(f.usualLink(b), down, up), (max(down, up)+headerBytes)*f.mostByteSeconds(b))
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
		l.RTT = min(l.RTT, longestTrip)
		l.Up = max(l.Up, b.Nominal)
		l.Down = max(l.Down, b.Nominal)
		l.Share = max(l.Share, f.share)
		l.UpCredit = math.Inf(1)
		l.DownCredit = math.Inf(1)
	}
	return l
}

// matching returns the branches that a question's Where selects.
func (f *fleet) matching(where map[string][]string) ([]*branch, error) {
	if len(where) == 0 && len(f.roster) > 0 {
		return f.roster, nil
	}
	places, err := cmp.Or(f.Roster, &answer.Roster{}).Select(where)
	members := make([]*branch, len(places))
	for i, place := range places {
		members[i] = f.roster[place]
	}
	return members, err
}
