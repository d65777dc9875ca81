package accesslog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Varnish logs each transaction by itself: a client's request, each ESI part of it, and each fetch.
// A fetch counts what it received. A request or a part that was a hit and started no other
// transaction counts what it sent as saved. None of that needs a memory of other lines.
//
// Three savings show only in several lines together: a body that a fetch confirmed with a 304, a
// stale body beside a smaller fetch, and the text of an ESI page around its parts. The parser
// remembers recent transactions for those. If it has forgotten one among many, the saving
// is not counted, which is the safe side.

// A transaction is what is remembered of one line, or of the ESI parts of one page.
type transaction struct {
	began         time.Time
	sent, fetched uint64
	packed        uint64 // the size of what was sent before Varnish unpacked it, or 0
	firstPart     uint64 // the id of the first part that was seen
	cached        bool   // the body came from the cache: a request was a hit, or a fetch got a 304
	savesNothing  bool   // it stands for a request that failed, whose fetch has yet to come
}

// A varnishMemory holds between one and two times rememberedTransactions, by their ids.
type varnishMemory struct {
	recent, older map[uint64]transaction
	// Nothing that ended after since is forgotten. recent was started at recentSince.
	since, recentSince time.Time
	// latest is the latest time in a log of varnishncsa's own format.
	latest time.Time
}

const rememberedTransactions = 1 << 14

// makeRoom forgets the older transactions if there are enough recent ones.
func (m *varnishMemory) makeRoom(now time.Time) {
	if m.recent == nil || len(m.recent) >= rememberedTransactions {
		m.recent, m.older = map[uint64]transaction{}, m.recent
		m.since, m.recentSince = cmp.Or(m.recentSince, now), now
	}
}

func (m *varnishMemory) put(id uint64, t transaction) { m.recent[id] = t }

func (m *varnishMemory) get(id uint64) transaction { return cmp.Or(m.recent[id], m.older[id]) }

func (m *varnishMemory) take(id uint64) transaction {
	t := m.get(id)
	delete(m.recent, id)
	delete(m.older, id)
	return t
}

// A relation is a Begin or a Link record: "bereq 7 bgfetch", or "req 8 esi".
type relation struct {
	side, reason string
	id           uint64
	// firstTry is the id that a restarted ESI part had at first. Treetop's logger adds it.
	firstTry uint64
}

func parseRelation(text string) relation {
	var words [3]string
	cutWords(text, words[:])
	if words[1] == "" {
		return relation{}
	}
	id, _ := strconv.ParseUint(words[1], 10, 64)
	_, first, _ := strings.Cut(text, " restart ")
	firstTry, _ := strconv.ParseUint(cmp.Or(first, "0"), 10, 64)
	return relation{words[0], strings.ToLower(words[2]), id, firstTry} // the logger writes ESI for Varnish 6.0
}

