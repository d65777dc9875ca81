package store

// One scan of a window serves all the wide directories, in both of the counters that are kept ready. It divides the
// slots into parts, each by the longest of those directories that its key has. A directory's tally is the sum of the
// parts under it. Most of a scan's time is the wait for its rows, and those have the second counter too.

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

const (
	// A shared scan is kept for sharedScanLife, which is longer than one poll of a dashboard.
	sharedScanLife = 15 * time.Second
	// While there are mostSharedScans, of about 1 MB each, other spans make none. They are then kept only for crowdedScanLife.
	mostSharedScans, crowdedScanLife = 6, 5 * time.Second
)

// A sharedScan has what one scan has found in each part of a span. It never changes.
type sharedScan struct {
	position uint64
	madeAt   time.Duration
	// The parts are by their directories. That of "" has the keys that are in none.
	parts map[string]*scan
}

// sharing has the shared scans that are kept, and says in which windows more are worth making. It is guarded by Store.mu.
type sharing struct {
	scans map[spanKey]*sharedScan
	// windows are by the keys of their first counter's spans.
	windows map[spanKey]*demand
}

// A demand counts the tallies of wide directories that have needed a scan in one window, each soon after the last.
type demand struct {
	tallies atomic.Int64
	lastAt  time.Duration
}

// demand counts one more tally in a span's window, and makes room for its scans.
func (sh *sharing) demand(window spanKey, now time.Duration) *demand {
	if sh.windows == nil {
		sh.scans, sh.windows = map[spanKey]*sharedScan{}, map[spanKey]*demand{}
	}
	if len(sh.scans)+item.ReadyCounters > mostSharedScans {
		maps.DeleteFunc(sh.scans, func(_ spanKey, sc *sharedScan) bool { return now-sc.madeAt > crowdedScanLife })
	}
	window.counter = 0
	d := sh.windows[window]
	if d == nil || now-d.lastAt > sharedScanLife {
		d = new(demand)
		sh.windows[window] = d
	}
	d.lastAt = now
	d.tallies.Add(1)
	return d
}

func (sh *sharing) evict(now time.Duration) {
	maps.DeleteFunc(sh.scans, func(_ spanKey, sc *sharedScan) bool { return now-sc.madeAt > sharedScanLife })
	maps.DeleteFunc(sh.windows, func(_ spanKey, d *demand) bool { return now-d.lastAt > sharedScanLife })
}

// counters returns those that a shared scan for a span should take, its own first. It returns none if there is no room.
// A window that has ended reads no rows, and so gains nothing from a second counter.
func (sh *sharing) counters(key spanKey, ready int) (counters []int) {
	own, room := key.counter, mostSharedScans-len(sh.scans)
	if sh.scans[key] == nil {
		room--
	}
	if room < 0 {
		return nil
	}
	counters = []int{own}
	for key.counter = range ready {
		if own < ready && !key.ended() && key.counter != own && sh.scans[key] == nil && len(counters) <= room {
			counters = append(counters, key.counter)
		}
	}
	return counters
}

// readyWide returns the wide directories whose slots have been found, the longest first.
func (ps *prefixes) readyWide() []*filter {
	return slices.DeleteFunc(slices.Clone(ps.coded), func(f *filter) bool { return !f.ready || !slices.Contains(ps.wide.prefixes, f.prefix) })
}

// begin makes a tally that has no scan, at a snapshot's position or at another. The caller holds t.mu.
//
// It takes the span's shared scan if that has its directory. If there is none, the first wide directory in a window is scanned alone,
// which costs less, unless another comes meanwhile. One that follows it soon makes the shared scan. So does a tally of all keys if
// that adds little: in a window that has ended, or whose slots the rows know.
func (t *tally) begin(p *Snapshot) error {
	if !t.readsBaselines() || t.sieve != nil || t.tree != nil || p.deepSlots(0, t.listed) > p.deepSlots(0, 0) {
		return t.scan(p)
	}
	if t.takeShared(p) {
		return nil
	}
	ts := &p.store.tallies
	var asked *demand
	cheap := t.filter == nil
	err := p.write(func() {
		if wide := ts.prefixes.readyWide(); len(wide) > 0 && (t.filter == nil || slices.Contains(wide, t.filter)) {
			asked = ts.sharing.demand(t.spanKey, p.store.uptime())
		}
		cheap = cheap && (t.ended() || p.store.rows.Touched.Knows(t.sinceSeq))
	})
	if err != nil {
		return err
	} else if asked == nil {
		return t.scan(p)
	}
	defer p.takeScanTurn()()
	if t.takeShared(p) {
		return nil
	}
	if joined := func() bool { return asked.tallies.Load() > 1 }; !cheap && !joined() {
		if err := t.scanUnless(p, joined); err != nil || t.scanned() {
			return err
		}
	}
	if err := t.scanShared(p); err != nil || t.takeShared(p) {
		return err
	}
	return t.scanAlone(p)
}

// spareValues has room for takeShared. A poll's garbage would otherwise cost several collections.
var spareValues = sync.Pool{New: func() any { return new([]slotValue) }}

