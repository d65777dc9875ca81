package varnish

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A fetch has its host and URL as VCL has changed them, and its request has them as they came. To
// count under one key, a fetch takes its request's, and waits for that to end if it must.

// An asker is the request that a fetch under way is for.
type asker struct {
	// ID is 0 once it has ended, and Logs then has its host and URL, as treetop.vcl would log them.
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
		c.noteFetchOf(records, by)
		if by.ID != 0 && c.place < c.holds {
			c.Fetched[by.ID] = append(c.Fetched[by.ID], nil)
		} else if by.ID != 0 {
			c.Fetched[by.ID] = append(c.Fetched[by.ID], records)
			return nil
		}
		return [][]byte{d.named(records, by.Logs, "")}
	}
	if d.text(records, d.tagLink, "bereq ") == "" && c.Fetched[id] == nil {
		return [][]byte{records}
	}
	by := asker{Logs: []string{
		ownLog + "host:" + strings.TrimSpace(d.text(records, d.tagHeader, "host:")),
		ownLog + "url:" + d.text(records, d.tagURL, ""),
	}}
	last := records
	for _, last = range c.Fetched[id] {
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

// named returns a fetch's records with its request's logs, and with any later end.
func (d dialect) named(records []byte, logs []string, end string) []byte {
	_, first := d.firstRecord(records)
	parts := [][]byte{records[:first]}
	if d.text(records, d.tagLog, ownLog) == "" {
		for _, log := range logs {
			parts = append(parts, d.record(records, d.tagLog, log))
		}
	}
	if end != "" {
		parts = append(parts, d.record(records, d.tagTime, "Resp: "+end))
	}
	return bytes.Join(append(parts, records[first:]), nil)
}

// orphans returns the fetches whose requests were cut off by the end of the run.
func (c *cursor) orphans() (records []byte) {
	for _, id := range slices.Sorted(maps.Keys(c.Fetched)) {
		for _, fetch := range c.Fetched[id] {
			fetch = c.ring.named(fetch, nil, c.sincePing())
			records = append(records, c.acrossCut(fetch)...)
		}
	}
	clear(c.Fetched)
	return records
}
