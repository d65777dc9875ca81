package check

import (
	"fmt"
	"slices"

	"github.com/fernway/treetop/client"
)

// A host that stalls can make any branch late, and the record does not show stalls. So a branch that was left alone may be
// late in a few of the seconds in which it was asked, and in one in lateOneIn of them. The simulation allows none.
const fewLate, lateOneIn = 3, 10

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
