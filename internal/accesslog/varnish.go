package accesslog

import (
	"cmp"
	"strconv"
	"time"
)

// Varnish logs each transaction by itself: a client's request, each ESI part of it, and each fetch.
// A fetch counts what it received. A request or a part that was a hit and started no other
// transaction counts what it sent as saved. None of that needs a memory of other lines.
//
// Two savings show only in several lines together: a body that a fetch confirmed with a 304, and
// the text of an ESI page around its parts. The parser remembers recent transactions for those. If
// it has forgotten one, as after a restart, the saving is not counted, which is the safe side.

// A transaction is what is remembered of one line, or of the ESI parts of one page.
type transaction struct {
	began     time.Time
	sent      uint64
	firstPart uint64 // the id of the first part that was seen
	confirmed bool   // it is a fetch that got a 304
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

func (m *varnishMemory) take(id uint64) transaction {
	t := cmp.Or(m.recent[id], m.older[id])
	delete(m.recent, id)
	delete(m.older, id)
	return t
}

// A relation is a Begin or a Link record: "bereq 7 bgfetch", or "req 8 esi".
type relation struct {
	side, reason string
	id           uint64
}

func parseRelation(text string) relation {
	var words [3]string
	cutWords(text, words[:])
	if words[1] == "" {
		return relation{}
	}
	id, _ := strconv.ParseUint(words[1], 10, 64)
	return relation{words[0], words[2], id}
}

func (p *Parser) readVarnishSpool(line string) error {
	e, memory := &p.entry, &p.varnish
	var vxid, begin, link, start, status, originStatus, handling, sentText, received, piped, originHost, originURL string
	var ends [4]string
	if !p.scan(line, &vxid, &begin, &link, &start, &ends[0], &ends[1], &ends[2], &ends[3], &e.method,
		&e.host, &e.url, &originHost, &originURL, &status, &originStatus, &handling, &sentText, &received, &piped) {
		return ErrTorn
	}
	began := parseTime(start)
	e.ended = cmp.Or(parseTime(max(ends[0], ends[1], ends[2], ends[3])), began)
	id, err := strconv.ParseUint(vxid, 10, 64)
	sent, ok1 := number(sentText)
	fetched, ok2 := number(max(received, piped)) // at least one is a dash
	if err != nil || !ok1 || !ok2 {
		return errBadNumber
	}
	parent, child := parseRelation(begin), parseRelation(link)
	e.status, e.size, e.outcome, e.fetched, e.escaped = some(status), some(sentText), outcomeOf(handling), fetched, true
	e.part = parent.side == "bereq" || parent.reason == "esi"
	if parent.side == "bereq" {
		e.host, e.url = originHost, originURL
	}
	if e.host == "-" {
		e.host = "localhost" // as in varnishncsa's own format
	}
	if handling == "synth" && child.side == "" {
		e.outcome = local
	}
	if isEmpty(sentText) && isEmpty(received) && isEmpty(piped) {
		if child.reason == "retry" || child.reason == "restart" {
			return errNoTraffic // the next attempt has the accounts
		}
		return errUnfinished
	}

	// Ids start again when Varnish does, so lines belong together only if their times fit too.
	memory.makeRoom(e.ended)
	code, _ := statusCode(status)
	switch {
	case parent.side == "bereq":
		request := memory.take(id)
		if originStatus != "304" {
			break
		} else if request.sent > 0 && began.Sub(request.began).Abs() < time.Minute {
			e.saved = request.sent
		} else {
			memory.put(id, transaction{began: began, confirmed: true})
		}
	case !isSuccess(code):
	case child.side == "bereq":
		// It may be a page, whose parts count for themselves. All of those are remembered only if
		// it began after the oldest line that is.
		if began.Before(memory.since) {
			break
		}
		own := less(sent, memory.take(id).sent)
		if fetch := memory.take(child.id); fetch.confirmed && !fetch.began.Before(began) {
			e.saved = own
		} else {
			memory.put(child.id, transaction{began: began, sent: own})
		}
	case e.outcome != hit:
	case child.side == "":
		e.saved = sent
	default:
		// Parts are logged in order, before their page. Whoever saw the first has seen them all.
		if parts := memory.take(id); parts.firstPart == child.id && !parts.began.Before(began) {
			e.saved = less(sent, parts.sent)
		}
	}
	if parent.reason == "esi" {
		parts := cmp.Or(memory.take(parent.id), transaction{began: began, firstPart: id})
		parts.sent += sent
		memory.put(parent.id, parts)
	}
	return nil
}
