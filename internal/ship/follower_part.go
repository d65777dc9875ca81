package ship

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

const (
	// tailBytes is more than a web client can choose of a line, so it holds a time that the cache wrote.
	tailBytes = 32 << 10
	// quietFor is how long a file must not have grown before a guess that it is finished is acted on.
	quietFor = time.Minute
	// A follower keeps this many closed files open, in case of a second writer, and the marks of
	// this many that it has let go.
	keptOpen, keptMarks = 4, 16
	// keptHeads is how many older files it still knows by their first request.
	keptHeads = 400
)

// A fileMark is how far the follower has got in one file.
type fileMark struct {
	identity
	version // as last seen
	// Offset is where the unread text starts. Tail is the XXH3 of the TailBytes before it. While
	// Offset is 0, they are the file's first bytes on disk instead.
	Offset    int64  `json:"offset"`
	Tail      uint64 `json:"tail,omitzero"`
	TailBytes int64  `json:"tail_bytes,omitzero"`
	// Unfinished is how many bytes with no newline followed Offset at the last reading.
	Unfinished int `json:"unfinished,omitzero"`
	// Live means that no later file has had the live name.
	Live bool `json:"live,omitzero"`
	// Closed means that it was read to its end after its writer had closed it.
	Closed bool `json:"closed,omitzero"`
	// Done means that the follower has let go of the file, and keeps the mark only to know its copies.
	// The identity is zero if the file was lost or truncated.
	Done bool `json:"done,omitzero"`
	// Fed means that it has had new lines of its own, so the cache has turned to it.
	Fed bool `json:"fed,omitzero"`
	contents
}

// A logPart is one file of a followed log. file is nil once the mark is Done.
type logPart struct {
	fileMark
	*file
	watch int32
	grew  time.Time
	// written means that it has grown since the watcher last saw a writer close it.
	written bool
	// drained is the version at which the file had no more lines.
	drained version
	// cutShort means that it is compressed and ends early, and is given time to grow before that is a gap.
	cutShort bool
	// begins is the Unix time of its first request, if that was needed before the file was placed.
	begins int64
}

// fits reports whether a file has the bytes that the mark ends with.
func (m fileMark) fits(f *file) (bool, error) {
	if m.Offset == 0 {
		opening, err := readUpTo(f.disk, 0, m.TailBytes)
		return m.ends(opening), err
	}
	tail, err := f.decodable(m.Offset-m.TailBytes, m.TailBytes)
	return m.ends(tail), err
}

// ends reports whether text starts with the mark's tail.
func (m fileMark) ends(text []byte) bool {
	return m.TailBytes == 0 || int64(len(text)) >= m.TailBytes && xxh3.Hash(text[:m.TailBytes]) == m.Tail
}

// moveTo sets the offset at which some text ends.
func (m *fileMark) moveTo(offset int64, text []byte) {
	tail := text[max(0, len(text)-tailBytes):]
	m.Offset, m.Tail, m.TailBytes = offset, xxh3.Hash(tail), int64(len(tail))
}

// measure notices a file that has shrunk, or was written and is still empty.
func (f *follower) measure(p *logPart) error {
	before := p.now.Size
	if err := p.refresh(); err != nil {
		return err
	}
	if p.now.Size < p.Size || p.now.Size == 0 && p.now.Modified != p.Modified {
		f.rewritten(p)
	}
	if p.file == nil {
		return nil
	} else if p.now.Size != p.Size {
		p.grew, p.written = time.Now(), p.written || p.watch >= 0 && p.now.Size != before
	}
	p.version = p.now.version
	if p.TailBytes > 0 || p.Size == 0 {
		return nil
	}
	opening, err := readUpTo(p.disk, 0, min(p.Size, tailBytes))
	if err == nil {
		p.moveTo(0, opening)
		err = p.sync()
	}
	return err
}

// rewritten deals with a file that no longer has what it had. That loses nothing only if it was closed.
func (f *follower) rewritten(p *logPart) {
	if p.Closed {
		text, _ := p.text(0, chunkBytes)
		f.release(p)
		if f.HadLive && f.areUnread(text) {
			p.version = p.drained // so that the next search takes it up
		}
		return
	}
	f.report("the log was truncated or rewritten, as by copytruncate")
	was := p.fileMark
	was.Done, was.Live, was.identity = true, false, identity{}
	f.parts = slices.Insert(f.parts, slices.Index(f.parts, p), &logPart{fileMark: was})
	p.fileMark = fileMark{identity: p.identity, version: p.now.version, Live: p.Live, contents: contents{Origin: byReplacing}}
	p.stream, p.drained = nil, version{}
	if live, err := statPath(f.path); err != nil || live.identity != p.identity {
		p.Live, p.Origin = false, afterGap
	}
}

