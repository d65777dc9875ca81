// Package ship follows an access log and sends its lines to a branch as
// updates, so that each line counts exactly once.
//
// The branch applies each batch number once. The shipper's part is to make a
// number always mean the same lines: before it sends a batch it writes to its
// outbox which bytes of the log the batch is made of. A batch whose fate is
// unknown after a crash, and one that a restored branch has lost, are then the
// same case: read those bytes again, and send them under the same number. The
// logs are the only copy of the data, and nothing records what was acknowledged.
//
// The outbox can be lost too, and a new one would give old numbers new meanings.
// So each outbox sends as a producer of its own, NAME.RANDOM, and leaves one
// empty batch under the bare NAME. A new outbox that finds that batch at the
// branch knows that some of the log has been counted, and will not guess how much.
// Nor will one that later finds the batches of another, as in a backup that is restored,
// unless they have a bookmark that says where they end (bookmark.go).
package ship

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/client"
)

const (
	pollEvery = time.Second
	// An idle shipper still calls this often, or it would never learn that the branch was restored.
	heartbeatEvery = 5 * time.Second
	// A file that is put back can be replayed from if it was away for less than
	// forgetAfter, and is at least not counted again if it is among the newest keptCursors.
	forgetAfter = 7 * 24 * time.Hour
	keptCursors = 1000
	// warnEvery is how often each kind of warning may be logged.
	warnEvery   = time.Minute
	sampleBytes = 300
	// After mostBadInARow bad lines of the live file with none counted between, the shipper no longer reports that it has caught up.
	mostBadInARow = 100
)

