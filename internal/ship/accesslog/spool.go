package accesslog

import (
	"bytes"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// The settings in deploy/caches write lines that start with spoolMark and the name of their format,
// and end with spoolEnd. The caches escape a client's tabs, so the mark starts nothing else.
const spoolMark, spoolEnd = "\ttreetop ", " ."

// These lengths are set in deploy/caches. A field that has its full length was cut.
const nginxPartsBytes, squidURLBytes, varnishURLBytes = 2000, 7100, 8191

// endOfSpoolRecord returns where a second record starts in a line, or else the line's length.
func endOfSpoolRecord(line []byte) int {
	if n := bytes.Index(line[1:], []byte(spoolMark)); n >= 0 {
		return 1 + n
	}
	return len(line)
}

// readSpool reads what follows the mark.
func (p *Parser) readSpool(line string) error {
	p.setTrait(isSpool, 1)
	p.entry.measured = true
	all, whole := strings.CutSuffix(line, spoolEnd)
	format, line, _ := strings.Cut(all, " ")
	switch {
	case !whole:
		return ErrTorn
	case strings.HasPrefix(format, "nginx2"):
		return p.readNginxModule(format, all)
	case format == "cutoff":
		return p.readCutOff(all)
	case format == "nginx1":
		return p.readNginxSpool(line)
	case format == "varnish2":
		return p.readCheckedVarnish(all)
	case format == "varnish1":
		return p.readVarnishSpool(line)
	case format == "squid1":
		return p.readSquidSpool(line, squidWidths{url: 7900})
	case format == "squid2":
		return p.readSquidSpool(line, squidWidths{squidURLBytes, 96, 64, 256})
	}
	return errUnfit
}

// readCutOff reads the line which says that a cache ended at some time, with requests that it never logged.
func (p *Parser) readCutOff(line string) error {
	line, err := cutChecksum(line)
	e := &p.entry
	e.ended, e.url = parseTime(strings.TrimPrefix(line, "cutoff ")), "/"
	e.part, e.whyMoreFetched, e.whyMoreSaved = true, errCutOff, errCutOff
	return err
}

// scan stores the fields of a line, and reports whether it has just so many. It skips any
// labelled ones after them, which a later release may add.
func (p *Parser) scan(line string, into ...*string) bool {
	fields, closed := p.split(line)
	if !closed || len(fields) < len(into) || slices.ContainsFunc(fields[len(into):], func(f field) bool { return f.label == "" }) {
		return false
	}
	for i, f := range fields[:len(into)] {
		*into[i] = f.text
	}
	return true
}

// readNginxSpool reads the line of a request or of a subrequest. Each counts what it fetched
// itself. A request's line also lists what its subrequests fetched, which it has not saved.
func (p *Parser) readNginxSpool(line string) error {
	e := &p.entry
	var ended, isRequest, status, size, cache, bodies, received, parts, partHit string
	if !p.scan(line, &ended, &isRequest, &e.method, &e.host, &e.url, &status, &size, &cache, &bodies, &received, &parts, &partHit) {
		return ErrTorn
	}
	e.part = isRequest == "0" && !isEmpty(e.url) // a subrequest has its request's URL
	e.ended, e.status, e.size, e.escaped = parseTime(ended), some(status), some(size), true
	e.outcome = outcomeOf(cache)
	e.noteCacheWord(cache)
	if isEmpty(cache) && isEmpty(bodies) {
		e.outcome = local
	}
	if status == "101" {
		bodies = received // what follows an upgrade is not a body to nginx
	}
	sent, ok1 := number(size)
	fetched, ok2 := sum(bodies)
	partsUnknown := parts == "?" // an upgrade has turned log_subrequest off
	fetchedByParts, ok3 := sum(strings.TrimPrefix(parts, "?"))
	if !ok1 || !ok2 || !ok3 {
		return errBadNumber
	}
	e.fetched = fetched
	unlisted, known := p.unlistedFetches()
	promised, _ := number(p.fields[len(p.fields)-3].label) // only a request that fetched slices has one
	lacksSlice := sent < promised || promised > 0 && e.outcome == miss && isEmpty(partHit) && sent > fetched+fetchedByParts+unlisted
	note := p.fields[len(p.fields)-4].label
	unlogged := rangeBytes(note)
	// nginx hangs up on a reply that fails the client's range or condition, and logs none of its body.
	if (status == "416" || status == "412") && e.outcome == miss && !isEmpty(cache) && fetched == 0 {
		e.whyMoreFetched = errRefusedRange
	} else if unlogged > 0 || lacksSlice && !isEmpty(cache) && e.method != "HEAD" {
		e.whyMoreFetched = errLastSlice
	}
	if !e.part && (e.outcome == hit || !isEmpty(partHit)) {
		e.saved = less(sent, fetched+fetchedByParts+unlisted)
	}
	if partsUnknown {
		e.saved, e.whyMoreSaved, e.whyMoreFetched = 0, ErrNoModule, ErrNoModule
	} else if e.saved > 0 && len(parts) >= nginxPartsBytes && !known {
		e.saved, e.whyMoreSaved = 0, errManySteps
	} else if e.saved > 0 && unlogged > 0 {
		e.saved, e.whyMoreSaved = less(e.saved, unlogged), errLastSlice
	} else if note == "EXPIRED" && cache == "STALE" {
		e.saved, e.whyMoreSaved, e.whyMoreFetched = 0, errLeftUpdate, errLeftUpdate
	}
	p.doubtWithoutModule()
	return nil
}

// rangeBytes returns the length of a range such as 300-599/1000, or 0 if text is none.
func rangeBytes(text string) uint64 {
	from, rest, isRange := strings.Cut(text, "-")
	if !isRange {
		return 0
	}
	to, _, _ := strings.Cut(rest, "/")
	first, _ := number(from)
	last, _ := number(to)
	return less(last, first) + 1
}

// unlistedFetches returns what a request's earlier lines fetched once its list was full. Its id labels
// the last field from the line that filled the list, and the field before that in all later lines.
func (p *Parser) unlistedFetches() (fetched uint64, known bool) {
	e, m := &p.entry, &p.varnish
	wasFull, isFull := p.fields[len(p.fields)-2].label, p.fields[len(p.fields)-1].label
	if isFull == "" {
		return 0, false
	}
	id := xxh3.HashString(isFull)
	m.makeRoom(e.ended)
	t := m.take(id)
	t.fetched += e.fetched
	if wasFull == "" {
		t = transaction{began: e.ended}
	}
	known = !t.began.IsZero()
	if known && e.part {
		m.put(id, t)
	}
	return less(t.fetched, e.fetched), known
}

// sum adds up one of nginx's lists, which has a number for each server that it tried.
func sum(list string) (total uint64, ok bool) {
	for text := range strings.FieldsFuncSeq(list, isListSeparator) {
		n, ok := number(text)
		if !ok {
			return 0, false
		}
		total += n
	}
	return total, total <= maxValue
}

// less returns a - b, or 0 if b is larger.
func less(a, b uint64) uint64 { return a - min(a, b) }
