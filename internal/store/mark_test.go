package store

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/item"
)

// at returns the time so many hours after the tests' first midnight.
func at(hours int64) int64 { return midnight + hours*hour }

func wantRefusal(t *testing.T, s *Store, since, until int64, want error) {
	t.Helper()
	_, err := valueOf(s, "/a", since, until)
	wantError(t, err, want)
}

func TestMarksKept(t *testing.T) {
	c, d := newClock(), newDisk(nil)
	s := mustOpen(t, testOptions(d, c))
	const now = 40*24 + 5
	for h := range int64(now + 1) {
		c.Store(at(h) + 10)
		mustSend(t, s, "", 0, one("/a", 1))
	}
	settle(s)
	s = reopen(t, s)
	for h := int64(0); h <= now; h++ {
		hourly, daily := h >= now-hourlyMarks, h%24 == 0 && h >= now-dailyMarks*24
		got, err := valueOf(s, "/a", at(h), 0)
		if err == nil && got != uint64(now-h+1) || err != nil && (hourly || daily) {
			t.Errorf("since hour %d: %d, %v", h, got, err)
		}
	}
	wantRefusal(t, s, at(24), 0, ErrWindowNotKept)
	wantRefusal(t, s, 0, at(now-100), ErrWindowNotKept)
	wantRefusal(t, s, at(now)+1, 0, ErrWindowNotKept)
	marks := 0
	for name := range d.files() {
		if strings.HasPrefix(name, markKind) {
			marks++
		}
	}
	if marks > hourlyMarks+wholeEvery+dailyMarks {
		t.Errorf("%d files of marks", marks)
	}
}

func TestClockJumps(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	add := func(hours int64, v uint64) {
		c.Store(at(hours) + 10)
		mustSend(t, s, "", 0, one("/a", v))
		s = reopen(t, s)
	}
	add(0, 1)
	add(5, 2) // off for hours
	add(3, 4) // the clock steps back; the hour does not
	add(6, 8)
	for h, want := range []uint64{1, 0, 0, 0, 0, 6, 8, 0} {
		wantValue(t, s, "/a", at(int64(h)), at(int64(h+1)), want)
	}

	add(7+10*365*24, 16)
	add(9, 32) // put right: when 16 arrived is unknown
	add(10, 64)
	wantValue(t, s, "/a", 0, 0, 127)
	wantValue(t, s, "/a", at(0), at(6), 7)
	wantRefusal(t, s, at(7), at(8), ErrWindowLost)
	wantValue(t, s, "/a", at(10), 0, 64)

	add(-20*365*24, 128) // a dead clock battery
	wantValue(t, s, "/a", at(10), at(11), 192)
}

// An hour that has been shown as over gains nothing from a sync that was under
// way, or from a clock that steps back.
func TestFinishedHourStaysPut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, d := newClock(), newDisk(nil)
		s := mustOpen(t, testOptions(d, c))
		mustSend(t, s, "", 0, one("/a", 1))
		synctest.Wait()
		d.before = func(string) error {
			time.Sleep(time.Millisecond)
			return nil
		}
		c.Store(at(1) - 1)
		go send(s, "", 0, one("/a", 2))
		synctest.Wait()
		c.Store(at(1))
		wantValue(t, s, "/a", at(0), at(1), 3)
		c.Store(at(1) - 1)
		mustSend(t, s, "", 0, one("/a", 4))
		wantValue(t, s, "/a", at(0), at(1), 3)
		wantValue(t, s, "/a", at(1), 0, 4)
	})
}

func TestWindowsOverALoss(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	mustSend(t, s, "p", 1, one("/a", 1))
	c.Store(at(1) + 10)
	mustSend(t, s, "p", 2, one("/a", 2))
	c.Store(at(4) + 10)
	s = reopen(t, s)
	wantGap(t, s, "p", 5, 3)
	mustSend(t, s, "p", 3, one("/a", 4))
	c.Store(at(5) + 10)
	mustSend(t, s, "p", 4, one("/a", 8))
	c.Store(at(6) + 10)
	mustSend(t, s, "p", 5, one("/a", 16))
	s = reopen(t, s)
	for h := int64(1); h <= 5; h++ {
		wantRefusal(t, s, at(h), at(h+1), ErrWindowLost)
	}
	wantRefusal(t, s, at(0), 0, ErrWindowLost)
	wantValue(t, s, "/a", at(0), at(1), 1)
	wantValue(t, s, "/a", at(6), 0, 16)
	wantValue(t, s, "/a", 0, 0, 31)
}

func TestLossUnderRetention(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.Retention = 4 * time.Hour
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1, one("/a", 1))
	c.Store(at(2) + 10)
	wantError(t, s.Owe(map[string]uint64{"p": 2}), nil)
	mustSend(t, s, "p", 2, one("/a", 2))
	wantValue(t, s, "/a", at(-2), 0, 3) // the batch is in, whenever it first came
	c.Store(at(5) + 10)
	wantRefusal(t, s, 0, 0, ErrWindowLost)
	c.Store(at(7) + 10)
	wantValue(t, s, "/a", 0, 0, 0)
}

func TestRetentionKeepsTheSize(t *testing.T) {
	c, d := newClock(), newDisk(nil)
	opts := testOptions(d, c)
	opts.Retention, opts.KeyLimit = 3*time.Hour, 800
	s := mustOpen(t, opts)
	var sizes [2]int
	for h := range int64(192) {
		c.Store(at(h) + 10)
		lines := []line{one("/a", 1)}
		for i := range 100 {
			lines = append(lines, one(fmt.Sprintf("/new/%d/%d", h, i), 5))
		}
		mustSend(t, s, "", 0, lines...)
		settle(s)
		size := 0
		for _, data := range d.files() {
			size += len(data)
		}
		sizes[h/96] = max(sizes[h/96], size)
	}
	if sizes[1] > sizes[0]*5/4 {
		t.Errorf("the folder grew from %d to %d bytes", sizes[0], sizes[1])
	}
	s = reopen(t, s)
	wantValue(t, s, "/a", 0, 0, 4)
	wantValue(t, s, "/new/188/0", 0, 0, 5)
	wantValue(t, s, "/new/187/0", 0, 0, 0)
	wantRefusal(t, s, at(180), 0, ErrWindowNotKept)

	// A jump of the clock does not age the data.
	c.Store(at(100_000))
	mustSend(t, s, "", 0)
	settle(s)
	wantValue(t, s, "/new/191/0", at(190), 0, 5)

	s.Close()
	opts.Retention = 0
	if _, err := Open(opts); err == nil {
		t.Error("lifetime totals are offered after keys were forgotten")
	}
}

func TestPinnedSnapshotDelaysForgetting(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.Retention = time.Hour
	s := mustOpen(t, opts)
	mustSend(t, s, "", 0, one("/old", 7))
	p := s.Pin()
	pass := func() {
		for range 5 {
			c.Add(hour)
			mustSend(t, s, "", 0, one("/a", 1))
			settle(s)
		}
	}
	pass()
	table, _ := p.Select(item.Selection{})
	if key, _ := table.Key(testSecret.ID([]byte("/old"))); key != "/old" {
		t.Errorf("the snapshot lost its key: %v", table.Err())
	}
	p.Close()
	if pass(); s.Health().Keys != 1 {
		t.Errorf("%d keys are left, want 1", s.Health().Keys)
	}
}
