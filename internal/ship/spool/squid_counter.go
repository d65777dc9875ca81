package spool

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/sys/uptime"
)

// Squid serves on, and says nothing, if it cannot open or write a log, or if its settings keep a
// request out of one. But it counts each request just after it has tried to log it, and its manager
// tells that count. So a spool that has fewer lines than Squid has requests has lost some.
//
// Squid goes on writing while it is asked. The lines at the moment of its answer are therefore at
// least those before the question, and at most those after the answer:
//
//   - If even the lines after are too few, that is a loss.
//   - If the lines before are enough, it is proven that none was lost.
//   - Otherwise the difference is carried on, and a later question decides.
//
// The count starts again with each run of Squid, so a run that ends while nobody asks is a loss too.
// Squid gives no count while it stops, so its last answer says how many requests are under way, and
// each of those must have a line once the run has ended. Other answers say so too, so a run that is
// killed with such requests gets a line that leaves its counters partly counted. All of this is in the header, where it outlasts
// the keeper and needs no room on the disk.

const (
	// longestSilence is how long nobody may ask Squid before its run's end counts as unseen.
	longestSilence = 20 * time.Second
	// noteEvery is how often a question that changes nothing else is written down.
	noteEvery = 5 * time.Second
)

// A SquidAnswer is what came of one question to Squid.
type SquidAnswer struct {
	State SquidState
	// Requests is Squid's count, which wraps at 32 bits. Started and Up describe the run that it is of.
	Requests uint32
	Started  time.Time
	Up       time.Duration
	// NamedFromStart says that the run's settings have named the spool since it began. NamedNow says
	// that they are known to now. With neither, the first comparison waits for a line.
	NamedFromStart, NamedNow bool
	// Last says that the run is about to be stopped, and that the next will be asked at its start.
	Last bool
	// Listed says that Squid has listed its open requests. UnderWay of those had begun by the time BegunBy.
	Listed   bool
	UnderWay int64
	BegunBy  time.Time
}

// A SquidState says whether Squid answered, or why not.
type SquidState int

// The states. Only the first two vouch for anything.
const (
	Answered SquidState = iota + 1
	Down                // it is not running
	Busy                // it runs, and does not listen or reply, as while it starts, reloads or stops
	Refusing            // it serves others, or may, and gives no count
)

// A squidCounter is how far the lines have been compared with Squid's count.
type squidCounter struct {
	// Expected says that the spool is Squid's, so its reader is caught up only as far as a SquidWitness vouches.
	Expected bool `json:"on,omitzero"`
	// Begun says that each request from now on must have a line.
	Begun bool `json:"begun,omitzero"`
	// Down says that Squid was last found not to be running.
	Down bool `json:"down,omitzero"`
	// Run is the Unix time at which the run began, or 0 once it has ended. Requests is its count at
	// the Unix time Asked.
	Run      int64  `json:"run,omitzero"`
	Requests uint32 `json:"n,omitzero"`
	Asked    int64  `json:"asked,omitzero"`
	// At is the offset up to which lines are counted, and Spare how many of them may be of requests
	// beyond that count. Early are those that were counted since with no answer, as before freeing them.
	At    int64 `json:"at,omitzero"`
	Spare int64 `json:"spare,omitzero"`
	Early int64 `json:"early,omitzero"`
	// Proven is the Unix time before which no further loss can be found.
	Proven int64 `json:"proven,omitzero"`
	// Seen is the machine's uptime, in seconds, at the last question that Squid did not refuse.
	// Silent says that the reader has since found that to be over longestSilence ago.
	Seen   int64 `json:"seen,omitzero"`
	Silent bool  `json:"silent,omitzero"`
	// Stopped says that the run was asked just before its end.
	Stopped bool `json:"stopped,omitzero"`
	// Due is how many requests that were under way at the last listing have no line yet. They had begun by DueBy, in
	// Unix milliseconds.
	Due   int64 `json:"due,omitzero"`
	DueBy int64 `json:"by,omitzero"`
}

// sinceBoot is a variable for tests.
var sinceBoot = func() time.Duration { return uptime.Now().Elapsed }

// unaskedUntil reports whether Squid may have served unseen between the last question and an uptime.
func (c squidCounter) unaskedUntil(t time.Duration) bool {
	return c.Begun && !c.Stopped && t-time.Duration(c.Seen)*time.Second > longestSilence
}

func (f *file) expectWitness() error {
	if f.header.Checks.Squid.Expected {
		return nil
	}
	f.header.Checks.Squid.Expected = true
	return f.save()
}

