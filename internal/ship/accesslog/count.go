package accesslog

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// The indexes of Measures, and then of item.MissCounters and item.ErrorCounters.
const (
	requests = iota
	hits
	misses
	bytesServed
	bytesSaved
	bytesMissed
	expired
	uncacheable
	fetchTime
	errors4xx
	errors5xx
	measures
)

// maxValue refuses a size that only a damaged line could have, before it fills a counter for good.
const maxValue = 1 << 40

// An optional is a field that a line may lack. One that is given may be empty.
type optional struct {
	text  string
	given bool
}

func some(text string) optional { return optional{text, true} }

// An entry holds the fields of a line, whatever its format.
type entry struct {
	key, url, host, method string
	// escaped means that a backslash in url or host starts an escape.
	escaped      bool
	status, size optional
	outcome      outcome
	own          [item.MaxCounters]optional // the fields of counters that are not Measures
	ownInWholes  [item.MaxCounters]optional // the same in whole units: see unitOf
	details      [details]optional
	ended        time.Time
	hasOddTime   bool   // a field looks like a time, and cannot be read
	times        uint64 // how many requests the line stands for

	// badKey, whyNoSize and whyNoOutcome are the causes for which those fields cannot be trusted.
	badKey, whyNoSize, whyNoOutcome error
	// whyOtherKey is the cause for which a line that counts may belong to another key.
	whyOtherKey error
	// redacted is the whole line, if Redact has changed it.
	redacted string

	// measured means that the line says what was fetched and saved.
	measured       bool
	fetched, saved uint64
	// whyMoreFetched is the cause for which fetched is only a lower bound.
	whyMoreFetched error
	// whyMoreSaved is the cause for which saved is only a lower bound.
	whyMoreSaved error
	// whyMoreSent is the cause for which size and saved are only lower bounds.
	whyMoreSent error
	// queued means that size is what Varnish meant to send, whether or not the client took it.
	queued bool
	// part means that the line is of work done for a request that has a line of its own.
	part bool
	// fetch is what a spool's line says of one request to an origin.
	fetch fetch
	// explainsMiss means that a part's uncacheable is that of its request, whose own line could not know it.
	explainsMiss bool

	// expired and uncacheable are the reasons for a miss, and fetchTime is a spool's, in milliseconds.
	expired, uncacheable answer
	fetchTime            optional
}

// socketBuffer is Linux's first send buffer. Every cache counts as sent what the kernel has taken.
const socketBuffer = 16 << 10

// surelySent returns how much of a body of the logged size is known to have left the cache.
func (e *entry) surelySent(size uint64) uint64 {
	if e.queued && size > socketBuffer {
		size, e.whyMoreSent = socketBuffer, errOnlyQueued
	}
	return size
}