// takeShared makes the tally from its span's shared scan, if that has its directory and the log of changes reaches back to it.
func (t *tally) takeShared(p *Snapshot) bool {
	var shared *sharedScan
	err := p.read(func() {
		if last := p.store.tallies.sharing.scans[t.spanKey]; last != nil && (t.ended() || last.position >= min(p.store.changes[t.counter].first, t.positionOf(p))) {
			shared = last
		}
	})
	if err != nil || shared == nil || shared.parts[t.keys.prefix] == nil {
		return false
	}
	sum, under := new(scan), []*scan(nil)
	for dir, part := range shared.parts {
		if strings.HasPrefix(dir, t.keys.prefix) {
			sum.summary.add(&part.summary)
			sum.floor, under = max(sum.floor, part.floor), append(under, part)
		}
	}
	sum.depth = p.deepSlots(sum.summary.levels.Above(0), t.listed)
	sum.raiseFloor()
	room := spareValues.Get().(*[]slotValue)
	defer spareValues.Put(room)
	sum.above = (*room)[:0]
	for _, part := range under {
		sum.above = appendAbove(sum.above, part.above, sum.floor)
	}
	*room = sum.above
	t.take(p, sum, shared.position)
	return true
}

// scanShared makes the span's shared scan, unless there is no room for it or a wide directory loses its code meanwhile.
func (k spanKey) scanShared(p *Snapshot) error {
	ts := &p.store.tallies
	d := &division{prefixes: &ts.prefixes}
	var counters []int
	err := p.read(func() {
		d.wide, counters = ts.prefixes.readyWide(), ts.sharing.counters(k, min(item.ReadyCounters, p.store.rows.Dense))
	})
	if err != nil || len(counters) == 0 {
		return err
	}
	p.store.metrics.scans.Inc()
	all := &tally{tallyKey: tallyKey{spanKey: k}}
	r, err := all.openChunks(p)
	if err != nil {
		return err
	}
	defer r.close()
	r.division = d
	for _, counter := range counters[1:] {
		if err := r.addColumn(new(spanColumn), counter); err != nil {
			return err
		}
	}
	// A part lists only as many slots as the shortest deep head. A question that needs more scans again.
	parts, depth := make([]scan, len(counters)*(1+len(d.wide))), p.deepSlots(0, 0)
	for i := range parts {
		parts[i].depth, parts[i].above = depth, make([]slotValue, 0, depth+depth/2+1)
	}
	byCounter := slices.Collect(slices.Chunk(parts, 1+len(d.wide)))
	for chunk := range p.chunks() {
		if err := r.read(chunk); err != nil || d.lost {
			return err
		}
		for i, column := range r.columns {
			d.add(byCounter[i], r.slots, column)
		}
	}
	for i, parts := range byCounter {
		all.counter = counters[i]
		shared := &sharedScan{position: all.positionOf(p), madeAt: p.store.uptime(), parts: map[string]*scan{"": &parts[0]}}
		for i := range parts {
			parts[i].count()
			if i > 0 {
				shared.parts[d.wide[i-1].prefix] = &parts[i]
			}
		}
		if err := p.write(func() { ts.sharing.scans[all.spanKey] = shared }); err != nil {
			return err
		}
	}
	return nil
}

// add takes the values of the slots that were last placed into their parts.
func (d *division) add(parts []scan, slots []uint32, c *spanColumn) {
	var large places
	n := uint64(0)
	for i, v := range c.values[:len(slots)] {
		part := &parts[d.parts[i]]
		part.buckets[0][bucketOf(v)]++
		part.sum += v
		large[n%rows.ChunkSlots], n = uint16(i), n+(part.floor-v)>>63
	}
	for _, i := range large[:n] {
		part := &parts[d.parts[i]]
		if len(part.above) == cap(part.above) {
			part.count()
			part.raiseFloor()
		}
		if c.values[i] > part.floor {
			part.list(slots[i], c.values[i], c.fixed[i])
		}
	}
	for i := range parts {
		parts[i].carrySum()
	}
}

// A division says which part each slot is in: 0, or one more than the place of its directory.
type division struct {
	prefixes *prefixes
	wide     []*filter // the longest prefix first
	// byCode has the part of each code, as of so many recodings. Lost means that a directory no longer has a code.
	byCode    [256]uint8
	recodings uint64
	lost      bool
	// parts has those of the slots that were last placed.
	parts [rows.ChunkSlots]uint8
}

// place finds the parts of some slots of a chunk. The caller holds Store.mu.
func (d *division) place(slots []uint32) {
	if d.recodings != d.prefixes.recodings {
		d.recodings, d.byCode = d.prefixes.recodings, [256]uint8{}
		for i, f := range slices.Backward(d.wide) {
			d.lost = d.lost || !slices.Contains(d.prefixes.coded, f)
			for code, covered := range &f.covers {
				if covered == 1 {
					d.byCode[code] = uint8(1 + i)
				}
			}
		}
	}
	codes, parts := d.prefixes.codes, d.parts[:len(slots)]
	for i, slot := range slots {
		parts[i] = d.byCode[codes[slot]]
	}
}
