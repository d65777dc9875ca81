package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"slices"
)

// A seal lets a branch keep a coordinator's message and show it later, but not forge one. Every
// coordinator of the fleet must be able to open it, even one whose bundle was put back from before
// any number of rotations. So a seal has these parts:
//
//	1 byte    the length of the message
//	          the message
//	64 bytes  the coordinator's signature of the message
//	64 bytes  the endorsement, or zeros before the first rotation
//	the rest  the coordinator's certificate
//
// The endorsement is a signature of that certificate by the oldest key that the authority has kept.
const (
	// The contexts keep each kind of signature from passing for another by the same key.
	sealContext        = "treetop seal 2\x00"
	endorsementContext = "treetop endorsement 1\x00"

	// A seal of format 1 has neither a length nor an endorsement. Branches may have one on disk.
	sealContext1, messageBytes1 = "treetop seal 1\x00", 96
)

// A Sealer is the authority under which a seal was made.
type Sealer struct {
	Authority string
	// Stolen means that a thief may have made the seal.
	Stolen bool
}

// StolenAuthorities returns the names of the authorities that were declared stolen.
func (id *Identity) StolenAuthorities() (names []string) {
	for _, former := range id.latest().former {
		if former.stolen {
			names = append(names, former.Subject.CommonName)
		}
	}
	return names
}

// JoinStamp returns the sealed stamp that came with a branch's join, if its bundle has one.
func (id *Identity) JoinStamp() []byte { return id.latest().stamp }

// Seal returns the seal of a message of at most 255 bytes.
func (id *Identity) Seal(message []byte) []byte {
	b := id.latest()
	signature := ed25519.Sign(b.key, inContext(sealContext, message))
	return slices.Concat([]byte{byte(len(message))}, message, signature, b.endorsement[:], b.cert.Raw)
}

// Unseal returns the message if a coordinator of this fleet has sealed it. A seal outlasts its
// certificate. One from after a rotation that this coordinator has missed counts as made under the
// authority that has endorsed it.
func (id *Identity) Unseal(sealed []byte) (message []byte, by Sealer, ok bool) {
	for _, s := range readSeal(sealed) {
		if by, ok := s.verify(id.latest().authorities()); ok {
			return s.message, by, true
		}
	}
	return nil, Sealer{}, false
}

type seal struct {
	context                                      string
	message, signature, endorsement, certificate []byte
}

// readSeal cuts a seal up by each format that it is long enough for. No byte names the format, so
// only the signature can tell which is right.
func readSeal(sealed []byte) (readings []seal) {
	const size = ed25519.SignatureSize
	if len(sealed) > 0 && len(sealed) > 1+int(sealed[0])+2*size {
		end := 1 + int(sealed[0])
		rest := sealed[end:]
		readings = []seal{{sealContext, sealed[1:end], rest[:size], rest[size : 2*size], rest[2*size:]}}
	}
	if len(sealed) > messageBytes1+size {
		message, rest := sealed[:messageBytes1], sealed[messageBytes1:]
		readings = append(readings, seal{sealContext1, message, rest[:size], nil, rest[size:]})
	}
	return readings
}

func (s seal) verify(authorities []formerAuthority) (_ Sealer, ok bool) {
	cert, err := x509.ParseCertificate(s.certificate)
	if err != nil || !(bundle{cert: cert}).isCoordinator() ||
		!hasSigned(cert, inContext(s.context, s.message), s.signature) {
		return Sealer{}, false
	}
	// The newest come first, so the certificate's own authority is found before its endorser.
	for _, a := range authorities {
		if cert.CheckSignatureFrom(a.Certificate) == nil ||
			hasSigned(a.Certificate, inContext(endorsementContext, cert.Raw), s.endorsement) {
			return Sealer{a.Subject.CommonName, a.stolen}, true
		}
	}
	return Sealer{}, false
}

// endorse returns the endorsement of a coordinator's certificate.
func (a *Authority) endorse(cert *x509.Certificate) (endorsement [ed25519.SignatureSize]byte) {
	if n := len(a.formerKeys); n > 0 {
		copy(endorsement[:], ed25519.Sign(a.formerKeys[n-1], inContext(endorsementContext, cert.Raw)))
	}
	return endorsement
}

func inContext(context string, message []byte) []byte { return append([]byte(context), message...) }

func hasSigned(signer *x509.Certificate, message, signature []byte) bool {
	return signer.CheckSignature(x509.PureEd25519, message, signature) == nil
}
