package store

// Wide directories. The first read of a prefix takes time in proportion to its keys, and a dashboard asks about many
// of the widest at once, in one window. So upkeep finds the directories that have many keys, and keeps their
// filters ready. One scan of a window can then serve them all: it divides the slots into parts, each by the longest of
// those directories that its key has. A directory's tally is the sum of the parts under it.

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/branch/store/rows"
)

const (
	// A wide directory has at least one key in wideOneIn, by a sample of about wideSample.
	wideOneIn, wideSample = 50, 2000
	// It has at most mostWideDepth slashes. Together they have each key at most mostWideLevels times on average, which bounds their heads.
	mostWideDepth, mostWideLevels = 8, 3
	// They are looked for again after wideLife, or once the slots have grown by an eighth.
	wideLife = 10 * time.Minute
	// A shared scan is kept for sharedScanLife, which is longer than one poll of a dashboard.
	sharedScanLife = 15 * time.Second
	// While there are mostSharedScans, of about 1 MB each, other spans make none.
	mostSharedScans = 6
)

// wideDirectories are the last that were found, in a store of so many slots.
type wideDirectories struct {
	prefixes []string
	slots    uint32
	foundAt  time.Duration
}

// findWide returns the wide directories, the widest first.
func (s *Store) findWide() []string {
	s.mu.RLock()
	known, slots, keys := s.tallies.prefixes.wide, s.rows.Slots(), s.rows.Keys
	s.mu.RUnlock()
	if slots <= known.slots+known.slots/8 && s.uptime()-known.foundAt < wideLife {
		return known.prefixes
	}
	found := wideDirectories{widest(s.sampleKeys(1+keys/wideSample), s.opts.limits.wideDirectories), slots, s.uptime()}
	_ = s.whileOpen(func() { s.tallies.prefixes.wide = found })
	return found.prefixes
}

// sampleKeys returns one in so many of the keys in files. It may lack some, or have some that are forgotten.
func (s *Store) sampleKeys(oneIn int) (sample []string) {
	rank := 0
	_ = s.eachKeyFile(func(file *keyFile) func() (bool, error) {
		keys := keyCursor{file: file}
		return func() (bool, error) {
			if rank >= file.Keys {
				rank -= file.Keys
				return false, nil
			}
			key, err := keys.at(rank)
			sample, rank = append(sample, string(key)), rank+oneIn
			return true, err
		}
	}, s.pace.idle)
	return sample
}

// widest returns at most so many directories that are wide in a sample of keys. One that has nearly
// all of them is left out, since full URLs begin with several of those.
func widest(sample []string, most int) (wide []string) {
	counts := map[string]int{}
	for _, key := range sample {
		for end, depth := 0, 0; depth < mostWideDepth; depth++ {
			slash := strings.IndexByte(key[end:], '/')
			if slash < 0 {
				break
			}
			end += slash + 1
			counts[key[:end]]++
		}
	}
	maps.DeleteFunc(counts, func(_ string, n int) bool { return n*wideOneIn < len(sample) || 10*n > 9*len(sample) })
	room := mostWideLevels * len(sample)
	for _, dir := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], strings.Compare(a, b)) }) {
		room -= counts[dir]
		if room >= 0 && len(wide) < most {
			wide = append(wide, strings.Clone(dir))
		}
	}
	return wide
}

// A sharedScan has what one scan of a span has found in each part. It never changes.
type sharedScan struct {
	position uint64
	madeAt   time.Duration
	// The parts are by their directories. That of "" has the keys that are in none.
	parts map[string]*scan
}

// sharedScans counts those that are kept. The caller holds Store.mu.
func (ts *tallies) sharedScans() (n int) {
	for _, sp := range ts.spans {
		if sp.shared != nil {
			n++
		}
	}
	return n
}

