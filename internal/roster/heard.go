package roster

// Reports outlast the process that read them, and fleet.db can be replaced beside them. So the coordinator keeps, with its
// reports, which certificates they may have come from. late.go holds those against the revocations that it learns of afterwards.

import (
	"context"
	"slices"
)

// keptHolders is how many certificates are remembered for each branch.
const keptHolders = 8

// Heard has, for each branch, the serial numbers of the certificates whose holders have raised its mark here, oldest first.
type Heard map[string][]string

// RecallHeard gives the ledger what Heard last returned to an earlier process. Call it before Load.
func (l *Ledger) RecallHeard(heard Heard) {
	for branch, serials := range heard {
		for _, serial := range serials {
			l.noteHeard(branch, serial)
		}
	}
}

func (l *Ledger) noteHeard(branch, serial string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if serials := l.heard[branch]; !slices.Contains(serials, serial) {
		l.heard[branch] = append(serials[max(0, len(serials)+1-keptHolders):], serial)
		l.heardChanges++
	}
}

// HeardChanges rises whenever Heard may have changed.
func (l *Ledger) HeardChanges() int64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.heardChanges + l.stamp.Revocations
}

// Heard leaves out the certificates that are revoked, since their reports have been judged.
func (l *Ledger) Heard() Heard {
	return l.heardWhere(func(id uint64) bool { return !l.revoked[id] })
}

// heardWhere selects certificates by the digests of their serial numbers. The test runs under mu.
func (l *Ledger) heardWhere(test func(id uint64) bool) Heard {
	l.mu.RLock()
	defer l.mu.RUnlock()
	found := Heard{}
	for branch, serials := range l.heard {
		for _, serial := range serials {
			if test(digest([]byte(serial))) {
				found[branch] = append(found[branch], serial)
			}
		}
	}
	return found
}

// VoidRevoked is for a start on a fleet.db that may have been put in. It voids the reports of the machines whose revocations
// are in that file, and were not known to the last process. It reports whether there were any.
func (l *Ledger) VoidRevoked(ctx context.Context) bool {
	l.voidReports(ctx, l.revokedAtStart)
	return len(l.revokedAtStart) > 0
}
