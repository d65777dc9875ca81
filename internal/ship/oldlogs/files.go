package oldlogs

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/cache/nginx"
)

const (
	// chunkBytes of text are parsed at a time. A longer line is no request, and is read in pieces.
	chunkBytes = 256 << 10
	// A file's lines are unpacked up to chunksAhead before they are counted.
	chunksAhead = 8
	// A file is refused unless a line with a time is among its first surveyChunks.
	surveyChunks = 64
	// Two files that start with openingLines equal lines are copies.
	openingLines = 1024
)

// rotationMarks are the numbers, dates and endings by which the names of one log's files differ. A number after a dash is a site's, as in web-1.log.
var rotationMarks = regexp.MustCompile(`[-._]?20[0-9]{2}[-._]?[01][0-9][-._T0-9]*[0-9]|[./][0-9]+\b|\.(gz|zst|bz2|xz)$`)

// errEnough ends the reading of a file early.
var errEnough = errors.New("enough has been read")

// A file is one log.
type file struct {
	path   string
	stored storedFile
	// size is its bytes as stored, and length those of its text. Only the lines of that from from to to are read.
	size, length int64
	from, to     int64
	// formats are those in which an nginx on this machine writes its log.
	formats []string
	// first is the time of its first line that has one, and head a digest of its first chunk that is not all zeros.
	first   int64
	head    [sha256.Size]byte
	opening opening
	// endsInPiece means that its last line is still being written, and is left out.
	endsInPiece bool
	// countsOthers has its lines count in the other key spaces too.
	countsOthers bool
	// last is the time of its newest line. No line is over lag seconds older than one before it.
	last, lag int64
	// name is what the branch knows it by. It is a digest of its text up to the first line with a time, so a live file keeps it.
	name [sha256.Size]byte
	// start is that digest's id, even if the file has had to take another name.
	start uint64
	// firstSum is the XXH3 of its first request, by which a shipper knows it.
	firstSum uint64
	// Its lines are from after the start of the file before, which is 0 if there is none, and from before it was last written.
	after, written int64
	// follows is the start of the file before it of the same log, or 0. Another site's log says nothing of its lines' times.
	follows int64
	// newest is the time of the newest of them that is in a batch.
	newest int64
	// counted is the offset up to which the branch had its text when this run began.
	counted int64
	// kept has all its chunks as the survey parsed them, unless there was no room. damage is what ended them early.
	kept   *keptChunks
	damage error
}

func (f *file) id() uint64 { return binary.BigEndian.Uint64(f.name[:]) }

func (f *file) is(imported window.ImportedFile) bool { return imported.ID == f.id() }

// A line is a request that ended at a time. With a cause, it stands for so many unreadable lines, from between two times.
type line struct {
	at          int64
	behind      int64 // the time of the newest line before it in its file
	orAt        int64 // see accesslog.Record.OrEnded
	key         string
	values      [item.MaxCounters]uint64
	unknown     item.CounterSet
	others      *accesslog.Others
	bytesServed bool
	// Its text has so many bytes and this XXH3, and ends at an offset.
	length, end int64
	sum         uint64

	cause        error
	unreadable   int64
	since, until int64
}

// chunks calls each with the file's text, some whole lines at a time, and with how many more of its stored bytes have been read.
func (f *file) chunks(ctx context.Context, each func(text []byte, read int64) error) error {
	return f.read(func(stored *os.File, text io.Reader) error {
		var before, offsetInText int64
		for reader := bufio.NewReaderSize(io.LimitReader(text, f.to), chunkBytes); ctx.Err() == nil; {
			chunk, err := reader.Peek(chunkBytes)
			if err != nil && err != io.EOF {
				return fmt.Errorf("%s: %w", f.path, err)
			}
			if err == io.EOF && f.to == unknownLength && f.stored.isLive {
				whole := chunk[:bytes.LastIndexByte(chunk, '\n')+1]
				chunk, f.endsInPiece = whole, len(whole) < len(chunk)
			} else if err == io.EOF && f.to != unknownLength && offsetInText+int64(len(chunk)) < f.to {
				return f.errReplaced()
			}
			offset := f.size // it only shows progress
			if err == nil {
				offset, _ = stored.Seek(0, io.SeekCurrent)
			}
			if end := bytes.LastIndexByte(chunk, '\n'); err == nil && end >= 0 {
				chunk = chunk[:end+1]
				if whole := accesslog.WithoutOpenPieces(chunk); len(whole) > 0 {
					chunk = whole
				}
			}
			if failure := each(chunk, offset-before); failure != nil || err == io.EOF {
				return failure
			}
			_, _ = reader.Discard(len(chunk)) // it is in the buffer
			before, offsetInText = offset, offsetInText+int64(len(chunk))
		}
		return ctx.Err()
	})
}

