package accesslog

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// HAProxy's `option httplog` and `option httpslog` write these fields. The blocks in braces have the
// headers that it was told to capture, and are often absent.
//
//	client:port [start] frontend backend/server TR/Tw/Tc/Tr/Ta status bytes cookie cookie state
//	    connections queues {request's} {reply's} "request"

// haproxyMessage matches what HAProxy says of itself, and of a connection that never had a request.
var haproxyMessage = regexp.MustCompile(`^(?:\[(?:NOTICE|WARNING|ALERT)\] |(?:Backup )?Server \S+/\S+ |(?:Health|Agent) check for (?:backup )?server \S+/\S+ |` +
	`\S+/\S+ changed its |\S+:\d+ \[[\w/:.]+\] \S+/\S+: )`)

// afterHAProxysRequest is what `option httpslog` adds: five codes, and the name, version and cipher of TLS.
var afterHAProxysRequest = regexp.MustCompile(`^(?: (?:[\w-]+/){4}[\w-]+ \S+/\S+/\S+)?\s*$`)

// readHAProxy reads a line in one of those formats, or returns errUnfit.
func (p *Parser) readHAProxy(line string) error {
	if blank := strings.IndexByte(line, ' '); blank < 0 || !strings.HasPrefix(line[blank:], " [") {
		return errUnfit
	}
	var words [12]string
	rest := cutWords(line, words[:])
	client, timers, status, size := words[0], words[4], words[5], words[6]
	backend, server, hasServer := strings.Cut(words[3], "/")
	port, began := strings.LastIndexByte(client, ':'), parseTime(words[1])
	if port < 0 || !hasServer || began.IsZero() {
		return errUnfit
	} else if strings.Count(timers, "/") == 2 && len(words[6]) == len("--") && words[9] == "" {
		return errTCPLog
	}
	lasted, err := strconv.ParseInt(timers[strings.LastIndexByte(timers, '/')+1:], 10, 40)
	if err != nil || strings.Count(timers, "/") != 4 || len(words[9]) != len("----") || strings.Count(words[10], "/") != 4 || strings.Count(words[11], "/") != 1 {
		return errUnfit
	}
	// HAProxy escapes the quotation marks and braces that a visitor sends.
	captures, request, hasRequest := strings.Cut(rest, `"`)
	request, after, _ := strings.Cut(request, `"`)
	captured, ok := splitCaptures(trimBlanks(captures))
	if !hasRequest && strings.HasPrefix(rest, " {") && !strings.Contains(rest[strings.LastIndexByte(rest, '{'):], "} ") {
		return errCutURL
	} else if !ok || after != "" && !afterHAProxysRequest.MatchString(after) {
		return errUnfit
	}

	e := &p.entry
	p.line = layoutReading{form: haproxyForm, shape: uint32(haproxyForm), outline: uint32(haproxyForm)}
	e.ended, e.status, e.size = began.Add(time.Duration(lasted)*time.Millisecond), some(status), some(size)
	if status == "-1" {
		return errNoTraffic // the client left before any reply
	} else if strings.HasPrefix(size, "+") {
		e.size, e.whyNoSize = optional{}, errLoggedEarly
	}
	e.details[clientDetail], e.details[originDetail] = some(client[:port]), some("")
	switch {
	case server == "<CACHE>":
		e.outcome = hit
	case strings.HasPrefix(server, "<"): // <NOSRV>, <STATS> or a service
		e.outcome = local
	default:
		e.outcome, e.details[originDetail] = miss, some(backend+":"+server)
	}
	var parts [3]string // the method, the URL, the protocol
	cutWords(request, parts[:])
	e.method, e.url = parts[0], unescapeHAProxy(parts[1])
	if request == "<BADREQ>" {
		e.method, p.line.abstains = "", true
		return nil
	} else if parts[2] == "" {
		p.noteCutURL()
	}
	p.readCaptures(captured)
	return nil
}

// splitCaptures returns the headers in up to two blocks, as {a|b} {c}. It is false for any other text.
func splitCaptures(blocks string) (headers []string, ok bool) {
	for n := 0; blocks != ""; n++ {
		block, rest, isClosed := strings.Cut(blocks, "}")
		if n == 2 || !isClosed || strings.LastIndexByte(block, '{') != 0 {
			return nil, false
		}
		headers, blocks = slices.AppendSeq(headers, strings.SplitSeq(block[1:], "|")), strings.TrimPrefix(rest, " ")
	}
	return headers, true
}

// readCaptures gives the captured headers the names capture1, capture2 and so on, for Rules.Fields.
func (p *Parser) readCaptures(headers []string) {
	e, found := &p.entry, &p.labelled.found
	if len(headers) > 0 || len(p.named) > 0 {
		p.labelled = labelledLine{}
	}
	var mayHaveHost *meaning
	for i, text := range headers {
		m, text := p.meaningOf("capture"+strconv.Itoa(i+1)), unescapeHAProxy(text)
		p.offer(m, text)
		if mayHaveHost == nil && m.named == 0 && mayBeHost(text) && !p.isGivenHost(text) {
			mayHaveHost = m
		}
	}
	if len(headers) > 0 {
		if found[cacheRole].given {
			e.noteCacheWord(p.takeCache())
		}
		if found[sizeRole].given {
			p.takeSize()
		}
		p.chooseDetails()
	}
	switch {
	case len(headers) > 0 && found[hostRole].given:
		e.host = found[hostRole].text
		return
	case mayHaveHost != nil && !p.absent[hostRole]:
		p.doubtName(hostRole, marked, mayHaveHost, nil)
	}
	// Only requests in HTTP/2 and later are logged with their host. One object must not get two keys.
	if _, rest, isWhole := strings.Cut(e.url, "://"); isWhole && !isPath(e.url) && p.rules.Host == "" {
		e.url = "/"
		if end := strings.IndexAny(rest, "/?"); end >= 0 {
			e.url = rest[end:]
		}
	}
}

// unescapeHAProxy undoes escapes such as #22.
func unescapeHAProxy(text string) string {
	if strings.IndexByte(text, '#') < 0 {
		return text
	}
	out := make([]byte, 0, len(text))
	for i := 0; i < len(text); i++ {
		b := text[i]
		if b == '#' && isHex(text[i+1:]) {
			b, i = unhex(text[i+1:]), i+2
		}
		out = append(out, b)
	}
	return string(out)
}