// count turns p.entry into a key and its increments.
func (p *Parser) count(r *Record) error {
	e := &p.entry
	e.asTunnel()
	served := !e.part && e.asksForObject()
	if e.status.given && !e.part {
		var ok bool
		r.Status, ok = statusCode(e.status.text)
		if !ok {
			return errBadStatus
		}
		served = served && isSuccess(r.Status)
	}
	if !served && !e.part {
		e.saved, e.whyMoreSaved = 0, nil
	}
	// Unless its class is counted, an error that fetched nothing makes no key: a scanner's thousands of paths would each take a row.
	failed := !e.part && p.countsError(r.Status) && e.asksForObject()
	onlyError := !served && e.fetched+e.saved == 0 && cmp.Or(e.whyMoreSaved, e.whyMoreFetched) == nil
	if onlyError && !failed && !p.fetchCounts() {
		return errNoTraffic
	}
	key, err := p.key()
	if err != nil && (e.measured || failed) {
		if e.fetched == 0 && !failed {
			return errNoTraffic
		}
		key, err, served, e.saved = noURLKey, nil, false, 0
	}
	if served && !e.measured {
		err = cmp.Or(err, e.badKey)
	}
	if err != nil {
		return err
	}

	amounts := [measures]uint64{bytesSaved: e.saved, bytesMissed: e.fetched}
	doubts := [len(amounts)]error{bytesSaved: e.whyMoreSaved, bytesMissed: e.whyMoreFetched}
	if slices.Contains(p.measures, fetchTime) {
		amounts[fetchTime], doubts[fetchTime] = e.fetchMillis()
	}
	if e.whyMoreFetched == errCutOff { // a whole request is missing, of any kind
		for i := range doubts {
			doubts[i] = errCutOff
		}
	} else if failed {
		amounts[classOf(r.Status)] = 1
	} else if !e.status.given && !e.part {
		doubts[errors4xx], doubts[errors5xx] = errNoStatus, errNoStatus
	}
	if e.explainsMiss && e.uncacheable == yes {
		amounts[uncacheable] = 1
	} else if e.explainsMiss && e.uncacheable == unsaid {
		doubts[uncacheable] = errNoCacheable
	}
	if served {
		size, ok := number(e.size.text)
		if !ok {
			return errBadNumber
		}
		amounts[requests], amounts[bytesServed] = 1, e.surelySent(size)
		switch e.outcome {
		case hit:
			amounts[hits] = 1
		case miss:
			amounts[misses] = 1
			e.countMiss(&amounts, &doubts)
		case unknown:
			doubts[hits] = cmp.Or(e.whyNoOutcome, errNoCache)
			doubts[misses], doubts[expired], doubts[uncacheable] = doubts[hits], doubts[hits], doubts[hits]
		}
		if !e.size.given {
			doubts[bytesServed] = cmp.Or(e.whyNoSize, errNoSize)
		}
		if !e.measured {
			// What a miss queued was fetched, even if it was never sent.
			amounts[bytesSaved], amounts[bytesMissed] = amounts[hits]*amounts[bytesServed], amounts[misses]*size
			doubts[bytesSaved] = cmp.Or(doubts[bytesServed], doubts[hits])
			doubts[bytesMissed] = doubts[bytesSaved]
		}
	}
	if e.whyMoreSent != nil && served {
		doubts[bytesServed] = e.whyMoreSent
		if e.measured || e.outcome == hit {
			doubts[bytesSaved] = e.whyMoreSent
		}
	}

	p.unknown, p.silent = p.unknown[:0], p.silent[:0]
	for i, measure := range p.measures {
		var doubt error
		if measure >= 0 {
			p.values[i], doubt = amounts[measure], doubts[measure]
			r.BytesServed = r.BytesServed || (measure == bytesSaved || measure == bytesMissed) && served && !e.measured && doubt == nil
		} else if onlyError {
			p.values[i] = 0
		} else if n, given, ok := p.ownValue(i); !ok {
			return errBadNumber
		} else if given {
			p.values[i] = n
		} else {
			p.values[i], doubt = 0, errNoField
		}
		p.values[i] *= e.times
		if e.whyMoreFetched == ErrNoModule { // whole requests may be missing beside this one
			doubt = cmp.Or(doubt, ErrNoModule)
		}
		// A spool keeps far more of a URL than a key does, so one that it has cut still counts.
		if !onlyError || p.values[i] > 0 {
			doubt = cmp.Or(doubt, e.badKey, e.whyOtherKey)
			if e.hasOddTime && e.ended.IsZero() {
				doubt = cmp.Or(doubt, errBadTime)
			}
		}
		if doubt != nil {
			p.unknown = append(p.unknown, p.rules.Counters[i])
			r.Unknown, r.Cause = p.unknown, cmp.Or(r.Cause, doubt)
			if doubt != e.whyMoreSent && doubt != e.whyMoreFetched && doubt != e.whyMoreSaved {
				p.silent = append(p.silent, p.rules.Counters[i])
				r.Silent = p.silent
			}
		}
	}
	p.lastOthers = p.others(key)
	r.Key, r.Values, r.Others = key, p.values, &p.lastOthers
	return nil
}