var usualMethods = []string{"GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "TRACE"}

// readCheckedVarnish reads a line to which Treetop's logger has added a checksum, from its format's name on.
func (p *Parser) readCheckedVarnish(line string) error {
	line, err := cutChecksum(line)
	if err != nil {
		return err
	}
	return p.readVarnishSpool(strings.TrimPrefix(line, "varnish2 "))
}

func (p *Parser) readVarnishSpool(line string) error {
	e := &p.entry
	var vxid, begin, link, start, status, originStatus, handling, sentText, received, piped string
	var originHost, originURL, askedHost, askedURL, packedText string
	var ends [4]string
	if !p.scan(line, &vxid, &begin, &link, &start, &ends[0], &ends[1], &ends[2], &ends[3], &e.method,
		&e.host, &e.url, &originHost, &originURL, &askedHost, &askedURL,
		&status, &originStatus, &handling, &sentText, &received, &piped, &packedText) {
		return ErrTorn
	}
	began := parseTime(start)
	e.ended = parseTime(max(ends[0], ends[1], ends[2], ends[3]))
	if e.ended.IsZero() {
		e.ended = began
		p.estimateEnd() // a fetch that VCL abandons has no time at its end
	}
	p.varnish.latest = e.ended
	id, err := strconv.ParseUint(vxid, 10, 64)
	sent, ok1 := number(sentText)
	fetched, ok2 := number(max(received, piped)) // at least one is a dash
	packed, _ := number(packedText)              // Varnish logs the errors of gzip under the same tag, as text
	if err != nil || !ok1 || !ok2 {
		return errBadNumber
	}
	begin, e.queued = strings.CutSuffix(begin, " queued") // Treetop's logger adds that
	begin, isCut := strings.CutSuffix(begin, " cut")
	sent = e.surelySent(sent)
	begin, earlier, joined := strings.Cut(begin, " after") // and the fetches before a restart
	parent, child := parseRelation(begin), parseRelation(link)
	e.status, e.size, e.outcome, e.fetched, e.escaped = some(status), some(sentText), outcomeOf(handling), fetched, true
	e.part = parent.side == "bereq" || parent.reason == "esi"
	if !isEmpty(askedURL) {
		e.host, e.url = askedHost, askedURL // from treetop.vcl
	} else if parent.side == "bereq" {
		e.host, e.url = originHost, originURL
	}
	if isEmpty(e.host) {
		e.host = "localhost" // as in varnishncsa's own format
	}
	if isCut || len(e.url) >= varnishURLBytes {
		p.noteCutURL()
	}
	if parent.reason == "cut_off" { // Treetop's logger makes up this line
		e.part, e.whyMoreFetched, e.whyMoreSaved = true, errCutOff, errCutOff
		return nil
	}
	e.takeVarnishsLabels(p.fields, parent.side == "bereq", handling)
	if parent.side == "bereq" && parent.reason == "pipe" {
		return errNoTraffic // its request has the bytes, the time and the backend
	} else if parent.side == "bereq" {
		e.takeVarnishsFetch(p.fields, cmp.Or(strings.Trim(originStatus, "-"), status), parent, child, began)
	} else if handling == "pipe" {
		e.fetchTime = millisBetween(began, e.ended)
		e.fetch.status = e.status
	}
	code, _ := statusCode(status)
	if handling == "synth" && child.side == "" {
		e.outcome = local
		if !slices.Contains(usualMethods, e.method) && code/100 == 2 {
			return errNoTraffic // VCL has obeyed a command, such as a purge under a name of the site's own
		}
	}
	if isEmpty(sentText) && isEmpty(received) && isEmpty(piped) {
		// The next attempt has the accounts.
		if child.reason == "retry" {
			return nil
		} else if child.reason == "restart" {
			return errNoTraffic
		}
		return errUnfinished
	}

	p.varnish.makeRoom(e.ended)
	if !isSuccess(code) {
		if child.side == "bereq" && parent.side != "bereq" {
			p.varnish.pair(child.id, transaction{began: began, savesNothing: true}) // or its fetch would be kept
		}
		e.outcome, child = miss, relation{} // an error saves nothing
	}
	t := transaction{began: began, sent: sent, packed: packed, fetched: fetched, cached: e.outcome == hit || originStatus == "304"}
	if parent.reason == "restart" || parent.firstTry != 0 {
		child = p.joinAttempts(&t, child, strings.Fields(earlier), joined)
	}
	e.saved = p.varnish.saved(id, parent, child, t)
	return nil
}

// takeVarnishsLabels reads the labelled fields that any line has.
func (e *entry) takeVarnishsLabels(fields []field, isFetch bool, handling string) {
	e.takeDetails(fields)
	e.fetchTime = some("0")
	e.noteCacheWord(handling)
	// The fetch of any other miss shows whether that was uncacheable.
	if mark := labelledText(fields, "hit_miss"); mark.given && e.uncacheable != yes {
		e.uncacheable = answerOf(!isEmpty(mark.text) || !isEmpty(labelledText(fields, "hit_pass").text))
	}
	// An earlier logger gave a fetch its backend as its peer. Varnish adds the client to the end of X-Forwarded-For.
	if forwarded := labelledText(fields, "forwarded"); forwarded.given && isFetch {
		e.details[clientDetail].text = forwarded.text[strings.LastIndexAny(forwarded.text, ", ")+1:]
	}
	if isEmpty(e.details[clientDetail].text) { // the line of a fetch has had to go without its request
		e.details[clientDetail], e.details[agentDetail] = optional{}, optional{}
	}
}

func millisBetween(from, to time.Time) optional {
	return some(strconv.FormatInt(max(to.Sub(from).Milliseconds(), 0), 10))
}

// takeVarnishsFetch reads those of a fetch, which began at a time and got a status.
func (e *entry) takeVarnishsFetch(fields []field, status string, parent, child relation, began time.Time) {
	get := func(label string) string { return labelledText(fields, label).text }
	e.fetchTime = millisBetween(began, e.ended)
	if waited, ok := scaled(get("waited"), 1000); ok && child.reason == "retry" {
		e.fetchTime = some(strconv.FormatUint(waited, 10)) // it has no time at its end
	}
	var asker [3]string
	cutWords(get("asker"), asker[:])
	reason, sent, handling := strings.ToLower(asker[0]), asker[1], asker[2]
	e.uncacheable = answerOf(strings.HasSuffix(get("ttl"), " uncacheable") || parent.reason == "pass" || handling == "pass")
	e.fetch = fetch{status: some(status), isFirst: true, uncacheable: e.uncacheable}
	sentCode, _ := statusCode(sent)
	if sentCode != 0 {
		e.status = some(sent) // its bytes count under the status that the client got
	}
	isLast := child.reason != "retry" && parent.reason != "bgfetch"
	if code, _ := statusCode(status); handling == "" && e.uncacheable == yes && isLast && parent.reason != "pass" && isSuccess(code) {
		e.explainsMiss, e.uncacheable = true, unsaid // its request may or may not have counted that
	} else {
		e.explainsMiss = isLast && reason != "esi" && handling == "miss" && isSuccess(sentCode)
	}
	// One that could not connect names its backend only in the error, as in "backend shop: unhealthy".
	if origin := &e.details[originDetail]; origin.given && isEmpty(origin.text) {
		origin.text = noValue
		if rest, named := strings.CutPrefix(get("failed"), "backend "); named {
			origin.text, _, _ = strings.Cut(rest, ":")
		}
	}
}

// longestAttempts bounds the time from a fetch to a restart, which may follow several timeouts.
const longestAttempts = time.Hour

// joinAttempts charges a restarted request with its earlier fetches, which may be of the very body that
// is now a hit. One whose line has yet to come takes the place of its own fetch, which it returns.
// One that may have been forgotten leaves the saving unknown.
func (p *Parser) joinAttempts(t *transaction, child relation, fetches []string, known bool) relation {
	for _, text := range fetches {
		id, _ := strconv.ParseUint(text, 10, 64) // no fetch has the id 0
		if fetch := p.varnish.take(id); t.began.Sub(fetch.began).Abs() <= longestAttempts {
			t.fetched += fetch.fetched
		} else if child.side != "bereq" && fetch.began.IsZero() && t.began.After(p.varnish.since) {
			child = relation{side: "bereq", id: id}
		} else {
			known = false
		}
	}
	if !known {
		t.fetched = maxValue // so it saves nothing
		if t.sent > 0 && (t.cached || p.varnish.get(child.id).cached) {
			p.entry.whyMoreSaved = errManySteps
		}
	}
	return child
}

// saved returns the saving that a transaction shows, alone or with those that are remembered.
// Ids start again when Varnish does, so two belong together only if their times fit too.
func (m *varnishMemory) saved(id uint64, parent, child relation, t transaction) uint64 {
	if parent.reason == "esi" {
		parts := cmp.Or(m.take(parent.id), transaction{began: t.began, firstPart: cmp.Or(parent.firstTry, id)})
		parts.sent += t.sent
		m.put(parent.id, parts)
	}
	if (child.side != "" || t.fetched > 0) && t.packed > 0 {
		t.sent = min(t.sent, t.packed) // its fetch or its parts are measured while they are packed
	}
	switch {
	case parent.reason == "retry":
		return m.pair(parent.id, t) // its request knows it by its first attempt
	case parent.side == "bereq":
		return m.pair(id, t)
	case child.side == "bereq":
		// It may be a page, whose parts count for themselves. All of those are remembered only if
		// it began after the oldest line that is.
		if !t.began.Before(m.since) {
			t.sent = less(t.sent, m.take(id).sent)
			return m.pair(child.id, t)
		}
	case !t.cached:
	case child.side == "":
		return less(t.sent, t.fetched)
	default:
		// Parts are logged in order, before their page. Whoever saw the first has seen them all.
		if parts := m.take(id); parts.firstPart == child.id && !parts.began.Before(t.began) {
			return less(t.sent, parts.sent+t.fetched)
		}
	}
	return 0
}

// pair takes a fetch or its request, which come in either order. The second shows the saving.
func (m *varnishMemory) pair(fetchID uint64, t transaction) uint64 {
	other := m.take(fetchID)
	beganMeanwhile := other.began.After(t.began) && other.began.Before(m.latest.Add(time.Minute))
	if !beganMeanwhile && t.began.Sub(other.began).Abs() > time.Minute {
		m.put(fetchID, t)
	} else if t.cached || other.cached {
		return less(t.sent+other.sent, t.fetched+other.fetched)
	}
	return 0
}