// compare takes the answer to a question that was asked when the spool ended at an offset.
func (f *file) compare(a SquidAnswer, asked time.Time, end int64) (result Comparison, err error) {
	c, now := &f.header.Checks.Squid, sinceBoot()
	was := *c
	var loss Cause
	switch a.State {
	case Answered:
		if !c.Begun && !a.NamedFromStart && !a.NamedNow && f.end == headerSize {
			return result, nil
		}
		loss, result.Outdated, err = f.compareCount(a, asked, end)
		result.Vouched = true
	case Down:
		loss, err = f.lossAtEndOfRun(now)
		if err == nil {
			result.Vouched, err = f.confirmDown(asked, end)
		}
	case Busy:
		if c.unaskedUntil(now) { // this may be a later run, which only an answer can tell
			return result, nil
		}
	default:
		return result, nil
	}
	if err != nil {
		return Comparison{}, err
	}
	c.Seen, c.Silent = int64(now/time.Second), false
	result.Lost = loss != ""
	if result.Lost {
		err := f.recordLoss(loss)
		result.Vouched = result.Vouched && err == nil
		return result, err
	}
	if time.Duration(c.Seen-was.Seen)*time.Second < noteEvery {
		was.Seen, was.Asked, was.Proven = c.Seen, c.Asked, c.Proven
	}
	if *c == was {
		return result, nil
	}
	// This needs no sync, since a power cut ends Squid's run too.
	return result, f.putHeader(f.header, 0)
}

// lossAtEndOfRun judges a run that had ended by an uptime.
func (f *file) lossAtEndOfRun(ended time.Duration) (loss Cause, err error) {
	c := &f.header.Checks.Squid
	if c.Stopped || !c.unaskedUntil(ended) {
		loss, err = f.settleDue(0)
	} else {
		loss = EndedUnseen
	}
	c.Due, c.DueBy = 0, 0
	return loss, err
}

// settleDue looks for the lines of the requests that were under way, of which at most so many still are.
// Any others were lost in a stop, or cut off by the death of Squid or of one of its workers.
func (f *file) settleDue(open int64) (loss Cause, err error) {
	c := &f.header.Checks.Squid
	if c.Due > open {
		at := c.At // the next run's lines may be among these
		_, err = f.countLines(f.end, time.Time{})
		c.At = at
	}
	if err == nil && c.Due > open && (c.Stopped || f.appendCutOff(time.UnixMilli(max(c.DueBy, c.Asked*1000))) != nil) {
		loss = Unlogged
	}
	return loss, err
}

// cutOffFormat names the line for a time at which the cache ended with requests that it never logged.
const cutOffFormat = "cutoff"

func (f *file) appendCutOff(at time.Time) error {
	line := fmt.Appendf(nil, "%s%s %.3f", LineStart, cutOffFormat, float64(at.UnixMilli())/1000)
	line = fmt.Appendf(line, " %08x .\n", crc32.ChecksumIEEE(line))
	_, err := unix.Pwritev2(int(f.fd.Fd()), [][]byte{line}, 0, unix.RWF_APPEND|unix.RWF_DSYNC) // the next run may be writing too
	return err
}

// confirmDown is false once lines have come while Squid seemed to be down. It then runs out of sight,
// and only an answer vouches again.
func (f *file) confirmDown(asked time.Time, end int64) (bool, error) {
	c := &f.header.Checks.Squid
	if c.Down {
		t, err := f.countLines(end, time.Unix(c.Proven+1, 0))
		c.Early += t.lines
		if err != nil || c.Early > 0 {
			return false, err
		}
	}
	*c = squidCounter{Expected: true, Begun: true, Down: true, At: end, Proven: asked.Unix(), Stopped: c.Stopped}
	return true, nil
}

func (f *file) compareCount(a SquidAnswer, asked time.Time, end int64) (loss Cause, outdated bool, err error) {
	c := &f.header.Checks.Squid
	// If one of several workers is restarted, the start becomes that of another, which is no new run.
	isNew := c.Run == 0 || a.Started.Unix() != c.Run && a.Started.Unix() >= c.Asked
	// The first comparison starts from the present count, unless all the run's lines must be here.
	isFirst := !c.Begun && (!a.NamedFromStart || f.header.Freed > headerSize || f.born > time.Now().Add(-a.Up).UnixNano())
	var since time.Time
	if isFirst {
		c.At = end
	} else if isNew {
		loss, err = f.lossAtEndOfRun(sinceBoot() - a.Up)
		if err != nil {
			return "", false, err
		}
		if a.Up >= 0 { // otherwise the clock was set back
			const rounding = 10 * time.Millisecond
			since = asked.Add(-a.Up - rounding)
		}
		c.Requests, c.Spare, c.Stopped = 0, 0, false
	}
	before, err := f.countLines(end, since)
	if err != nil {
		return "", false, err
	}
	if a.Listed && !c.Stopped {
		unlogged, err := f.settleDue(a.UnderWay)
		if err != nil {
			return "", false, err
		}
		loss, c.Due, c.DueBy = cmp.Or(loss, unlogged), 0, 0
	}
	if a.UnderWay > 0 && (a.Last || !c.Stopped) {
		c.Due, c.DueBy = a.UnderWay, a.BegunBy.UnixMilli()+1 // a line's times are rounded
	}
	during, err := f.countLines(f.end, since)
	if err != nil {
		return "", false, err
	}
	// Lines beyond the count are not kept to make up for a later loss.
	spare := min(c.Spare+c.Early+before.lines-int64(int32(a.Requests-c.Requests)), 0)
	if isFirst {
		spare = 0
	} else if spare+during.lines < 0 {
		loss, spare = Unlogged, 0
	} else if before.doubled || during.doubled {
		loss = Doubled
	}
	if spare == 0 {
		c.Proven = asked.Unix()
	}
	c.Begun, c.Down, c.Run, c.Requests, c.Asked = true, false, a.Started.Unix(), a.Requests, asked.Unix()
	c.Spare, c.Early, c.Stopped = spare+during.lines, 0, c.Stopped || a.Last
	return loss, before.outdated || during.outdated, nil
}

