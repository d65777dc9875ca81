package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var (
	lives    = flag.Int("lives", tier.Size(1, 6), "how many branches TestWholeLives follows")
	lifeDays = flag.Int64("days", 45, "how many days each of them lives")
	lifeSeed = flag.Uint64("life", 1, "the seed of the first")
)

const day = manifest.HoursPerDay * hour

// edgeError is how near to an edge a batch may fall on either side of it: the
// tolerance once for an agreement, and once for drift.
const edgeError = 60

// TestWholeLives follows branches through opening hours, outages, clock faults,
// lost and full disks, and changed settings. Every window must be right in every counter or
// refused, none may be refused without a cause, and the folder, the keys and the memory must stay bounded.
//
//test:heavy
func TestWholeLives(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	counts := map[string]int{}
	t.Cleanup(func() { t.Logf("%.1f branch-years: %v", float64(int64(counts["lives"])**lifeDays)/365, counts) })
	liveOn := func(steady bool, name string, seed uint64, more ...string) {
		t.Run(fmt.Sprint(name, "=", seed), func(t *testing.T) {
			t.Parallel()
			l := newLife(t, seed, steady)
			l.usual = seed <= 6 && *lifeDays <= 45
			l.faults, l.mayOverflow = slices.Concat(faults, more), slices.Contains(more, "flood")
			if strings.HasSuffix(name, "tail") {
				l.opts.MemoryKeys, l.opts.limits.tail = 6, tinyLimits.tail
				l.restart()
			}
			if name == "pauses" { // or most would have none
				l.faultEvery = 8
			}
			defer func() { l.s.Close() }()
			for end := l.Load() + *lifeDays*day; l.Load() < end; {
				l.step()
			}
			l.closeAndWeigh()
			mu.Lock()
			defer mu.Unlock()
			counts["lives"]++
			for what, n := range l.counts {
				counts[what] += n
				if strings.HasPrefix(what, "most ") {
					counts[what] = max(counts[what]-n, n)
				}
			}
		})
	}
	// Only a virtual machine is excused the edges that a boot may cost it.
	live := func(name string, seed uint64, more ...string) {
		liveOn(true, name, seed, more...)
		liveOn(false, "virtual-"+name, seed, more...)
	}
	for seed := *lifeSeed; seed < *lifeSeed+uint64(*lives); seed++ {
		// Every third is lived again: with changes of the other settings too, with floods of new keys,
		// and with pauses that nothing shows.
		live("life", seed)
		liveOn(seed%2 == 0, "tail", seed, "hour")
		if seed%3 == 0 {
			live("settings", seed, "hour", "key limit")
			live("floods", seed, "flood", "flood", "key limit")
			liveOn(false, "pauses", seed, "pause and boot", "pause and boot", "boot and pause")
		}
	}
}

var faults = []string{"outage", "outage", "restart", "reboot", "reboot", "boot with a wrong clock", "clock step", "clock step",
	"suspend", "pause", "wrong coordinator", "backup", "backup", "restore", "wipe", "retention", "full disk", "new counter", "log format"}

func (l *life) noteMost(what string, n int) { l.counts["most "+what] = max(l.counts["most "+what], n) }

// A sent batch adds the same to "/hot" and to a key of its own.
type sent struct {
	key   string
	value uint64
	// counters is how many it named when it last arrived.
	counters int
	// other lists those of its two keys that a full store then counted as item.OtherKey.
	other []string
	// first is when it first arrived, and last when it was last replayed.
	first, last int64
}

func (b sent) increment(counter int) uint64 {
	if counter >= b.counters {
		return 0
	}
	return b.value << counter
}

type life struct {
	*machine
	fs  *smallFS
	rng *rand.Rand
	// The shop is open so many hours a day, and may switch the machine off at night.
	opens, hoursOpen int64
	offAtNight       bool
	// Batches leave out the misses while the cache's log has no status.
	noStatus bool
	// The producer lets its batches overflow, as a shipper does.
	mayOverflow bool
	// A virtual machine may be paused once a day, as for a backup. The next time is after nextPause.
	nextPause int64
	// One step in faultEvery has a fault.
	faultEvery int
	faults     []string
	// mostKeys is the most that the store has held. A slot that is freed is kept for the next key.
	mostKeys int
	// usual is set in the lives that the flags' defaults name.
	usual bool
	// askedAt has the uptime of each round of questions since the program started.
	askedAt []time.Duration
	// mostUnproven is the furthest that ageing has lagged.
	mostUnproven int64
	// The link is down until linkUp, and the wall clock wrong until wallRight.
	linkUp, wallRight int64

	// The model: the batches on the disk, and when those arrived that are lost for good.
	disk      []sent
	lost      []int64
	backup    []byte
	backupSeq int

	// A fault that can cost windows sets doubtful, until the next contact with a
	// coordinator. No window that starts after calmSince may be refused.
	doubtful, contacted    bool
	wallWasAhead           bool // since the last contact
	calmSince, lastContact int64
	// A pause costs only the edges in its span, unless the time may have been set back in the day before.
	pauses       [][2]int64
	setBackUntil int64
	// A virtual machine that boots with batches that no agreement has followed may have been paused before them. That costs
	// the edges from agreedBefore to its next batch or contact. unagreed is set while it has such batches, and cutOff after that boot.
	agreedBefore     int64
	unagreed, cutOff bool
	boots            [][2]int64
	counts           map[string]int
}

