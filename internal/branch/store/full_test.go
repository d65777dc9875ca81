package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
)

// overflow sends a batch that may overflow.
func overflow(s *Store, lines ...line) error {
	b := s.NewBatch("", 0)
	b.AllowOverflow()
	for _, l := range lines {
		must(0, b.Add([]byte(l.key), l.values[:]))
	}
	_, err := s.Apply(context.Background(), b)
	return err
}

func TestAFullStoreCountsNewKeysAsOne(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem(), newClock())
	opts.KeyLimit = 2
	s := mustOpen(t, opts)
	wantError(t, overflow(s, one("/a", 1), one("/b", 1), one("/c", 1)), nil)
	wantError(t, overflow(s, one("/a", 1)), nil)
	wantError(t, overflow(s, one("/d", 10), one("/a", 1), one("/e", 20)), nil)
	wantError(t, overflow(s, append(longLines(3*largeBytes/1000), one("/b", 1))...), nil)
	const other = 30 + 3145*3146

	// Each of these fits by itself. The error names a key that the producer can leave out.
	err := overflow(s, one("/f", item.MaxValue-other), one("/g", 1))
	if full, ok := errors.AsType[*OverflowError](err); !ok || full.Key != "/g" {
		t.Errorf("past the largest value of %s: %v", item.OtherKey, err)
	}

	s = reopen(t, s)
	for key, want := range map[string]uint64{"/a": 3, "/b": 2, "/c": 1, "/d": 0, item.OtherKey: other} {
		wantValue(t, s, key, 0, 0, want)
	}
	want := item.Omission{Counters: 0b11, LeftOut: item.Span{3, 4}, Named: item.Span{1, 4}}
	if gap, keys := s.Pin().Coverage().Omission(0), s.Health().Keys; gap != want || keys != 4 {
		t.Errorf("it has %d keys and the gap %+v, want 4 and %+v", keys, gap, want)
	}
}

func TestLongKeysFillAStoreSoonerUntilTheyAreForgotten(t *testing.T) {
	t.Parallel()
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.KeyLimit, opts.Retention = 400, time.Hour
	s := mustOpen(t, opts)
	for range opts.KeyLimit {
		var key strings.Builder
		for key.Len() < 2000 {
			key.WriteString(rand.Text())
		}
		wantError(t, overflow(s, one(key.String(), 1)), nil)
		settle(s)
	}
	s = reopen(t, s)
	if h := s.Health(); h.Keys > opts.KeyLimit/7 || !h.NearKeyLimit() {
		t.Errorf("its health is %+v", h)
	}
	_, err := send(s, "", 0, one("/new", 1))
	wantError(t, err, ErrFull)
	c.Add(3 * hour)
	mustSend(t, s, "", 0)
	settle(s)
	mustSend(t, s, "", 0, one("/new", 1))
}

// The long keys are too few for their file to be rewritten by its count of keys.
func TestAFewLongKeysThatAreForgottenLeaveRoom(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.KeyLimit, opts.Retention = 400, 2*time.Hour
	s := mustOpen(t, opts)
	var usual, flood []line
	for i := range 200 {
		usual = append(usual, one(fmt.Sprint("/", i), 1))
	}
	for range 60 {
		var key strings.Builder
		for key.Len() < 2000 {
			key.WriteString(rand.Text())
		}
		flood = append(flood, one(key.String(), 1))
	}
	wantError(t, overflow(s, append(flood, usual...)...), nil)
	settle(s)
	_, err := send(s, "", 0, one("/new", 1))
	wantError(t, err, ErrFull)
	for range 6 {
		c.Add(hour)
		mustSend(t, s, "", 0, usual...)
		settle(s)
	}
	if keys := s.Health().Keys; keys != len(usual) {
		t.Fatalf("it has %d keys", keys)
	}
	mustSend(t, s, "", 0, one("/new", 1))
}
