package roster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
)

const (
	// offersKey is followed by the name that offerPrefix gives a state, and the key of one of its records.
	// A coordinator whose view etcd lacks puts it there, so that a recovery at any coordinator can take it.
	offersKey = "offers/"
	// offerPatience is how long a recovery gives the other coordinators to reach an etcd that has just come back.
	offerPatience = 4 * time.Second
)

// ErrNothingToAccept means that the store needs no recovery.
var ErrNothingToAccept = errors.New("there is nothing to accept")

// offerCopy puts the view in a shared store that lacks it. If that fails, the next read tries again. The caller has the turn.
func (l *Ledger) offerCopy(ctx context.Context) {
	if l.copy == nil || len(l.stored.Vetoes) == 0 || !l.lacksView(l.stored) {
		return
	}
	ours := l.state().Records()
	prefix := offerPrefix(l.state().Stamp, ours)
	found, err := l.store.Read(ctx, prefix)
	if err != nil {
		return
	}
	lacking := records{}
	for key, value := range ours {
		if found[prefix+key] == nil {
			lacking[prefix+key] = value
		}
	}
	_ = putAll(ctx, l.store, lacking)
}

// offerPrefix names an offer by its stamp and a digest of its records. Offers are written and deleted
// in parts, by several coordinators at once, so only the digest shows that one is whole.
func offerPrefix(stamp fleetstate.Stamp, all records) string {
	return fmt.Sprintf("%s%x-%x/", offersKey, stamp.Bytes(), fleetstate.Digest(encodeFile(all)))
}

// wholeOffers returns the states of the offers that lack no record.
func wholeOffers(offers records) (states []*fleetstate.State) {
	for _, key := range slices.Sorted(maps.Keys(offers)) {
		prefix, isHead := strings.CutSuffix(key, fleetstate.HeadKey)
		if !isHead {
			continue
		}
		one := records{}
		for key, value := range fleetstate.Under(offers, prefix) {
			one[key[len(prefix):]] = value
		}
		if state, err := fleetstate.Decode(one, time.Now()); err == nil && offerPrefix(state.Stamp, one) == prefix {
			states = append(states, state)
		}
	}
	return states
}

// Recover puts an outdated store in force again, with all that it or any coordinator that has reached it has.
// It returns what is then in force, and what was written off. With dryRun it changes nothing.
// stolen names the certificate authorities that were declared stolen.
func (l *Ledger) Recover(ctx context.Context, stolen []string, dryRun bool) (report client.AcceptedRoster, err error) {
	if err := l.Refresh(ctx); err != nil {
		return report, err
	}
	if err := l.Outdated(); errors.Is(err, ErrMissedRotation) {
		return report, err
	}
	if v := l.view.Load(); l.copy != nil && v.outdated != nil {
		sleep(ctx, offerPatience-time.Since(v.outdatedSince))
	}
	err = l.inTurn(ctx, func() (err error) {
		for done := false; !done && err == nil; {
			report, done, err = l.tryRecovery(ctx, stolen, dryRun)
		}
		return err
	})
	if err == nil {
		l.awaitCopy(ctx)
	}
	return report, err
}

// tryRecovery reports false if another coordinator wrote first. The caller has the turn.
func (l *Ledger) tryRecovery(ctx context.Context, stolen []string, dryRun bool) (report client.AcceptedRoster, done bool, err error) {
	if err := l.sync(ctx); err != nil {
		return report, false, err
	}
	// The store gets back its marks before anyone can answer from it.
	if _, err := l.writeMarks(ctx); err != nil {
		return report, false, err
	} else if l.view.Load().outdated == nil {
		return report, false, fmt.Errorf("%w: the fleet's store has all that this coordinator and its branches have seen", ErrNothingToAccept)
	}
	offers, err := l.store.Read(ctx, offersKey)
	if err != nil {
		return report, false, err
	}
	recovery := l.vetoed(l.stored, l.shownSoFar()).Recover(append(wholeOffers(offers), l.state()), stolen, time.Now(), rand.Uint64)
	report, err = describe(recovery)
	if kept := l.lackingReceipt().Settings; kept.Version > recovery.Next.Settings.Version {
		recovery.Next.Settings, report.Settings = kept, &kept
	}
	if err != nil || dryRun {
		return report, true, err
	}
	if applied, err := l.replace(ctx, recovery.Next.TakeJoins(l.lackingReceipt(), rand.Uint64)); !applied {
		return report, false, err
	}
	if l.isCopy {
		if err := noteRole(ctx, l.store, ""); err != nil {
			return report, false, err
		}
		l.isCopy = false
	}
	defer l.dropOffers(ctx, offers)
	defer l.shownSoFar() // which forgets what is now known
	return report, true, l.adopt(l.stored)
}

// dropOffers may fail. Offers that stay do no harm, since the store descends from them.
func (l *Ledger) dropOffers(ctx context.Context, offers records) {
	deletions := records{}
	for key := range offers {
		deletions[key] = nil
	}
	_ = putAll(ctx, l.store, deletions)
}

func describe(r fleetstate.Recovery) (report client.AcceptedRoster, _ error) {
	kept, err := unpackRoster(r.Next.Roster)
	if err != nil {
		return report, err
	}
	report = client.AcceptedRoster{
		Version: kept.Version, Branches: len(kept.Entries), Revocations: len(r.Next.Revocations),
		FromCopy: r.FromCopy, WrittenOff: []string{}, EndedInvitations: append([]string{}, r.Ended...),
	}
	for _, loss := range r.Lost {
		report.WrittenOff = append(report.WrittenOff, fmt.Sprintf("%d or more roster changes, settings, revocations or joins: %v", loss.Changes, loss.Veto))
	}
	for _, stored := range r.Displaced {
		other, err := unpackRoster(stored)
		if err != nil {
			return report, err
		}
		change := kept.compare(other)
		report.WrittenOff = append(report.WrittenOff, fmt.Sprintf("another roster, of version %d (it adds: %s; changes: %s; removes: %s)",
			other.Version, SomeNames(change.Added), SomeNames(change.Changed), SomeNames(change.Removed)))
	}
	report.WrittenOff = slices.Compact(report.WrittenOff)
	return report, nil
}
