package oldlogs

// Parsing takes most of an import's time. So it runs on all cores, and its result is packed small enough to keep (spill.go).

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"runtime"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

// Up to mostChunks of a file are parsed at once, and chunksPerCore if there are few cores, so that none waits long for the last.
const mostChunks, chunksPerCore = 32, 6

// A chunk is some whole lines of a file, as the parser has read them.
type chunk struct {
	// Its text starts at an offset and has a length, for which so many more stored bytes were read.
	offset, length, read int64
	// cuts are from accesslog.PageCuts. endsInZeros means that some follow its last record.
	cuts        []int
	endsInZeros bool
	// packed has count records, and causes has the errors that they name. Their times are from oldest to newest.
	packed         []byte
	count          int
	causes         []error
	oldest, newest int64
	// lag is the most that one of them is older than one before it.
	lag int64
}

// A record is an accesslog.Record with all that an import needs to know of its text. Its time may be one that cannot be right.
type record struct {
	line
	kind     accesslog.Kind
	hasZeros bool
	// lastLine is the offset at which its last line starts. Only a file that is read from within has it.
	lastLine int64
}

// These share a number with a packed record's kind.
const kindMask, zerosFlag, servedFlag = 3, 4, 8

// parsedChunks calls each with the chunks of the part of the file that is to be read.
func (f *file) parsedChunks(ctx context.Context, rules accesslog.Rules, each func(*chunk)) error {
	if f.kept != nil && f.from == 0 && f.to == f.length && f.countsOthers { // as in the survey
		if err := f.kept.read(ctx, each); err != nil {
			return err
		}
		return f.damage
	}
	parser, _ := f.newParser(rules) // the survey has made one
	return f.parseChunks(ctx, parser, rules.Counters, func([]byte) {}, each)
}

// parseChunks reads the file's text, shows it to see, and meanwhile calls each with the chunks that it has read before.
func (f *file) parseChunks(ctx context.Context, parser *accesslog.Parser, counters []string, see func(text []byte), each func(*chunk)) (err error) {
	// It leaves out the personal spaces, since the same files must give the same batches whatever the fleet's settings.
	parser.CountsOthers = f.countsOthers
	type group struct {
		texts  [][]byte
		chunks []chunk
	}
	groups := make(chan group)
	go func() {
		defer close(groups)
		var next group
		var offset int64
		err = f.chunks(ctx, func(text []byte, read int64) error {
			see(text)
			next.texts = append(next.texts, bytes.Clone(text))
			next.chunks = append(next.chunks, chunk{offset: offset, length: int64(len(text)), read: read, cuts: accesslog.PageCuts(text, offset)})
			offset += int64(len(text))
			if len(next.texts) >= min(chunksPerCore*runtime.GOMAXPROCS(0), mostChunks) {
				groups <- next
				next = group{}
			}
			return nil
		})
		groups <- next
	}()
	pack := func(p *accesslog.Parser, text []byte) *chunk { return f.pack(p, text, counters) }
	for g := range groups {
		for i, c := range accesslog.ReadChunks(parser, g.texts, pack) {
			c.offset, c.length, c.read, c.cuts = g.chunks[i].offset, g.chunks[i].length, g.chunks[i].read, g.chunks[i].cuts
			each(c)
		}
	}
	return err
}

// pack parses a text. It sets all of a chunk that does not depend on the text's place in the file.
func (f *file) pack(parser *accesslog.Parser, text []byte, counters []string) *chunk {
	c, start, now := new(chunk), 0, time.Now()
	b, others := make([]byte, 0, len(text)/2), []byte(nil)
	for r := range parser.Records(text) {
		whole, flags, lastLine := text[start:r.End], uint64(r.Kind), 0
		start, c.count = r.End, c.count+1
		if at := timeOf(r, now); at != 0 {
			c.oldest, c.newest, c.lag = min(cmp.Or(c.oldest, at), at), max(c.newest, at), max(c.lag, c.newest-at)
		}
		if bytes.IndexByte(whole, 0) >= 0 {
			flags |= zerosFlag
		}
		if r.BytesServed {
			flags |= servedFlag
		}
		if f.from > 0 {
			lastLine = lastLineOf(text[:r.End])
		}
		b = appendUvarints(b, flags, uint64(len(whole)), uint64(lastLine), uint64(secondOf(r.Ended)))
		switch r.Kind {
		case accesslog.Unreadable:
			if !slices.Contains(c.causes, r.Cause) {
				c.causes = append(c.causes, r.Cause)
			}
			b = appendUvarints(b, uint64(slices.Index(c.causes, r.Cause)))
		case accesslog.Traffic:
			var unknown item.CounterSet
			for _, name := range r.Unknown {
				unknown |= 1 << slices.Index(counters, name)
			}
			others = r.Others.Append(others[:0])
			b = coding.AppendBytes(appendUvarints(b, uint64(max(r.OrEnded.Unix(), 0)), uint64(unknown)), others)
			b = append(appendUvarints(b, uint64(len(r.Key))), r.Key...)
			b = binary.LittleEndian.AppendUint64(appendUvarints(b, r.Values...), xxh3.Hash(whole))
		}
	}
	c.endsInZeros, c.packed = bytes.IndexByte(text[start:], 0) >= 0, s2.Encode(nil, b)
	return c
}

func appendUvarints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// lastLineOf returns where the last line of a text starts, after any zeros.
func lastLineOf(text []byte) int {
	last := text[bytes.LastIndexByte(text[:len(text)-1], '\n')+1:]
	return len(text) - len(bytes.TrimLeft(last, "\x00"))
}

// records returns what pack wrote, for so many counters. Each is valid until the next.
func (c *chunk) records(counters int) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		plain, _ := s2.Decode(nil, c.packed) // a spill has checked what it gave back
		d, others := coding.Decoder{Rest: plain}, map[string]*accesslog.Others{}
		r := &record{line: line{end: c.offset}}
		for range c.count {
			flags, length := d.Uvarint(), int64(d.Uvarint())
			*r = record{kind: accesslog.Kind(flags & kindMask), hasZeros: flags&zerosFlag != 0, line: line{length: length, end: r.end + length, bytesServed: flags&servedFlag != 0}}
			r.lastLine, r.at = c.offset+int64(d.Uvarint()), int64(d.Uvarint())
			switch r.kind {
			case accesslog.Unreadable:
				r.cause = c.causes[d.Uvarint()]
			case accesslog.Traffic:
				r.orAt, r.unknown = int64(d.Uvarint()), item.CounterSet(d.Uvarint())
				packed := d.Bytes()
				r.others = others[string(packed)]
				if r.others == nil {
					r.others = accesslog.ReadOthers(packed)
					others[string(packed)] = r.others
				}
				r.key = string(d.Bytes())
				for i := range counters {
					r.values[i] = d.Uvarint()
				}
				r.sum = binary.LittleEndian.Uint64(d.Take(8))
			}
			if !yield(r) {
				return
			}
		}
	}
}
