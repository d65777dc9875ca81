package accesslog

import (
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Caddy's usual log is JSON, whose names are in names.go. Its console format has the time, the level,
// the logger and the message before that, with tabs between them. Its settings choose how the first two are written.

// caddyLogger matches the names of Caddy's loggers.
var caddyLogger = regexp.MustCompile(`^(?:http|tls|pki|admin|caddy|events|watcher)(?:\.|$)`)

const caddyAccessLogger = "http.log.access"

var errStatusZero = errors.New("a line of Caddy's has the status 0, and its duration does not show whether its client got an empty reply or had left")

// isCaddysMessage reports whether a line is of one of Caddy's other loggers. Those of its handlers
// and its errors have a request and a status too. Another program may call its access log "http".
func (l *labelledLine) isCaddysMessage(logger string) bool {
	if logger == "" || strings.HasPrefix(logger, caddyAccessLogger) {
		return l.signs&ofCaddysError != 0
	}
	return strings.HasPrefix(logger, "http.log.") || strings.HasPrefix(logger, "http.handlers.") || l.signs&ofCaddysError != 0 ||
		caddyLogger.MatchString(logger) && !l.found[statusRole].given
}

// readCaddyConsole reads a line in the console format, or returns errUnfit.
func (p *Parser) readCaddyConsole(line string) error {
	stamp, rest, _ := strings.Cut(line, "\t")
	level, after, _ := strings.Cut(rest, "\t")
	if isLevel(stamp) {
		stamp, after = "", rest
	} else if !isLevel(level) {
		return errUnfit
	}
	front, fields, hasFields := strings.Cut(after, "\t{")
	logger, _, hasLogger := strings.Cut(front, "\t")
	object := "{}"
	if hasFields {
		object = line[len(line)-len(fields)-len("{"):]
	}
	if err := p.offerJSON(object); err != nil {
		return err
	}
	l := &p.labelled
	switch found := &l.found; {
	case hasLogger && l.isCaddysMessage(logger):
	case hasFields && (l.signs&ofCaddy != 0 || strings.HasPrefix(logger, caddyAccessLogger)):
		l.signs |= ofCaddy
		p.entry.noteTime(stamp)
		return p.readLabelled()
	case hasLogger, strings.Contains(front, "/"), found[statusRole].given, l.suspects[statusRole] != nil,
		slices.ContainsFunc(found[keyRole:pathRole+1], func(c candidate) bool { return c.given }):
		p.line = layoutReading{}
		return errUnfit
	}
	return errNoTraffic // Caddy starts and stops with messages that name no logger
}

func isLevel(text string) bool {
	for _, level := range [...]string{"info", "error", "debug", "warn", "panic", "fatal"} {
		if strings.EqualFold(text, level) {
			return true
		}
	}
	return false
}

// allowForCaddy is for a line of Caddy's whose status has been taken.
func (p *Parser) allowForCaddy() {
	l, e := &p.labelled, &p.entry
	p.timing.isCaddys = true
	// A reply that has an age is from a cache, which keeps the date of the fetch.
	if l.signs&hasAge == 0 && hasNoZone(e.ended) && l.date != "" {
		p.timing.replied, _ = http.ParseTime(l.date)
	}
	if e.status.text != "0" {
		return
	}
	// No handler has written a status. If none has answered, the client got an empty 200 at once. A
	// proxy gives up when its client leaves, and a handler that aborts leaves the duration unmeasured.
	const surelyAnswered, surelyLeft = 10 * time.Millisecond, 100 * time.Millisecond
	lasted, ok := caddysDuration(l.found[durationRole].text)
	switch {
	case l.signs&isUpgrade != 0:
		e.status = some("101")
	case l.found[messageRole].text == "NOP", ok && 0 < lasted && lasted < surelyAnswered: // later releases of Caddy have that message
		e.status = some("200")
	case !ok, 0 < lasted && lasted < surelyLeft:
		e.status, e.whyOtherKey = some("200"), errStatusZero
	}
}

// caddysDuration reads a duration in seconds, in nanoseconds or with its unit.
func caddysDuration(text string) (_ time.Duration, ok bool) {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Duration(n), n == 0 || n > int64(time.Microsecond) // a smaller one may be in milliseconds
	} else if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		return time.Duration(min(seconds, 1e6) * float64(time.Second)), true
	}
	d, err := time.ParseDuration(text)
	return d, err == nil
}

// settleCaddysZone is for a time with no zone, which Caddy writes in UTC unless it has time_local.
// Either reading stands only once some line of the log has shown it to be the right one.
func (p *Parser) settleCaddysZone(local, utc time.Time) {
	t, now := &p.timing, time.Now()
	isLocal, isUTC := false, false
	switch {
	case local.Equal(utc):
		return
	case isSameMoment(t.replied, local), isSameMoment(t.carried, local) && t.isPrompt:
		isLocal = true
	case isSameMoment(t.replied, utc), isSameMoment(t.carried, utc) && t.isPrompt, local.Sub(now) > sameMoment:
		isUTC = true
	case utc.Sub(now) > sameMoment:
		isLocal = true
	case p.trait(isInUTC) != 0 || p.shows(isInLocalTime):
		isLocal, isUTC = p.trait(isInLocalTime) != 0, p.trait(isInUTC) != 0
	default: // the line has just been written, unless later lines show otherwise
		isLocal, isUTC = isSameMoment(now, local), isSameMoment(now, utc)
	}
	p.Layout &^= isInUTC.mask() | isInLocalTime.mask()
	switch {
	case isLocal:
		p.setTrait(isInLocalTime, 1)
	case isUTC:
		p.setTrait(isInUTC, 1)
		p.entry.ended = utc
	default:
		t.other = utc
	}
}

func (l *labelledLine) isCaddys() bool {
	return l.signs&ofCaddy != 0 || strings.HasPrefix(l.found[loggerRole].text, caddyAccessLogger)
}