func newLife(t *testing.T, seed uint64, steady bool) *life {
	rng := rand.New(rand.NewPCG(seed, 7))
	l := &life{
		machine: newMachine(t), rng: rng, counts: map[string]int{}, opens: rng.Int64N(24), hoursOpen: pick[int64](rng, 3, 8, 12, 24),
		offAtNight: rng.IntN(2) == 0, faultEvery: pick(rng, 8, 40, 400),
	}
	l.steady = steady
	l.driftPPM = pick[int64](rng, 0, -50, 20, 50)
	l.opts.limits, l.opts.Retention = defaultLimits, l.someRetention()*pick[time.Duration](rng, 0, 1, 1)
	l.opts.Hour, l.opts.limits.retry = time.Hour, time.Millisecond
	l.nextPause = pick(rng, l.Load(), math.MaxInt64)
	l.newDisk()
	l.lastContact, l.agreedBefore = l.Load(), l.Load()
	if rng.IntN(3) == 0 {
		l.wrongWall()
		l.linkUp = l.Load() + rng.Int64N(2*day)
	}
	l.reboot(0)
	return l
}

func (l *life) newDisk() {
	l.fs = newSmallFS()
	l.opts.FS = l.fs
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func (l *life) someRetention() time.Duration {
	return pick[time.Duration](l.rng, 3, 46, 47, 7*24, 35*24, 90*24) * time.Hour
}

func (l *life) hour() int64 { return int64(l.opts.Hour / time.Second) }

// someError is that of a wrong clock. No two are the same.
func (l *life) someError() int64 {
	size := pick[int64](l.rng, 1000, hour, 4*day, 400*day, 24*365*day)
	return pick[int64](l.rng, -1, 1) * (size + l.rng.Int64N(size))
}

func (l *life) wrongWall() {
	l.wallError.Store(l.someError())
	l.wallRight = l.Load() + pick[int64](l.rng, 100, hour, 3*day, 30*day)
}

// pass lets time go by, if only for a second, so that no two things happen at once.
func (l *life) pass(seconds int64) {
	l.wallWasAhead = l.wallWasAhead || l.wallError.Load() > 0
	if l.Add(1+seconds) >= l.wallRight {
		l.wallError.Store(0)
	}
}

func (l *life) restart() {
	l.closeAndWeigh()
	l.machine.restart()
}

func (l *life) reboot(off int64) {
	l.closeAndWeigh()
	// A wall clock that was ahead cannot be told from a pause, once the boot is over.
	l.doubtful = l.doubtful || l.s != nil && (!l.contacted || l.wallWasAhead)
	l.wallWasAhead, l.cutOff = false, l.cutOff || l.unagreed && !l.steady
	l.machine.reboot(off)
	l.doubtful, l.contacted = l.doubtful || l.wallError.Load() != 0, false
	l.pass(0)
}

// contact has a coordinator with a right clock poll the branch, if the link is up.
func (l *life) contact() bool {
	if l.Load() < l.linkUp {
		return false
	}
	l.meet(0)
	l.endBoot()
	// An agreement in the second after a batch is logged only if the last is older than the tolerance.
	// One that comes before the batch's stamp, which drift has put ahead, does not count.
	quiet := int64(math.MaxInt64)
	if len(l.disk) > 0 {
		quiet = l.Load() - l.disk[len(l.disk)-1].last - max(l.driftPPM, 0)*(l.Load()-l.agreedBefore)/manifest.MicrosPerSecond
	}
	if logged := quiet > 2 || l.Load() > l.lastContact+edgeError/2+1; logged {
		l.agreedBefore, l.unagreed = l.Load(), quiet <= 0
	}
	// Over days without a coordinator, uptime may drift too far.
	if l.doubtful || l.Load()-l.lastContact > 3*day {
		l.calmSince = l.Load() + 2*edgeError
	}
	if l.driftPPM > 0 && l.Load()-l.lastContact > 3*day {
		l.setBackUntil = l.Load() + day + edgeError
	}
	l.wallWasAhead = false
	l.doubtful, l.contacted, l.lastContact = false, true, l.Load()
	l.pass(0)
	return true
}

func (l *life) endBoot() {
	if l.cutOff {
		l.counts["boots after batches that no agreement followed"]++
		l.boots, l.cutOff = append(l.boots, [2]int64{l.agreedBefore - edgeError, l.Load() + edgeError}), false
	}
}

func (l *life) step() {
	l.pass(l.rng.Int64N(pick[int64](l.rng, 100, 3*hour)))
	if sinceOpening := (l.Load() - l.opens*hour) % day; sinceOpening >= l.hoursOpen*hour {
		if l.offAtNight {
			l.reboot(day - sinceOpening)
		} else {
			l.pass(day - sinceOpening)
		}
	}
	if l.rng.IntN(l.faultEvery) == 0 {
		l.fault()
	}
	if l.Load() > l.nextPause {
		l.nextPause = l.Load() + day - 3*hour
		l.pauseFor(1000)
	}
	l.deliver(l.newBatch())
	l.pass(0)
	if l.contact() {
		// Another coordinator, whose clock is wrong, may speak before the first one's request is served.
		if l.rng.IntN(4) == 0 {
			l.s.HearTime(l.wrongTime(), nil)
		}
		l.askWindows(true)
		l.askAll()
		l.checkSize()
	}
}

func (l *life) wrongTime() time.Time {
	return l.trueTime().Add(time.Duration(l.someError()) * time.Second)
}

func (l *life) newBatch() sent {
	return sent{key: fmt.Sprint("/once/", l.Load()), value: 1 + l.rng.Uint64N(1000), first: l.Load()}
}

func (l *life) deliver(b sent) {
	b.last, b.counters = l.Load(), len(l.opts.Counters)
	if l.noStatus {
		b.counters = 2
	}
	var increments []uint64
	for counter := range l.opts.Counters {
		increments = append(increments, b.increment(counter))
	}
	batch := l.s.NewBatch("p", uint64(len(l.disk)+1))
	wantError(l.T, errors.Join(batch.Add([]byte("/hot"), increments), batch.Add([]byte(b.key), increments)), nil)
	batch.Names(1<<b.counters - 1)
	batch.Numbered(repair.Unstated, b.first == b.last) // after an accepted loss, new batches take the lost numbers
	if l.mayOverflow {
		batch.AllowOverflow()
	}
	_, err := l.s.Apply(l.Context(), batch)
	if errors.Is(err, ErrDisk) && l.fs.mostFiles.Load() == 0 {
		l.counts["batches refused by a full disk"]++
		return
	}
	mayBeFull := l.opts.KeyLimit > 0 && l.mostKeys >= l.opts.KeyLimit
	if errors.Is(err, ErrFull) && mayBeFull && !l.mayOverflow {
		l.counts["batches refused at the key limit"]++
		return
	}
	wantError(l.T, err, nil)
	l.endBoot()
	l.unagreed = true
	b.other = nil
	if mayBeFull && l.mayOverflow {
		b.other = l.lacking("/hot", b.key)
		l.counts["updates that overflowed"] += len(b.other)
	}
	// The batch's two keys are counted on top, since some may have been forgotten just after it.
	l.disk, l.mostKeys = append(l.disk, b), max(l.mostKeys, l.s.Health().Keys+2)
}

// lacking returns those of some keys that the store does not have.
func (l *life) lacking(keys ...string) []string {
	l.s.mu.RLock()
	defer l.s.mu.RUnlock()
	return slices.DeleteFunc(keys, func(key string) bool {
		_, found := l.s.rows.Find(testSecret.ID([]byte(key)))
		return found
	})
}

func (l *life) fault() {
	kind := pick(l.rng, l.faults...)
	l.counts["fault: "+kind]++
	someTime := l.rng.Int64N(pick[int64](l.rng, hour, day, 10*day))
	switch kind {
	case "outage":
		l.linkUp = l.Load() + someTime
	case "restart":
		l.restart()
	case "boot with a wrong clock":
		l.wrongWall()
		l.wallRight += someTime
		l.reboot(someTime)
	case "reboot":
		l.reboot(someTime)
	case "clock step":
		l.wrongWall()
		l.doubtful = l.doubtful || !l.contacted
	case "suspend": // uptime counts it, and the wall clock may not
		l.pass(someTime)
		l.wallError.Add(-someTime - 1000)
		l.wallRight, l.doubtful = max(l.wallRight, l.Load()+hour), l.doubtful || !l.contacted
	case "pause":
		l.pauseFor(someTime + 1000)
	case "pause and boot":
		wallError := l.wallError.Load()
		l.pause(someTime + 1000)
		l.deliver(l.newBatch())
		l.closeAndWeigh() // before the wall clock can show the pause
		l.wallError.Store(wallError)
		l.reboot(someTime)
	case "boot and pause":
		l.reboot(someTime)
		l.deliver(l.newBatch())
		l.pause(someTime + 1000)
		l.wallRight, l.doubtful = l.Load()+pick[int64](l.rng, 0, hour), true
	case "full disk":
		l.fillDisk()
	case "log format":
		l.noStatus = !l.noStatus
	case "new counter":
		l.opts.Counters = item.TrafficCounters()[:min(len(l.opts.Counters)+1, 4)]
		l.restart()
	case "wrong coordinator":
		l.hear(l.wrongTime())
		l.askWindows(false)
	case "backup":
		var archive bytes.Buffer
		wantError(l.T, l.s.Backup(l.Context(), &archive), nil)
		l.backup, l.backupSeq = archive.Bytes(), len(l.disk)
	case "wipe":
		l.backup, l.backupSeq = nil, 0
		l.loseDisk(someTime)
	case "restore":
		l.loseDisk(someTime)
	case "retention":
		l.opts.Retention, l.doubtful = l.someRetention(), true
		l.restart()
	case "hour":
		l.opts.Hour, l.doubtful = pick[time.Duration](l.rng, 40, 60, 60, 90)*time.Minute, true
		l.restart()
	case "flood": // it will be full within a few batches
		l.opts.KeyLimit = l.s.Health().Keys + 1 + l.rng.IntN(5)
		l.restart()
	case "key limit": // often below what it holds
		l.opts.KeyLimit = pick(l.rng, 0, 1+l.rng.IntN(2*l.s.Health().Keys+1))
		l.restart()
	}
	l.pass(0)
}

// pauseFor pauses a virtual machine, which stops uptime too. It meets a coordinator just before and after.
func (l *life) pauseFor(seconds int64) {
	if !l.contact() {
		return
	}
	began := l.Load()
	l.pause(seconds)
	l.wallRight = l.Load() + hour
	l.deliver(l.newBatch())
	l.doubtful = l.doubtful || began < l.setBackUntil
	l.hear(l.trueTime())
	l.askWindows(false)
	l.pass(0)
	l.contact()
	l.pauses = append(l.pauses, [2]int64{began - 2*edgeError, l.Load() + 2*edgeError})
}

func (l *life) inPause(edge int64) bool {
	return slices.ContainsFunc(slices.Concat(l.pauses, l.boots), func(span [2]int64) bool { return span[0] <= edge && edge <= span[1] })
}

// fillDisk lets no checkpoint through for some hours. With little more room than it had before, the branch must then recover.
func (l *life) fillDisk() {
	settle(l.s)
	enough := l.fs.files() + 12
	l.fs.mostFiles.Store(0)
	for range 1 + l.rng.IntN(40) {
		l.pass(step)
		l.deliver(l.newBatch())
	}
	l.fs.mostFiles.Store(enough)
	// Health would not do to wait on, since it is clear while a write has failed and the checkpoint has yet to say so.
	settled := make(chan struct{})
	go func() {
		defer close(settled)
		settle(l.s)
	}()
	select {
	case <-settled:
	case <-time.After(time.Minute):
	}
	if err := l.s.Health().DiskError; err != nil {
		l.Fatalf("with room for %d files it says: %v", enough, err)
	}
	for range 3 {
		l.pass(step)
		l.deliver(l.newBatch())
	}
	l.fs.mostFiles.Store(math.MaxInt64)
}

// loseDisk goes back to the backup, or to nothing, and then replays the rest or accepts its loss.
func (l *life) loseDisk(off int64) {
	l.closeAndWeigh()
	// A replay needs room for all its keys.
	l.opts.KeyLimit = 0
	l.newDisk()
	if l.backup != nil {
		_, err := Restore(l.opts.FS, l.opts.Dir, bytes.NewReader(l.backup))
		wantError(l.T, err, nil)
	}
	l.reboot(off)
	missing := slices.Clone(l.disk[l.backupSeq:])
	wantError(l.T, l.s.Owe(map[string]uint64{"p": uint64(len(l.disk))}), nil)
	l.disk, l.doubtful = l.disk[:l.backupSeq], true
	// A disk that had lost batches for good before this one has no record of that either.
	wantError(l.T, l.s.Owe(map[string]uint64{"gone": uint64(min(len(l.lost), 1))}), nil)
	replay := l.rng.IntN(2) == 0
	for _, b := range missing {
		if replay {
			l.deliver(b)
		} else {
			l.lost = append(l.lost, b.first)
		}
	}
	l.pass(l.rng.Int64N(hour))
	wantError(l.T, l.s.AcceptLoss(), nil)
}
