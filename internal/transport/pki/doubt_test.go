package pki

import (
	"bytes"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
)

func put(path string, text []byte) { must(0, save(path, text, os.Rename, false)) }

func TestAStolenAuthorityStaysStolenThroughARestart(t *testing.T) {
	dir, backup, record := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "stolen")
	running := copyOf(t, must(Init(dir)).Path(Coordinator))
	must(0, running.KeepStolenIn(record))
	must(0, os.CopyFS(backup, os.DirFS(dir)))
	old := must(os.ReadFile(running.path))
	put(running.path, must(os.ReadFile(must(Rotate(dir, true)).Path(Coordinator))))
	must(0, running.RenewalError())

	for _, c := range []struct {
		what string
		text []byte
		want string
	}{
		{"the old file", old, "declared stolen"},
		{"a routine rotation of an old backup", must(os.ReadFile(must(Rotate(backup, false)).Path(Coordinator))), "declared stolen"},
		{"a routine rotation of the new authority", must(os.ReadFile(must(Rotate(dir, false)).Path(Coordinator))), ""},
		{"the backup, declared stolen", must(os.ReadFile(must(Rotate(backup, true)).Path(Coordinator))), ""},
	} {
		put(running.path, c.text)
		wantError(t, c.what+", while running", running.RenewalError(), c.want)
		wantError(t, c.what+", at a start", must(Load(running.path)).KeepStolenIn(record), c.want)
	}
	put(record, []byte("ABC\n"))
	wantError(t, "a damaged record", must(Load(running.path)).KeepStolenIn(record), "damaged")
}

func TestABranchDoesNotGoBackToAnAuthorityThatItHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		thief := copyOf(t, must(Init(dir)).Path(Coordinator))
		b := join(t, thief, "b0", "")
		old := must(os.ReadFile(b.path))
		coordinator := copyOf(t, must(Rotate(dir, true)).Path(Coordinator))
		must(0, renew(b, coordinator, Serial(b.Certificate())))
		put(b.path, old)
		wantError(t, "the thief", connect(b, thief), "not valid")
		wantError(t, "the coordinator", errors.Join(connect(b, coordinator), b.RenewalError()), "")
		wantError(t, "the thief, after a restart", connect(must(Load(b.path)), thief), "not valid")
	})
}

func TestAnAuthorityThatWasRotatedMeanwhileIssuesNothing(t *testing.T) {
	dir := t.TempDir()
	stale := must(Init(dir))
	must(Rotate(dir, true))
	_, err := stale.IssueCoordinator(day)
	wantError(t, "for the coordinators", err, "rotated")
	_, err = stale.Issue("b0", day)
	wantError(t, "for a branch", err, "rotated")
}

func TestADamagedSecretIsNotHandedOn(t *testing.T) {
	for name, early := range map[string]bool{"with a checksum": false, "of an early release": true} {
		dir := t.TempDir()
		a := must(Init(dir))
		rewrite := func(path string, damage bool) {
			var text []byte
			for block, rest := pem.Decode(must(os.ReadFile(path))); block != nil; block, rest = pem.Decode(rest) {
				if block.Type == secretBlock && damage {
					block.Bytes[3] ^= 1
				}
				if block.Type != checksumBlock || !early {
					text = append(text, pem.EncodeToMemory(block)...)
				}
			}
			put(path, text)
		}
		rewrite(a.Path(Coordinator), false)
		rewrite(filepath.Join(dir, AuthorityFile), false)
		must(Open(dir))
		rewrite(filepath.Join(dir, AuthorityFile), true)
		before := must(os.ReadFile(a.Path(Coordinator)))
		_, err := Rotate(dir, false)
		wantError(t, name, err, "damaged")
		if !bytes.Equal(before, must(os.ReadFile(a.Path(Coordinator)))) {
			t.Errorf("%s: coordinator.pem has changed", name)
		}
	}
}

func TestJoiningDestroysNoIdentity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		ours, theirs := copyOf(t, must(Init(dir)).Path(Coordinator)), copyOf(t, must(Init(t.TempDir())).Path(Coordinator))
		path := join(t, ours, "b0", "").path
		rejoin := func(coordinator *Identity, invitation string) error {
			application := must(Joining{Name: "b0", Path: path, Pin: coordinator.Pin(), Invitation: invitation}.Application())
			must(handshake(coordinator.ApplicationTLS(), application.TLS))
			blank := must(application.TLS.GetClientCertificate(nil)).Leaf
			return application.Accept(must(coordinator.Certify(blank, "b0", KeySerial(blank), RenewedLifetime)))
		}
		first := must(os.ReadFile(path))
		if err := rejoin(theirs, "2"); !errors.Is(err, ErrOtherFleet) || !bytes.Equal(first, must(os.ReadFile(path))) {
			t.Errorf("another fleet's invitation: got %v", err)
		}
		wantError(t, "the same fleet's, after a rotation", rejoin(copyOf(t, must(Rotate(dir, true)).Path(Coordinator)), "3"), "")
		put(path, first[1:])
		wantError(t, "over a damaged file", rejoin(ours, "4"), "")
		if kept := must(filepath.Glob(path + ".replaced-*")); len(kept) != 1 || !bytes.Equal(first[1:], must(os.ReadFile(kept[0]))) {
			t.Errorf("the damaged file is kept as %q", kept)
		}
	})
}
