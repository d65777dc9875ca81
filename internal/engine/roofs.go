package engine

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/durable"
	"github.com/fernway/treetop/internal/schedule"
	"github.com/fernway/treetop/internal/uptime"
)

// The next process must not count a missing branch at an older snapshot than an answer has. So an answer leaves only
// once its roofs are on the disk, or else once the folder is disowned: it then has a file that makes the next process drop all the others.
// If the disk does not take even that, the folder is disowned in etcd (deed.go).
const (
	disownedName = "disowned"
	// An answer waits roofPatience for the disk, and then for as long again after each time that some roofs are saved.
	// That longer wait ends afterDisk before the answer is due, which leaves time to tell etcd and to word it.
	roofPatience, afterDisk = 20 * time.Second, 2 * sharedPatience
	// syncsAtOnce is how many files of roofs are synced together.
	syncsAtOnce = 32
	// resaveEvery is how often all roofs are tried again while the folder is disowned.
	resaveEvery = 10 * time.Second
)

// ErrDisk is the error of a ranking that could be neither saved nor disowned.
var ErrDisk = errors.New("the coordinator's disk hangs, or takes no change at all, and no etcd can be told so")

type roofKeeper struct {
	// turn is full while roofs are being saved, and guards the rest.
	turn     chan struct{}
	patience time.Duration
	// failed is when some could last not be saved. It is zero if all have been since.
	failed time.Time
	// disowned means that the disk says so. forGood means that the folder has files, or lacks some, that no saving will put right.
	disowned, forGood bool
	// settled is the number of the last turn that made all the answers before it safe.
	settled uint64

	// These guard themselves. turns counts those that have begun, and moved is when one last synced a file.
	deed  deed
	turns atomic.Uint64
	moved atomic.Pointer[time.Time]
}

// saveRoofs returns nil once no answer so far can be undone by a kill or a power cut. It waits until latest for a disk that is only slow.
func (e *Engine) saveRoofs(ctx context.Context, latest time.Time) error {
	if e.roofs.deed.isVoid() && e.voidDeed(ctx) == nil {
		return nil
	}
	err := e.awaitSlowDisk(ctx, latest)
	if errors.Is(err, ErrDisk) && e.voidDeed(ctx) == nil {
		return nil
	}
	return err
}

// awaitDisk is awaitSlowDisk for a caller that has no time to spare.
func (e *Engine) awaitDisk(ctx context.Context) error { return e.awaitSlowDisk(ctx, time.Time{}) }

// awaitSlowDisk is saveRoofs on the coordinator's own disk alone.
func (e *Engine) awaitSlowDisk(ctx context.Context, latest time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	k := &e.roofs
	earlier, patience, turn, done := k.turns.Load(), k.tire(ctx, latest), k.turn, make(chan error, 1)
	for {
		select {
		case turn <- struct{}{}:
			turn = nil
			go func() {
				defer func() { <-k.turn }()
				done <- e.takeTurn(earlier)
			}()
		case err := <-done:
			return err
		case <-patience:
			return ErrDisk
		case <-ctx.Done():
			return ctx.Err()
		case <-e.stopped:
			return ErrStopping
		}
	}
}

// tire returns a channel that is closed when the patience of a wait that starts now is at an end.
// It has its own goroutine, since a waiter that woke to look would lose its place in the queue for the turn.
func (k *roofKeeper) tire(ctx context.Context, latest time.Time) <-chan struct{} {
	patience, tired := k.patience, make(chan struct{})
	go func() {
		for left := patience; left > 0; {
			if !uptime.SleepAwake(ctx, left) {
				return
			}
			left = 0
			if moved := k.moved.Load(); moved != nil {
				left = min(time.Until(moved.Add(patience)), time.Until(latest))
			}
		}
		close(tired)
	}()
	return tired
}

