package varnish

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// Unless Stop has ended them, a Varnish that exits logs nothing of the requests under way. But a session's lone Link record
// shows each request's start, so the logger can tell that one never ended. A transaction's own Link
// records show what goes on after its end: a restart, a retry, or a fetch.

// cutOff is the Begin record of a made-up transaction, whose line leaves the built-in counters partly counted.
const cutOff = "req 0 cut_off"

// noteRequest notes the start of a request, if a lone record shows one.
func (c *cursor) noteRequest(record []byte) {
	if tag, _ := c.ring.firstRecord(record); tag == c.ring.tagLink {
		c.noteSuccessor(record[c.ring.headSize:])
	}
}

// noteSuccessor takes the text of a Link record, to a transaction that is under way.
func (c *cursor) noteSuccessor(link []byte) {
	_, text, _ := strings.Cut(string(link), " ")
	text, _, _ = strings.Cut(text, " ")
	if next, err := strconv.ParseUint(text, 10, 64); err == nil {
		c.Begun[next] = 0
	}
}

// fetchGoesOn reports whether a request that has just ended is known to have ended before its fetch.
func (c *cursor) fetchGoesOn(id uint64, records []byte) bool {
	return c.Fetched[id] == nil && c.Since != 0 && c.ring.micros(records, "Start") >= c.Since
}

// unfinished returns the made-up transaction, once, if a run has ended with one under way.
func (c *cursor) unfinished() []byte {
	if len(c.Begun) == 0 {
		return nil
	}
	clear(c.Begun)
	d := &c.ring.dialect
	head := d.requestHead()
	return slices.Concat(d.record(head, d.tagBegin, cutOff), d.record(head, d.tagTime, "Start: "+cmp.Or(c.sincePing(), c.ring.text(c.last, d.tagTime, "Start: "))),
		d.record(head, d.tagURL, "/"), d.record(head, d.tagEnd, ""))
}
