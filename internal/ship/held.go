package ship

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unicode/utf8"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// Lines that wait for their layout stay in the log, since they have visitors' addresses and cannot
// be cleaned before they are understood. The outbox notes only where they are. Rotation may rename,
// copy or compress a file meanwhile, so a checksum finds them again.

const (
	// heldFile is where earlier releases copied the lines. Those still count, and the file is then deleted.
	heldFile = "waiting.log"
	// With mostSpans, the reader notes no more lines until the first have counted.
	mostSpans = 256
	heldGone  = "a file was deleted or changed, and had lines that waited for their layout to be declared"
)

// A span is some whole lines of one file.
type span struct {
	identity
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
	Sum    uint32 `json:"sum"` // their CRC-32
	// IsCopy means that the file is heldFile.
	IsCopy bool `json:"is_copy,omitzero"`
	// Folder is where the file was last seen. Rotation may move it away from the log's.
	Folder string `json:"folder,omitzero"`
}

// A spanFile is an open file that had a span when it was opened.
type spanFile struct {
	*file
	// opening is the span's first bytes.
	opening []byte
}

// stillHas reports whether the file has not been emptied and filled again, as a log is after it was copied.
func (f *spanFile) stillHas(s span) bool {
	if f.encoded {
		return true
	}
	text, _ := readUpTo(f.disk, s.Offset, int64(len(f.opening))) // checkHeld meets any failure
	return bytes.Equal(text, f.opening)
}

// heldLines are the lines that wait. From and To say which bytes of the Spans, put end to end, have yet to be counted.
type heldLines struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
	// Spans is never changed in place. In an earlier release's state it is nil, and Sum is that of heldFile up to To.
	Spans *[]span `json:"spans,omitzero"`
	Sum   uint32  `json:"sum,omitzero"`
}

func (h heldLines) isEmpty() bool { return h.From == h.To }

func (h heldLines) spans() []span {
	switch {
	case h.isEmpty():
		return nil
	case h.Spans == nil:
		return []span{{Length: h.To, Sum: h.Sum, IsCopy: true}}
	}
	return *h.Spans
}

// startsInCopy reports whether the next lines to count are in heldFile.
func (h heldLines) startsInCopy() bool {
	spans := h.spans()
	return len(spans) > 0 && spans[0].IsCopy && h.From < spans[0].Length
}

// add appends some lines, which are at an offset in a file.
func (h *heldLines) add(id identity, offset int64, lines []byte) {
	if len(lines) == 0 {
		return
	}
	spans := slices.Clone(h.spans())
	if n := len(spans); n == 0 || spans[n-1].identity != id || spans[n-1].Offset+spans[n-1].Length != offset {
		spans = append(spans, span{identity: id, Offset: offset})
	}
	last := &spans[len(spans)-1]
	last.Length, last.Sum = last.Length+int64(len(lines)), crc32.Update(last.Sum, crc32.IEEETable, lines)
	*h = heldLines{From: h.From, To: h.To + int64(len(lines)), Spans: &spans}
}

// keep drops the spans that have been counted, and those that fail a test.
func (h *heldLines) keep(test func(int, span) bool) {
	var spans []span
	var kept heldLines
	start := int64(0)
	for i, s := range h.spans() {
		if start+s.Length > h.From && test(i, s) {
			spans, kept.From, kept.To = append(spans, s), kept.From+max(0, h.From-start), kept.To+s.Length
			kept.Spans = &spans
		}
		start += s.Length
	}
	*h = kept
}

// A source says where a part of a chunk's lines is: those from start to end are at an offset in a file.
type source struct {
	identity
	offset     int64
	start, end int
}

// hold notes a chunk's lines after the held ones. Its gaps do not wait.
func (r *reader) hold(c chunk) {
	if len(c.sources) == 0 {
		return // they are held already, or their sender has them
	}
	gaps := c.gaps
	for _, s := range c.sources {
		start := s.start
		for _, cut := range c.cuts {
			if start < cut && cut <= s.end {
				r.at.Held.add(s.identity, s.offset+int64(start-s.start), c.lines[start:start+bytes.LastIndexByte(c.lines[start:cut], '\n')+1])
				gaps, start = append(slices.Clip(gaps), gap{timeOf(r.at.LastLine), accesslog.ErrCut.Error()}), cut
			}
		}
		r.at.Held.add(s.identity, s.offset+int64(start-s.start), c.lines[start:s.end])
	}
	r.noteFolders()
	r.cut(chunk{gaps: gaps, more: c.more})
}

// noteFolders notes where the held lines' open files are now.
func (r *reader) noteFolders() {
	spans := slices.Clone(r.at.Held.spans())
	for i, s := range spans {
		var open *file
		if f := r.heldFiles[i]; f != nil {
			open = f.file
		} else if r.follower != nil {
			for _, p := range r.follower.parts {
				if p.file != nil && s.is(p.now.identity) {
					open = p.file
				}
			}
		}
		if open == nil || s.IsCopy {
			continue
		}
		path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", open.disk.Fd()))
		if folder := filepath.Dir(path); err == nil && folder != s.Folder && utf8.ValidString(folder) {
			spans[i].Folder, r.at.Held.Spans = folder, &spans
		}
	}
}

