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
	"runtime"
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
	// Up to mostChunks of a file are parsed at once.
	mostChunks = 8
	// A file is refused unless a line with a time is among its first surveyChunks.
	surveyChunks = 64
	// Two files that start with openingLines equal lines are copies.
	openingLines = 1024
)

// errEnough ends the reading of a file early.
var errEnough = errors.New("enough has been read")

// A file is one log.
type file struct {
	path string
	// size is its bytes as stored, and length those of its text. Only the lines of that from from to to are read.
	size, length int64
	from, to     int64
	// formats are those in which an nginx on this machine writes its log.
	formats []string
	// first is the time of its first line that has one, and head a digest of its first chunk that is not all zeros.
	first   int64
	head    [sha256.Size]byte
	opening opening
	// countsOthers has its lines count in the other key spaces too.
	countsOthers bool
	// last is the time of its newest line.
	last int64
	// name is what the branch knows it by. It is a digest of its text up to the first line with a time, so a live file keeps it.
	name [sha256.Size]byte
	// start is that digest's id, even if the file has had to take another name.
	start uint64
	// firstSum is the XXH3 of its first request, by which a shipper knows it.
	firstSum uint64
	// Its lines are from after the start of the file before, which is 0 if there is none, and from before it was last written.
	after, written int64
	// newest is the time of the newest of them that is in a batch.
	newest int64
	// counted is the offset up to which the branch had its text when this run began.
	counted int64
}

func (f *file) id() uint64 { return binary.BigEndian.Uint64(f.name[:]) }

func (f *file) is(imported window.ImportedFile) bool { return imported.ID == f.id() }

// A line is a request that ended at a time. With a cause, it stands for so many unreadable lines, from between two times.
type line struct {
	at          int64
	orAt        time.Time // see accesslog.Record.OrEnded
	key         string
	values      [item.MaxCounters]uint64
	unknown     []string
	others      *accesslog.Others
	bytesServed bool
	// Its text has so many bytes and this XXH3, and ends at an offset.
	length, end int64
	sum         uint64

	cause        error
	unreadable   int64
	since, until int64
}

// read calls use with the file, and with its text.
func (f *file) read(use func(stored *os.File, text io.Reader) error) error {
	stored, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer stored.Close()
	text, err := accesslog.Open(stored)
	if err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	defer text.Close()
	return use(stored, text)
}

