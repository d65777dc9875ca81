package check

import (
	"math/rand/v2"

	"github.com/fernway/treetop/client"
)

// In a run with Config.Spaces, each update also counts in another key space: under the same key, and with
// other values. So any count of one space that shows in the other makes both answers wrong.
const otherSpace = client.OfStatus

// valueIn returns what an update adds to a counter in a space. The huge keys are only objects.
func (t *traffic) valueIn(of string, u update, counter int) uint64 {
	if of == "" {
		return u.values[counter]
	} else if t.huge.has(u.key) {
		return 0
	}
	return u.values[counter] * uint64(2+u.key%3)
}

// spacesInUse lists those in which each batch counts.
func (t *traffic) spacesInUse() []string {
	if t.spaces {
		return []string{"", otherSpace}
	}
	return []string{""}
}

// drawSpace makes every other question one about the other space, if the run has that.
func (r *checkRun) drawSpace(rng *rand.Rand, x *Exchange) {
	if r.Spaces && rng.IntN(2) == 0 {
		x.Question.Of = otherSpace
	}
}
