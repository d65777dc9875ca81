package varnish

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

func TestALineOfAnotherFormatGetsNoChecksum(t *testing.T) {
	const own = "GET /a 200 .\n"
	if got := string(withChecksums([]byte(own + "\ttreetop varnish1 id=1 .\n"))); !strings.HasPrefix(got, own+"\ttreetop varnish2 id=1 ") {
		t.Errorf("the lines are %q", got)
	}
}

// BenchmarkMarksAndChecksums times both for one request of about 1 KB of records.
func BenchmarkMarksAndChecksums(b *testing.B) {
	c := cursorWithParams(logParams(8192))
	c.ring.dialect = dialect{headSize: 8, tagBegin: 1, tagEnd: 2, tagURL: 3, tagLog: 4, tagTime: 5, tagHeader: 6}
	d, head := c.ring.dialect, dialect{headSize: 8}.requestHead()
	records := slices.Concat(d.record(head, d.tagBegin, "req 1 rxreq"), d.record(head, d.tagTime, "Start: 1800000000.000000 0 0"), d.record(head, d.tagURL, "/a"),
		bytes.Repeat(d.record(head, d.tagHeader, "Host: shop.example"), 36), d.record(head, d.tagEnd, ""))
	line := []byte("\ttreetop varnish1 " + strings.Repeat("x", 220) + " .\n")
	for b.Loop() {
		c.markCuts(records)
		withChecksums(line)
	}
}
