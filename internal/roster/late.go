package roster

// A coordinator can go on talking to a machine whose revocation has been confirmed: it may be cut off from etcd, or have an old disk.
// Once a stamp points to that revocation, it takes nothing more from the machine. What it has read before then is void once it has the revocation itself.

import (
	"context"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// MayBeRevoked reports whether a certificate is revoked, or a stamp names it among its newest revocations. It must not hold for
// those that no stamp names: their branches would raise no marks, so a disk that was lost meanwhile would go unnoticed.
func (l *Ledger) MayBeRevoked(serial string) bool {
	id := digest([]byte(serial))
	l.mu.RLock()
	defer l.mu.RUnlock()
	for s := range l.doubts {
		if !s.Stolen && slices.Contains(s.Newest[:], id) {
			return true
		}
	}
	return l.revoked[id]
}

// A revocation that arrives within promptly voids nothing. A busy branch is always heard while etcd stores one, and would be left without bounds.
const promptly = 2 * time.Second

// beforeStart stands in heldMark.raised for the certificates that the last process heard, which are not known.
const beforeStart = ""

// recallRaised notes when the last process may have heard each branch. Memory must hold only the coordinator's own store.
func (l *Ledger) recallRaised() {
	l.eachMark(func(_ string, held *heldMark) {
		held.raised[beforeStart] = time.Unix(held.mark.Seen+1, 0)
	})
}

// voidLateReports is given the revocations in the shared store, before memory has them.
// It voids the reports of a machine that has shown this coordinator anything new since it was revoked.
func (l *Ledger) voidLateReports(ctx context.Context, stored map[string]client.Revocation) {
	news, earliest := map[string]time.Time{}, map[string]time.Time{}
	l.mu.RLock()
	for serial, r := range stored {
		if _, known := l.all.Revocations[serial]; !known && time.Since(r.At) > promptly {
			news[serial] = r.At
			if at, ok := earliest[r.Branch]; !ok || r.At.Before(at) {
				earliest[r.Branch] = r.At
			}
		}
	}
	l.mu.RUnlock()
	if len(news) == 0 {
		return
	}
	l.voidReports(ctx, func(branch, serial string, raised time.Time) bool {
		at, revoked := news[serial]
		if serial == beforeStart {
			at, revoked = earliest[branch]
		}
		return revoked && raised.After(at)
	})
}

// voidLostReports is for an outdated ledger that has just read its store. That has lost the revocations which
// the stamps name, and with them their times. So it voids the reports of any such machine that this process has heard.
func (l *Ledger) voidLostReports(ctx context.Context, shown []Evidence) {
	lost := map[uint64]bool{}
	l.mu.RLock()
	for _, s := range shown {
		for _, id := range s.Newest {
			lost[id] = lost[id] || !s.Stolen && !l.revoked[id]
		}
	}
	l.mu.RUnlock()
	l.voidReports(ctx, func(_, serial string, _ time.Time) bool { return lost[digest([]byte(serial))] })
}

// voidReports gives each mark that was raised too late a new generation, which forgives nothing, and from which alone the branch's reports hold.
func (l *Ledger) voidReports(ctx context.Context, isLate func(branch, serial string, raised time.Time) bool) {
	late := map[string][]string{}
	l.eachMark(func(branch string, held *heldMark) {
		for serial, raised := range held.raised {
			if isLate(branch, serial, raised) {
				late[branch] = append(late[branch], serial)
			}
		}
	})
	for branch, serials := range late {
		// A loss that has been accepted meanwhile forgives only a lower generation. If this read fails, it must be accepted again.
		_ = l.learnAll(ctx, shardKey(branch), largeMarkKey+branch)
		l.withMark(branch, func(held *heldMark) {
			held.mark.Generation++
			held.mark.Since, held.unsaved = held.mark.Generation, sharedBit|copyBit
			for _, serial := range serials {
				delete(held.raised, serial)
			}
		})
		l.nudge()
		go l.log.Warn("a branch was heard here after its certificate was revoked, so its reports are dropped", "branch", branch)
	}
}
