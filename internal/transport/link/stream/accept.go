package stream

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"time"
)

// acceptTimeout is for the TLS handshake of a stream that has come in.
const acceptTimeout = 10 * time.Second

// An Acceptor is the coordinator's end of streams.
type Acceptor struct{ config *tls.Config }

// NewAcceptor makes the certificate that TLS needs. It proves nothing.
func NewAcceptor() (*Acceptor, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	template := &x509.Certificate{Subject: pkix.Name{CommonName: Protocol}, NotBefore: now, NotAfter: now.AddDate(10, 0, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	config := baseConfig()
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}
	return &Acceptor{config}, err
}

// baseConfig keeps each packet in one record, so that its overhead is known.
func baseConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{Protocol},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

// Accept makes a stream of a TCP connection, or closes that. Its first Admit will call admitted.
func (a *Acceptor) Accept(ctx context.Context, tcp net.Conn, admitted func()) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, acceptTimeout)
	defer cancel()
	secure := tls.Server(tcp, a.config)
	if err := secure.HandshakeContext(ctx); err != nil {
		tcp.Close()
		return nil, err
	}
	return newConn(secure, tcp, admitted), nil
}
