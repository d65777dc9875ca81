package store

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// A machine runs a store under clocks that can go wrong. Its embedded clock is the true time.
type machine struct {
	*testing.T
	*clock
	wallError atomic.Int64
	// booted is the true time at which uptime was 0, moved on by any pause.
	boots, booted atomic.Int64
	driftPPM      int64
	steady        bool // it is known not to be virtual
	opts          Options
	s             *Store
	// heard is from the last request since the program started.
	heard Heard
	// coordinator is the id of the clock that meet tells of, or 0.
	coordinator uint64
}

func newMachine(t *testing.T) *machine {
	m := &machine{T: t, clock: newClock()}
	m.opts = testOptions(vfs.NewMem(), m.clock)
	m.opts.Now = func() time.Time { return time.Unix(m.Load()+m.wallError.Load(), 0) }
	m.opts.Uptime = func() uptime.Reading {
		seconds := time.Duration(m.Load() - m.booted.Load())
		return uptime.Reading{Boot: fmt.Sprint(m.boots.Load()), Elapsed: seconds * (time.Second + time.Duration(m.driftPPM)*time.Microsecond), Steady: m.steady}
	}
	t.Cleanup(func() { m.s.Close() })
	return m
}

func (m *machine) trueTime() time.Time { return m.clock.now() }

// restart starts the program again, and no coordinator has spoken to it yet.
func (m *machine) restart() {
	if m.s != nil {
		m.s.Close()
	}
	m.s, m.heard = must(Open(m.opts)), Heard{}
}

// reboot switches the machine off for so many seconds.
func (m *machine) reboot(off int64) {
	if m.s != nil {
		m.s.Close()
	}
	m.boots.Add(1)
	m.booted.Store(m.Add(off))
	m.restart()
}

// pause stops both of the machine's clocks for so many seconds.
func (m *machine) pause(seconds int64) {
	settle(m.s)
	m.Add(seconds)
	m.booted.Add(seconds)
	m.wallError.Add(-seconds)
}

// meet has a coordinator poll the branch twice. Its clock, and the fleet's, is off by so many seconds.
func (m *machine) meet(off int64) {
	now := time.Unix(m.Load()+off, 0)
	sender := manifest.CoordinatorClock{ID: m.coordinator, Steps: off}
	m.heard = m.s.HearRequest(now, sender, math.MaxUint64, nil)
	if !m.heard.WallAgrees {
		m.heard = m.s.HearRequest(now, sender, math.MaxUint64, &Correction{m.heard.Uptime.Elapsed, now})
	}
	settle(m.s)
}

// hear is one request without a correction.
func (m *machine) hear(sent time.Time) { m.heard = m.s.HearTime(sent, nil) }

// value reads "/a" for the last coordinator that was heard.
func (m *machine) value(since, until int64) (uint64, error) {
	return valueAt(m.s.PinFor(m.heard), "/a", since, until)
}

// add sends a batch so many hours after the first midnight, and a few minutes.
func (m *machine) add(hours int64, v uint64) {
	m.Helper()
	m.Store(max(m.Load()+1, at(hours)+600))
	mustSend(m, m.s, "", 0, one("/a", v))
}

// want checks a window in hours. An end of 0 is open.
func (m *machine) want(since, until int64, want uint64) {
	m.Helper()
	got, err := m.value(at(since), min(until, 1)*at(until))
	if got != want || err != nil {
		m.Fatalf("hours %d to %d have %d (%v), want %d", since, until, got, err, want)
	}
}

func (m *machine) wantUnknown(since int64) {
	m.Helper()
	_, err := m.value(at(since), 0)
	wantError(m.T, err, ErrTimeUnknown)
}

func startMachine(t *testing.T, wallError int64) *machine {
	m := newMachine(t)
	m.wallError.Store(wallError)
	m.reboot(0)
	return m
}

// startHardware is startMachine for one that cannot be paused.
func startHardware(t *testing.T, wallError int64) *machine {
	m := newMachine(t)
	m.steady = true
	m.wallError.Store(wallError)
	m.reboot(0)
	return m
}

const year = 365 * day

