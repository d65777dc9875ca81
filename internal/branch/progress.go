package branch

// A data folder that goes back, or is emptied, cannot show what it has lost. So the branch also keeps each producer's
// last batch in a file outside the folder, and at a start the store owes whatever it lacks of those.
//
// The file is written after the log's sync and before the acknowledgement, so it is never ahead of the branch's own
// folder. It is not synced. One that is old, torn or missing only shows less, so no failure of it stops anything.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"syscall"

	"github.com/fernway/treetop/internal/anonymous"
	"github.com/fernway/treetop/internal/lineage"
	"github.com/fernway/treetop/internal/pki"
	"github.com/fernway/treetop/internal/roster"
	"github.com/fernway/treetop/internal/store"
)

// ProgressSuffix is added to an identity's path for Config.ProgressFile.
const ProgressSuffix = ".progress"

const (
	progressTag = "treetop-progress-v1"
	// maxProgressBytes is far more than the producers of any store take.
	maxProgressBytes = 16 << 20
)

// A progressNote is what the file says.
type progressNote struct {
	// Dir and FirstRun tell the branch's folder, or a copy of it, from one that has only been given the same identity.
	Dir      string `json:"dir"`
	FirstRun uint64 `json:"first_run"`
	// Generation is that of the accepted losses. A folder with a later one may have had these batches written off.
	Generation uint64            `json:"generation"`
	Batches    map[string]uint64 `json:"batches"`
	// History keeps the windows from before a loss.
	History lineage.Tip `json:"history"`
}

// A progressFile keeps the note up to date. Lock order: mu, then that of losses.
type progressFile struct {
	dir      string
	identity *pki.Identity
	losses   *losses
	log      *slog.Logger

	mu   sync.Mutex
	file *os.File // nil if there is none
	// found is the note that this start has heeded, until a loss is accepted. What the store still owes of it stays in the file.
	found progressNote
	// seq is the store's at the last write that succeeded.
	seq    uint64
	warned bool
}

// checkProgress has the store owe what the file has and the folder lacks. dir is absolute.
func checkProgress(path, dir string, identity *pki.Identity, l *losses, log *slog.Logger) (*progressFile, error) {
	p := &progressFile{dir: dir, identity: identity, losses: l, log: log}
	if path == "" {
		return p, nil
	}
	// A file that cannot be written is not heeded either, since nothing could ever put it right.
	file, err := openRegular(path)
	if err != nil {
		log.Warn("cannot keep the producers' numbers beside the identity, so an old data folder may show only when they call", "error", err)
		return p, nil
	}
	text, _ := io.ReadAll(io.LimitReader(file, maxProgressBytes))
	note, ok := p.parse(text)
	if ok && note.Generation >= l.accepted.Generation && (note.Dir == dir || l.store.HasRun(note.FirstRun)) {
		p.found = note
	}
	lacking, debts := map[string]uint64{}, l.store.Debts()
	for producer, batch := range p.found.Batches {
		if batch >= l.store.NextBatch(producer) && batch > debts[producer] {
			lacking[producer] = batch
		}
	}
	if len(lacking) > 0 {
		log.Warn("the data folder lacks batches that this branch has acknowledged; it is behind until their producers replay them", "last_batches", lacking, "file", path)
		if err := l.store.OweLasting(lacking, note.History); err != nil && !errors.Is(err, store.ErrDisk) {
			return nil, errors.Join(fmt.Errorf("note what %s lacks: %w", dir, err), file.Close())
		}
	}
	p.file = file
	// The note's history dates its batches. An empty or older folder leaves it until it takes one, since a better folder may come first.
	if lasting, _ := l.store.Lasting(); ok && (lasting.Seq == 0 || note.Dir == dir && p.found.isAheadOf(lasting)) {
		p.seq = lasting.Seq
	} else {
		p.write()
	}
	return p, nil
}

// isAheadOf reports whether the note has all the batches of a folder, and more.
func (n progressNote) isAheadOf(lasting store.Lasting) bool {
	return roster.Progress(n.Batches).Covers(lasting.Batches) && !roster.Progress(lasting.Batches).Covers(n.Batches)
}

// openRegular follows no link and waits for no pipe, since others may write to the identity's folder.
func openRegular(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil, errors.Join(fmt.Errorf("%s is not a regular file", path), file.Close())
	}
	return file, nil
}

// seal returns the file's first line. Its checksum is keyed by the fleet's secret and the branch's name, so a note of another fails it.
func (p *progressFile) seal(note []byte) []byte {
	sum := p.identity.Secret().ID(fmt.Appendf(nil, "\x00progress %s %s", p.identity.Name(), note))
	return fmt.Appendf(nil, "%s %016x %s\n", progressTag, sum.Hi, note)
}

// parse reads the first line. The rest is left over from longer ones.
func (p *progressFile) parse(text []byte) (note progressNote, ok bool) {
	line, _, _ := bytes.Cut(text, []byte("\n"))
	words := bytes.SplitN(line, []byte(" "), 3)
	ok = len(words) == 3 && bytes.HasPrefix(text, p.seal(words[2])) && json.Unmarshal(words[2], &note) == nil
	return note, ok
}

// renew writes the note if there have been batches. Callers that wait together share one write.
func (p *progressFile) renew() {
	needed := p.losses.store.Seq()
	p.mu.Lock()
	defer p.mu.Unlock()
	if needed > p.seq {
		p.write()
	}
}

// writeOff takes an accepted loss out of the file.
func (p *progressFile) writeOff() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.found = progressNote{}
	p.write()
}

// write needs mu. It writes in place, which as a rule needs no room on the disk.
func (p *progressFile) write() {
	if p.file == nil {
		return
	}
	// An acceptance must not come between the generation and the debts.
	p.losses.mu.RLock()
	lasting, sure := p.losses.store.Lasting()
	debts, generation := p.losses.store.Debts(), p.losses.accepted.Generation
	p.losses.mu.RUnlock()
	if !sure {
		return
	}
	note := progressNote{Dir: p.dir, FirstRun: lasting.FirstRun, Generation: max(generation, p.found.Generation), Batches: map[string]uint64{}, History: lasting.History}
	for producer, batch := range lasting.Batches {
		if producer == anonymous.Producer || !anonymous.Is(producer) { // the store forgets the names that old formats made
			note.Batches[producer] = batch
		}
	}
	for producer, batch := range p.found.Batches {
		if batch <= debts[producer] {
			note.Batches[producer] = max(note.Batches[producer], batch)
		}
	}
	text, err := json.Marshal(note)
	if err == nil {
		_, err = p.file.WriteAt(p.seal(text), 0)
	}
	if err == nil {
		p.seq = lasting.Seq
	} else if !p.warned {
		p.log.Warn("could not write the producers' numbers beside the identity", "error", err)
	}
	p.warned = err != nil
}

func (p *progressFile) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.file != nil {
		_ = p.file.Close() // nothing rests on it
		p.file = nil
	}
}
