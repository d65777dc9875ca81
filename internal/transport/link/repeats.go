package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"
)

// QUIC takes a round trip for 100 ms, and so repeats each flight of a handshake after 200 and 600 ms.
// On a long link that triples the handshake's bytes for nothing, and the questions lack them.
// It has no setting for that, so both ends drop a repeat that comes before an answer could have.

// The answer to a flight is awaited for at most flightWaits.
const flightWaits = time.Second

// repeats follows QUIC's own account of whether it is repeating itself. No clock can tell
// that, since a slow or busy host may take any time to send a flight for the first time.
type repeats struct {
	// repeating means that QUIC has given up waiting for the peer, and heard nothing since.
	repeating atomic.Bool
}

func (r *repeats) RecordEvent(event qlogwriter.Event) {
	switch event := event.(type) {
	case qlog.PTOCountUpdated:
		r.repeating.Store(event.PTOCount > 0)
	case qlog.PacketReceived:
		r.repeating.Store(false)
	}
}

// flights follows a branch's dial.
type flights struct {
	repeats
	mu sync.Mutex
	// began is when the present flight did: at the first hello, and then whenever a packet comes. It is zero before.
	began    time.Time
	answered bool
	// waits is how long the answer to a flight is awaited.
	waits time.Duration
}

func (f *flights) begin() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.began, f.answered, f.waits = time.Time{}, false, flightWaits
	f.repeating.Store(false)
}

// traced returns the configuration with which QUIC tells f of a dial's repeats.
func (f *flights) traced(config *quic.Config) *quic.Config {
	config.Tracer = func(context.Context, bool, quic.ConnectionID) qlogwriter.Trace { return f }
	return config
}

func (*flights) SupportsSchemas(string) bool        { return true }
func (f *flights) AddProducer() qlogwriter.Recorder { return f }
func (*flights) Close() error                       { return nil }

// heard notes a packet from the coordinator. The first shows the round trip.
func (f *flights) heard(enveloped bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if enveloped {
		f.waits = 0 // repeats draw the rest of the answer
	} else if !f.answered && !f.began.IsZero() {
		f.waits = min(time.Since(f.began)*3/2, flightWaits)
	}
	f.began, f.answered = time.Now(), true
}

func (f *flights) wasAnswered() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.answered
}

// repeatsTooSoon reports whether the branch is to drop one of QUIC's datagrams.
func (f *flights) repeatsTooSoon(datagram []byte) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.began.IsZero() {
		f.began = time.Now()
	}
	const longHeader = 0x80 // only a handshake's packets have one
	return datagram[0]&longHeader != 0 && f.repeating.Load() && time.Since(f.began) < f.waits
}

// repeatsTooSoon reports whether a coordinator is to drop what it now sends.
func (m *meteredRoute) repeatsTooSoon() bool {
	return m.repeating.Load() && time.Since(m.began) < flightWaits
}
