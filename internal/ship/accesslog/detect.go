package accesslog

import (
	"math"
	"regexp"
	"strconv"
	"strings"
)

const (
	isoStamp  = `\d{4}-\d\d-\d\d[T ]\d\d:\d\d:\d\d\S*`
	bsdStamp  = `(?:\d{4} |[A-Z][a-z]{2} )?[A-Z][a-z]{2} +\d\d? (?:\d{4} )?\d\d:\d\d:\d\d\S*(?: \d{4})?`
	syslogTag = `[^\s"]+:(?:\s+|$)`
)

var (
	// carrierPrefix is what a program that carries lines puts before them.
	carrierPrefix = regexp.MustCompile(`^(?:` + strings.Join([]string{
		// RFC 5424, perhaps with the length that frames it over TCP.
		`(?:\d+ )?<\d+>1 (?:\S+ ){5}(?:-|(?:\[(?:[^\]\\]|\\.)*\])+) `,
		// Kubernetes.
		isoStamp + ` std(?:out|err) F `,
		// RFC 3164, rsyslog, BusyBox and journalctl: a time, a machine, perhaps a level, and a tag.
		`(?:<\d+>)?(?:` + bsdStamp + `|` + isoStamp + `)\s+(?:[\w<][^\s"]*\s+){0,2}?` + syslogTag,
		`\d{10}\.\d{6} \S+ ` + syslogTag,
		`(?:<\d+>)?` + bsdStamp + `\s+[\w.-]+\s+`,
		// A level alone, as systemd reads it.
		`<\d{1,3}>`,
	}, "|") + `)`)
	// fluentdPrefix has a time and a tag, which looks like a domain name.
	fluentdPrefix = regexp.MustCompile(`^` + isoStamp + `\t[\w.-]+\t\{$`)
	repeated      = regexp.MustCompile(`^message repeated (\d+) times: \[ ?(.*)\]$`)
	suppressed    = regexp.MustCompile(`^[^"]*(?:message repeated \d+ times|Suppressed \d+ messages|due to rate-limiting)`)
	// serverMessage starts a remark, or a message of nginx, Squid, Varnish or a container's script.
	serverMessage = regexp.MustCompile(`^(?:#|-- |\d{4}/\d\d/\d\d \d\d:\d\d:\d\d(?: \[[a-z]+\] |[.\d]*(?: kid\d+)?\| )|(?:nginx|Debug|Info|Warning|Error|[\w./-]+\.(?:env)?sh): )`)
	laterSquid    = regexp.MustCompile(`^[^"]*?[\s:](\d{9,10}\.\d+\s+-?\d+\s+\S+\s+\w+/\d+\s)`)
)

// detect reads a line by a declared format, or else by the one that it is recognised to have.
func (p *Parser) detect(whole string) error {
	whole = strings.TrimLeft(withoutColours(whole), blanks)
	line := p.stripPrefix(whole)
	if p.entry.times > math.MaxUint64/maxValue {
		return errSuppressed
	} else if strings.IndexByte(strings.TrimRight(line, " \t\r"), '\r') >= 0 && strings.Contains(line, "/") && !strings.ContainsFunc(line, isBinary) {
		return errLineEnds // every cache escapes a visitor's
	}
	var fits bool
	var err error
	if len(p.formats) > 0 {
		fits, err = p.readByFormats(p.formats, line)
		if !fits && len(line) < len(whole) && p.entry.times == 1 { // a format may start as a prefix does
			fits, err = p.readByFormats(p.formats, whole)
		}
	}
	if !fits {
		err = p.recognise(line)
	}
	if len(line) < len(whole) && hasNoZone(p.entry.ended) {
		p.timing.noteCarried(carriedAt(whole), true)
	}
	if e := &p.entry; e.ended.IsZero() && err == nil {
		e.ended = carriedAt(whole)
		if front, _, _ := strings.Cut(whole, "{"); p.line.form == jsonForm && clockTime.MatchString(front) {
			e.hasOddTime = true
		} else if e.ended.IsZero() && e.key == "" && p.line.form >= jsonForm {
			p.doubtSuspects(endRole)
		}
	}
	return err
}

