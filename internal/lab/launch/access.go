package launch

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/transport/pki"
)

// Access holds the TLS authority and the token with which a coordinator's
// HTTP is guarded when it is not on loopback. Both are derived from the
// coordinators' bundle, so all hosts agree on them without talking.
type Access struct {
	Token   string
	RootCAs *x509.CertPool
	// TokenFile and CAFile hold the same, for other programs.
	TokenFile, CAFile string

	authority *x509.Certificate
	key       *ecdsa.PrivateKey
}

func newAccess(coordinator *pki.Identity, dir string) (a Access, err error) {
	token, tokenErr := coordinator.DeriveKey("lab token")
	seed, seedErr := coordinator.DeriveKey("lab http authority")
	if err := errors.Join(tokenErr, seedErr); err != nil {
		return a, err
	}
	a.key, err = ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:])
	if err != nil {
		return a, err
	}
	template := certificate("Treetop lab")
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	der, err := x509.CreateCertificate(rand.Reader, template, template, a.key.Public(), a.key)
	if err != nil {
		return a, err
	}
	a.authority, err = x509.ParseCertificate(der)
	if err != nil {
		return a, err
	}
	a.Token, a.RootCAs = hex.EncodeToString(token[:]), x509.NewCertPool()
	a.RootCAs.AddCert(a.authority)
	a.TokenFile, a.CAFile = filepath.Join(dir, "http.token"), filepath.Join(dir, "http.crt")
	return a, errors.Join(os.WriteFile(a.TokenFile, []byte(a.Token+"\n"), 0o600), writePEM(a.CAFile, "CERTIFICATE", der))
}

// TokenOf returns an asker's token. The staff's is Token.
func (a Access) TokenOf(asker operators.Asker) string {
	if asker == operators.Staff {
		return a.Token
	}
	return a.Token + "-" + asker.String()
}

// ReaderToken returns one that may ask, and no more.
func (a Access) ReaderToken() string { return a.Token + "-reader" }

// PersonalToken returns one that may ask, also about clients and agents.
func (a Access) PersonalToken() string { return a.Token + "-personal" }

// guard writes the files that a coordinator at addr needs, with names that
// begin with prefix, and returns the flags that name them.
func (a Access) guard(prefix, addr string) ([]string, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(addr)
	template := certificate(host)
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	certDER, certErr := x509.CreateCertificate(rand.Reader, template, a.authority, key.Public(), a.key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	var tokens []byte
	for asker := range operators.Askers {
		tokens = fmt.Appendf(tokens, "%v ask,admin %x\n", asker, sha256.Sum256([]byte(a.TokenOf(asker))))
	}
	tokens = fmt.Appendf(tokens, "reader ask %x\n", sha256.Sum256([]byte(a.ReaderToken())))
	tokens = fmt.Appendf(tokens, "personal ask,personal %x\n", sha256.Sum256([]byte(a.PersonalToken())))
	flags := []string{"--tokens", prefix + ".tokens"}
	if !isLoopback(addr) {
		flags = append(flags, "--tls-cert", prefix+".crt", "--tls-key", prefix+".key")
	}
	return flags, errors.Join(
		certErr, keyErr,
		writePEM(prefix+".crt", "CERTIFICATE", certDER),
		writePEM(prefix+".key", "PRIVATE KEY", keyDER),
		os.WriteFile(prefix+".tokens", tokens, 0o600),
	)
}

func certificate(name string) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: now.AddDate(0, 0, -1), NotAfter: now.AddDate(1, 0, 0),
		BasicConstraintsValid: true,
	}
}

func writePEM(path, kind string, der []byte) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)
}
