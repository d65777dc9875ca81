package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/window"
)

// recapper makes the roofs of a recap. Every increment passes through its meter, which Store.mu guards.
type recapper struct {
	meter *item.Meter
	// dates has the last result of keptDates.
	dates atomic.Pointer[stepDates]

	mu sync.Mutex
	// before bounds the batches from before the meter began. It is nil until they have been read, which was last tried in the step tried.
	before *item.Roof
	tried  int64
}

type stepDates struct {
	step     int64
	settings string
	times    []int64
}

// Recap returns what a coordinator needs, beside outlines, to bound the snapshot in any window. Only the first call of a process reads any rows.
func (p *Snapshot) Recap() item.Recap {
	l, step := p.manifest, p.store.stepSeconds()
	r := item.Recap{Step: p.takenAt.Unix() / step * step, Roofs: slices.Clone(p.roofs), Losses: l.LossCount}
	hopeful := p.reading(l, p.known)
	gapless := p
	r.Gaps = p.recapGaps()
	if len(r.Gaps) > 0 {
		without := *l
		without.LogGaps = nil
		gapless = p.reading(&without, p.confirmed)
	}
	addFurther := func(time int64, sel item.Selection) {
		if since, sound := gapless.startOf(sel); sound {
			r.Further = append(r.Further, item.Edge{Time: time, Seq: since})
		}
	}
	add := func(time int64, sel item.Selection) {
		if since, sound := p.startOf(sel); sound {
			r.Edges = append(r.Edges, item.Edge{Time: time, Seq: since})
			return
		} else if p.confirmed != hopeful.confirmed {
			if since, sound := hopeful.startOf(sel); sound {
				r.Doubted = append(r.Doubted, item.Edge{Time: time, Seq: since})
			}
		}
		if gapless != p && time != item.NoWindow {
			addFurther(time, sel)
		}
	}
	add(item.NoWindow, item.Selection{})
	add(item.NoStart, item.Selection{Until: r.Step + step})
	times := window.Edges(r.Step, p.store.hourSeconds())
	for _, time := range times {
		if time > item.NoStart {
			add(time, item.Selection{Since: time})
		}
	}
	for _, time := range p.keptDates(r.Step) {
		if time > item.NoStart && !slices.Contains(times, time) {
			addFurther(time, item.Selection{Since: time})
		}
	}
	if r.Roofs[0].SinceSeq > 0 {
		if before := p.roofOfAll(r.Step); before != nil {
			r.Roofs[0] = r.Roofs[0].After(*before)
		}
	}
	for i, roof := range r.Roofs {
		overflowed := func(c manifest.Counted) bool { return c.LeftOut.Overlaps(roof.SinceSeq, l.Seq) }
		r.Roofs[i].Full = l.OverflowAllowed && slices.ContainsFunc(l.Counted[:len(p.store.opts.Counters)], overflowed)
	}
	return r
}

// reading returns a snapshot that judges windows by another manifest or clock. It reads no rows.
func (p *Snapshot) reading(l *manifest.Manifest, confirmed bool) *Snapshot {
	return &Snapshot{store: p.store, manifest: l, takenAt: p.takenAt, known: p.known, confirmed: confirmed, shipped: p.shipped, passed: p.passed, logsHeld: p.logsHeld}
}

// recapGaps returns periods that cover all gaps. They are of whole steps, so a gap that lasts changes a recap only once in each.
func (p *Snapshot) recapGaps() (gaps [][2]int64) {
	var periods []window.Period
	step := p.store.stepSeconds()
	for _, gap := range p.manifest.LogGaps {
		until := gap.Until.Unix
		if gap.Until.Provisional && !p.confirmed {
			until = 1 << 40 // nobody knows when it ended
		}
		periods = append(periods, window.Period{gap.Since / step * step, until/step*step + step - 1})
	}
	for _, united := range window.Unite(periods, item.MostGaps) {
		gaps = append(gaps, united)
	}
	return gaps
}

// keptDates returns the starts of the fleet's days and months that may be kept in a step, the newest first.
func (p *Snapshot) keptDates(step int64) []int64 {
	last := p.store.recapper.dates.Load()
	if settings := p.manifest.Texts[SettingsText].Value; last == nil || last.step != step || last.settings != settings {
		last = &stepDates{step, settings, p.store.zonesOf(p.manifest).Calendar(p.store.hourSeconds()).Dates(step)}
		p.store.recapper.dates.Store(last)
	}
	return last.times
}

// startOf returns how many batches come before a selection's window, and whether nothing is amiss in it. It reads no rows.
func (p *Snapshot) startOf(sel item.Selection) (since uint64, sound bool) {
	since, until, lost, err := p.window(sel)
	return since, err == nil && !lost.Any() && p.logFault(sel, since, until) == 0 && !p.manifest.LackedKeys.Overlaps(since, until)
}

// roofOfAll returns a roof of all that was kept at some snapshot of this process, or nil if that cannot be read.
func (p *Snapshot) roofOfAll(step int64) *item.Roof {
	r := &p.store.recapper
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.before != nil || r.tried == step {
		return r.before
	}
	r.tried = step
	var roof item.Roof
	for c := range p.store.opts.Counters {
		t, err := p.table(item.Selection{Counter: c})
		if err != nil {
			return nil
		}
		const rounding = 1.001
		roof.Most[c], roof.Sum[c] = t.Histogram().Leaving(0, 0), item.LevelAbove(uint64(min(t.Total()*rounding, item.MaxValue+1)))
		roof.SinceSeq, err = t.SinceSeq(), t.Err()
		t.Close()
		if err != nil {
			return nil
		}
	}
	r.before = &roof
	return r.before
}

// End returns the point and the digest at which the snapshot's lineage ends.
func (p *Snapshot) End() lineage.Tip {
	l := p.manifest
	end := lineage.Tip{Point: lineage.Point{Run: lineage.Root, Seq: l.Seq}, Digest: l.Digests.Last()}
	if l.RunCount > 0 {
		end.Run = l.Runs.Last()
	}
	return end
}

// LeadsThrough reports whether the snapshot has the very batches of an End, under the same numbers.
func (p *Snapshot) LeadsThrough(end lineage.Tip) bool { return p.manifest.LeadsThrough(end) }
