// Package topk is Treetop's protocol and its proof of exactness. It touches no
// socket, disk or clock: replies go in, and the next requests or the answer come out.
//
// A Question is the coordinator's half. Its caller repeats three steps: take
// the Next round, deliver each branch's reply to Receive or else Lose the
// branch, and at the end read the Result. A Reporter is the branch's half.
package topk

import (
	"errors"
	"math"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

// A Branch is what the coordinator knows of one branch before it asks.
type Branch struct {
	Name string
	// Absent branches are not asked.
	Absent bool
	Link   Link
	// Epoch is that of the branch's process. One that has restarted has lost its bases.
	Epoch uint64
	// Last is the branch's last report on this view, or nil. Wider is one on a
	// view with a shorter prefix, and bounds a branch that has no Last.
	Last, Wider *Report
}

// HasBase reports whether the branch probably still has its last report.
func (b Branch) HasBase() bool {
	return b.Last != nil && b.Last.digest != 0 && b.Last.Snapshot.Epoch == b.Epoch
}

// A Round is one wave of requests.
type Round struct {
	Purpose string
	// Asks has one entry for each branch, nil where there is nothing to ask.
	Asks []*wire.Ask
	// Paged says that a reply may have several pages.
	Paged bool
	// Alpha is the sum of the thresholds as a share of τ, or 0.
	Alpha float64
}

// A Standing is how far the proof has come.
type Standing struct {
	// Tau is the k-th largest lower bound, and at least 1.
	Tau                   uint64
	Candidates, Survivors int
}

// A plan decides what to ask in each round, and what follows from the replies.
type plan interface {
	// next returns the round after those already done, or nil if none is needed.
	next() *Round
	// receive takes the parts of a reply that are particular to the plan.
	receive(b int, tell *wire.Tell) error
	// findings returns bounds for the items that may be listed, and for all others.
	findings() findings
}

// A Question runs one top-k question over a fixed set of branches.
//
// Receive, Lose and Paused may be called concurrently for different branches.
// Before Next is called again, every branch that was asked has sent its last page or is lost.
type Question struct {
	k        int
	secret   item.Secret
	plan     plan
	branches []branch
	rounds   int
	standing Standing
	list     *listing
}

type branch struct {
	Branch
	// ask is the request that it has yet to answer in full.
	ask    *wire.Ask
	pinned bool
	// report bounds every item at the one snapshot at which this question reads
	// the branch. It is nil if nothing is known.
	report     *Report
	overBudget bool
}

func newQuestion(k int, secret item.Secret, branches []Branch) *Question {
	q := &Question{k: k, secret: secret, branches: make([]branch, len(branches)), standing: Standing{Tau: 1}}
	for i, b := range branches {
		q.branches[i].Branch = b
	}
	return q
}

// Next returns the next round, or nil once the Result is ready.
func (q *Question) Next() *Round {
	round := q.plan.next()
	if round == nil {
		return nil
	}
	asked := false
	for i, ask := range round.Asks {
		q.branches[i].ask = ask
		if ask.GetList() != nil {
			q.list.expect(i)
		}
		asked = asked || ask != nil
	}
	q.rounds++
	if !asked {
		return q.Next()
	}
	return round
}

// askAll returns a round that asks each branch still present.
func (q *Question) askAll(purpose string, ask func(b int) *wire.Ask) *Round {
	round := &Round{Purpose: purpose, Asks: make([]*wire.Ask, len(q.branches))}
	for i := range q.branches {
		if !q.branches[i].Absent {
			round.Asks[i] = ask(i)
		}
	}
	return round
}

// ErrRepinned means that a branch answered from another snapshot than in an earlier round.
var ErrRepinned = errors.New("the branch answered from another snapshot")

// Receive takes one page of branch b's reply. After an error the caller must Lose the branch.
func (q *Question) Receive(b int, reply *wire.Reply) error {
	br, tell, snapshot := &q.branches[b], reply.GetTell(), SnapshotOf(reply)
	if br.ask == nil || tell == nil || !(tell.Total >= 0 && tell.Total <= math.MaxFloat32) {
		return errMalformed
	}
	if br.pinned && snapshot != br.report.Snapshot {
		return ErrRepinned
	}
	if tell.More && !br.ask.Paged {
		return errMalformed
	}
	earlier := br.report
	if err := q.plan.receive(b, tell); err != nil {
		br.report = earlier
		return err
	}
	if br.report != earlier {
		br.pinned, br.report.Snapshot, br.report.Total = true, snapshot, float64(tell.Total)
	}
	if !tell.More {
		br.ask = nil
	}
	return nil
}

// Lose gives up on branch b for the rest of the question. What it has already
// said still bounds it.
func (q *Question) Lose(b int) {
	br := &q.branches[b]
	if br.ask.GetList() != nil {
		q.list.abandon(b)
	}
	br.ask, br.Absent = nil, true
}

// Paused returns nil if the next page of branch b is wanted now. Otherwise the
// caller waits for the channel to close, and asks again.
func (q *Question) Paused(b int) <-chan struct{} {
	if q.list == nil {
		return nil
	}
	return q.list.paused(b)
}

// Standing returns the state of the proof as of the last call of Next.
func (q *Question) Standing() Standing { return q.standing }

// present counts the branches that are still answering.
func (q *Question) present() (n int) {
	for i := range q.branches {
		if !q.branches[i].Absent {
			n++
		}
	}
	return n
}

// readLeaders decodes the leaders in a reply.
func (q *Question) readLeaders(most uint32, wholeKeys bool, told *wire.Leaders) ([]entry, error) {
	if told == nil || told.Rest > item.MaxValue || len(told.Entries.GetValues()) > int(most) {
		return nil, errMalformed
	}
	return readEntries(told.Entries, q.secret, wholeKeys)
}
