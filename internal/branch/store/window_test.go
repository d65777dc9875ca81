package store

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// at returns the time so many hours after the tests' first midnight.
func at(hours int64) int64 { return midnight + hours*hour }

func wantRefusal(t *testing.T, s *Store, since, until int64, want error) {
	t.Helper()
	_, err := valueOf(s, "/a", since, until)
	wantError(t, err, want)
}

func TestTheOldestMidnightServesAQuestionFromJustBeforeTheNext(t *testing.T) {
	t.Parallel()
	c := newClock()
	s := mustOpen(t, testOptions(newDisk(nil), c))
	const now = 40 * 24
	for h := range int64(now + 1) {
		c.Store(at(h) + 1)
		mustSend(t, s, "", 0, one("/a", 1))
	}
	settle(s)
	if _, err := valueOf(reopen(t, s), "/a", at(now-(manifest.DailyBaselines+1)*24), 0); err != nil {
		t.Errorf("the oldest midnight has gone: %v", err)
	}
}

func TestBaselinesKept(t *testing.T) {
	t.Parallel()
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
		hourly, daily := h >= now-manifest.HourlyBaselines-1, h%24 == 0 && h/24 >= now/24-manifest.DailyBaselines-1
		got, err := valueOf(s, "/a", at(h), 0)
		if err == nil && got != uint64(now-h+1) || err != nil && (hourly || daily) {
			t.Errorf("since hour %d: %d, %v", h, got, err)
		}
	}
	for _, b := range s.published().Baselines {
		if base, _ := s.published().BaselineAt(b.Base); base.Base != 0 {
			t.Errorf("the baseline at %d is the sum of more than two files", b.Seq)
		}
	}
	wantRefusal(t, s, at(24), 0, ErrWindowNotKept)
	wantRefusal(t, s, 0, at(now-100), ErrWindowNotKept)
	wantRefusal(t, s, at(now)+1, 0, ErrWindowNotKept)
	baselines := 0
	for name := range d.files() {
		if strings.HasPrefix(name, disk.BaselineKind) {
			baselines++
		}
	}
	if baselines > manifest.HourlyBaselines+2+manifest.DailyBaselines+1 {
		t.Errorf("%d files of baselines", baselines)
	}
}

// A power cut tears the log between a baseline and its batch, and the branch is off until the next day.
func TestHoursAfterABaselineWithoutItsBatchAreKept(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	mustSend(t, s, "p", 1, one("/a", 1))
	c.Store(at(20) + 10)
	wantError(t, s.alone(func(g *group) { g.cutBeforeBatch(g.rows.Slots(), nil) }), nil) // all that is left of that write
	c.Store(at(32) + 10)
	s = reopen(t, s)
	mustSend(t, s, "p", 2, one("/a", 2))
	wantValue(t, s, "/a", at(24), 0, 2)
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
	wantRefusal(t, s, at(0), at(5), ErrWindowLost)
	wantRefusal(t, s, at(2), 0, ErrWindowLost)
	wantValue(t, s, "/a", at(0), at(6), 15)
	wantValue(t, s, "/a", at(1), 0, 30)
	wantValue(t, s, "/a", at(0), at(1), 1)
	wantValue(t, s, "/a", at(6), 0, 16)
	wantValue(t, s, "/a", 0, 0, 31)
}

