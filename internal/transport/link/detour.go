package link

import "time"

// This file chooses the kind of each dial. Some honest relays answer from another address than the one dialled, and so does a stranger
// who carries a dial to a coordinator of their choice. So a dial takes such answers, until they have done harm.
const (
	// While dials fail, one round of a name's addresses in envelopeEvery goes in envelopes. If that succeeds, the next dial has them too.
	envelopeEvery = 3
	// An address is shunned for reserveLasts at first, and then twice as long each time, up to longestShunning.
	longestShunning = time.Hour
)

// nextKind returns the kind of the next dial, for a name with so many addresses.
func (t *target) nextKind(addrs int) dialKind {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case time.Since(t.shunnedAt) < t.shunnedFor && !t.directLost.After(t.shunnedAt):
		return strictDial
	case t.spoilt/addrs%envelopeEvery != envelopeEvery-1:
		return plainDial
	case t.wary:
		return strictDial
	}
	return envelopedDial
}

// spoil notes a dial that has failed in a way that a stranger could have caused.
func (t *target) spoil() {
	t.spoilt, t.wary = t.spoilt+1, t.wary || t.mux.envelopes.wasDetoured()
}

// shookHands notes a handshake whose connection may push another out.
func (t *target) shookHands() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.detoured = nil
	if t.mux.envelopes.wasDetoured() {
		t.detoured = t
	}
}

// shun makes all the dials of an address strict for a while, or until a direct connection fails. Its own coordinator
// may be down, with a stranger carrying its dials to a live one. The caller holds mu.
func (t *target) shun() {
	t.shunnedAt, t.shunnedFor = time.Now(), min(max(2*t.shunnedFor, reserveLasts), longestShunning)
}