// begin makes a tally that has no scan, at a snapshot's position or at another. The caller holds t.mu.
//
// It takes the span's shared scan if that has its directory. If there is none, the first wide directory is scanned alone,
// which costs less, and one that follows it soon makes the shared scan. So does a tally of all keys, which reads them all anyway.
func (t *tally) begin(p *Snapshot) error {
	if !t.readsBaselines() || t.sieve != nil || t.tree != nil || p.deepSlots(0, t.listed) > p.deepSlots(0, 0) {
		return t.scan(p)
	}
	if t.takeShared(p) {
		return nil
	}
	defer p.takeScanTurn()()
	if t.takeShared(p) {
		return nil
	}
	var d *division
	err := p.write(func() {
		ps, now := &p.store.tallies.prefixes, p.store.uptime()
		wide := slices.DeleteFunc(slices.Clone(ps.coded), func(f *filter) bool { return !f.ready || !slices.Contains(ps.wide.prefixes, f.prefix) })
		if len(wide) == 0 || t.filter != nil && !slices.Contains(wide, t.filter) {
			return
		}
		if (t.filter == nil || now < t.span.shareUntil) && (t.span.shared != nil || p.store.tallies.sharedScans() < mostSharedScans) {
			d = &division{prefixes: ps, wide: wide}
		}
		t.span.shareUntil = now + sharedScanLife
	})
	if err == nil && d != nil {
		err = t.span.scanShared(p, d)
	}
	if err != nil || d != nil && t.takeShared(p) {
		return err
	}
	return t.scanAlone(p)
}

// takeShared makes the tally from the span's shared scan, if that has its directory and the log of changes reaches back to it.
func (t *tally) takeShared(p *Snapshot) bool {
	var shared *sharedScan
	err := p.read(func() {
		if last := t.span.shared; last != nil && (t.ended() || last.position >= min(p.store.changes[t.counter].first, t.positionOf(p))) {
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
	for _, part := range under {
		for _, it := range part.above {
			if it.value > sum.floor {
				sum.above = append(sum.above, it)
			}
		}
	}
	t.take(p, sum, shared.position)
	return true
}

// scanShared makes the span's shared scan, unless a wide directory loses its code meanwhile.
func (sp *span) scanShared(p *Snapshot, d *division) error {
	p.store.metrics.scans.Inc()
	all := &tally{tallyKey: tallyKey{spanKey: sp.spanKey}}
	r, err := all.openChunks(p)
	if err != nil {
		return err
	}
	defer r.close()
	r.division = d
	// A part lists only as many slots as the shortest deep head. A question that needs more scans again.
	parts, each := make([]*scan, 1+len(d.wide)), p.roomFor(p.deepSlots(0, 0))
	room := scratch[slotValue](len(parts) * each)
	defer freeScratch(&room)
	for i := range parts {
		parts[i] = &scan{depth: p.deepSlots(0, 0), above: room[i*each:][:0:each]}
	}
	for chunk := range p.chunks() {
		if err := r.read(chunk); err != nil || d.lost {
			return err
		}
		for i, v := range r.values[:len(r.slots)] {
			part := parts[d.parts[i]]
			part.buckets[0][bucketOf(v)]++
			part.sum += v
			if v > part.floor {
				part.above = append(part.above, slotValue{r.slots[i], v, r.fixed[i]})
			}
		}
		for _, part := range parts {
			if part.endChunk() {
				part.raiseFloor()
			}
		}
	}
	shared := &sharedScan{position: all.positionOf(p), madeAt: p.store.uptime(), parts: map[string]*scan{"": parts[0]}}
	for i, part := range parts {
		part.count()
		part.raiseFloor()
		part.above = append([]slotValue(nil), part.above...)
		if i > 0 {
			shared.parts[d.wide[i-1].prefix] = part
		}
	}
	return p.write(func() { sp.shared = shared })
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
	codes := d.prefixes.codes
	for i, slot := range slots {
		d.parts[i] = d.byCode[codes[slot]]
	}
}
