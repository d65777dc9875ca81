package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/durable"
)

// A bundle is stored in PEM. Its first four blocks are the holder's certificate, the
// authority's, the holder's key (PKCS #8) and the fleet's id secret. The others are optional.
type bundle struct {
	cert, authority *x509.Certificate
	key             ed25519.PrivateKey
	secret          item.Secret

	// In a coordinator's bundle, issuer and issuerKey sign the certificates of branches.
	// In a branch's, issuer has signed cert, or is nil if the authority has.
	issuer    *x509.Certificate
	issuerKey ed25519.PrivateKey
	// former are the fleet's earlier authorities, newest first. Each has signed the one before it in the list.
	former []formerAuthority
	// formerKeys, in the authority's file, are the keys of the first so many of those.
	formerKeys []ed25519.PrivateKey
	// A coordinator's bundle has a shortcut from each of them, and an endorsement for its seals.
	shortcuts   []*x509.Certificate
	endorsement [ed25519.SignatureSize]byte
	// vouched holds the fingerprints of the branches' bundles that had been issued by hand when a key was last declared stolen.
	vouched []byte
	// afterThefts, in a branch's bundle that was issued by hand, has the successor of each stolen authority.
	afterThefts []*x509.Certificate
	// invitation names the one that a branch joined with. It is no secret.
	invitation string
	// stamp is the sealed stamp of that join. The first renewal drops it.
	stamp []byte
	// checksum is that of the secret, which no signature covers. The bundles of early releases have none.
	checksum []byte
}

type formerAuthority struct {
	*x509.Certificate
	// stolen means that a thief may have made certificates under it.
	stolen bool
}

const (
	certificateBlock = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"
	secretBlock      = "TREETOP ID SECRET"
	issuerBlock      = "TREETOP ISSUER"
	issuerKeyBlock   = "TREETOP ISSUER KEY"
	formerBlock      = "TREETOP FORMER AUTHORITY"
	stolenBlock      = "TREETOP STOLEN AUTHORITY"
	afterTheftBlock  = "TREETOP AUTHORITY AFTER A THEFT"
	formerKeyBlock   = "TREETOP FORMER KEY"
	shortcutBlock    = "TREETOP SHORTCUT"
	endorsementBlock = "TREETOP ENDORSEMENT"
	vouchedBlock     = "TREETOP VOUCHED BRANCHES"
	invitationBlock  = "TREETOP INVITATION"
	stampBlock       = "TREETOP STAMP"
	checksumBlock    = "TREETOP ID SECRET CHECKSUM"
)

var requiredBlocks = [...]string{certificateBlock, certificateBlock, keyBlock, secretBlock}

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
	var blocks [len(requiredBlocks)][]byte
	for i, want := range requiredBlocks {
		var block *pem.Block
		block, text = pem.Decode(text)
		if block == nil || block.Type != want {
			return b, fmt.Errorf("block %d should be a %s", i+1, want)
		}
		blocks[i] = block.Bytes
	}
	b.cert, err = x509.ParseCertificate(blocks[0])
	if err != nil {
		return b, err
	}
	b.authority, err = x509.ParseCertificate(blocks[1])
	if err != nil {
		return b, err
	}
	b.key, err = parseKey(blocks[2])
	if err != nil {
		return b, err
	}
	if len(blocks[3]) != len(b.secret) {
		return b, errors.New("the id secret has the wrong length")
	}
	b.secret = item.Secret(blocks[3])
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if err := b.addOptional(block); err != nil {
			return b, fmt.Errorf("%s: %w", block.Type, err)
		}
	}
	return b, b.check()
}

// addOptional passes over a block that it does not know, which may be another version's.
func (b *bundle) addOptional(block *pem.Block) (err error) {
	switch block.Type {
	case issuerBlock:
		b.issuer, err = x509.ParseCertificate(block.Bytes)
	case issuerKeyBlock:
		b.issuerKey, err = parseKey(block.Bytes)
	case formerBlock, stolenBlock:
		former := formerAuthority{stolen: block.Type == stolenBlock}
		former.Certificate, err = x509.ParseCertificate(block.Bytes)
		b.former = append(b.former, former)
	case afterTheftBlock:
		var successor *x509.Certificate
		successor, err = x509.ParseCertificate(block.Bytes)
		b.afterThefts = append(b.afterThefts, successor)
	case formerKeyBlock:
		var key ed25519.PrivateKey
		key, err = parseKey(block.Bytes)
		b.formerKeys = append(b.formerKeys, key)
	case shortcutBlock:
		var shortcut *x509.Certificate
		shortcut, err = x509.ParseCertificate(block.Bytes)
		b.shortcuts = append(b.shortcuts, shortcut)
	case endorsementBlock:
		copy(b.endorsement[:], block.Bytes)
	case vouchedBlock:
		b.vouched = block.Bytes
	case invitationBlock:
		b.invitation = string(block.Bytes)
	case stampBlock:
		b.stamp = block.Bytes
	case checksumBlock:
		b.checksum = block.Bytes
	}
	return err
}

