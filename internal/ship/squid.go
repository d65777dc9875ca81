package ship

import (
	"bytes"
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// Squid cuts a record after squidRecordBytes. That takes its newline too, so the next record goes on in the same line.
// Its stdio module writes a zero byte between the two.
// A record has squidFields fields. Any more are the headers that log_mime_hdrs adds, in which a client could forge a record.
const squidRecordBytes, squidFields = 8191, 10

var squidRecordStart = regexp.MustCompile(`^\d+\.\d{3} +\d+ \S+ \w+/\d+ `)

// lines is like bytes.Lines, but gives each record that Squid has cut a line of its own.
func (p *parser) lines(data []byte) iter.Seq[[]byte] {
	if !p.isSquid || !p.Attentive {
		return bytes.Lines(data)
	}
	return func(yield func([]byte) bool) {
		for line := range bytes.Lines(data) {
			for text := bytes.TrimLeft(line, "\x00"); startsWithCutRecord(text); text = line {
				if !yield(slices.Concat(text[:squidRecordBytes], newline)) {
					return
				}
				line = bytes.TrimLeft(text[squidRecordBytes:], "\x00")
			}
			if !yield(line) {
				return
			}
		}
	}
}

func startsWithCutRecord(line []byte) bool {
	return len(line) > squidRecordBytes && squidRecordStart.Match(bytes.TrimLeft(line[squidRecordBytes:], "\x00")) && len(bytes.Fields(line[:squidRecordBytes])) <= squidFields
}

// splitCutRecord splits a record that ends within its URL. It returns errCutURL if an object was served whose key is not all there.
func (p *parser) splitCutRecord(line []byte) error {
	if err := p.splitPattern(slices.Concat(line, []byte(" "))); err != nil {
		return err
	}
	if _, err := p.key(); err != nil || p.DropQuery && strings.Contains(p.fields[urlField], "?") {
		return err
	}
	return errCutURL
}

// noteCutEnd admits a gap if all that a rotated file has after offset is cut records, and one was served. No newline will end them, so no batch has them.
func (s *shipper) noteCutEnd(f *file, offset int64) error {
	if !s.parser.isSquid || f.live {
		return nil
	}
	end, _ := f.read(offset, chunkBytes) // the reading of its lines reports a file that cannot be read
	end = bytes.ReplaceAll(end, []byte{0}, nil)
	l, sum := s.outbox, xxh3.Hash(end)
	if len(end) == 0 || len(end)%squidRecordBytes != 0 || bytes.Contains(end, newline) || slices.Contains(l.CutEnds, sum) {
		return nil
	}
	if _, t := s.parser.batch(chunk{data: slices.Concat(end, newline)}); t.counted+t.cut > 0 {
		s.Logger.Warn("a rotated file ends in a request that Squid has cut, which is not counted", "file", f.path)
		l.Missed = true
	}
	l.CutEnds = append(l.CutEnds[max(0, len(l.CutEnds)-keptCursors):], sum)
	return l.commit(nil)
}
