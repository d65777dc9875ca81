package ship

import (
	"cmp"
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
	holeGap      = "a sender's offsets show that some of its log's lines never came: it has dropped them, or filters them"
	doubtedGap   = "lines whose layout was unclear have counted, and the layout has then been declared or has changed"
	forgottenGap = "lines came that may have been counted before, as from a sender that has lost its place"
)

var (
	errSendersBehind = errors.New("its senders may still hold lines")
	errUnproved      = errors.New("a sender seems to be sending a file again, and the rest of that file is awaited")
	errStillDoubted  = errors.New("the layout of its last lines is unclear: await an ordinary line, or give --log-format or --fields")
)

// receiving is the reader's state for this file.
type receiving struct {
	memory *receive.Memory
	// backlogUntil is how long the senders are taken to hold older lines, unless a recent one comes.
	backlogUntil time.Time
	// turnedAway is when a request last had lines whose layout was unclear, and whyTurnedAway is the parser's advice.
	turnedAway    time.Time
	whyTurnedAway error
	// whyDoubted is its advice for the lines that have counted with open doubts.
	whyDoubted error
	// offsetsChecked is the time of the last checkOffsets. No hole is given up before holesUntil.
	offsetsChecked, holesUntil time.Time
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
	timeOfLine := r.lineTimer()
	sorted, err := r.memory.Sort(requests, r.at.Received, r.at.past(), timeOfLine)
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
	if sorted.IsRereading {
		r.backlogUntil = time.Now().Add(sendersPause)
	}
	if len(c.lines) > 0 {
		r.backlogUntil = time.Time{}
		if r.at.LastLine != 0 && time.Now().Unix()-r.at.LastLine > disorder {
			r.backlogUntil = time.Now().Add(sendersPause)
		}
	}
	if awaitsLines := r.checkOffsets(sorted, timeOfLine); awaitsLines || time.Now().Before(r.backlogUntil) {
		c.stalled = errSendersBehind
	}
	since := r.at.doubtedSince()
	if r.at.past().Rereads.HasGuess() {
		c.stalled = needsFlag{doubted{errUnproved, since}} // the proof or a gap ends this wait, so it is no failure
	}
	if !more && r.at.Held.isEmpty() && time.Since(r.turnedAway) < sendersPause {
		return c, needsFlag{doubted{r.whyTurnedAway, since}} // the lines that have counted since may be another sender's
	}
	if !more && r.at.Held.Doubts != nil {
		return c, needsFlag{doubted{cmp.Or(r.whyDoubted, errStillDoubted), since}}
	}
	return c, nil
}

func (at position) past() receive.Past {
	return receive.Past{Runs: *cmp.Or(at.Runs, new(receive.Runs)), Rereads: *cmp.Or(at.Rereads, new(receive.Rereads)), HasUnnoted: at.UnknownUntil > 0}
}

// doubtedSince returns the Unix time of the oldest line that has counted with an open doubt, or was passed over with no proof yet, or else 0.
func (at position) doubtedSince() int64 {
	since := at.Held.DoubtedSince
	for _, reread := range at.past().Rereads {
		if reread.Guessed != (receive.Hole{}) {
			from := max(cmp.Or(reread.Guessed.After, at.Began)-disorder, 1)
			since = min(from, cmp.Or(since, from))
		}
	}
	return since
}

// lineTimer reads the times of single lines, in any order.
func (r *reader) lineTimer() receive.TimeOf {
	parser, _ := accesslog.NewParser(r.Rules) // they have been checked
	parser.Excerpts = true
	return func(line []byte) time.Time {
		parser.Layout = r.at.Layout
		for record := range parser.Records(line) {
			return record.Ended
		}
		return time.Time{}
	}
}

// checkOffsets notes which lines of the senders' logs have come, and reports whether any before them are awaited, or the rest of a file that is read again.
// Those become a gap once the senders have had time to retry, and have sent their backlogs.
func (r *reader) checkOffsets(sorted receive.Sorted, timeOfLine receive.TimeOf) (awaitsLines bool) {
	now := time.Now()
	wasAway := now.Sub(r.offsetsChecked) > sendersPause/2 // so it has taken no retries
	hasBacklog := len(sorted.New) > 0 && now.Before(r.backlogUntil)
	if wasAway || hasBacklog || r.turnedAway.After(r.offsetsChecked) {
		r.holesUntil = now.Add(sendersPause)
	}
	r.offsetsChecked = now
	runs, lost := sorted.Past.Runs.With(sorted, timeOfLine, now)
	rereads := sorted.Past.Rereads
	var unproved []receive.Hole
	if now.After(r.holesUntil) {
		var old []receive.Hole
		runs, old = runs.GiveUp(sendersPause, now)
		lost = append(lost, old...)
		rereads, unproved = rereads.GiveUp(sendersPause, now)
	}
	if len(runs) > 0 {
		r.at.Runs = &runs
	}
	r.at.Rereads = nil
	if len(rereads) > 0 {
		r.at.Rereads = &rereads
	}
	r.addHoleGap(lost, holeGap)
	r.addHoleGap(unproved, forgottenGap)
	return runs.HasHole() || rereads.HasGuess()
}

// addHoleGap makes one gap of any holes. A log's lines are only roughly in the order of their times.
func (r *reader) addHoleGap(holes []receive.Hole, reason string) {
	if len(holes) == 0 {
		return
	}
	now := time.Now().Unix()
	since, until := now, int64(0)
	for _, h := range holes {
		since, until = min(since, cmp.Or(h.After, r.at.Began)-disorder), max(until, cmp.Or(h.Before, now)+disorder)
	}
	r.addGapBetween(since, min(until, now), reason)
}

// addGapBetween makes a gap between two Unix times pending.
func (r *reader) addGapBetween(since, until int64, reason string) {
	batch := client.NewLogBatch(0, r.Rules.Counters...)
	batch.AddGap(timeOf(since), timeOf(until), reason)
	r.pending = append(r.pending, storedBatch{batch, label{Earliest: noLines}})
	r.gapsFound.Inc()
	r.warn("lines may be missing, so the answers that they could change are incomplete", "why", reason, "since", timeOf(since))
}

// reopenDoubts has a chunk judged with the doubted lines that have counted. Those are a gap once no line can clear them.
func (r *reader) reopenDoubts() {
	if held := &r.at.Held; held.Doubts != nil && !r.parser.Reopen(held.Doubts) {
		r.addGapBetween(held.DoubtedSince, time.Now().Unix(), doubtedGap)
		held.Doubts, held.DoubtedSince, r.whyDoubted = nil, 0, nil
	}
}

// settleReceived returns why the lines that have just been parsed cannot count, or nil.
func (r *reader) settleReceived() error {
	held := &r.at.Held
	doubts, advice := r.parser.SettleOrLeaveOpen()
	switch {
	case doubts != nil:
		held.Doubts, r.whyDoubted = doubts, cmp.Or(advice, r.whyDoubted)
		held.DoubtedSince = cmp.Or(held.DoubtedSince, r.at.LastLine, time.Now().Unix())
	case advice != nil:
		return advice
	default:
		held.Doubts, held.DoubtedSince, r.whyDoubted = nil, 0, nil
	}
	return nil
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
	if r.at.UnknownUntil == 0 {
		r.at.UnknownUntil = -1
		if r.at.Received.Records > 0 {
			r.at.UnknownUntil = max(min(r.outbox.current().Latest, time.Now().Unix()), 1)
		}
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
