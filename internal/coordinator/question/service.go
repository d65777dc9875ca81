// Package question takes every question from its text to its reply, whoever asks: a client, another
// coordinator, a standing question or the keeper of the stored totals.
//
// [Service.Parse] reads it once, into a [Request] that has all of its windows. [Service.Ask] then
// applies the rules that hold for every kind, in this order:
//
//   - The asker has the rights that the request needs (request.go).
//   - It has one deadline, wherever and however often it is asked (ask.go).
//   - The active coordinator answers it, or else this one (forward.go).
//   - It gets its memory, and is admitted or refused as a whole.
//   - Each window leaves out the branches that were closed (closed.go), and names those
//     that were removed (removed.go) and the losses that were written off (written_off.go).
//   - It is exact only by a roster and marks that the fleet's store has confirmed (verified.go).
//
// A kind adds only its parameters and the shape of its answer: top.go, item.go, traffic.go, history.go and report.go.
package question

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/fleet"
	"github.com/fernway/treetop/internal/coordinator/mirror"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/sys/uptime"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// A coordinator that has just started holds questions for a while, until its branches have connected. /readyz says
// no meanwhile, so a client that has another coordinator goes there. For one that has not, a late answer is better
// than a refusal.
const (
	// StartPatience outlasts the longest wait for branches.
	StartPatience = fleet.SettleLimit + time.Second
	// mostHeld questions may wait for that. It is too late for a 429 afterwards, so any more get that at once.
	mostHeld = 64
)

// Config has the parts of a coordinator that questions use.
type Config struct {
	HTTP   *httpapi.Server
	Ledger *roster.Ledger
	Fleet  *fleet.Fleet
	Engine *engine.Engine
	Totals *totals.Store
	// Peers is nil for a lone coordinator, which has no use for Health either.
	Peers  *mirror.Group
	Health func() mirror.Health
	// Authority names the certificate authority in force.
	Authority func() string
	// CaughtUp reports whether the ledger holds all that was stored before the start. Loaded is closed once the engine has read its files.
	CaughtUp func() bool
	Loaded   <-chan struct{}
	// Restored is zero, or when the store was put back from a copy. Any branch may have been heard until then.
	Restored time.Time
	// KeepTotals is given what a report has read of a period that has ended, and NoteTotals any failure of Totals, or nil.
	KeepTotals func(*totals.Record)
	NoteTotals func(error)
	// AwaitTotals returns nil once Totals has all that was stored before the start.
	AwaitTotals func(context.Context) error

	// The rest are the coordinator's settings and clocks.
	Counters        []string
	Hour, Retention time.Duration
	Plan            string
	Now             func() time.Time
	Uptime          func() uptime.Reading
}

// A Service answers one coordinator's questions. It is safe for concurrent use.
type Service struct {
	Config
	// held counts the requests that wait for the coordinator to be ready, and underway all that an HTTP caller waits for.
	held, underway atomic.Int64
	// stopped ends once a stop has waited long enough for them.
	stopped context.Context
	stop    context.CancelFunc

	// enforcing guards the next fields.
	enforcing sync.Mutex
	// enforced and breaks are the ledger's as of the last Enforce.
	enforced roster.Rules
	breaks   uint64
	// unread means that the last question has begun without a read of the store. ahead counts those whose rounds are ahead of theirs.
	unread bool
	ahead  int

	suspensions suspensions
	removed     removedBranches
	labels      labelledRoster
}

// New returns a Service.
func New(config Config) *Service {
	svc := &Service{Config: config}
	svc.stopped, svc.stop = context.WithCancel(context.Background())
	return svc
}

// ErrNotCaughtUp is the refusal of a coordinator that has not read its store yet.
var ErrNotCaughtUp = httpapi.Laterf(http.StatusServiceUnavailable, "this coordinator has not caught up with its store: ask another, or see that etcd is up")

var errUnsettled = httpapi.Laterf(http.StatusServiceUnavailable, "branches are still connecting to this coordinator: ask another, or again in a moment")

// AwaitReady waits up to patience for the coordinator to be ready. If it is not, the error says why.
func (svc *Service) AwaitReady(ctx context.Context, patience time.Duration) error {
	if !svc.CaughtUp() {
		return ErrNotCaughtUp
	}
	limit := time.After(patience)
	for next := svc.awaited(); next != nil; next = svc.awaited() {
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		case <-limit:
			return errUnsettled
		}
	}
	return nil
}

// IsReady reports whether the coordinator has loaded its views, and given its branches time to connect.
func (svc *Service) IsReady() bool { return svc.awaited() == nil }

// awaited returns a channel that must close before questions are answered, or nil if the coordinator is ready.
func (svc *Service) awaited() <-chan struct{} {
	for _, done := range []<-chan struct{}{svc.Loaded, svc.Fleet.Settled()} {
		select {
		case <-done:
		default:
			return done
		}
	}
	return nil
}

// stopPatience lets any question end that has no wait.
var stopPatience = new(schedule.Question).Limit()

// Finish is for a coordinator that is stopping. It returns once no HTTP caller waits for an answer. A question that is
// still open after stopPatience gets 503, so that its asker takes it to another coordinator.
func (svc *Service) Finish() {
	defer time.AfterFunc(stopPatience, svc.stop).Stop()
	for svc.underway.Load() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}
