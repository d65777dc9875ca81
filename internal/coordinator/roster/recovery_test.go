package roster

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
)

// show has a branch bring the stamp of one ledger to another.
func show(to, from *Ledger) (known bool) {
	stamp, _ := from.Stamp()
	return to.Witness(stamp, "first", false, "a branch")
}

func accept(t *testing.T, l *Ledger, stolen ...string) client.AcceptedRoster {
	t.Helper()
	planned, err := l.Recover(t.Context(), stolen, true)
	check(t, err)
	if l.Outdated() == nil {
		t.Error("a dry run has ended the refusal")
	}
	done, err := l.Recover(t.Context(), stolen, false)
	check(t, errors.Join(err, l.Outdated()))
	if !reflect.DeepEqual(planned, done) {
		t.Errorf("it planned %+v, and did %+v", planned, done)
	}
	return done
}

// live returns a lone ledger that has gone on from a store. A story has rosters, and serial numbers after an exclamation mark.
func live(t *testing.T, from *memoryStore, story string) *Ledger {
	l := from.clone().ledger()
	check(t, l.Load(t.Context()))
	for _, step := range strings.Fields(story) {
		if serial, ok := strings.CutPrefix(step, "!"); ok {
			revoke(t, l, serial)
		} else {
			setRosters(t, l, step)
		}
	}
	return l
}

func TestAStoreKnowsOnlyTheStampsOfItsOwnPast(t *testing.T) {
	for _, c := range []struct {
		shared, theirs, ours string
		known                bool
	}{
		{"a b", "", "", true},
		{"a !1", "", "!2 b", true},
		{"", "a", "a", false},
		{"", "z", "a b", false},
		{"a", "b", "", false},
		{"a", "b", "b", false},
		{"a", "b", "c d", false},
		{"a b", "a", "", false},
		{"a", "!1", "", false},
		{"a", "!1", "!2 !3 b", false},
	} {
		shared := live(t, newMemoryStore(), c.shared).store.(*memoryStore)
		theirs, l := live(t, shared, c.theirs), live(t, shared, c.ours)
		if known := show(l, theirs); known != c.known || known != (l.Outdated() == nil) {
			t.Fatalf("%+v: known=%t, and %v", c, known, l.Outdated())
		} else if known {
			if _, err := l.Recover(t.Context(), nil, false); !errors.Is(err, ErrNothingToAccept) {
				t.Errorf("%+v: a recovery gave %v", c, err)
			}
			continue
		}
		if _, err := l.SetRoster(t.Context(), rosterOf(t, "e"), anyEdit); !errors.Is(err, ErrOutdated) {
			t.Errorf("%+v: an edit gave %v", c, err)
		}
		l = live(t, l.store.(*memoryStore), "")
		if _, current := l.Stamp(); current {
			t.Errorf("%+v: a restart has forgotten the veto", c)
		}
		before := l.Roster().Version
		if got := accept(t, l); len(got.WrittenOff) != 1 || got.Version <= max(before, theirs.Roster().Version) || !show(l, theirs) {
			t.Errorf("%+v: the recovery gave %+v", c, got)
		}
		revoke(t, theirs, "later")
		if show(l, theirs) {
			t.Errorf("%+v: a change that nobody had shown is written off too", c)
		}
	}
}

func TestAStampIsKnownHoweverManyChangesHaveFollowed(t *testing.T) {
	t.Parallel()
	start := live(t, newMemoryStore(), "a").store.(*memoryStore)
	l := live(t, start, strings.Repeat("b c ", 600))
	l = live(t, l.store.(*memoryStore), "d")
	if !show(l, live(t, start, "")) || show(l, live(t, start, "b")) {
		t.Error("it does not tell its first stamp from that of a lost change")
	}
}

