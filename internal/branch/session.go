package branch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/store"
	"github.com/fernway/treetop/internal/wire"
)

var roundLabels = []string{"1", "2", "3", "more"}

var (
	errPinLost = errors.New("it no longer holds the question's snapshot")
	errBehind  = errors.New("it lacks batches that it once acknowledged")
)

// A session serves one connection to a coordinator.
type session struct {
	node *Node
	pins pinSet
}

func (n *Node) newSession() link.Handler {
	return &session{node: n, pins: pinSet{take: n.standing.pin, gauge: n.pins, pins: map[uint64]*pin{}}}
}

// Close implements link.Handler.
func (s *session) Close() { s.pins.dropAll() }

// Serve implements link.Handler.
func (s *session) Serve(ctx context.Context, body []byte, send func([]byte) error) error {
	request := &wire.Request{}
	if err := proto.Unmarshal(body, request); err != nil {
		return fmt.Errorf("the request is malformed: %w", err)
	}
	r := &replier{node: s.node, knownSeq: request.KnownSeq, clocks: s.node.hearTime(request), transmit: send}
	var err error
	if read := request.GetRead(); read != nil {
		err = s.read(r, read)
	} else {
		err = s.serveFresh(r, request)
	}
	if err == nil || r.broken || ctx.Err() != nil {
		return err
	}
	refusal := &wire.Refusal{Detail: err.Error()}
	switch {
	case errors.Is(err, errPinLost), errors.Is(err, store.ErrSnapshotLost):
		refusal.Code = wire.Refusal_PIN_LOST
	case errors.Is(err, errBehind), errors.Is(err, store.ErrWindowLost), errors.Is(err, store.ErrTimeUnknown):
		refusal.Code = wire.Refusal_BEHIND
	case errors.Is(err, store.ErrWindowNotKept):
		refusal.Code = wire.Refusal_WINDOW_NOT_KEPT
	default:
		s.node.log.Error("cannot answer a coordinator", "error", err)
	}
	return r.send(&wire.Reply{Refusal: refusal})
}

// hearTime tells the store what a request says of the time. It returns the
// branch's clocks if they need a correction.
func (n *Node) hearTime(request *wire.Request) *wire.Clocks {
	var correction *store.Correction
	if c := request.Correction; c != nil {
		correction = &store.Correction{Uptime: time.Duration(c.UptimeMillis) * time.Millisecond, Time: time.UnixMilli(c.TimeMillis)}
	}
	clocks, wallAgrees := n.store.HearTime(time.UnixMilli(request.SentAtMillis), correction)
	// A coordinator that is too old to tell the time sends no corrections either.
	if wallAgrees || request.SentAtMillis == 0 {
		return nil
	}
	return &wire.Clocks{UptimeMillis: clocks.Uptime.Elapsed.Milliseconds(), TimeMillis: clocks.Wall.UnixMilli()}
}

// read serves one round of a question.
func (s *session) read(r *replier, read *wire.Read) error {
	p, round := s.pins.acquire(read)
	if p == nil {
		return errPinLost
	}
	defer s.pins.release(p, read)
	s.node.reads.WithLabelValues(roundLabels[min(round, len(roundLabels))-1]).Inc()
	if r.describe(p.snapshot); p.Behind() {
		return errBehind
	}
	asked := read.GetSelection()
	if int(asked.GetCounter()) >= len(s.node.config.Counters) {
		return fmt.Errorf("it has no counter number %d", asked.GetCounter())
	}
	table, err := s.pins.table(p, item.Selection{
		Counter: int(asked.GetCounter()), Prefix: string(asked.GetPrefix()), Since: asked.GetSince(), Until: asked.GetUntil(),
	})
	if err != nil {
		return err
	}
	r.narrow(table)
	return s.node.reporter.Answer(table, read.Ask, func(tell *wire.Tell) error {
		// A table that met damage gives zeros, and those must never leave the branch.
		if err := table.Err(); err != nil {
			return err
		}
		return r.send(&wire.Reply{Body: &wire.Reply_Tell{Tell: tell}})
	})
}

