// Package ship reads a cache's log and sends its counts to a branch, so that each line counts once.
//
// A reader turns lines into batches, and commits each to the outbox together with the position
// after its lines. A sender delivers the stored batches in order. The branch applies each number
// once, and a number always means the same stored bytes. So a batch whose fate is unknown after a
// crash, and one that a restored branch has lost, are the same case: send it again.
//
//	spool, or another's log (follower*.go, received.go) -> reader.go -> outbox.go -> sender.go -> branch
//
// Wherever the shipper cannot prove that it has every line, it puts a gap into a batch. The branch
// then makes every answer that the gap could change incomplete.
package ship

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/receive"
)

const (
	pollEvery = time.Second
	// warnEvery is how often each kind of warning may be logged.
	warnEvery = time.Minute
	// greetingPatience is how long the first reading waits to hear whether the settings suit the branch.
	greetingPatience = 2 * time.Second
)

// A Config says what to ship, and where.
type Config struct {
	// Log is the path of a spool, or of the live file of another's log. That may be a link, and need
	// not always exist.
	Log string
	// Inbox, if not nil, gives the lines in its place. Log then only tells this shipper from others.
	Inbox *receive.Inbox
	// Rotated are globs for the rotated files, relative to the log's folder. Without any, the usual
	// names beside it are read.
	Rotated []string
	// MovedFrom is the log that the outbox followed before Log became a spool. Only an outbox of
	// version 4 or less needs to be told.
	MovedFrom string
	// SentTo names the branch that an earlier release sent the outbox's batches to. It is needed
	// only if the outbox has no name, and that branch has forgotten them.
	SentTo string
	// ApartFrom names the branch's shippers whose logs have none of this one's requests (source.go).
	ApartFrom []string
	// Probes ask the cache that writes the log.
	cache.Probes
	// Dir holds the outbox, and OutboxBytes bounds its batches. Zero means DefaultOutboxBytes.
	Dir         string
	OutboxBytes int64
	// Name tells this log from the others that are shipped to the branch.
	Name  string
	Rules accesslog.Rules
	// Optional leaves out those of the Rules' counters that the branch lacks, for as long as it does.
	// Otherwise that is an error.
	Optional bool
	// FromEnd makes a new outbox skip what another's log holds now.
	FromEnd bool
	// Once stops at the end of the log. Such a run is not a feed, so its branch does not expect it again.
	Once bool

	// Branch is the URL that Client calls.
	Branch     string
	Client     *client.Client
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A refusal is an error that stops the shipper, because only a person can mend it.
// Its branch then awaits the log: see reportRefusal.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

// A misnamed is the refusal of a shipper whose branch knows its log by another name.
type misnamed struct {
	error
	name string
}

// A stray stops a shipper that was sent to a branch with a shipper of its own. That branch must not await it.
type stray struct{ error }

func isFinal(err error) bool {
	return client.Permanent(err) || errors.As(err, new(refusal)) || errors.As(err, new(stray))
}

// A shipper is what the reader and the sender share.
type shipper struct {
	Config
	metrics
	outbox *outbox
	claim  *logClaim
	reader *reader
	sender *sender
	feed   feed
	warned sync.Map // when each message was last logged
	// told is the branch's last reply to the sender, or nil.
	told atomic.Pointer[client.Namesakes]
}

// Run ships the log until ctx ends. It waits out a branch that is down, a log that cannot be read
// and a full disk, and fails only for what needs a person.
func Run(ctx context.Context, config Config) error {
	s, err := newShipper(config)
	if err != nil {
		return reportRefusal(ctx, config, senderOf(config.Log), err)
	}
	err = s.shipAll(ctx)
	s.close() // the report may take long, and a corrected shipper needs the outbox
	return reportRefusal(ctx, config, s.outbox.current().Sender, err)
}

func (s *shipper) shipAll(ctx context.Context) error {
	s.reader.running = true
	if err := s.greet(ctx); err != nil {
		return err
	}
	s.Logger.Info("shipping", "log", s.Log, "producer", s.outbox.current().Producer)
	defer func() {
		total := s.reader.total
		s.Logger.Info("stopped", "lines", total.Counted, "ignored_lines", total.Ignored, "bad_lines", total.Bad)
	}()
	if s.Once {
		return s.once(ctx)
	}
	defer s.keepReporting(ctx)()
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return s.reader.run(running) })
	group.Go(func() error { return s.sender.run(running, nil) })
	err := group.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func newShipper(config Config) (*shipper, error) {
	if err := config.Rules.Check(); err != nil {
		return nil, err
	}
	s := &shipper{Config: config, metrics: newMetrics(config.Registerer), feed: feed{urgent: make(chan struct{}, 1)}}
	var err error
	s.outbox, err = openOutbox(config)
	if err != nil {
		return nil, err
	}
	registerOutbox(config.Registerer, s.outbox)
	s.reader, s.sender = newReader(s), &sender{shipper: s}
	s.claim, err = claimLog(config)
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *shipper) close() {
	s.reader.close()
	s.claim.release()
	s.outbox.close()
}

// greet lets a branch that is up refuse the settings before any line is read under them.
func (s *shipper) greet(ctx context.Context) error {
	if s.Once {
		_, err := s.sender.ask(ctx)
		return err
	}
	brief, cancel := context.WithTimeout(ctx, greetingPatience)
	defer cancel()
	_, err := s.sender.ask(brief)
	if err == nil && s.outbox.current().isBlank() {
		// No import begins after this report, and the second reply has any that began before.
		s.report(brief)
		_, err = s.sender.ask(brief)
	}
	if isFinal(err) {
		return err
	}
	return nil
}

// once ships what the log holds now. What was read before an error is still sent.
func (s *shipper) once(ctx context.Context) error {
	group, running := errgroup.WithContext(ctx)
	read := make(chan struct{})
	group.Go(func() error { return s.sender.run(running, read) })
	err := s.reader.once(running)
	close(read)
	if err := group.Wait(); err != nil {
		return err
	}
	// Such a run is a feed only from a refusal until a later one has got through.
	if sender := s.outbox.current().Sender; err == nil && slices.Contains(s.told.Load().Waiting, sender) {
		return s.Client.RetireWaitingFeed(ctx, s.Name, sender)
	}
	return err
}

func (s *shipper) failed(err error) {
	s.failures.Inc()
	if isWait(err) {
		s.feed.wait(err)
		s.warn("lines wait for a flag, so the answers that they could change are incomplete", "why", err)
		return
	}
	s.feed.hinder(err.Error())
	s.warn("cannot ship everything; will keep trying", "error", err)
}

func (s *shipper) warn(message string, args ...any) {
	if at, known := s.warned.Load(message); !known || time.Since(at.(time.Time)) >= warnEvery {
		s.warned.Store(message, time.Now())
		s.Logger.Warn(message, args...)
	}
}

// nudge wakes whoever waits on a channel with room for one element.
func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