func TestBootsWithoutBatchesLeaveFewFiles(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.opts.limits = defaultLimits
	for range 30 {
		m.reboot(day)
		m.meet(0)
	}
	if files := must(m.opts.FS.List(m.opts.Dir)); len(files) > mostSegments+4 {
		t.Errorf("the folder has %q", files)
	}
}

func TestNoStepOfTheWallClockMovesABatch(t *testing.T) {
	m := startMachine(t, 0)
	m.meet(0)
	for h, wrong := range []int64{0, -2 * hour, 10 * year, 0, -20 * year, 1800, 0} {
		m.wallError.Store(wrong)
		m.add(int64(h), 1<<h)
		m.restart()
	}
	m.meet(0)
	for h := range int64(7) {
		m.want(h, h+1, 1<<h)
	}
}

// A branch was off for four days, and weeks later its clock is briefly set to a time in that gap.
func TestAStepBackIntoAnIdleGap(t *testing.T) {
	m := startMachine(t, 0)
	m.meet(0)
	mustSend(t, m.s, "p", 1, one("/a", 1))
	for d := int64(4); d < 20; d++ {
		m.add(24*d, 100)
		m.meet(0)
	}
	m.wallError.Store(at(24) - m.Load())
	mustSend(t, m.s, "p", 1, one("/a", 1)) // a shipper's heartbeat
	m.wallError.Store(0)
	m.add(24*19, 1)
	m.want(24*10, 24*11, 100)
}

func TestABootWithAWrongClockIsDatedAfterwards(t *testing.T) {
	for _, wrong := range []int64{-27*year - 1234, -5 * hour, 1234, year + 1234} {
		m := startHardware(t, 0)
		m.add(0, 1)
		m.meet(0)
		m.wallError.Store(wrong)
		m.reboot(5 * hour)
		m.add(5, 2)
		m.add(32, 4)
		m.want(0, 0, 7) // an edge from before the boot needs no clock
		m.wantUnknown(6)
		m.meet(0)
		m.want(0, 1, 1)
		m.want(1, 6, 2)
		m.want(7, 0, 4)
	}
}

// The wall clock is put right before any coordinator is heard, so the baselines fall on true hours.
func TestAnUnknownTimelineFollowsTheWallClock(t *testing.T) {
	m := startHardware(t, -27*year-1800)
	m.add(0, 1)
	m.wallError.Store(0)
	m.Store(at(1) - 5)
	mustSend(t, m.s, "", 0, one("/a", 2))
	m.add(1, 4)
	m.meet(0)
	m.want(0, 1, 3)
	m.want(1, 0, 4)
}

// A board without a clock battery resumes from the time at which it was switched off.
func TestABootThatNeverMetACoordinatorLosesOnlyItsOwnHours(t *testing.T) {
	m := startHardware(t, 0)
	m.add(0, 1)
	m.meet(0)
	m.add(2, 2)
	m.wallError.Store(-10 * hour)
	m.reboot(10 * hour)
	m.add(13, 4)
	m.add(14, 8)
	m.wallError.Store(0)
	m.reboot(2 * hour)
	m.meet(0)
	m.add(18, 16)
	m.want(0, 1, 1)
	m.want(1, 17, 14)
	m.want(17, 0, 16)
	for h := int64(3); h <= 16; h++ {
		m.wantUnknown(h)
	}
}

func TestOneWrongCoordinatorMovesNothing(t *testing.T) {
	m := startHardware(t, 0)
	m.hear(m.trueTime().Add(5 * time.Hour))
	m.add(0, 1)
	m.wantUnknown(0)
	m.meet(0)
	m.add(1, 2)
	// Not even if the wall clock has made the same mistake.
	m.wallError.Store(5 * hour)
	m.hear(m.opts.Now())
	m.wantUnknown(2)
	m.add(2, 4)
	m.hear(m.trueTime())
	m.want(1, 2, 2)
	m.want(2, 0, 4)
	settle(m.s) // that agreement is logged in the background

	// Nor can the two take a new boot back to before what is known.
	m.wallError.Store(-27 * year)
	m.reboot(hour)
	m.hear(m.opts.Now())
	m.add(4, 8)
	m.meet(0)
	m.want(1, 2, 2)
	m.want(4, 0, 8)
}

