package ship

import (
	"bytes"
	"iter"
	"regexp"
	"slices"
	"strings"
)

// Squid cuts a record after squidRecordBytes. That takes its newline too, so the next record goes on in the same line.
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
				line = text[squidRecordBytes:]
			}
			if !yield(line) {
				return
			}
		}
	}
}

func startsWithCutRecord(line []byte) bool {
	return len(line) > squidRecordBytes && squidRecordStart.Match(line[squidRecordBytes:]) && len(bytes.Fields(line[:squidRecordBytes])) <= squidFields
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
