package ship

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/spool"
)

const (
	// chunkBytes bounds what is read from a file for one commit, and so a line. Each costs about ten syncs on its way to the branch.
	chunkBytes = 4 << 20
	// longestLoggerLag is how far Varnish's logger may be behind before the feed names it as the cause.
	longestLoggerLag = spool.LongestLag
	// lookEvery is how often a reader that waits opens the files that have become live.
	lookEvery = 50 * time.Millisecond
)

// A gap says that lines may be missing that were logged from a time until now. The zero time is unknown.
type gap struct {
	since  time.Time
	reason string
}

// A chunk is what one reading of the log has found.
type chunk struct {
	lines []byte
	// cuts are the places in lines at which a piece of a line ends.
	cuts []int
	gaps []gap
	// sources say where a followed log has the lines.
	sources []source
	// held, if not 0, means that the lines are the first of those that wait, and is how many of their bytes (held.go).
	held int64
	// more means that the log may have further lines already.
	more bool
	// stalled, if not nil, says why the cache's new lines may not be reaching the shipper. A needsFlag is reported at once.
	stalled error
	// copied, if not zero, is how far the slowest link has come between the cache and these lines.
	copied time.Time
	// unwatched is a spool's.
	unwatched spool.Unwatched
}

// A reader moves lines from the log into the outbox. It never calls the branch.
type reader struct {
	*shipper
	// reachedEnd is when the last reading began that got all the cache's lines, or nil.
	reachedEnd atomic.Pointer[time.Time]
	stopping   atomic.Bool
	// running means that Run drives the reader, which may then start goroutines of its own.
	running bool

	mu       sync.Mutex
	parser   *accesslog.Parser // nil until the log is open
	follower *follower
	spool    *spool.Spool
	// at is where the lines of the committed batches and of those that are pending end.
	at      position
	pending []storedBatch
	// waiting is a chunk before at that cannot be cut yet, or nil. whyWaiting is then
	// errRulesUnknown or a needsFlag.
	waiting    *chunk
	whyWaiting error
	layoutWait
	// heldFiles are the open files of the held lines, by the index of each span.
	heldFiles map[int]*spanFile
	receiving
	total LineCounts
	// badInARow counts the bad lines since the last good one.
	badInARow int
	// delay is what LogDelay gave at the time delayRead.
	delay     time.Duration
	delayRead time.Time
	// daemonsIdle is the last time at which the log's daemons held no line.
	daemonsIdle time.Time
	// newest and latest are carried from one cutter to the next.
	newest, latest int64
	extraLines     extraLinesCheck
}

// After mostBadInARow bad lines with none counted between, the shipper no longer reports that it has caught up.
const mostBadInARow = 100

func newReader(s *shipper) *reader { return &reader{shipper: s, at: s.outbox.current().Position} }

func (r *reader) close() {
	r.Inbox.Close()
	r.releaseSpentHeld()
	r.closeHeld()
	if r.follower != nil {
		r.follower.close()
	}
	if r.spool != nil {
		r.spool.Close()
	}
}

// run reads until ctx ends, and once more, so that a restart has the least to prove.
func (r *reader) run(ctx context.Context) error {
	for {
		r.stopping.Store(ctx.Err() != nil)
		if err := r.catchUp(ctx); isFinal(err) || r.stopping.Load() {
			return err
		} else if err != nil && ctx.Err() == nil {
			r.failed(err)
		}
		r.wait(ctx, pollEvery)
	}
}

