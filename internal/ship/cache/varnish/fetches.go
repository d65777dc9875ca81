package varnish

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A fetch has its host and URL as VCL has changed them, and its request has them as they came. To
// count under one key, a fetch takes its request's. It waits for them only if its request is known
// to be under way: the cursor has read all since the fetch began, and the request has not ended.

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
	by := asker{Logs: d.nameOf(records)}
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

// hostAndURL returns those that a request asked for, even if it has been restarted.
func (d dialect) hostAndURL(records []byte) (host, url string) {
	host, url = d.text(records, d.tagLog, ownLog+"host:"), d.text(records, d.tagLog, ownLog+"url:")
	if url == "" {
		host, url = strings.TrimSpace(d.text(records, d.tagHeader, "host:")), d.text(records, d.tagURL, "")
	}
	return host, url
}

// nameOf returns them as treetop.vcl would log them.
func (d dialect) nameOf(records []byte) []string {
	host, url := d.hostAndURL(records)
	return []string{ownLog + "host:" + host, ownLog + "url:" + url}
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
