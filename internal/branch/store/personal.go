package store

// The expiry of personal counts. Other counts age only by time that has surely passed (ageing.go). These go as soon
// as they may be too old: by the time of their lines, and by the uptime or the wall clock, whichever has run further.
// No coordinator need confirm either. A wrong clock thus deletes them early, and answers then say that they are gone.

import (
	"time"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/spaces"
	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/window"
)

// KeepPersonal sets for how long the personal spaces keep their counts. Until it is called, none expire.
func (s *Store) KeepPersonal(kept window.Personal) {
	if was := s.personal.Swap(&kept); was == nil || *was != kept {
		s.queue.signal()
	}
}

// expiredAt returns the Unix time up to which personal counts have expired at another.
func (s *Store) expiredAt(now int64) int64 {
	if kept := s.personal.Load(); kept != nil {
		return kept.Expired(now)
	}
	return -1
}

// expiry is expiredAt for the present, by the published timeline. The caller holds s.mu.
func (s *Store) expiry() int64 {
	r := s.readClocks()
	now := r.Wall.UnixMicro()
	if s.follows(s.manifest, r) {
		now = max(now-s.hearing.wallAhead, r.uptimeMicros()+s.manifest.Timeline.OffsetMicros)
	}
	return s.expiredAt(now / manifest.MicrosPerSecond)
}

// datePersonal notes the age of the oldest line of the group's next batch, which may be placed up to a minute later than that.
// It keeps the batch's personal counts out of the log, if they are too old already.
func (g *group) datePersonal(h manifest.BatchHeader, lines *window.Lines) {
	if len(h.Spaces) == 0 {
		return
	}
	// If the wall clock is wrong, the log's may be too, and the placement has allowed for that.
	if lines != nil && !lines.Ended.IsZero() && abs(g.opts.Now().Unix()-g.now) <= g.tolerance() {
		if oldest := lines.Ended.Join(lines.Strays)[0]; oldest < g.manifest.OldestLine(h) {
			h.Placement.OldestLate = g.now - oldest
		}
	}
	if g.manifest.OldestLine(h) <= g.expiredAt(g.now) {
		spaces.WithholdPersonal(h.Spaces)
	}
}

// keepAges is called before a change of the timeline applies, so that no personal count grows younger by it.
// After a boot at an earlier time nothing says how old they are, so they expire. The caller holds s.mu.
func (s *Store) keepAges(c *manifest.ClockChange, now int64) {
	l := s.manifest
	back := (l.Timeline.OffsetMicros - c.OffsetMicros) / manifest.MicrosPerSecond
	if c.Boot != "" {
		back = 0
		if last := max(l.LastBatch.Unix, l.Timeline.Agreed); now < last-s.tolerance() {
			back = last
		}
	}
	if back > 0 {
		s.spaces = s.spaces.SetBack(back)
	}
}

// expiryLoop has the committer delete personal counts when no batch comes. It also has a boot logged, since
// only then does the uptime count.
func (s *Store) expiryLoop() {
	for s.rest(min(warmEvery, time.Duration(s.stepSeconds())*time.Second)) {
		s.mu.RLock()
		left, _ := s.spaces.Expire(s.expiry())
		due := left != s.spaces || left.HasPersonal() && !s.follows(s.manifest, s.readClocks())
		s.mu.RUnlock()
		if due {
			_ = s.alone(func(*group) {}) // s.logErr has any failure
		}
	}
}

// withholdPersonal overwrites the personal counts in an entry of the log.
func withholdPersonal(entry []byte) {
	if len(entry) > 0 && entry[0] != manifest.EventEntry {
		h, _ := manifest.ReadBatchHeader(&coding.Decoder{Rest: entry[1:]}, entry[0]) // a restore finds any fault
		spaces.WithholdPersonal(h.Spaces)
	}
}
