package link

import (
	"sync"
	"time"
)

// QUIC takes a round trip for 100 ms, and so repeats each flight of a handshake after 200 and 600 ms.
// On a long link that triples the handshake's bytes for nothing, and the questions lack them.
// It has no setting for that, so both ends drop a repeat that comes before an answer could have.

// A flight's own packets leave within flightTakes. Its answer is awaited for at most flightWaits.
const flightTakes, flightWaits = 100 * time.Millisecond, time.Second

// flights follows a branch's dial.
type flights struct {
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
}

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
	age := time.Since(f.began)
	return datagram[0]&longHeader != 0 && age > flightTakes && age < f.waits
}

// repeatsTooSoon reports whether a coordinator is to drop what it now sends. It may be
// slow to answer while a fleet dials, so it goes by QUIC's own account of what is a repeat.
func (m *meteredRoute) repeatsTooSoon() bool {
	return m.repeating.Load() && time.Since(m.began) < flightWaits
}