func TestARecoveryLosesNothingThatAnyCopyHas(t *testing.T) {
	for _, fault := range []string{"empty", "old", "begun again with a file"} {
		synctest.Test(t, func(t *testing.T) {
			near, far, way := nearAndFar(t)
			etcd := way.etcd.(*memoryStore)
			old := etcd.clone()
			revoke(t, far, "a1")
			setRosters(t, near, "b1 b2")
			tomorrow := time.Now().Add(24 * time.Hour)
			check(t, errors.Join(near.Invite(t.Context(), "b2", []byte("2"), tomorrow), near.Redeem(t.Context(), "b2", []byte("2"), "c2")))
			check(t, near.Invite(t.Context(), "b3", []byte("3"), tomorrow))
			revoke(t, near, "a2")
			wantAnswer(t, "at first", ask(t, near, "p", 7), "exact")
			near.writeCopy(t.Context())

			etcd.records = nil
			if fault == "old" {
				etcd.records = old.records
			} else if fault != "empty" {
				setRosters(t, started(t, newMemoryStore(), etcd), "b1")
			}
			near = started(t, near.copy.store, etcd)
			// The veto is in etcd, so it also stops a coordinator that knows of nothing.
			for _, l := range []*Ledger{near, far, started(t, newMemoryStore(), etcd)} {
				wantAnswer(t, "when etcd is "+fault, ask(t, l, "p", 1), "refused")
				_ = l.Save(t.Context()) // as Run does
			}
			got := accept(t, far)
			if !got.FromCopy || got.Branches != 2 || got.Version != 2 || got.Revocations != 2 || !slices.Equal(got.EndedInvitations, []string{"b3"}) ||
				len(got.WrittenOff) > 0 != (fault == "begun again with a file") {
				t.Errorf("etcd is %s: the recovery gave %+v", fault, got)
			}
			for _, l := range []*Ledger{started(t, newMemoryStore(), etcd), near, far} {
				wantAnswer(t, "after the recovery", ask(t, l, "p", 1), "exact")
				if l.Invitation("b2").Serial != "c2" || l.Mark("b1").Progress["p"] != 7 || l.Redeem(t.Context(), "b3", []byte("3"), "c3") == nil {
					t.Errorf("etcd is %s: there are %+v and %+v", fault, l.Invitations(), l.Mark("b1"))
				}
			}
			if left := fleetstate.Under(etcd.records, offersKey); len(left) > 0 {
				t.Errorf("%d records of offers are left", len(left))
			}
		})
	}
}

func TestACopyThatMissedTheRecoveryBringsBackItsRevocationsAndSetsItsRosterAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far, way := nearAndFar(t)
		setRosters(t, near, "b1 b2")
		revoke(t, near, "ab")
		way.etcd.(*memoryStore).records = nil
		show(far, near)
		if got := accept(t, far); len(got.WrittenOff) != 1 || !strings.HasPrefix(got.WrittenOff[0], "2 or more") || got.Version != 3 {
			t.Errorf("the recovery gave %+v", got)
		}
		var aside *Roster
		back := NewLedger(way.etcd, quiet)
		back.KeepCopy(near.copy.store, func(r *Roster) { aside = r })
		check(t, back.Load(t.Context()))
		for _, l := range []*Ledger{back, far} {
			if ask(t, l, "p", 1) != "exact" || !l.Revoked("ab") || l.Roster().Version != 3 || aside == nil || len(aside.Entries) != 2 {
				t.Errorf("there are %v, roster %d and %v, and %v is set aside", l.Revocations(), l.Roster().Version, l.Outdated(), aside)
			}
		}
	})
}

func TestAnOutdatedStoreTakesARevocationButNoNewMark(t *testing.T) {
	start := live(t, newMemoryStore(), "b1").store.(*memoryStore)
	l := live(t, start, "")
	show(l, live(t, start, "!thief"))
	check(t, l.startRead().wait(t.Context()))
	l.RaiseBy("b1", "thief", branchmark.Mark{Progress: branchmark.Progress{"p": 1}})
	l.RaiseBy("b2", "honest", branchmark.Mark{Progress: branchmark.Progress{"p": 1}})
	unsaved := l.Save(t.Context())
	if _, err := l.Revoke(t.Context(), client.Revocation{Serial: "thief"}); !errors.Is(unsaved, ErrOutdated) || !errors.Is(err, ErrOutdated) || !l.Revoked("thief") {
		t.Fatalf("saving gave %v, and the revocation %v", unsaved, err)
	}
	accept(t, l)
	save(t, l)
	l = live(t, l.store.(*memoryStore), "")
	if !l.Revoked("thief") || len(l.Mark("b1").Progress) > 0 || len(l.Mark("b2").Progress) == 0 {
		t.Errorf("the store has %v and %+v", l.Revocations(), l.Marks())
	}
}