// asksForObject is false for a CONNECT that is no tunnel, and for the methods by which sites empty their caches.
// Those have many variants, as SOFTPURGE and BANALL, but beside a key a method may be any word.
func (e *entry) asksForObject() bool {
	method := strings.ToUpper(e.method)
	switch {
	case method == "GET":
		return true
	case method == "CONNECT":
		return false
	case e.key != "":
		return method != "PURGE" && method != "BAN" && !slices.Contains(purges, e.method)
	}
	return !slices.ContainsFunc(purges, func(word string) bool { return strings.Contains(method, word) })
}

var purges = []string{"PURGE", "SOFTPURGE", "BAN", "XKEY", "REFRESH", "INVALIDATE", "FLUSH", "EVICT", "EXPIRE"}

// classOf returns the index of the counter of an error's status.
func classOf(status int) int { return errors4xx + status/100 - 4 }

func (p *Parser) countsError(status int) bool {
	return 400 <= status && status < 600 && slices.Contains(p.measures, classOf(status))
}

func isSuccess(status int) bool { return 200 <= status && status < 400 }

// statusCode reads a status such as 404, 404.0 or "404 Not Found". A dash is 0: no reply was sent.
func statusCode(text string) (int, bool) {
	text, _, _ = strings.Cut(strings.TrimSpace(text), " ")
	n, ok := number(text)
	return int(n), ok && text != "" && (n == 0 || isStatus(text) || 100 <= n && n <= 999)
}

// number reads a whole number, however JSON may spell it. An empty field is 0.
func number(text string) (uint64, bool) {
	if isEmpty(text) {
		return 0, true
	}
	if n, err := strconv.ParseUint(text, 10, 64); err == nil {
		return n, n <= maxValue
	}
	f, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil || f < 0 || f > maxValue || f != math.Trunc(f) {
		return 0, false
	}
	return uint64(f), true
}

// An outcome says where the body of a reply came from.
type outcome int

const (
	unknown outcome = iota
	hit
	miss
	local    // the server made the reply itself, which only a spool shows
	tunneled // Squid passed it through a CONNECT, which asTunnel makes a miss
)

// outcomeOf reads a cache status: a word of nginx, Varnish or Squid, an X-Cache header such as
// "HIT from gate", or a Cache-Status header (RFC 9211). A list is of several caches, and unknown.
func outcomeOf(status string) outcome {
	status = strings.ToUpper(strings.TrimSpace(status))
	switch status {
	case "HIT", "STALE", "UPDATING", "REVALIDATED": // of a revalidated object only headers are fetched
		return hit
	case "", "-", "MISS", "EXPIRED", "BYPASS", "PASS", "PIPE", "SYNTH", "HITMISS", "HITPASS", "NONE":
		return miss
	}
	if strings.Contains(status, ",") {
		return unknown
	}
	if word, _, ok := strings.Cut(status, " FROM "); ok {
		return outcomeOf(word)
	}
	result := unknown
	if _, parameters, ok := strings.Cut(status, ";"); ok {
		for parameter := range strings.SplitSeq(parameters, ";") {
			parameter = strings.TrimSpace(parameter)
			if parameter == "HIT" {
				return hit
			} else if strings.HasPrefix(parameter, "FWD=") {
				return miss
			}
		}
	} else if strings.Contains(status, "_") {
		if end := strings.IndexAny(status, ":/"); end >= 0 {
			status = status[:end] // Squid's peer or the HTTP status follows
		}
		for word := range strings.SplitSeq(status, "_") {
			// These two are of Squid's TCP_REFRESH_UNMODIFIED and TCP_REFRESH_FAIL_OLD.
			if o := outcomeOf(word); o == hit || word == "UNMODIFIED" || word == "OLD" {
				return hit
			} else if word == "TUNNEL" {
				return tunneled
			} else if o == miss && word != "" || word == "TCP" {
				result = miss
			}
		}
	}
	return result
}
