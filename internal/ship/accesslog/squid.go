package accesslog

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// Squid cuts a record after squidRecordBytes. That takes its newline too, so the next record goes
// on in the same line. Its stdio module writes a zero byte between the two.
const squidRecordBytes = 8191

// squidAfterSeconds is how a native record goes on after the seconds that start it.
const squidAfterSeconds = `\.\d{3} +-?\d+ \S+ \w+/\d+ `

var (
	squidRecordStart = regexp.MustCompile(`^\d+` + squidAfterSeconds)
	squidRecordRest  = regexp.MustCompile(`^` + squidAfterSeconds)
	// With log_mime_hdrs, headers follow the peer and the type. A client can forge a record in
	// them, but Squid escapes its brackets.
	squidHeadersStart = regexp.MustCompile(` \w+/\S+ \S* \[`)
	squidWholeHeaders = regexp.MustCompile(` \[[^\[\]]*\] \[[^\[\]]*\]$`)
)

// endOfSquidRecord returns where Squid has cut a line's first record and gone on with another, or
// else the line's length.
func endOfSquidRecord(line []byte) int {
	if len(line) <= squidRecordBytes || !squidRecordStart.Match(line) {
		return len(line)
	}
	end := squidRecordBytes + headersStart(string(line[:squidRecordBytes]))
	if len(line) <= end || !squidRecordStart.Match(bytes.TrimLeft(line[end:], "\x00")) {
		return len(line)
	}
	return end
}

// headersStart returns where the headers of log_mime_hdrs start in a line, or 0. Squid writes them
// apart, and cuts them too after squidRecordBytes.
func headersStart(line string) int {
	if at := squidHeadersStart.FindStringIndex(line); at != nil {
		return at[1] - len(" [")
	}
	return 0
}

// readSquid reads a line in one of Squid's built-in formats, or returns errUnfit.
func (p *Parser) readSquid(line string) error {
	read := p.readSquidHTTPD
	var first [1]string
	cutWords(line, first[:])
	if seconds, millis, _ := strings.Cut(first[0], "."); isDigits(seconds) && isDigits(millis) {
		read = p.readSquidNative
	}
	p.line = layoutReading{form: squidForm, shape: uint32(squidForm)}
	if err := read(line); err != nil {
		if err == errUnfit {
			p.line = layoutReading{}
		}
		return err
	}
	if strings.Contains(line, "HIER_NONE") && p.entry.isForSquidsManager() {
		return errNoTraffic
	}
	if p.line.form == squidForm {
		p.checkSquidQuery()
	}
	return nil
}

// checkQueryIfSquids is for a line in a format of the operator's own, with the word of its cache status.
func (p *Parser) checkQueryIfSquids(word string) {
	if strings.HasPrefix(word, "TCP_") || p.rules.Format == "squid" {
		p.checkSquidQuery()
	}
}

// checkSquidQuery notices Squid's default, which is to log a query as a bare question mark. A client
// may send that too, so it counts if the log has whole queries. Those of errors show nothing, since
// Squid does not cut a URL that it could not parse.
func (p *Parser) checkSquidQuery() {
	_, query, has := strings.Cut(p.entry.url, "?")
	if status, _ := statusCode(p.entry.status.text); !has || p.entry.status.given && !isSuccess(status) {
		return
	} else if query != "" {
		p.setTrait(keepsQueries, 1)
	} else if !p.rules.DropQuery && !p.shows(keepsQueries) {
		p.entry.badKey = errCutQuery
	}
}

func (p *Parser) readSquidNative(line string) error {
	var words [7]string // the time, the duration, the client, the statuses, the size, the method, the URL
	rest := cutWords(line, words[:])
	if hasLaterSquidRecord(line) || strings.IndexByte(line, '.') > secondsDigits {
		return errJoined
	}
	cache, status, _ := strings.Cut(words[3], "/")
	cache, _, _ = strings.Cut(cache, ":")
	if !isDigits(status) || !isDigits(words[4]) || rest == "" && len(line) < squidRecordBytes-1 {
		return errUnfit
	}
	e := &p.entry
	e.ended, e.outcome, e.status = parseTime(words[0]), outcomeInLog(cache), some(status)
	e.size, e.method, e.url = some(words[4]), words[5], words[6]
	e.noteCacheWord(cache)
	var last [3]string // the user, the peer, the type
	added := cutWords(rest, last[:])
	e.details[clientDetail] = some(words[2])
	if route, peer, ok := strings.Cut(last[1], "/"); ok {
		e.details[originDetail], e.details[typeDetail] = some(peer), some(last[2])
		p.allowForTrafficServer(route, words[1], line[strings.Index(line, words[0])+len(words[0]):])
	}
	if rest == "" && len(line) >= squidRecordBytes {
		p.noteCutURL()
	}
	// The native format has whole URLs. With a path it is the operator's, and may have a host.
	if isPath(e.url) {
		p.doubtHostIn(words[2] + " " + last[0] + " " + last[2] + added)
		if slices.ContainsFunc(strings.Fields(strings.ReplaceAll(added, `"`, "")), mayBeHost) {
			p.doubtMissingHost()
		}
	}
	return nil
}

// hasLaterSquidRecord reports whether a second record starts within a line, as after a write that
// a full disk has torn. It cannot be counted, since a user's name can be made to look the same.
func hasLaterSquidRecord(line string) bool {
	if cut := len(line) - squidRecordBytes; cut > 0 && headersStart(line) == cut {
		line = line[:cut]
	} else if strings.HasSuffix(line, "]") {
		line = squidWholeHeaders.ReplaceAllString(line, "")
	}
	for i := secondsDigits + 1; i+4 < len(line); i++ {
		if line[i] == '.' && line[i+4] == ' ' && isDigits(line[i+1:i+4]) && squidRecordRest.MatchString(line[i:]) {
			return true
		}
	}
	return false
}

// readSquidHTTPD reads Squid's common and combined formats, which end as in TCP_MISS:HIER_DIRECT.
// They escape no quotation marks, so only the words around the headers can be trusted.
func (p *Parser) readSquidHTTPD(line string) error {
	line = strings.TrimRight(line, blanks)
	cache, _, ok := strings.Cut(line[strings.LastIndexByte(line, ' ')+1:], ":")
	if !ok || !strings.HasPrefix(cache, "TCP_") && !strings.Contains(cache, "NONE") || strings.HasSuffix(line, `"`) {
		return errUnfit
	}
	front, request, _ := strings.Cut(line, `] "`)
	var words [5]string // the method, the URL, the protocol, the status, the size
	rest := cutWords(request, words[:])
	if !strings.HasSuffix(words[2], `"`) || !isDigits(words[3]) || !isDigits(words[4]) {
		return errUnfit
	} else if isPath(words[1]) {
		return errUnfit // Squid's own formats have whole URLs, so another field may be the host
	} else if strings.Contains(rest, `] "`) && laterRequest.MatchString(rest) {
		return errJoined
	}
	e := &p.entry
	e.ended, e.outcome = parseTime(front[strings.LastIndexByte(front, '[')+1:]), outcomeInLog(cache)
	e.method, e.url, e.status, e.size = words[0], words[1], some(words[3]), some(words[4])
	e.noteCacheWord(cache)
	cutWords(front, words[:1])
	e.details[clientDetail] = some(words[0])
	return nil
}

var laterRequest = regexp.MustCompile(`\d\] "\S+ \S+ \S+" \d+ \d+ `)
