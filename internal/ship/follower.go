package ship

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/spool"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// A follower reads a log that somebody else writes and rotates. It has one rule:
//
//	The log is continuous while the follower holds every file that has had the live name, from its
//	first byte until its writer has closed it, and each still has the last bytes read from it.
//
// A running follower holds files by descriptor, so no renaming, compressing or deleting breaks the
// rule. A stopped one holds them by inode, so it must find the same file under the live name. A file
// that was empty has no bytes to show, so it must be untouched, or begin at the time of the last look.
//
// Anything else is a gap. Only then, and on the first run, does the follower count files that it finds
// under rotated names, less what it has counted (follower_place.go). No guess there can hide the gap.
type follower struct {
	followed
	// path is the live name. Once a spool has taken over, it is that of the log's last file, or "" if that is gone.
	path string
	// parts are oldest first.
	parts   []*logPart
	watcher *watcher
	scout   *accesslog.Parser // reads the times of lines
	logger  *slog.Logger
	once    bool
	gaps    []gap
	// cuts are the pageCuts of the lines that readPart has just returned.
	cuts []int
	// looked is when the last look began, and reported when the last gap was found.
	looked, reported time.Time
	// passed is when every file had last been read to its end.
	searched, passed time.Time
	checked          daemonCheck
	lastDrop         func(log string) time.Time
	// absent means that the last look found no file under the live name.
	absent bool
	// told has what the branch last said, if it has been reached.
	told *atomic.Pointer[client.Namesakes]
	// hasWriter is a field so that a test can be a shipper that may take no lease.
	hasWriter func(*file) (has, known bool)
}

// followed is what the outbox keeps of a follower.
type followed struct {
	names
	Rules accesslog.Rules `json:"rules"`
	Marks []fileMark      `json:"marks"`
	// CaughtUp is a Unix time by which every line had been read or was in a gap, or 0.
	CaughtUp int64 `json:"caught_up,omitzero"`
	// Looked is when the last look began, in Unix milliseconds.
	Looked int64 `json:"looked,omitzero"`
	// Boot names the start of the machine on which the follower runs. It is "" after an orderly stop.
	Boot string `json:"boot,omitzero"`
	// Search is the origin of the rotated files that have yet to be listed, or "".
	Search origin `json:"search,omitzero"`
	// Forgotten is the newest Modified of the files whose marks were dropped. No file as old is read.
	Forgotten int64 `json:"forgotten,omitzero"`
	// ForgottenHeads has the low half of the Head of the last keptHeads of them. It is never changed in place.
	ForgottenHeads []uint32 `json:"forgotten_heads,omitzero"`
	// Neighbours are the suffixes that have been seen to name other logs (claim.go).
	Neighbours []string `json:"neighbours,omitzero"`
	// HadLive means that there has been a live file. Until then the cache may write to dated names.
	HadLive bool `json:"had_live,omitzero"`
	// Daemons identifies Squid's log daemons at the last check, if there was one (follower_daemons.go).
	Daemons *string `json:"daemons,omitzero"`
	// Killed is the Unix time of the last death of a buffering worker that has been dealt with (follower_buffered.go).
	Killed int64 `json:"killed,omitzero"`
	// Buffers is what CarryBuffers last returned.
	Buffers string `json:"buffers,omitzero"`
	// Astray means that the cache may be writing to a file that the follower has lost.
	Astray bool `json:"astray,omitzero"`
	// AfterImport means that one of the log's files was imported (imported.go).
	AfterImport bool `json:"after_import,omitzero"`
	// ImportEnd is the end of the imports that the branch had when the first file was placed, or nil.
	ImportEnd *int64 `json:"import_end,omitzero"`
	// ImportBytes is how much they had counted of all their files. A branch that later has less has lost some.
	ImportBytes int64 `json:"import_bytes,omitzero"`
	// MayRepeatImport means that some other file was read whole, and may have imported lines.
	MayRepeatImport bool `json:"may_repeat_import,omitzero"`
}

