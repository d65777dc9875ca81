package accesslog

import (
	"errors"
	"slices"
)

var (
	errLostLines = errors.New("nginx could not write some lines to the spool, as on a full disk: see its error log")
	// ErrNoModule is the cause for which a spool from before the module is partly counted.
	ErrNoModule = errors.New("nginx does not count with Treetop's module yet: install libnginx-mod-http-treetop, and run 'treetop spool setup nginx'")
)

var moduleOutcomes = map[string]outcome{"hit": hit, "miss": miss, "own": local}

// readNginxModule reads a line of Treetop's module for nginx, from the name of its format on.
// deploy/nginx-module/README.md gives the fields.
func (p *Parser) readNginxModule(format, line string) error {
	line, err := cutChecksum(line)
	if err != nil {
		return err
	}
	fields, _ := p.split(line)
	var labelled []field
	if i := slices.IndexFunc(fields, func(f field) bool { return f.label != "" }); i >= 0 {
		fields, labelled = fields[:i], fields[i:] // those come last
	}
	e := &p.entry
	e.takeDetails(labelled)
	e.expired, e.fetchTime = answerOf(labelledText(labelled, "cache").text == "EXPIRED"), some(labelledText(labelled, "fetch_ms").text)
	if status := labelledText(labelled, "origin_status"); status.given {
		cacheable, cache := labelledText(labelled, "origin_cacheable"), labelledText(labelled, "origin_cache").text
		e.fetch = fetch{status: status, isFirst: cacheable.given, expired: answerOf(cache == "EXPIRED"), uncacheable: answerOf(cacheable.text == "0")}
		e.fetch.isAbandoned = e.fetch.isFirst && status.text == "000"
	}
	if len(fields) > 1 {
		e.ended = parseTime(fields[1].text)
	}
	switch {
	case format == "nginx2lost":
		return errLostLines
	case format == "nginx2part" && len(fields) == 6:
		e.part, e.status = true, labelledText(labelled, "status")
	case format != "nginx2" || len(fields) != 11:
		return errUnfit
	}
	var ok bool
	e.method, e.host, e.url, e.escaped = fields[2].text, fields[3].text, fields[4].text, true
	e.fetched, ok = number(fields[5].text)
	if !ok {
		return errBadNumber
	} else if e.part {
		return nil
	}
	e.status, e.size, e.outcome = some(fields[7].text), some(fields[8].text), moduleOutcomes[fields[9].text]
	fetchedEarlier, ok1 := number(fields[6].text)
	sent, ok2 := number(e.size.text)
	cached, ok3 := number(fields[10].text)
	if !ok1 || !ok2 || !ok3 {
		return errBadNumber
	}
	e.saved = min(less(sent, fetchedEarlier+e.fetched), cached)
	return nil
}

// doubtWithoutModule marks a line that nginx wrote with an earlier release's maps after the upgrade.
// Those maps miss some fetches, and any block with its own access_log, which nothing watches for now.
// A backlog from before the upgrade counts as it would have then.
func (p *Parser) doubtWithoutModule() {
	e := &p.entry
	status, _ := statusCode(e.status.text)
	if !p.Upgraded.IsZero() && e.ended.After(p.Upgraded) && (isSuccess(status) || e.fetched > 0) {
		e.whyMoreFetched = ErrNoModule
	}
}
