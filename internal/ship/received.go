package ship

import (
	"errors"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/receive"
)

// With an Inbox, the reader takes its chunks from requests in place of a file. All else is as for a followed log.

// sendersPause is more than a collector waits between two retries.
const sendersPause = 40 * time.Second

// forgottenFor is how long, in seconds, senders are expected to repeat lines whose sums are gone. Each line is parsed twice meanwhile.
const forgottenFor = 24 * 60 * 60

const (
	repeatGap    = "a request repeated an earlier one, and may not have been a retry: send an Idempotency-Key, or lines with their times and offsets"
	sumsGap      = "the outbox has lost the sums by which it knows a retry"
	clashGap     = "two lines have the same file, offset and second, so others may have passed for retries: give each sender a token of its own"
	forgottenGap = "lines came that may have been counted before, as from a sender that has lost its place"
)

var errSendersBehind = errors.New("its senders may still hold lines")

// receiving is the reader's state for this file.
type receiving struct {
	memory *receive.Memory
	// backlogUntil is how long the senders are taken to hold older lines, unless a recent one comes.
	backlogUntil time.Time
	// turnedAway is when a request last had lines whose layout was unclear, and whyTurnedAway is the parser's advice.
	turnedAway    time.Time
	whyTurnedAway error
}

// checkKind refuses an outbox that has had lines in the other way. It could not tell which of them it has.
func (r *reader) checkKind() error {
	if at := r.at; at != (position{Skip: at.Skip}) && at.Receives != (r.Inbox != nil) {
		return refusal{errors.New("an outbox cannot change between reading a log and --receive: give another --data and --name")}
	}
	return nil
}

func (r *reader) readsSpool() bool { return r.follower == nil && r.Inbox == nil }

// readOn reads the lines of another's log that come next.
func (r *reader) readOn() (chunk, error) {
	if r.Inbox != nil {
		return r.receive()
	}
	return r.follow()
}

// receive cuts the requests that have arrived. The next commit answers them.
func (r *reader) receive() (c chunk, err error) {
	if r.memory == nil {
		return chunk{more: true}, r.openMemory()
	}
	// A request that is turned away now has certainly not counted.
	if !r.outbox.current().areKnown() && !r.Rules.SettlesQueries() {
		return c, errRulesUnknown
	}
	requests, more := r.Inbox.Take()
	sorted, err := r.memory.Sort(requests, r.at.Received)
	if err != nil {
		r.Inbox.Answer(false)
		return c, r.outbox.unwritten(err)
	}
	c = chunk{lines: sorted.New, more: more, gaps: r.doubtRepeats(sorted)}
	if len(sorted.Clashing) > 0 {
		c.gaps = append(c.gaps, gap{r.earliestOf(sorted.Clashing), clashGap})
	}
	if sorted.HasForgotten {
		r.forgetUpTo(r.outbox.current().Latest)
	}
	r.dropForgotten(&c)
	for _, request := range requests {
		if request.Refusal != nil {
			c.gaps = append(c.gaps, gap{r.firstReceived(), request.Refusal.Error()})
		}
	}
	if !r.cut(c) {
		r.turnAway(sorted)
		return chunk{more: more}, nil
	}
	before := r.at.Received
	r.memory.Keep(sorted, &r.at.Received)
	if after := r.at.Received; before.Requests == 0 && after.Requests > 0 || before.Records == 0 && after.Records > 0 || before.Samples == 0 && after.Samples > 0 {
		_ = syncData(r.outbox.folder) // a file that a crash loses is a gap
	}
	r.repeatedLines.Add(float64(sorted.Repeats))
	if len(c.lines) > 0 {
		r.backlogUntil = time.Time{}
		if r.at.LastLine != 0 && time.Now().Unix()-r.at.LastLine > disorder {
			r.backlogUntil = time.Now().Add(sendersPause)
		}
	}
	if time.Now().Before(r.backlogUntil) {
		c.stalled = errSendersBehind
	}
	if !more && r.at.Held.isEmpty() && time.Since(r.turnedAway) < sendersPause {
		return c, needsFlag{r.whyTurnedAway} // the lines that have counted since may be another sender's
	}
	return c, nil
}

