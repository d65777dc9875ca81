package fleet

// The authority's disk can go back in time, and then nothing on it shows what was lost. So each
// branch keeps the latest stamp of the authority, sealed so that it cannot make one up. It shows
// that stamp in every dial, and in any reply if the coordinator has not seen it.
//
// This file only carries stamps. The ledger decides what they prove, and a stamp is replaced only
// once the ledger knows it, so evidence against the authority is never overwritten.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/uptime"
	"github.com/fernway/treetop/internal/transport/pki"
)

// publishPatience bounds how long a confirmation waits for branches, so that none can hold it up.
const publishPatience = 3 * time.Second

// A shownStamp is what a branch keeps.
type shownStamp struct {
	// stamp is empty if the branch has none, or if no coordinator has sealed it.
	stamp string
	// tag is as in refusal.go, or 0.
	tag uint64
	by  pki.Sealer
	// id is 0 until the branch has said what it keeps.
	id uint32
}

// is reports whether it is the given stamp, under a seal that no thief can have made.
func (s shownStamp) is(stamp []byte) bool { return s.stamp == string(stamp) && !s.by.Stolen }

// seals remembers the last seal that was made and the last that was opened, since all branches
// usually have the same.
type seals struct {
	mu sync.Mutex
	// authority is the one under which both were valid.
	authority string
	made      []byte
	madeOf    string
	opened    shownStamp
	openedOf  string
}

// under forgets the seals after a rotation. The caller holds mu.
func (s *seals) under(authority string) {
	if s.authority != authority {
		s.authority, s.madeOf, s.openedOf = authority, "", ""
	}
}

func (f *Fleet) seal(stamp []byte) []byte {
	f.seals.mu.Lock()
	defer f.seals.mu.Unlock()
	f.seals.under(f.config.Identity.Authority())
	if f.seals.madeOf != string(stamp) {
		f.seals.made, f.seals.madeOf = f.config.Identity.Seal(stamp), string(stamp)
	}
	return f.seals.made
}

func (f *Fleet) unseal(sealed []byte) shownStamp {
	shown := shownStamp{id: wire.StampID(sealed)}
	if len(sealed) == 0 || len(sealed) > wire.MaxStampBytes {
		return shown
	}
	f.seals.mu.Lock()
	defer f.seals.mu.Unlock()
	f.seals.under(f.config.Identity.Authority())
	if f.seals.openedOf == string(sealed) {
		return f.seals.opened
	}
	if stamp, by, ok := f.config.Identity.Unseal(sealed); ok {
		shown.by = by
		shown.stamp, shown.tag = cutTag(stamp)
		f.seals.opened, f.seals.openedOf = shown, string(sealed)
	}
	return shown
}

// replacement holds a stamp against the ledger. It returns the ledger's own if that should take
// its place, and otherwise nil.
func (f *Fleet) replacement(shown shownStamp, holder string) []byte {
	ours, current := f.ledger.Stamp()
	if current && shown.is(ours) {
		return nil
	}
	if shown.stamp != "" {
		known := f.ledger.Witness([]byte(shown.stamp), shown.by.Authority, shown.by.Stolen, holder)
		if shown.tag != 0 && !shown.by.Stolen {
			f.shownTags.Store(shown.tag, true)
		}
		if !known {
			return nil
		}
		// The ledger may have caught up with the branch's stamp only just now.
		ours, current = f.ledger.Stamp()
	}
	// A store that may be old or a stray leaves no stamp yet, since that would veto the true one.
	if !current || shown.is(ours) || f.AwaitsWitnesses() {
		return nil
	}
	return ours
}

// hearDial takes the stamp in a dial, and returns any seal that should replace it.
func (f *Fleet) hearDial(sealed []byte, from string) (newer []byte) {
	shown, holder := f.unseal(sealed), "a branch at "+from
	if shown.stamp == "" {
		return nil
	}
	f.mu.Lock()
	early := f.earlyStamps != nil
	if early {
		f.earlyStamps[shown] = holder
	}
	f.mu.Unlock()
	if early {
		return nil
	}
	if ours := f.replacement(shown, holder); ours != nil {
		return f.seal(ours)
	}
	return nil
}

