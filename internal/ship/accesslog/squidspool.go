package accesslog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// squidWidths are the bytes at which a format cuts some fields, after their escaping.
type squidWidths struct{ url, control, contentType, agent int }

// readSquidSpool reads a line of Squid. Its URL comes last, since Squid escapes nothing in it.
func (p *Parser) readSquidSpool(line string, widths squidWidths) error {
	e := &p.entry
	var w [9]string // by their places alone, since an origin chooses the last
	labelled, url, whole := strings.Cut(cutWords(line, w[:]), " url=")
	if !whole || url == "" {
		return ErrTorn
	}
	ended, status, originStatus, cache, total, headers, body, contentRange := w[0], w[2], w[3], w[4], w[5], w[6], w[7], w[8]
	e.method, e.url = w[1], url
	e.ended, e.status, e.outcome = parseTime(ended), some(status), outcomeOf(cache)
	sentInAll, ok1 := number(total)
	sentHeaders, ok2 := number(headers)
	fetched, ok3 := number(body)
	if !ok1 || !ok2 || !ok3 {
		return errBadNumber
	} else if isEmpty(originStatus) && e.isForSquidsManager() {
		return errNoTraffic
	}
	// With range_offset_limit Squid fetches a whole object for a range, and logs the request as
	// soon as the range is sent. No log has the rest of the fetch, or shows whether there was any.
	if size, _ := number(contentRange[strings.LastIndexByte(contentRange, '/')+1:]); status == "206" && originStatus == "200" && (size == 0 || fetched < size) {
		e.whyMoreFetched = errRestOfRange
	}
	sent := less(sentInAll, sentHeaders)
	e.size, e.fetched = some(strconv.FormatUint(sent, 10)), fetched
	if strings.HasPrefix(cache, "TCP_CF_") && isEmpty(originStatus) {
		e.outcome = hit // it was collapsed into another request's fetch, which other caches call a hit
	}
	if e.outcome == hit {
		e.saved = less(sent, fetched)
	} else if isEmpty(originStatus) && e.outcome != tunneled && !strings.Contains(cache, "MISS") {
		e.outcome = local
	}
	e.noteCacheWord(cache)
	e.takeSquidsLabels(labelled, widths)
	if !isEmpty(e.details[originDetail].text) && e.outcome != tunneled {
		// An origin that gave no reply has Squid's error.
		e.fetch.status, e.fetch.isFirst = some(cmp.Or(strings.Trim(originStatus, "-"), status)), true
		e.fetch.isAbandoned = strings.Trim(e.fetch.status.text, "0") == ""
		e.fetch.expired, e.fetch.uncacheable = e.expired, e.uncacheable
	}
	if len(e.url) >= widths.url {
		p.noteCutURL()
	}
	return nil
}

// takeSquidsLabels reads the labelled fields, each of which is one word in percent-encoding. It passes over those that it does not know.
func (e *entry) takeSquidsLabels(text string, widths squidWidths) {
	var control, vary string
	authorized := false
	for word := range strings.FieldsSeq(text) {
		label, value, _ := strings.Cut(word, "=")
		switch d := slices.Index(detailWords[:], label); {
		case word == "v=3": // it comes before the fields that it widens
			widths.contentType, widths.agent = 110, 380
		case label == "origin" && strings.HasPrefix(value, "-:"):
			e.details[originDetail] = some("")
		case d >= 0:
			// A text that Squid has cut says nothing, unless it still has all that its key needs.
			text := percentDecoded(value)
			whole := percentDecoded(value[:max(len(value)-len("%0"), 0)])
			isCut := label == "type" && len(value) == widths.contentType && len(whole) < mostWordBytes && !strings.Contains(text, ";") ||
				label == "agent" && len(value) == widths.agent && len(whole) < mostAgentBytes
			e.details[d] = optional{text, !isCut}
		case label == "tries":
			e.fetch.hasOthers = len(value) > 1
		case label == "fetch_ms":
			e.fetchTime = some(value)
		case label == "cache_control":
			control, e.uncacheable = strings.ToLower(value), no
		case label == "vary":
			vary = percentDecoded(value)
		case label == "authorization":
			authorized = !isEmpty(value)
		}
	}
	// Squid does not log whether it kept a reply. These are the rules of HTTP, without any of the site's own.
	has := func(directive string) bool { return strings.Contains(control, directive) }
	if e.uncacheable == no {
		e.uncacheable = answerOf(e.method != "GET" && e.method != "HEAD" || has("no-store") || has("private") || vary == "*" ||
			authorized && !has("public") && !has("s-maxage") && !has("must-revalidate"))
		e.expired = max(e.expired, no)
	}
	if len(control) == widths.control && !has("no-store") && !has("private") {
		e.uncacheable = unsaid
	}
}

// percentDecoded leaves an escape that was cut off as it is.
func percentDecoded(text string) string {
	out := make([]byte, 0, len(text))
	for i := 0; i < len(text); i++ {
		b := text[i]
		if b == '%' && isHex(text[i+1:]) {
			b, i = unhex(text[i+1:]), i+2
		}
		out = append(out, b)
	}
	return string(out)
}

// isForSquidsManager reports whether a request that Squid did not pass on is for a page of its manager,
// as the keeper's questions are.
func (e *entry) isForSquidsManager() bool {
	_, hostAndPath, _ := strings.Cut(e.url, "://")
	_, path, _ := strings.Cut(hostAndPath, "/")
	return e.outcome != hit && strings.HasPrefix(path, "squid-internal-mgr/")
}
