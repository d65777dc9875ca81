package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base32"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"
)

const (
	// RenewedLifetime is how long the certificates that coordinators sign are valid, and MaxRenewedLifetime the most that they may be.
	RenewedLifetime    = 90 * 24 * time.Hour
	MaxRenewedLifetime = 365 * 24 * time.Hour
	// Grace is how long after it has expired a certificate can still be renewed.
	Grace = 180 * 24 * time.Hour

	digestBytes = 16
)

// A Grant is a coordinator's reply to an Application: certificates in DER, and the fleet's id secret.
type Grant struct {
	Certificate []byte `json:"certificate"`
	Issuer      []byte `json:"issuer"`
	Secret      []byte `json:"secret"`
	// Stamp comes with a join, and makes the new branch a witness of it.
	Stamp []byte `json:"stamp,omitempty"`
}

// ApplicationTLS returns a coordinator's configuration for applications. It takes any
// certificate, so a handshake proves only that the applicant has that certificate's key.
func (id *Identity) ApplicationTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return id.latest().keyPairFor(hello, true), nil
		},
	}
}

// Pin returns the hash by which an invitation names the present authority.
func (id *Identity) Pin() string { return pin(id.latest().authority) }

func pin(authority *x509.Certificate) string {
	sum := sha256.Sum256(authority.Raw)
	return base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(sum[:])
}

// CanIssue says why a coordinator cannot sign the certificates of branches, or returns nil.
func (id *Identity) CanIssue() error { return id.latest().canIssue() }

func (b bundle) canIssue() error {
	if b.issuerKey == nil {
		return errors.New("this coordinator's identity is from a release that could not sign for branches: replace it with one from 'treetop pki renew coordinator'")
	}
	return nil
}

// Certify signs a branch's certificate for the key of the applicant's.
func (id *Identity) Certify(applicant *x509.Certificate, name, serial string, lifetime time.Duration) (Grant, error) {
	b := id.latest()
	if err := b.canIssue(); err != nil {
		return Grant{}, err
	}
	key, ok := applicant.PublicKey.(ed25519.PublicKey)
	if !ok {
		return Grant{}, errors.New("a branch's key must be an Ed25519 key")
	}
	template := branchTemplate(name, lifetime)
	template.Subject = pkix.Name{CommonName: name, SerialNumber: serial}
	setIssuedAt(template, time.Now())
	if serial == Serial(applicant) {
		setIssuedAt(template, IssuedAt(applicant))
	}
	cert, err := sign(template, b.issuer, key, b.issuerKey)
	if err != nil {
		return Grant{}, err
	}
	return Grant{Certificate: cert.Raw, Issuer: b.issuer.Raw, Secret: b.secret[:]}, nil
}

// CheckRenewal says why a branch's chain cannot be renewed, or returns nil. It may have expired,
// may have been dated in the future by a wrong clock, and may be of a former authority.
// Under a stolen one a signature proves nothing, so there the certificate must be on record: as issued by hand, or as
// that of the branch's invitation, whose serial number is joined.
func (id *Identity) CheckRenewal(chain []*x509.Certificate, joined string) error {
	b, cert, at := id.latest(), chain[0], time.Now()
	if at.Sub(cert.NotAfter) > Grace {
		return fmt.Errorf("its certificate expired on %s, too long ago to renew", cert.NotAfter.Format(time.DateOnly))
	}
	if at.After(cert.NotAfter) {
		at = cert.NotAfter
	}
	if at.Before(cert.NotBefore) {
		at = cert.NotBefore
	}
	for _, authority := range b.authorities() {
		if verifyBranch(chain, authority.Certificate, at) != nil {
			continue
		}
		invited := Serial(cert) == joined && KeySerial(cert) == joined
		if authority.stolen && !invited && !b.vouchesFor(cert) {
			return errors.New("its certificate is from a stolen authority, and is not on record")
		}
		return nil
	}
	return errors.New("its certificate is not that of a branch of this fleet")
}

func (b bundle) vouchesFor(cert *x509.Certificate) bool {
	want := fingerprint(cert)
	for listed := range slices.Chunk(b.vouched, digestBytes) {
		if bytes.Equal(listed, want) {
			return true
		}
	}
	return false
}

// fingerprint covers what a renewal keeps: the name, the serial number and the key.
func fingerprint(cert *x509.Certificate) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %x", cert.Subject.CommonName, Serial(cert), cert.RawSubjectPublicKeyInfo))
	return sum[:digestBytes]
}

// KeySerial returns the serial number of a branch that joins with a certificate's key. It is a hash of that key.
func KeySerial(cert *x509.Certificate) string {
	sum := sha256.Sum256(cert.RawSubjectPublicKeyInfo)
	return new(big.Int).SetBytes(sum[:digestBytes]).Text(16)
}

// IsOtherJoin reports whether a certificate has come from a join, and not from the one that is on
// record for its name. That one's serial number is empty if there is none.
func IsOtherJoin(cert *x509.Certificate, joined string) bool {
	return joined != "" && Serial(cert) != joined && IsJoin(cert)
}

// IsJoin reports whether a certificate has come from a join, and was not issued by hand.
func IsJoin(cert *x509.Certificate) bool { return Serial(cert) == KeySerial(cert) }

// PredatesJoin reports whether a certificate was issued by hand no later than a
// join under its name. That join has replaced it. joinedAt is in Unix nanoseconds, or 0 if there was none.
func PredatesJoin(cert *x509.Certificate, joinedAt int64) bool {
	return joinedAt != 0 && !IssuedAt(cert).After(time.Unix(0, joinedAt)) && !IsJoin(cert)
}

// SignedAt returns the second in which a certificate was signed or last renewed.
func SignedAt(cert *x509.Certificate) time.Time { return cert.NotBefore.Add(backdating) }

// setIssuedAt records when an identity was first issued. The time is in the subject, where renewals keep it.
func setIssuedAt(template *x509.Certificate, at time.Time) {
	template.Subject.OrganizationalUnit = []string{at.UTC().Format(time.RFC3339Nano)}
}

// IssuedAt returns that time. It is zero if an earlier release has renewed the certificate, which then cannot show that it is later than any join.
func IssuedAt(cert *x509.Certificate) time.Time {
	for _, unit := range cert.Subject.OrganizationalUnit {
		if at, err := time.Parse(time.RFC3339Nano, unit); err == nil {
			return at
		}
	}
	if cert.Subject.SerialNumber != "" {
		return time.Time{}
	}
	return SignedAt(cert)
}
