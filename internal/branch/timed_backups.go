package branch

// Timed backups. Each is written under a temporary name, synced and read back before it gets its own.
// An older one is removed only if the new one goes on from it, so a branch that has lost its disk
// never replaces the copies of what it had. Other branches' backups in the folder are left alone.
//
// The folder's disk may hang. So only the goroutine of run touches it, and nothing waits long for that.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/sys/durable"
)

const (
	// Backups are numbered, since a clock may be wrong.
	backupName  = "backup-%06d.tar"
	keptBackups = 2
	// The folder may be on the disk of the data, so a backup leaves this much of it free.
	backupLeavesBytes = 1 << 30
	// The branch looks so many times in each interval whether one is due: every 30 minutes of a day.
	backupLooks = 48
	// A branch that stops waits this long for a backup to be given up.
	backupStopsWithin = 5 * time.Second
)

type timedBackups struct {
	dir, dataDir string
	// temp is the file that is being written. No other branch uses its name.
	temp  string
	every time.Duration
	store *store.Store
	log   *slog.Logger

	// mu guards the rest against readers. Only the goroutine of run writes.
	mu sync.Mutex
	// newest is this branch's last backup, or "". It was taken at that time.
	newest string
	taken  time.Time
	// looked is when the folder last answered.
	looked time.Time
	// failure is that of the last attempt, or nil.
	failure error
	// read is the last backup that was read back whole, and flaw is what that lacks, or "".
	read, flaw string
}

func (n *Node) newTimedBackups() *timedBackups {
	return &timedBackups{
		dir: n.config.BackupDir, dataDir: n.config.Dir, every: n.config.BackupEvery, store: n.store, log: n.log,
		temp: filepath.Join(n.config.BackupDir, "backup-"+url.PathEscape(n.config.Identity.Name())+".tmp"), looked: time.Now(),
	}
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

// isOthers reports whether a file is known to be another branch's backup.
func (b *timedBackups) isOthers(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	isOwn, err := b.store.IsOwnBackup(file)
	return err == nil && !isOwn, err
}

// look finds this branch's newest backup.
func (b *timedBackups) look() {
	newest, taken := "", time.Time{}
	for _, number := range slices.Backward(b.numbers()) {
		if isOthers, err := b.isOthers(b.path(number)); err != nil || isOthers {
			continue
		}
		if info, err := os.Stat(b.path(number)); err == nil {
			newest, taken = b.path(number), info.ModTime()
			break
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.newest, b.taken, b.looked = newest, taken, time.Now()
}

// state returns nil if the branch takes no backups. A time in the future counts as that long ago.
func (b *timedBackups) state() *client.BackupState {
	if b.dir == "" {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &client.BackupState{File: b.newest}
	if silence := time.Since(b.looked); silence > b.every {
		s.Problem = fmt.Sprintf("%s has not answered for %v", b.dir, silence.Round(time.Second))
	} else if b.failure != nil {
		s.Problem = b.failure.Error()
	} else if b.flaw != "" && b.read == b.newest {
		s.Problem = "the backup is not whole, so keep the older ones: " + b.flaw
	}
	s.Overdue = s.Problem != ""
	if b.newest != "" {
		age := time.Since(b.taken).Abs()
		s.AgeSeconds, s.Overdue = int64(age/time.Second), age > 2*b.every
	}
	return s
}

func (b *timedBackups) isOverdue() bool {
	s := b.state()
	return s != nil && s.Overdue
}

// run takes backups until ctx ends. The first is put off, so that a start has the disk to itself.
func (b *timedBackups) run(ctx context.Context) {
	if b.dir == "" {
		return
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for b.look(); ; b.takeIfDue(ctx) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(b.every / backupLooks):
			}
		}
	}()
	<-ctx.Done()
	select {
	case <-ended:
	case <-time.After(backupStopsWithin):
		b.log.Warn("stopping, though the folder of backups does not answer", "folder", b.dir)
	}
}

func (b *timedBackups) takeIfDue(ctx context.Context) {
	b.look()
	if b.newest != "" && time.Since(b.taken).Abs() < b.every {
		if b.read == b.newest {
			return
		}
		// It is from before this start.
		if found, err := readArchive(b.newest); err == nil {
			b.noteRead(b.newest, found)
			return
		}
	}
	err := b.take(ctx)
	if err != nil && ctx.Err() == nil {
		b.log.Error("the timed backup has failed", "folder", b.dir, "error", err)
	}
	b.look()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.failure = err
}

func (b *timedBackups) noteRead(path string, found *store.Archive) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.read, b.flaw = path, found.Flaw()
}

// take keeps the new backup even if damage has cost it something, since no other has the newest batches.
func (b *timedBackups) take(ctx context.Context) error {
	snap := b.store.Pin()
	isEmpty := snap.Seq() == 0
	snap.Close()
	if b.store.Health().Behind {
		return errors.New("the branch is behind, so a backup would lack batches")
	} else if isEmpty {
		return nil
	}
	_ = os.Remove(b.temp) // only a crash leaves one
	if err := os.MkdirAll(b.dir, 0o700); err != nil {
		return err
	} else if err := b.checkRoom(); err != nil {
		return err
	}
	file, err := os.OpenFile(b.temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(b.temp)
	if err := errors.Join(b.store.BackupWithoutPersonal(ctx, file), file.Sync(), file.Close()); err != nil {
		return err
	}
	fresh, err := readArchive(b.temp)
	if err != nil {
		return fmt.Errorf("it does not read back: %w", err)
	}
	older := b.numbers()
	path, err := b.publish(slices.Max(append([]int{0}, older...)) + 1)
	if err != nil {
		return err
	}
	b.noteRead(path, fresh)
	if flaw := fresh.Flaw(); flaw != "" {
		b.log.Warn("saved a backup that is not whole", "file", path, "why", flaw)
	} else {
		b.log.Info("saved a backup", "file", path)
	}
	b.prune(older, fresh)
	return nil
}

// publish gives the new backup the first free number from this one on. Another branch may be after the same.
func (b *timedBackups) publish(number int) (string, error) {
	for ; ; number++ {
		claim, err := os.OpenFile(b.path(number), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if errors.Is(err, fs.ErrExist) {
			continue
		} else if err != nil {
			return "", err
		}
		if err := errors.Join(claim.Close(), os.Rename(b.temp, b.path(number))); err != nil {
			return "", errors.Join(err, os.Remove(b.path(number)))
		}
		return b.path(number), durable.Sync(b.dir)
	}
}

// prune removes those of the older backups that are surplus, and of which fresh has everything.
func (b *timedBackups) prune(older []int, fresh *store.Archive) {
	kept := 1
	for _, number := range slices.Backward(older) {
		if isOthers, _ := b.isOthers(b.path(number)); isOthers {
			continue
		}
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