func newFile(path string) (*file, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a file: name each log, as in access.log.*", path)
	}
	f := &file{path: path, size: info.Size(), to: unknownLength, written: info.ModTime().Unix(), formats: nginx.Formats(path)()}
	f.stored, err = identify(path)
	return f, err
}

// survey returns the files that have lines, in the order in which they start. It keeps what it parses in a spill.
func survey(ctx context.Context, paths []string, rules accesslog.Rules, spill *spill) (files []*file, _ error) {
	for _, path := range paths {
		f, err := newFile(path)
		if err != nil {
			return nil, err
		} else if err := f.findStart(ctx, rules); err != nil {
			return nil, err
		} else if f.first == 0 {
			continue
		}
		f.start = f.id()
		if i := slices.IndexFunc(files, f.startsLike); i >= 0 {
			return nil, fmt.Errorf("%s starts with the same lines as %s, so they would count twice: leave the shorter out", path, files[i].path)
		}
		files = append(files, f)
		if len(files) > window.MaxImported {
			return nil, tooManyFiles(len(paths))
		}
	}
	if len(files) == 0 {
		return nil, errors.New("the logs have no requests")
	}
	if err := readWhole(ctx, files, rules, spill); err != nil {
		return nil, err
	}
	named := map[[sha256.Size]byte]int{}
	for _, f := range files {
		named[f.name]++
	}
	for _, f := range files {
		if named[f.name] > 1 { // two sites' logs may start with the same health check
			f.name = f.head
		}
	}
	arrange(files)
	starts := map[string]int64{}
	for _, f := range files {
		log := rotationMarks.ReplaceAllString(f.path, "")
		f.follows, starts[log] = starts[log], f.first
	}
	return files, nil
}

func tooManyFiles(n int) error {
	return fmt.Errorf("a branch can import %d files, and not %d: leave out the oldest", window.MaxImported, n)
}

// arrange puts files in the order in which they start, and returns the name of their import.
func arrange(files []*file) string {
	slices.SortFunc(files, func(a, b *file) int {
		return cmp.Or(cmp.Compare(a.first, b.first), bytes.Compare(a.name[:], b.name[:]))
	})
	names, after := sha256.New(), int64(0)
	for _, f := range files {
		names.Write(f.name[:])
		f.after, after = after, f.first
	}
	return fmt.Sprintf("%s%x", client.ImportPrefix, names.Sum(nil)[:6])
}

func (f *file) newParser(rules accesslog.Rules) (*accesslog.Parser, error) {
	parser, err := accesslog.NewParser(rules)
	if err == nil {
		parser.NginxFormats = func() []string { return f.formats }
	}
	return parser, err
}

// findStart sets head, and first unless the file has no request.
func (f *file) findStart(ctx context.Context, rules accesslog.Rules) error {
	parser, err := f.newParser(rules)
	if err != nil {
		return err
	}
	var cause error
	var hasText, hasStatus bool
	chunks := 0
	err = f.chunks(ctx, func(text []byte, _ int64) error {
		if len(bytes.TrimLeft(text, "\x00")) == 0 {
			return nil
		}
		chunks++
		if chunks == 1 {
			f.head = sha256.Sum256(text)
		}
		for r := range parser.Records(text) {
			hasText, hasStatus = true, hasStatus || r.Status != 0
			if f.name == [sha256.Size]byte{} && !r.Ended.IsZero() {
				f.name = sha256.Sum256(text[:r.End])
			}
			if f.firstSum == 0 && r.Kind == accesslog.Traffic {
				f.firstSum = xxh3.Hash(r.Line)
			}
			// A copy may end inside a line.
			if r.Kind == accesslog.Traffic && len(f.opening.sums) < openingLines && (text[r.End-1] == '\n' || len(f.opening.sums) == 0) {
				f.opening.add(r.Line, r.Ended.Unix())
			}
			switch {
			case f.first != 0:
			case r.Kind == accesslog.Unreadable:
				cause = cmp.Or(cause, r.Cause)
			case r.Kind != accesslog.Traffic:
			case timeOf(r, time.Now()) == 0:
				cause = errors.New("its lines have no time, or one in the future; 'treetop ship --once' counts those on arrival")
			default:
				f.first, cause = timeOf(r, time.Now()), nil
			}
		}
		if f.first != 0 || chunks >= surveyChunks && cause != nil {
			return errEnough
		}
		return nil
	})
	if err != nil && err != errEnough {
		return err
	} else if cause != nil {
		return fmt.Errorf("%s: %w", f.path, cmp.Or(parser.Settle(), cause))
	} else if f.first == 0 && hasText && !hasStatus {
		return fmt.Errorf("%s is no access log, since none of its lines is a request: leave it out", f.path)
	}
	return nil
}

// timeOf returns when a request ended, or 0 if its line has no time that can be right.
func timeOf(r accesslog.Record, now time.Time) int64 { return ifPossible(secondOf(r.Ended), now) }

