package store

// No one clock is believed. The time is known when a coordinator's clock agrees
// with a second, independent one:
//
//   - the branch's wall clock, which is how nearly every boot learns it;
//   - the branch's timeline, once that is known;
//   - the wall clocks of most of the fleet, in which case the coordinator sends a
//     Correction. Only that can overrule what the branch already knows.

import (
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// agreementPatience is how long HearTime waits for the log, which may be on a hung disk.
const agreementPatience = 2 * time.Second

func (s *Store) hourSeconds() int64 { return int64(s.opts.Hour / time.Second) }

func (s *Store) stepSeconds() int64 { return window.Step(s.hourSeconds()) }

func (s *Store) tolerance() int64 { return window.ToleranceSeconds(s.hourSeconds()) }

func (s *Store) agree(aMicros, bMicros int64) bool {
	return abs(aMicros-bMicros) <= manifest.MicrosPerSecond*s.tolerance()
}

// A Correction says what time it was at an uptime that the branch reported.
type Correction struct {
	Uptime time.Duration
	Time   time.Time
}

// A ClockReading is the machine's two clocks at one instant.
type ClockReading struct {
	Wall   time.Time
	Uptime uptime.Reading
}

// readClocks reads the wall clock and the uptime. It tries again if the process was held up between the two, since
// that would look as if the wall clock had been set.
func (s *Store) readClocks() ClockReading {
	for tries := 1; ; tries++ {
		r := ClockReading{Uptime: s.opts.Uptime(), Wall: s.opts.Now()}
		if s.opts.Uptime().Elapsed-r.Uptime.Elapsed < 50*time.Microsecond || tries == 10 {
			return r
		}
	}
}

func (r ClockReading) uptimeMicros() int64 { return r.Uptime.Elapsed.Microseconds() }

func (r ClockReading) wallOffset() int64 { return r.Wall.UnixMicro() - r.uptimeMicros() }

// hearing is what coordinators have said of the time. Store.mu guards it.
type hearing struct {
	newest manifest.Agreement
	// measuredAt is the uptime at which its offset was measured, and not just found to be near enough.
	measuredAt int64
	// wallAhead is how far the wall clock was ahead at the last agreement. That much is its own error, and no pause.
	wallAhead int64
	// lead is the furthest that an agreeing request's time was ahead of the branch's: in the period that began at the uptime leadSince, and in the one before.
	lead, leadBefore, leadSince int64
	// starts has some of the newest groups, at most one a second.
	starts []groupStart
	// coordinators has the clocks that have yet to be logged.
	coordinators []manifest.CoordinatorClock
	// due asks the committer for a group. It was last set at the uptime askedAt, when the newest
	// agreement was that of the uptime askedWith. A request that was held up moves only the first.
	due                bool
	askedAt, askedWith int64
	// logged, if anyone waits for that group, is closed after it.
	logged chan struct{}
}

// heldUp returns by how much a request, whose time is so far ahead of the branch's, took longer than the promptest of late.
// One that was sent before a pause agrees with the clocks that the pause has stopped, and so speaks only for the time up to its sending.
func (h *hearing) heldUp(lead, up, tolerance int64) int64 {
	if h.leadSince == 0 {
		h.leadSince = up
	} else if abs(up-h.leadSince) > 2*manifest.MicrosPerSecond*tolerance {
		h.lead, h.leadBefore, h.leadSince = lead, h.lead, up
	}
	h.lead = max(h.lead, lead)
	return max(h.lead, h.leadBefore) - lead
}

// A groupStart says that every batch after a seq came at an uptime, or later, and which offset stamped it.
type groupStart struct {
	seq                        uint64
	uptimeMicros, offsetMicros int64
}

// keptStarts covers the time from one poll's reply to the next poll, on the slowest link.
const keptStarts = 64

func (h *hearing) noteGroup(start groupStart) {
	if n := len(h.starts); n == 0 || start.uptimeMicros >= h.starts[n-1].uptimeMicros+manifest.MicrosPerSecond {
		h.starts = append(h.starts[max(n+1-keptStarts, 0):], start)
	}
}

// unseenSince returns an instant before which a request's sender had seen every batch, at worst that of the boot. A batch
// that it had not seen may have come after a pause that began while the request was in flight. The caller holds s.mu.
func (s *Store) unseenSince(seen uint64, r ClockReading, offset int64) groupStart {
	l := s.manifest
	seen = max(seen, l.Timeline.BootSeq)
	if !l.LastBatch.Provisional || !s.follows(l, r) {
		seen = max(seen, l.Seq)
	}
	if seen > l.Seq || seen == l.Seq && !s.boundary.isOpen() {
		return groupStart{seen, r.uptimeMicros(), offset}
	}
	for _, start := range slices.Backward(s.hearing.starts) {
		if start.seq <= seen {
			return start
		}
	}
	return groupStart{}
}

// follows reports whether a manifest's timeline is that of the reading's boot.
// Uptime goes back only if a virtual machine is reverted, which is as good as a boot.
func (s *Store) follows(l *manifest.Manifest, r ClockReading) bool {
	t := l.Timeline
	var latest int64
	if t.Known {
		latest = t.Agreed
	}
	if l.LastBatch.Provisional {
		latest = max(latest, l.LastBatch.Unix)
	}
	return t.Boot == r.Uptime.Boot && (r.uptimeMicros()+t.OffsetMicros)/manifest.MicrosPerSecond >= latest-3*s.tolerance()
}

// Heard is what the store made of the time in one request.
type Heard struct {
	ClockReading
	// WallAgrees is set if the machine's wall clock is right.
	WallAgrees bool
	// agreed is zero unless a second clock agreed with the request's.
	agreed manifest.Agreement
	sent   time.Time
}

// HearTime is HearRequest for a request that was surely sent after every batch, and says nothing of steps.
func (s *Store) HearTime(sent time.Time, c *Correction) Heard {
	return s.HearRequest(sent, manifest.CoordinatorClock{}, math.MaxUint64, c)
}

// HearRequest tells the store when a coordinator sent a request, by that coordinator's clock, and which seq it had seen
// by then. It passes on its correction if there is one. The request's snapshot is then taken with PinFor.
func (s *Store) HearRequest(sent time.Time, sender manifest.CoordinatorClock, seen uint64, c *Correction) Heard {
	s.mu.Lock()
	r, l, h := s.readClocks(), s.manifest, &s.hearing
	up, boot := r.uptimeMicros(), r.Uptime.Boot
	if h.newest.Boot != boot || h.newest.UptimeMicros > up+manifest.MicrosPerSecond*s.tolerance() {
		h.newest, h.measuredAt = manifest.Agreement{}, 0
	}
	known := l.Timeline.Known && s.follows(l, r)
	offset, agreed := l.Timeline.OffsetMicros, known
	if h.newest.Boot != "" {
		offset, agreed = h.newest.OffsetMicros, true
	}
	// Two clocks that agree with the fleet's can be twice the tolerance apart. So the wall clock may not
	// replace an offset that bears out the timeline by one that contradicts it, which would pass for a pause or a revert.
	wallFits := func(offset int64) bool {
		contradicts := func(offset int64) bool { return known && !s.agree(offset, l.Timeline.OffsetMicros) }
		return s.agree(r.wallOffset(), offset) && (contradicts(offset) || !contradicts(r.wallOffset()))
	}
	if c != nil && c.Uptime <= r.Uptime.Elapsed && c.Uptime.Microseconds() >= h.measuredAt && s.isPossible(c, r) {
		offset, agreed, h.measuredAt = c.Time.UnixMicro()-c.Uptime.Microseconds(), true, c.Uptime.Microseconds()
		// A correction can be off by a round trip, so a wall clock that it bears out is preferred.
		if wallFits(offset) {
			offset = r.wallOffset()
		}
		h.newest = manifest.Agreement{Boot: boot, UptimeMicros: max(h.measuredAt, h.newest.UptimeMicros), OffsetMicros: offset}
	}
	// The wall clock is the more precise, since a request takes time to arrive.
	wallAgrees := s.agree(r.Wall.UnixMicro(), sent.UnixMicro())
	if agreed {
		wallAgrees = wallAgrees && wallFits(offset)
	} else {
		wallAgrees = wallAgrees && r.Wall.Unix() >= l.Timeline.Agreed-s.tolerance()
	}
	if wallAgrees {
		offset, h.measuredAt = r.wallOffset(), up
	}
	heard := Heard{ClockReading: r, WallAgrees: wallAgrees, sent: sent}
	if wallAgrees || agreed && s.agree(up+offset, sent.UnixMicro()) {
		at := up
		if !r.Uptime.Steady {
			// A small change of the offset moves an agreement's time, and no batch's. So earlier instants keep their times.
			then := func(uptimeMicros, offsetMicros int64) int64 {
				return max(uptimeMicros-min(abs(offset-offsetMicros), manifest.MicrosPerSecond*s.tolerance()), 0)
			}
			unseen := s.unseenSince(seen, r, offset)
			at = min(then(unseen.uptimeMicros, unseen.offsetMicros), up-h.heldUp(sent.UnixMicro()-up-offset, up, s.tolerance()))
			if t := l.Timeline; known {
				at = max(at, then(t.Agreed*manifest.MicrosPerSecond-t.OffsetMicros, t.OffsetMicros))
			}
			at = min(up, max(at, then(h.newest.UptimeMicros, h.newest.OffsetMicros)))
		}
		// A boot's first agreement cannot be put far back, since drift is measured from it. The next request will have seen more.
		if agreed || up-at <= keptStarts*manifest.MicrosPerSecond {
			h.newest = manifest.Agreement{Boot: boot, UptimeMicros: at, OffsetMicros: offset}
			heard.agreed, h.wallAhead = h.newest, max(r.wallOffset()-offset, 0)
		}
	}

	news := h.newest.Boot != "" && !(known && s.agree(h.newest.OffsetMicros, l.Timeline.OffsetMicros))
	if heard.agreed.Boot != "" && sender.ID != 0 && !(known && l.HasClock(sender, s.tolerance())) {
		h.coordinators = manifest.WithClock(h.coordinators, sender)
		h.due = true
		s.queue.signal()
		// It may show a step that puts windows in doubt.
		news = news || slices.ContainsFunc(l.EarlierClocks, sender.SameID)
	}
	if news || !s.agree(up, h.askedAt) || !s.agree(h.newest.UptimeMicros, h.askedWith) || l.IsDatedBy(h.newest) {
		h.due, h.askedAt, h.askedWith = true, up, h.newest.UptimeMicros
		s.queue.signal()
	}
	if news && h.logged == nil {
		h.logged = make(chan struct{})
	}
	logged := h.logged
	s.mu.Unlock()
	if news {
		select {
		case <-logged:
		case <-s.stop:
		case <-time.After(agreementPatience):
		}
	}
	return heard
}

// AwaitsAgreement reports whether a boot would cost windows that one more request from a coordinator can save.
func (s *Store) AwaitsAgreement() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.logErr == nil && s.manifest.Timeline.Pausable && s.manifest.LastUnagreed() > 0
}

