package client

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/window"
)

// LinesHeader is on a batch that was made from a log. It is a JSON object with the times of the lines, and any gaps.
const LinesHeader = "Treetop-Lines"

// SourceHeader is on a shipper's batch, beside LinesHeader. It is a LogSource as JSON, of at most MaxSourceBytes. A branch counts no second
// from both a followed log and another that is not apart, and refuses the later batch with a Problem that names the Rival.
const (
	SourceHeader   = "Treetop-Source"
	MaxSourceBytes = 2048
)

// A LogSource says what kind of log a batch was made from.
type LogSource = window.Source

var errLaterStep = fmt.Errorf("a window can start between the batch's lines and this one: %w", ErrBatchFull)

// NewLogBatch returns an empty batch for the lines of a log. A branch counts them in the windows in which their requests
// ended, and not in that of the batch's arrival. hour is the fleet's, from a FeedReply; 0 means a real hour.
// A wrong one can make windows incomplete, but never wrong.
func NewLogBatch(hour time.Duration, counters ...string) *Batch {
	b := NewBatch(counters...)
	b.ofLog, b.calendar.Hour = true, int64(max(hour, 0)/time.Second)
	return b
}

// InZones gives a log's batch the fleet's Zones, and returns it. Without them, lines that are sent over two
// hours late may share a batch across one of the fleet's midnights, which makes both days incomplete.
func (b *Batch) InZones(zones Zones) *Batch {
	b.calendar = zones.Calendar(b.grid(time.Time{}).Hour)
	return b
}

func (b *Batch) grid(now time.Time) window.Grid {
	c := b.calendar
	c.Hour = cmp.Or(c.Hour, int64(time.Hour/time.Second))
	return c.Grid(now)
}

// AddLine is Add for a request that ended at a time, which is zero if its line does not say. Add lines in the order of their log.
// The error wraps ErrBatchFull if a window can start between the batch's lines and this one. It then belongs in the next batch.
func (b *Batch) AddLine(ended time.Time, key string, values ...uint64) error {
	lines := b.lines
	if at := max(ended.Unix(), 1); !ended.IsZero() && at != lines.Ended[1] {
		now, newest, line := time.Now(), lines.Ended[1], window.Period{at, at}
		future := now.Unix() + window.Grace
		switch {
		case newest == 0 || newest > future:
			lines.Ended = line
		case at > future: // that time is wrong, so the line counts with its neighbours
		case at <= newest-window.Grace:
			lines.Strays = lines.Strays.Join(line)
		case b.grid(now).Floor(ended) > newest:
			return errLaterStep
		default:
			lines.Ended = lines.Ended.Join(line)
		}
	}
	err := b.Add(key, values...)
	if err == nil {
		b.ofLog, b.lines = true, lines
	}
	return err
}

// MarkEarlier says that the line just added may have ended at a time at least a minute before the one given, as when it has no zone
// and summer time has ended. Windows that have only one of the two times are then incomplete. The zero time changes nothing.
func (b *Batch) MarkEarlier(ended time.Time) {
	if at := ended.Unix(); 0 < at && at < b.lines.Ended[1] {
		b.lines.Strays = b.lines.Strays.Join(window.Period{at, at})
	}
}

// MarkDatedLater gives the times of its first and last lines to a batch that may once have been sent without any.
// A branch that has that batch, or has lost it, takes this one for the same.
func (b *Batch) MarkDatedLater(first, last time.Time) {
	since := max(first.Unix(), 1)
	b.ofLog, b.lines.DatedLater, b.lines.Ended = true, true, window.Period{since, max(last.Unix(), since)}
}

// Follow says, once the batch has its lines, that they stood in the log after a request that ended at newest. A log is in order
// only to within seconds. Lines that are under a minute older then count with that request, as they would in its own batch.
func (b *Batch) Follow(newest time.Time) {
	if ended := &b.lines.Ended; !ended.IsZero() && newest.Unix() < ended[0]+window.Grace {
		ended[1] = max(ended[1], newest.Unix())
	}
}

// AddGap says that the log may have had lines, of requests that ended from since to until, which no batch will ever hold.
// A zero since means that the start is not known, and a zero until that the gap lasts until the batch arrives.
// The branch saves the gap with the batch, which may be empty. Answers that it could change are incomplete: see Missing.Gap.
func (b *Batch) AddGap(since, until time.Time, reason string) {
	if !until.IsZero() && until.Before(since) { // the clock was set back, so neither end can be trusted to be the later
		since, until = until, time.Time{}
	}
	gap := window.Gap{Since: max(since.Unix(), 0), Until: max(until.Unix(), 0), Reason: window.Reason(reason)}
	gaps := slices.Clone(b.lines.Gaps) // copies of the batch share them
	if len(gaps) < window.MaxGaps {
		gaps = append(gaps, gap)
	} else {
		last := &gaps[len(gaps)-1]
		last.Since = min(last.Since, gap.Since)
		if gap.Until == 0 || last.Until != 0 && gap.Until > last.Until {
			last.Until = gap.Until
		}
	}
	b.ofLog, b.lines.Gaps = true, gaps
}

// An ImportedFile says how much of a log file 'treetop import' has counted.
type ImportedFile = window.ImportedFile

// MarkImported says how far the batch reaches in up to 256 files. The branch saves that with it, and tells shippers: see Namesakes.
func (b *Batch) MarkImported(files ...ImportedFile) {
	b.ofLog, b.lines.Imported = true, window.WithImported(b.lines.Imported, files...)
}

// HasGap reports whether AddGap has been called, so that the batch must be sent even if it has no keys.
func (b *Batch) HasGap() bool { return len(b.lines.Gaps) > 0 }

// MarkBytesServed says that some of the batch's lines gave only the bytes that were served, and not those that were fetched.
// Answers that hold the batch say so: see BytesServed.
func (b *Batch) MarkBytesServed() { b.ofLog, b.lines.BytesServed = true, true }
