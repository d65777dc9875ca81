package varnish

import (
	"bytes"
	"fmt"
	"hash/crc32"

	"github.com/fernway/treetop/internal/ship/spool"
)

// format runs varnishncsa once for each chunk, as it flushes lines from a file only at the end.
func (d dialect) format(chunk []byte, flags []string) ([]byte, error) {
	if len(chunk) == 0 {
		return nil, nil
	}
	// On a signal it would stop short, and yet exit with 0.
	args := append([]string{"--block-signal", "varnishncsa", "-r", "-"}, flags...)
	lines, err := runTool(toolPatience, append([]byte(d.fileStart), chunk...), "env", args...)
	if err != nil {
		return nil, fmt.Errorf("varnishncsa: %w", err)
	}
	return lines, nil
}

// disguiseParts turns "esi" into "ESI" in the Begin records of a chunk. A varnishncsa with no -E
// leaves out the parts of ESI pages, and logs them once it does not know the word.
func (d dialect) disguiseParts(chunk []byte) {
	for len(chunk) > 0 {
		tag, size := d.firstRecord(chunk)
		if text := chunk[d.headSize:size]; tag == d.tagBegin {
			copy(text, bytes.Replace(text, []byte(" esi"), []byte(" ESI"), 1))
		}
		chunk = chunk[size:]
	}
}

// withChecksums turns each line of the format varnish1, which varnishncsa makes, into one of
// varnish2. That has one more field at its end: the CRC-32 of all before that field's space.
func withChecksums(lines []byte) []byte {
	const plain, checked, end = spool.LineStart + "varnish1 ", spool.LineStart + "varnish2 ", " .\n"
	out := make([]byte, 0, len(lines)+len(lines)/16)
	for line := range bytes.Lines(lines) {
		if !bytes.HasPrefix(line, []byte(plain)) || !bytes.HasSuffix(line[len(plain):], []byte(end)) {
			out = append(out, line...)
			continue
		}
		start := len(out)
		out = append(append(out, checked...), line[len(plain):len(line)-len(end)]...)
		out = fmt.Appendf(out, " %08x%s", crc32.ChecksumIEEE(out[start:]), end)
	}
	return out
}
