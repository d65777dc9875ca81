package main

import (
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
	err := saveBackup(link, func(io.Writer) error { followed = true; return io.EOF })
	if followed == planted || planted && !strings.Contains(err.Error(), "another user's link") {
		t.Errorf("the link is another's: %t; it was followed: %t; %v", planted, followed, err)
	}
}