func TestAPauseThatStopsUptimeCostsItsOwnHours(t *testing.T) {
	m := startMachine(t, 0)
	m.add(0, 1)
	m.Add(100)
	m.meet(0)
	m.pause(5 * hour)
	m.add(7, 2)
	m.hear(m.trueTime())
	m.wantUnknown(4) // before the correction
	m.meet(0)
	m.wantUnknown(4)
	m.add(8, 4)
	m.want(0, 1, 1)
	m.want(8, 0, 4)
}

// A virtual machine is paused for a minute now and then, as by a nightly backup.
func TestASecondPauseCostsOnlyItsOwnEdges(t *testing.T) {
	t.Parallel()
	for _, apart := range []int64{6, 24} {
		m := startMachine(t, 0)
		m.meet(0)
		// live sends 1 a few seconds before and after each hour, and has the branch polled around them.
		live := func(from, to int64) {
			for h := from; h < to; h++ {
				for _, second := range []int64{-5, 5} {
					m.Store(at(h) + second)
					mustSend(t, m.s, "", 0, one("/a", 1))
					m.meet(0)
				}
				m.Add(600)
				m.meet(0)
			}
		}
		pauseAfter := func(h int64) {
			m.Store(at(h) + 1800)
			m.meet(0)
			m.pause(60)
			m.wallError.Store(0)
			m.meet(0)
		}
		live(1, 21)
		pauseAfter(20)
		live(21, 21+apart)
		m.want(22, 24, 4)
		pauseAfter(20 + apart)
		live(21+apart, 23+apart)
		for h := int64(21); h <= 20+apart; h++ {
			m.want(h, 22+apart, uint64(2*(22+apart-h)))
		}
	}
}

// The whole fleet is an hour slow, and is put right in two steps. Neither is a pause.
func TestAStepForwardThatUndoesOneBackPutsTheTimesBetweenInDoubt(t *testing.T) {
	m := startMachine(t, 0)
	m.meet(0)
	for h, wrong := range []int64{0, -hour, -hour, -hour, -hour / 12, 0} {
		m.wallError.Store(wrong)
		m.add(int64(h), 1)
		m.Add(100)
		m.meet(wrong)
	}
	m.wantUnknown(2)
}

func TestACoordinatorIsJudgedByItsOwnClock(t *testing.T) {
	m := startMachine(t, 0)
	m.meet(0)
	m.add(0, 1)
	m.add(1, 1)
	right := m.s.HearTime(m.trueTime(), nil)
	m.hear(m.trueTime().Add(10 * time.Minute))
	wrong := m.heard
	m.heard = right
	m.want(1, 0, 1)
	m.hear(m.trueTime())
	m.heard = wrong
	m.wantUnknown(2)
}

func TestDriftCountsAfterDaysWithoutACoordinator(t *testing.T) {
	m := newMachine(t)
	m.driftPPM = 90
	m.reboot(0)
	m.meet(0)
	m.Store(at(24*20) - 100) // by uptime it is past midnight
	mustSend(t, m.s, "", 0, one("/a", 1))
	m.reboot(hour)
	m.meet(0)
	m.wantUnknown(24 * 20)
	m.want(24*20-1, 0, 1)
}

// No design can tell when every clock agrees on a wrong time. It must do no lasting harm.
func TestWhenEveryClockIsWrongForAWhile(t *testing.T) {
	for _, wrong := range []int64{10 * year, -20 * year} {
		m := newMachine(t)
		m.opts.Retention = 10 * time.Hour
		m.reboot(0)
		mustSend(t, m.s, "", 0, one("/old", 7))
		m.add(1, 1)
		m.meet(0)
		m.wallError.Store(wrong)
		for h := int64(2); h < 4; h++ {
			m.Add(1)
			m.meet(wrong)
			m.add(h, 2)
		}
		m.wallError.Store(0)
		m.Add(1)
		m.meet(0)
		m.wantUnknown(3)
		m.add(5, 4)
		m.want(5, 0, 4)
		wantValue(t, m.s, "/old", 0, 0, 7)
	}
}