func TestALostJoinOrWithdrawalOpensNoInvitationAgain(t *testing.T) {
	tomorrow := time.Now().Add(24 * time.Hour)
	for name, closeIt := range map[string]func(*Ledger) error{
		"join":       func(l *Ledger) error { return l.Redeem(t.Context(), "b1", []byte("leaked"), "shop") },
		"withdrawal": func(l *Ledger) error { return l.Invite(t.Context(), "b1", []byte("other"), tomorrow) },
	} {
		first := live(t, newMemoryStore(), "b1")
		check(t, first.Invite(t.Context(), "b1", []byte("leaked"), tomorrow))
		l := live(t, first.store.(*memoryStore), "")
		check(t, closeIt(first))
		show(l, first)
		before := l.Redeem(t.Context(), "b1", []byte("leaked"), "thief")
		accept(t, l)
		if after := l.Redeem(t.Context(), "b1", []byte("leaked"), "thief"); !errors.Is(before, ErrOutdated) || !errors.Is(after, fleetstate.ErrInvitationExpired) {
			t.Errorf("after a lost %s, joining gave %v and then %v", name, before, after)
		}
		check(t, errors.Join(l.Invite(t.Context(), "b1", []byte("new"), tomorrow), l.Redeem(t.Context(), "b1", []byte("new"), "shop")))
	}
}

func forge(l *Ledger, n uint64, authority string, stolen bool) {
	l.Witness(fleetstate.Stamp{Era: 2 + n, Number: n + 1, Version: math.MaxInt64}.Bytes(), authority, stolen, "a branch")
}

func TestOneRecoveryEndsAllThatAThiefsStampsCanDo(t *testing.T) {
	l := live(t, newMemoryStore(), "a")
	forge(l, 5000, "first", false) // before the rotation
	for n := range uint64(1000) {
		forge(l, n, "first", true)
	}
	if got := accept(t, l, "first", "second"); got.Version > 2 || len(got.WrittenOff) > fleetstate.MaxVetoes {
		t.Errorf("the recovery gave %+v", got)
	}
	for _, l := range []*Ledger{l, live(t, l.store.(*memoryStore), "")} {
		forge(l, 9000, "first", true)
		forge(l, 9000, "second", true)
		check(t, l.Outdated())
	}
	forge(l, 9000, "third", true)
	if l.Outdated() == nil {
		t.Error("the stamps from before a later theft are ignored")
	}
}

func TestARecoveryThatNoStolenStampCalledForVoidsNone(t *testing.T) {
	l := live(t, newMemoryStore(), "a")
	forge(l, 2, "second", false)
	accept(t, l, "first")
	forge(l, 9, "first", true)
	if l.Outdated() == nil {
		t.Error("a later roster from before the theft goes unnoticed")
	}
}

func TestAnInvitationMadeAfterTheStoreWasLostReplacesTheEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _, way := nearAndFar(t)
		etcd, tomorrow := way.etcd.(*memoryStore), time.Now().Add(24*time.Hour)
		old := etcd.clone()
		check(t, near.Invite(t.Context(), "b1", []byte("leaked"), tomorrow))
		etcd.records = old.records
		check(t, started(t, newMemoryStore(), etcd).Invite(t.Context(), "b1", []byte("new"), tomorrow))
		if err := near.Redeem(t.Context(), "b1", []byte("leaked"), "thief"); !errors.Is(err, fleetstate.ErrNotInvited) {
			t.Errorf("the invitation that was replaced gave %v", err)
		}
		check(t, near.Redeem(t.Context(), "b1", []byte("new"), "shop"))
	})
}

// A recovery can delete the first part of an offer whose last part is still on its way.
func TestAnOfferThatLacksARecordStopsNoRecoveryAndIsMadeWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far, way := nearAndFar(t)
		etcd := way.etcd.(*memoryStore)
		revoke(t, near, "ab")
		etcd.records = nil
		check(t, near.Refresh(t.Context()))
		offer := fleetstate.Under(etcd.records, offersKey)
		if len(offer) == 0 {
			t.Fatal("nothing is offered")
		}
		for key := range offer {
			delete(etcd.records, key)
			got, err := far.Recover(t.Context(), nil, true)
			if err != nil || len(got.WrittenOff) == 0 {
				t.Errorf("without %s, the plan is %+v, %v", key, got, err)
			}
			check(t, near.Refresh(t.Context()))
		}
		if got := accept(t, far); got.Revocations != 1 || len(got.WrittenOff) > 0 {
			t.Errorf("the recovery gave %+v", got)
		}
	})
}

func TestARecoveryThatFindsNoRosterLetsTheFileBecomeTheNext(t *testing.T) {
	l := live(t, newMemoryStore(), "")
	show(l, live(t, newMemoryStore(), "a b"))
	if got := accept(t, l); got.Branches != 0 || len(got.WrittenOff) != 1 {
		t.Errorf("the recovery gave %+v", got)
	}
	l = live(t, l.store.(*memoryStore), "")
	if got, err := l.ApplyFile(t.Context(), File{Roster: rosterOf(t, "a")}); err != nil || got.Branches != 1 || got.Version <= 2 {
		t.Errorf("the file gave %+v, %v", got, err)
	}
}

