package engine

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/sys/durable"
)

// A SharedStore replaces one record that is kept off the coordinator's own disk. See roster.Update.
type SharedStore func(ctx context.Context, key string, change func(old []byte) ([]byte, error)) error

const (
	versionFile = "views-deed"
	// voidKey is followed by a folder's id. The record has the highest number of its versions that are void, and then a random word if etcd has the heads.
	voidKey = "void-views/"
	// headsKey is followed by that id and the number of a part, since etcd limits a record's size.
	headsKey, headParts = "view-heads/", 16
	// sharedPatience is how long one exchange with etcd may take. A start tries mostVersionReads of them.
	sharedPatience, mostVersionReads = 5 * time.Second, 12
	repeatVoidEvery                  = time.Second
)

// A folderVersion is a file that gives the folder of views an id and a number. A coordinator whose disk takes no change declares
// that number void in etcd, and puts each answer's heads there. The next process reads etcd before it starts, and takes those heads if its version is void.
// Once the disk has the heads again, the folder gets the next number. Numbers only rise, so a write that lands late does no harm.
type folderVersion struct {
	mu sync.Mutex
	// id is empty if the disk may have no version.
	id string
	// A failed write may still have landed, so each number is known only as a range: the one on
	// disk is in [saved, drawn], and the one in etcd in [void, doubted].
	saved, drawn, void, doubted uint64

	// turns counts the writes to etcd that have begun. telling is held during one, and guards the rest.
	turns   atomic.Uint64
	telling sync.Mutex
	// told is the record that etcd was last known to have, or nil once its heads have been removed. failure is that of the last turn.
	told    []byte
	failure error
}

// isVoid reports whether etcd has been told not to trust the folder's heads, whatever has been written to it.
func (d *folderVersion) isVoid() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.id != "" && d.void >= d.drawn
}

// nextIfDoubted returns the number of a new version if the folder's may be void, and otherwise 0.
func (d *folderVersion) nextIfDoubted() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.id == "" || d.doubted < d.saved {
		return 0
	}
	d.drawn = max(d.drawn, d.doubted) + 1
	return d.drawn
}

func (e *Engine) writeVersion(id string, number uint64) error {
	err := renameio.WriteFile(filepath.Join(e.config.Dir, versionFile), fmt.Appendln(nil, id, number), 0o600, renameio.WithTempDir(e.config.Dir))
	if err != nil {
		return err
	}
	return durable.Sync(e.config.Dir)
}

// saveVersion is called with the turn.
func (e *Engine) saveVersion(number uint64) error {
	d := &e.heads.version
	if err := e.writeVersion(d.id, number); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.saved = number
	return nil
}

// voidVersion returns nil once etcd knows that the folder may lack the heads of any answer so far. If it can, it leaves them there.
// It writes each time, since etcd may have lost its disk. Callers that wait together share one write.
func (e *Engine) voidVersion(ctx context.Context) error {
	d := &e.heads.version
	earlier := d.turns.Load()
	d.telling.Lock()
	defer d.telling.Unlock()
	if d.turns.CompareAndSwap(earlier, earlier+1) {
		d.failure = e.tellVoid(context.WithoutCancel(ctx))
	}
	return d.failure
}

func (e *Engine) tellVoid(ctx context.Context) error {
	d := &e.heads.version
	d.mu.Lock()
	id, number := d.id, d.drawn
	d.doubted = max(d.doubted, number)
	d.mu.Unlock()
	if id == "" {
		return ErrDisk
	}
	// The heads are taken after the doubt is noted, so they have every answer that leaves through the disk under this number.
	word := ""
	if !e.heads.forGood && e.shareHeads(ctx, id) == nil {
		word = " " + rand.Text()
	}
	told, err := e.updateShared(ctx, voidKey+id, func(old []byte) []byte {
		void, _ := readVoid(old)
		return fmt.Append(nil, max(void, number), word)
	})
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.void < d.saved {
		e.config.Logger.Warn("the disk hangs or takes no change, so answers' snapshots now go to etcd")
	}
	d.told, d.void = told, max(d.void, number)
	return nil
}

func readVoid(record []byte) (void uint64, hasHeads bool) {
	number, _, hasHeads := strings.Cut(string(record), " ")
	void, _ = strconv.ParseUint(number, 10, 64) // it is 0 if there is none
	return void, hasHeads
}

