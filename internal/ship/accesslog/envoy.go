package accesslog

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

// Envoy's default format has these fields. It escapes nothing, but refuses a URL with a blank.
//
//	[start] "method URL protocol" status flags bytes-received bytes-sent duration upstream's-time
//	    "X-Forwarded-For" "agent" "request's id" "host" "upstream"

// envoyMessage starts a line of Envoy's own log, which a container has among those of requests.
var envoyMessage = regexp.MustCompile(`^\[\d{4}-\d\d-\d\d [\d:.]+\]\[\d+\]\[[a-z]+\]`)

// readEnvoy reads a line in that format, or returns errUnfit.
func (p *Parser) readEnvoy(line string) error {
	const stamp = len("[2027-01-08T06:00:00.000Z]")
	if len(line) < stamp || line[0] != '[' || !strings.HasPrefix(line[stamp-2:], `Z] "`) {
		return errUnfit
	}
	var words [10]string
	quoted := trimBlanks(cutWords(line, words[:]))
	began, flags := parseTime(words[0]), words[5]
	lasted, hasDuration := number(words[8])
	if began.IsZero() || !hasDuration || !strings.HasSuffix(words[3], `"`) || !isDigits(words[4]) ||
		!isDigits(words[6]) || !isDigits(words[7]) || isDigit(flags[0]) || len(quoted) < 2 || quoted[0] != '"' {
		return errUnfit
	}
	e := &p.entry
	p.line = layoutReading{form: envoyForm, shape: uint32(envoyForm), outline: uint32(envoyForm)}
	e.method, e.url, e.status, e.size = words[1][1:], words[2], some(words[4]), some(words[7])
	e.ended = began.Add(time.Duration(lasted) * time.Millisecond)
	last := strings.Split(quoted[1:len(quoted)-1], `" "`)
	if len(last) != 5 || !strings.HasSuffix(quoted, `"`) || strings.Contains(last[3]+last[4], `"`) {
		p.doubtField(hostRole, marked) // by a visitor's quotation marks, or by fields that the operator has added
		return nil
	}
	e.host, e.details[agentDetail], e.details[originDetail] = last[3], some(last[1]), some(strings.TrimPrefix(last[4], "tcp://"))
	switch {
	case slices.Contains(strings.Split(flags, ","), "RFCF"): // the response is from the cache filter
		e.outcome = hit
	case isEmpty(last[4]):
		e.outcome = local
	default:
		e.outcome = miss
	}
	return nil
}
