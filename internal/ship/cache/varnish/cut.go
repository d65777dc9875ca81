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
// the cut keeps the first rule, however long it lasts. The old log has no line for the parts of an ESI
// page, so those that ended before the cut wait for their page, and count if that does.

// A cut is the place in a ring where a move left the old log, and its time in Unix microseconds.
type cut struct{ place, micros int64 }

// straddle is the most microseconds by which a fetch is taken to begin after its request.
const straddle = 2_000_000

// cutSuffix, after a spool's path, names the file with a move's ring and cut. The header has no room for them.
const cutSuffix = ".cut"

func (c *copier) saveCut(at cut) error {
	return renameio.WriteFile(c.Spool+cutSuffix, fmt.Appendln(nil, c.ring.name, at.micros, at.place), 0o644, renameio.IgnoreUmask())
}

// loadCut returns zero unless there was a move during this run of Varnish.
func (c *copier) loadCut() (at cut) {
	text, _ := os.ReadFile(c.Spool + cutSuffix) // most spools have none
	var ring string
	if _, err := fmt.Sscan(string(text), &ring, &at.micros, &at.place); err != nil || ring != c.ring.name {
		return cut{}
	}
	return at
}

// text returns the first of some records that has a tag and a prefix in any case, without that prefix.
func (d dialect) text(records []byte, tag uint32, prefix string) string {
	for len(records) > 0 {
		got, size := d.firstRecord(records)
		if body := records[d.headSize:size]; got == tag && hasPrefixFold(body, prefix) {
			text, _, _ := bytes.Cut(body[len(prefix):], []byte{0})
			return string(text)
		}
		records = records[size:]
	}
	return ""
}

// micros returns the Unix time of an event of a transaction's, or 0.
func (d dialect) micros(records []byte, event string) int64 {
	return microsOf(d.text(records, d.tagTime, event+": "))
}

func microsOf(timestamp string) int64 {
	var seconds, fraction int64
	_, _ = fmt.Sscanf(timestamp, "%d.%d", &seconds, &fraction) // it has six places
	return seconds*1e6 + fraction
}

// parts is what is known of the ESI parts of a page that has not ended.
type parts struct {
	Sent uint64
	// Early has the records of those that ended before the cut.
	Early []byte
}

// acrossCut returns the records by which a transaction that ended after the cut counts its bytes once.
func (c *cursor) acrossCut(records []byte) []byte {
	if c.cut.micros == 0 {
		return records
	}
	id := c.ring.idOf(records)
	d, own := &c.ring.dialect, c.Parts[id]
	delete(c.Parts, id)
	sent, page := d.sentBy(records), d.pageOf(records)
	records = append(own.Early, c.missAcrossCut(id, records, sent-min(sent, own.Sent))...)
	if page != 0 {
		all := c.Parts[page]
		all.Sent += sent
		if c.place <= c.cut.place {
			all.Early = append(all.Early, records...)
		}
		c.Parts[page] = all
	}
	return records
}

// missAcrossCut gives the first rule to a miss that began before the cut. sent leaves out its parts.
func (c *cursor) missAcrossCut(id uint64, records []byte, sent uint64) []byte {
	d := &c.ring.dialect
	began := d.micros(records, "Start")
	if began == 0 || began > c.cut.micros+straddle {
		return records
	}
	isOfMiss := func(relation string) bool {
		return strings.HasSuffix(relation, " fetch") || strings.HasSuffix(relation, " pass") || strings.HasSuffix(relation, " retry")
	}
	if isOfMiss(d.text(records, d.tagBegin, "bereq ")) {
		if began <= c.cut.micros || c.Counted[id] {
			return records[:0]
		}
		c.Counted[id] = true
		return records
	}
	link := d.text(records, d.tagLink, "bereq ")
	var fetch uint64
	if _, err := fmt.Sscan(link, &fetch); err != nil || began > c.cut.micros || !isOfMiss(link) || c.Counted[fetch] || d.text(records, d.tagAccounts, "") == "" {
		return records
	}
	c.Counted[fetch] = true
	// A pipe's account is the one way for a request's line to have fetched bytes.
	return d.withRecord(records, d.tagPiped, fmt.Sprint("0 0 0 ", sent))
}