func (f *follower) release(p *logPart) {
	f.watcher.forgetFile(p.watch)
	p.disk.Close()
	p.version, p.file, p.Done = p.now.version, nil, true
}

// isClosed reports whether the cache has stopped writing to a file. Where the kernel will not say,
// it has if it was seen to close the file, or has turned to a later one. A writer that was seen to
// write and not to close gets one more rotation. It may be on another machine, and never be seen to.
func (f *follower) isClosed(p *logPart, later []*logPart) bool {
	turns := len(slices.DeleteFunc(slices.Clone(later), func(q *logPart) bool { return !q.Fed }))
	// A cache may open a dated file anew for each line, so the newest stands for the live one.
	if p.Live || !f.HadLive && !p.encoded && turns == 0 {
		return false
	} else if p.Closed && p.drained == p.now.version {
		return true
	} else if has, known := f.hasWriter(p.file); known {
		return !has
	}
	return p.Closed || p.encoded && f.HadLive || f.watcher.closed[p.watch] || turns > 1 || turns > 0 && !p.written
}

// readPart returns the next lines of a file, and whether it may have more already.
func (f *follower) readPart(p *logPart, later []*logPart) (lines []byte, more bool, _ error) {
	closed := f.isClosed(p, later) // first, so that the size is final
	if err := f.measure(p); err != nil || p.file == nil || p.drained == p.version && closed == p.Closed {
		return nil, false, err
	}
	known := min(p.TailBytes, p.Offset)
	text, err := p.text(p.Offset-known, known+chunkBytes)
	broken, isBroken := errors.AsType[undecodable](err)
	fits := p.ends(text)
	if isBroken {
		err = nil
	}
	if err == nil && p.Offset == 0 {
		fits, err = p.fits(p.file)
	}
	if err != nil {
		return nil, false, err
	} else if !fits {
		f.rewritten(p)
		return nil, true, nil
	}

	body, from := text[known:], p.Offset
	more = len(body) == chunkBytes
	lines = accesslog.WithoutOpenPieces(body[:bytes.LastIndexByte(body, '\n')+1])
	if p.Origin == unbidden && f.hasGrownSinceRelease(p) {
		f.report("a log file was written long after its rotation")
	} else if p.Origin == unbidden {
		if !f.areUnread(lines) {
			f.release(p)
			return nil, false, nil
		}
		f.report("a file that never had the live name has lines that the log never showed")
	}
	// What is left of a half-shredded file cannot be told from new lines.
	if p.Origin == afterGap && !p.Live && f.HadLive && startsBadly(f.scout, body) {
		f.report(filepath.Base(p.disk.Name()) + " does not start as a log does")
		f.release(p)
		return nil, false, nil
	}
	switch {
	case more && len(lines) == 0 && bytes.IndexByte(body, 0) >= 0:
		lines = body[:bytes.LastIndexByte(body, 0)+1] // the hole that a truncation leaves if the writer does not append
	case more && len(lines) == 0:
		f.report("the log has a line of over 4 MiB")
		p.moveTo(p.Offset+chunkBytes, text)
		return nil, true, p.sync()
	case !more && !isBroken && len(lines) < len(body) && (closed || f.once && f.endsWhole(p, text)):
		// A cache ends each line, though an editor of a first run's file may not. A bad line is a gap anyway.
		if !f.once && f.CaughtUp != 0 && !startsBadly(f.scout, body[len(lines):]) {
			f.report(leftUnfinished)
		}
		lines = body
	}
	if len(lines) > 0 {
		// Zeros at an old file's start are what copytruncate leaves of lines that are in the file before.
		mayStartBlank := p.Origin == atFirstRun && len(bytes.TrimLeft(text[:known], "\x00")) == 0
		if p.Origin != "" {
			if moved, err := f.place(p, lines); moved || err != nil {
				return nil, err == nil, err
			}
		}
		// Lines that a power cut could still take from the log must not be in the outbox.
		if err := p.sync(); err != nil {
			return nil, false, err
		}
		p.moveTo(p.Offset+int64(len(lines)), text[:known+int64(len(lines))])
		if mayStartBlank {
			lines = bytes.TrimLeft(lines, "\x00")
		}
		wasFed := p.Fed
		lines = f.newLines(p, text[:known], lines)
		if p.Fed != wasFed {
			return lines, true, nil // the older files are closed now
		}
	}
	if !more {
		p.Unfinished = int(from + int64(len(body)) - p.Offset)
		f.reachEnd(p, closed, broken.error)
	}
	return lines, more, nil
}

