package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// A host that stalls can make any branch late, and the record does not show stalls. So a branch that was left alone may be
// late in a few of the seconds in which it was asked, and in one in lateOneIn of them. The simulation allows none.
const fewLate, lateOneIn = 3, 10

// aftermath is for how long after a fault a branch may still be late. A link that had less than the slowest
// that Treetop is made for has also overspent its share, and the test that restores its rate waits for that.
func (f *Fault) aftermath() time.Duration {
	const usual, shareWindow, slowestKbps = 10 * time.Second, 20 * time.Second, 128
	if 0 < f.Kbps && f.Kbps < slowestKbps {
		return usual + shareWindow
	}
	return usual
}

// healthy checks that a branch is seldom left out while nothing is done to it.
func (j *judge) healthy(name string) {
	asked, late := map[int64]bool{}, map[int64]bool{}
	for _, x := range j.Exchanges {
		if x.Answer == nil || x.Question.Plan == "tput" || !slices.Contains(x.branches(), name) || !j.leftAlone(name, x) {
			continue
		}
		second := x.Received.Unix()
		asked[second] = true
		if slices.ContainsFunc(x.Answer.Missing, func(m client.Missing) bool { return m.Branch == name && m.Reason == client.Late }) {
			late[second] = true
		}
	}
	j.hold(Healthy, len(late) <= fewLate+len(asked)/lateOneIn, func() Violation {
		return Violation{Where: name, What: fmt.Sprintf("it was late in %d of the %d seconds in which it was asked and left alone", len(late), len(asked))}
	})
}

// fallsBack checks that a branch is in reach 30 s after its link got a firewall, and stays so until the next fault.
func (j *judge) fallsBack(branch int) {
	name := j.Branches[branch]
	for _, f := range j.faults[node{branchPart, branch}] {
		if f.Kind != noUDP && f.Kind != smallMTU {
			continue
		}
		due := f.Ended.Add(f.aftermath())
		for i, x := range j.Exchanges {
			if x.Answer == nil || x.oldest().Before(due) || !slices.Contains(x.branches(), name) {
				continue
			}
			disturbed := slices.ContainsFunc(j.Faults, func(other *Fault) bool {
				return other != f && j.concerns(other, name) && other.overlaps(f.Began.Add(-other.aftermath()), x.Received)
			})
			if !disturbed && name != j.Rogue {
				away := slices.ContainsFunc(x.Answer.Missing, func(m client.Missing) bool { return m.Branch == name && m.Reason == client.Unreachable })
				j.ofExchange(i, FallsBack, !away, "%s is unreachable, %v after its link got the fault %s", name, x.Sent.Sub(f.Struck), f.Kind)
			}
		}
	}
}