// once reads to the end of the log, and fails if it could count nothing.
func (r *reader) once(ctx context.Context) error {
	isFirst := r.outbox.current().Latest == 0
	err := r.catchUp(ctx)
	for ; (errors.Is(err, errFull) || errors.Is(err, errRulesUnknown)) && ctx.Err() == nil; err = r.catchUp(ctx) {
		r.wait(ctx, lookEvery)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch t := r.total; {
	case err != nil || t.Counted > 0:
		return err
	case t.Bad > 0:
		// The gaps are sent, but the lines stay unread, for a run with better settings.
		return errors.Join(fmt.Errorf("no line of %s could be counted: %w", r.Log, t.WhyBad), r.outbox.commit(nil, r.pending...))
	case t.Ignored > 0 && isFirst:
		return errors.Join(fmt.Errorf("no line of %s could be counted: none is of a request that was served", r.Log), r.outbox.commit(nil, r.pending...))
	}
	return r.commit()
}

// wait lets time pass, during which no live file goes unseen.
func (r *reader) wait(ctx context.Context, d time.Duration) {
	for end := time.Now().Add(d); ctx.Err() == nil && time.Now().Before(end); {
		pause := time.Until(end)
		r.mu.Lock()
		if r.follower != nil {
			_ = r.follower.look() // the next reading looks again, and reports what fails
			r.follower.tidy()     // a full disk may be waiting for the room of a deleted file
			pause = min(pause, lookEvery)
		}
		r.mu.Unlock()
		select {
		case <-time.After(pause):
		case <-r.Inbox.Arrived():
			return
		case <-ctx.Done():
		}
	}
}

// catchUp commits all that the log holds now. After an error it may be called again.
func (r *reader) catchUp(ctx context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reachedEnd.Store(nil)
	for {
		began, wereIdle := time.Now(), r.daemonsAreIdle()
		c, err := r.step()
		r.allowForBuffer(&c, began)
		r.allowForDaemons(&c, began, wereIdle)
		if err == nil && isWait(c.stalled) {
			r.feed.wait(c.stalled) // even if there is more, for a busy sender may never let the reader finish
		}
		switch {
		case err != nil:
			return err
		case c.more && ctx.Err() != nil:
			return ctx.Err()
		case c.more:
			continue
		case isWait(c.stalled):
		case r.badInARow >= mostBadInARow:
			r.feed.hinder(fmt.Sprintf("its last %d lines could not be understood: %v", r.badInARow, r.total.WhyBad))
		case c.stalled != nil:
			r.feed.hinder(c.stalled.Error())
		default:
			if !c.copied.IsZero() && c.copied.Before(began) {
				began = began.Add(c.copied.Sub(began)) // keeps the monotonic reading
			}
			r.reachedEnd.Store(&began)
			nudge(r.outbox.added)
		}
		return nil
	}
}

// step reads and commits one chunk. It reads nothing until the one before is committed.
func (r *reader) step() (c chunk, err error) {
	// With Once, nothing is committed until some line has counted.
	holdsBack := func() bool {
		return r.Once && r.waiting == nil && (r.total.Counted == 0 && r.total.Bad+r.total.Ignored > 0 || r.unclear != nil)
	}
	if c := r.waiting; c != nil {
		r.cut(*c)
	}
	err = r.outbox.makeRoom()
	if _, failure := r.outbox.deletePersonal(); failure != nil {
		r.warn("cannot delete old counts by client and agent from the outbox", "error", failure)
	}
	if err == nil && !holdsBack() {
		err = r.commit()
	}
	if err == nil && r.parser == nil {
		err = r.open()
	}
	if err != nil {
		return c, err
	}
	switch {
	case r.readsSpool():
		c, err = r.readSpool()
	case r.at.Held.isEmpty():
		c, err = r.readOn()
	default:
		c, err = r.stepWithHeld()
	}
	if !holdsBack() {
		err = cmp.Or(r.commit(), err)
	}
	if err == nil && r.unclear != nil && !c.more {
		err = needsFlag{r.unclear}
	}
	return c, err
}

func (r *reader) commit() error {
	if r.waiting != nil {
		return r.whyWaiting
	}
	// A look that has found nothing is worth a commit only if it is the last.
	saved := r.outbox.current().Position
	if saved.Followed != nil && r.at.Followed != nil && !r.Once && !r.stopping.Load() {
		saved.Followed = new(*saved.Followed)
		saved.Followed.Looked = r.at.Followed.Looked
	}
	if len(r.pending) == 0 && reflect.DeepEqual(r.at, saved) {
		r.Inbox.Answer(true)
		return nil
	}
	if err := r.outbox.commit(&r.at, r.pending...); err != nil {
		return err
	}
	r.pending = nil
	r.Inbox.Answer(true)
	r.releaseSpentHeld()
	if r.spool != nil {
		return r.spool.Free(r.at.Spool)
	}
	return nil
}

// open makes the parser, and opens any followed log. That is finished before the spool that takes over from it.
func (r *reader) open() (err error) {
	if err := r.checkKind(); err != nil {
		return err
	}
	rules := r.Rules
	switch known := r.at.Followed; {
	case r.Inbox != nil:
	case !spool.Is(r.Log):
		leavesSpool := r.at.Spool != spool.Position{} || r.at.Yielded
		r.follower, err = newFollower(r.Config, known, r.FromEnd || leavesSpool)
		if err == nil && leavesSpool {
			r.at.Spool = spool.Position{}
			r.follower.gaps = append(r.follower.gaps, gap{timeOf(r.at.LastLine), "the shipper has left its spool for another log"})
		}
	case known != nil:
		r.follower, err = newMovedFollower(r.Config, known)
		rules = known.Rules
		if len(r.Rules.LogFormats)+len(r.Rules.Fields) > 0 && rules.Pattern == "" { // its last lines may have waited for these
			rules.LogFormats, rules.Fields = r.Rules.LogFormats, r.Rules.Fields
		}
	}
	if err != nil {
		return err
	}
	if r.follower != nil {
		r.follower.told = &r.told
		if r.running {
			r.follower.watcher.keepCollecting()
		}
	}
	r.parser, err = accesslog.NewParser(rules)
	if err != nil {
		return err
	}
	r.parser.Layout, r.parser.OddHosts = r.at.Layout, r.OddHosts
	if r.follower != nil && r.NginxFormats != nil {
		r.parser.NginxFormats = r.NginxFormats(r.follower.Log)
	}
	r.parser.Recall(r.at.Memory)
	if r.at != (position{}) || !r.FromEnd || r.follower == nil {
		return nil
	}
	// The first lines may have to wait, and a later start must not skip them.
	r.at.Began = time.Now().Unix()
	for _, p := range r.follower.parts {
		r.at.PassedOver = max(r.at.PassedOver, p.Last)
	}
	r.noteFollowed()
	return r.commit()
}

func (r *reader) noteFollowed() {
	r.at.Followed, r.at.Yielded, r.at.SkipsImport = r.follower.position(), false, r.follower.skipsImport()
	r.at.ImportBytes = r.follower.ImportBytes
	if r.Once || r.stopping.Load() {
		r.at.Followed.Boot = ""
	}
}

func (r *reader) follow() (chunk, error) {
	f := r.follower
	r.checkWorkers()
	since := timeOf(f.CaughtUp)
	c, err := f.readChecked(r.daemonFinder())
	r.doubtExtraLines(&c, since)
	r.parser.ByVarnish = r.parser.ByVarnish || f.isVarnishs()
	r.noteFollowed()
	r.cut(c)
	if err == nil && r.waiting == nil && r.at.Held.isEmpty() && !c.more && spool.Is(r.Log) {
		if state, _ := spool.Look(r.Log); f.live() == nil || state.Overlaps { // the next step meets any failure
			r.at.Skip = r.at.LastLine            // the cache may have written to both
			if moved := f.live(); moved != nil { // its last line need not be its latest, nor give its request's end
				r.at.Skip = max(r.at.Skip, moved.now.Modified/int64(time.Second))
			}
		}
		if r.at.Spool == (spool.Position{}) {
			r.at.Spool = r.startAfterMove(f.path)
		}
		f.close()
		r.follower, r.parser, r.at.Followed, r.at.Layout, c.more = nil, nil, nil, 0, true
		r.Logger.Info("finished the log that the spool takes over from", "log", f.Log)
	}
	return c, err
}

func (r *reader) nextOfSpool() (_ spool.Chunk, err error) {
	if r.spool == nil {
		r.spool, err = spool.Open(r.Log)
		if err != nil {
			return spool.Unopened(r.Log, r.at.Spool, err)
		}
	}
	return r.spool.Read(r.at.Spool, chunkBytes)
}

func (r *reader) readSpool() (chunk, error) {
	read, err := r.nextOfSpool()
	if err != nil {
		return chunk{}, err
	}
	c := chunk{lines: read.Lines, more: read.Unread > 0}
	for _, b := range read.Breaks {
		if r.at == (position{}) {
			b.Since = timeOf(wholeUntil(r.told.Load()))
		}
		c.gaps = append(c.gaps, gap{b.Since, b.Reason})
	}
	c.copied = read.Copied
	if read.Stalled != "" {
		c.stalled = errors.New(read.Stalled)
	} else if read.Next.Logged && time.Since(c.copied) > longestLoggerLag {
		c.stalled = errors.New("the logger is not keeping up with Varnish: see 'journalctl -u treetop-varnishncsa'")
	}
	if r.at.Skip != 0 {
		r.at.Skip = min(r.at.Skip, time.Now().Unix()) // a wrong time must not hide lines that are yet to come
		c.lines = linesAfter(r.parser, c.lines, r.at.Skip)
		if len(c.lines) > 0 {
			r.at.Skip = 0
		}
	}
	// A new logger passes over what Varnish has served so far.
	if r.at == (position{}) || r.at.LastLine == 0 && read.Next.Logged && !r.at.Spool.Logged {
		r.at.Began = time.Now().Unix()
	}
	r.at.Spool, r.at.Upgraded = read.Next, cmp.Or(r.at.Upgraded, time.Now().Unix())
	c.unwatched = read.Unwatched
	if c.unwatched.Since != 0 {
		r.at.Upgraded = min(r.at.Upgraded, c.unwatched.Since)
	}
	r.parser.Upgraded = timeOf(r.at.Upgraded)
	r.cut(c)
	return c, nil
}

// cut makes a chunk's batches pending. Gaps go first, so that no answer has what follows one without it.
// It reports whether the lines have counted. Otherwise they wait.
func (r *reader) cut(c chunk) bool {
	rules := r.Rules
	if r.follower != nil {
		rules = r.follower.Rules
	}
	heard, counters := r.outbox.current(), rules.Counters
	if !heard.suffice(c.lines, rules, r.parser) {
		r.waiting, r.whyWaiting = &c, errRulesUnknown
		return false
	}
	r.waiting = nil
	hour := time.Duration(heard.HourSeconds) * time.Second
	r.parser.UseParams(rules.OrParams(heard.Params.DropParams, heard.Params.KeepParams))
	if !r.at.Held.isEmpty() && c.held == 0 && len(c.lines) > 0 {
		r.hold(c)
		return false
	}
	r.parser.Redacted, r.parser.CountsOthers, r.parser.CountsPersonal = c.held > 0 && r.at.Held.startsInCopy(), true, heard.PersonalSeconds > 0
	lines := cutter{counters: counters, lastLine: r.at.LastLine, newest: r.newest, newBatch: func() *client.Batch { return client.NewLogBatch(hour, counters...).InZones(heard.Zones) }}
	if r.at.Unbounded {
		lines.badSince, lines.badUntil, lines.unbounded = r.at.LastLine, r.at.LastLine, true
	}
	lines.dates, lines.present = dates{max(r.latest, heard.Latest), r.at.Skipped}, time.Now().Unix()
	lines.unwatched = unwatched{c.unwatched, r.at.Doubted, window.Step(cmp.Or(heard.HourSeconds, int64(time.Hour/time.Second)))}
	r.reopenDoubts()
	lines.addAround(r.parser, c.lines, c.cuts)
	if !c.more {
		lines.doubtUpTo(lines.present)
	}
	if !r.settleLayout(c) {
		r.hold(c)
		return false
	}
	lines.seal()
	r.at.Doubted = lines.unwatched.doubted
	r.newest, r.latest, r.at.Skipped = lines.newest, lines.dates.latest, lines.dates.skipped
	if r.at.LastLine == 0 && len(lines.sealed) > 0 {
		if r.at.Began == 0 && r.follower != nil && !r.follower.AfterImport {
			r.at.FirstLine = min(lines.present, lines.sealed[0].Earliest)
		}
		r.at.Began = min(r.at.Began, lines.sealed[0].Earliest)
	}
	for _, b := range lines.sealed {
		if r.Inbox != nil && b.Earliest > 0 { // a sender's backlog may be older than the first lines that came
			r.at.Began, r.at.Held.DoubtedSince = min(r.at.Began, b.Earliest), min(r.at.Held.DoubtedSince, b.Earliest)
		}
	}

	gaps := lines.newBatch()
	for _, g := range c.gaps {
		// A cache may hold lines back, so the missing requests can be as old as the last line read.
		if last := timeOf(r.at.LastLine); !last.IsZero() && last.Before(g.since) {
			g.since = last
		}
		gaps.AddGap(g.since, time.Now(), g.reason)
		r.gapsFound.Inc()
		r.Logger.Warn("lines may be missing, so the answers that they could change are incomplete", "why", g.reason, "since", g.since)
	}
	if lines.Bad > 0 || r.at.Unbounded {
		// In a backlog the next reading gives the gap its end. At the log's end, it lasts until now.
		r.at.Unbounded = lines.unbounded && c.more && lines.lastLine != 0
		if lines.unbounded && !r.at.Unbounded {
			lines.badUntil = time.Now().Unix()
		}
		why := cmp.Or(lines.WhyBad, r.total.WhyBad, errors.New("they have no time"))
		gaps.AddGap(timeOf(lines.badSince), timeOf(lines.badUntil), "lines could not be understood: "+why.Error())
		r.gapsFound.Inc()
	}
	if gaps.HasGap() {
		r.pending = append(r.pending, storedBatch{gaps, label{Earliest: noLines}})
	}
	r.pending, r.at.LastLine, r.at.Layout = append(r.pending, lines.sealed...), lines.lastLine, r.parser.Layout
	r.note(lines.LineCounts)
	if len(c.lines) > 0 {
		r.at.Memory = r.parser.Memory()
	}
	return true
}

// note counts a chunk's lines, and logs what an operator should know of them.
func (r *reader) note(t LineCounts) {
	r.lines.Add(float64(t.Counted))
	r.badLines.Add(float64(t.Bad))
	r.ignoredLines.Add(float64(t.Ignored))
	r.total.Counted, r.total.Ignored, r.total.Bad = r.total.Counted+t.Counted, r.total.Ignored+t.Ignored, r.total.Bad+t.Bad
	r.badInARow += t.Bad
	if t.Counted > 0 {
		r.badInARow = 0
	}
	if t.Bad > 0 {
		r.total.WhyBad = t.WhyBad
		r.warn("skipped lines that could not be understood", "bad_lines", r.total.Bad, "good_lines", r.total.Counted, "why", t.WhyBad, "sample", shapeOf(t.FirstBad))
	}
	if len(t.Uncounted) > len(r.total.Uncounted) {
		r.total.Uncounted = t.Uncounted
		r.Logger.Warn("some lines say nothing of these counters, so answers will say that they are not counted; see 'treetop ship --help'",
			"counters", t.Uncounted, "why", t.WhyUncounted)
	}
}

// shapeOf returns a line with an x for each letter and a 0 for each digit. One that was not understood
// may have an address or a secret anywhere, which must not reach the shipper's own log.
func shapeOf(line string) string {
	return strings.Map(func(c rune) rune {
		switch {
		case unicode.IsDigit(c):
			return '0'
		case unicode.IsLetter(c):
			return 'x'
		}
		return c
	}, line)
}

// timeOf returns the zero time for 0.
func timeOf(unix int64) time.Time {
	if unix == 0 {
		return time.Time{}
	}
	return time.Unix(unix, 0)
}
