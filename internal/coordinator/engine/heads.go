package engine

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/sys/durable"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// The next process must not count a missing branch at an older snapshot than an answer has. So an answer leaves only once the
// file of the branches' heads is on the disk, or else once they are in etcd (folderversion.go).
// With no etcd it leaves once that file is gone, since the next process then drops all the others.
const (
	// diskPatience is how long an answer waits for the disk.
	diskPatience = 20 * time.Second
	// resaveEvery is how often the heads are tried again after a failure.
	resaveEvery = 10 * time.Second
)

// ErrDisk is the error of a ranking that could be neither saved nor disowned.
var ErrDisk = errors.New("the coordinator's disk hangs, or takes no change at all, and no etcd can be told so")

type headKeeper struct {
	// turn is full while the heads are being saved, and guards the rest.
	turn     chan struct{}
	patience time.Duration
	// saved means that the disk has the last heads that were due. Otherwise failed is when that was last tried, and gone means that it has none.
	saved, gone bool
	failed      time.Time
	// forGood means that the folder has files that are out of date and cannot be removed, so it must not get heads.
	forGood bool
	// settled is the number of the last turn that made all the answers before it safe.
	settled uint64
	// uncopied has the heads that were saved at stored, until they have a copy.
	uncopied *schedule.File
	stored   time.Time

	// These guard themselves. turns counts those that have begun.
	version folderVersion
	turns   atomic.Uint64
}

// saveHeads returns nil once no answer so far can be undone by a kill or a power cut.
func (e *Engine) saveHeads(ctx context.Context) error {
	if e.heads.version.isVoid() && e.voidVersion(ctx) == nil {
		return nil
	}
	err := e.awaitDisk(ctx)
	if errors.Is(err, ErrDisk) && e.voidVersion(ctx) == nil {
		return nil
	}
	return err
}

// awaitDisk is saveHeads on the coordinator's own disk alone.
func (e *Engine) awaitDisk(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	k := &e.heads
	earlier, patience, turn, done := k.turns.Load(), k.tire(ctx), k.turn, make(chan error, 1)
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

// tire returns a channel that is closed when the patience of a wait that starts now is at an end. A pause of the process does not count.
func (k *headKeeper) tire(ctx context.Context) <-chan struct{} {
	patience, tired := k.patience, make(chan struct{})
	go func() {
		if uptime.SleepAwake(ctx, patience) {
			close(tired)
		}
	}()
	return tired
}

// takeTurn is called with the turn, for a waiter that came when so many turns had begun. Any later one has had its heads.
// If it saved those of newer answers instead of leaving, a stream of them would make the queue grow without end.
func (e *Engine) takeTurn(earlier uint64) error {
	k := &e.heads
	if k.settled > earlier {
		return nil
	}
	number := k.turns.Add(1)
	err := e.writeHeads(false)
	if err == nil {
		k.settled = number
	}
	return err
}

// writeHeads is called with the turn.
func (e *Engine) writeHeads(stopping bool) error {
	k := &e.heads
	if k.forGood || !k.saved && !stopping && time.Since(k.failed) < resaveEvery {
		return e.doWithoutHeads()
	}
	// The number is drawn before the file is, so that has every answer that has left under an earlier one.
	number := k.version.nextIfDoubted()
	var file schedule.File
	var due bool
	e.locked(func(time.Time) { file, due = e.scheduler.UnsavedHeads(!k.saved) })
	if due {
		k.gone = false
		if err := e.storeHeads(file); err != nil {
			if k.saved {
				e.config.Logger.Warn("cannot save an answer's snapshots: unless etcd takes them, branches that are away will be unbounded after a crash", "error", err)
			}
			k.saved, k.failed = false, time.Now()
			return e.doWithoutHeads()
		}
		k.saved = true
	}
	if number != 0 && e.saveVersion(number) != nil {
		k.saved, k.failed = false, time.Now()
		return ErrDisk // the next process would take etcd's heads
	}
	e.firstVersion()
	e.copyHeadsAtRest(stopping)
	return nil
}

// doWithoutHeads is called when the disk has not taken them. ErrDisk sends them to etcd.
func (e *Engine) doWithoutHeads() error {
	if e.heads.version.id != "" {
		return ErrDisk
	}
	return e.removeHeads()
}

// removeHeads needs no room on the disk.
func (e *Engine) removeHeads() error {
	if e.heads.gone {
		return nil
	}
	if e.remove(headFiles...) != nil {
		return ErrDisk
	}
	e.heads.gone = true
	return nil
}

// dropAll empties the folder. The heads go first, since no other file counts without them.
func (e *Engine) dropAll(files []fs.DirEntry) {
	err := e.removeHeads()
	for _, file := range files {
		err = errors.Join(err, os.RemoveAll(filepath.Join(e.viewsDir(), file.Name())))
	}
	e.heads.forGood = err != nil || durable.Sync(e.viewsDir()) != nil
}
