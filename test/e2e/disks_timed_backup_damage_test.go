//go:build e2e

package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/branch/store"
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

// backsUpOften has a branch look at its folder every 10 ms, and take a backup twice a second.
func backsUpOften(folder string) func(*branch.Config) {
	return func(c *branch.Config) { c.BackupDir, c.BackupEvery = folder, 480*time.Millisecond }
}

// awaitBackup returns what a branch says of its backups, once that is as wanted.
func (n node) awaitBackup(wanted func(client.BackupState) bool) (state client.BackupState) {
	n.Helper()
	n.eventually(func() error {
		var ready struct{ Backup client.BackupState }
		_, text := n.do("GET", "/readyz", "")
		n.check(json.Unmarshal([]byte(text), &ready))
		state = ready.Backup
		if !wanted(state) {
			return fmt.Errorf("the branch says %+v", state)
		}
		return nil
	})
	return state
}

func TestTimedBackupsGoOnAfterDamageAndSayWhatTheyLack(t *testing.T) {
	for _, kind := range []string{"mark", "tail"} {
		t.Run(kind, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.coordinator(0)
			b := r.branch("b1", backsUpOften(r.path("backups")), func(c *branch.Config) { c.MemoryKeys = 100 })
			keys := "key\trequests\n"
			for i := range 5000 {
				keys += fmt.Sprintf("/%x\t%d\n", sha256.Sum256(fmt.Append(nil, i)), 1+i)
			}
			// Lines of two earlier days leave a baseline that has counts.
			for i, age := range []time.Duration{72 * time.Hour, 24 * time.Hour} {
				ended := time.Now().Add(-age).Unix()
				b.wantReply("POST", fmt.Sprint("/v1/updates?producer=old&batch=", i+1), keys, 200, "", client.LinesHeader, fmt.Sprintf(`{"ended":[%d,%[1]d]}`, ended))
			}
			var files []string
			r.eventually(func() error {
				// A move that is yet to come could replace a damaged file of the tail with a whole one.
				if inMemory := b.gauge("treetop_store_memory_keys"); kind == "tail" && inMemory > 100 {
					return fmt.Errorf("%v keys are still in memory", inMemory)
				}
				files = must(filepath.Glob(r.path("b1/" + kind + "-*")))(t)
				files = slices.DeleteFunc(files, func(path string) bool {
					info, err := os.Stat(path)
					return err != nil || info.Size() < 300 || strings.HasSuffix(path, ".tmp")
				})
				if len(files) == 0 {
					return errors.New("there is no file to damage")
				}
				return nil
			})
			b.awaitBackup(func(s client.BackupState) bool { return s.File != "" && s.Problem == "" })
			for _, path := range must(filepath.Glob(r.path("b1/" + kind + "-*")))(t) {
				if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
					must(file.WriteAt(bytes.Repeat([]byte{0xff}, 8), 17))(t)
					r.check(file.Close())
				}
			}
			isFlawed := func(s client.BackupState) bool { return strings.Contains(s.Problem, "not whole") }
			first := b.awaitBackup(isFlawed)
			b.awaitBackup(func(s client.BackupState) bool { return isFlawed(s) && s.File > first.File })
		})
	}
}

func TestAHungFolderOfBackupsStopsNothingAndIsReported(t *testing.T) {
	r := newRig(t, 1, "b1")
	folder := r.path("backups")
	c, b := r.coordinator(0), r.branch("b1", backsUpOften(folder))
	b.send("p", 1, "/a", 7)
	b.awaitBackup(func(s client.BackupState) bool { return s.File != "" })
	// Opening a pipe that nobody writes to hangs, as a call to a dead share does.
	pipe := filepath.Join(folder, "backup-900000.tar")
	r.check(syscall.Mkfifo(pipe, 0o600))
	defer func() {
		writer := must(os.OpenFile(pipe, os.O_RDWR, 0))(t)
		r.check(errors.Join(os.Remove(pipe), writer.Close()))
	}()
	b.awaitBackup(func(s client.BackupState) bool { return s.Overdue && strings.Contains(s.Problem, "has not answered") })
	b.send("p", 2, "/a", 1)
	c.awaitSummary("", "exact /a=8")
	b.stop()
}

func TestBranchesThatShareAFolderEachKeepTheirOwnBackups(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	folder := r.path("backups")
	var branches []node
	for _, name := range []string{"b1", "b2"} {
		b := r.branch(name, backsUpOften(folder))
		b.send("p", 1, "/a", 7)
		branches = append(branches, b)
	}
	var last [2]string
	for range 3 {
		for i, b := range branches {
			last[i] = b.awaitBackup(func(s client.BackupState) bool { return s.File > last[i] }).File
		}
	}
	for _, b := range branches {
		b.stop()
	}
	owners := map[string]int{}
	for i, path := range must(filepath.Glob(folder + "/*"))(t) {
		report := must(store.Restore(vfs.Default, r.path(fmt.Sprint("restored", i)), bytes.NewReader(must(os.ReadFile(path))(t))))(t)
		owners[report.Branch]++
	}
	if owners["b1"] != 2 || owners["b2"] != 2 {
		t.Errorf("the backups are of %v", owners)
	}
}
