package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/lineage"
)

// A lateTip is a store that lost its disk in hour 0, and had batches 1 to 4 of "p" replayed in hour 1.
// The producer showed that loss, so the store has not heard of the tip. Hour 2 has batch 5.
type lateTip struct {
	*testing.T
	s   *Store
	tip lineage.Tip
}

func newLateTip(t *testing.T, how repair.Numbering, wiped bool) *lateTip {
	c := newClock()
	lost := mustOpen(t, testOptions(vfs.NewMem(), c))
	must(sendNumbered(t, lost, repair.Newest, false, "p", 1, 1))
	f := &lateTip{T: t, s: copyOf(t, lost)}
	if wiped {
		f.s = mustOpen(t, testOptions(vfs.NewMem(), c))
	}
	must(sendNumbered(t, lost, repair.Newest, false, "p", 2, 1))
	must(sendNumbered(t, lost, repair.Newest, false, "p", 3, 1))
	f.tip = tipOf(lost)

	c.Store(at(1) + 10)
	_, _ = sendNumbered(t, f.s, how, false, "p", 4, 1)
	wantBehind(t, f.s, true)
	for n := f.s.NextBatch("p"); n <= 4; n++ {
		must(sendNumbered(t, f.s, repair.Unstated, false, "p", n, 1))
	}
	wantBehind(t, f.s, false)
	c.Store(at(2) + 10)
	must(sendNumbered(t, f.s, how, false, "p", 5, 1))
	wantValue(t, f.s, "/a", at(2), 0, 1)
	c.Store(at(3) + 10)
	return f
}

func (f *lateTip) send(how repair.Numbering, isNew bool, number uint64) {
	f.Helper()
	_, err := sendNumbered(f.T, f.s, how, isNew, "p", number, 1)
	wantError(f.T, err, nil)
}

func TestALateTipLeavesTheWindowsSinceTheReplayWhole(t *testing.T) {
	t.Parallel()
	for _, how := range []repair.Numbering{repair.Newest, repair.Unstated} {
		for _, wiped := range []bool{false, true} {
			t.Run(fmt.Sprint(how, wiped), func(t *testing.T) {
				f := newLateTip(t, how, wiped)
				wantError(t, f.s.Owe(nil, f.tip), nil)
				for _, s := range []*Store{copyOf(t, f.s), reopen(t, f.s)} {
					wantHeld(t, s, f.tip, true)
					wantValue(t, s, "/a", at(2), 0, 1)
					wantRefusal(t, s, at(1), 0, ErrWindowLost)
					// For the copy the tip moves the start, and coordinators must hear of that.
					if l := s.published(); (l.LossCount == 1) != wiped || len(l.Losses) != 1 {
						t.Errorf("it counts %d losses: %+v", l.LossCount, l.Losses)
					}
				}
			})
		}
	}
}

// After a restart the store must hear from its producers again. Others' batches arrive meanwhile.
func TestADoubtFromALateTipLeavesNoLossIfNothingWasMissing(t *testing.T) {
	t.Parallel()
	f := newLateTip(t, repair.Newest, true)
	f.s = reopen(t, f.s)
	wantError(t, f.s.Owe(nil, f.tip), nil)
	wantBehind(t, f.s, true)
	mustSend(t, f.s, "q", 1, one("/a", 1))
	f.s = reopen(t, f.s)
	f.send(repair.Newest, true, 6)
	wantHeld(t, f.s, f.tip, true)
	wantValue(t, f.s, "/a", at(2), 0, 3)
	wantRefusal(t, f.s, at(1), 0, ErrWindowLost)
	p := f.s.Pin()
	defer p.Close()
	if len(p.manifest.Losses) != 1 || len(p.WrittenOff()) > 0 {
		t.Errorf("its losses are %+v, and %v are written off", p.manifest.Losses, p.WrittenOff())
	}
}

// The store had batch 1 replayed without knowing it, and the producer's later gap cannot show that.
func TestALateTipStillMovesTheStartOfALoss(t *testing.T) {
	t.Parallel()
	c := newClock()
	lost, s := mustOpen(t, testOptions(vfs.NewMem(), c)), mustOpen(t, testOptions(vfs.NewMem(), c))
	must(sendNumbered(t, lost, repair.Newest, false, "p", 1, 1))
	for n := range uint64(3) {
		c.Store(at(int64(n)+1) + 10)
		must(sendNumbered(t, s, repair.Unstated, false, "p", n+1, 1))
	}
	c.Store(at(4) + 10)
	s = reopen(t, s)
	wantGap(t, s, "p", 5, 4)
	must(sendNumbered(t, s, repair.Unstated, false, "p", 4, 1))
	wantValue(t, s, "/a", at(1), at(2), 1)
	c.Store(at(5) + 10)
	must(sendNumbered(t, s, repair.Newest, false, "p", 5, 1))
	wantError(t, s.Owe(nil, tipOf(lost)), nil)
	wantRefusal(t, s, at(1), at(2), ErrWindowLost)
	wantValue(t, s, "/a", at(5), 0, 1)
}

// In each of these a tip comes after a finished repair, and something may have been lost since.
func TestALateTipHidesNoLaterLoss(t *testing.T) {
	t.Parallel()
	tell := func(f *lateTip) { wantError(f.T, f.s.Owe(nil, f.tip), nil) }
	tellLater := func(f *lateTip) {
		later := mustOpen(f.T, testOptions(vfs.NewMem(), newClock()))
		for n := range uint64(5) {
			must(sendNumbered(f.T, later, repair.Newest, false, "p", n+1, 1))
		}
		wantError(f.T, f.s.Owe(nil, tipOf(later)), nil)
	}
	for name, story := range map[string]func(*lateTip){
		"it claims a later batch": tellLater,
		"one that claims a later batch comes in the wait": func(f *lateTip) {
			f.s = reopen(f.T, f.s)
			tell(f)
			tellLater(f)
			f.send(repair.Newest, true, 6)
		},
		"a replay with no gap came before it": func(f *lateTip) {
			f.s = reopen(f.T, f.s)
			f.send(repair.Replayed, false, 6)
			f.send(repair.Newest, true, 7)
			tell(f)
		},
		"a replay with no gap comes in the wait": func(f *lateTip) {
			f.s = reopen(f.T, f.s)
			tell(f)
			f.send(repair.Replayed, false, 6)
			f.send(repair.Newest, true, 7)
		},
		"the wait ends with a batch that may have been acknowledged": func(f *lateTip) {
			f.s = reopen(f.T, f.s)
			tell(f)
			f.send(repair.Newest, false, 6)
		},
		"the folder is found to be a copy in the wait": func(f *lateTip) {
			f.s = reopen(f.T, f.s)
			tell(f)
			wantError(f.T, markCopied(f.s), nil)
			f.send(repair.Newest, true, 6)
		},
		"the wait is written off": func(f *lateTip) {
			f.s = reopen(f.T, f.s)
			tell(f)
			wantError(f.T, f.s.AcceptLoss(), nil)
		},
		"another disk has accepted a loss": func(f *lateTip) {
			wantError(f.T, f.s.OweAfterAcceptance(nil, f.tip), nil)
		},
		"it is from a release without claims": func(f *lateTip) {
			f.tip.Claims = nil
			tell(f)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLateTip(t, repair.Newest, true)
			story(f)
			wantBehind(t, f.s, false)
			if got, err := valueOf(f.s, "/a", at(3), 0); err == nil {
				t.Errorf("hour 3 is taken to be whole, with %d: %+v", got, f.s.published().Losses)
			}
		})
	}
}