// repeatVoid tells etcd again of a version that is void, if it has gone back since the last answer. Once the disk is well, it removes the heads.
func (e *Engine) repeatVoid(ctx context.Context) {
	d := &e.heads.version
	d.telling.Lock()
	d.mu.Lock()
	id, told, well := d.id, d.told, d.doubted < d.saved
	d.mu.Unlock()
	if told != nil && well {
		if _, err := e.updateParts(ctx, id, func(int, []byte) []byte { return nil }); err == nil {
			d.told = nil
		}
	}
	d.telling.Unlock()
	if d.isVoid() {
		if found, err := e.updateShared(ctx, voidKey+id, bytes.Clone); err == nil && !bytes.Equal(found, told) {
			_ = e.voidVersion(ctx) // the next call tries again
		}
	}
}

// updateShared changes one of etcd's records, and returns it.
func (e *Engine) updateShared(ctx context.Context, key string, change func(old []byte) []byte) (record []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, sharedPatience)
	defer cancel()
	err = e.config.Shared(ctx, key, func(old []byte) ([]byte, error) {
		record = change(old)
		return record, nil
	})
	return record, err
}

// updateParts is updateShared for each part of a folder's heads. If it fails halfway, no part is older than it was.
func (e *Engine) updateParts(ctx context.Context, id string, change func(part int, old []byte) []byte) ([][]byte, error) {
	var calls sync.WaitGroup
	parts, failures := make([][]byte, headParts), make([]error, headParts)
	for i := range parts {
		calls.Go(func() {
			parts[i], failures[i] = e.updateShared(ctx, fmt.Sprintf("%s%s/%02d", headsKey, id, i), func(old []byte) []byte { return change(i, old) })
		})
	}
	calls.Wait()
	return parts, errors.Join(failures...)
}

func (e *Engine) shareHeads(ctx context.Context, id string) error {
	var files []schedule.File
	e.locked(func(time.Time) { files = e.scheduler.HeadsInParts(headParts) })
	_, err := e.updateParts(ctx, id, func(part int, _ []byte) []byte {
		var buffer bytes.Buffer
		_ = e.write(&buffer, files[part]) // a buffer cannot fail
		return buffer.Bytes()
	})
	return err
}

// loadNewestHeads takes the heads from where the version and etcd say that they are. It fails if the version is damaged, or etcd cannot be read.
func (e *Engine) loadNewestHeads() error {
	d := &e.heads.version
	text, err := os.ReadFile(filepath.Join(e.config.Dir, versionFile))
	if e.config.Shared == nil || errors.Is(err, fs.ErrNotExist) {
		return e.loadHeads()
	}
	if _, err := fmt.Sscanln(string(text), &d.id, &d.saved); err != nil {
		d.id, d.saved = "", 0
		return err
	}
	d.drawn = d.saved
	for range mostVersionReads {
		again := time.After(sharedPatience)
		d.told, err = e.updateShared(context.Background(), voidKey+d.id, bytes.Clone)
		if err == nil {
			break
		}
		<-again
	}
	if err != nil {
		d.doubted = d.saved
		return err
	}
	void, hasHeads := readVoid(d.told)
	d.void, d.doubted = void, void
	if void < d.saved {
		return e.loadHeads()
	} else if !hasHeads {
		return ErrDisk
	}
	parts, err := e.updateParts(context.Background(), d.id, func(_ int, old []byte) []byte { return old })
	for i := 0; i < len(parts) && err == nil; i++ {
		parts[i], err = e.verify(parts[i])
	}
	for i := 0; i < len(parts) && err == nil; i++ {
		e.locked(func(now time.Time) { err = e.scheduler.Load(now, schedule.HeadsFile, parts[i]) })
	}
	return err
}

// firstVersion gives a folder that has none its version, without which a disk that fails stops the rankings. It is called with the turn.
func (e *Engine) firstVersion() {
	d := &e.heads.version
	if e.config.Shared == nil || d.id != "" || e.heads.forGood {
		return
	}
	if id := rand.Text(); e.writeVersion(id, 1) == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.id, d.saved, d.drawn, d.doubted = id, 1, 1, 0
	}
}