func TestAWindowOverAWrittenOffLossHasAllThatIsLeft(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	for h := range int64(3) {
		c.Store(at(h) + 10)
		mustSend(t, s, "p", uint64(h+1), one("/a", 1<<h))
	}
	c.Store(at(5) + 10)
	wantError(t, s.Owe(map[string]uint64{"p": 9}), nil)
	wantRefusal(t, s, at(1), 0, ErrWindowLost)
	wantError(t, s.AcceptLoss(), nil)
	c.Store(at(6) + 10)
	mustSend(t, s, "q", 1, one("/a", 8))
	s = reopen(t, s)
	p := s.Pin()
	defer p.Close()
	table := must(p.Select(item.Selection{Since: at(1)}))
	if got, lost := table.Value(testSecret.ID([]byte("/a"))), table.Lost(); got != 14 || lost.Since <= at(1) || lost.Since > at(2)+10 || lost.Until != at(5)+10 {
		t.Errorf("the window has %d, and lost %+v; want 14, and a loss from about %d to %d", got, lost, at(2), at(5)+10)
	}
	wantValue(t, s, "/a", at(0), at(2), 3)
	wantValue(t, s, "/a", at(6), 0, 8)

	// A later loss that is replayed puts its batch at the wrong time, but within this window.
	wantError(t, s.Owe(map[string]uint64{"q": 2}), nil)
	c.Store(at(7) + 10)
	mustSend(t, s, "q", 2, one("/a", 16))
	showProgress(t, s)
	wantRefusal(t, s, at(1), 0, errWrittenOff)
	wantRefusal(t, s, at(7), 0, ErrWindowLost)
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
	wantValue(t, s, "/a", 0, 0, 3)
	c.Store(at(5) + 10)
	wantRefusal(t, s, at(1), 0, ErrWindowLost)
	wantValue(t, s, "/a", 0, 0, 2) // a replayed batch is kept from its replay on
	c.Store(at(7) + 10)
	wantValue(t, s, "/a", 0, 0, 0)
}

// What a restored branch lacks came after its backup, even if the backup does not know the producer.
func TestALossDoesNotReachBackBeforeTheBackup(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.Retention = 840 * time.Hour
	s := mustOpen(t, opts)
	for d := range int64(10) {
		c.Store(at(24*d) + 10)
		mustSend(t, s, "p", uint64(d+1), one("/a", 1))
	}
	var backup bytes.Buffer
	wantError(t, s.Backup(t.Context(), &backup), nil)
	mustSend(t, s, "newer", 1, one("/b", 1))
	seen := s.Pin().Tip(0)
	opts.FS = vfs.NewMem()
	must(Restore(opts.FS, opts.Dir, &backup))
	s = mustOpen(t, opts)
	c.Add(hour)
	mustSend(t, s, "p", 10, one("/a", 1))
	wantError(t, s.Vouch(map[string]uint64{"newer": 1}, seen), nil)
	mustSend(t, s, "newer", 1, one("/b", 1))
	wantBehind(t, s, false)
	wantValue(t, s, "/a", at(24), at(48), 1)
	for d := int64(10); d < 43; d++ {
		c.Store(at(24*d) + 10)
		wantValue(t, s, "/a", 0, 0, uint64(min(10, 45-d)))
	}
}

// The disk is wiped or rolled back at hour 200, and backed up before anyone has told it so.
func TestABackupMayLackBatchesWithoutKnowingIt(t *testing.T) {
	for _, left := range []int64{0, 3} {
		c := newClock()
		opts := testOptions(vfs.NewMem(), c)
		s := mustOpen(t, opts)
		for d := range left {
			c.Store(at(24*d) + 10)
			mustSend(t, s, "p", uint64(d+1), one("/a", 1))
		}
		for h := int64(200); h < 203; h++ {
			c.Store(at(h) + 10)
			mustSend(t, s, "", 0, one("/b", 1))
		}
		var backup bytes.Buffer
		wantError(t, s.Backup(t.Context(), &backup), nil)
		opts.FS = vfs.NewMem()
		must(Restore(opts.FS, opts.Dir, &backup))
		s = mustOpen(t, opts)
		wantGap(t, s, "p", 9, uint64(left+1))
		wantError(t, s.AcceptLoss(), nil)
		wantRefusal(t, s, at(96), at(120), errWrittenOff)
		if left > 0 {
			wantValue(t, s, "/a", at(0), at(24), 1)
		}
	}
}

