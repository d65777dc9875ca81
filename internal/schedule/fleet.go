package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/answer"
	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/report"
)

// A Fleet is the roster and the state of its links at one moment. The Scheduler copies its Branches.
type Fleet struct {
	// Roster is a new pointer whenever it has changed. Branches has a row for each of its entries.
	Roster   *answer.Roster
	Branches []Branch
	Port     Port
}

// A Port is what the coordinator can send in a second, and as much receive. The zero Port has no limit.
type Port struct{ Packets, Bytes float64 }

// A Branch is one row of a Fleet.
type Branch struct {
	Name string
	// Absence is nil if the branch can be asked. Epoch is then that of its process.
	Absence     *Absence
	Epoch       uint64
	LastContact time.Time
	// Generation is how many of its losses have been accepted.
	Generation uint64
	Link       plan.Link
	// Nominal is the link's rate by the roster, in bytes a second.
	Nominal float64
	// Miss is the chance that a small message or its reply is lost with all its copies.
	Miss float64
}

// An Absence says why a branch's reply cannot be counted.
type Absence = report.Absence

// A branch is all that is known under one name. It outlives changes to the roster.
type branch struct {
	// Branch is as last observed, at place in the Fleet.
	Branch
	number, place int

	// process is the last epoch that was seen.
	process uint64
	// abandoned has the calls that a question has stopped waiting for, and that are still open.
	abandoned []*Call
	// late means that the last such call took longer than any question would have waited.
	late bool
	// givenUp is when a question last stopped waiting for it.
	givenUp time.Time
	// boarding has the call of each class that has not left yet, and that other first reads can join.
	boarding [classes]*Call
	up, down account
	// held is the memory that jobs hold for its replies.
	held int
}

// stuck reports whether the branch has yet to answer a call that is long overdue.
// It is not asked again until it has, so a failing link builds up no queue.
// But an urgent call may get through where another has not.
func (b *branch) stuck(now time.Time, class Class) bool {
	return slices.ContainsFunc(b.abandoned, func(c *Call) bool { return now.After(c.limit) && (c.Class == Urgent || class != Urgent) })
}

type fleet struct {
	Fleet
	// branches is by number, and roster by place.
	branches, roster []*branch
	numbers          map[string]int
	// usualRTT is the longest round trip that questions wait for.
	usualRTT float64
	// farthest is the longest of those.
	farthest float64
	// slowness is the sum over the roster of the weights by which upkeep is charged.
	slowness float64
	// share is the part of a slow link that this coordinator may use for long.
	share float64
}

const (
	// No link is an outlier within leastUsualRTT seconds, or at usualRate bytes a second.
	leastUsualRTT = 1.2
	usualRate     = 48_000 / 8
	// Nor is its share an outlier unless the fleet's is over usualShares times as large.
	usualShares = 8
)

var offRoster = &Absence{Reason: client.Unreachable, Detail: "it has been taken off the roster"}

// Observe replaces what is known of the fleet. Call it about once a second, and when the roster has changed.
func (s *Scheduler) Observe(f Fleet) {
	if f.Roster != s.Roster {
		for _, b := range s.roster {
			b.Branch = Branch{Name: b.Name, Absence: offRoster}
		}
		s.roster = make([]*branch, len(f.Branches))
		for place := range f.Branches {
			s.roster[place] = s.branchNamed(f.Branches[place].Name)
		}
	}
	s.Fleet, s.slowness = Fleet{Roster: f.Roster, Port: f.Port}, 0
	var shares float64
	s.usualRTT, s.farthest = usualRTT(f.Branches), 0
	for place, b := range s.roster {
		s.ObserveBranch(place, &f.Branches[place])
		s.slowness, shares = s.slowness+b.weight(), shares+b.weight()*b.Link.Share
	}
	s.share = shares / s.slowness
}

// ObserveBranch replaces one row of the last Fleet. Before each Ask, call it for the branches that
// have come, gone or restarted, so that the question sees every branch that was up when it arrived.
func (s *Scheduler) ObserveBranch(place int, seen *Branch) {
	b := s.roster[place]
	b.Branch, b.place = *seen, place
	// A new process is not to blame for the calls that the last one left open.
	if b.Epoch != 0 && b.Epoch != b.process {
		b.process, b.abandoned, b.late, b.givenUp = b.Epoch, nil, false, time.Time{}
	}
	if b.Absence == nil && b.Link.RTT <= s.usualRTT {
		s.farthest = max(s.farthest, b.Link.RTT)
	}
}

// usualRTT is twice the median round trip of the branches that are up, and at least leastUsualRTT.
func usualRTT(branches []Branch) float64 {
	var short int
	var long []float64
	for i := range branches {
		if b := &branches[i]; b.Absence == nil && b.Link.RTT <= leastUsualRTT/2 {
			short++
		} else if b.Absence == nil {
			long = append(long, b.Link.RTT)
		}
	}
	if len(long) <= short {
		return leastUsualRTT
	}
	slices.Sort(long)
	return 2 * long[(short+len(long)-1)/2-short]
}

func (f *fleet) branchNamed(name string) *branch {
	number, known := f.numbers[name]
	if !known {
		number, f.numbers[name] = len(f.branches), len(f.branches)
		f.branches = append(f.branches, &branch{Branch: Branch{Name: name, Absence: offRoster}, number: number})
	}
	return f.branches[number]
}

// weight makes the slowest links count the most.
func (b *branch) weight() float64 { return 1 / max(b.Nominal*b.Nominal, 1) }

// collapsed reports whether a link has a round trip far beyond the fleet's, or has little left of its rate.
// A link may be several times slower than the roster says, or slower one way, and still be sound.
func (f *fleet) collapsed(b *branch) bool {
	return b.Link.RTT > f.usualRTT || min(b.Link.Up, b.Link.Down) < min(usualRate, b.Nominal/6)
}

// usualLink returns the branch's link, or what it should be if it or its share has collapsed.
// One bad link must shape neither everyone's plan nor everyone's wait.
func (f *fleet) usualLink(b *branch) plan.Link {
	l := b.Link
	if f.collapsed(b) {
		rate := min(3*usualRate, b.Nominal)
		l.RTT, l.Up, l.Down, l.UpCredit, l.DownCredit = min(l.RTT, f.usualRTT/2), max(l.Up, rate), max(l.Down, rate), math.Inf(1), math.Inf(1)
	}
	// A new connection has little of the share until the branch has counted its coordinators, and a branch may lie about them.
	if l.Share < f.share/usualShares {
		l.Share, l.UpCredit, l.DownCredit = f.share, math.Inf(1), math.Inf(1)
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