// A lineCount is what some of Squid's lines show.
type lineCount struct {
	lines             int64
	doubled, outdated bool
}

// countLines moves the counter's At over the whole lines before an offset. It counts those of
// requests that Squid counts too, and that ended since a time.
func (f *file) countLines(to int64, since time.Time) (t lineCount, _ error) {
	c := &f.header.Checks.Squid
	for c.At = max(c.At, f.header.Freed); c.At < to; {
		text, err := f.bytesAt(c.At, min(to, c.At+longestScan))
		if err != nil {
			return t, err
		}
		whole := text[:bytes.LastIndexByte(text, '\n')+1]
		if len(whole) == 0 && len(text) < longestScan {
			break
		} else if len(whole) > 0 {
			text = whole
		}
		var last []byte
		for line := range bytes.Lines(whole) {
			line = line[max(bytes.LastIndex(line, []byte(LineStart)), 0):]
			t.add(line, last, since)
			if c.Due > 0 && beganBy(line, c.DueBy) {
				c.Due--
			}
			last = line
		}
		c.At += int64(len(text))
	}
	return t, nil
}

func (t *lineCount) add(line, last []byte, since time.Time) {
	var mark, format, ended, method, status, originStatus, result []byte
	rest := line
	for _, word := range []*[]byte{&mark, &format, &ended, &method, &status, &originStatus, &result} {
		*word, rest, _ = bytes.Cut(rest, []byte{' '})
	}
	// Squid also logs other caches' queries, and connections that sent no request.
	if string(format) == cutOffFormat || bytes.HasPrefix(result, []byte("UDP_")) || string(method) == "-" && (bytes.HasSuffix(rest, []byte("=error:transaction-end-before-headers .\n")) ||
		bytes.HasSuffix(rest, []byte("=error:accept-client-connection .\n"))) {
		return
	}
	if !since.IsZero() {
		if seconds, err := strconv.ParseFloat(string(ended), 64); err == nil && seconds*1000 < float64(since.UnixMilli()) {
			return
		}
	}
	t.lines++
	if string(format) == "squid1" {
		t.outdated = true
	} else if string(method) == "GET" && bytes.Equal(line, last) { // later formats give each request an id
		t.doubled = true
	}
}

var requestTimes = regexp.MustCompile(`^\ttreetop squid\d+ (\d+)\.(\d{3}) (?:\S+ )*?ms=(\d+) `)

// beganBy reports whether a line's request may have begun by a time in Unix milliseconds.
func beganBy(line []byte, t int64) bool {
	times := requestTimes.FindSubmatch(line)
	if times == nil {
		return true
	}
	ended, _ := strconv.ParseInt(string(times[1])+string(times[2]), 10, 64)
	took, _ := strconv.ParseInt(string(times[3]), 10, 64)
	return ended-took <= t
}

// countBeforeFreeing counts the lines that no SquidWitness has, before they are gone.
func (f *file) countBeforeFreeing(to int64) error {
	c := &f.header.Checks.Squid
	if !c.Begun || c.At >= to {
		return nil
	}
	t, err := f.countLines(to, time.Time{})
	c.Early += t.lines
	if err == nil && c.At < to { // the rest of a line that is cut here would not show its kind
		t, err = f.countLines(min(f.end, to+slack), time.Time{})
		c.Early += t.lines
	}
	return err
}

// endRunAtBoot follows a start of the machine, and reports whether nobody was asking Squid before it.
func (f *file) endRunAtBoot() (unseen bool) {
	c := &f.header.Checks.Squid
	if !c.Begun {
		return false
	}
	unseen = c.Silent
	// A power cut may have taken lines that were counted, and new ones may be in their place.
	c.Run, c.At, c.Seen, c.Silent = 0, min(c.At, f.header.Synced), int64(sinceBoot()/time.Second), false
	return unseen
}

// checkWitness holds a reader of Squid's lines back to what a SquidWitness has vouched for.
func (r *chunkBuilder) checkWitness() error {
	if bytes.HasPrefix(r.Lines, []byte(LineStart+"squid")) {
		if err := r.expectWitness(); err != nil {
			return err
		}
	}
	c := &r.header.Checks.Squid
	if !c.Expected {
		return nil
	}
	// Squid does not listen for the last 30 s of its run.
	if r.Copied.IsZero() || r.now.Sub(r.Copied) > 3*longestSilence {
		r.Stalled = "no keeper has compared the spool with Squid's count of requests: see 'journalctl -u treetop-spool@squid'"
	}
	if c.Silent || !c.unaskedUntil(sinceBoot()) {
		return nil
	}
	c.Silent = true
	return r.save()
}