// check says why the parts of a bundle do not belong together, or returns nil.
func (b bundle) check() error {
	switch {
	case b.checksum != nil && !bytes.Equal(b.checksum, checksumOf(b.secret)):
		return errors.New("the id secret is damaged")
	case !owns(b.key, b.cert):
		return errors.New("the key does not belong to the certificate")
	case b.issuerKey != nil && (b.issuer == nil || !owns(b.issuerKey, b.issuer)):
		return errors.New("the issuer's key does not belong to its certificate")
	case len(b.formerKeys) > len(b.former):
		return errors.New("a former key has no certificate")
	case b.cert.Equal(b.authority):
		return nil
	case b.issuer != nil && !b.isCoordinator():
		return errors.Join(b.cert.CheckSignatureFrom(b.issuer), b.issuer.CheckSignatureFrom(b.authority))
	}
	return b.cert.CheckSignatureFrom(b.authority)
}

func checksumOf(secret item.Secret) []byte {
	sum := sha256.Sum256(append([]byte(checksumBlock), secret[:]...))
	return sum[:digestBytes]
}

func (b bundle) isCoordinator() bool {
	return slices.Contains(b.cert.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
}

func owns(key ed25519.PrivateKey, cert *x509.Certificate) bool {
	return key.Public().(ed25519.PublicKey).Equal(cert.PublicKey)
}

func parseKey(der []byte) (ed25519.PrivateKey, error) {
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	key, ok := parsed.(ed25519.PrivateKey)
	if err == nil && !ok {
		err = errors.New("the key is not an Ed25519 key")
	}
	return key, err
}

func marshalKey(key ed25519.PrivateKey) []byte {
	der, _ := x509.MarshalPKCS8PrivateKey(key) // it fails only for a kind of key that it does not know
	return der
}

func (b bundle) encode() (text []byte) {
	add := func(kind string, content []byte) {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content})...)
	}
	for i, content := range [][]byte{b.cert.Raw, b.authority.Raw, marshalKey(b.key), b.secret[:]} {
		add(requiredBlocks[i], content)
	}
	add(checksumBlock, checksumOf(b.secret))
	if b.issuer != nil {
		add(issuerBlock, b.issuer.Raw)
	}
	if b.issuerKey != nil {
		add(issuerKeyBlock, marshalKey(b.issuerKey))
	}
	for _, former := range b.former {
		if former.stolen {
			add(stolenBlock, former.Raw)
		} else {
			add(formerBlock, former.Raw)
		}
	}
	for _, successor := range b.afterThefts {
		add(afterTheftBlock, successor.Raw)
	}
	for _, key := range b.formerKeys {
		add(formerKeyBlock, marshalKey(key))
	}
	for _, shortcut := range b.shortcuts {
		add(shortcutBlock, shortcut.Raw)
	}
	if b.shortcuts != nil {
		add(endorsementBlock, b.endorsement[:])
	}
	if b.stamp != nil {
		add(stampBlock, b.stamp)
	}
	if b.vouched != nil {
		add(vouchedBlock, b.vouched)
	}
	if b.invitation != "" {
		add(invitationBlock, []byte(b.invitation))
	}
	return text
}

// save writes a private file under a temporary name and then publishes it, so that
// a running node never reads half of one. Publishing with os.Link refuses to
// replace a file; os.Rename replaces it. A synced file survives a power cut.
func save(path string, text []byte, publish func(from, to string) error, synced bool) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".bundle-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(text)
	if err == nil && synced {
		err = f.Sync()
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := publish(f.Name(), path); err != nil || !synced {
		return err
	}
	return durable.Sync(filepath.Dir(path))
}
