package varnish

import (
	"slices"
	"strconv"
	"strings"
)

// A Varnish that stops logs nothing of the downloads that it cuts off. But a session's lone Link record
// shows each request's start, so the logger can tell that one never ended.

// cutOff is the Begin record of a made-up transaction, whose line leaves the built-in counters partly counted.
const cutOff = "req 0 cut_off"

// noteRequest notes the start of a request, if a lone record shows one.
func (c *cursor) noteRequest(record []byte) {
	if tag, _ := c.ring.firstRecord(record); tag != c.ring.tagLink {
		return
	}
	text, _, _ := strings.Cut(strings.TrimPrefix(string(record[c.ring.headSize:]), "req "), " ")
	if id, err := strconv.ParseUint(text, 10, 64); err == nil {
		c.Begun[id] = c.Pinged
	}
}

// unfinished returns the made-up transaction, if a run has ended with a request from before its last ping.
func (c *cursor) unfinished() []byte {
	d := &c.ring.dialect
	for _, pinged := range c.Begun {
		if pinged < c.Pinged {
			head := d.requestHead()
			return slices.Concat(d.record(head, d.tagBegin, cutOff), d.record(head, d.tagTime, "Start: "+c.sincePing()),
				d.record(head, d.tagURL, "/"), d.record(head, d.tagEnd, ""))
		}
	}
	return nil
}
