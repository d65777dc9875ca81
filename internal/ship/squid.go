package ship

import (
	"bytes"
	"errors"
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// Squid cuts a record after squidRecordBytes. That takes its newline too, so the next record goes on in the same line.
// Its stdio module writes a zero byte between the two.
// A record has squidFields fields, and more if its user's name has spaces.
const squidRecordBytes, squidFields = 8191, 10

// squidAfterSeconds is how a record goes on after the squidSecondsBytes digits that start it.
const squidAfterSeconds, squidSecondsBytes = `\.\d{3} +\d+ \S+ \w+/\d+ `, 10

var (
	squidRecordStart = regexp.MustCompile(`^\d+` + squidAfterSeconds)
	squidLaterRecord = regexp.MustCompile(squidAfterSeconds)
	// With log_mime_hdrs, headers follow the peer and the type. A client can forge a record in them, but Squid escapes its brackets.
	squidHeadersStart = regexp.MustCompile(` \w+/\S+ \S* \[`)
	squidWholeHeaders = regexp.MustCompile(` \[[^\[\]]*\] \[[^\[\]]*\]$`)
)

// lines is like bytes.Lines, but gives each record that Squid has cut a line of its own.
func (p *parser) lines(data []byte) iter.Seq[[]byte] {
	if !p.isSquid || !p.Attentive {
		return bytes.Lines(data)
	}
	return func(yield func([]byte) bool) {
		for line := range bytes.Lines(data) {
			for text := bytes.TrimLeft(line, "\x00"); ; text = line {
				end := p.endOfCutRecord(text)
				if end == 0 {
					break
				} else if !yield(slices.Concat(text[:end], newline)) {
					return
				}
				line = bytes.TrimLeft(text[end:], "\x00")
			}
			if !yield(line) {
				return
			}
		}
	}
}

// endOfCutRecord returns where Squid has cut the first record of a line and gone on with another, or 0.
func (p *parser) endOfCutRecord(line []byte) int {
	end := squidRecordBytes
	if len(line) <= end || !p.Wary && len(bytes.Fields(line[:end])) > squidFields {
		return 0
	}
	if p.Wary {
		end += headersStart(line[:end])
	}
	if len(line) <= end || !squidRecordStart.Match(bytes.TrimLeft(line[end:], "\x00")) {
		return 0
	}
	return end
}

// headersStart returns where the headers of log_mime_hdrs start in a line, or 0. Squid writes them apart, and cuts them too after squidRecordBytes.
func headersStart(line []byte) int {
	if at := squidHeadersStart.FindIndex(line); at != nil {
		return at[1] - len(" [")
	}
	return 0
}

var errTornRecord = errors.New("another record starts before the end of its URL")

// checkJoined sets joined if a second record starts within a line, as after a write that a full disk has torn. That record
// is not counted, since a user's name can be made to look the same. Nor is the first, if the second starts before urlEnd.
func (p *parser) checkJoined(line []byte, urlEnd int) error {
	if cut := len(line) - squidRecordBytes; cut > 0 && headersStart(line) == cut {
		line = line[:cut]
	} else if bytes.HasSuffix(line, []byte("]")) {
		line = squidWholeHeaders.ReplaceAll(line, nil)
	}
	from := min(len(line), squidSecondsBytes+1)
	at := squidLaterRecord.FindIndex(line[from:])
	p.joined = at != nil
	if p.joined && from+at[0] < urlEnd {
		return errTornRecord
	}
	return nil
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
