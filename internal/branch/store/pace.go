package store

// A branch may have only one core, and a familiar question needs a few milliseconds
// of it. While a goroutine computes, Go looks at the network only every 10 ms, and
// runtime.Gosched does not look either. So all long work comes in short steps, and
// between them it waits for the network poller, behind whatever else has arrived.
//
// On one core, work also has a rank: short reads, then long reads, then what nobody
// waits for. Each rests between its steps while a higher one is at work.

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// timeSlice is how long the work may go on without a look at the network, which costs about 10 µs.
	timeSlice = 500 * time.Microsecond
	// backgroundRest leaves nearly all of the core to a higher rank, and starves no lower one.
	backgroundRest = 2 * time.Millisecond
)

// A pacer is called between the steps of long work, without Store.mu.
type pacer struct {
	began time.Time
	// When the poller was last waited for, and when a short read and any read last took a step, since began.
	polled, lastShort, lastRead atomic.Int64
	// hurriedUntil is later than now while batches have lately waited for background work (throttle.go).
	hurriedUntil atomic.Int64
}

func (p *pacer) now() int64 { return int64(time.Since(p.began)) }

// short is called by the work that a familiar question needs.
func (p *pacer) short() {
	now := p.now()
	p.lastShort.Store(now)
	p.lastRead.Store(now)
	p.step()
}

// read is called by a read that has proved long, so that short ones can pass it.
func (p *pacer) read() {
	p.lastRead.Store(p.now())
	p.giveWay(p.lastShort.Load())
}

func (p *pacer) hurried() bool { return p.now() < p.hurriedUntil.Load() }

// hasSpareCore reports whether a core is left to look at the network while a batch and a checkpoint each have one.
// They then need no pauses, which would wake other threads and take a third of a bulk load's time.
// A branch keeps to two cores, which leaves the rest to its cache. Raise its GOMAXPROCS for a large import: see journal 3811.
func hasSpareCore() bool { return runtime.GOMAXPROCS(0) > 2 }

// background paces a checkpoint or a move. One that batches are waiting for gives way to nothing, unless there is only one core.
func (p *pacer) background() {
	if !hasSpareCore() && (!p.hurried() || runtime.GOMAXPROCS(0) == 1) {
		p.idle()
	}
}

// idle paces work for which nobody is waiting.
func (p *pacer) idle() { p.giveWay(p.lastRead.Load()) }

// giveWay rests if the last step of some other work was just now. It then takes only half a slice at a time.
func (p *pacer) giveWay(last int64) {
	if p.ranFor(timeSlice/2) && last > 0 && p.now()-last < int64(backgroundRest) && runtime.GOMAXPROCS(0) == 1 {
		time.Sleep(backgroundRest)
		p.polled.Store(p.now())
	}
	p.step()
}

func (p *pacer) due() bool { return p.ranFor(timeSlice) }

func (p *pacer) ranFor(d time.Duration) bool { return p.now()-p.polled.Load() >= int64(d) }

// step paces any other work.
func (p *pacer) step() {
	if p.due() {
		awaitPoller()
		p.polled.Store(p.now())
	}
}

// paceLong paces a snapshot's long reads. Those of upkeep have the lowest rank.
func (p *Snapshot) paceLong() {
	if p.upkeep {
		p.store.pace.idle()
	} else {
		p.store.pace.read()
	}
}

// paceShort paces its short ones. In those upkeep holds tallies that a question may want, and so does not rest.
func (p *Snapshot) paceShort() {
	if p.upkeep {
		p.store.pace.step()
	} else {
		p.store.pace.short()
	}
}

// pollerPipe is nil if the process has no descriptors to spare.
var pollerPipe = sync.OnceValues(func() (r, w *os.File) {
	r, w, _ = os.Pipe()
	return r, w
})

// awaitPoller returns once the poller has run, and then all the goroutines that it woke.
// A sleep would do as much, but takes a millisecond on an idle core.
func awaitPoller() {
	if r, w := pollerPipe(); r != nil {
		// The writer runs only after the read has found the pipe empty. Neither can fail.
		go func() { _, _ = w.Write([]byte{0}) }()
		_, _ = r.Read(make([]byte, 1))
	}
	runtime.Gosched()
}
