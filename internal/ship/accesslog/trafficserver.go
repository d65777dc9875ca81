package accesslog

import (
	"errors"
	"slices"
	"strings"
	"time"
)

var errBinaryLog = errors.New("the log is in Traffic Server's binary form: give it 'mode: ascii' in logging.yaml, and turn old files into text with traffic_logcat")

// allowForTrafficServer is for a line in Squid's native format, which is Traffic Server's stock one too.
// That logs when a request began, and never drops a query. Squid shows by a route that only it has, or by
// giving a duration six columns. A line that shows neither program goes by the other lines.
func (p *Parser) allowForTrafficServer(route, millis, afterTime string) {
	isPadded := !strings.HasPrefix(strings.TrimPrefix(afterTime, " "), millis)
	isShort, isShown := len(millis) < len("100000"), true
	switch {
	case p.rules.Format == "trafficserver" && !strings.HasPrefix(route, "HIER_"):
	case p.rules.Format == "squid" || isPadded || !slices.Contains(trafficServerRoutes, route):
		p.setTrait(isUnpadded, 0)
		p.setTrait(isSquids, 1)
		return
	case isShort && (route == "DIRECT" || route == "NONE"): // since 3.2, Squid puts HIER_ before these
		p.setTrait(isUnpadded, 1)
		p.setTrait(isSquids, 0)
	case p.trait(isSquids) != 0:
		return
	default:
		isShown = p.shows(isUnpadded) || isShort
	}
	e := &p.entry
	lasted, _ := number(millis)
	ended := e.ended
	if !ended.IsZero() {
		ended = ended.Add(time.Duration(lasted) * time.Millisecond)
	}
	if isShown {
		p.line.form, e.ended = trafficServerForm, ended
	} else {
		p.timing.other = ended
	}
}

// trafficServerRoutes are the routes that Traffic Server logs.
var trafficServerRoutes = []string{"DIRECT", "NONE", "EMPTY", "PARENT_HIT", "DEFAULT_PARENT", "SIBLING_HIT", "TIMEOUT_DIRECT", "TIMEOUT_PARENT_HIT"}
