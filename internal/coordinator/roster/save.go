package roster

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
)

// marksTxnKey is to the marks what the head is to the state. Its first eight bytes are drawn by each
// transaction that writes a still record, and the other eight by each that writes any mark.
const marksTxnKey = packedKey + "txn"

// maxSharedPut bounds one write of marks to etcd. A member keeps its last 5,000 writes in memory,
// whatever is compacted, and takes up to twice their size: 1.6 GB. The marks of 3,000 fed branches fit in one.
const maxSharedPut = 160_000

// callsPerTurn covers the read and the write that follow a ticket, with one to spare.
const callsPerTurn = 3

var marksPrefixes = []string{packedKey, v1MarksKey}

func stillTxn(marksTxn []byte) []byte { return marksTxn[:min(len(marksTxn), 8)] }

// Save returns nil once the store has every mark as it was at the call, but for the raises of revoked certificates.
func (l *Ledger) Save(ctx context.Context) error {
	done, changes := make(chan error, 1), l.marks.changes.Load()
	// The write goes on if ctx ends, since others may be sharing it.
	go func() {
		_, err := l.flush(ctx, changes)
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// flush writes the marks unless they are saved as of some value of marks.changes, so callers that wait together share one write.
// It returns how long to rest before the next.
func (l *Ledger) flush(ctx context.Context, changes uint64) (rest time.Duration, err error) {
	err = l.inTurn(ctx, func() (err error) {
		if l.saved.Load() >= changes {
			if l.saved.Load() == l.marks.changes.Load() {
				return l.writes.note(nil)
			}
			return nil
		}
		rest, err = l.writeMarks(context.WithoutCancel(ctx))
		if l.writes.note(err) != nil {
			signal(l.saveDue)
			return err
		}
		return l.view.Load().outdated
	})
	return rest, err
}

// writeMarks stores the marks, on the condition that the store still has the revocations that they
// were checked against, and the marks that they were merged with. If not, it reads those and tries again.
// It also ends if the winner has stored all that the first try had. queue.go sees to it that nobody loses each time.
// An outdated store may lack revocations, so it is only given back the marks that it once had. The caller has the turn.
func (l *Ledger) writeMarks(ctx context.Context) (rest time.Duration, err error) {
	var first *attempt
	var ticket string
	defer func() {
		if err == nil {
			l.leaveQueue(ctx, ticket)
		}
	}()
	yields := ctx.Value(unawaited{}) != nil && time.Since(l.wroteMarks) < yieldFor
	contested := l.outpaced || l.queue.holdsBack(ticket)
	if yields && contested {
		return 0, l.sync(ctx)
	}
	// Without a ticket of its own, it could wait for ever behind others that take turns.
	if contested {
		ticket, err = l.joinQueue(ctx, callsPerTurn*l.writeTook)
		if err == nil && l.outpaced {
			err = l.sync(ctx)
		}
		if err != nil {
			return 0, err
		}
	}
	for losses := 1; ; losses++ {
		if ticket != "" {
			if err := l.awaitQueue(ctx, ticket); err != nil {
				return 0, err
			}
		}
		changes, outdated := l.marks.changes.Load(), l.view.Load().outdated != nil
		packed, count := l.marks.pack(l.saved.Load(), outdated)
		size, applied, err := l.putMarks(ctx, packed, ticket)
		if err != nil {
			return 0, err
		} else if applied {
			delete(l.queue, ticket)
			ticket = ""
			l.wroteMarks = time.Now()
			if !outdated {
				l.marks.noteStored(changes)
				l.saved.Store(changes)
			}
			return max(min(time.Duration(count)*restPerMark, maxRest), time.Duration(size)*restPerByte), nil
		}
		if first == nil && !outdated {
			first = l.marks.lastAttempt(changes)
		}
		if ticket == "" && (losses >= lossesBeforeTicket || l.outpaced) {
			if yields {
				return 0, l.sync(ctx)
			}
			ticket, err = l.joinQueue(ctx, callsPerTurn*l.writeTook)
			if err != nil {
				return 0, err
			}
		}
		if err := l.sync(ctx); err != nil {
			return 0, err
		}
		if first != nil && l.view.Load().outdated == nil && first.isIn(l.storedMarks) {
			l.wroteMarks = time.Now()
			l.marks.noteOvertaken(first.changes)
			l.saved.Store(first.changes)
			return min(time.Duration(count)*restPerMark, maxRest), nil
		}
	}
}

// putMarks writes those of some records that the store lacks, and returns their size. It deletes a ticket with them, if there is one.
// The caller has the turn.
func (l *Ledger) putMarks(ctx context.Context, packed records, ticket string) (size int, applied bool, err error) {
	groups := writeOrder(packed, l.storedMarks)
	if !l.stored.IsV1() {
		for key := range fleetstate.Under(l.storedMarks, v1MarksKey) {
			groups = append(groups, []string{key}) // packed has no value for it, so it is deleted
		}
	}
	if ticket != "" {
		groups = append(groups, []string{ticket})
	}
	maxBytes := fleetstate.MaxPutBytes
	if l.copy != nil {
		maxBytes = maxSharedPut
	}
	for _, put := range fleetstate.BatchGroups(packed, groups, maxBytes) {
		txn, last := fleetstate.Txn{If: l.stored.Condition(), Put: put}, l.storedMarks[marksTxnKey]
		still := slices.Clip(stillTxn(last))
		if len(still) == 0 || len(fleetstate.Under(put, stillKey, v1MarksKey)) > 0 {
			still = binary.LittleEndian.AppendUint64(nil, rand.Uint64())
		}
		txn.If[marksTxnKey], put[marksTxnKey] = last, binary.LittleEndian.AppendUint64(still, rand.Uint64())
		began := time.Now()
		applied, err = l.store.Commit(ctx, txn)
		l.writeTook = time.Since(began)
		l.outpaced = l.outpaced || !applied && err == nil && l.writeTook >= slowWrite
		if !applied {
			return size, false, err
		}
		l.storedMarks, _ = fleetstate.Txn{Put: put}.Apply(l.storedMarks)
		for _, value := range put {
			size += len(value)
		}
	}
	return size, true, nil
}

// absorbMarks merges the marks among the records of a read. The caller has the turn.
func (l *Ledger) absorbMarks(found records) error {
	found = fleetstate.Under(found, marksPrefixes...)
	if err := l.marks.absorb(l.storedMarks, found); err != nil {
		return err
	}
	if err := l.marks.absorbV1(l.storedMarks, found); err != nil {
		return err
	}
	l.storedMarks = found
	l.absorbed.Add(1)
	return nil
}