// newLines returns those of some lines that have not been counted. They follow the text before.
func (f *follower) newLines(p *logPart, before, lines []byte) []byte {
	last := lastTime(f.scout, lines)
	if now := time.Now().Unix(); p.First <= now && last > now+disorder {
		last = lastTimeBy(f.scout, lines, now+disorder) // or the next file would seem to start within this one
	}
	p.Last = max(p.Last, last)
	if n := len(lines); n > 0 {
		p.Foot = xxh3.Hash(lines[bytes.LastIndexByte(lines[:n-1], '\n')+1:])
	}
	seenCut := beginsAnew(f.scout, before, lines, p.Unfinished)
	if seenCut {
		f.report(leftUnfinished)
	}
	p.Unfinished = 0
	if n := len(before); n > 0 && before[n-1] != '\n' && before[n-1] != 0 {
		var rest []byte
		rest, lines, _ = bytes.Cut(lines, []byte{'\n'})
		if len(bytes.TrimSpace(rest)) > 0 {
			f.report("a line was read before its end had been written")
		}
	}
	if old := p.SkipTo - (p.Offset - int64(len(lines))); old > 0 && len(lines) > 0 {
		_, lines, _ = bytes.Cut(lines[min(old, int64(len(lines)))-1:], []byte{'\n'})
		f.report(repeatsLines)
	}
	if p.Skip != 0 {
		later := linesAfter(f.scout, lines, p.Skip)
		if len(later) < len(lines) && p.Skip != skipAll {
			f.report(repeatsLines) // the gap lasts as long as the guess does
		}
		lines = later
	}
	if len(lines) > 0 {
		p.Skip, p.Fed = 0, true
		if f.Astray && (p.Live || !f.HadLive) {
			f.Astray = false
			f.report(wasAstray)
		}
	}
	if !seenCut && time.Since(f.passed) > closeLooks {
		f.cuts = pageCuts(before, lines, p.Offset)
	}
	return lines
}

// reachEnd notes that a file has no more lines for now. broken says why its text ends early.
func (f *follower) reachEnd(p *logPart, closed bool, broken error) {
	// A compressed file that is being written ends early too.
	p.cutShort = !f.once && (p.Live || time.Since(time.Unix(0, p.Modified)).Abs() < quietFor) && errors.Is(broken, io.ErrUnexpectedEOF)
	if p.cutShort || p.isBehind() {
		return
	} else if broken != nil {
		f.report(fmt.Sprintf("%s cannot be read to its end: %v", filepath.Base(p.disk.Name()), broken))
	}
	p.drained, p.Closed = p.version, closed
	if closed {
		p.stream, p.ahead = nil, nil // each takes megabytes
	}
	if p.Skip > time.Now().Unix() { // it would hide lines that are yet to be written
		p.Skip = 0
	}
}

// endsWhole reports whether a last line with no newline is finished: nobody is known to be
// writing it, and it says as much as the line before.
func (f *follower) endsWhole(p *logPart, text []byte) bool {
	var kind accesslog.Kind
	var unknown, unknownBefore int
	for r := range f.scout.Records(text) {
		kind = r.Kind
		if r.Status >= 400 { // such a line needs no more than its status, so it shows nothing of its end
			kind = accesslog.NoTraffic
		}
		if kind == accesslog.Traffic {
			unknown, unknownBefore = len(r.Silent), unknown
		}
	}
	if has, _ := f.hasWriter(p.file); has {
		return false
	}
	whole := kind == accesslog.Traffic && unknown <= unknownBefore || time.Since(time.Unix(0, p.Modified)) >= quietFor
	if !whole {
		f.logger.Warn("the last line is unfinished, and is left until it has its newline", "file", p.disk.Name())
	}
	return whole
}

// tidy lets go of the closed files that can get no more lines, and forgets the oldest marks.
func (f *follower) tidy() {
	var open, done int
	for i, p := range slices.Backward(slices.Clone(f.parts)) {
		if p.file != nil && p.Closed && p.refresh() == nil && p.now.version == p.drained {
			var isCertain bool
			if p.now.deleted {
				_, isCertain = f.hasWriter(p.file)
			}
			open++
			if p.encoded || open > keptOpen || p.now.deleted && (isCertain || time.Since(p.grew) >= quietFor) {
				open--
				if p.now.deleted && !isCertain {
					f.watcher.watchFile(p.file, unix.IN_MODIFY)
					p.watch = -1 // the kernel ends the watch when the file's last holder closes it
				}
				f.release(p)
			}
		}
		if !p.Done || f.Search != "" {
			continue
		}
		if p.Head == 0 && p.identity == (identity{}) {
			f.parts = slices.Delete(f.parts, i, i+1)
			continue
		}
		done++
		if done > keptMarks {
			f.ForgottenHeads = append(slices.Clone(f.ForgottenHeads[max(0, len(f.ForgottenHeads)+1-keptHeads):]), uint32(p.Head))
			f.parts, f.Forgotten = slices.Delete(f.parts, i, i+1), max(f.Forgotten, min(p.Modified, time.Now().UnixNano()))
		}
	}
}