func TestABranchThatIsIdleAtNightForgets(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, test := range []struct{ retentionDays, hoursOpen int64 }{{7, 24}, {7, 16}, {7, 12}, {35, 24}, {35, 22}, {35, 12}} {
		t.Run(fmt.Sprintf("%d days, open %d hours", test.retentionDays, test.hoursOpen), func(t *testing.T) {
			t.Parallel()
			c := newClock()
			opts := testOptions(vfs.NewMem(), c)
			opts.Retention = time.Duration(test.retentionDays) * 24 * time.Hour
			s := mustOpen(t, opts)
			// Without forgetting, the last five days would take it past the bound.
			for d := range test.retentionDays + 7 {
				for h := range test.hoursOpen {
					c.Store(at(24*d+h) + 10)
					mustSend(t, s, "", 0, one(fmt.Sprintf("/once/%d/%d", d, h), 1))
				}
				settle(s)
			}
			if keys, most := int64(s.Health().Keys), (test.retentionDays+2)*test.hoursOpen; keys > most {
				t.Errorf("it holds %d keys, want at most %d", keys, most)
			}
		})
	}
}

// A producer sends its batches in order, so one that is refused is all that a full branch ever hears.
func TestAFullBranchRecoversByItsRetention(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name      string
		retention time.Duration
		pinned    bool
	}{{"set from the start", 3 * time.Hour, false}, {"set when the error says to", 0, false}, {"held up by a snapshot", 3 * time.Hour, true}} {
		t.Run(test.name, func(t *testing.T) {
			c := newClock()
			opts := testOptions(vfs.NewMem(), c)
			opts.Retention, opts.KeyLimit = test.retention, 100
			s := mustOpen(t, opts)
			for h := range int64(10) {
				c.Store(at(h) + 10)
				mustSend(t, s, "ship", uint64(h+1), one("/a", 1))
			}
			var crawl []line
			for i := range 99 {
				crawl = append(crawl, one(fmt.Sprint("/crawled/", i), 1))
			}
			mustSend(t, s, "ship", 11, crawl...)
			s.Close()
			opts.Retention = 3 * time.Hour
			s = mustOpen(t, opts)
			p := s.Pin()
			if !test.pinned {
				p.Close()
			}
			for h := int64(9); h <= 14; h++ {
				c.Store(at(h) + 10)
				_, err := send(s, "ship", 12, one("/new", 1))
				wantError(t, err, ErrFull)
				settle(s)
			}
			p.Close()
			if test.pinned {
				_, err := send(s, "ship", 12, one("/new", 1))
				wantError(t, err, ErrFull)
				settle(s)
			}
			mustSend(t, s, "ship", 12, one("/new", 1))
			wantValue(t, s, "/new", 0, 0, 1)
		})
	}
}

