package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const day = 24 * time.Hour

// copyOf loads a copy of a bundle, which later changes to the authority's folder leave alone.
func copyOf(t *testing.T, path string) *Identity {
	copied := filepath.Join(t.TempDir(), "copy.pem")
	must(0, os.WriteFile(copied, must(os.ReadFile(path)), 0o600))
	return must(Load(copied))
}

// renew does what a branch and a coordinator do. joined is the serial number of the branch's used invitation, if any.
func renew(branch, coordinator *Identity, joined string) error {
	application := branch.Renewal()
	var chain []*x509.Certificate
	server := coordinator.ApplicationTLS()
	server.VerifyConnection = func(state tls.ConnectionState) error {
		chain = state.PeerCertificates
		return nil
	}
	if _, err := handshake(server, application.TLS); err != nil {
		return err
	}
	if err := coordinator.CheckRenewal(chain, joined); err != nil {
		return err
	}
	return application.Accept(must(coordinator.Certify(chain[0], branch.Name(), Serial(chain[0]), RenewedLifetime)))
}

// join makes a branch's identity at a coordinator, with a serial number of the caller's choice or else the true one.
func join(t *testing.T, coordinator *Identity, name, serial string) *Identity {
	path := filepath.Join(t.TempDir(), "branch.pem")
	application := must(Joining{Name: name, Path: path, Pin: coordinator.Pin(), Invitation: "1"}.Application())
	must(handshake(coordinator.ApplicationTLS(), application.TLS))
	blank := must(application.TLS.GetClientCertificate(nil)).Leaf
	must(0, application.Accept(must(coordinator.Certify(blank, name, cmp.Or(serial, KeySerial(blank)), RenewedLifetime))))
	return must(Load(path))
}

func connect(branch, coordinator *Identity) error {
	_, err := handshake(must(coordinator.ServerTLS()), must(branch.ClientTLS()))
	return err
}

func wantError(t *testing.T, what string, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%s: got %v, want %q", what, err, want)
	}
}

func TestABranchRenewsAfterMonthsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		coordinator := copyOf(t, must(Init(t.TempDir())).Path(Coordinator))
		back, tooLate := join(t, coordinator, "b0", ""), join(t, coordinator, "b1", "")
		serial := Serial(back.Certificate())
		time.Sleep(RenewedLifetime + Grace - day)
		wantError(t, "connecting when expired", connect(back, coordinator), "expired")
		wantError(t, "renewing", errors.Join(renew(back, coordinator, ""), connect(back, coordinator)), "")
		if saved := must(Load(back.path)); Serial(saved.Certificate()) != serial || saved.Lifetime() != RenewedLifetime || saved.Secret() != coordinator.Secret() {
			t.Errorf("the saved certificate is %v", saved.Certificate())
		}
		time.Sleep(2 * day)
		wantError(t, "renewing after the grace", renew(tooLate, coordinator, ""), "too long ago")
	})
}

func TestAnIssuerSignsOnlyForBranches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := must(Init(t.TempDir()))
		stolen := copyOf(t, authority.Path(Coordinator)).latest()
		successor := must(sign(authorityTemplate(), stolen.issuer, stolen.issuerKey.Public().(ed25519.PublicKey), stolen.issuerKey))
		for _, signer := range []*x509.Certificate{stolen.issuer, successor} {
			template := newTemplate(Coordinator, day)
			template.ExtKeyUsage, template.DNSNames = stolen.cert.ExtKeyUsage, stolen.cert.DNSNames
			cert := must(sign(template, signer, stolen.key.Public().(ed25519.PublicKey), stolen.issuerKey))
			if _, err := verifyCoordinator([]*x509.Certificate{cert, successor, stolen.issuer}, authority.cert); err == nil {
				t.Errorf("%s signed for a coordinator", signer.Subject)
			}
		}
	})
}

func TestARenewalCannotChangeTheIdentity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thief := copyOf(t, must(Init(t.TempDir())).Path(Coordinator))
		b := join(t, thief, "b0", "")
		cert := b.Certificate()
		otherSecret := must(thief.Certify(cert, "b0", Serial(cert), day))
		otherSecret.Secret[0]++
		for what, grant := range map[string]Grant{
			"name":   must(thief.Certify(cert, "b1", Serial(cert), day)),
			"serial": must(thief.Certify(cert, "b0", "abc", day)),
			"key":    must(thief.Certify(thief.Certificate(), "b0", Serial(cert), day)),
			"expiry": must(thief.Certify(cert, "b0", Serial(cert), -day)),
			"secret": otherSecret,
		} {
			application := b.Renewal()
			must(handshake(thief.ApplicationTLS(), application.TLS))
			if application.Accept(grant) == nil || !b.Certificate().Equal(cert) {
				t.Errorf("a renewal spoiled the %s", what)
			}
		}
	})
}

func TestARenewalThatCannotBeSavedIsUsedAndReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		coordinator := copyOf(t, must(Init(t.TempDir())).Path(Coordinator))
		b := join(t, coordinator, "b0", "")
		time.Sleep(RenewedLifetime + day)
		must(0, os.RemoveAll(filepath.Dir(b.path)))
		wantError(t, "renewing", errors.Join(renew(b, coordinator, ""), connect(b, coordinator)), "")
		if b.RenewalError() == nil {
			t.Error("nothing is reported")
		}
	})
}

