package accesslog

// Why a request missed, and how long its fetch took.

import (
	"math"
	"strconv"
	"strings"
)

// An answer is what a line says to a question that it may leave open.
type answer uint8

const (
	unsaid answer = iota
	no
	yes
)

func answerOf(is bool) answer {
	if is {
		return yes
	}
	return no
}

// noteCacheWord takes what a cache status says of the reason for a miss. Varnish has no word for
// an object that had expired. No word says that the first fetch of an object found it uncacheable.
func (e *entry) noteCacheWord(word string) {
	switch word {
	case "EXPIRED", "TCP_REFRESH_MODIFIED", "TCP_REFRESH_MISS", "TCP_EXPIRED_MISS":
		e.expired = yes
	case "BYPASS", "pass", "pipe", "hitpass", "hitmiss":
		e.uncacheable = yes
	case "MISS", "TCP_MISS":
		e.expired = no
	}
}

// countMiss fills in the counters of the reasons for a miss, of which at most one holds.
func (e *entry) countMiss(amounts *[measures]uint64, doubts *[measures]error) {
	if d := e.details[cacheableDetail]; d.given && !isEmpty(d.text) && e.uncacheable != yes {
		e.uncacheable = answerOf(d.text == "0" || d.text == "false")
	}
	switch {
	case e.uncacheable == yes:
		amounts[uncacheable] = 1
	case e.expired == yes:
		amounts[expired] = 1
	default:
		if e.expired == unsaid {
			doubts[expired] = errNoExpiry
		}
		if e.uncacheable == unsaid {
			doubts[uncacheable] = errNoCacheable
		}
	}
}

// fetchMillis returns how long the line's fetches took, or the cause for which that is not known.
func (e *entry) fetchMillis() (total uint64, doubt error) {
	if e.fetchTime.given {
		total, _ = number(e.fetchTime.text)
		return total, nil
	} else if !e.details[fetchDetail].given {
		return 0, errNoFetchTime
	}
	for seconds := range strings.FieldsFuncSeq(e.details[fetchDetail].text, isListSeparator) {
		n, ok := scaled(seconds, 1000)
		if !ok {
			return 0, errNoFetchTime
		}
		total += n
	}
	return min(total, maxValue), nil
}

// isListSeparator is for nginx's lists, which have a value for each server that it tried.
func isListSeparator(r rune) bool { return r == ' ' || r == ',' || r == ':' }

// units has the endings by which a counter's name states its unit, and how many of each make one. Counters hold
// whole numbers. So rt_ms takes the field rt=0.081 as 81, and rounds the field rt_ms=80.6 to the same.
var units = map[string]float64{"_ms": 1e3, "_us": 1e6, "_cents": 1e2, "_milli": 1e3, "_micro": 1e6}

// unitOf returns the name of the field that has a counter in whole units, and how many of the counter's make one.
// They are "" and 0 if its name states no unit.
func unitOf(counter string) (field string, scale float64) {
	if i := strings.LastIndexByte(counter, '_'); i > 0 && units[counter[i:]] > 0 {
		return counter[:i], units[counter[i:]]
	}
	return "", 0
}

// scaled reads a decimal number, and returns the nearest whole number to so many times that. An empty field is 0.
func scaled(text string, scale float64) (uint64, bool) {
	if isEmpty(text) {
		return 0, true
	}
	f, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	f = math.Round(f * scale)
	return uint64(f), err == nil && f >= 0 && f <= maxValue
}

// ownValue returns the increment of a counter that is no measure, and whether the line gives one.
func (p *Parser) ownValue(counter int) (n uint64, given, ok bool) {
	own, whole := p.entry.own[counter], p.entry.ownInWholes[counter]
	switch _, scale := unitOf(p.rules.Counters[counter]); {
	case scale == 0:
		n, ok = number(own.text)
	case own.given:
		n, ok = scaled(own.text, 1)
	default:
		n, ok = scaled(whole.text, scale)
	}
	return n, own.given || whole.given, ok
}

// findOwn fills in the fields of the counters that are no measures, by their names.
func (p *Parser) findOwn(find func(name string) optional) {
	for i, measure := range p.measures {
		if measure >= 0 {
			continue
		}
		p.entry.own[i] = find(p.rules.Counters[i])
		if field, _ := unitOf(p.rules.Counters[i]); field != "" {
			p.entry.ownInWholes[i] = find(field)
		}
	}
}