// beginAfresh has a coordinator with an empty folder begin an empty etcd from a roster file, and then meet a branch of the true fleet.
func beginAfresh(t *testing.T, folder, etcd Store, truth *Ledger) *Ledger {
	l := started(t, folder, etcd)
	setRosters(t, l, "stale")
	show(l, truth)
	check(t, l.Refresh(t.Context()))
	return l
}

func TestARecoveryPrefersACopyToAStoreThatAFileHasBegun(t *testing.T) {
	folder, etcd := newMemoryStore(), newMemoryStore()
	truth := started(t, folder, newMemoryStore())
	setRosters(t, truth, "true")
	l := beginAfresh(t, newMemoryStore(), etcd, truth)
	started(t, folder, etcd)
	_, _, err := l.tryRecovery(t.Context(), nil, false)
	check(t, err)
	if _, kept := l.Roster().Find("true"); !kept {
		t.Errorf("the roster is %s", l.Roster().CSV())
	}
}

func TestAFalseStartDoesNotVetoTheStoreThatIsPutBack(t *testing.T) {
	folder, etcd := newMemoryStore(), newMemoryStore()
	truth := started(t, newMemoryStore(), etcd)
	setRosters(t, truth, "true")
	l := beginAfresh(t, folder, newMemoryStore(), truth)
	_, _ = l.Revoke(t.Context(), client.Revocation{Serial: "abc"}) // it is outdated, and stores that all the same
	l.writeCopy(t.Context())
	l = started(t, folder, etcd)
	check(t, errors.Join(l.Outdated(), truth.Refresh(t.Context()), truth.Outdated()))
	if _, kept := l.Roster().Find("true"); !kept || !truth.Revoked("abc") {
		t.Errorf("the roster is %s, and the revocations are %v", l.Roster().CSV(), truth.Revocations())
	}
}

func TestAFileWithARosterThatWasOnceInForceIsNoEdit(t *testing.T) {
	l, exported, edited := live(t, newMemoryStore(), "a b"), rosterOf(t, "b"), rosterOf(t, "c")
	_, err := l.ApplyFile(t.Context(), File{Roster: edited, Asked: true})
	check(t, err)
	if _, err := l.ApplyFile(t.Context(), File{Roster: exported, From: 2, Last: edited.Digest(), Matched: 3}); !errors.Is(err, ErrMayUndo) {
		t.Errorf("the start gave %v", err)
	}
}

func TestARecoveryMakesEveryLostRevocationAgainAndNoOther(t *testing.T) {
	join := func(l *Ledger, branch, serial string) {
		check(t, l.Invite(t.Context(), branch, []byte(serial), time.Now().Add(time.Hour)))
		check(t, l.Redeem(t.Context(), branch, []byte(serial), serial))
	}
	for _, late := range []bool{false, true} {
		old := live(t, newMemoryStore(), "a !kept")
		join(old, "york", "aa")
		join(old, "leeds", "bb")
		lost := live(t, old.store.(*memoryStore), "")
		join(lost, "york", "cc")
		for i := range 150 {
			revoke(t, lost, fmt.Sprint(i))
		}
		show(old, lost)
		if late {
			accept(t, old)
		}
		for _, receipt := range lost.Receipts() {
			old.ShowReceipt(receipt)
		}
		if !late {
			accept(t, old)
		}
		check(t, old.Refresh(t.Context()))
		got := live(t, old.store.(*memoryStore), "").Revocations()
		if !slices.EqualFunc(got, lost.Revocations(), func(a, b client.Revocation) bool { return a.Serial == b.Serial }) {
			t.Errorf("with late receipts %t, the store has %d revocations, not the 152 that were made", late, len(got))
		}
	}
}

// Kept answers hold for as long as the rules trust alike.
func TestAJoinThatRevokesNothingEndsTheTrustInAnEarlierMachine(t *testing.T) {
	l := live(t, newMemoryStore(), "heard")
	l.Raise("heard", branchmark.Mark{Seen: 1})
	for name, replaces := range map[string]bool{"heard": true, "new": false} {
		before := l.Rules("")
		check(t, errors.Join(l.Invite(t.Context(), name, []byte(name), time.Now().Add(time.Hour)), l.Redeem(t.Context(), name, []byte(name), name)))
		if l.Rules("").TrustAlike(before) == replaces {
			t.Errorf("the join of %q bars a machine: %v", name, !replaces)
		}
	}
}
