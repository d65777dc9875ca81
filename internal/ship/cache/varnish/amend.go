package varnish

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// varnishncsa makes a line from one transaction's records, which do not always tell the truth about
// it. This file amends them first, with what the rest of the ring shows. It uses nothing but the
// ring, since a logger that was cut short must make the same lines again.

const (
	// failedWrite starts the Debug record of a write to a client that has hung up or timed out.
	failedWrite = "Write error, "
	// onlyQueued ends the Begin record of a request whose write may have failed with no such record.
	onlyQueued = " queued"
	// afterFetches, and the ids of its earlier attempts' fetches, are added to a restart's Begin record.
	afterFetches = " after"
	// ownLog starts the records in which treetop.vcl gives the host and URL that were asked for.
	ownLog = "treetop_"
	// halfPing is half of the time for which a ping's whole second stays the latest, by default.
	halfPing = 2
	// sentBody is the field of a ReqAcct record that has the size of the reply's body.
	sentBody = 4
)

// An attempt is what a transaction hands on when VCL restarts or retries it.
type attempt struct {
	// Begin is an ESI part's first record, with "restart" and its first id added. A restart's own
	// does not name the page. A retried fetch's names its first attempt.
	Begin string
	// Logs have the host and URL that were asked for. A restart has only the changed ones, and
	// treetop.vcl has unset their headers by the time of a retry.
	Logs []string
	// Fetches has afterFetches and the id of each fetch that a request's attempts have started.
	Fetches string
}

// amend returns the amended records of a transaction, which describe has checked.
func (c *cursor) amend(id uint64, records []byte) []byte {
	d, earlier := &c.ring.dialect, c.Attempts[id]
	delete(c.Attempts, id)
	if earlier.Logs != nil {
		records = d.named(records, earlier.Logs, "")
	}
	records = d.withVisitor(records)
	whole, amended := records, make([]byte, 0, len(records))
	var begin, start, ttl []byte
	var hasEnd bool
	for len(records) > 0 {
		tag, size := d.firstRecord(records)
		record := records[:size]
		records = records[size:]
		text, _, _ := bytes.Cut(record[d.headSize:], []byte{0})
		switch tag {
		case d.tagBegin:
			begin = text
			added := earlier.Fetches
			if !c.Debugs && d.countsQueued && bytes.HasPrefix(text, []byte("req ")) {
				added += onlyQueued
			}
			if earlier.Begin+added != "" {
				record = d.record(record, tag, cmp.Or(earlier.Begin, string(text))+added)
			}
		case d.tagLink:
			var next uint64
			if bytes.HasSuffix(text, []byte(" restart")) || bytes.HasSuffix(text, []byte(" retry")) {
				if earlier.Begin == "" && bytes.Contains(begin, []byte(" esi")) {
					earlier.Begin = fmt.Sprintf("%s restart %d", begin, id)
				}
				_, _ = fmt.Sscan(string(text), new(string), &next) // no transaction has the id 0
				if bytes.HasPrefix(text, []byte("req ")) {
					fetch, _, _ := strings.Cut(d.text(whole, tag, "bereq "), " ")
					earlier.Fetches = strings.TrimRight(cmp.Or(earlier.Fetches, afterFetches)+" "+fetch, " ")
				} else if earlier.Begin == "" {
					earlier.Begin = fmt.Sprintf("bereq %d retry", id)
				}
				c.Attempts[next] = attempt{earlier.Begin, d.nameOf(whole), earlier.Fetches}
				c.noteSuccessor(text)
			} else if bytes.HasPrefix(text, []byte("bereq ")) && c.fetchGoesOn(id, whole) {
				c.noteSuccessor(text)
			}
		case d.tagDebug:
			c.Debugs = c.Debugs || !d.debugsSessions
		case d.tagTime:
			switch event, at, _ := bytes.Cut(text, []byte(": ")); string(event) {
			case "Start":
				start, _, _ = bytes.Cut(at, []byte("."))
			case "Resp", "PipeSess", "BerespBody", "Error":
				hasEnd = true
			}
		case d.tagTTL:
			ttl, record = record, nil // varnishncsa takes the first, and the last has VCL's decision
		case d.tagEnd:
			amended = append(amended, ttl...)
			// A fetch that fails in its body, or that VCL abandons, has no time at its end.
			if began, _ := strconv.ParseInt(string(start), 10, 64); !hasEnd && began < c.Pinged {
				amended = append(amended, d.record(record, d.tagTime, "Error: "+c.sincePing())...)
			}
		}
		amended = append(amended, record...)
	}
	return amended
}

// deduct takes the bytes that were never sent from the body in a ReqAcct record. Over HTTP/1,
// Varnish accounts for what it queued for the socket, which for a hit is the whole object.
func deduct(accounts string, unsent uint64) string {
	fields := strings.Fields(accounts)
	if len(fields) > sentBody {
		queued, _ := strconv.ParseUint(fields[sentBody], 10, 64) // Varnish writes a number
		fields[sentBody] = strconv.FormatUint(queued-min(queued, unsent), 10)
	}
	return strings.Join(fields, " ")
}

// sincePing returns the text of a Timestamp record for about the cursor's place, or "" before any ping.
func (c *cursor) sincePing() string {
	if c.Pinged == 0 {
		return ""
	}
	return fmt.Sprintf("%d.000000 0.000000 0.000000", c.Pinged+halfPing)
}

// notePing takes the time from a worker's answer to its manager, which asks every 3 s.
func (c *cursor) notePing(text []byte) {
	if bytes.HasPrefix(text, []byte("Wr 200 ")) {
		_, _ = fmt.Sscanf(string(text), "Wr 200 %d PONG %d", new(int), &c.Pinged) // other answers change nothing
		if c.Since == 0 && bytes.Contains(text, []byte(" PONG ")) {
			c.Since = (c.Pinged + 1) * 1e6
		}
	}
}

// noteSession learns from a lone record which sessions are open, and whether vsl_mask lets Debug
// records through. If it does, each session has some, about its socket, between its Begin and its first request.
func (c *cursor) noteSession(record []byte) {
	d := &c.ring.dialect
	tag, _ := d.firstRecord(record)
	id := d.idOf(record)
	if tag == d.tagEnd {
		delete(c.Sessions, id)
	} else if !d.debugsSessions && (tag == d.tagBegin || tag == d.tagLink) {
		c.Sessions[id] = true
	}
	switch {
	case tag == d.tagDebug:
		c.Debugs, c.Watched = true, 0
	case tag == d.tagBegin && d.debugsSessions:
		c.Watched = id
	case tag == d.tagLink && id == c.Watched:
		c.Debugs, c.Watched = false, 0
	}
}
