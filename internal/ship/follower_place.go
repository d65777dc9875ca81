package ship

import (
	"bytes"
	"cmp"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// A file that is new to the follower may be a copy of lines that it has counted: one that was
// compressed, copied or edited. To place it is to find where its new lines start. That is after the
// offset of a mark whose last bytes it has, or failing that after the last time of a mark whose
// lines it seems to repeat. The second is a guess, and so a gap.

// An origin says how a file came to the follower, and so how readily it is taken for a copy.
type origin string

const (
	atFirstRun origin = "first run"
	// byRenaming took the live name from a file that was kept, and byReplacing from one that was
	// deleted or emptied.
	byRenaming  origin = "renaming"
	byReplacing origin = "replacing"
	afterGap    origin = "gap"
	// unbidden took a rotated name while the log was continuous, so it should be a copy.
	unbidden origin = "unbidden"
)

// contents is what a mark knows of its file's lines.
type contents struct {
	// Origin is "" once the file has been placed, which needs its first request.
	Origin origin `json:"origin,omitzero"`
	// Head is the XXH3 of that line. First is its Unix time, and Last the latest since; or 0.
	Head  uint64 `json:"head,omitzero"`
	First int64  `json:"first,omitzero"`
	Last  int64  `json:"last,omitzero"`
	// Foot is the XXH3 of the last line that was read.
	Foot uint64 `json:"foot,omitzero"`
	// Skip, if not 0, passes over the lines before the first that is later than this Unix time.
	Skip int64 `json:"skip,omitzero"`
	// SkipTo passes over the lines that start before this offset.
	SkipTo int64 `json:"skip_to,omitzero"`
	// Opening is a digest of the keys of its first OpeningLines requests, which no change of their times alters.
	Opening      uint64 `json:"opening,omitzero"`
	OpeningLines int    `json:"opening_lines,omitzero"`
	// Import is the ID under which the file was imported, or 0.
	Import uint64 `json:"import,omitzero"`
}

const (
	// skipAll is the Skip that lasts until the file's present end.
	skipAll = math.MaxInt64
	// disorder is the seconds by which a cache's lines may be out of order around a rotation.
	disorder = 60
	// openingLines is the most requests that an Opening is made of.
	openingLines = 256
)

func unplaced(o origin) fileMark { return fileMark{contents: contents{Origin: o}} }

// seemsToRepeat reports whether a new file, of which only the first request is known, seems to
// start within an earlier one. A busy cache can write the same line twice, but only within a second.
// A line may be dated up to early seconds before it was written.
func (p *logPart) seemsToRepeat(earlier *logPart, early int64) bool {
	sameLine, sameTime := p.Head == earlier.Head, p.First == earlier.First && earlier.First != 0 && earlier.Last > earlier.First+1
	within := func(slack int64) bool {
		return earlier.First != 0 && earlier.First <= p.First && p.First < earlier.Last-slack
	}
	switch p.Origin {
	case atFirstRun:
		if sameLine && !sameTime && earlier.Last > earlier.First {
			fits, _ := earlier.fits(p.file) // a file that cannot be read fails at its next reading
			return fits
		}
		return sameLine && sameTime
	case byRenaming:
		return sameTime && earlier.Last >= earlier.First+early
	case byReplacing:
		return sameLine && earlier.identity == (identity{}) || within(0)
	}
	copiesLive := earlier.Live || p.Live && earlier.Last > earlier.First
	return sameLine && (earlier.Done || earlier.now.deleted || copiesLive) || sameTime || within(disorder)
}

// areUnread reports whether some lines are no copy of what has been read: they end later than every
// such file, or than all but those that began after them.
func (f *follower) areUnread(lines []byte) bool {
	head, first := firstRequest(f.scout, lines)
	last := lastTime(f.scout, lines)
	follows := func(p *logPart) bool { return first < p.First && last <= p.First }
	precedes := func(p *logPart) bool { return p.Last != 0 && p.Last <= first }
	isOldest := !slices.ContainsFunc(f.parts, precedes)
	mayHave := func(p *logPart) bool { return p.Head == head || last <= p.Last && (isOldest || !follows(p)) }
	return head != 0 && last != 0 && !slices.ContainsFunc(f.parts, mayHave)
}

// hasGrownSinceRelease reports whether a file is one that was taken for closed, with more lines.
func (f *follower) hasGrownSinceRelease(p *logPart) bool {
	return slices.ContainsFunc(f.parts, func(q *logPart) bool {
		if !q.Done || !q.Closed || q.Offset == 0 || !q.is(p.identity) || p.encoded || p.Size <= q.Size {
			return false
		}
		fits, _ := q.fits(p.file)
		return fits
	})
}

// place places a file if its next lines have a request, and reports whether it must then be read anew.
func (f *follower) place(p *logPart, lines []byte) (moved bool, _ error) {
	p.Head, p.First = firstRequest(f.scout, lines)
	if p.Head == 0 {
		return false, nil
	}
	p.Opening, p.OpeningLines = digestKeys(f.scout, lines, openingLines)
	early := int64(f.scout.Earliness().Seconds())
	repeated := slices.DeleteFunc(slices.Clone(f.parts), func(q *logPart) bool { return q == p || q.Origin != "" || !p.seemsToRepeat(q, early) })
	slices.SortStableFunc(repeated, func(a, b *logPart) int { return cmp.Compare(b.Offset, a.Offset) })
	for _, q := range repeated {
		if fits, err := q.fits(p.file); err != nil {
			return false, err
		} else if fits {
			f.succeed(q, p)
			return true, nil
		}
	}
	if len(repeated) == 0 && f.isForgotten(p) {
		if !slices.Contains(f.ForgottenHeads, uint32(p.Head)) {
			f.report(filepath.Base(p.disk.Name()) + " is older than the files that the shipper remembers, so it may have been counted")
		}
		f.release(p)
		p.contents = contents{} // it has no offset from which a copy could go on
		return true, nil
	}
	if i := slices.IndexFunc(f.parts, func(q *logPart) bool { return f.isRedated(q, p, lines) }); i >= 0 {
		p.SkipTo, repeated = f.parts[i].Offset, nil
	} else if len(repeated) == 0 && p.Origin == afterGap {
		p.SkipTo = f.endOfOverlap(p, lines)
	} else if len(repeated) == 0 && p.Origin == atFirstRun {
		end, err := f.endOfCopy(p, lines)
		if err != nil {
			return false, err
		}
		p.SkipTo = end
	}
	for _, q := range repeated {
		p.Skip = max(p.Skip, cmp.Or(q.Last, skipAll))
		f.report(repeatsLines)
	}
	// A part of a file that is still being read will have nothing that the file lacks.
	if !p.Live && slices.ContainsFunc(repeated, func(q *logPart) bool { return q.Head == p.Head && !q.Done && !q.Closed }) {
		f.release(p)
		return true, nil
	}
	if moved, err := f.skipImported(p, lines); moved || err != nil {
		return moved, err
	}
	p.Origin = ""
	return false, nil
}

// endOfOverlap returns the offset at which a new file that starts within an earlier one has had
// that one's last line, or 0. By their times alone, the lines before might be slow requests.
func (f *follower) endOfOverlap(p *logPart, lines []byte) (end int64) {
	for _, earlier := range f.parts {
		if earlier.First <= p.First && p.First < earlier.Last {
			end = max(end, p.endOfLine(lines, earlier.Foot))
		}
	}
	return end
}

// endOfLine returns the offset after the last of a file's next lines that has some XXH3, or 0.
func (p *logPart) endOfLine(lines []byte, sum uint64) (end int64) {
	at := p.Offset
	for line := range bytes.Lines(lines) {
		at += int64(len(line))
		if xxh3.Hash(line) == sum {
			end = at
		}
	}
	return end
}

// isForgotten reports whether a new file is from the time of those whose marks were dropped.
func (f *follower) isForgotten(p *logPart) bool {
	if p.Live || p.First == 0 || p.Origin == atFirstRun || p.First > f.Forgotten/int64(time.Second) {
		return false
	}
	isOlder := func(q *logPart) bool { return q != p && q.First != 0 && q.First <= p.First }
	isNewer := func(q *logPart) bool { return q.First > p.First }
	return slices.Contains(f.ForgottenHeads, uint32(p.Head)) || slices.ContainsFunc(f.parts, isNewer) && !slices.ContainsFunc(f.parts, isOlder)
}

// isRedated reports whether a new file is a lost one whose times were edited: it starts with the
// same requests, at another time, at which the cache cannot have begun a file unseen.
func (f *follower) isRedated(lost, p *logPart, lines []byte) bool {
	isGone := lost.Done && lost.identity == (identity{}) || lost.file != nil && lost.now.deleted
	isNew := f.CaughtUp-disorder <= p.First && p.First <= time.Now().Unix()+disorder
	if isSlow := lost.Last < lost.Modified/int64(time.Second)-disorder; isSlow { // its next file goes on from its own times
		isNew = isNew || lost.Last <= p.First && p.First <= lost.Last+disorder
	}
	if lost == p || !isGone || isNew || lost.First == p.First || lost.OpeningLines == 0 || p.Origin == byRenaming {
		return false
	}
	digest, n := digestKeys(f.scout, lines, lost.OpeningLines)
	return digest == lost.Opening && n == lost.OpeningLines
}

// digestKeys returns a digest of the keys of the first requests, and how many those are.
func digestKeys(p *accesslog.Parser, lines []byte, most int) (digest uint64, n int) {
	for r := range p.Records(lines) {
		if n == most {
			break
		} else if r.Kind == accesslog.Traffic {
			digest, n = xxh3.HashStringSeed(r.Key, digest), n+1
		}
	}
	return digest, n
}

const repeatsLines = "a log file repeats lines that were counted, as after an edit"

// succeed goes on in a copy from where the original was read to. Only one of the two stays open,
// unless the cache may write to both.
func (f *follower) succeed(original, copied *logPart) {
	if copied.Origin == byRenaming || copied.Origin == byReplacing {
		f.report(repeatsLines)
	}
	copied.Offset, copied.Tail, copied.TailBytes, copied.contents = original.Offset, original.Tail, original.TailBytes, original.contents
	switch {
	case original.Done:
		f.parts = slices.DeleteFunc(f.parts, func(p *logPart) bool { return p == original })
		f.Astray = f.Astray && (copied.Live || original.Closed) // rotation took the lost file, and will have told the cache
	case original.Closed:
		f.release(original)
	case !copied.Live:
		f.release(copied)
		copied.contents = contents{} // the original goes on, so this offset must place no later copy
	}
}

// isBeingMade reports whether a compressed file is of a plain one that is still there, which alone is whole.
func isBeingMade(packed *file, files []listed) bool {
	name := strings.TrimSuffix(packed.disk.Name(), filepath.Ext(packed.disk.Name()))
	if !packed.encoded && packed.now.Size > 0 || !slices.ContainsFunc(files, func(l listed) bool { return l.path == name && l.identity != packed.now.identity }) {
		return false
	}
	plain, err := openFile(name)
	if err != nil {
		return true // it has just been finished, and the search has either opened the plain one or failed
	}
	defer plain.disk.Close()
	whole, _ := plain.text(0, tailBytes)
	begun, _ := packed.text(0, tailBytes)
	return bytes.HasPrefix(whole, begun)
}

// skipToEnd places a file after its last whole line.
func (f *follower) skipToEnd(p *logPart) error {
	if p.encoded && !p.Live {
		f.release(p)
		return nil
	}
	opening, err := p.text(0, chunkBytes)
	p.Head, p.First = firstRequest(f.scout, opening)
	if p.Head != 0 {
		p.Origin = ""
	}
	if p.encoded {
		p.Skip = skipAll
		return nil
	} else if err != nil {
		return err
	}
	from := max(0, p.Size-chunkBytes)
	text, err := p.text(from, chunkBytes)
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	p.moveTo(from+int64(len(text)), text)
	p.Last, p.Fed = lastTime(f.scout, text), len(text) > 0
	return cmp.Or(err, p.sync())
}

// firstRequest returns the XXH3 and the Unix time of the first line that counts, or zeros.
func firstRequest(p *accesslog.Parser, lines []byte) (sum uint64, at int64) {
	for r := range p.Records(lines) {
		if r.Kind == accesslog.Traffic {
			return xxh3.Hash(r.Line), unixOf(r)
		}
	}
	return 0, 0
}

func startsBadly(p *accesslog.Parser, text []byte) bool {
	for r := range p.Records(text) {
		if r.Kind != accesslog.NoTraffic {
			return r.Kind == accesslog.Unreadable
		}
	}
	return false
}

// lastTime returns the latest Unix time of the last few lines that have one, or 0.
func lastTime(p *accesslog.Parser, lines []byte) int64 { return lastTimeBy(p, lines, math.MaxInt64) }

// lastTimeBy passes over the lines that are later than a Unix time.
func lastTimeBy(p *accesslog.Parser, lines []byte, limit int64) (latest int64) {
	for found := 0; found < 4 && len(lines) > 0; {
		start := bytes.LastIndexByte(lines[:len(lines)-1], '\n') + 1
		for r := range p.Records(lines[start:]) {
			if at := unixOf(r); at <= limit && (at != 0 || r.Kind == accesslog.Traffic) {
				found, latest = found+1, max(latest, at)
			}
		}
		lines = lines[:start]
	}
	return latest
}

// linesAfter returns the lines from the first that is later than a Unix time.
func linesAfter(p *accesslog.Parser, lines []byte, at int64) []byte {
	start := 0
	for r := range p.Records(lines) {
		if unixOf(r) > at {
			return lines[start:]
		}
		start = r.End
	}
	return nil
}