const (
	// Where no watcher reports a new live file, looks this close together have missed no other.
	closeLooks = 2 * time.Second
	// searchEvery is how often a continuous log's rotated names are checked for lines that are no copies.
	searchEvery = 10 * time.Second
	// astrayEvery is how often a gap is reported again while the follower is astray.
	astrayEvery = time.Minute
	// caughtUpEvery is how often an idle follower's CaughtUp moves, which costs a commit.
	caughtUpEvery = time.Minute
)

// newFollower goes on from what is known, which is nil on the first run.
func newFollower(config Config, known *followed, fromEnd bool) (*follower, error) {
	log, err := filepath.Abs(config.Log)
	if err != nil {
		return nil, err
	}
	at, path := followed{Search: atFirstRun}, log
	if known != nil {
		at = *known
		// The spool has every line of a live file that follows the moved one.
		if moved, err := statPath(log + spool.MovedSuffix); err == nil && at.endsWith(moved) {
			path = log + spool.MovedSuffix
		}
	}
	at.names, at.Rules = names{log, config.Rotated}, config.Rules
	f, err := startFollower(config, at, path)
	if err != nil {
		return nil, err
	}
	if known != nil {
		err = f.resume()
	} else {
		err = f.begin(fromEnd)
	}
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

// endsWith reports whether the file of a move is the live one of the last look, or has had the live name since.
func (at followed) endsWith(moved stat) bool {
	renamedSince := moved.changed >= time.UnixMilli(at.Looked).Add(-closeLooks).UnixNano()
	return slices.ContainsFunc(at.Marks, func(m fileMark) bool {
		return m.Live && (m.is(moved.identity) || renamedSince && m.Modified <= moved.Modified)
	})
}

// newMovedFollower finishes a log whose last file was renamed when a spool took over.
func newMovedFollower(config Config, known *followed) (*follower, error) {
	config.Once = true // no more will be written
	f, err := startFollower(config, *known, known.Log+spool.MovedSuffix)
	if err != nil {
		return nil, err
	}
	moved, err := statPath(f.path)
	isLater := func(m fileMark) bool { return m.Live && !m.is(moved.identity) && m.Modified > moved.Modified }
	if errors.Is(err, fs.ErrNotExist) || err == nil && slices.ContainsFunc(f.Marks, isLater) { // it is an earlier move's
		f.report("the log that the spool took over from was not left as " + filepath.Base(f.path))
		f.Search, f.HadLive, f.path = "", true, ""
	} else if err := f.resume(); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func startFollower(config Config, at followed, path string) (*follower, error) {
	scout, err := accesslog.NewParser(at.Rules)
	if err != nil {
		return nil, err
	}
	scout.Excerpts = true
	if config.NginxFormats != nil {
		scout.NginxFormats = config.NginxFormats(at.Log)
	}
	f := &follower{followed: at, path: path, scout: scout, lastDrop: config.LastDrop, logger: config.Logger, once: config.Once, looked: time.Now(), hasWriter: (*file).hasWriter}
	boot := uptime.Now().Boot
	if f.Boot != "" && f.Boot != boot {
		f.report("the machine went down under the shipper, which may have taken the log's last lines")
	}
	f.Boot = boot
	f.watcher, err = newWatcher(path, at.names)
	if unlessAbsent(err) != nil {
		config.Logger.Warn("cannot watch the log's folder, so a rotation while the shipper is paused will be a gap", "error", err)
	}
	return f, nil
}

func (f *follower) close() {
	for _, p := range f.parts {
		if p.file != nil {
			p.disk.Close()
		}
	}
	f.watcher.close()
}

func (f *follower) position() *followed {
	at := f.followed
	at.Marks, at.Looked = make([]fileMark, len(f.parts)), f.looked.UnixMilli()
	for i, p := range f.parts {
		at.Marks[i] = p.fileMark
	}
	return &at
}

// live returns the part that last had the live name, or nil.
func (f *follower) live() *logPart {
	if i := slices.IndexFunc(f.parts, func(p *logPart) bool { return p.Live }); i >= 0 {
		return f.parts[i]
	}
	return nil
}

// report notes a gap, after which the rotated files may have lines that were not counted.
func (f *follower) report(reason string) {
	if !slices.ContainsFunc(f.gaps, func(g gap) bool { return g.reason == reason }) {
		f.gaps = append(f.gaps, gap{timeOf(f.CaughtUp), reason})
	}
	f.Search, f.reported = cmp.Or(f.Search, afterGap), time.Now()
	for _, p := range f.parts {
		if p.Origin == unbidden {
			p.Origin = afterGap
		}
	}
}

// begin takes up a log for the first time.
func (f *follower) begin(fromEnd bool) error {
	if live, err := openFile(f.path); err == nil {
		f.makeLive(f.hold(live, unplaced(atFirstRun)))
	} else if unlessAbsent(err) != nil {
		return err
	}
	err := f.search()
	if len(f.parts) == 0 {
		return cmp.Or(err, fmt.Errorf("there is no file %s", f.path))
	} else if !fromEnd {
		return nil // the first reading searches again
	}
	f.Search, f.Forgotten = "", time.Now().UnixNano()
	for _, p := range f.parts {
		if err := f.skipToEnd(p); err != nil {
			return err
		}
	}
	return nil
}

// resume finds the files that a stopped follower held, and applies the rule to its absence.
func (f *follower) resume() error {
	current, err := openFile(f.path)
	if unlessAbsent(err) != nil {
		return err
	}
	nearby := f.nearby()
	for _, m := range f.Marks {
		if err := f.find(m, nearby); err != nil {
			if current != nil {
				current.disk.Close()
			}
			return err
		}
	}
	if current == nil {
		known := len(f.parts)
		f.Search = cmp.Or(f.Search, afterGap)
		if f.Search == afterGap && (f.search() != nil || len(f.parts) > known) {
			f.report(rotatedUnseen)
		}
	} else if live := f.live(); live != nil && live.identity == current.now.identity {
		current.disk.Close()
	} else {
		f.report(rotatedUnseen)
		f.makeLive(f.hold(current, unplaced(afterGap)))
	}
	return nil
}

const rotatedUnseen = "the log was rotated while the shipper was not watching"

// find opens the file of a mark, under whatever name it has now.
func (f *follower) find(m fileMark, nearby []listed) error {
	if i := slices.IndexFunc(nearby, func(l listed) bool { return m.is(l.identity) }); i >= 0 && !m.Done {
		found, err := openFile(nearby[i].path)
		if errors.Is(err, fs.ErrPermission) {
			return f.find(m, nil)
		} else if err != nil {
			return err
		}
		// With no time of birth, only the contents show that the inode has not gone to another file.
		same, err := m.Born != 0, error(nil)
		if !same {
			same, err = m.fits(found)
			same = same && (m.TailBytes > 0 || found.now.version == m.version || nearby[i].path == f.path)
		}
		if !m.is(found.now.identity) {
			err = errRotating
		}
		if same && err == nil {
			if m.TailBytes == 0 && found.now.version != m.version && !f.beganAtOnce(found) {
				f.report("the log was empty when the shipper stopped, so it cannot show that it was not emptied since")
			}
			f.hold(found, m)
			return nil
		}
		found.disk.Close()
		if err != nil {
			return err
		}
	}
	if !m.Done && !m.Closed {
		f.report("a log file went while the shipper was stopped, and may have had more lines")
		f.Astray = true
	}
	if !m.Done {
		m.Done, m.Live, m.identity = true, false, identity{}
	}
	f.parts = append(f.parts, &logPart{fileMark: m})
	return nil
}

// beganAtOnce reports whether a file that was empty at the last look got its first line so soon
// after that a running follower would have seen no more of it.
func (f *follower) beganAtOnce(grown *file) bool {
	opening, _ := grown.text(0, tailBytes)
	_, first := firstRequest(f.scout, opening)
	wait := time.Unix(first, 0).Sub(time.UnixMilli(f.Looked))
	return -closeLooks < wait && wait <= 3*lookEvery
}

// hold makes an open file the newest part, unless it is a part already.
func (f *follower) hold(opened *file, m fileMark) *logPart {
	for _, p := range f.parts {
		if p.file == nil || p.identity != opened.now.identity {
			continue
		} else if fits, _ := p.fits(opened); fits || !p.Closed {
			opened.disk.Close()
			return p
		}
		f.release(p) // a ring of files has come round
	}
	m.identity, m.version = opened.now.identity, opened.now.version
	p := &logPart{fileMark: m, file: opened, watch: f.watcher.watchFile(opened, unix.IN_CLOSE_WRITE), grew: time.Now()}
	f.parts = append(f.parts, p)
	return p
}

func (f *follower) makeLive(p *logPart) {
	if was := f.live(); was != nil {
		was.Live = false
	}
	p.Live, p.Closed, f.HadLive = true, false, true
	if p.Origin == unbidden {
		p.Origin = byRenaming
	}
}

// look opens every file that has taken the live name since the last look, and notices a file that has shrunk.
func (f *follower) look() error {
	began, w := time.Now(), f.watcher
	arrived, current, err := f.openArrivals()
	if err != nil {
		return err
	}
	if w.missed {
		f.report("a log file came and went before the shipper could open it")
	}
	if w.strayed {
		f.report(wasAstray)
	}
	w.arrived, w.missed, w.strayed = nil, false, false
	for _, opened := range arrived {
		f.makeLive(f.hold(opened, unplaced(f.originOfArrival())))
	}
	if current != nil {
		known := len(f.parts)
		f.makeLive(f.hold(current, unplaced(f.originOfArrival())))
		if len(f.parts) > known { // the watcher did not report it
			f.Search = cmp.Or(f.Search, afterGap)
			if time.Since(f.looked) > closeLooks {
				f.report(rotatedUnseen)
			}
		}
	}
	for _, p := range slices.Clone(f.parts) {
		if p.file != nil && !p.Closed {
			err = cmp.Or(err, f.measure(p))
		}
	}
	if live := f.live(); live != nil && !f.absent && w.closed[live.watch] {
		live.written = false
		delete(w.closed, live.watch) // the next writer opens the same file
	}
	f.looked = began
	return err
}

func (f *follower) originOfArrival() origin {
	if was := f.live(); was != nil && was.refresh() == nil && was.now.deleted {
		return byReplacing
	}
	return byRenaming
}

// openArrivals opens the watcher's arrivals, and the file under the live name unless that is the
// live part, at a moment when none of them is being renamed.
func (f *follower) openArrivals() (arrived []*file, current *file, _ error) {
	w := f.watcher
	w.drain()
	for range 100 {
		var failure error
		for _, a := range w.arrived {
			if opened, err := openFile(a.path); err == nil {
				arrived = append(arrived, opened)
			} else {
				failure = cmp.Or(failure, unlessAbsent(err))
			}
		}
		s, err := statPath(f.path)
		if live := f.live(); err == nil && (live == nil || live.identity != s.identity || len(w.arrived) > 0) {
			current, err = openFile(f.path)
		}
		f.absent, failure = err != nil, cmp.Or(failure, unlessAbsent(err))
		if len(w.arrived) == 0 && current == nil {
			return nil, nil, failure
		}
		w.settle()
		changed := w.drain()
		if !changed && failure == nil {
			w.missed = w.missed || slices.ContainsFunc(w.arrived, func(a arrival) bool { return a.path == "" })
			return arrived, current, nil
		}
		for _, opened := range append(arrived, current) {
			if opened != nil {
				opened.disk.Close()
			}
		}
		arrived, current = nil, nil
		if !changed {
			return nil, nil, failure
		}
	}
	return nil, nil, errRotating
}

// search opens the rotated files that no mark accounts for, and puts those that are due before
// the live one. They stay due until it has opened them all.
func (f *follower) search() error {
	if f.path == "" { // nothing shows which files have only lines from before the spool
		f.Search = ""
		return nil
	}
	f.Forgotten = min(f.Forgotten, time.Now().UnixNano()) // a clock that was ahead must hide no new file
	files, failures := f.rotated()
	live := f.live()
	for _, l := range files {
		known := slices.ContainsFunc(f.parts, func(p *logPart) bool { return p.is(l.identity) && (!p.Done || p.version == l.version) })
		inSpool := f.path != f.Log && live != nil && l.Modified > live.Modified
		if known || inSpool || f.Forgotten != 0 && l.Modified <= f.Forgotten || f.isOfNeighbour(l.path) {
			continue
		}
		opened, err := openFile(l.path)
		if err == nil && opened.now.identity == l.identity && !isBeingMade(opened, files) {
			f.hold(opened, unplaced(cmp.Or(f.Search, unbidden)))
		} else if err == nil {
			opened.disk.Close()
			if opened.now.identity != l.identity {
				err = errRotating
			}
		}
		failures = errors.Join(failures, err)
	}
	f.searched = time.Now()
	if live != nil && f.Search != "" {
		f.parts = append(slices.DeleteFunc(f.parts, func(p *logPart) bool { return p == live }), live)
	}
	if failures == nil {
		f.Search = ""
	}
	return failures
}

// read returns the next lines, oldest file first. It may return some together with an error, since
// a file that cannot be read must not hold up the others.
func (f *follower) read() (c chunk, failures error) {
	began := time.Now()
	failures = f.look()
	if !f.HadLive {
		f.Search = cmp.Or(f.Search, afterGap)
		// Dated files go oldest first, so none has come and gone unless the last one read has gone.
		wentUnread := func(p *logPart) bool { return p.file != nil && !p.Closed && p.now.deleted }
		if time.Since(f.searched) >= searchEvery && slices.ContainsFunc(f.parts, wentUnread) {
			f.report(rotatedUnseen)
		}
	}
	if f.Search != "" {
		failures = errors.Join(failures, f.search())
	} else if time.Since(f.searched) >= searchEvery {
		_ = f.search()      // a continuous log needs none of those files
		failures = f.look() // one of them may have been live since the last look
	}
	parts, gaps := slices.Clone(f.parts), len(f.gaps)
	for i, p := range parts {
		if p.file == nil {
			continue
		}
		lines, more, err := f.readPart(p, parts[i+1:])
		if len(c.lines) == 0 {
			c.lines = lines
		} else if len(lines) > 0 {
			c.lines = slices.Concat(c.lines, []byte{'\n'}, lines) // a closed file need not end in a newline
		}
		if len(lines) > 0 {
			c.sources = append(c.sources, source{p.identity, p.Offset - int64(len(lines)), len(c.lines) - len(lines), len(c.lines)})
		}
		for _, rest := range f.cuts {
			c.cuts = append(c.cuts, len(c.lines)-rest)
		}
		f.cuts = nil
		failures, c.more = errors.Join(failures, err), more || len(c.lines) >= chunkBytes || len(f.gaps) > gaps
		if c.more {
			break
		}
	}
	if c.more {
		failures = nil // the end of the pass meets them again
	} else {
		var awaited error
		c.copied, awaited = f.reached(began)
		c.stalled = cmp.Or(f.finishPass(c.copied, failures == nil && awaited == nil), awaited)
	}
	c.gaps, f.gaps = f.gaps, nil
	return c, failures
}

// reached returns the time by which a pass has had every line of the files, or why none is known.
func (f *follower) reached(began time.Time) (time.Time, error) {
	least := began
	for i, p := range f.parts {
		switch isWritten := p.Live || !f.HadLive && i == len(f.parts)-1; {
		case p.file == nil:
		case p.cutShort && !isWritten:
			return began, fmt.Errorf("%s ends early, and may still be growing", p.disk.Name())
		case !p.isBehind():
			p.current = began
		case p.current.Before(least):
			least = p.current
		}
	}
	return least, nil
}

// finishPass follows a reading of every file to its end. It says why new lines may not be coming.
func (f *follower) finishPass(began time.Time, whole bool) (stalled error) {
	f.tidy()
	f.passed = time.Now()
	switch {
	case f.Astray:
		if time.Since(f.reported) >= astrayEvery {
			f.report(wasAstray)
		}
		return errors.New(wasAstray + ": have it open its log again")
	case whole && began.Sub(timeOf(f.CaughtUp)).Abs() >= caughtUpEvery:
		f.CaughtUp = began.Unix()
	}
	if f.absent && f.HadLive {
		return fmt.Errorf("%s is gone: have the cache open its log again, or give the new path", f.path)
	} else if f.path != f.Log {
		return fmt.Errorf("a spool has taken over from %s: ship that instead", f.Log)
	}
	return nil
}

const wasAstray = "the cache may be writing to a log file that was deleted or moved away"