// A branch that restarted with the old file would trust a stolen authority again.
func TestARenewalIsSavedOnceTheDiskHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		b := join(t, copyOf(t, must(Init(dir)).Path(Coordinator)), "b0", "")
		coordinator := copyOf(t, must(Rotate(dir, true)).Path(Coordinator))
		b.publish = func(_, _ string) error { return syscall.ENOSPC }
		must(0, renew(b, coordinator, Serial(b.Certificate())))
		wantError(t, "with a full disk", b.RenewalError(), "only in memory")
		b.publish = os.Rename
		wantError(t, "with room", b.RenewalError(), "")
		if saved := must(Load(b.path)); saved.Authority() != coordinator.Authority() {
			t.Error("the file still has the stolen authority")
		}
	})
}

// initEarlyRelease makes an authority that, like those of early releases, forbids any certificate between it and a node's.
func initEarlyRelease(dir string) *Authority {
	key, template := newKey(), authorityTemplate()
	template.MaxPathLenZero = true
	cert := must(sign(template, template, key.Public().(ed25519.PublicKey), key))
	must(0, save(filepath.Join(dir, AuthorityFile), bundle{cert: cert, key: key, authority: cert}.encode(), os.Link, false))
	a := must(Open(dir))
	must(a.IssueCoordinator(DefaultLifetime))
	return a
}

func TestRotation(t *testing.T) {
	t.Parallel()
	for name, rotations := range map[string][]bool{"routine": {false}, "stolen": {true}, "stolen, then routine": {true, false}, "routine, then stolen": {false, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir := t.TempDir()
				authority := initEarlyRelease(dir)
				old := copyOf(t, authority.Path(Coordinator))
				joined, byHand := join(t, old, "b0", ""), copyOf(t, must(authority.Issue("b1", day)))
				renewedByHand := copyOf(t, must(authority.Issue("b2", day)))
				must(0, renew(renewedByHand, old, ""))
				serial := Serial(joined.Certificate())
				forgeries := map[string]*Identity{
					"by the issuer":             join(t, old, "b0", ""),
					"with the invited serial":   join(t, old, "b0", serial),
					"with a serial from a list": join(t, old, "b1", Serial(byHand.Certificate())),
					"by the authority":          branch(&Authority{t.TempDir(), authority.bundle}, "b1", day),
				}
				for _, stolen := range rotations {
					authority = must(Rotate(dir, stolen))
				}
				current := copyOf(t, authority.Path(Coordinator))
				for what, forged := range forgeries {
					want := "stolen authority"
					if name == "routine" {
						want = ""
					}
					wantError(t, "renewing a forgery "+what, renew(forged, current, serial), want)
				}
				for _, b := range []*Identity{joined, byHand, renewedByHand} {
					before := b.Certificate()
					wantError(t, "connecting before renewing", connect(b, current), "new authority")
					wantError(t, "renewing", errors.Join(renew(b, current, serial), connect(b, current)), "")
					wantError(t, "connecting to the old coordinator", connect(b, old), "not valid")
					wantError(t, "renewing at the old coordinator", renew(b, old, serial), "not valid")
					if len(b.NewAuthority()) == 0 || !current.Superseded(before) || current.Superseded(b.Certificate()) || b.Secret() != old.Secret() {
						t.Errorf("%s has not moved properly", b.Name())
					}
					// A branch that would go on with its old certificate is refused all the same.
					if verifyBranch([]*x509.Certificate{before, old.latest().issuer}, current.latest().authority, time.Now()) == nil {
						t.Errorf("the old certificate of %s still works", b.Name())
					}
				}
				wantError(t, "a new branch", connect(branch(authority, "b3", day), current), "")
			})
		})
	}
}

func TestABranchFollowsHundredsOfRotations(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	authority := must(Init(dir))
	b := branch(authority, "b0", day)
	for range 220 {
		next := &Authority{dir, bundle{secret: authority.secret, former: authority.authorities()}}
		var err error
		next.cert, next.key, err = authority.certify(authorityTemplate())
		must(0, err)
		next.authority, authority = next.cert, next
	}
	current := copyOf(t, must(authority.issueCoordinator(day)))
	wantError(t, "renewing", errors.Join(renew(b, current, ""), connect(b, current)), "")
}

// A coordinator's key for renewals is signed by the authority too, but is no successor of it.
func TestALongChainMakesNoAuthorityOfAnIssuer(t *testing.T) {
	authority := must(Init(t.TempDir()))
	stolen := copyOf(t, authority.Path(Coordinator)).latest()
	chain, signer := []*x509.Certificate{stolen.issuer}, stolen.issuerKey
	add := func(template *x509.Certificate) {
		key := newKey()
		chain, signer = slices.Insert(chain, 0, must(sign(template, chain[0], key.Public().(ed25519.PublicKey), signer))), key
	}
	for range 70 {
		add(authorityTemplate())
	}
	template := newTemplate(Coordinator, day)
	template.ExtKeyUsage, template.DNSNames = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, []string{serverName}
	add(template)
	_, err := verifyCoordinator(chain, authority.cert)
	wantError(t, "the forgery", err, "not valid")
}

func TestABundleThatRenewedInTheAuthoritysFolderCanBeRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		b := branch(must(Init(dir)), "b0", day)
		coordinator := copyOf(t, must(Rotate(dir, false)).Path(Coordinator))
		must(0, renew(b, coordinator, ""))
		listed := must(List(dir))[0]
		if name, err := coordinator.Holder(listed.Original, Serial(b.Certificate())); name != "b0" || !listed.Equal(b.Certificate()) {
			t.Errorf("its holder is %q, %v", name, err)
		}
	})
}
