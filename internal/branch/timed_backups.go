package branch

// Timed backups. Each is written under a temporary name, synced and read back before it gets its own.
// An older one is removed only if the new one goes on from it, so a branch that has lost its disk
// never replaces the copies of what it had.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/sys/durable"
)

const (
	// Backups are numbered, since a clock may be wrong.
	backupName, backupTemp = "backup-%06d.tar", "backup.tmp"
	keptBackups            = 2
	// The folder may be on the disk of the data, so a backup leaves this much of it free.
	backupLeavesBytes = 1 << 30
	// The branch looks so many times in each interval whether one is due: every 30 minutes of a day.
	backupLooks = 48
)

type timedBackups struct {
	dir, dataDir string
	every        time.Duration
	store        *store.Store
	log          *slog.Logger
	// overdue is as of the last look, for the replies to coordinators.
	overdue atomic.Bool

	mu sync.Mutex
	// failure is that of the last attempt, or nil.
	failure error
}

func (n *Node) newTimedBackups() *timedBackups {
	return &timedBackups{dir: n.config.BackupDir, dataDir: n.config.Dir, every: n.config.BackupEvery, store: n.store, log: n.log}
}

// numbers returns those of the backups in the folder, oldest first.
func (b *timedBackups) numbers() (numbers []int) {
	entries, _ := os.ReadDir(b.dir) // the next attempt says what is wrong with it
	for _, entry := range entries {
		var number int
		if _, err := fmt.Sscanf(entry.Name(), "backup-%d.tar", &number); err == nil && entry.Name() == fmt.Sprintf(backupName, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

func (b *timedBackups) path(number int) string {
	return filepath.Join(b.dir, fmt.Sprintf(backupName, number))
}

// newest returns the last backup and its age, or "". A time in the future counts as that long ago.
func (b *timedBackups) newest() (path string, age time.Duration) {
	if numbers := b.numbers(); len(numbers) > 0 {
		path = b.path(numbers[len(numbers)-1])
	}
	info, err := os.Stat(path)
	if err != nil {
		return "", 0
	}
	return path, time.Since(info.ModTime()).Abs()
}

// state returns nil if the branch takes no backups.
func (b *timedBackups) state() *client.BackupState {
	if b.dir == "" {
		return nil
	}
	path, age := b.newest()
	s := &client.BackupState{File: path, AgeSeconds: int64(age / time.Second), Overdue: age > 2*b.every}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failure != nil {
		s.Problem, s.Overdue = b.failure.Error(), s.Overdue || path == ""
	}
	return s
}

// run takes backups until ctx ends. The first look is put off, so that a start has the disk to itself.
func (b *timedBackups) run(ctx context.Context) {
	for ; b.dir != ""; b.overdue.Store(b.state().Overdue) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(b.every / backupLooks):
		}
		if path, age := b.newest(); path != "" && age < b.every {
			continue
		}
		err := b.take(ctx)
		if err != nil && ctx.Err() == nil {
			b.log.Error("the timed backup has failed", "folder", b.dir, "error", err)
		}
		b.mu.Lock()
		b.failure = err
		b.mu.Unlock()
	}
}

func (b *timedBackups) take(ctx context.Context) error {
	snap := b.store.Pin()
	isEmpty := snap.Seq() == 0
	snap.Close()
	if b.store.Health().Behind {
		return errors.New("the branch is behind, so a backup would lack batches")
	} else if isEmpty {
		return nil
	}
	temp := filepath.Join(b.dir, backupTemp)
	_ = os.Remove(temp) // only a crash leaves one
	if err := os.MkdirAll(b.dir, 0o700); err != nil {
		return err
	} else if err := b.checkRoom(); err != nil {
		return err
	}
	file, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(temp)
	if err := errors.Join(b.store.Backup(ctx, file), file.Sync(), file.Close()); err != nil {
		return err
	}
	fresh, err := readArchive(temp)
	if err != nil {
		return fmt.Errorf("it does not read back: %w", err)
	} else if lacks := fresh.Shortfall(); lacks != "" {
		return errors.New(lacks)
	}
	older := b.numbers()
	path := b.path(slices.Max(append([]int{0}, older...)) + 1)
	if err := errors.Join(os.Rename(temp, path), durable.Sync(b.dir)); err != nil {
		return err
	}
	b.log.Info("saved a backup", "file", path)
	kept := 1
	for _, number := range slices.Backward(older) {
		old, err := readArchive(b.path(number))
		if err == nil && kept < keptBackups {
			kept++
			continue
		}
		// Even a damaged one may be the last trace of some batches.
		if old != nil {
			err = fresh.Lacks(old)
		}
		if err == nil {
			err = os.Remove(b.path(number))
		}
		if err != nil {
			b.log.Warn("keeping an older backup, until you remove it", "file", b.path(number), "why", err)
		}
	}
	return nil
}

// checkRoom goes by the size of the data folder, of which a backup has all but a few files.
func (b *timedBackups) checkRoom() error {
	entries, err := os.ReadDir(b.dataDir)
	if err != nil {
		return err
	}
	needed := uint64(backupLeavesBytes)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil { // a checkpoint may have removed it
			needed += uint64(info.Size())
		}
	}
	usage, err := vfs.Default.GetDiskUsage(b.dir)
	if err == nil && usage.AvailBytes < needed {
		return fmt.Errorf("%s has %d MiB free, and needs %d", b.dir, usage.AvailBytes>>20, needed>>20)
	}
	return err
}

func readArchive(path string) (*store.Archive, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return store.ReadArchiveFile(file)
}