// serveFresh serves the requests that are answered from a snapshot of their own.
func (s *session) serveFresh(r *replier, request *wire.Request) (err error) {
	n, reply := s.node, &wire.Reply{}
	switch body := request.Body.(type) {
	case *wire.Request_Owe:
		err = n.standing.owe(body.Owe)
	case *wire.Request_AcceptLoss:
		err = n.standing.acceptLoss(body.AcceptLoss)
	case nil:
		if len(request.ProtoReflect().GetUnknown()) > 0 {
			err = errors.New("it does not know this request: upgrade the branch")
		}
	}
	snap := n.standing.pin()
	defer snap.Close()
	r.describe(snap)
	switch body := request.Body.(type) {
	case *wire.Request_Hello:
		if err := wire.Disagreement(body.Hello, n.hello); err != nil {
			n.log.Error("a coordinator will not count this branch", "error", err)
		}
		r.snapshot.Epoch, reply.Body = snap.Epoch(), &wire.Reply_Hello{Hello: n.hello}
	case *wire.Request_Lookup:
		var found *wire.Found
		found, err = n.lookUp(r, snap, body.Lookup)
		reply.Body = &wire.Reply_Found{Found: found}
	}
	if err != nil {
		return err
	}
	return r.send(reply)
}

func (n *Node) lookUp(r *replier, snap snapshot, lookup *wire.Lookup) (*wire.Found, error) {
	if snap.Behind() {
		return nil, errBehind
	}
	id, found := n.config.Identity.Secret().ID(lookup.GetKey()), &wire.Found{}
	for counter := range n.config.Counters {
		table, err := snap.Select(item.Selection{Counter: counter, Since: lookup.GetSince(), Until: lookup.GetUntil()})
		if err != nil {
			return nil, err
		}
		if counter == 0 {
			r.narrow(table)
		}
		if found.Values = append(found.Values, table.Value(id)); table.Err() != nil {
			return nil, table.Err()
		}
	}
	return found, nil
}

// A replier sends the pages of one reply. The first carries the snapshot and the
// standing, even if it is a refusal: that is how a coordinator learns of both.
type replier struct {
	node     *Node
	knownSeq uint64
	clocks   *wire.Clocks
	transmit func([]byte) error
	snapshot *wire.Snapshot
	standing *wire.Standing
	// broken means that the call can carry nothing more.
	broken bool
}

func (r *replier) describe(snap snapshot) {
	r.snapshot = &wire.Snapshot{Seq: snap.Seq(), TakenAtMillis: snap.TakenAt().UnixMilli()}
	r.standing = &wire.Standing{
		Progress: snap.Progress(r.knownSeq), Generation: snap.generation, Behind: snap.Behind(), Troubles: r.node.troubles(), Clocks: r.clocks,
	}
}

// narrow names only the batches that a table's window covers.
func (r *replier) narrow(table *store.Table) {
	r.standing.Ahead = r.snapshot.Seq - table.Seq()
	r.snapshot.Seq, r.snapshot.SinceSeq = table.Seq(), table.SinceSeq()
}

func (r *replier) send(reply *wire.Reply) error {
	reply.Snapshot, reply.Standing, r.snapshot, r.standing = r.snapshot, r.standing, nil, nil
	body, err := proto.Marshal(reply)
	if err == nil {
		err = r.transmit(body)
	}
	r.broken = err != nil
	return err
}

// troubles sums up what a person should look at, since nobody is on site to read the log.
func (n *Node) troubles() uint32 {
	var sum wire.Trouble
	health := n.store.Health()
	if health.DiskError != nil || health.Damage != nil {
		sum |= wire.Trouble_TROUBLE_DISK
	}
	if health.NearKeyLimit() {
		sum |= wire.Trouble_TROUBLE_NEARLY_FULL
	}
	if n.certificateInDoubt() {
		sum |= wire.Trouble_TROUBLE_CERTIFICATE
	}
	return uint32(sum)
}

// certificateInDoubt looks at the identity's file at most once a second, since every reply asks.
func (n *Node) certificateInDoubt() bool {
	if now := time.Now().Unix(); n.certificateChecked.Swap(now) != now {
		identity := n.config.Identity
		n.certificateDoubted.Store(time.Until(identity.NotAfter()) < httpapi.ExpiryNotice || identity.RenewalError() != nil)
	}
	return n.certificateDoubted.Load()
}