func TestRetentionKeepsTheSize(t *testing.T) {
	t.Parallel()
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
	s.Close()
	opts.Now = func() time.Time { return time.Unix(at(100_000), 0) }
	s = mustOpen(t, opts)
	mustSend(t, s, "", 0)
	settle(s)
	s.HearTime(c.now(), nil)
	wantValue(t, s, "/new/191/0", at(190), 0, 5)

	s.Close()
	opts.Retention = 0
	p := mustOpen(t, opts).Pin()
	if table := must(p.Select(item.Selection{})); table.SinceSeq() != p.manifest.Horizon || table.SinceSeq() == 0 || p.Coverage().KeptSince == 0 {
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
	if key, _ := table.Key(testSecret.ID([]byte("/old"))); key != "/old" || table.Value(testSecret.ID([]byte(key))) == 0 {
		t.Errorf("the snapshot lost its key: %v", table.Err())
	}
	p.Close()
	pass()
	if s.Health().Keys != 1 {
		t.Errorf("%d keys are left, want 1", s.Health().Keys)
	}
}

func TestABatchOnTheHourBelongsToThatHour(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	c.Store(at(1))
	mustSend(t, s, "", 0, one("/a", 1))
	wantValue(t, s, "/a", at(1), 0, 1)
	c.Store(at(2))
	mustSend(t, s, "", 0, one("/a", 2))
	wantValue(t, s, "/a", at(1), at(2), 1)
	// With the baseline for that hour gone, the next must not stand in for it.
	wantError(t, s.alone(func(g *group) { g.addEvent(manifest.Event{Retire: &manifest.Retirement{Drop: []uint64{0}}}) }), nil)
	wantRefusal(t, s, at(1), 0, ErrTimeUnknown)
}

func TestTheOldestOfManyLossesIsNotForgotten(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	mustSend(t, s, "p", 1)
	for n := uint64(2); n <= 2*manifest.MaxLosses+10; n += 2 {
		c.Store(at(int64(min(n, 6))) + int64(n))
		mustSend(t, s, "p", n)
		wantError(t, s.Owe(map[string]uint64{"p": n + 1}), nil)
		mustSend(t, s, "p", n+1)
	}
	wantRefusal(t, s, at(2), at(3), ErrWindowLost)
	wantRefusal(t, s, at(0), at(1), nil)
}

// Keys have been forgotten since, although the baseline is kept for another to build on.
func TestNoWindowStartsBeforeTheHorizon(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.Retention = 2 * time.Hour
	s := mustOpen(t, opts)
	for h := range int64(7) {
		c.Store(at(h) + 10)
		mustSend(t, s, "", 0, one(fmt.Sprint("/", h), 1))
	}
	wantRefusal(t, s, at(2), 0, ErrWindowNotKept)
	wantRefusal(t, s, at(3), 0, nil)
}

func TestABranchThatGetsNoMoreBatchesForgetsAllButItsHugeCounts(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.Retention = 3 * time.Hour
	s := mustOpen(t, opts)
	mustSend(t, s, "", 0, one("/a", 1), one("/huge", maxInherited))
	c.Store(at(2))
	mustSend(t, s, "", 0, one("/b", 1))
	for h, want := range []int{3, 3, 3, 2, 2, 1} {
		c.Store(at(int64(h+2)) + 10)
		settle(s)
		if s.Health().Keys != want {
			t.Errorf("in hour %d it holds %d keys, want %d", h+2, s.Health().Keys, want)
		}
	}
}

func TestAKeyThatMovesWhileItIsBeingForgottenStays(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	mustSend(t, s, "", 0, one("/a", 1))
	c.Add(hour)
	mustSend(t, s, "", 0, one("/a", 1))
	settle(s)
	wantError(t, s.forgetIfStillIdle([]idle{{slot: 0, sum: 2}}), nil) // as it was found before the second batch
	wantValue(t, s, "/a", 0, 0, 2)
}

// A faulty clock has left a day whose only baseline stands for no time. A retention needs it for its horizon.
func TestARetentionKeepsTheLastBaselineOfEachDay(t *testing.T) {
	for retention, want := range map[time.Duration]int{0: 0, 100 * time.Hour: 1} {
		opts := testOptions(vfs.NewMem(), newClock())
		opts.Retention = retention
		l := manifest.Manifest{Seq: 9, LastBatch: manifest.Moment{Unix: at(50)}, Timeline: manifest.Timeline{Known: true}}
		l.Baselines = []manifest.Baseline{{Seq: 3, After: manifest.Moment{Unix: at(10)}}, {Seq: 5, After: manifest.Moment{Unix: at(20)}}}
		g := &group{Store: newStore(opts), manifest: l.Copy()}
		wantError(t, g.opts.complete(), nil)
		g.retire(0)
		if kept := g.manifest.Baselines; len(kept) != want || want > 0 && kept[0].Seq != 5 {
			t.Errorf("a retention of %v keeps %+v", retention, kept)
		}
	}
}

// A question for the last 35 days may be under way at midnight.
func TestASpareMidnightIsKept(t *testing.T) {
	t.Parallel()
	c := newClock()
	s := mustOpen(t, testOptions(newDisk(nil), c))
	for day := range int64(manifest.DailyBaselines + 10) {
		for h := int64(0); h < 24; h += 6 {
			c.Store(at(24*day+h) + 10)
			mustSend(t, s, "", 0, one("/a", 1))
		}
		settle(s)
		if spare := day - manifest.DailyBaselines - 1; spare >= 0 {
			if got, err := valueOf(s, "/a", at(24*spare), 0); err != nil || got != 4*(manifest.DailyBaselines+2) {
				t.Errorf("since day %d: %d, %v", spare, got, err)
			}
		}
	}
}