// recognise reads a line in a stock format, or with labelled fields.
//
// A client can write what looks like a record into its user name or its headers. So a record that
// starts the line, or follows a known prefix, is preferred to one that starts anywhere later.
func (p *Parser) recognise(line string) error {
	if strings.HasPrefix(line, "{") {
		return p.readJSON(line)
	}
	if len(line) > 4 && (line[0] == '#' || line[4] == '/') && serverMessage.MatchString(line) {
		return errNoTraffic // nginx's messages quote requests
	}
	if err := p.readSquid(line); err != errUnfit {
		return err
	}
	if err := p.readHAProxy(line); err != errUnfit {
		return err
	}
	if err := p.readEnvoy(line); err != errUnfit {
		return err
	}
	if tab := strings.IndexByte(line, '\t'); tab > 0 {
		if err := p.readCaddyConsole(line); err != errUnfit {
			return err
		}
		if err := p.readLTSV(line); err != errUnfit {
			return err
		}
	}
	err := p.readText(line)
	if err != errUnfit && err != errJoined {
		return err
	}
	if quote := strings.IndexByte(line, '"'); quote > 0 {
		if before := strings.TrimRight(line[:quote], blanks); strings.HasSuffix(before, "{") {
			if !fluentdPrefix.MatchString(before) {
				defer p.doubtHostIn(before)
			}
			return p.readJSON(line[len(before)-1:])
		}
	}
	if at := laterSquid.FindStringSubmatchIndex(line); at != nil && !startsWithSeconds(line) {
		defer p.doubtHostIn(line[:at[2]])
		return p.readSquid(line[at[2]:])
	}
	err = unfit(line, err)
	if err == errUnfit && looksLikeRequest(line) {
		p.line = layoutReading{doubt: doubt{role: urlRole, strength: marked}}
	}
	return err
}

var (
	anyStatus = regexp.MustCompile(`(?:^|[^\w.:]|[a-z]:)[2-5]\d\d(?:$|[^\w.:])`)
	anyTime   = regexp.MustCompile(`\d:\d\d:\d\d|\b1\d{9}\b`)
)

// looksLikeRequest reports whether a line that fits no format is whole, so that a declared one may read it.
func looksLikeRequest(line string) bool {
	return anyStatus.MatchString(line) && anyTime.MatchString(line) && strings.Count(line, `"`)%2 == 0
}

var colour = regexp.MustCompile("\x1b\\[[0-9;]*[mK]")

// withoutColours takes a terminal's codes from before a line's first quotation mark.
func withoutColours(line string) string {
	front, _, _ := strings.Cut(line, `"`)
	if strings.IndexByte(front, 0x1b) < 0 {
		return line
	}
	return colour.ReplaceAllString(front, "") + line[len(front):]
}

// stripPrefix returns a line without the prefix of syslog or the like.
func (p *Parser) stripPrefix(line string) string {
	// Most lines have none, and are spared the regular expression.
	const microseconds = len("1799388000.123456")
	if len(line) <= microseconds || line[0] != '<' && !strings.Contains(line[2:5], " ") && line[4] != '-' &&
		!(startsWithSeconds(line) && isDigits(line[secondsDigits+1:microseconds])) {
		return line
	}
	prefix := carrierPrefix.FindString(line)
	line = strings.TrimLeft(strings.TrimPrefix(line[len(prefix):], byteOrderMark), blanks)
	if m := repeated.FindStringSubmatch(line); m != nil {
		p.entry.times, _ = strconv.ParseUint(m[1], 10, 64)
		return m[2]
	}
	return line
}

// unfit returns the cause for a line that no format fits, or errNoTraffic if it cannot have been a
// request. Every URL has a slash.
func unfit(line string, cause error) error {
	switch {
	case strings.ContainsFunc(line, isBinary):
		return errNotText
	case serverMessage.MatchString(line), haproxyMessage.MatchString(line), envoyMessage.MatchString(line):
		return errNoTraffic
	case suppressed.MatchString(line):
		return errSuppressed
	case !strings.Contains(line, "/") && !startsWithSeconds(line):
		return errNoTraffic
	}
	return cause
}

// isBinary reports whether r is a control character that text has no use for.
func isBinary(r rune) bool { return r < '\t' || '\r' < r && r < 0x1a }
