package varnish

import (
	"bytes"
	"maps"
	"slices"
	"strings"
)

// Varnish's records have every header, with visitors' cookies and tokens. The logger saves those of
// unfinished transactions in a file, so it drops all that no line needs as soon as it reads them.

const (
	agentHeader = "user-agent:"
	// clientLog and agentLog start the records in which the logger gives a request's visitor.
	clientLog, agentLog = ownLog + "client:", ownLog + "agent:"
)

var anyText = []string{""}

// neededRecords has each tag that a line is made from, with the ways in which its text may start.
var neededRecords = map[string][]string{
	"Begin": anyText, "End": anyText, "Link": anyText, "Timestamp": anyText, "VCL_call": anyText, "VCL_return": anyText,
	"ReqStart": anyText, "ReqMethod": anyText, "BereqMethod": anyText, "ReqURL": anyText, "BereqURL": anyText,
	"RespStatus": anyText, "BerespStatus": anyText, "ReqAcct": anyText, "BereqAcct": anyText, "PipeAcct": anyText,
	"Gzip": anyText, "Hit": anyText, "HitMiss": anyText, "HitPass": anyText, "TTL": anyText, "BackendOpen": anyText,
	"ReqHeader": {"host:", agentHeader}, "BereqHeader": {"host:"},
	"RespHeader": {"content-type:"}, "BerespHeader": {"content-type:"}, "RespUnset": {"content-type:"}, "BerespUnset": {"content-type:"},
	"VCL_Log": {ownLog}, "FetchError": {"backend "}, "Debug": {failedWrite},
}

func hasPrefixFold(text []byte, prefix string) bool {
	return len(text) >= len(prefix) && bytes.EqualFold(text[:len(prefix)], []byte(prefix))
}

// appendNeeded appends those of some records that a line needs.
func (c *cursor) appendNeeded(kept, records []byte) []byte {
	d := &c.ring.dialect
	for len(records) > 0 {
		tag, size := d.firstRecord(records)
		text := records[d.headSize:size]
		isPersonal := tag == d.tagStart || tag == d.tagHeader && hasPrefixFold(text, agentHeader) || tag == d.tagLog && namesVisitor(text)
		if (c.personal || !isPersonal) && slices.ContainsFunc(d.needs[tag], func(start string) bool { return hasPrefixFold(text, start) }) {
			kept = append(kept, records[:size]...)
		} else if tag == d.tagDebug {
			kept = append(kept, d.record(records, tag, "")...) // it still shows that such records are logged
		}
		records = records[size:]
	}
	return kept
}

func namesVisitor(log []byte) bool {
	return hasPrefixFold(log, clientLog) || hasPrefixFold(log, agentLog)
}

// forgetUnneeded cleans a memory that was saved by an earlier release, or while visitors were wanted.
func (c *cursor) forgetUnneeded() {
	for id, records := range c.Open {
		c.Open[id] = c.appendNeeded(nil, records)
	}
	for _, held := range slices.Concat(slices.Collect(maps.Values(c.Fetched)), slices.Collect(maps.Values(c.Waiting))) {
		for i, records := range held {
			held[i] = c.appendNeeded(nil, records)
		}
	}
	for id, p := range c.Parts {
		c.Parts[id] = parts{p.Sent, c.appendNeeded(nil, p.Early)}
	}
	isUnneeded := func(log string) bool { return !c.personal && namesVisitor([]byte(log)) }
	for id, by := range c.Askers {
		c.Askers[id] = asker{by.ID, slices.DeleteFunc(by.Logs, isUnneeded)}
	}
	for id, a := range c.Attempts {
		c.Attempts[id] = attempt{a.Begin, slices.DeleteFunc(a.Logs, isUnneeded), a.Fetches}
	}
}

// withVisitor gives a request records of its client, and of its agent as that was before any VCL ran.
// It has no client's address unless visitors are wanted.
func (d dialect) withVisitor(records []byte) []byte {
	client, _, _ := strings.Cut(d.text(records, d.tagStart, ""), " ")
	if client == "" || d.text(records, d.tagLog, clientLog) != "" {
		return records
	}
	beforeVCL := 0
	for beforeVCL < len(records) {
		tag, size := d.firstRecord(records[beforeVCL:])
		if tag == d.tagCall {
			break
		}
		beforeVCL += size
	}
	agent := strings.TrimSpace(d.text(records[:beforeVCL], d.tagHeader, agentHeader))
	return d.withRecord(d.withRecord(records, d.tagLog, clientLog+client), d.tagLog, agentLog+agent)
}

// withRecord adds a record to a transaction, just after its first.
func (d dialect) withRecord(records []byte, tag uint32, text string) []byte {
	_, first := d.firstRecord(records)
	return slices.Concat(records[:first], d.record(records, tag, text), records[first:])
}
