package ship

import (
	"errors"
	"time"

	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/receive"
)

// With an Inbox, the reader takes its chunks from requests in place of a file. All else is as for a followed log.

// sendersPause is more than a collector waits between two retries.
const sendersPause = 40 * time.Second

const (
	repeatGap = "a request repeated an earlier one, and may not have been a retry: send an Idempotency-Key, or lines with their times and offsets"
	sumsGap   = "the outbox has lost the sums by which it knows a retry"
)

var errSendersBehind = errors.New("its senders may still hold lines")

// receiving is the reader's state for this file.
type receiving struct {
	memory *receive.Memory
	// backlogUntil is how long the senders are taken to hold older lines, unless a recent one comes.
	backlogUntil time.Time
}

// checkKind refuses an outbox that has had lines in the other way. It could not tell which of them it has.
func (r *reader) checkKind() error {
	if at := r.at; at != (position{}) && at.Receives != (r.Inbox != nil) {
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
	before := r.at.Received
	sorted, err := r.memory.Sort(requests, &r.at.Received)
	if err != nil {
		r.Inbox.Answer(false)
		return c, r.outbox.unwritten(err)
	}
	if before.Requests == 0 && r.at.Received.Requests > 0 || before.Records == 0 && r.at.Received.Records > 0 {
		_ = syncData(r.outbox.folder) // a file that a crash loses is a gap
	}
	r.repeatedLines.Add(float64(sorted.Repeats))
	c = chunk{lines: sorted.New, more: more, gaps: r.doubtRepeats(sorted)}
	for _, request := range requests {
		if request.Refusal != nil {
			c.gaps = append(c.gaps, gap{timeOf(r.at.LastLine), request.Refusal.Error()})
		}
	}
	r.cut(c)
	if len(c.lines) > 0 {
		r.backlogUntil = time.Time{}
		if r.at.LastLine != 0 && time.Now().Unix()-r.at.LastLine > disorder {
			r.backlogUntil = time.Now().Add(sendersPause)
		}
	}
	if time.Now().Before(r.backlogUntil) {
		c.stalled = errSendersBehind
	}
	return c, nil
}

func (r *reader) openMemory() error {
	memory, isWhole, err := receive.OpenMemory(r.Dir, r.at.Received, writeAt)
	if err != nil {
		return err
	}
	if !r.at.Receives {
		r.at.Receives, r.at.Began = true, time.Now().Unix()
	}
	if isWhole {
		r.memory, r.backlogUntil = memory, time.Now().Add(sendersPause)
		return nil
	}
	r.at.Received = receive.Position{} // the next step starts afresh
	r.cut(chunk{gaps: []gap{{timeOf(r.at.LastLine), sumsGap}}})
	return nil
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
