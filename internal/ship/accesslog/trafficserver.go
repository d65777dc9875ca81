package accesslog

import (
	"errors"
	"strings"
	"time"
)

var errBinaryLog = errors.New("the log is in Traffic Server's binary form: give it 'mode: ascii' in logging.yaml, and turn old files into text with traffic_logcat")

// allowForTrafficServer is for a line in Squid's native format, which is Traffic Server's stock one too.
// That logs when a request began, and never drops a query. Its usual routes are DIRECT and NONE, which
// Squid has called HIER_DIRECT and HIER_NONE since 3.2. An older Squid shows by padding its durations.
func (p *Parser) allowForTrafficServer(route, millis, afterTime string) {
	isNamed := p.rules.Format == "trafficserver" && !strings.HasPrefix(route, "HIER_")
	if !isNamed && (route != "DIRECT" && route != "NONE" || p.rules.Format == "squid" || p.padsDurations(millis, afterTime)) {
		return
	}
	p.line.form = trafficServerForm
	if lasted, ok := number(millis); ok && !p.entry.ended.IsZero() {
		p.entry.ended = p.entry.ended.Add(time.Duration(lasted) * time.Millisecond)
	}
}

// padsDurations reports whether the log gives a duration six columns. One that fills them goes by the other lines.
func (p *Parser) padsDurations(millis, afterTime string) bool {
	if !strings.HasPrefix(strings.TrimPrefix(afterTime, " "), millis) {
		p.setTrait(isUnpadded, 0)
		return true
	} else if len(millis) < len("100000") {
		p.setTrait(isUnpadded, 1)
	}
	return !p.shows(isUnpadded)
}
