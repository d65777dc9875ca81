package store

// The store's part of package spaces. A batch's entry in the log has its counts in the other spaces
// before those of its objects, so it applies whole. The state file has them all as of its checkpoint.

import (
	"fmt"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/spaces"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// AddOf is Add for a key of any space. The batch must also be told what it names there: see NamesOf.
func (b *Batch) AddOf(of item.Space, key []byte, values []uint64) error {
	if of == item.Objects {
		return b.Add(key, values)
	}
	largest, err := b.checkUpdate(key, values)
	if largest == 0 || err != nil {
		return err
	}
	b.builder().Add(of, key, values)
	b.otherCount++
	if b.otherCount%pacedUpdates == 0 {
		b.store.paceBatch()
	}
	id := b.store.opts.Secret.ID(key)
	id.Lo = manifest.Mix(id.Lo, uint64(of)) // the same key in another space makes another batch
	b.otherDigests.Add(id, values)
	return nil
}

// NamesOf says which counters the batch's producer gave in a space other than that of objects,
// and which it has there for only part of its traffic.
func (b *Batch) NamesOf(of item.Space, named, partial item.CounterSet) {
	all := item.CounterSet(1<<b.counters - 1)
	b.builder().Name(of, named&all, partial&all)
}

func (b *Batch) builder() *spaces.Builder {
	if b.others == nil {
		b.others = &spaces.Builder{Room: b.store.opts.limits.spaceBytes}
	}
	return b.others
}

// finishSpaces encodes what the batch has in the other spaces, and returns those that may not be stored.
func (b *Batch) finishSpaces() (withheld spaces.Set) {
	// A log's objects and times tell its batches apart. One that is made again from the same lines, as
	// by an import, must be the same batch even if the release or the fleet's settings have changed.
	if b.lines == nil || b.count == 0 {
		b.digests.Join(b.otherDigests)
	}
	// A batch that stands for no traffic neither names a space nor leaves one out.
	if b.others != nil && (b.Len() > 0 || b.partial != 0 || b.others.HasPartial()) {
		b.parts, withheld = b.others.Finish(b.store.expiredAt(0) != window.AllExpired)
		b.others = nil
	}
	return withheld
}

// tidySpaces runs on the committer, or in recovery. It works without the lock, since nobody else replaces s.spaces.
func (s *Store) tidySpaces() {
	s.mu.RLock()
	l, old := s.manifest, s.spaces
	expiry := s.expiry()
	s.mu.RUnlock()
	rules := spaces.Rules{Horizon: l.Horizon, Hour: s.hourSeconds(), Room: s.opts.limits.spaceBytes, HasEdge: func(first, last uint64) bool {
		i := sort.Search(len(l.Baselines), func(i int) bool { return l.Baselines[i].Seq >= first })
		return i < len(l.Baselines) && l.Baselines[i].Seq <= last
	}}
	tidy, expired := old.Expire(expiry)
	tidy, deleted := tidy.Tidy(rules)
	if expired || deleted { // only a checkpoint takes them off the disk
		s.committer.changes++
	}
	if tidy != old {
		s.mu.Lock()
		s.spaces = tidy
		s.mu.Unlock()
	}
}

// A spaceWindow is the part of a space that a selection covers.
type spaceWindow struct {
	*spaces.Sum
	since, until uint64
	lost         item.Loss
	// fault says why nothing bounds what it lacks, or is 0.
	fault item.Reason
}

func (p *Snapshot) sumSpace(sel item.Selection) (w spaceWindow, err error) {
	if err := sel.Check(); err != nil {
		return w, err
	}
	w.since, w.until, w.lost, err = p.window(sel)
	if err != nil {
		return w, err
	}
	w.fault = p.fault(sel, w.since, w.until)
	// A question without a window is about all that is kept.
	if deleted := p.spaces.Deleted(sel.Space); !sel.Windowed() {
		w.since = max(w.since, deleted)
	} else if w.since < min(deleted, w.until) && w.fault == 0 {
		w.fault = item.NotKept
	}
	keys := item.Selection{Space: sel.Space, Prefix: sel.Prefix, Filter: sel.Filter, Depth: sel.Depth}
	w.Sum = p.spaces.Sum(spaces.Query{Keys: keys, Since: w.since, Until: w.until}, p.store.opts.Secret, p.paceLong)
	if w.Straddled {
		return w, fmt.Errorf("%w: its counts by %s are not cut at that time", ErrWindowNotKept, sel.Space.Name())
	} else if w.Uncounted && w.fault == 0 {
		w.fault = item.NotCounted
	}
	return w, nil
}

func (p *Snapshot) spaceTable(sel item.Selection) (*Table, error) {
	w, err := p.sumSpace(sel)
	if err != nil {
		return nil, err
	}
	table, fits := w.Table(sel.Counter)
	if !fits {
		return nil, fmt.Errorf("%w: ask for a shorter window", ErrGroupOverflow)
	}
	return &Table{snapshot: p, sinceSeq: w.since, seq: w.until, lost: w.lost, space: table}, nil
}

// unnamed returns the bounds that level gives for each counter.
func (w spaceWindow) unnamed(counters int, level func(counter int) item.Level) (u item.Unnamed) {
	for counter := range counters {
		u.Set(counter, level(counter), w.fault)
	}
	return u
}

// SpaceTotals returns the sum of each counter over the keys of a selection in a space other than that of objects,
// and what those may lack. Unlike the sum of a table, they have the counts whose names are gone.
func (p *Snapshot) SpaceTotals(sel item.Selection) (totals []uint64, _ item.Unnamed, _ error) {
	w, err := p.sumSpace(sel)
	if err != nil {
		return nil, item.Unnamed{}, err
	}
	unnamed := w.unnamed(len(p.store.opts.Counters), func(counter int) item.Level {
		total, lacks, fits := w.Total(counter)
		totals = append(totals, total)
		if !fits {
			err = ErrGroupOverflow
		}
		return lacks
	})
	return totals, unnamed, err
}

// SpaceCoverage is Coverage for a space other than that of objects. It speaks only of the batches after since.
func (p *Snapshot) SpaceCoverage(of item.Space, since uint64) *item.Coverage {
	objects := p.Coverage()
	coverage := p.spaces.Coverage(of, objects.Counters, since, p.Seq())
	coverage.BytesServed, coverage.KeptSince = objects.BytesServed, objects.KeptSince
	if deleted := p.spaces.Deleted(of); deleted > 0 {
		coverage.KeptSince = max(coverage.KeptSince, p.keptAfter(deleted))
	}
	return coverage
}

// keptAfter returns a time since which every batch came after batch seq.
func (p *Snapshot) keptAfter(seq uint64) int64 {
	l, step := p.manifest, p.store.stepSeconds()
	last := l.LastBatch
	if i := slices.IndexFunc(l.Baselines, func(b manifest.Baseline) bool { return b.Seq >= seq }); i >= 0 {
		last = l.Baselines[i].After
	}
	if last.Provisional {
		last.Unix += p.lag
	}
	return (last.Unix/step + 1) * step
}

// readSpaces reads the blocks of a state file that follow its first.
func (st *state) readSpaces(file *disk.BlockFile) error {
	var blocks [][]byte
	for i := 1; i < file.Blocks(); i++ {
		block, err := file.Read(i, new([]byte))
		if err != nil {
			return err
		}
		blocks = append(blocks, block)
	}
	st.spaces = spaces.Load(blocks, st.Manifest.Seq-st.Manifest.Blank)
	if st.spaces == nil {
		return file.Malformed(1)
	}
	st.spaces = st.spaces.Dated(st.Manifest.PlacedFrom, st.Manifest.LastBatch.Unix)
	return nil
}
