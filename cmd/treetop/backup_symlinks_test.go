package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Only root can make a link that is another's, and only root has much to lose by one.
func TestABackupDoesNotFollowAnotherUsersLink(t *testing.T) {
	dir := t.TempDir()
	link := filepath.Join(dir, "leeds.tar")
	if err := os.Symlink(filepath.Join(dir, "profile.sh"), link); err != nil {
		t.Fatal(err)
	}
	planted := os.Lchown(link, os.Geteuid()+1000, -1) == nil
	followed := false
	_, err := saveBackup(link, func(io.Writer) error { followed = true; return io.EOF })
	if followed == planted || planted && !strings.Contains(err.Error(), "another user's link") {
		t.Errorf("the link is another's: %t; it was followed: %t; %v", planted, followed, err)
	}
}

// The link may be any part of the path, and may be reached through one's own.
func TestABackupFollowsAnotherUsersLinkOnlyIntoTheirOwnFolder(t *testing.T) {
	dir, other := t.TempDir(), os.Geteuid()+1000
	at := func(name string) string { return filepath.Join(dir, name) }
	err := errors.Join(os.MkdirAll(at("etc/profile.d"), 0o755), os.Mkdir(at("theirs"), 0o755),
		os.Symlink("etc", at("planted")), os.Symlink(at("theirs"), at("honest")), os.Symlink("planted/leeds.tar", at("own")))
	if err != nil {
		t.Fatal(err)
	}
	planted := errors.Join(os.Lchown(at("planted"), other, -1), os.Lchown(at("honest"), other, -1), os.Chown(at("theirs"), other, -1)) == nil
	t.Chdir(dir)
	for path, refused := range map[string]bool{
		"planted/leeds.tar": planted, at("planted/profile.d/leeds.tar"): planted, "own": planted, "honest/../etc/leeds.tar": planted,
		"honest/leeds.tar": false, "etc/profile.d/../leeds.tar": false,
	} {
		_, err := saveBackup(path, func(io.Writer) error { return io.EOF })
		if followed := errors.Is(err, io.EOF); followed == refused || refused && !strings.Contains(err.Error(), "another user's link") {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestABackupStaysInAFolderThatIsSwappedForALinkMeanwhile(t *testing.T) {
	dir := t.TempDir()
	at := func(name string) string { return filepath.Join(dir, name) }
	if err := errors.Join(os.Mkdir(at("etc"), 0o755), os.Mkdir(at("backups"), 0o755)); err != nil {
		t.Fatal(err)
	}
	var decoy string
	_, _ = saveBackup(at("backups/leeds.tar"), func(w io.Writer) error {
		decoy = filepath.Join(at("etc"), filepath.Base(w.(*os.File).Name()))
		return errors.Join(os.WriteFile(decoy, nil, 0o600), os.Rename(at("backups"), at("moved")), os.Symlink("etc", at("backups")))
	})
	if _, err := os.Stat(decoy); err != nil {
		t.Errorf("the backup went on in another folder: %v", err)
	}
}
