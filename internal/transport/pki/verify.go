package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// ErrSuperseded ends a branch's handshake with a coordinator that has a newer authority.
var ErrSuperseded = errors.New("the fleet has a new authority, and this branch is renewing its certificate under it")

// ServerTLS returns a coordinator's configuration, which accepts only the branches of the fleet's present authority.
func (id *Identity) ServerTLS() (*tls.Config, error) {
	if !id.IsCoordinator() {
		return nil, fmt.Errorf("%s is the identity of branch %q: a coordinator needs %s.pem", id.path, id.Name(), Coordinator)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return id.latest().keyPairFor(hello, false), nil
		},
		// ClientCAs could not follow a rotation, so VerifyConnection takes its place.
		ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			return verifyBranch(state.PeerCertificates, id.latest().authority, time.Now())
		},
		// A resumed session would carry on under the certificate that a renewal replaced.
		SessionTicketsDisabled: true,
	}, nil
}

// ClientTLS returns a branch's configuration, which accepts only the coordinators of its own authority, at whatever address.
func (id *Identity) ClientTLS() (*tls.Config, error) {
	if id.IsCoordinator() {
		return nil, errors.New(id.path + " is a coordinator's identity: a branch needs its own, from 'treetop join' or 'treetop pki issue'")
	}
	return clientTLS(id.Pin(), id.keyPair, func(chain []*x509.Certificate) error {
		ours := id.latest().authority
		theirs, err := verifyCoordinator(chain, ours)
		if errors.As(err, new(x509.UnknownAuthorityError)) && !bytes.Equal(ours.RawIssuer, ours.RawSubject) {
			return fmt.Errorf("%w; it may be from before a rotation", err)
		}
		if err != nil || theirs.Equal(ours) {
			return err
		}
		select {
		case id.superseded <- struct{}{}:
		default:
		}
		return ErrSuperseded
	}), nil
}

// ServerName returns the server name for a branch's next hello. A configuration from ClientTLS keeps the one that it was made with.
func (id *Identity) ServerName() string { return id.Pin() + pinSuffix }

// pinSuffix follows the pin of a branch's authority in the server name of its hello.
const pinSuffix = "." + serverName

func clientTLS(trustedPin string, keyPair func() *tls.Certificate, verify func(chain []*x509.Certificate) error) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return keyPair(), nil },
		ServerName:           trustedPin + pinSuffix,
		// RootCAs could not follow a rotation, so VerifyConnection takes its place.
		InsecureSkipVerify: true,
		VerifyConnection:   func(state tls.ConnectionState) error { return verify(state.PeerCertificates) },
	}
}

// keyPair returns what a branch presents in a handshake.
func (id *Identity) keyPair() *tls.Certificate { return id.latest().keyPair() }

func (b bundle) keyPair() *tls.Certificate {
	pair := &tls.Certificate{Certificate: [][]byte{b.cert.Raw}, PrivateKey: b.key, Leaf: b.cert}
	if !b.isCoordinator() && b.issuer != nil {
		pair.Certificate = append(pair.Certificate, b.issuer.Raw)
	}
	return pair
}

// keyPairFor returns what a coordinator presents. It adds the successors of the authority that the
// hello names, so that the branch can follow their signatures to the present one.
// No chain would help a branch whose authority is unknown.
func (b bundle) keyPairFor(hello *tls.ClientHelloInfo, applicant bool) *tls.Certificate {
	pair, authorities := b.keyPair(), b.authorities()
	named := func(a formerAuthority) bool { return pin(a.Certificate)+pinSuffix == hello.ServerName }
	missed := slices.IndexFunc(authorities, named)
	if missed < 0 {
		return pair
	}
	pair.Certificate = append(pair.Certificate, b.successors(missed)...)
	if applicant {
		// A branch that is joining has only a pin, so it needs that authority too.
		pair.Certificate = append(pair.Certificate, authorities[missed].Raw)
	}
	return pair
}

// authorities returns the present authority, and then the former ones.
func (b bundle) authorities() []formerAuthority {
	return append([]formerAuthority{{Certificate: b.authority}}, b.former...)
}

// verifyCoordinator checks a coordinator's chain, and returns its authority: the trusted one, or a successor of that.
func verifyCoordinator(chain []*x509.Certificate, trusted *x509.Certificate) (*x509.Certificate, error) {
	// One verification checks at most 100 signatures, so the oldest successors of a long chain are followed one by one.
	for ; len(chain) > longestChain; chain = chain[:len(chain)-1] {
		if next := chain[len(chain)-1]; succeeds(next, trusted) {
			trusted = next
		}
	}
	path, err := verify(chain, trusted, x509.VerifyOptions{DNSName: serverName})
	if err != nil {
		return nil, fmt.Errorf("the coordinator's certificate is not valid under this branch's authority: %w", err)
	}
	return followShortcut(path[1], chain)
}

const longestChain = 64

// succeeds reports whether next is an authority that trusted has signed. An issuer is none: its usage and its path are limited.
func succeeds(next, trusted *x509.Certificate) bool {
	now := time.Now()
	return bytes.Equal(next.RawIssuer, trusted.RawSubject) && next.IsCA && next.MaxPathLen < 0 && len(next.ExtKeyUsage) == 0 &&
		!now.Before(next.NotBefore) && !now.After(next.NotAfter) && next.CheckSignatureFrom(trusted) == nil
}

func verifyBranch(chain []*x509.Certificate, authority *x509.Certificate, at time.Time) error {
	// More than an issuer would only be work that a stranger has set.
	_, err := verify(chain[:min(len(chain), 2)], authority, x509.VerifyOptions{CurrentTime: at, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err != nil {
		return err
	}
	// Superseded goes by this name, and a thief of the authority's key could name an issuer after its successor.
	if name := chain[0].Issuer.CommonName; strings.TrimSuffix(name, issuerSuffix) != authority.Subject.CommonName {
		return fmt.Errorf("the certificate's issuer, %.80q, is not named after the authority", name)
	}
	return nil
}

// verify returns the path from a node's certificate, which is the first of chain, to the authority.
func verify(chain []*x509.Certificate, authority *x509.Certificate, options x509.VerifyOptions) ([]*x509.Certificate, error) {
	if len(chain) == 0 || chain[0].IsCA {
		return nil, errors.New("the certificate is not a node's")
	}
	// The authorities of early releases forbid issuers and successors. Whether such a limit
	// binds a trusted authority is for the verifier to choose (RFC 5937).
	anchor := *authority
	anchor.MaxPathLen = -1
	options.Roots, options.Intermediates = x509.NewCertPool(), x509.NewCertPool()
	options.Roots.AddCert(&anchor)
	for _, cert := range chain[1:] {
		options.Intermediates.AddCert(cert)
	}
	paths, err := chain[0].Verify(options)
	if err != nil {
		return nil, err
	}
	return paths[0], nil
}

// Authority returns the name of the present authority, which a rotation changes.
func (id *Identity) Authority() string { return id.latest().authority.Subject.CommonName }

// Superseded reports whether a certificate that was verified earlier is from before a rotation.
// Verifying it showed that its issuer is named after the authority of that time.
func (id *Identity) Superseded(cert *x509.Certificate) bool {
	return !strings.HasPrefix(cert.Issuer.CommonName, id.Authority())
}
