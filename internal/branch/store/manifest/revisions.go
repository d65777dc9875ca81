package manifest

// The manifest's part of ../revisions.go.

import "github.com/fernway/treetop/internal/core/window"

// NextRevision returns the number of a revision that is logged at a time.
func (l *Manifest) NextRevision(at int64) uint64 {
	return max(l.Revisions.Latest(), window.FirstRevision, 1000*uint64(max(at, 0))) + 1
}

func (l *Manifest) addRevisions(more window.Revisions) { l.Revisions = l.Revisions.With(more, 0) }

// reviseSetBack makes a revision if an agreement that is logged at a time sets the clock back.
// The periods in between had seemed to end, and will now take batches that cause no revision.
func (l *Manifest) reviseSetBack(c *ClockChange, at int64) {
	t, reached := l.Timeline, l.Timeline.Agreed
	if t.Known && c.Boot == "" {
		reached = max(reached, at+(t.OffsetMicros-c.OffsetMicros)/MicrosPerSecond)
	}
	if c.Agreed != 0 && reached > at+window.ToleranceSeconds(c.Hour) {
		l.addRevisions(window.Revisions{{Number: l.NextRevision(at), Touched: window.Period{at, reached}}})
	}
}
