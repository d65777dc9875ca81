//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/branch"
)

func TestADamagedTimedBackupDoesNotPushOutAGoodOne(t *testing.T) {
	r := newRig(t, 1, "b1")
	b := r.branch("b1")
	b.send("p", 1, "/a", 7)
	_, backup := b.do("GET", "/v1/backup", "")
	b.stop()
	folder := r.path("backups")
	r.check(os.Mkdir(folder, 0o700))
	path := func(number int) string { return filepath.Join(folder, fmt.Sprintf("backup-%06d.tar", number)) }
	for i, text := range []string{backup, "damaged"} {
		r.check(os.WriteFile(path(i+1), []byte(text), 0o600))
		r.check(os.Chtimes(path(i+1), time.Time{}, time.Now().Add(-time.Hour)))
	}
	// The branch looks after a second, and takes the next backup 48 s later.
	b = r.branch("b1", func(c *branch.Config) { c.BackupDir, c.BackupEvery = folder, 48*time.Second })
	r.eventually(func() error {
		_, err := os.Stat(path(3))
		return err
	})
	b.stop()
	if _, err := os.Stat(path(1)); err != nil {
		t.Error(err)
	}
}
