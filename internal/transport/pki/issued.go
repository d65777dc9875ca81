package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/sys/durable"
)

// IssuedFile holds, in PEM, every certificate that the authority has issued. A
// certificate stays valid when its bundle is replaced or deleted, and cannot be
// revoked unless its serial number is known.
const IssuedFile = "issued.crt"

// record adds a new certificate to IssuedFile, before its bundle is published.
func (a *Authority) record(cert *x509.Certificate, synced bool) error {
	certs := []*x509.Certificate{cert}
	// The bundle that is about to be replaced may be older than the file.
	if old, err := readBundle(a.Path(cert.Subject.CommonName)); err == nil {
		certs = append(certs, old.cert)
	}
	text := []byte("\n") // ends a line that a crash may have cut short
	for _, cert := range certs {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})...)
	}
	f, err := os.OpenFile(filepath.Join(a.dir, IssuedFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	if err == nil && synced {
		err = errors.Join(f.Sync(), durable.Sync(a.dir))
	}
	return errors.Join(err, f.Close())
}

// An Issued certificate is one that an authority's folder knows of.
type Issued struct {
	*x509.Certificate
	// Current means that a bundle in the folder holds it.
	Current bool
	// Original is the certificate in DER as the authority signed it. A bundle may hold a renewal of that.
	Original []byte
}

// List returns the certificates of a folder's bundles and of its IssuedFile, the
// soonest to expire first. If some files cannot be read, it returns the rest too.
func List(dir string) (all []Issued, unreadable error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	index := map[string]int{} // in all, by serial number
	add := func(cert *x509.Certificate, current bool, err error) {
		if err != nil {
			unreadable = errors.Join(unreadable, err)
			return
		}
		serial := Serial(cert)
		if _, seen := index[serial]; !seen {
			index[serial] = len(all)
			all = append(all, Issued{Certificate: cert, Current: current})
		}
		if cert.Subject.SerialNumber == "" {
			all[index[serial]].Original = cert.Raw
		}
	}
	for _, file := range files {
		if strings.HasSuffix(file.Name(), ".pem") {
			b, err := readBundle(filepath.Join(dir, file.Name()))
			add(b.cert, true, err)
		}
	}
	text, err := os.ReadFile(filepath.Join(dir, IssuedFile))
	if !errors.Is(err, fs.ErrNotExist) {
		unreadable = errors.Join(unreadable, err)
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		add(cert, false, err)
	}
	if len(all) == 0 && unreadable == nil {
		return nil, fmt.Errorf("%s holds no certificates: name the folder of 'treetop pki init'", dir)
	}
	slices.SortStableFunc(all, func(a, b Issued) int { return a.NotAfter.Compare(b.NotAfter) })
	return all, unreadable
}

// ParseSerial returns a serial number as Serial writes it. It also reads openssl's
// form, with capitals, colons and leading zeros.
func ParseSerial(text string) (string, error) {
	n, ok := new(big.Int).SetString(strings.ReplaceAll(text, ":", ""), 16)
	if !ok || n.Sign() <= 0 {
		return "", fmt.Errorf("%q is not a certificate's serial number in hexadecimal, as 'treetop pki list' prints it", text)
	}
	return n.Text(16), nil
}

// Holder returns the name in a certificate, given in DER, once it has checked
// that one of this fleet's authorities issued it to a node under that serial number.
func (id *Identity) Holder(der []byte, serial string) (string, error) {
	cert, err := x509.ParseCertificate(der)
	signed := func(authority formerAuthority) bool { return cert.CheckSignatureFrom(authority.Certificate) == nil }
	switch {
	case err != nil:
		return "", err
	case cert.IsCA || !slices.ContainsFunc(id.latest().authorities(), signed):
		return "", errors.New("the certificate is not that of a node of this fleet")
	case Serial(cert) != serial:
		return "", fmt.Errorf("the certificate's serial number is %s, not %s", Serial(cert), serial)
	}
	return cert.Subject.CommonName, nil
}
