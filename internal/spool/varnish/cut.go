package varnish

import (
	"bytes"
	"fmt"
	"os"
	"strings"

	"github.com/google/renameio/v2"
)

// Before a move, a miss counts the bytes that its request was sent. After it, those that its fetch
// received. A request and its fetch can end on either side of the cut, so a miss that began before
// the cut keeps the first rule, however long it lasts.

// straddle is the most microseconds by which a fetch is taken to begin after its request.
const straddle = 2_000_000

// cutSuffix, after a spool's path, names the file with a move's ring and time. The header has no room for them.
const cutSuffix = ".cut"

func (c *copier) saveCut(micros int64) error {
	return renameio.WriteFile(c.Spool+cutSuffix, fmt.Appendln(nil, c.ring.name, micros), 0o644, renameio.IgnoreUmask())
}

// loadCut returns 0 unless there was a move during this run of Varnish.
func (c *copier) loadCut() (micros int64) {
	text, _ := os.ReadFile(c.Spool + cutSuffix) // most spools have none
	var ring string
	if _, err := fmt.Sscan(string(text), &ring, &micros); err != nil || ring != c.ring.name {
		return 0
	}
	return micros
}

// text returns the first of some records that has a tag and a prefix in any case, without that prefix.
func (d dialect) text(records []byte, tag uint32, prefix string) string {
	for len(records) > 0 {
		got, size := d.firstRecord(records)
		if body := records[d.headSize:size]; got == tag && len(body) >= len(prefix) && bytes.EqualFold(body[:len(prefix)], []byte(prefix)) {
			text, _, _ := bytes.Cut(body[len(prefix):], []byte{0})
			return string(text)
		}
		records = records[size:]
	}
	return ""
}

// micros returns the Unix time of an event of a transaction's, or 0.
func (d dialect) micros(records []byte, event string) int64 {
	var seconds, fraction int64
	_, _ = fmt.Sscanf(d.text(records, d.tagTime, event+": "), "%d.%d", &seconds, &fraction) // it has six places
	return seconds*1e6 + fraction
}

// acrossCut returns the records by which a transaction that ended after the cut counts its bytes once.
func (c *cursor) acrossCut(id uint64, records []byte) []byte {
	d := &c.ring.dialect
	began := d.micros(records, "Start")
	if began == 0 || began > c.cut+straddle {
		return records
	}
	isOfMiss := func(relation string) bool {
		return strings.HasSuffix(relation, " fetch") || strings.HasSuffix(relation, " pass") || strings.HasSuffix(relation, " retry")
	}
	if isOfMiss(d.text(records, d.tagBegin, "bereq ")) {
		if began <= c.cut || c.Counted[id] {
			return records[:0]
		}
		c.Counted[id] = true
		return records
	}
	link, accounts := d.text(records, d.tagLink, "bereq "), strings.Fields(d.text(records, d.tagAccounts, ""))
	var fetch uint64
	if _, err := fmt.Sscan(link, &fetch); err != nil || began > c.cut || !isOfMiss(link) || c.Counted[fetch] || len(accounts) <= sentBody {
		return records
	}
	c.Counted[fetch] = true
	// A pipe's account is the one way for a request's line to have fetched bytes.
	_, first := d.firstRecord(records)
	return bytes.Join([][]byte{records[:first], d.record(records, d.tagPiped, "0 0 0 "+accounts[sentBody]), records[first:]}, nil)
}