// testdata/format1 was written by the last release of format 1. Batch n came in
// hour 19+n and added 2^(n-1); the third was a replay; the tenth is still in the log.
func TestAFolderOfFormat1Opens(t *testing.T) {
	m := newMachine(t)
	m.opts.FS = newDisk(readImage("testdata/format1"))
	if report, err := Verify(m.opts.FS, testDir); err != nil || report.Seq != 10 {
		t.Fatalf("got %+v, %v", report, err)
	}
	check := func() {
		t.Helper()
		m.want(20, 21, 1)
		wantRefusal(t, m.s, at(21), at(22), ErrWindowLost)
		wantRefusal(t, m.s, at(22), 0, ErrWindowLost)
		for h := int64(23); h <= 29; h++ {
			// Its only key doubles each hour, so the first release could have left the same bytes for other counts.
			if 25 <= h && h < 29 {
				wantRefusal(t, m.s, at(h), at(h+1), ErrTimeUnknown)
			} else {
				m.want(h, h+1, 1<<(h-20))
			}
		}
		wantValue(t, m.s, "/b", 0, 0, 1)
		m.want(25, 29, 480)
	}
	m.Store(at(30))
	m.reboot(0)
	check()
	// The last baseline was in the log, so its file is of the present format, and builds on older ones.
	settle(m.s)
	m.restart()
	m.want(29, 0, 1<<9)
	m.add(31, 1<<11)
	m.meet(0)
	var archive bytes.Buffer
	wantError(t, m.s.Backup(t.Context(), &archive), nil)
	m.s.Close()
	m.opts.FS = vfs.NewMem()
	must(Restore(m.opts.FS, testDir, &archive))
	m.reboot(0)
	m.meet(0)
	check()
}

func TestCorrectionsApplyInTheOrderInWhichTheyWereMeasured(t *testing.T) {
	m := startMachine(t, 5*hour)
	m.meet(0)
	correct := func(uptimeAgo, by time.Duration) {
		m.s.HearTime(m.trueTime(), &Correction{m.opts.Uptime().Elapsed - uptimeAgo, m.trueTime().Add(by - uptimeAgo)})
		settle(m.s)
		p := m.s.Pin()
		defer p.Close()
		if got := p.TakenAt().Sub(m.trueTime()); got != 20*time.Second {
			t.Errorf("the timeline is %v ahead, want 20s", got)
		}
	}
	// A request that finds the timeline near enough does not make an earlier measurement stale.
	m.Add(100)
	m.hear(m.trueTime())
	correct(5*time.Second, 20*time.Second)
	correct(50*time.Second, 0)
}

// A virtual machine is reverted to an image of its memory, and keeps its disk.
func TestUptimeThatGoesBackIsANewBoot(t *testing.T) {
	for _, start := range []func(*testing.T, int64) *machine{startHardware, startMachine} {
		m := start(t, 0)
		m.add(10, 1)
		if !m.steady { // only a later request rules out a pause
			m.Add(5)
		}
		m.meet(0)
		m.booted.Add(8 * hour)
		m.restart()
		m.add(12, 2)
		m.meet(0)
		m.want(11, 13, 2)
	}
}

// Here uptime steps back with the wall clock, under a program that goes on running.
func TestAnAgreementFromBeforeUptimeWentBackDatesNothing(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.Uptime = func() uptime.Reading { // a virtual machine would have to doubt the batches that no request has followed
		r := c.uptime()
		r.Steady = true
		return r
	}
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1, one("/a", 1))
	for d := int64(4); d < 20; d++ {
		c.Store(at(24*d) + 600) // clear of midnight by more than uptime can have drifted
		mustSend(t, s, "p", uint64(d-2), one("/a", 100))
	}
	c.Store(at(24))
	mustSend(t, s, "p", 17, one("/a", 100)) // a shipper's heartbeat
	c.Store(at(24*19) + 610)
	mustSend(t, s, "p", 18, one("/b", 1))
	wantValue(t, s, "/a", at(24*10), at(24*11), 100)
}

func TestAClockThatNobodyConfirmsAgesNothing(t *testing.T) {
	m := newMachine(t)
	m.opts.Retention = 10 * time.Hour
	m.reboot(0)
	mustSend(t, m.s, "", 0, one("/old", 7))
	m.Add(100)
	m.meet(0)
	m.wallError.Store(year)
	m.reboot(0)
	m.add(1, 1)
	settle(m.s)
	wantValue(t, m.s, "/old", 0, 0, 7)
}