// turnAway has the senders keep lines whose layout is unclear, and send them again. The outbox must not store their text.
func (r *reader) turnAway(sorted receive.Sorted) {
	r.memory.Forget(sorted)
	r.Inbox.Answer(false)
	r.turnedAway, r.whyTurnedAway = time.Now(), r.unclear
}

func (r *reader) openMemory() error {
	memory, isWhole, err := receive.OpenMemory(r.Dir, r.at.Received, writeAt)
	if err != nil {
		return err
	}
	if !r.at.Receives {
		// 0.2.0 knows only Yielded. Given a log, it then starts at the end with a gap, and counts nothing twice.
		r.at.Receives, r.at.Yielded, r.at.Began = true, true, time.Now().Unix()
	}
	if isWhole {
		r.memory, r.backlogUntil = memory, time.Now().Add(sendersPause)
		return nil
	}
	r.at.Received = receive.Position{} // the next step starts afresh
	r.forgetUpTo(r.outbox.current().Latest)
	r.cut(chunk{gaps: []gap{{timeOf(r.at.LastLine), sumsGap}}})
	return nil
}

// firstReceived is where the gap of a body that cannot be read starts. Senders send backlogs, and in any
// order, so the last line that came says nothing of that body's lines.
func (r *reader) firstReceived() time.Time {
	if r.at.LastLine == 0 {
		return time.Time{}
	}
	return timeOf(r.at.Began)
}

// earliestOf returns the earliest time of some lines, which is zero if one has none.
func (r *reader) earliestOf(lines []byte) time.Time {
	parser, _ := accesslog.NewParser(r.Rules) // they have been checked
	since := time.Now().Unix()
	for record := range parser.Records(lines) {
		since = min(since, unixOf(record))
	}
	return timeOf(since)
}

// forgetUpTo notes that lines up to a Unix time may have counted, though their sums are gone.
func (r *reader) forgetUpTo(latest int64) {
	r.at.Skip = max(r.at.Skip, min(latest, time.Now().Unix()+disorder))
}

// allowForOthers is for a takeover. A log has all the lines that the branch has counted, but senders may have yet to repeat them.
func (r *reader) allowForOthers(branch client.Namesakes) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if theirs, marked := datesOf(branch); r.Inbox != nil && marked {
		r.forgetUpTo(theirs.latest)
	}
}

// dropForgotten puts a gap in place of the lines that may have counted already.
func (r *reader) dropForgotten(c *chunk) {
	if len(c.lines) == 0 || r.at.Skip == 0 || time.Now().Unix() > r.at.Skip+forgottenFor {
		return
	}
	parser, _ := accesslog.NewParser(r.Rules) // they have been checked
	var kept []byte
	start, since := 0, r.at.Skip+1
	for record := range parser.Records(c.lines) {
		if at := unixOf(record); at == 0 || at > r.at.Skip {
			kept = append(kept, c.lines[start:record.End]...)
		} else {
			since = min(since, at)
		}
		start = record.End
	}
	if since <= r.at.Skip {
		c.lines, c.gaps = append(kept, c.lines[start:]...), append(c.gaps, gap{timeOf(since), forgottenGap})
	}
}

// doubtRepeats returns a gap for the repeated lines that may be new requests, if there are any.
// One with no time may be that even at the same offset, in the file after a rotation.
func (r *reader) doubtRepeats(sorted receive.Sorted) []gap {
	if sorted.Repeats == 0 {
		return nil
	}
	parser, _ := accesslog.NewParser(r.Rules) // they have been checked
	since, isDoubted := time.Now(), false
	for i, lines := range [][]byte{sorted.Placed, sorted.Alike} {
		for record := range parser.Records(lines) {
			if record.Kind == accesslog.NoTraffic || i == 0 && !record.Ended.IsZero() {
				continue
			}
			isDoubted = true
			if !record.Ended.IsZero() && record.Ended.Before(since) {
				since = record.Ended
			}
		}
	}
	if !isDoubted {
		return nil
	}
	return []gap{{since, repeatGap}}
}
