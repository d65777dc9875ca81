package fleet

// A revoked machine is refused, so it gets no receipts, and it may be the only witness of its revocation.
// The stamp in its refusal therefore has a tag: a digest of its serial number. That goes in the high
// bits of the roster's version, since a coordinator of 4b159d91 reads no stamp of another length.

import (
	"context"
	"crypto/x509"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A tag has tagFlag, and 42 bits of digest above versionBits.
const tagFlag, versionBits = 1 << 62, 1<<20 - 1

func tagOf(serial string) uint64 {
	return tagFlag | fleetstate.Digest([]byte(serial))%tagFlag&^versionBits
}

// refusalStamp returns the seal that goes with a refusal, given the one from hearDial.
func (f *Fleet) refusalStamp(sealed []byte, cert *x509.Certificate) []byte {
	e, ok := fleetstate.ParseEvidence([]byte(f.unseal(sealed).stamp), "", false)
	if serial := pki.Serial(cert); ok && e.Version <= versionBits && f.ledger.Revoked(serial) {
		e.Version |= int64(tagOf(serial))
		return f.config.Identity.Seal(e.Bytes())
	}
	return sealed
}

// cutTag returns a stamp without its tag, and that tag or 0.
func cutTag(message []byte) (stamp string, tag uint64) {
	e, ok := fleetstate.ParseEvidence(message, "", false)
	if !ok || e.Version < tagFlag {
		return string(message), 0
	}
	tag, e.Version = uint64(e.Version&^versionBits), e.Version&versionBits
	return string(e.Bytes()), tag
}

// revokeIfTagged has the store take a revocation again, if a stamp has shown it.
func (f *Fleet) revokeIfTagged(cert *x509.Certificate) {
	serial := pki.Serial(cert)
	if _, shown := f.shownTags.Load(tagOf(serial)); shown && !f.ledger.Revoked(serial) {
		f.ledger.ShowReceipt(fleetstate.Receipt{Revoked: []string{serial}})
		ctx, cancel := context.WithTimeout(context.Background(), refreshPatience)
		defer cancel()
		_ = f.ledger.Refresh(ctx) // if that fails, the next read does it
	}
}