// chunks calls each with the file's text, some whole lines at a time, and with how many more of its stored bytes have been read.
func (f *file) chunks(ctx context.Context, each func(text []byte, read int64) error) error {
	return f.read(func(stored *os.File, text io.Reader) error {
		var before int64
		for reader := bufio.NewReaderSize(io.LimitReader(text, f.to), chunkBytes); ctx.Err() == nil; {
			chunk, err := reader.Peek(chunkBytes)
			if err != nil && err != io.EOF {
				return fmt.Errorf("%s: %w", f.path, err)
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
			before = offset
		}
		return ctx.Err()
	})
}

// readChunks is chunks, but also gives each what parse makes of the text. It parses on several cores.
func readChunks[T any](ctx context.Context, f *file, parser *accesslog.Parser, parse func(*accesslog.Parser, []byte) T, each func(text []byte, read int64, parsed T)) error {
	var texts [][]byte
	var reads []int64
	flush := func() {
		for i, parsed := range accesslog.ReadChunks(parser, texts, parse) {
			each(texts[i], reads[i], parsed)
		}
		texts, reads = nil, nil
	}
	defer flush()
	return f.chunks(ctx, func(text []byte, read int64) error {
		texts, reads = append(texts, bytes.Clone(text)), append(reads, read)
		if len(texts) >= min(2*runtime.GOMAXPROCS(0), mostChunks) {
			flush()
		}
		return nil
	})
}

// keepRecords returns a text's records, with slices of their own.
func keepRecords(parser *accesslog.Parser, text []byte) []accesslog.Record {
	records := make([]accesslog.Record, 0, len(text)/200)
	for r := range parser.Records(text) {
		r.Values, r.Unknown, r.Silent = slices.Clone(r.Values), slices.Clone(r.Unknown), nil
		if r.Others != nil {
			r.Others = new(*r.Others)
		}
		records = append(records, r)
	}
	return records
}

// survey returns the files that have lines, in the order in which they start.
func survey(ctx context.Context, paths []string, rules accesslog.Rules) (files []*file, _ error) {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		} else if !info.Mode().IsRegular() {
			return nil, fmt.Errorf("%s is not a file: name each log, as in access.log.*", path)
		}
		f := &file{path: path, size: info.Size(), written: info.ModTime().Unix(), formats: nginx.Formats(path)()}
		if err := f.measure(); err != nil {
			return nil, err
		}
		if err := f.findStart(ctx, rules); err != nil {
			return nil, err
		} else if f.first == 0 {
			continue
		}
		f.start = f.id()
		if i := slices.IndexFunc(files, f.startsLike); i >= 0 {
			return nil, fmt.Errorf("%s starts with the same lines as %s, so they would count twice: leave the shorter out", path, files[i].path)
		}
		files = append(files, f)
	}
	if len(files) == 0 {
		return nil, errors.New("the logs have no requests")
	}
	if err := checkLayouts(ctx, files, rules); err != nil {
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
	for _, f := range files {
		if err := f.checkApart(ctx, files); err != nil {
			return nil, err
		}
	}
	return files, nil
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
func timeOf(r accesslog.Record, now time.Time) int64 {
	if r.Ended.IsZero() || r.Ended.Unix() > now.Unix()+window.Grace {
		return 0
	}
	return max(r.Ended.Unix(), 1)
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
	parser, _ := f.newParser(rules) // the survey has made one
	// It leaves out the personal spaces, since the same files must give the same batches whatever the fleet's settings.
	parser.CountsOthers = f.countsOthers
	var unread line
	var offset int64
	newest, now := f.after, time.Now()
	endGap := func(lines []line, until int64) []line {
		if unread.cause != nil {
			unread.at, unread.since, unread.until = max(newest, f.first), min(newest, until), max(newest, until)
			lines, unread = append(lines, unread), line{}
		}
		return lines
	}
	hasLines := false
	checkZeros := func(text []byte) {
		// Zeros at a file's start are what copytruncate leaves of lines that are in the file before.
		if hasLines && bytes.IndexByte(text, 0) >= 0 {
			unread.cause, unread.unreadable = cmp.Or(unread.cause, accesslog.ErrZeros), unread.unreadable+1
		}
	}
	err := readChunks(ctx, f, parser, keepRecords, func(text []byte, read int64, records []accesslog.Record) {
		lines := make([]line, 0, len(records))
		start, cuts := 0, accesslog.PageCuts(text, offset)
		for _, r := range records {
			whole := text[start:r.End]
			start = r.End
			if offset < f.from && offset+int64(lastLineOf(text[:r.End])) < f.from { // an earlier run has it
				cuts = slices.DeleteFunc(cuts, func(cut int) bool { return cut < r.End })
				hasLines, newest = true, max(newest, timeOf(r, now))
				continue
			}
			checkZeros(whole)
			for ; len(cuts) > 0 && cuts[0] < r.End; cuts = cuts[1:] {
				unread.cause, unread.unreadable = cmp.Or(unread.cause, accesslog.ErrCut), unread.unreadable+1
			}
			hasLines = true
			switch r.Kind {
			case accesslog.Unreadable:
				unread.cause, unread.unreadable = cmp.Or(unread.cause, r.Cause), unread.unreadable+1
			case accesslog.Traffic:
				l := line{at: timeOf(r, now), orAt: r.OrEnded, key: r.Key, unknown: r.Unknown, others: r.Others, bytesServed: r.BytesServed}
				l.length, l.end, l.sum = int64(len(whole)), offset+int64(r.End), xxh3.Hash(whole)
				if l.at != 0 {
					lines = endGap(lines, l.at)
				}
				l.at = cmp.Or(l.at, max(newest, f.first))
				copy(l.values[:], r.Values)
				lines, newest = append(lines, l), max(newest, l.at)
			}
		}
		if offset+int64(len(text)) > f.from {
			checkZeros(text[start:])
		}
		offset += int64(len(text))
		send(parsed{lines: lines, read: read})
	})
	last := endGap(nil, f.written)
	if cause := nginx.ExtraLines(cache.Machine{}, f.path, time.Unix(f.first, 0)); err == nil && cause != nil {
		last = append(last, line{at: newest, cause: cause, since: f.first, until: newest})
	}
	send(parsed{lines: last, err: err})
}

// lastLineOf returns where the last line of a text starts, after any zeros.
func lastLineOf(text []byte) int {
	last := text[bytes.LastIndexByte(text[:len(text)-1], '\n')+1:]
	return len(text) - len(bytes.TrimLeft(last, "\x00"))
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
		c := &cursor{file: f, chunks: make(chan parsed, mostChunks)}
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
