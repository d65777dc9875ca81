package ship

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

const sampleBytes = 300

// A LineCounts says what became of some lines.
type LineCounts struct {
	Counted, Ignored, Bad int
	// FirstBad is the start of the first line that could not be counted, and WhyBad the cause.
	FirstBad string
	WhyBad   error
	// Uncounted are the counters that some counted line says nothing of, and WhyUncounted a cause.
	Uncounted    []string
	WhyUncounted error
	// Hostless means that the key of the last counted line is only a path.
	Hostless bool
}

// A cutter turns lines into batches. It starts a new one wherever a window can start.
type cutter struct {
	LineCounts
	counters []string
	newBatch func() *client.Batch
	// untimed makes batches as an outbox of version 4 did, which said nothing of their lines.
	untimed bool
	// lastLine is the Unix time of the last line that had one.
	lastLine int64
	// newest is that of the newest counted line since the log's times last went back by a minute.
	newest int64
	// dates allow for all that the outbox has counted. Times after present are from the future.
	dates   dates
	present int64
	// The bad lines are of requests that ended between these Unix times. 0 is unknown.
	badSince, badUntil int64
	// unbounded means that badUntil awaits the next line with a time. It is carried from one cutter to the next.
	unbounded bool
	unwatched unwatched

	sealed []storedBatch
	open   storedBatch
	lines  int            // in open
	silent map[string]int // for each counter, the lines in open that say nothing of it
}

// addAll adds the lines of a text. The parser passes over zeros, so each run of them is a bad line here.
func (c *cutter) addAll(parser *accesslog.Parser, text []byte) {
	start := 0
	checkUpTo := func(end int) {
		if bytes.IndexByte(text[start:end], 0) >= 0 {
			c.reject(accesslog.Record{}, accesslog.ErrZeros)
		}
		start = end
	}
	for r := range parser.Records(text) {
		checkUpTo(r.End)
		c.add(r)
	}
	checkUpTo(len(text))
}

// addAround is addAll for a text with pieces of lines, which end at some places. Each is a bad line.
func (c *cutter) addAround(parser *accesslog.Parser, text []byte, cuts []int) {
	start := 0
	for _, end := range cuts {
		piece := start + bytes.LastIndexByte(text[start:end], '\n') + 1
		c.addAll(parser, text[start:piece])
		c.reject(accesslog.Record{Line: text[piece:end]}, accesslog.ErrCut)
		start = end
	}
	c.addAll(parser, text[start:])
}

func (c *cutter) add(r accesslog.Record) {
	at := unixOf(r)
	// A time in the future is wrong, and bounds no gap.
	if at != 0 && (at <= c.lastLine || at <= time.Now().Unix()+disorder) {
		c.lastLine = at
		c.doubtUpTo(at)
		if c.unbounded {
			c.badSince, c.badUntil, c.unbounded = min(c.badSince, at), max(c.badUntil, at), false
		}
	}
	switch r.Kind {
	case accesslog.NoTraffic:
		c.Ignored++
	case accesslog.Unreadable:
		c.reject(r, r.Cause)
	default:
		c.count(r, at)
	}
}

func (c *cutter) count(r accesslog.Record, at int64) {
	// A time in the future counts with the next line, or on arrival. Old lines before it show nothing of it.
	if at > c.open.Latest+2*disorder && c.open.Latest != 0 && !c.untimed && at > time.Now().Unix()+disorder && c.open.Latest < time.Now().Unix()-disorder {
		c.seal()
	}
	if c.open.Batch != nil && !c.untimed && c.open.Room() < accesslog.MostOthersBytes {
		c.seal()
	}
	if c.open.Batch == nil {
		c.open, c.lines, c.silent = storedBatch{c.newBatch(), label{Earliest: noLines}}, 0, map[string]int{}
	}
	var err error
	if c.untimed {
		err = c.open.Add(r.Key, r.Values...)
	} else {
		err = c.open.AddLine(r.Ended, r.Key, r.Values...)
	}
	if err != nil {
		if c.lines > 0 && (errors.Is(err, client.ErrBatchFull) || errors.Is(err, client.ErrSumTooLarge)) {
			c.seal()
			c.count(r, at)
		} else {
			c.reject(r, err)
		}
		return
	}
	r.Others.AddTo(c.open.Batch, r.Values)
	c.Counted, c.lines, c.Hostless = c.Counted+1, c.lines+1, strings.HasPrefix(r.Key, "/")
	c.open.Earliest, c.open.Latest = min(c.open.Earliest, at), max(c.open.Latest, at)
	c.dates.add(at, c.present)
	if at > c.newest || at <= c.newest-disorder {
		c.newest = at
	}
	c.open.MarkEarlier(r.OrEnded)
	if r.BytesServed && !c.untimed {
		c.open.MarkBytesServed()
	}
	for _, counter := range r.Silent {
		c.silent[counter]++
	}
	c.open.MarkPartial(r.Unknown...)
	for _, counter := range r.Unknown {
		if !slices.Contains(c.Uncounted, counter) {
			c.Uncounted, c.WhyUncounted = append(c.Uncounted, counter), r.Cause
		}
	}
}

func (c *cutter) reject(r accesslog.Record, cause error) {
	c.Bad++
	if c.Bad == 1 {
		c.FirstBad, c.WhyBad, c.badSince = string(r.Line[:min(len(r.Line), sampleBytes)]), cause, cmp.Or(c.badSince, c.lastLine)
	}
	c.badSince, c.badUntil = min(c.badSince, c.lastLine), max(c.badUntil, c.lastLine)
	c.unbounded = r.Ended.IsZero()
}

// seal finishes the open batch. It names only the counters that its lines say something of. If
// only some lines do, the counter is marked as partial.
func (c *cutter) seal() {
	if c.lines == 0 {
		return
	}
	var told []string
	for _, counter := range c.counters {
		if c.silent[counter] < c.lines {
			told = append(told, counter)
		}
	}
	c.open.Follow(timeOf(c.newest))
	c.open.AllowOverflow() // web clients choose the keys, and must not be able to hold up the log
	// A batch needs a column, so one that tells nothing keeps its zeros.
	if 0 < len(told) && len(told) < len(c.counters) {
		c.open.Batch = c.open.Only(told...)
	}
	c.sealed, c.open, c.lines = append(c.sealed, c.open), storedBatch{}, 0
}

// unixOf returns the Unix time of a line, or 0.
func unixOf(r accesslog.Record) int64 { return max(r.Ended.Unix(), 0) }
