package roster

// A coordinator can go on talking to a machine whose revocation has been confirmed: it may be cut off from etcd, or have an old disk.
// Once a stamp points to that revocation, it takes nothing more from the machine. What it has read before then is void once it has the revocation itself.

import (
	"context"
	"maps"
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

// beforeStart stands in heldMark.raised for the certificates that the last process heard, which an earlier build did not note.
const beforeStart = ""

// recallRaised notes when the last process may have heard each branch. Memory must hold only the coordinator's own store.
func (l *Ledger) recallRaised() {
	heard := l.Heard()
	l.eachMark(func(branch string, held *heldMark) {
		for _, serial := range append(heard[branch], beforeStart) {
			held.raised[serial] = time.Unix(held.mark.Seen+1, 0)
		}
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
	late := Heard{}
	l.eachMark(func(branch string, held *heldMark) {
		for serial, raised := range held.raised {
			at, revoked := news[serial]
			if serial == beforeStart {
				at, revoked = earliest[branch]
			}
			if revoked && raised.After(at) {
				late[branch] = append(late[branch], serial)
			}
		}
	})
	l.voidReports(ctx, late)
}

// findLosses reads the shared store, and voids reports for the revocations that it has lost. It must precede whatever ends a doubt by other means.
func (l *Ledger) findLosses(ctx context.Context) error {
	shown := l.Doubts()
	err := l.load(ctx, l.shared)
	if err == nil {
		l.voidLostReports(ctx, shown)
	}
	return err
}

// voidLostReports is for an outdated ledger that has just read its store. That has lost the revocations which the stamps name, and
// with them their times. So it voids the reports of any such machine that was heard here. If it may have lost others, that can be any machine.
func (l *Ledger) voidLostReports(ctx context.Context, shown []Evidence) {
	l.voiding.Lock()
	defer l.voiding.Unlock()
	lost, all := map[uint64]bool{}, false
	l.mu.Lock()
	for _, s := range shown {
		if _, stands := l.doubts[s]; !stands || s.Stolen {
			continue
		}
		named := int64(0)
		for _, id := range s.Newest {
			if id != 0 && !l.revoked[id] {
				lost[id] = true
				named++
			}
		}
		// Revocations that were made on the old disk can make up the number, but a disk loses the newest first.
		if s.Revocations-named > l.stamp.Revocations || s.Revocations > int64(len(s.Newest)) && lost[s.Newest[len(s.Newest)-1]] {
			all = !l.lacksUnnamed.Swap(true) || all
		}
	}
	l.mu.Unlock()
	if all || len(lost) > 0 {
		l.voidReports(ctx, l.heardWhere(func(id uint64) bool { return lost[id] || all && !l.revoked[id] }))
	}
}

// LacksUnnamed reports whether the ledger is outdated, and its store may have lost a revocation that no stamp names. Replies then raise marks, but must not be counted.
func (l *Ledger) LacksUnnamed() bool { return l.lacksUnnamed.Load() }

// voidReports voids all that the branches of some machines have reported so far. It forgets those machines until they are heard again.
func (l *Ledger) voidReports(ctx context.Context, late Heard) {
	if len(late) == 0 {
		return
	}
	// The new generation must be above that of any report, and a loss that was accepted elsewhere may have raised those.
	var keys []string
	for branch := range late {
		keys = append(keys, shardKey(branch), largeMarkKey+branch)
	}
	slices.Sort(keys)
	_ = l.learnAll(ctx, slices.Compact(keys)...)
	for branch, serials := range late {
		l.withMark(branch, func(held *heldMark) { held.mark, held.unsaved = held.mark.voided(), sharedBit|copyBit })
		l.mu.Lock()
		l.heard[branch] = slices.DeleteFunc(l.heard[branch], func(serial string) bool { return slices.Contains(serials, serial) })
		l.heardChanges++
		l.mu.Unlock()
		l.withMark(branch, func(held *heldMark) {
			for _, serial := range serials {
				delete(held.raised, serial)
			}
		})
	}
	l.nudge()
	go l.log.Warn("some branches may have been heard here after their certificates were revoked, so their reports are dropped", "branches", SomeNames(slices.Sorted(maps.Keys(late))))
}