func TestALossThatEndedAtAnUnknownTimeMayBeInAnyLaterWindow(t *testing.T) {
	m := startMachine(t, 0)
	m.add(0, 1)
	m.Add(100)
	m.meet(0)
	m.wallError.Store(-27 * year)
	m.reboot(5 * hour)
	wantError(t, m.s.Owe(map[string]uint64{"p": 1}), nil)
	wantRefusal(t, m.s, at(2), 0, ErrWindowLost)
	wantError(t, m.s.AcceptLoss(), nil)
	m.wantUnknown(2)
	m.meet(0)
	wantRefusal(t, m.s, at(2), 0, errWrittenOff)
}

func TestAMachineThatIsPausedEveryNightStillForgets(t *testing.T) {
	m := newMachine(t)
	m.opts.Retention = 30 * time.Hour
	m.reboot(0)
	for range 15 {
		mustSend(t, m.s, "", 0, one(fmt.Sprint("/", m.Load()), 1))
		m.Add(11 * hour)
		m.meet(0)
		m.pause(12 * hour)
		m.meet(0)
	}
	if keys := m.s.Health().Keys; keys > 5 {
		t.Errorf("it holds the keys of %d days", keys)
	}
}

// On a slow link a request comes too late to agree with anything, and brings a correction that is rough.
func TestACorrectionDoesNotDisplaceARightWallClock(t *testing.T) {
	m := startMachine(t, 0)
	m.meet(0)
	m.Store(at(1) + 5)
	m.s.HearTime(m.trueTime().Add(-time.Minute), &Correction{m.opts.Uptime().Elapsed, m.trueTime().Add(-20 * time.Second)})
	mustSend(t, m.s, "", 0, one("/a", 1))
	m.meet(0)
	m.want(1, 0, 1)
}

func readImage(dir string) image {
	files := image{}
	for _, entry := range must(os.ReadDir(dir)) {
		files[entry.Name()] = must(os.ReadFile(dir + "/" + entry.Name()))
	}
	return files
}

// testdata/format2 was written by the last release of format 2, and has a chain of six baselines.
// It goes on for some hours, so that files of the present format build on its own.
func TestAFolderOfFormat2Opens(t *testing.T) {
	t.Parallel()
	rng, c, m := rand.New(rand.NewPCG(1, 2)), newClock(), new(model)
	for h := range 8 {
		m.add(at(int64(h))+10, format2Lines(h))
	}
	c.Store(at(8))
	s := mustOpen(t, testOptions(newDisk(readImage("testdata/format2")), c))
	for h := range int64(3) {
		c.Store(at(8+h) + 10)
		m.add(c.Load(), format2Lines(int(h)))
		mustSend(t, s, "", 0, format2Lines(int(h))...)
		settle(s)
		s = reopen(t, s)
		for since := range 8 + h {
			for until := since + 1; until <= 9+h; until++ {
				wantError(t, m.check(rng, s.Pin(), item.Selection{Counter: int(until % 2), Since: at(since), Until: at(until)}), nil)
			}
		}
	}
}

func TestOldBaselinesStayWhileOthersBuildOnThemButStartNoWindowBeforeTheHorizon(t *testing.T) {
	t.Parallel()
	for _, retention := range []time.Duration{0, 3 * time.Hour} {
		c := newClock()
		c.Store(at(8))
		opts := testOptions(newDisk(readImage("testdata/format2")), c)
		opts.Retention = retention
		s, last := mustOpen(t, opts), int64(5+manifest.HourlyBaselines)
		if retention > 0 {
			last = 8
		}
		for h := int64(8); h <= last; h++ {
			c.Store(at(h) + 10)
			mustSend(t, s, "", 0)
		}
		settle(s)
		s = reopen(t, s)
		wantValue(t, s, "/c/5", at(5), 0, 5)
		if retention > 0 {
			wantRefusal(t, s, at(2), 0, ErrWindowNotKept)
		}
	}
}

// format2Lines is what the branch that wrote testdata/format2 took in an hour, for the hours 0 to 7.
func format2Lines(h int) (lines []line) {
	for i := h; i < 60; i += 1 + h {
		lines = append(lines, line{fmt.Sprintf("/%c/%d", 'a'+i%3, i), [2]uint64{uint64(h), 1 << (i % 46)}})
	}
	return lines
}