// latestTime is the last that a correction may name. Coordinators refuse a snapshot from after the year 9999, and so could not undo it.
var latestTime = time.Date(9000, 1, 1, 0, 0, 0, 0, time.UTC)

// isPossible reports whether a correction may be followed. Without the wall clock's support it may not go
// back before a time that has surely come, since batches would then pass for older than they are. The caller holds s.mu.
func (s *Store) isPossible(c *Correction, r ClockReading) bool {
	if c.Time.Unix() < 0 || c.Time.After(latestTime) || c.Uptime < 0 {
		return false
	}
	l, offset := s.manifest, c.Time.UnixMicro()-c.Uptime.Microseconds()
	return s.agree(r.wallOffset(), offset) || (r.uptimeMicros()+offset)/manifest.MicrosPerSecond >= l.Timeline.Agreed-l.Unproven()
}

// logTime commits a group that has only the timeline's events, if HearTime has asked for one.
func (s *Store) logTime() {
	s.mu.Lock()
	due, logged := s.hearing.due, s.hearing.logged
	s.hearing.due, s.hearing.logged = false, nil
	s.mu.Unlock()
	if due {
		_ = s.write(s.newGroup(nil)) // s.logErr has it
	}
	if logged != nil {
		close(logged)
	}
}

// keepTime starts a group: it logs what has been learned of the time, and sets g.now.
func (g *group) keepTime() {
	g.mu.Lock()
	defer g.mu.Unlock()
	r, heard, t := g.readClocks(), g.hearing.newest, &g.manifest.Timeline
	timeBy := func(offset int64) int64 { return max((r.uptimeMicros()+offset)/manifest.MicrosPerSecond, 1) }
	change := func(c manifest.ClockChange) {
		g.now, c.Hour, c.Pausable = timeBy(c.OffsetMicros), g.hourSeconds(), !r.Uptime.Steady
		g.addEvent(manifest.Event{Clock: &c})
	}
	if !g.follows(g.manifest, r) {
		if t.Boot == r.Uptime.Boot {
			// Uptime has gone back, and the boot's name cannot tell on which side of that an agreement was.
			heard, g.hearing.newest, g.hearing.measuredAt = manifest.Agreement{}, manifest.Agreement{}, 0
		}
		change(manifest.ClockChange{Boot: r.Uptime.Boot, OffsetMicros: r.wallOffset()})
		g.hearing.starts = nil
	}
	switch {
	case heard.Boot == t.Boot && heard.UptimeMicros <= r.uptimeMicros()+manifest.MicrosPerSecond*g.tolerance():
		for _, c := range g.hearing.coordinators {
			g.now = timeBy(t.OffsetMicros)
			g.addEvent(manifest.Event{Coordinator: &manifest.ClockReport{CoordinatorClock: c, OffsetMicros: heard.OffsetMicros, Agreed: heard.Unix(), Hour: g.hourSeconds()}})
		}
		// An idle branch has no provisional times, and so writes nothing, unless it has keys to age.
		// A boot makes a leap of all the time since the last agreement that was logged.
		ageing := g.opts.Retention > 0 && g.manifest.Horizon < g.manifest.Seq && heard.Unix() > t.Agreed+g.stepSeconds()
		routine := heard.Unix() > t.Agreed+g.tolerance() && (ageing || g.manifest.HasProvisional())
		// A batch that is stamped before the newest agreement would pass for one that no pause came before.
		lags := t.Pausable && heard.Unix() > timeBy(t.OffsetMicros)
		if routine || lags || g.manifest.IsDatedBy(heard) || !t.Known || abs(heard.OffsetMicros-t.OffsetMicros) > manifest.MicrosPerSecond*g.tolerance()/2 {
			change(manifest.ClockChange{OffsetMicros: heard.OffsetMicros, Agreed: heard.Unix()})
		}
	case !t.Known && !g.agree(r.wallOffset(), t.OffsetMicros):
		// The wall clock has been set, and is the best guess at where the hours fall.
		change(manifest.ClockChange{OffsetMicros: r.wallOffset()})
	}
	g.hearing.coordinators = nil // if the group is not logged, the next request brings them again
	g.hearing.noteGroup(groupStart{g.manifest.Seq, r.uptimeMicros(), t.OffsetMicros})
	g.now = timeBy(t.OffsetMicros)
	if last := g.manifest.LastBatch; t.Known || last.Provisional {
		g.now = max(g.now, last.Unix) // an agreement may move the offset back a little
	}
	g.now, g.ended = g.boundary.stamp(g.now, g.tolerance())
	if t.Known && !t.Outrun && r.wallOffset()-t.OffsetMicros > g.hearing.wallAhead+manifest.MicrosPerSecond*g.tolerance() {
		g.addEvent(manifest.Event{Outrun: true})
	}
}

