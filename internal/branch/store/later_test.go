package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
)

// A story is one producer's batches. Each is a word with a digit for each of the folder's counters, or "-" for one that it does not name.
func tell(t *testing.T, s *Store, story string) *Store {
	for _, word := range strings.Fields(story) {
		names := append(item.TrafficCounters(), "errors")[:len(word)]
		if s == nil || len(names) > len(s.opts.Counters) {
			opts := testOptions(vfs.NewMem(), newClock())
			if s != nil {
				opts = s.opts
				wantError(t, s.Close(), nil)
			}
			opts.Counters = names
			s = mustOpen(t, opts)
		}
		must(s.Apply(t.Context(), batchOf(t, s, s.NextBatch("p"), word)))
	}
	return s
}

func batchOf(t *testing.T, s *Store, number uint64, word string) *Batch {
	var named item.CounterSet
	values := make([]uint64, len(word))
	for counter, digit := range word {
		if digit != '-' {
			named, values[counter] = named.With(counter), uint64(digit-'0')
		}
	}
	b := s.NewBatch("p", number)
	wantError(t, b.Add([]byte("/a"), values), nil)
	b.Names(named)
	b.Numbered(repair.Newest, false)
	return b
}

func TestAReplayIsComparedInTheCountersThatBothDisksHad(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		lost, replay string
		pays         bool
	}{
		{"1111 1122", "1111 1122 1133", true},
		{"1111 1122", "1111 1123 1133", false},
		{"1111 1122", "1122 1111", false},
		{"1100", "1110", false},
		{"11 111 1111", "1155 1115 1111", true},
		{"11 111 1111", "1155 1125 1111", false},
		{"111", "1115", true},
		{"111", "1125", false},
		{"1111 1111", "111 111", true},
		{"1111 1111", "111 112", false},
		{"1111 1111", "11 1111", false}, // it looks just like the next
		{"1111 1111", "11 1112", false},
		{"1100 1111", "11 1111", true},
		{"1111", "11 1111", true},
		{"11 11-- 1111", "1155 1155 1111", true},
		{"11--1", "11---", false},
		{"11--1 11--- 11--2", "11--1 11--3 11--2", false},
	} {
		t.Run(c.lost+" by "+c.replay, func(t *testing.T) {
			tip := tipOf(reopen(t, tell(t, nil, c.lost)))
			s := tell(t, nil, c.replay)
			settle(s)
			s = reopen(t, s)
			wantError(t, s.Owe(nil, tip), nil)
			mustSend(t, s, "p", s.NextBatch("p"))
			wantBehind(t, s, !c.pays)

			// The mark may also come before the replay is over.
			first, rest, _ := strings.Cut(c.replay, " ")
			s = tell(t, nil, first)
			wantError(t, s.Owe(nil, tip), nil)
			wantBehind(t, tell(t, reopen(t, s), rest), !c.pays)
		})
	}
}

func TestAnOlderDuplicateDiffersByALaterCounter(t *testing.T) {
	s := tell(t, nil, "11 1111 1111")
	for _, c := range []struct {
		number  uint64
		word    string
		differs bool
	}{{1, "11--", false}, {1, "1155", true}, {2, "1111", false}, {2, "11--", true}, {2, "1112", true}} {
		if _, got := s.Apply(t.Context(), batchOf(t, s, c.number, c.word)); errors.As(got, new(*TakenError)) != c.differs {
			t.Errorf("%+v gave %+v", c, got)
		}
	}
}

// A claim has one sum for each counter, so it can be compared only over the very batches that it covers.
func TestALaterCounterIsComparedWhereTheDisksBeganItApart(t *testing.T) {
	for lost, replay := range map[string]string{"1100 1111": "11 1112", "1111 1111 1111": "11 1112 1111"} {
		s := tell(t, nil, replay)
		wantError(t, s.Owe(nil, tipOf(tell(t, nil, lost))), nil)
		wantBehind(t, s, true)
	}
}

// The lost disk gained its counters at batch 3, and the replay has them from the start.
func TestALaterCounterIsComparedOverAReplayThatIsLongerThanItsTrail(t *testing.T) {
	t.Parallel()
	// With so many producers each keeps the fewest sums.
	crowded := func() *Store {
		s := tell(t, nil, "1155")
		for i := range 250 {
			mustSend(t, s, fmt.Sprint("q", i), 1)
		}
		return s
	}
	long := strings.Repeat("1111 ", manifest.Comparable+10)
	lost := tell(t, nil, "11 11 1111 "+long)
	earlier := tipOf(lost)
	tip := tipOf(tell(t, lost, "1111"))
	for third, pays := range map[string]bool{"1111": true, "1112": false} {
		s := crowded()
		wantError(t, s.Owe(nil, tip), nil)
		s = tell(t, s, "1155 "+third+" "+long)
		settle(s)
		s = tell(t, reopen(t, s), "1111")
		for i := range 250 {
			mustSend(t, s, fmt.Sprint("q", i), 1)
		}
		wantBehind(t, s, !pays)
		wantError(t, s.Owe(nil, earlier), nil) // from a coordinator that was away
		wantBehind(t, s, !pays)
	}

	// The mark comes when the sum at batch 2 is gone.
	s := tell(t, crowded(), "1155 1112 "+long+"1111")
	wantError(t, s.Owe(nil, tip), nil)
	wantBehind(t, s, true)
}

// Thousands of other producers leave the mark no room for these digests.
func TestAClaimWhoseLaterDigestsWereDroppedIsNotBorneOut(t *testing.T) {
	tip := tipOf(tell(t, nil, "1111 1111"))
	for i := range 5000 {
		tip.Claims[fmt.Sprint(i)] = lineage.Claim{Later: strings.Repeat("A", 40)}
	}
	tip.BoundLater()
	tip.Claims = map[string]lineage.Claim{"p": tip.Claims["p"]}
	s := tell(t, nil, "1111 1112")
	wantError(t, s.Owe(nil, tip), nil)
	wantBehind(t, s, true)
}

// The folder has had its counters from the start, and 789d2df took the first batch, with no digest of the later ones.
func TestBatchesWithNoLaterDigestAreNotTakenForZeros(t *testing.T) {
	for _, c := range []struct {
		lost, rest string
		pays       bool
	}{{"1111 1122", "1122", true}, {"1111 1122", "1222", false}, {"11 1122", "1122", true}, {"11 1122", "1123", false}} {
		s := tell(t, nil, "1111")
		wantError(t, s.alone(func(*group) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.manifest = s.manifest.Copy()
			p := s.manifest.Producers["p"]
			p.Later = nil
			s.manifest.Producers["p"] = p
		}), nil)
		wantError(t, s.Owe(nil, tipOf(tell(t, nil, c.lost))), nil)
		wantBehind(t, tell(t, s, c.rest), !c.pays)
	}
}
