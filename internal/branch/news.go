package branch

// What only the branch's disk knows goes with that disk. So a branch tells its coordinators what it owes, and
// knocks when it has learned something that should not wait for the next poll.

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/wire"
)

// A debtTeller gives one connection each of the branch's debts until the coordinator confirms it.
type debtTeller struct {
	mu sync.Mutex
	// confirmed is in the coordinator's mark, unless an acceptance after generation has taken it out.
	generation uint64
	confirmed  branchmark.Progress
	// offered is the last that was told, under the id offers.
	offered branchmark.Progress
	offers  uint64
}

// tell returns the debts for a snapshot's standing, or nil. The request has confirmed the id known.
func (t *debtTeller) tell(snap snapshot, known uint64) *wire.Owed {
	t.mu.Lock()
	defer t.mu.Unlock()
	if snap.accepted.Generation != t.generation {
		t.generation, t.confirmed, t.offered = snap.accepted.Generation, nil, nil
	}
	if known == t.offers {
		t.confirmed, t.offered = t.confirmed.Join(t.offered), nil
	}
	if t.confirmed.Covers(snap.debts) {
		return nil
	}
	untold, page, bytes := t.confirmed.Lacks(snap.debts), branchmark.Progress{}, 0
	for _, producer := range slices.Sorted(maps.Keys(untold)) {
		// A thief may have told the branch of a debt that no coordinator would believe.
		if !branchmark.IsBatch(producer, untold[producer]) {
			continue
		}
		bytes += branchmark.Progress{producer: 0}.Bytes()
		if bytes > wire.MaxOwedBytes {
			break
		}
		page[producer] = untold[producer]
	}
	if !maps.Equal(page, t.offered) {
		t.offered = page
		t.offers++
	}
	return &wire.Owed{Id: t.offers, Progress: page}
}

// hasTold reports whether the coordinator has confirmed all of a snapshot's debts.
func (t *debtTeller) hasTold(snap snapshot) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(snap.debts) == 0 || t.generation == snap.accepted.Generation && t.confirmed.Covers(snap.debts)
}

// A knocker asks every connected coordinator for a poll.
type knocker struct {
	// anonymous is set by the process's first batch without a producer.
	anonymous atomic.Bool
	// knocks has a func() for each *session.
	knocks sync.Map
}

// SetKnock implements link.Knocker.
func (s *session) SetKnock(knock func()) { s.node.knocker.knocks.Store(s, knock) }

func (k *knocker) forget(s *session) { k.knocks.Delete(s) }

func (k *knocker) knock() {
	for _, knock := range k.knocks.Range {
		knock.(func())()
	}
}

// A stopping branch knocks every partingKnocks, for at most partingPatience. That is two polls on the farthest links.
const partingKnocks, partingPatience = 50 * time.Millisecond, 2 * time.Second

// showLastBatch waits until a connected coordinator has seen every batch and every debt, since disks are replaced while their branches are stopped.
func (n *Node) showLastBatch() {
	snap := n.losses.pin(store.Heard{})
	defer snap.Close()
	for deadline := time.Now().Add(partingPatience); time.Now().Before(deadline); time.Sleep(partingKnocks) {
		connected := false
		for s := range n.knocker.knocks.Range {
			if s := s.(*session); s.known.Load() >= snap.Seq() && s.debts.hasTold(snap) {
				return
			}
			connected = true
		}
		if !connected {
			return
		}
		n.knocker.knock()
	}
}

// dateLastBatch waits until a request has confirmed the time of the last batch, if a boot would otherwise cost windows.
// That request must come up to two seconds after the batch. See docs/reference/time.md.
func (n *Node) dateLastBatch() {
	deadline := time.Now().Add(2*time.Second + partingPatience)
	for n.sessions.Load() > 0 && n.store.AwaitsAgreement() && time.Now().Before(deadline) {
		n.knocker.knock()
		time.Sleep(partingKnocks)
	}
}

// isNews reports whether the outcome of a batch shows a loss, or a producer that no mark may name yet.
// A disk that comes back old waits only for the producers that it or a mark knows.
func (n *Node) isNews(producer string, number uint64, applied store.Receipt, err error) bool {
	switch {
	case err != nil:
		numbered := errors.As(err, new(*store.SkipError)) || errors.As(err, new(*store.TakenError))
		return (numbered || errors.Is(err, store.ErrDisk)) && n.store.Health().Behind
	case producer == "":
		return !n.knocker.anonymous.Swap(true)
	}
	return number == 1 && !applied.Duplicate
}
