package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/fernway/treetop/internal/durable"
)

// A SharedStore replaces one record that is kept off the coordinator's own disk. See roster.Update.
type SharedStore func(ctx context.Context, key string, change func(old []byte) ([]byte, error)) error

const (
	deedName = "views-deed"
	// voidKey is followed by a folder's id. The record has the highest number of its deeds that are void.
	voidKey = "void-views/"
	// sharedPatience is how long one exchange with etcd may take. A start tries mostDeedReads of them.
	sharedPatience, mostDeedReads = 5 * time.Second, 12
	repeatVoidEvery               = time.Second
)

// A deed is a file that gives the folder of views an id and a number. A coordinator whose disk takes no change declares
// that number void in etcd, and goes on answering. The next process reads etcd before it starts, and drops a folder whose deed is void.
// Once the disk has the heads again, the folder gets the next number. Numbers only rise, so a write that lands late does no harm.
type deed struct {
	mu sync.Mutex
	// id is empty if the disk may have no deed.
	id string
	// A failed write may still have landed, so each number is known only as a range: the one on
	// disk is in [saved, drawn], and the one in etcd in [void, doubted].
	saved, drawn, void, doubted uint64
}

// isVoid reports whether etcd has been told to have the folder dropped, whatever has been written to it.
func (d *deed) isVoid() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.id != "" && d.void >= d.drawn
}

// nextIfDoubted returns the number of a new deed if the folder's may be void, and otherwise 0.
func (d *deed) nextIfDoubted() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.id == "" || d.doubted < d.saved {
		return 0
	}
	d.drawn = max(d.drawn, d.doubted) + 1
	return d.drawn
}

func (e *Engine) writeDeed(id string, number uint64) error {
	err := renameio.WriteFile(filepath.Join(e.config.Dir, deedName), fmt.Appendln(nil, id, number), 0o600, renameio.WithTempDir(e.config.Dir))
	if err != nil {
		return err
	}
	return durable.Sync(e.config.Dir)
}

// saveDeed is called with the turn. If it fails, the next process only knows less.
func (e *Engine) saveDeed(number uint64) {
	if d := &e.heads.deed; e.writeDeed(d.id, number) == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.saved = number
	}
}

// voidDeed returns nil once etcd knows that the folder may lack the heads of any answer so far.
// It asks each time, since etcd may have lost its disk.
func (e *Engine) voidDeed(ctx context.Context) error {
	d := &e.heads.deed
	d.mu.Lock()
	id, number := d.id, d.drawn
	d.doubted = max(d.doubted, number)
	d.mu.Unlock()
	if id == "" {
		return ErrDisk
	}
	if _, err := e.raiseVoid(ctx, id, number); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.void < d.saved {
		e.config.Logger.Warn("the disk hangs or takes no change, so etcd now says that its saved views are out of date: after a restart, branches that are away will be unbounded")
	}
	d.void = max(d.void, number)
	return nil
}

// repeatVoid tells etcd again of a deed that is void, in case it has lost its disk since the last answer.
func (e *Engine) repeatVoid(ctx context.Context) {
	if e.heads.deed.isVoid() {
		_ = e.voidDeed(ctx) // the next call tries again
	}
}

// raiseVoid returns etcd's record of a folder, once that is at least some number.
func (e *Engine) raiseVoid(ctx context.Context, id string, least uint64) (void uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, sharedPatience)
	defer cancel()
	err = e.config.Shared(ctx, voidKey+id, func(old []byte) ([]byte, error) {
		void, _ = strconv.ParseUint(string(old), 10, 64) // it is 0 if there is none
		if void >= least {
			return old, nil
		}
		void = least
		return strconv.AppendUint(nil, void, 10), nil
	})
	return void, err
}

// loadDeed reports whether the folder's files can be trusted. Those under a damaged deed cannot, nor any while etcd cannot be read.
func (e *Engine) loadDeed() bool {
	if e.config.Shared == nil {
		return true
	}
	d := &e.heads.deed
	text, err := os.ReadFile(filepath.Join(e.config.Dir, deedName))
	if err == nil {
		_, err = fmt.Sscanln(string(text), &d.id, &d.saved)
	}
	if err != nil {
		d.id, d.saved = "", 0
		return errors.Is(err, fs.ErrNotExist)
	}
	d.drawn = d.saved
	for range mostDeedReads {
		again := time.After(sharedPatience)
		d.void, err = e.raiseVoid(context.Background(), d.id, 0)
		if err == nil {
			d.doubted = d.void
			return d.void < d.saved
		}
		<-again
	}
	d.void = 0
	return false
}

// firstDeed gives a folder that has none its deed, without which a disk that fails stops the rankings. It is called with the turn.
func (e *Engine) firstDeed() {
	d := &e.heads.deed
	if e.config.Shared == nil || d.id != "" || e.heads.forGood {
		return
	}
	if id := rand.Text(); e.writeDeed(id, 1) == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.id, d.saved, d.drawn, d.doubted = id, 1, 1, 0
	}
}
