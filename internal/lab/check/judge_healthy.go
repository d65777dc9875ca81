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
