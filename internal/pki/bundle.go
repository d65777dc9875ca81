package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/fernway/treetop/internal/item"
)

// A bundle is stored as four PEM blocks: the holder's certificate, the
// authority's, the holder's key (PKCS #8) and the fleet's id secret.
type bundle struct {
	cert, authority *x509.Certificate
	key             ed25519.PrivateKey
	secret          item.Secret
}

var blockTypes = [...]string{"CERTIFICATE", "CERTIFICATE", "PRIVATE KEY", "TREETOP ID SECRET"}

func readBundle(path string) (bundle, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return bundle{}, err
	}
	b, err := parseBundle(text)
	if err != nil {
		return bundle{}, fmt.Errorf("%s is not a whole bundle from 'treetop pki': %w", path, err)
	}
	return b, nil
}

func parseBundle(text []byte) (b bundle, err error) {
	var blocks [len(blockTypes)][]byte
	for i, want := range blockTypes {
		var block *pem.Block
		if block, text = pem.Decode(text); block == nil || block.Type != want {
			return b, fmt.Errorf("block %d should be a %s", i+1, want)
		}
		blocks[i] = block.Bytes
	}
	if b.cert, err = x509.ParseCertificate(blocks[0]); err != nil {
		return b, err
	}
	if b.authority, err = x509.ParseCertificate(blocks[1]); err != nil {
		return b, err
	}
	if err = b.cert.CheckSignatureFrom(b.authority); err != nil {
		return b, err
	}
	key, err := x509.ParsePKCS8PrivateKey(blocks[2])
	if err != nil {
		return b, err
	}
	b.key, _ = key.(ed25519.PrivateKey)
	if b.key == nil || !b.key.Public().(ed25519.PublicKey).Equal(b.cert.PublicKey) {
		return b, errors.New("the key does not belong to the certificate")
	}
	if len(blocks[3]) != len(b.secret) {
		return b, errors.New("the id secret has the wrong length")
	}
	b.secret = item.Secret(blocks[3])
	return b, nil
}

// write saves the bundle under a temporary name and then publishes it, so that
// a running node never reads half of one. Publishing with os.Link refuses to
// replace a file; os.Rename replaces it.
func (b bundle) write(path string, publish func(from, to string) error) error {
	key, err := x509.MarshalPKCS8PrivateKey(b.key)
	if err != nil {
		return err
	}
	var text []byte
	for i, block := range [][]byte{b.cert.Raw, b.authority.Raw, key, b.secret[:]} {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: blockTypes[i], Bytes: block})...)
	}
	f, err := os.CreateTemp(filepath.Dir(path), ".bundle-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(text)
	// A node's bundle can be issued again. The authority's cannot, so it is synced.
	if err == nil && b.cert.IsCA {
		err = f.Sync()
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := publish(f.Name(), path); err != nil || !b.cert.IsCA {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
