package accesslog

import (
	"errors"
	"math"
	"slices"
	"strings"
)

var errMatchesTwice = errors.New("--pattern matches a line in two ways, with and without its prefix: make it describe the whole line, from ^ to $")

func (p *Parser) hasGroup(name string) bool {
	return p.pattern != nil && name != "" && p.pattern.SubexpIndex(name) >= 0
}

// A match is how the pattern fits a text. at is nil if it does not.
type match struct {
	text  string
	names []string
	at    []int
}

func (p *Parser) match(text string) match {
	return match{text, p.pattern.SubexpNames(), p.pattern.FindStringSubmatchIndex(text)}
}

// group returns the first group of a name that took part in the match. Several may have one name.
func (m match) group(name string) optional {
	for i, n := range m.names {
		if n == name && m.at[2*i] >= 0 {
			return some(m.text[m.at[2*i]:m.at[2*i+1]])
		}
	}
	return optional{}
}

// isSound reports whether each group has a value of its kind. A key that is part of a leading time has not.
func (m match) isSound() bool {
	if m.at == nil {
		return false
	}
	key, url, status, ended := m.group("key"), m.group("url"), m.group("status"), m.group("time")
	_, hasStatus := statusCode(status.text)
	_, hasSize := number(m.group("bytes").text)
	return hasSize && (hasStatus || !status.given) && (!url.given || isTarget(url.text)) && outcomeOf(m.group("cache").text) != unknown &&
		(!ended.given || !parseTime(ended.text).IsZero()) && (!key.given || !strings.Contains(leadingStamp.FindString(m.text), key.text))
}

// countsAs reports whether two matches give the same counts.
func (m match) countsAs(other match) bool {
	return !slices.ContainsFunc([]string{"key", "url", "host", "status", "bytes", "cache"}, func(name string) bool { return m.group(name) != other.group(name) })
}

// readPattern reads a line by the operator's regular expression. That is for the line as its program
// wrote it, so a prefix or a collector's record is taken off first, unless the pattern describes it.
func (p *Parser) readPattern(whole string) error {
	line := p.stripPrefix(whole)
	if p.entry.times > math.MaxUint64/maxValue {
		return errSuppressed
	}
	isWrapped, err := p.readWrappedByPattern(line)
	if !isWrapped {
		m := p.match(line)
		if len(line) < len(whole) && (p.entry.times == 1 || m.at == nil) {
			switch prefixed := p.match(whole); {
			case prefixed.at == nil:
			case m.at == nil, !m.isSound() && prefixed.isSound():
				m = prefixed
			case prefixed.isSound() && !m.countsAs(prefixed):
				return errMatchesTwice
			}
		}
		err = p.readMatch(m)
	}
	if e := &p.entry; len(line) < len(whole) && e.ended.IsZero() && !e.hasOddTime {
		e.ended = carriedAt(whole)
	} else if len(line) < len(whole) && hasNoZone(e.ended) {
		p.timing.noteCarried(carriedAt(whole), true)
	}
	return err
}

// readWrappedByPattern reads the line in a collector's record, and reports whether there was one.
func (p *Parser) readWrappedByPattern(record string) (isWrapped bool, _ error) {
	if !strings.HasPrefix(record, "{") || strings.HasPrefix(p.rules.Pattern, `^\{`) || p.offerJSON(record) != nil {
		return false, nil
	}
	l := &p.labelled
	p.line.form = otherForm
	// A program's own JSON may have a message too, beside the fields that the pattern is for.
	message := l.found[messageRole]
	if !message.given || l.signs&inPattern != 0 || l.signs&(ofCollector|ofSource) == 0 && !p.pattern.MatchString(strings.TrimRight(message.text, "\r\n")) {
		return false, nil
	}
	p.takeTime()
	return true, p.unwrap(p.readPattern)
}

func (p *Parser) readMatch(m match) error {
	if m.at == nil && p.hasGroup("key") && !serverMessage.MatchString(m.text) {
		return errUnmatched // a key, unlike a URL, needs no slash
	} else if m.at == nil {
		return unfit(m.text, errUnmatched)
	}
	group := m.group
	e, key, url := &p.entry, group("key"), group("url")
	if !key.given && !url.given {
		return errNoTraffic // the pattern passes over such lines on purpose
	}
	e.key, e.url, e.host, e.escaped = key.text, url.text, group("host").text, true
	e.method, e.status, e.size = group("method").text, group("status"), group("bytes")
	if !slices.Contains(p.rules.Counters, "time") {
		e.noteTime(group("time").text)
	}
	if cache := group("cache"); cache.given {
		e.outcome = outcomeInLog(cache.text)
		e.noteCacheWord(cache.text)
		p.checkQueryIfSquids(cache.text)
	}
	p.findOwn(group)
	for d, word := range detailWords {
		e.details[d] = group(word)
	}
	e.queued = p.ByVarnish
	_, err := p.partOddHost()
	return err
}
