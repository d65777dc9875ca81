// Package ship follows an access log and sends its lines to a branch as
// updates, so that each line counts exactly once.
//
// The branch applies each batch number once. The shipper's part is to make a
// number always mean the same lines: before it sends a batch it writes to its
// ledger which bytes of the log the batch is made of. A batch whose fate is
// unknown after a crash, and one that a restored branch has lost, are then the
// same case: read those bytes again, and send them under the same number. The
// logs are the only copy of the data, and nothing records what was acknowledged.
//
// The ledger can be lost too, and a new one would give old numbers new meanings.
// So each ledger sends as a producer of its own, NAME.RANDOM, and leaves one
// empty batch under the bare NAME. A new ledger that finds that batch at the
// branch knows that some of the log has been counted, and will not guess how much.
package ship

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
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
)

// A Config says what to ship, and where.
type Config struct {
	// Log is the path of the live file. Rotated files are found beside it.
	Log string
	// Dir holds the ledger.
	Dir string
	// Name tells this log from the others that are shipped to the branch.
	Name  string
	Rules Rules
	// FromEnd skips what the files hold now, if the ledger is new or older than
	// the branch. Otherwise it does nothing.
	FromEnd bool
	// Once stops at the end of the log instead of following it.
	Once bool

	Client     *client.Client
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type shipper struct {
	Config
	metrics
	source *source
	ledger *ledger
	parser *parser
	rules  uint32 // the position of Rules in the ledger

	started     bool      // the ledger has been checked against the branch
	settled     bool      // the branch held batch ledger.Last when last heard from
	idle        bool      // and that batch is empty
	epoch       string    // of the branch that was last told of Name
	delivered   time.Time // when it was last heard from
	warned      map[string]time.Time
	total       tally
	knowsStatus bool // a cache status has been seen, or its absence reported
}

// A refusal is an error that only a person can cure.
type refusal struct{ error }

// Run ships the log until ctx ends. It waits out a branch that is down and a
// log that cannot be read, and fails only for what needs a person.
func Run(ctx context.Context, config Config) error {
	s, err := newShipper(config)
	if err != nil {
		return err
	}
	defer s.ledger.db.Close()
	defer func() {
		if s.started {
			s.Logger.Info("stopped", "lines", s.total.counted, "bad_lines", s.total.bad)
		}
	}()
	for {
		err := s.poll(ctx)
		switch {
		case ctx.Err() != nil && !s.Once:
			return nil
		case err == nil && !s.Once, errors.Is(err, errRotating):
		case s.Once, client.Permanent(err), errors.As(err, new(refusal)), errors.As(err, new(ledgerError)):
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
	parser, err := config.Rules.compile()
	if err != nil {
		return nil, err
	}
	l, err := openLedger(config.Dir)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(l.Rules, config.Rules.equal) {
		l.Rules = append(l.Rules, config.Rules)
	}
	return &shipper{
		Config: config, metrics: newMetrics(config.Registerer), source: &source{live: config.Log}, ledger: l, parser: parser,
		rules: uint32(slices.IndexFunc(l.Rules, config.Rules.equal)), warned: map[string]time.Time{},
	}, nil
}

func (r Rules) equal(other Rules) bool { return reflect.DeepEqual(r, other) }

// poll ships all that the files hold now. After any error but a ledgerError it may be called again.
func (s *shipper) poll(ctx context.Context) error {
	if !s.started {
		if err := s.start(ctx); err != nil {
			return err
		}
	}
	if !s.settled || time.Since(s.delivered) >= heartbeatEvery {
		if err := s.settle(ctx); err != nil {
			return err
		}
	}
	survey, err := s.source.survey(s.ledger.cursors)
	if err != nil {
		return err
	}
	defer survey.close()
	failures := survey.unreadable
	for i, c := range survey.cursors {
		if c == nil {
			continue
		}
		// A file that cannot be read must not hold up the newer ones.
		err := s.drain(ctx, survey.files[i], c)
		if failures = errors.Join(failures, err); !s.settled || errors.As(err, new(ledgerError)) {
			return err
		}
	}
	if failures != nil {
		return failures
	}
	return s.noteMissing(survey)
}

// start makes sure that the ledger knows of every batch that the branch has from this log.
func (s *shipper) start(ctx context.Context) error {
	l := s.ledger
	producer, known := l.Producer, l.Last
	if producer == "" {
		producer = s.Name
	} else if name := producer[:strings.LastIndex(producer, ".")]; name != s.Name {
		return refusal{fmt.Errorf("the ledger in %s is of the log named %q, not %q: give each log a folder of its own", s.Dir, name, s.Name)}
	}
	expected, err := s.Client.ExpectedBatch(ctx, producer)
	if err != nil {
		return err
	}
	outdated := expected-1 > known
	if outdated && !s.FromEnd {
		return refusal{fmt.Errorf("the branch has counted lines of %q that the ledger in %s does not know of. "+
			"If this is another log, give it another --name. If the ledger was lost or rolled back, "+
			"give --from-end to skip what the files hold now, since some of it would count twice", s.Name, s.Dir)}
	}
	if outdated || l.Producer == "" {
		if err := s.takeUp(); err != nil {
			return err
		}
		if l.Producer == "" {
			l.Producer = s.Name + "." + strings.ToLower(rand.Text()[:8])
		} else {
			l.Last = expected - 1
		}
		if err := l.commit(nil, l.cursors...); err != nil {
			return err
		}
	}
	// This also has the branch check the counters, before any batch is bound to them.
	if err := s.announce(ctx); err != nil {
		return err
	}
	s.Logger.Info("shipping", "log", s.Log, "producer", l.Producer, "last_batch", l.Last)
	s.started = true
	return nil
}

// takeUp finds the log, so that a mistyped path binds the ledger to nothing.
// With FromEnd it moves every cursor to the end of its file, without saving any.
func (s *shipper) takeUp() error {
	survey, err := s.source.survey(s.ledger.cursors)
	if err != nil {
		return err
	}
	defer survey.close()
	if !s.FromEnd {
		return nil
	}
	var skipped int
	for i, c := range survey.cursors {
		for c != nil {
			next, err := c.next(survey.files[i])
			if err != nil {
				return err
			} else if len(next.data) == 0 {
				break
			}
			s.ledger.adopt(c)
			c.advance(survey.files[i], next.data)
			skipped += len(next.data)
		}
	}
	s.Logger.Warn("skipped what the log holds now", "bytes", skipped)
	return survey.unreadable
}

// announce leaves the empty batch under the bare name. A restored branch waits to hear it again.
func (s *shipper) announce(ctx context.Context) error {
	receipt, err := s.Client.Deliver(ctx, client.Delivery{Producer: s.Name, Number: 1, Batch: client.NewBatch(s.Rules.Counters...), Retrying: s.failed})
	s.epoch = receipt.Epoch
	return err
}

// drain ships what f holds beyond c.
func (s *shipper) drain(ctx context.Context, f *file, c *cursor) error {
	for more := !c.sealedIn(f); more; {
		next, err := c.next(f)
		if err != nil {
			return err
		} else if len(next.data) == 0 {
			break
		}
		// Lines that a power cut could still take from the log must not be in the ledger.
		if err := f.sync(); err != nil {
			return err
		}
		s.ledger.adopt(c)
		e := extent{c.ID, c.Offset, int64(len(next.data)), xxh3.Hash(next.data), s.rules, next.midLine}
		c.advance(f, next.data)
		batch, tally := s.parser.batch(next)
		s.note(f, tally)
		if err := s.send(ctx, batch, e, c); err != nil {
			return err
		}
		// A busy live file always has a little more. That can wait for the next poll.
		more = !next.last
	}
	if rotated, sealed := !f.live(), f.compressor != ""; c.ID != 0 && (c.Inode != f.inode || c.Rotated != rotated || c.Sealed != sealed) {
		c.Inode, c.Rotated, c.Sealed = f.inode, rotated, sealed
		return s.ledger.commit(nil, c)
	}
	return nil
}

// send records a new batch and delivers it.
func (s *shipper) send(ctx context.Context, batch *client.Batch, e extent, moved ...*cursor) error {
	if err := s.ledger.record(e, moved...); err != nil {
		return err
	}
	receipt, err := s.deliver(ctx, batch)
	if err == nil && receipt.Duplicate {
		s.settled = false
		return refusal{fmt.Errorf("the branch already had batch %d of %s: another shipper is using a copy of the ledger in %s", s.ledger.Last, s.ledger.Producer, s.Dir)}
	}
	return err
}

// settle makes sure that the branch holds every batch, by delivering the newest again.
func (s *shipper) settle(ctx context.Context) error {
	if !s.settled || s.idle {
		r := s.newReplay()
		defer r.close()
		if batch, err := r.batch(s.ledger.Last); err == nil {
			_, err = s.deliver(ctx, batch)
			return err
		}
	}
	// A new, empty batch serves as well. It is cheap to repeat, and it needs no
	// lines, which are a loss only if the branch lacks them too.
	return s.send(ctx, client.NewBatch(s.Rules.Counters...), extent{Rules: s.rules})
}

func (s *shipper) newReplay() *replay {
	return &replay{source: s.source, ledger: s.ledger, parsers: map[uint32]*parser{s.rules: s.parser}}
}

// deliver sends the newest batch, after any others that the branch turns out to lack.
func (s *shipper) deliver(ctx context.Context, batch *client.Batch) (client.Receipt, error) {
	r := s.newReplay()
	defer r.close()
	var replayed, lost int
	var previous uint64
	earlier := func(number uint64) (*client.Batch, error) {
		if previous == 0 {
			s.Logger.Warn("the branch lacks earlier batches; sending them again from the logs", "from", number, "to", s.ledger.Last-1)
		}
		batch, err := r.batch(number)
		if number != previous && err == nil {
			replayed++
			s.replayed.Inc()
		} else if number != previous && errors.Is(err, client.ErrGone) {
			lost++
			s.lost.Inc()
		}
		previous = number
		return batch, err
	}
	s.settled = false
	receipt, err := s.Client.Deliver(ctx, client.Delivery{Producer: s.ledger.Producer, Number: s.ledger.Last, Batch: batch, Earlier: earlier, Retrying: s.failed})
	if lost > 0 {
		s.Logger.Error("some batches could not be replayed, because their logs are gone; the branch stays behind until you run 'treetop accept-loss'",
			"lost", lost, "replayed", replayed)
	} else if replayed > 0 && err == nil {
		s.Logger.Info("the branch has caught up", "replayed", replayed)
	}
	if receipt.OwedBatch > s.ledger.Last {
		s.warn("the branch has lost batches that the ledger has lost too; it stays behind until you run 'treetop accept-loss'",
			"last_batch", s.ledger.Last, "owed_batch", receipt.OwedBatch)
	}
	if err == nil && receipt.Epoch != s.epoch {
		err = s.announce(ctx)
	}
	if err == nil {
		s.settled, s.idle, s.delivered = true, batch.Len() == 0, time.Now()
		s.acknowledged.SetToCurrentTime()
	}
	return receipt, err
}

// noteMissing reports the stretches that no file holds any more, and in time forgets them.
func (s *shipper) noteMissing(survey *survey) error {
	for _, c := range slices.Clone(s.ledger.cursors) {
		switch {
		case slices.Contains(survey.cursors, c):
			c.missedSince = time.Time{}
		case c.missedSince.IsZero():
			c.missedSince = time.Now()
			if !c.Rotated {
				s.vanished.Inc()
				s.Logger.Warn("a log file vanished before it was seen rotated, so its last lines and any files after it may be uncounted; keep rotated files beside the log",
					"log", s.Log, "read_bytes", c.Offset)
				c.Rotated = true // or every start would say so again
				if err := s.ledger.commit(nil, c); err != nil {
					return err
				}
			}
		case time.Since(c.missedSince) > forgetAfter && !c.Forgotten, c.Forgotten && s.ledger.Cursors-c.ID >= keptCursors:
			if err := s.ledger.forget(c); err != nil {
				return err
			}
		}
	}
	return nil
}

// note counts a new batch's lines, and logs what an operator should know of them.
func (s *shipper) note(f *file, t tally) {
	s.lines.Add(float64(t.counted))
	s.badLines.Add(float64(t.bad))
	s.total.counted, s.total.bad = s.total.counted+t.counted, s.total.bad+t.bad
	if t.bad > 0 {
		s.warn("skipped lines that could not be understood", "file", f.path, "bad_lines", s.total.bad, "good_lines", s.total.counted,
			"why", t.whyBad, "sample", string(t.firstBad[:min(len(t.firstBad), sampleBytes)]))
	}
	if t.counted > 0 && !s.knowsStatus {
		if s.knowsStatus = true; t.withStatus == 0 {
			s.warn("these lines have no cache status, so none counts as a hit and no bytes as saved; see 'treetop ship --help'", "file", f.path)
		}
	}
}

func (s *shipper) failed(err error) {
	s.failures.Inc()
	s.warn("cannot ship everything; will keep trying", "error", err)
}

func (s *shipper) warn(message string, args ...any) {
	if time.Since(s.warned[message]) >= warnEvery {
		s.warned[message] = time.Now()
		s.Logger.Warn(message, args...)
	}
}