// secondOf returns 0 only for the zero time.
func secondOf(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(t.Unix(), 1)
}

// ifPossible returns a request's time, or 0 if that is in the future.
func ifPossible(at int64, now time.Time) int64 {
	if at > now.Unix()+window.Grace {
		return 0
	}
	return at
}

// A parsed is the lines of one chunk, or the error that has ended a file.
type parsed struct {
	lines []line
	read  int64
	err   error
}

// parse calls send with the file's lines, in order. A line without a time has that of the one before.
// Unreadable lines are from between their neighbours' times.
func (f *file) parse(ctx context.Context, rules accesslog.Rules, send func(parsed)) {
	var unread line
	newest, now := f.after, time.Now()
	endGap := func(lines []line, until int64) []line {
		if unread.cause != nil {
			unread.at, unread.since, unread.until = max(newest, f.first), min(newest, until), max(newest, until)
			lines, unread = append(lines, unread), line{}
		}
		return lines
	}
	hasLines := false
	checkZeros := func(hasZeros bool) {
		// Zeros at a file's start are what copytruncate leaves of lines that are in the file before.
		if hasLines && hasZeros {
			unread.cause, unread.unreadable = cmp.Or(unread.cause, accesslog.ErrZeros), unread.unreadable+1
		}
	}
	err := f.parsedChunks(ctx, rules, func(c *chunk) {
		lines, cuts := make([]line, 0, c.count), c.cuts
		for r := range c.records(len(rules.Counters)) {
			end := int(r.end - c.offset)
			r.at = ifPossible(r.at, now)
			if c.offset < f.from && r.lastLine < f.from { // an earlier run has it
				cuts = slices.DeleteFunc(cuts, func(cut int) bool { return cut < end })
				hasLines, newest = true, max(newest, r.at)
				continue
			}
			checkZeros(r.hasZeros)
			for ; len(cuts) > 0 && cuts[0] < end; cuts = cuts[1:] {
				unread.cause, unread.unreadable = cmp.Or(unread.cause, accesslog.ErrCut), unread.unreadable+1
			}
			hasLines = true
			switch r.kind {
			case accesslog.Unreadable:
				unread.cause, unread.unreadable = cmp.Or(unread.cause, r.cause), unread.unreadable+1
			case accesslog.Traffic:
				if r.at != 0 {
					lines = endGap(lines, r.at)
				}
				r.at = cmp.Or(r.at, max(newest, f.first))
				r.behind = newest
				lines, newest = append(lines, r.line), max(newest, r.at)
			}
		}
		if c.offset+c.length > f.from {
			checkZeros(c.endsInZeros)
		}
		send(parsed{lines: lines, read: c.read})
	})
	last := endGap(nil, f.written)
	if cause := nginx.ExtraLines(cache.Machine{}, f.path, time.Unix(f.first, 0)); err == nil && cause != nil {
		last = append(last, line{at: newest, cause: cause, since: f.first, until: newest})
	}
	send(parsed{lines: last, err: err})
}

// A cursor is a file that is being merged. Another goroutine parses ahead of it.
type cursor struct {
	*file
	lines  []line
	chunks chan parsed
}

// merge calls each with the lines of all the files, the oldest first but each file's in its own order,
// and advance after each chunk. It has open only the files whose times overlap.
func merge(ctx context.Context, files []*file, rules accesslog.Rules, each func(*file, *line) error, advance func(read int64)) error {
	var parsers sync.WaitGroup
	defer parsers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := func(f *file) *cursor {
		c := &cursor{file: f, chunks: make(chan parsed, chunksAhead)}
		parsers.Go(func() {
			defer close(c.chunks)
			f.parse(ctx, rules, func(p parsed) {
				select {
				case c.chunks <- p:
				case <-ctx.Done():
				}
			})
		})
		return c
	}
	var open []*cursor // each has a line
	for len(files) > 0 || len(open) > 0 {
		var c *cursor
		if len(open) > 0 {
			c = slices.MinFunc(open, func(a, b *cursor) int { return cmp.Compare(a.lines[0].at, b.lines[0].at) })
		}
		if len(files) > 0 && (c == nil || files[0].first < c.lines[0].at) {
			c, files = start(files[0]), files[1:]
			open = append(open, c)
		} else if err := each(c.file, &c.lines[0]); err != nil {
			return err
		} else {
			c.lines = c.lines[1:]
		}
		for len(c.lines) == 0 {
			p, more := <-c.chunks
			if err := cmp.Or(ctx.Err(), p.err); err != nil {
				return err
			} else if !more {
				open = slices.DeleteFunc(open, func(other *cursor) bool { return other == c })
				break
			}
			c.lines = p.lines
			advance(p.read)
		}
	}
	return nil
}