// hearEarlyDials shows the ledger, which is now loaded, the stamps that came before it was.
func (f *Fleet) hearEarlyDials() {
	f.mu.Lock()
	early := f.earlyStamps
	f.earlyStamps = nil
	f.mu.Unlock()
	for shown, holder := range early {
		f.replacement(shown, holder)
	}
}

// hearStamp holds the stamp in a standing, if there is one, against the ledger. The caller holds
// the branch's mu, as for the other methods of a session here.
func (s *session) hearStamp(standing *wire.Standing) {
	if standing != nil && standing.Stamp != nil {
		before := s.stamp
		s.stamp = s.branch.fleet.unseal(standing.Stamp)
		s.dueStamp()
		if ours, _ := s.branch.fleet.ledger.Stamp(); s.receipts.kept && s.stamp != before && !s.stamp.is(ours) {
			s.receipts.unseen = true
			signal(s.wake)
		}
	}
}

// dueStamp returns the ledger's stamp if the branch should get it, and otherwise nil.
func (s *session) dueStamp() []byte {
	if s.stamp.id == 0 {
		return nil
	}
	due := s.branch.fleet.replacement(s.stamp, "the branch "+s.branch.name)
	if due != nil && s.branch.fleet.ledger.Revoked(s.serial) {
		return nil // its refusal will bring one that says so
	}
	return due
}

// tellStamp adds to a request which stamp the branch is known to keep, and any that replaces it.
// Each change of the settings is stamped, so those go with a stamp, and with the hello.
func (s *session) tellStamp(request *wire.Request) *wire.Request {
	request.KnownStamp = s.stamp.id
	if ours := s.dueStamp(); ours != nil {
		request.Stamp = s.branch.fleet.seal(ours)
	}
	if request.Stamp != nil || request.GetHello() != nil {
		if settings := s.branch.fleet.ledger.Settings(); settings.Version != 0 {
			request.Settings, _ = json.Marshal(settings) // strings cannot fail
		}
	}
	return request
}

// Publish leaves the ledger's stamp in the note and with the branches that are connected, and reports whether any
// branch has saved it. Call it before confirming a change, and after Enforce.
func (f *Fleet) Publish(ctx context.Context) (witnessed bool) {
	ctx, cancel := context.WithTimeout(ctx, publishPatience)
	defer cancel()
	var noting sync.WaitGroup
	defer noting.Wait()
	noting.Go(func() { f.KeepNote(ctx) })
	f.mu.Lock()
	waiting := slices.Clone(f.all)
	f.mu.Unlock()
	for {
		waiting = slices.DeleteFunc(waiting, func(b *branch) bool {
			holds, awaited := b.offerStamp()
			witnessed = witnessed || holds
			return !awaited
		})
		if len(waiting) == 0 || !uptime.Sleep(ctx, rollEvery) {
			return witnessed
		}
	}
}

// offerStamp has the branch polled unless it holds the ledger's stamp. awaited means that its
// reply is worth waiting for.
func (b *branch) offerStamp() (holds, awaited bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	ours, current := b.fleet.ledger.Stamp()
	for _, s := range b.sessions {
		holds = holds || current && s.stamp.is(ours)
		if s.dueStamp() != nil || !s.receipts.failing && s.dueReceipts() != nil && s.mayReplaceReceipts() {
			if offer := fmt.Sprint(ours, b.fleet.receipts.changes.Load()); s.offered != offer {
				s.offered = offer
				signal(s.wake)
			}
			_, silent := s.conn.Pulse()
			awaited = awaited || !silent
		}
	}
	return holds, awaited || len(b.greeting) > 0
}
