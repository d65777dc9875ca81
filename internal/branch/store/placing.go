package store

// Placing. A window is a run of consecutive batches, and a log's line belongs to the window in which its
// request ended. Both hold if batches come in the order of their lines, however late they come. So each
// batch is placed at a time, and baselines are cut by those times:
//
//   - A batch that gives no time is placed at its arrival.
//   - A log's batch is placed at the time of its lines, but never before the last batch that was placed,
//     and never after its own arrival. After an outage, a shipper's backlog thus fills the steps that it missed.
//   - A log's batch that stands for no lines is blank. It is not placed, and so stands in the way of no backlog.
//
// Lines that this leaves in another window than their own are recorded as misplaced (gaps.go).
//
// A placed time is kept as so many seconds before an arrival. The timeline and ageing see only arrivals, so
// no time in a log can move the clock or have a key forgotten. Doubt about an arrival carries over to its place,
// unless the lines are from before that doubt can have begun, as those of an import or a long backlog are.

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/window"
)

// OfLog says that the batch was made from a log. What it says of that is part of its contents, which a replay must match.
func (b *Batch) OfLog(lines *window.Lines) {
	b.lines = lines
	if !lines.Ended.IsZero() && !lines.DatedLater || len(lines.Gaps) > 0 {
		b.digests.Leading += xxh3.HashString(lines.String())
	}
}

// PassLogs tells the store of a time before which every shipper has sent all the lines of its log, or 0 if one has
// never caught up. Without shippers it is nil. It is not saved.
func (s *Store) PassLogs(passed *int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.passed = passed
}

// HoldLogs tells the store whether a shipper holds back lines until a person gives it a flag.
// Any question that reaches past the time of PassLogs then lacks them. It is not saved.
func (s *Store) HoldLogs(held bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.logsHeld = held
}

// Now returns the time as the store knows it.
func (s *Store) Now() time.Time {
	s.mu.RLock()
	defer s.mu.RUnlock()
	now, _ := s.now()
	return now
}

// LastPlaced returns the time, in Unix seconds, before which no more lines can be placed. It is 0 if the store has only blank batches.
func (s *Store) LastPlaced() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.LastPlaced().Unix
}

// passedAt returns the time of PassLogs as of now, and whether there are shippers. The caller holds s.mu.
func (s *Store) passedAt(now int64) (passed int64, shipped bool) {
	if s.passed != nil && *s.passed < now+window.Grace { // any later was read from a wrong clock
		passed = min(*s.passed, now)
	}
	return passed, s.passed != nil
}

// bootSlack is how long a cache may go on serving after its machine has saved the time for the next boot.
const bootSlack = 10 * time.Second

// place decides where the group's next batch goes. It returns nil for one that is not of a log.
func (g *group) place(b *Batch) *manifest.Placement {
	if b.lines == nil {
		return nil
	}
	// A cache on this machine dates its lines by the wall clock, which the timeline may know to be wrong.
	var wallAhead int64
	if ahead := g.opts.Now().Unix() - g.now; abs(ahead) > g.tolerance() {
		wallAhead = ahead
	}
	uncounted := b.lacksKeys || (b.partial != 0 || len(b.parts) > 0) && !b.lines.Ended.IsZero()
	p := &manifest.Placement{Blank: b.Len() == 0 && !uncounted, Gaps: g.dateGaps(b.lines.Gaps, wallAhead), BytesServed: b.lines.BytesServed, Imported: b.lines.Imported}
	p.SpacesDigest = b.spacesDigest
	for i := range p.Gaps {
		p.Gaps[i].By = b.producer
	}
	ended, strays := b.lines.Ended, b.lines.Strays
	if p.Blank || ended.IsZero() {
		return p
	}
	// A clock with no battery goes on from the shutdown, so lines from before the boot need not share its error.
	beforeBoot := ended[0] <= g.opts.Now().Add(bootSlack-g.opts.Uptime().Elapsed).Unix()
	if wallAhead != 0 && abs(ended[1]-wallAhead-g.now) < window.Grace {
		ended = window.Period{ended[0] - wallAhead, ended[1] - wallAhead}
		if beforeBoot {
			p.Misplaced = append(p.Misplaced, ended.Join(b.lines.Ended))
		}
	}
	g.mu.RLock()
	passed, shipped := g.passedAt(g.now)
	g.mu.RUnlock()
	l, grid := g.manifest, g.calendar().Grid(time.Unix(g.now, 0))
	earliest := min(l.LastPlaced().Unix, g.now)

	if ended[1] > g.now+window.Grace {
		// One of the clocks is wrong. If it is the log's, the lines are from any time since its shipper last caught up.
		if since := max(passed, 1); shipped && since <= g.now-window.Grace {
			p.Misplaced = append(p.Misplaced, window.Period{since, g.now})
		}
		if !l.Timeline.Known {
			p.Misplaced = append(p.Misplaced, ended.Join(strays))
		}
		return p
	}

	prompt := g.now-ended[0] < window.Grace
	switch {
	case prompt && !l.Timeline.Known && !beforeBoot: // its arrival will be put right once the time is known
		earliest = g.now
	case prompt: // a window that has been answered for stays as it was
		earliest = max(earliest, min(g.answered.Load(), g.now))
	case ended[1] <= passed-window.Grace: // the shipper had no such line then, so the log's time may be the wrong one
		earliest = max(earliest, passed)
		if passed <= g.now-window.Grace { // the requests are then from any time since
			p.Misplaced = append(p.Misplaced, window.Period{passed, g.now})
		}
	}
	end := max(earliest, min(ended[1], g.now))
	start := min(max(earliest, grid.Floor(time.Unix(end, 0)), ended.Join(strays)[0]), end)
	p.StartLate, p.Late = g.now-start, g.now-end
	p.Fixed = wallAhead == 0 && l.CanFix(end)
	// A quiet branch answers for edges that the grid no longer has, so every step counts as one.
	edge := start - start%g.stepSeconds()
	// A log is in order only to within seconds, so the first lines of a step's batch may be from just before it.
	if !prompt && (ended[1] < edge || ended[0] <= edge-window.Grace) {
		p.Misplaced = append(p.Misplaced, ended)
	}
	if !strays.IsZero() && strays[0] < edge {
		p.Misplaced = append(p.Misplaced, strays)
	}
	return p
}
