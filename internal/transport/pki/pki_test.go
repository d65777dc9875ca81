package pki

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func branch(a *Authority, name string, lifetime time.Duration) *Identity {
	return must(Load(must(a.Issue(name, lifetime))))
}

// handshake returns the name that the server saw.
func handshake(server, client *tls.Config) (string, error) {
	a, b := net.Pipe()
	defer a.Close()
	s, c := tls.Server(a, server), tls.Client(b, client)
	failed := make(chan error)
	go func() {
		err := c.Handshake()
		_, _ = io.Copy(io.Discard, b)
		failed <- err
	}()
	// An alert can meet a write in the unbuffered pipe. The test's clock is simulated.
	_ = a.SetDeadline(time.Now().Add(time.Minute))
	err := s.Handshake()
	a.Close()
	if err := errors.Join(err, <-failed); err != nil {
		return "", err
	}
	return s.ConnectionState().PeerCertificates[0].Subject.CommonName, nil
}

func TestWhoMayTalkToWhom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := must(Init(t.TempDir())), must(Init(t.TempDir()))
		coordinator, b0 := must(Load(ours.Path(Coordinator))), branch(ours, "b0", time.Hour)
		server, client := must(coordinator.ServerTLS()), must(b0.ClientTLS())
		if name, err := handshake(server, client); name != "b0" || err != nil {
			t.Fatalf("the coordinator saw %q and error %v", name, err)
		}

		for what, impostor := range map[string]*Identity{
			"another fleet's branch": branch(theirs, "b0", time.Hour),
			"an expired branch":      branch(ours, "b1", -time.Hour),
			"a coordinator":          coordinator,
		} {
			config := client.Clone()
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return impostor.keyPair(), nil }
			if _, err := handshake(server, config); err == nil {
				t.Errorf("%s passed for a branch", what)
			}
		}
		for what, impostor := range map[string]*Identity{
			"another fleet's coordinator":   must(Load(theirs.Path(Coordinator))),
			"a branch":                      b0,
			"a branch named for the server": branch(ours, serverName, time.Hour),
		} {
			config := server.Clone()
			config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return impostor.keyPair(), nil }
			if _, err := handshake(config, client); err == nil {
				t.Errorf("%s passed for a coordinator", what)
			}
		}
		if b0.Secret() != coordinator.Secret() || b0.Secret() == must(Load(theirs.Path(Coordinator))).Secret() {
			t.Error("a secret must be shared within a fleet, and only there")
		}
	})
}

func TestTheAuthorityIsNeverReplacedOrHandedOut(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	secret := must(Init(dir)).secret
	if _, err := Init(dir); err == nil || must(Open(dir)).secret != secret {
		t.Errorf("a second Init gave %v", err)
	}
	if _, err := Load(filepath.Join(dir, AuthorityFile)); err == nil {
		t.Error("the authority loaded as a node's identity")
	}
	for _, name := range []string{"", "Coordinator", "../b0", "b 0", ".b0", "b0\n"} {
		if _, err := must(Open(dir)).Issue(name, time.Hour); err == nil {
			t.Errorf("%q was issued", name)
		}
	}
	for _, file := range must(os.ReadDir(dir)) {
		if mode := must(file.Info()).Mode(); mode != 0o600 {
			t.Errorf("%s has mode %v", file.Name(), mode)
		}
	}
}

func TestOnlyATrueRenewalIsPickedUp(t *testing.T) {
	ours, theirs := must(Init(t.TempDir())), must(Init(t.TempDir()))
	id := branch(ours, "b0", time.Hour)
	first, good := id.Certificate(), must(os.ReadFile(id.path))
	for what, text := range map[string][]byte{
		"half a file":     good[:len(good)/2],
		"another branch":  must(os.ReadFile(must(ours.Issue("b1", time.Hour)))),
		"another fleet's": must(os.ReadFile(must(theirs.Issue("b0", time.Hour)))),
	} {
		if err := errors.Join(os.WriteFile(id.path+".new", text, 0o600), os.Rename(id.path+".new", id.path)); err != nil {
			t.Fatal(err)
		}
		if !id.Certificate().Equal(first) || id.RenewalError() == nil {
			t.Errorf("%s was taken for a renewal", what)
		}
	}
	must(ours.Issue("b0", 48*time.Hour))
	if time.Until(id.NotAfter()) < 24*time.Hour || id.ExpiresWithin(24*time.Hour) || !id.ExpiresWithin(time.Until(id.NotAfter())+time.Hour) || id.RenewalError() != nil {
		t.Errorf("after a renewal the expiry is %v, and the error %v", id.NotAfter(), id.RenewalError())
	}
}

func FuzzParseBundle(f *testing.F) {
	f.Add(must(os.ReadFile(must(Init(f.TempDir())).Path(Coordinator))))
	f.Fuzz(func(_ *testing.T, text []byte) { _, _ = parseBundle(text) })
}

func TestAFolderRemembersItsCertificates(t *testing.T) {
	dir := t.TempDir()
	if _, err := List(dir); err == nil {
		t.Error("an empty folder was listed")
	}
	authority, err := Init(dir)
	if err != nil {
		t.Fatal(err)
	}
	for i, step := range []func() error{
		func() error { return os.Remove(filepath.Join(dir, IssuedFile)) }, // as in a folder from before there was one
		func() error {
			return os.WriteFile(filepath.Join(dir, IssuedFile), []byte("-----BEGIN CERTIFICATE-----\nMIIB"), 0o644)
		},
		func() error { return os.Remove(authority.Path("b1")) },
	} {
		if _, err := authority.Issue("b1", DefaultLifetime); err != nil {
			t.Fatal(err)
		}
		if err := step(); err != nil {
			t.Fatal(err)
		}
		// The first two steps destroy the record, and leave the bundles of b1 and the coordinators.
		if all, err := List(dir); err != nil || len(all) != []int{2, 2, 3}[i] {
			t.Errorf("step %d: got %d certificates, %v", i, len(all), err)
		}
	}
	if err := os.Remove(filepath.Join(dir, AuthorityFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := Init(dir); err == nil {
		t.Error("a new fleet replaced the bundles of one whose key is kept elsewhere")
	}
}
