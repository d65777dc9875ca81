package sim

import (
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
)

// This file is the model of the time that a branch's store takes. A first read must make some things, which the
// store then keeps. They are made one at a time on the branch's one core. Other reads pass them, but a call is answered as a whole.

// serveTime is how long a branch takes over a request that needs nothing made.
const serveTime = 2 * time.Millisecond

// A workKind is one kind of thing that a store makes.
type workKind int

const (
	// prefixTally sums a counter under a prefix, and windowTally in a window. One that slides is made ahead of time.
	prefixTally workKind = iota
	windowTally
	// siftedTally sums a counter of the keys that a pass has found.
	siftedTally
	// These are passes over the keys' text: for contains or exclude, for suffix alone, and for a depth.
	textPass
	suffixPass
	depthPass
	workKinds
)

// readTimes are those of a branch of timedKeys keys: a fixed part, and a part in proportion to the keys under
// the prefix. They are from BenchmarkFirstReads and BenchmarkReads in package store, and must follow those.
// Each filter pays for a whole pass here, though those that wait together share one.
var readTimes = [workKinds]struct{ fixed, allKeys time.Duration }{
	prefixTally: {7 * time.Millisecond, 45 * time.Millisecond},
	windowTally: {70 * time.Millisecond, 30 * time.Millisecond},
	siftedTally: {10 * time.Millisecond, 50 * time.Millisecond},
	textPass:    {5 * time.Millisecond, 200 * time.Millisecond},
	suffixPass:  {5 * time.Millisecond, 130 * time.Millisecond},
	depthPass:   {5 * time.Millisecond, 230 * time.Millisecond},
}

const timedKeys = 5_000_000

// A workItem is a thing that a store has made. The selection has only what the thing depends on, and since and end are those of a window.
type workItem struct {
	workKind
	selection  item.Selection
	since, end uint64
}

// A workSchedule is what one process of a branch has made, or is making.
type workSchedule struct {
	readyAt map[workItem]time.Duration
	freeAt  time.Duration
}

// readyFor returns when the branch will have made all that some reads need, which arrive now.
func (b *branch) readyFor(reads *wire.Reads) time.Duration {
	f, w := b.fleet, &b.schedule
	ready := f.now
	need := func(m workItem) {
		if _, begun := w.readyAt[m]; !begun {
			w.freeAt = max(w.freeAt, f.now) + b.timeToMake(m)
			w.readyAt[m] = w.freeAt
		}
		ready = max(ready, w.readyAt[m])
	}
	for _, read := range reads.Reads {
		s := read.Selection.Item()
		if _, known := f.library.numbers[s.Prefix]; !known || read.Ask.GetLookup() != nil || f.config.ReadTimes == 0 {
			continue
		}
		tally := workItem{workKind: prefixTally, selection: keysOf(s)}
		if s.Filter != (item.Filter{}) {
			pass := workItem{workKind: textPass, selection: item.Selection{Prefix: s.Prefix, Filter: s.Filter}}
			if s.Filter == (item.Filter{Suffix: s.Filter.Suffix}) {
				pass.workKind = suffixPass
			}
			tally.workKind = siftedTally
			need(pass)
		}
		if s.Depth > 0 {
			tally.workKind = siftedTally
			need(workItem{workKind: depthPass, selection: item.Selection{Prefix: s.Prefix, Depth: s.Depth}})
		}
		now := b.seqAt(f.time())
		if since, end := b.span(s, now); since > 0 || end < now {
			tally.workKind, tally.since = windowTally, since
			if end < now {
				tally.end = end
			}
		} else if tally.selection == (item.Selection{}) {
			continue // the store always has these
		}
		for _, counter := range item.CounterSet(read.Ask.GetAlso()).With(s.Counter).All() {
			tally.selection.Counter = counter
			before := tally
			before.since = b.seqAt(time.Unix(window.At(f.time(), f.hourSeconds()).Floor(time.Unix(s.Since-1, 0)), 0))
			if at, slides := w.readyAt[before]; slides && tally.workKind == windowTally && tally.end == 0 {
				w.readyAt[tally] = at
			}
			need(tally)
		}
	}
	return ready + serveTime
}

func (b *branch) timeToMake(m workItem) time.Duration {
	l, t := b.fleet.library, readTimes[m.workKind]
	dir, keys, under := l.numbers[m.selection.Prefix], 0.0, 0.0
	for _, s := range l.workload.Branches[b.Index].Shelves {
		x := l.indexes[s.Pool]()
		keys += float64(s.Len)
		under += float64(s.Len) * float64(x.dirStarts[l.end[dir]]-x.dirStarts[dir]) / float64(len(x.dirs))
	}
	return time.Duration(b.fleet.config.ReadTimes * (float64(t.fixed)*keys + float64(t.allKeys)*under) / timedKeys)
}
