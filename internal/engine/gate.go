package engine

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"
)

// ErrBusy means that the coordinator has too many questions of this kind under way.
var ErrBusy = errors.New("too many questions are under way; ask again in a few seconds")

// A lane is a kind of inquiry with room of its own, so that no kind can keep another out.
type lane int

const (
	// light inquiries move a few hundred bytes a branch.
	light lane = iota
	// ordinary ones move a few kilobytes, for a few seconds.
	ordinary
	// heavy ones may fill the links for minutes.
	heavy
)

const (
	// A lane's room is counted in inquiries of k ≤ 100 over this many branches.
	unitBranches = 2400
	// queueTime is how long an inquiry waits for room before it is refused.
	queueTime = 2 * time.Second
)

var laneRoom = [...]int64{light: 64, ordinary: 12, heavy: 12}

// A gate bounds the inquiries under way, and so the coordinator's memory.
type gate [len(laneRoom)]*semaphore.Weighted

func newGate() (g gate) {
	for l, room := range laneRoom {
		g[l] = semaphore.NewWeighted(room * unitBranches)
	}
	return g
}

// enter takes room in proportion to branches × k. However small an inquiry, it
// holds a pin at each branch; however large, it leaves half of its lane.
func (g gate) enter(ctx context.Context, l lane, branches, k int) (leave func(), err error) {
	room := laneRoom[l] * unitBranches
	weight := min(max(int64(branches*max(k, 100)/100), room/64), room/2)
	patient, cancel := context.WithTimeout(ctx, queueTime)
	defer cancel()
	if g[l].Acquire(patient, weight) != nil {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return nil, ErrBusy
	}
	return func() { g[l].Release(weight) }, nil
}