// now returns the time by the published timeline if that is known, and else by
// the wall clock. The caller holds s.mu.
func (s *Store) now() (_ time.Time, known bool) {
	r, t := s.readClocks(), s.manifest.Timeline
	if !t.Known || !s.follows(s.manifest, r) {
		return r.Wall, false
	}
	return time.UnixMicro(r.uptimeMicros() + t.OffsetMicros), true
}

// confirms reports whether an agreement bears out the published timeline. The caller holds s.mu.
func (s *Store) confirms(a manifest.Agreement) bool {
	t := s.manifest.Timeline
	return a.Boot == t.Boot && s.agree(a.OffsetMicros, t.OffsetMicros)
}

// boundaryPatience is how long a pin waits for the last sync of the step before.
const boundaryPatience = 250 * time.Millisecond

// A boundary keeps a step from gaining batches after a snapshot has shown it
// as over, so that asking about it twice gives one answer.
type boundary struct {
	shown   int64 // the start of the step of the last pin
	stamped int64 // the time of the last group
	ended   chan struct{}
}

// stamp returns the time of a new group, and a channel to close when it ends.
func (b *boundary) stamp(now, tolerance int64) (int64, chan struct{}) {
	if now < b.shown && b.shown-now <= tolerance { // an agreement has moved the offset back a little
		now = b.shown
	}
	b.stamped, b.ended = now, make(chan struct{})
	return now, b.ended
}

// show records that a snapshot is being pinned. If the last group belongs to an earlier step and is still being
// synced, it returns a channel that closes when that group ends.
func (b *boundary) show(now, hour int64) <-chan struct{} {
	step := window.Step(hour)
	if start := now / step * step; start > b.shown || b.shown-now > window.ToleranceSeconds(hour) {
		b.shown = start
	}
	if b.isOpen() && b.stamped < b.shown {
		return b.ended
	}
	return nil
}

// isOpen reports whether a group has its time, and has not ended.
func (b *boundary) isOpen() bool {
	select {
	case <-b.ended:
		return false
	default:
		return b.ended != nil
	}
}

func abs(n int64) int64 { return max(n, -n) }