// A Config says what to ship, and where.
type Config struct {
	// Log is the path of the live file. It may be a link, and need not always exist.
	Log string
	// Rotated are globs for its rotated files, relative to its folder. Without any, the usual names beside it are read.
	Rotated []string
	// Dir holds the outbox.
	Dir string
	// Name tells this log from the others that are shipped to the branch.
	Name  string
	Rules Rules
	// Optional leaves out those of the Rules' counters that the branch lacks, for as long as it does. Otherwise that is an error.
	Optional bool
	// FromEnd skips what the files hold now, if the outbox is new or the branch has lines
	// that it does not know of. Otherwise it does nothing.
	FromEnd bool
	// SkipFiles and CountFiles settle doubts, by the ids that the shipper reported. Other ids do nothing.
	SkipFiles, CountFiles []string
	// Once stops at the end of the log instead of following it. Such a run is not a feed, so its branch does not expect it again.
	Once bool

	Client     *client.Client
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type shipper struct {
	Config
	metrics
	source *source
	outbox *outbox
	feed   feed
	parser *parser
	rules  uint32 // the position of the parser's rules in the outbox

	started   bool       // the outbox has been checked against the branch
	settled   bool       // the branch held batch outbox.Last when last heard from
	idle      bool       // and that batch is empty
	epoch     string     // of the branch that was last told of Name
	delivered time.Time  // when it was last heard from
	alone     time.Time  // when it last had no batches of an outbox that this one does not know
	looked    time.Time  // when the last look at the files that got to their end began
	claimed   *os.File   // the log's folder: see claim
	reading   *inventory // of the poll under way
	seen      string     // the namesakes' batches when it was last found alone
	room      *uint64    // as in client.Namesakes
	auditing  *replay    // of the audit under way
	logGone   bool       // there has been a live file, and the last look found none
	warned    map[string]time.Time
	doubts    map[doubtKey]datedDoubt
	total     lineCounts
	bad       lineCounts // the live file's bad lines since the last that counted

	writes   writes
	arrivals arrivals
	// Since the look of looked, the arrivals have been counted without a break, and there has been one.
	unbroken, renamed bool

	warnedOfFormat, warnedOfHost, warnedOfWatch bool
}

// A refusal is an error that stops the shipper, because only a person can mend it.
type refusal struct{ error }

// Run ships the log until ctx ends. It waits out a branch that is down and a
// log that cannot be read, and fails only for what needs a person.
func Run(ctx context.Context, config Config) (err error) {
	s, err := newShipper(config)
	if err != nil {
		return err
	}
	defer s.close()
	defer func() {
		if s.started {
			s.Logger.Info("stopped", "lines", s.total.counted, "ignored_lines", s.total.ignored, "bad_lines", s.total.bad)
		}
	}()
	if !s.Once {
		stop := s.keepReporting(ctx)
		defer func() { stop(err) }()
	}
	for {
		err := s.poll(ctx)
		switch {
		case ctx.Err() != nil && !s.Once:
			return nil
		case err == nil && !s.Once:
			s.feed.note(s.logError())
		case errors.Is(err, errRotating), errors.Is(err, errFewerCounters):
		case s.Once, client.Permanent(err), errors.As(err, new(refusal)), errors.As(err, new(outboxError)):
			return err
		default:
			s.failed(err)
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
		}
	}
}

func newShipper(config Config) (*shipper, error) {
	config.Rules = config.Rules.current()
	parser, err := config.Rules.compile()
	if err != nil {
		return nil, err
	}
	l, err := openOutbox(config.Dir)
	if err != nil {
		return nil, err
	}
	s := &shipper{
		Config: config, metrics: newMetrics(config.Registerer), source: newSource(config.Log, config.Rotated), outbox: l,
		warned: map[string]time.Time{}, doubts: map[doubtKey]datedDoubt{}, arrivals: arrivals{fd: -1}, writes: writes{fd: -1},
	}
	s.use(parser)
	if l.Sender == "" {
		path, _ := filepath.Abs(s.Log)
		l.Sender = fmt.Sprintf("%08x", uint32(xxh3.HashString(path)))
	}
	return s, nil
}

func (s *shipper) close() error {
	s.auditing.close()
	s.source.close()
	s.arrivals.close()
	s.writes.close()
	s.unclaim()
	return s.outbox.db.Close()
}

func (r Rules) equal(other Rules) bool { return reflect.DeepEqual(r, other) }

// poll ships all that the files hold now. After any error but an outboxError it may be called again.
func (s *shipper) poll(ctx context.Context) error {
	if err := s.pollOnce(ctx); !errors.Is(err, errRestored) {
		return err
	}
	clear(s.doubts)
	return s.pollOnce(ctx)
}

func (s *shipper) pollOnce(ctx context.Context) error {
	if !s.started {
		if err := s.start(ctx); err != nil {
			return err
		}
	}
	if time.Since(s.alone) >= heartbeatEvery {
		if err := s.checkAlone(ctx); err != nil {
			return err
		}
	}
	if !s.settled || time.Since(s.delivered) >= heartbeatEvery {
		if err := s.settle(ctx); err != nil {
			return err
		}
	}
	if err := s.admit(ctx); err != nil {
		return err
	}
	if err := s.audit(ctx); err != nil {
		return err
	}
	began := time.Now()
	inventory, err := s.look()
	if err != nil {
		return err
	}
	defer inventory.close()
	defer s.source.keepOpen(inventory, func(id fileID) bool { return s.outbox.Idle && s.arrivals.isUnclosed(id) })
	s.reading = inventory
	defer func() { s.reading = nil }()
	if err := s.noteMoved(inventory); err != nil {
		return err
	}
	if err := s.noteMissingNumber(inventory); err != nil {
		return err
	}
	if err := s.noteOutrun(inventory); err != nil {
		return err
	}
	if err := s.noteBacklog(inventory); err != nil {
		return err
	}
	failures := inventory.unreadable
	maps.DeleteFunc(s.doubts, func(_ doubtKey, d datedDoubt) bool { return time.Since(d.at) >= warnEvery })
	var doubtful float64
	for _, f := range inventory.files {
		err := s.shipFile(ctx, inventory, f)
		if !s.settled || errors.As(err, new(outboxError)) {
			return err
		}
		// Doubted answers for a doubtful file from here on.
		if (err == nil || errors.As(err, new(*doubt))) && s.outbox.strike(f) {
			if err := s.outbox.commit(nil); err != nil {
				return err
			}
		}
		// A file that cannot be read must not hold up the others. Nothing can be done about one that is deleted.
		if !f.unlisted {
			failures = errors.Join(failures, err)
			if errors.As(err, new(*doubt)) {
				doubtful++
			}
		}
	}
	s.doubtful.Set(doubtful)
	if failures != nil {
		return failures
	}
	if err := s.source.checkStill(inventory.series); err != nil {
		return err
	}
	if err := s.noteWhereabouts(inventory); err != nil {
		return err
	}
	if err := s.noteLinesInMoved(inventory); err != nil {
		return err
	}
	if err := s.noteLostWrites(inventory); err != nil {
		return err
	}
	s.looked, s.unbroken, s.renamed = began, s.arrivals.fd >= 0, false
	clear(s.arrivals.copies)
	return s.admit(ctx)
}

// admit tells the branch of lines that were missed, since nobody at a branch reads the shipper's own log.
func (s *shipper) admit(ctx context.Context) error {
	if !s.outbox.Missed {
		return nil
	}
	return s.sendEmpty(ctx)
}

// note counts a new batch's lines, and logs what an operator should know of them.
func (s *shipper) note(f *file, t lineCounts) {
	s.lines.Add(float64(t.counted))
	s.badLines.Add(float64(t.bad))
	s.ignoredLines.Add(float64(t.ignored))
	s.total.counted, s.total.ignored, s.total.bad = s.total.counted+t.counted, s.total.ignored+t.ignored, s.total.bad+t.bad
	// Where there has never been a live file, the server writes to the others.
	written := f.live || s.outbox.IdleAbsent && s.outbox.IdleInode == 0
	if written && t.counted > 0 {
		s.bad = lineCounts{}
	} else if written {
		s.bad = lineCounts{bad: s.bad.bad + t.bad, whyBad: cmp.Or(t.whyBad, s.bad.whyBad)}
	}
	if t.bad > 0 {
		s.warn("skipped lines that could not be understood", "file", f.path, "bad_lines", s.total.bad, "good_lines", s.total.counted,
			"why", t.whyBad, "sample", string(t.firstBad[:min(len(t.firstBad), sampleBytes)]))
	}
	if t.joined > 0 {
		s.warn("a second record starts within a line, as after a full disk, so answers will say that the counters are partly counted", "file", f.path)
	}
	if t.hostInDoubt && !s.warnedOfHost {
		s.warnedOfHost = true
		s.Logger.Warn("in this format a Host header can pass for the start of a path; give Varnish the settings that come with Treetop", "file", f.path)
	}
	if len(t.uncounted) > 0 && !s.warnedOfFormat {
		s.warnedOfFormat = true
		s.Logger.Warn("some lines have no cache status or no size, or lack a counter's own field, so answers will say that these counters are not counted; see 'treetop ship --help'",
			"counters", t.uncounted, "file", f.path)
	}
}

// logError says why a shipper that has read all its files is still not getting the cache's lines, or returns nil.
func (s *shipper) logError() error {
	if s.logGone {
		return fmt.Errorf("%s is gone: have the cache open its log again, or give the new path", s.Log)
	}
	if s.bad.bad < mostBadInARow {
		return nil
	}
	return fmt.Errorf("its last %d lines could not be understood: %w", s.bad.bad, s.bad.whyBad)
}

func (s *shipper) failed(err error) {
	s.failures.Inc()
	s.feed.note(err)
	s.letGo()
	if !errors.As(err, new(*doubt)) {
		s.noteWaitingLines()
	}
	s.warn("cannot ship everything; will keep trying", "error", err)
}

func (s *shipper) warn(message string, args ...any) {
	if time.Since(s.warned[message]) >= warnEvery {
		s.warned[message] = time.Now()
		s.Logger.Warn(message, args...)
	}
}
