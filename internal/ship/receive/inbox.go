// Package receive takes a log's records over HTTP, from Vector, Fluent Bit, OpenTelemetry or any
// other program, and hands them to a shipper as lines.
//
//	http.go -> decode.go, offset.go, otlp.go -> inbox.go -> the shipper's reader, which asks repeats.go, reread.go and runs.go
//
// A request is answered once the shipper has committed its lines to the outbox, with their sums.
// So after any crash, a retry either is known for one or has never counted.
package receive

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// A request has at most MostBytes, packed or not, and MostRecords. So have those of one commit together, unless there is just one.
	MostBytes, MostRecords = 16 << 20, 1 << 17
	// patience is how long a request waits for a shipper that cannot store it. Collectors wait 30 s or more.
	patience = 20 * time.Second
)

// A Record is one line. If its sender has told it from all others, it has a Sum.
type Record struct {
	Line []byte
	Sum  xxh3.Uint128
	// Unstamped, if not zero, is the Sum without a time that may be the collector's. Only the parser can tell whose that is.
	Unstamped xxh3.Uint128
	Extent    Extent
}

// A Request is what one POST has brought.
type Request struct {
	Records []Record
	// Sum is that of the sender, the body and any Idempotency-Key. HasKey says that there was one.
	Sum    xxh3.Uint128
	HasKey bool
	// Refusal, if not nil, is why the body cannot be read. Its sender will drop it, so it is a gap.
	Refusal error

	bytes int
	done  chan error
}

// An Inbox holds requests until the shipper has stored them. It is safe for concurrent use.
type Inbox struct {
	arrived chan struct{}

	mu            sync.Mutex
	queued, taken []*Request
	closed        bool
}

// NewInbox returns an empty inbox.
func NewInbox() *Inbox { return &Inbox{arrived: make(chan struct{}, 1)} }

var errNotStored = errors.New("the shipper cannot store lines now, and its log says why: send them again")

// Submit returns nil once a request is stored. After an error it may have been stored, or not.
func (in *Inbox) Submit(ctx context.Context, r *Request) error {
	r.done = make(chan error, 1)
	in.mu.Lock()
	if in.closed {
		r.done <- errNotStored
	} else {
		in.queued = append(in.queued, r)
	}
	in.mu.Unlock()
	select {
	case in.arrived <- struct{}{}:
	default:
	}
	select {
	case err := <-r.done:
		return err
	case <-ctx.Done():
	case <-time.After(patience):
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.queued = slices.DeleteFunc(in.queued, func(other *Request) bool { return other == r })
	return errNotStored
}

// Arrived has a value when Take may have something. That of a nil inbox never has.
func (in *Inbox) Arrived() <-chan struct{} {
	if in == nil {
		return nil
	}
	return in.arrived
}

// Take returns the oldest requests, and whether it has left any. They wait for Answer.
func (in *Inbox) Take() (_ []*Request, more bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	n, records, bytes := 0, 0, 0
	for ; n < min(len(in.queued), mostAtOnce); n++ {
		records, bytes = records+len(in.queued[n].Records), bytes+in.queued[n].bytes
		if n > 0 && (records > MostRecords || bytes > MostBytes) {
			break
		}
	}
	first := slices.Clone(in.queued[:n])
	in.queued, in.taken = slices.Delete(in.queued, 0, n), append(in.taken, first...)
	return first, len(in.queued) > 0
}

// Answer tells the senders of all that was taken whether it is stored. A nil inbox has none.
func (in *Inbox) Answer(isStored bool) {
	if in == nil {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, r := range in.taken {
		if isStored {
			r.done <- nil
		} else {
			r.done <- errNotStored
		}
	}
	in.taken = nil
}

// Close turns away the requests that wait, and all later ones. A nil inbox has none.
func (in *Inbox) Close() {
	if in == nil {
		return
	}
	in.mu.Lock()
	in.closed, in.queued, in.taken = true, nil, append(in.taken, in.queued...)
	in.mu.Unlock()
	in.Answer(false)
}