// takeTurn is called with the turn, for a waiter that came when so many turns had begun. Any later one has had its roofs.
// If it saved those of newer answers instead of leaving, a stream of them would make the queue grow without end.
func (e *Engine) takeTurn(earlier uint64) error {
	k := &e.roofs
	if k.settled > earlier {
		return nil
	}
	number := k.turns.Add(1)
	err := e.writeRoofs(false)
	if err == nil {
		k.settled = number
	}
	return err
}

// writeRoofs is called with the turn.
func (e *Engine) writeRoofs(stopping bool) error {
	k := &e.roofs
	behind := !k.failed.IsZero()
	if behind && !stopping && time.Since(k.failed) < resaveEvery {
		return e.disown()
	}
	// The number is drawn before the files are, so they have every answer that has left under an earlier one.
	var number uint64
	if (!behind || stopping) && !k.forGood {
		number = k.deed.nextIfDoubted()
	}
	var files []schedule.File
	e.locked(func(time.Time) {
		if behind {
			e.scheduler.ResaveRoofs()
		}
		files = e.scheduler.UnsavedRoofs()
	})
	var err error
	for group := range slices.Chunk(files, syncsAtOnce) {
		if err == nil && e.save(group...) == nil {
			continue
		}
		// The disk may have room for one at a time.
		for _, file := range group {
			if err == nil || file.Write == nil && e.disown() == nil {
				err = errors.Join(err, e.save(file))
			}
		}
	}
	if err == nil && len(files) > 0 {
		err = e.syncViewsDir()
	}
	if err != nil {
		if !behind {
			e.config.Logger.Warn("cannot save an answer's snapshots: after a crash, branches that are away will be unbounded", "error", err)
		}
		k.failed = time.Now()
		return e.disown()
	}
	k.failed = time.Time{}
	if k.forGood {
		return e.disown()
	}
	if behind {
		_ = os.Remove(filepath.Join(e.viewsDir(), disownedName)) // if it stays, the next process only knows less
		k.disowned = false
	}
	if number != 0 {
		e.saveDeed(number)
	}
	e.firstDeed()
	return nil
}

// disown needs no room on the disk.
func (e *Engine) disown() error {
	if e.roofs.disowned {
		return nil
	}
	path := filepath.Join(e.viewsDir(), disownedName)
	err := os.WriteFile(path, nil, 0o600)
	if err != nil {
		// There may be no inode left, so some file gives up its own. A folder with no files needs no disowning.
		files, unread := os.ReadDir(e.viewsDir())
		if len(files) == 0 && (unread == nil || errors.Is(unread, fs.ErrNotExist)) {
			return nil
		}
		if len(files) > 0 {
			err = os.Rename(filepath.Join(e.viewsDir(), files[len(files)-1].Name()), path)
			e.roofs.forGood = e.roofs.forGood || err == nil
		}
	}
	if err != nil || e.syncViewsDir() != nil {
		return ErrDisk
	}
	e.roofs.disowned = true
	return nil
}

func (e *Engine) syncViewsDir() error { return durable.Sync(e.viewsDir()) }

// showsLostRoofs reports whether a file shows that the folder may lack the roofs of some answer.
func (e *Engine) showsLostRoofs(file fs.DirEntry) bool {
	// A file that was never published has a dot in front.
	if name := file.Name(); !schedule.HasRoofs(name) || strings.HasPrefix(name, ".") {
		return name == disownedName
	}
	_, err := e.readFile(filepath.Join(e.viewsDir(), file.Name()))
	return err != nil
}

// dropAll empties the folder. Whatever shows why goes last.
func (e *Engine) dropAll(files []fs.DirEntry) {
	var others, evidence []string
	for _, file := range files {
		if e.showsLostRoofs(file) {
			evidence = append(evidence, file.Name())
		} else {
			others = append(others, file.Name())
		}
	}
	for _, names := range [][]string{others, evidence} {
		var err error
		for _, name := range names {
			err = errors.Join(err, os.RemoveAll(filepath.Join(e.viewsDir(), name)))
		}
		if err != nil || e.syncViewsDir() != nil {
			e.roofs.forGood = true
			return
		}
	}
}
