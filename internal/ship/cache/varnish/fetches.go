package varnish

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A fetch has its host and URL as VCL has changed them, and its request has them as they came. To
// count under the same keys, a fetch takes its request's, with its visitor and its outcome. It waits
// for them only if its request is known to be under way:
// the cursor has read all since the fetch began, and the request has not ended.

// An asker is the request that a fetch under way is for.
type asker struct {
	// ID is 0 once it has ended, and Logs then has the records that it hands on.
	ID   uint64
	Logs []string
}

// withFetches takes a transaction that has ended, and returns those that are ready, in order.
func (c *cursor) withFetches(id uint64, records []byte) (ready [][]byte) {
	d := &c.ring.dialect
	begin := d.text(records, d.tagBegin, "bereq ")
	if begin != "" {
		by, known := c.Askers[id]
		delete(c.Askers, id)
		if !known && !strings.HasSuffix(begin, " retry") {
			_, _ = fmt.Sscan(begin, &by.ID) // else it does not wait
		}
		if by.ID != 0 && (c.place < c.holds || c.Since == 0 || d.micros(records, "Start") < c.Since) {
			c.Fetched[by.ID], by = append(c.Fetched[by.ID], nil), asker{}
		}
		c.noteFetchOf(records, by)
		if by.ID != 0 {
			c.Fetched[by.ID] = append(c.Fetched[by.ID], records)
			return nil
		}
		return [][]byte{d.named(records, by.Logs, "")}
	}
	if d.text(records, d.tagLink, "bereq ") == "" && c.Fetched[id] == nil {
		return [][]byte{records}
	}
	by := asker{Logs: append(d.nameOf(records), askerLog+d.outcomeOf(records))}
	last := records
	for _, last = range c.Fetched[id] {
		// A pipe's bytes are in its request's account, and only its fetch names the backend.
		if backend := d.text(last, d.tagBackend, ""); backend != "" && d.text(records, d.tagPiped, "") != "" {
			records = d.withRecord(records, d.tagBackend, backend)
		}
		if len(last) > 0 {
			ready = append(ready, d.named(last, by.Logs, d.text(records, d.tagTime, "Resp: ")))
		}
	}
	delete(c.Fetched, id)
	c.noteFetchOf(last, by)
	return append(ready, records)
}

// noteFetchOf notes who asked for any fetch, or further attempt, that a transaction has started.
func (c *cursor) noteFetchOf(records []byte, by asker) {
	var fetch uint64
	if _, err := fmt.Sscan(c.ring.text(records, c.ring.tagLink, "bereq "), &fetch); err == nil {
		c.Askers[fetch] = by
	}
}

// hostAndURL returns those that a request asked for, even if it has been restarted.
func (d dialect) hostAndURL(records []byte) (host, url string) {
	host, url = d.text(records, d.tagLog, ownLog+"host:"), d.text(records, d.tagLog, ownLog+"url:")
	if url == "" {
		host, url = strings.TrimSpace(d.text(records, d.tagHeader, "host:")), d.text(records, d.tagURL, "")
	}
	return host, url
}

// nameOf returns them as treetop.vcl would log them, and any visitor.
func (d dialect) nameOf(records []byte) []string {
	host, url := d.hostAndURL(records)
	logs := []string{ownLog + "host:" + host, ownLog + "url:" + url}
	if client := d.text(records, d.tagLog, clientLog); client != "" {
		logs = append(logs, clientLog+client, agentLog+d.text(records, d.tagLog, agentLog))
	}
	return logs
}

// askerLog starts the record in which a fetch has the outcome of its request.
const askerLog = ownLog + "asker:"

// outcomeOf returns three words about a request: why it began, the status that it sent, and how
// the cache handled it, as in "rxreq 206 miss". A dash stands for none.
func (d dialect) outcomeOf(records []byte) string {
	var reason string
	_, _ = fmt.Sscan(d.text(records, d.tagBegin, "req "), new(string), &reason) // a request has both
	hasSent, status, handling := d.text(records, d.tagAccounts, "") != "", "-", "-"
	for len(records) > 0 {
		tag, size := d.firstRecord(records)
		switch text := d.text(records[:size], tag, ""); {
		case tag == d.tagStatus && hasSent:
			status = text
		case tag == d.tagHitMiss:
			handling = "hitmiss"
		case tag == d.tagHitPass:
			handling = "hitpass"
		case tag == d.tagCall && (text == "MISS" && handling != "hitmiss" || slices.Contains([]string{"HIT", "PASS", "PIPE", "SYNTH"}, text)):
			handling = strings.ToLower(text)
		}
		records = records[size:]
	}
	return cmp.Or(reason, "-") + " " + status + " " + handling
}

// named returns a transaction's records with any name in place of its own, and with any later end.
func (d dialect) named(records []byte, name []string, end string) []byte {
	_, size := d.firstRecord(records)
	named := append(make([]byte, 0, len(records)), records[:size]...)
	for _, log := range name {
		named = append(named, d.record(records, d.tagLog, log)...)
	}
	if end != "" {
		named = append(named, d.record(records, d.tagTime, "Resp: "+end)...)
	}
	for records = records[size:]; len(records) > 0; records = records[size:] {
		_, size = d.firstRecord(records)
		if name == nil || d.text(records[:size], d.tagLog, ownLog) == "" {
			named = append(named, records[:size]...)
		}
	}
	return named
}

// holdsLines reports whether any fetch or part waits.
func (c *cursor) holdsLines() bool {
	for _, fetches := range c.Fetched {
		if slices.ContainsFunc(fetches, func(records []byte) bool { return len(records) > 0 }) {
			return true
		}
	}
	return len(c.Waiting) > 0
}

// releaseFetches ends the wait of each fetch, for when the end of its request may never be read.
func (c *cursor) releaseFetches() (records []byte) {
	for _, id := range slices.Sorted(maps.Keys(c.Fetched)) {
		for _, fetch := range c.Fetched[id] {
			if len(fetch) > 0 {
				c.noteFetchOf(fetch, asker{})
				records = append(records, c.acrossCut(c.ring.named(fetch, nil, c.sincePing()))...)
			}
		}
		clear(c.Fetched[id])
	}
	return records
}
