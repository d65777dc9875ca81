package pki

import (
	"crypto/tls"
	"errors"
)

// PeerTLS returns a coordinator's configuration for either end of a connection to another.
// It accepts only the coordinators of the present authority: no branch, and none from before or after a rotation.
func (id *Identity) PeerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.keyPair(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.keyPair(), nil },
		// A pool of authorities could not follow a rotation, so VerifyConnection takes its place.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) != 1 {
				return errors.New("the certificate is not a coordinator's")
			}
			_, err := verifyCoordinator(state.PeerCertificates, id.latest().authority)
			return err
		},
		SessionTicketsDisabled: true,
		// Views are long, so the first records need not be short.
		DynamicRecordSizingDisabled: true,
	}
}
