package engine

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/topk"
)

// Views are saved so that a branch that is away stays bounded across a restart
// of the coordinator. A file is the view's key and then topk's archive, both in
// gob, and an 8-byte checksum. The checksum also covers the format, the secret and
// the counters, so a file from another version or fleet looks damaged, and is dropped.
const (
	savedFormat = "treetop view 1"
	// A view is saved at once when it is new (a standing one, also when it gains a
	// branch or a new plan), and then at most every saveEvery
	// plus savePerBranch for each of its branches.
	saveEvery     = time.Second
	savePerBranch = 50 * time.Millisecond
)

func (key viewKey) name() string {
	return fmt.Sprintf("%x", xxh3.HashString128(fmt.Sprintf("%#v", key)).Bytes())
}

func (e *Engine) viewsDir() string { return filepath.Join(e.config.Dir, "views") }

func (e *Engine) checksum(data []byte) []byte {
	seed := e.config.Secret.ID(fmt.Appendf(nil, "%s\n%q", savedFormat, e.config.Counters))
	return binary.LittleEndian.AppendUint64(nil, xxh3.HashSeed(data, seed.Lo))
}

// keepSaved writes changed views and removes evicted ones until ctx ends, and then once more.
func (e *Engine) keepSaved(ctx context.Context) {
	ticker := time.NewTicker(saveEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-e.unsaved:
		}
		var due []*view
		e.mu.Lock()
		now := time.Now()
		evicted := e.evict(now)
		for _, v := range e.views {
			// The standing views bound every other that has no window.
			wanted, pause := v.regular() || v.key.Windowed(), saveEvery+savePerBranch*time.Duration(len(v.reports))
			if !v.standing {
				pause *= 4
			}
			if v.unsaved && wanted && len(v.reports) > 0 && (now.Sub(v.saved) > pause || ctx.Err() != nil && v.standing) {
				due = append(due, v)
			}
		}
		e.mu.Unlock()
		for _, v := range evicted {
			_ = os.Remove(filepath.Join(e.viewsDir(), v.key.name()))
		}
		for _, v := range due {
			if err := e.save(v); err != nil {
				e.config.Logger.Warn("cannot save a view: after a restart, branches that are away may be unbounded", "error", err)
			}
		}
	}
}

func (e *Engine) save(v *view) error {
	e.mu.Lock()
	memory, reports := v.memory, make(map[string]*topk.Report, len(v.reports))
	for name, r := range v.reports {
		reports[name] = r.Report
	}
	v.unsaved, v.saved = false, time.Now()
	e.mu.Unlock()
	var file bytes.Buffer
	if err := errors.Join(gob.NewEncoder(&file).Encode(v.key), topk.Archive(&file, memory, reports)); err != nil {
		return err
	}
	file.Write(e.checksum(file.Bytes()))
	return renameio.WriteFile(filepath.Join(e.viewsDir(), v.key.name()), file.Bytes(), 0o600, renameio.WithTempDir(e.viewsDir()))
}

// loadViews reads the saved views, and removes whatever else is in their folder.
func (e *Engine) loadViews() error {
	if err := os.MkdirAll(e.viewsDir(), 0o700); err != nil {
		return err
	}
	files, err := os.ReadDir(e.viewsDir())
	for _, file := range files {
		path := filepath.Join(e.viewsDir(), file.Name())
		if err := e.load(path); err != nil {
			e.config.Logger.Warn("dropping a saved view, which will be learned again", "file", path, "error", err)
			_ = os.Remove(path)
		}
	}
	return err
}

func (e *Engine) load(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	body := data[:max(0, len(data)-8)]
	if !bytes.Equal(data[len(body):], e.checksum(body)) {
		return errors.New("it is damaged, or from another version or fleet")
	}
	var key viewKey
	reader := bytes.NewReader(body)
	if err := gob.NewDecoder(reader).Decode(&key); err != nil {
		return err
	}
	if key.name() != filepath.Base(path) {
		return errors.New("it was never published")
	}
	memory, reports, err := topk.Unarchive(reader)
	if err != nil {
		return err
	}
	v := e.view(key)
	v.memory, v.asked = memory, time.Now()
	for name, report := range reports {
		v.reports[name] = remembered{Report: report}
	}
	v.measure()
	return nil
}