// readHeld returns the whole lines among the first judgedBytes between two of the held bytes, and how many of
// those bytes they are. If some are gone, it returns none, and the reader has given them up for a gap.
func (r *reader) readHeld(from, to int64) (lines []byte, taken int64, _ error) {
	start := int64(0)
	for i, s := range r.at.Held.spans() {
		skipped := from + taken - start
		start += s.Length
		rest := min(start, to) - from - taken
		if rest <= 0 {
			continue
		}
		f, err := r.fileOf(i, s)
		var text []byte
		size := min(rest, judgedBytes-taken)
		if f != nil {
			text, err = f.decodable(s.Offset+skipped, size)
		}
		if err != nil {
			return nil, 0, err
		} else if int64(len(text)) < size || !f.stillHas(s) {
			_, err := r.checkHeld()
			return nil, 0, err
		}
		if size < rest {
			whole := accesslog.WithoutOpenPieces(text[:bytes.LastIndexByte(text, '\n')+1])
			if len(whole) > 0 || taken > 0 {
				text = whole
			}
			return append(lines, text...), taken + int64(len(text)), nil
		}
		lines, taken = append(lines, text...), taken+size
		if !bytes.HasSuffix(lines, []byte{'\n'}) {
			return append(lines, '\n'), taken, nil // it is the last of its file
		}
	}
	return lines, taken, nil
}

// checkHeld reads all the held lines, and reports whether they are whole. It gives up the others, for a gap.
func (r *reader) checkHeld() (isWhole bool, err error) {
	r.noteFolders()
	r.closeHeld()
	held, isWhole := r.at.Held, true
	held.keep(func(i int, s span) bool {
		f, failure := r.fileOf(i, s)
		err, isWhole = cmp.Or(err, failure), isWhole && f != nil
		return f != nil
	})
	if err == nil && !isWhole {
		r.closeHeld()
		r.at.Held, r.layoutWait = held, layoutWait{}
		r.cut(chunk{gaps: []gap{{timeOf(r.at.LastLine), heldGone}}})
	}
	return isWhole, err
}

// fileOf returns an open file that has the span with some index, or nil if there is none.
func (r *reader) fileOf(index int, s span) (*spanFile, error) {
	if f := r.heldFiles[index]; f != nil {
		return f, f.refresh()
	}
	for range 3 {
		before := r.placesOf(s)
		var failure error
		for _, l := range before {
			f, err := openFile(l.path)
			if err == nil {
				var has bool
				opening, _ := readUpTo(f.disk, s.Offset, min(s.Length, openingBytes)) // isIn meets any failure
				has, err = s.isIn(f)
				if has {
					if r.heldFiles == nil {
						r.heldFiles = map[int]*spanFile{}
					}
					r.heldFiles[index] = &spanFile{f, opening}
					return r.heldFiles[index], nil
				}
				f.disk.Close()
			}
			if !errors.Is(err, fs.ErrPermission) || s.is(l.identity) {
				failure = cmp.Or(failure, unlessAbsent(err))
			}
		}
		if slices.EqualFunc(before, r.placesOf(s), func(a, b listed) bool { return a.path == b.path && a.identity == b.identity }) {
			return nil, failure
		}
	}
	return nil, errRotating
}

// placesOf returns the files that may have a span: its own under any name, and then the rotated ones, newest first.
func (r *reader) placesOf(s span) []listed {
	if s.IsCopy {
		return []listed{{path: filepath.Join(r.Dir, heldFile)}}
	}
	nearby := r.follower.nearby()
	rotated, _ := r.follower.rotated() // the follower reports a folder that cannot be read
	if moved := (names{Log: filepath.Join(s.Folder, filepath.Base(r.follower.Log))}); s.Folder != "" && moved.Log != r.follower.Log {
		there, _ := moved.rotated()
		nearby, rotated = append(nearby, moved.nearby()...), append(there, rotated...)
	}
	slices.Reverse(rotated)
	return append(slices.DeleteFunc(nearby, func(l listed) bool { return !s.is(l.identity) }), rotated...)
}

func (s span) isIn(f *file) (bool, error) {
	var sum uint32
	for done := int64(0); done < s.Length; {
		text, err := f.decodable(s.Offset+done, min(s.Length-done, chunkBytes))
		if err != nil || len(text) == 0 {
			return false, err
		}
		sum, done = crc32.Update(sum, crc32.IEEETable, text), done+int64(len(text))
	}
	return sum == s.Sum, nil
}

func (r *reader) closeHeld() {
	for _, f := range r.heldFiles {
		f.disk.Close()
	}
	r.heldFiles = nil
}

// hasDeletedHeld reports whether the reader keeps a deleted file on the disk, by having it open.
func (r *reader) hasDeletedHeld() bool {
	for _, f := range r.heldFiles {
		if f.refresh() == nil && f.now.deleted {
			return true
		}
	}
	return false
}

// releaseSpentHeld lets go of the files that neither the reader nor its saved state needs.
func (r *reader) releaseSpentHeld() {
	if r.at.Held.isEmpty() {
		r.closeHeld()
	}
	if !r.outbox.current().Position.Held.startsInCopy() {
		_ = os.Remove(filepath.Join(r.Dir, heldFile)) // the next commit tries again
	}
}
