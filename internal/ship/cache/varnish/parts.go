package varnish

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// A write that fails in an ESI part is logged by the outermost page, which ends later and runs no
// further part. So a large part waits until its page has gone on to another, or has ended.

// smallPart is what a socket takes at once. Such a part need not wait.
const smallPart = 16 << 10

// pageOf returns the page that a transaction is a part of, or 0.
func (d dialect) pageOf(records []byte) (page uint64) {
	if parent, _, isPart := strings.Cut(d.text(records, d.tagBegin, "req "), " esi"); isPart {
		page, _ = strconv.ParseUint(parent, 10, 64) // Varnish writes a number
	}
	return page
}

// sentBy returns the size of a request's reply, or 0.
func (d dialect) sentBy(records []byte) (sent uint64) {
	if accounts := strings.Fields(d.text(records, d.tagAccounts, "")); len(accounts) > sentBody {
		sent, _ = strconv.ParseUint(accounts[sentBody], 10, 64) // Varnish writes a number
	}
	return sent
}

// unsentBy returns how much of what a request had queued it failed to write.
func (d dialect) unsentBy(records []byte) (unsent uint64) {
	if failure := d.text(records, d.tagDebug, failedWrite); failure != "" {
		_, _ = fmt.Sscanf(failure, "retval = %d, len = %d", new(int), &unsent) // else it stays 0
	}
	return unsent
}

// settle takes a transaction that has ended, and returns those whose accounts are now known, in order.
func (c *cursor) settle(records []byte) [][]byte {
	d := &c.ring.dialect
	id, page, unsent := d.idOf(records), d.pageOf(records), d.unsentBy(records)
	settled, inner := c.Waiting[page], c.Waiting[id]
	delete(c.Waiting, page)
	delete(c.Waiting, id)
	// A window may have closed while they waited, so they count as of now.
	for _, waited := range [][][]byte{settled, inner} {
		for i, part := range waited {
			waited[i] = d.settled(part, unsent, d.text(records, d.tagTime, "Resp: "))
		}
	}
	if page != 0 && c.place >= c.holds && (inner != nil || d.sentBy(records) > smallPart) {
		c.Waiting[page] = append(inner, records)
		return settled
	} else if unsent > 0 {
		records = d.settled(records, unsent, "")
	}
	return append(append(settled, inner...), records)
}

// releaseParts ends the wait of each part.
func (c *cursor) releaseParts() (records []byte) {
	for _, page := range slices.Sorted(maps.Keys(c.Waiting)) {
		for _, part := range c.Waiting[page] {
			records = append(records, c.acrossCut(c.ring.settled(part, 0, c.sincePing()))...)
		}
	}
	clear(c.Waiting)
	return records
}

// settled returns a request's records without the bytes that were never sent, and with any later end.
func (d dialect) settled(records []byte, unsent uint64, end string) (amended []byte) {
	for len(records) > 0 {
		tag, size := d.firstRecord(records)
		record := records[:size]
		records = records[size:]
		if tag == d.tagAccounts && d.countsQueued {
			record = d.record(record, tag, deduct(d.text(record, tag, ""), unsent))
		} else if end != "" && d.text(record, d.tagTime, "Resp: ") != "" {
			record = d.record(record, tag, "Resp: "+end)
		}
		amended = append(amended, record...)
	}
	return amended
}
