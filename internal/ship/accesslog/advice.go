package accesslog

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Describe says how the last clear line that counted was read, or returns "" if there was none.
func (p *Parser) Describe() string {
	if p.lastClear == "" {
		return ""
	}
	again := p.reread(p.lastClear)
	switch line := again.line; line.form {
	case combinedForm:
		return "recognised: " + again.asFormat()
	case declaredForm:
		return line.format.source + ": " + line.format.text
	case squidForm:
		return "recognised: one of Squid's own formats"
	case haproxyForm:
		return "recognised: HAProxy's httplog"
	case envoyForm:
		return "recognised: Envoy's default format"
	case trafficServerForm:
		return "recognised: Traffic Server's squid format"
	case otherForm:
		return "--pattern"
	default:
		return map[form]string{jsonForm: "JSON", logfmtForm: "logfmt", ltsvForm: "LTSV"}[line.form] + ": " + again.labelled.asFields()
	}
}

// fieldWord returns what Rules.Fields calls a role, or "".
func fieldWord(r role) string {
	for word, all := range fieldRoles {
		if slices.Contains(all, r) {
			return word
		}
	}
	return ""
}

// asFields lists the field that has each role.
func (l *labelledLine) asFields() string {
	var pairs []string
	seen := map[string]bool{"": true}
	for r, c := range l.found {
		if word := fieldWord(role(r)); c.given && !seen[word] {
			seen[word], pairs = true, append(pairs, word+"="+c.name)
		}
	}
	return strings.Join(pairs, ",")
}

var roleWords = map[role]string{
	hostRole: "host", urlRole: "URL", queryRole: "query", statusRole: "HTTP status", sizeRole: "size", cacheRole: "cache status", endRole: "time",
}

// advice says which flag declares the layout of the line that was last read. Answers show only its
// first line, which names the flag. It quotes no value of the line, which may be a visitor's.
func (p *Parser) advice() error {
	d, line := p.line.doubt, &p.line
	what, word := roleWords[d.role], fieldWord(d.role)
	if d.detail > 0 {
		what, word = detailWords[d.detail-1], detailWords[d.detail-1]
	}
	switch {
	case line.form == otherForm:
		return fmt.Errorf("%w: its lines fit no known format. Declare it with --log-format, as nginx's log_format would, or with --pattern", ErrUnclear)
	case line.form == declaredForm:
		format, source := line.format.text, line.format.source
		if p.fitting.leeway == odd {
			p.formats = nil
			p.parse(p.fitting.line)
			if line.form == combinedForm {
				format = p.asFormat()
			}
		}
		return fmt.Errorf("%w: the format from %s leaves the %s in doubt. Quote each header in it, or give --log-format.\n%s",
			ErrUnclear, source, what, formatToPaste(format, d.role))
	case line.form == envoyForm:
		return fmt.Errorf("%w: its lines start as Envoy's default ones, but have other fields. Declare it with --log-format", ErrUnclear)
	case d.fields[0] != nil:
		choices := "--fields " + shellWord(word+"="+d.fields[0].name)
		if rival := d.fields[1]; rival != nil {
			choices += " or --fields " + shellWord(word+"="+rival.name)
		} else if d.role != urlRole {
			choices += ", or --fields " + word + "= if it has none"
		}
		if p.entry.whyOtherKey == errDecodedPath {
			choices += ", and also query=NAME if that field is a decoded path"
		}
		return fmt.Errorf("%w: say which field is the %s, with %s", ErrUnclear, what, choices)
	case line.form != combinedForm && d.role == urlRole:
		return fmt.Errorf("%w: no field is called url or request_uri. Name the URL's with --fields url=NAME", ErrUnclear)
	case line.form != combinedForm:
		return fmt.Errorf("%w: a field with no label may be the host. Declare the layout with --log-format, or give --fields host= if it has none", ErrUnclear)
	}
	more := ""
	if d.role == hostRole || d.role == cacheRole {
		more = "\nIf no field is the " + what + ", give --fields " + word + "= instead"
	}
	if len(p.rules.LogFormats) > 0 {
		more += "\nThe lines fit no --log-format that was given; it may be given more than once"
	}
	return fmt.Errorf("%w: say which field is the %s, with --log-format.\n%s%s", ErrUnclear, what, formatToPaste(p.asFormat(), d.role), more)
}

// The advice has a variable such as $host_or_other for each field that may have a role. A format that still has one is refused.
const orOther, undecidedHost = "_or_other", "$host" + orOther

var undecidedVariables = []struct{ name, choice string }{
	{undecidedHost, "$host if that field has the site's name"},
	{"$status" + orOther, "$status if that field is the HTTP status, $body_bytes_sent if it is the reply's size"},
	{"$size" + orOther, "$body_bytes_sent if that field is the reply's size"},
	{"$cache" + orOther, "$upstream_cache_status if that field is this cache's status"},
}

// whatToDecide says what must be changed in a format before it can be given, or returns "".
func whatToDecide(format string) string {
	var changes []string
	for _, v := range undecidedVariables {
		if strings.Contains(format, v.name) {
			changes = append(changes, "Change each "+v.name+" to "+v.choice+", or else to $other")
		}
	}
	return strings.Join(changes, ". ")
}

func formatToPaste(format string, doubted role) string {
	if changes := whatToDecide(format); changes != "" {
		return changes + ", check the rest, and give --log-format " + shellWord(format)
	}
	variable := "the URL"
	if doubted != urlRole {
		variable = "$" + variableRoles[doubted][0]
	}
	return fmt.Sprintf("Check that %s is in its place, with $other for each field to pass over, and give --log-format %s", variable, shellWord(format))
}

// shellWord quotes text for a shell, if it needs that.
func shellWord(text string) string {
	if isLabel(strings.Replace(text, "=", "", 1)) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// asFormat writes the layout of the combinedLine that was last read in nginx's syntax.
func (p *Parser) asFormat() string {
	c := &p.combined
	var format strings.Builder
	at := 0
	for i := 0; i < len(c.fields); i++ {
		f, variable := c.fields[i], p.variable(i)
		from := f.start
		if f.label != "" && strings.HasPrefix(c.text[from:], f.label) {
			from += len(f.label) + len("=")
		}
		if f.quoted {
			from++
		}
		from += max(0, strings.Index(c.text[from:], f.text))
		end := from + len(f.text)
		switch {
		case variable == "":
			continue
		case variable == "$remote_user":
			from, i = f.start, c.clock-1
			end = len(strings.TrimRight(c.text[:c.fields[c.clock].start], "[ \t"))
		case strings.HasPrefix(variable, "$time_") && f.text[0] == '[':
			from, end = from+1, from+max(1, strings.IndexByte(c.text[from:], ']'))
			for i+1 < len(c.fields) && c.fields[i+1].start <= end {
				i++
			}
		case variable == "$other" || variable == "$remote_addr" || variable == "$upstream_addr" || variable == "$upstream_response_time":
			for i+1 < len(c.fields) && c.continuesList(i+1) && p.variable(i+1) == "$other" {
				i++
				end = c.fields[i].start + len(c.fields[i].text)
			}
			if !f.quoted && strings.HasSuffix(c.text[:end], ",") {
				end--
			}
		default:
			// Brackets and the like stay, but no words, which may differ from line to line.
			m := aroundValue.FindStringSubmatch(f.text)
			isHost := variable == "$host" || variable == undecidedHost
			if i != c.request && (!c.isVisitors(i) || isHost) {
				from, end = from+len(m[1]), end-len(m[3])
			}
			if path := strings.IndexByte(c.text[from:end], '/'); isHost && path > 0 && strings.HasSuffix(m[1], "://") {
				variable += "$other"
			}
		}
		if from >= at && end >= from {
			format.WriteString(c.text[at:from] + variable)
			at = end
		}
	}
	return strings.ReplaceAll(strings.TrimRight(format.String()+c.text[at:], blanks), "\t", `\t`)
}

// detailVariables has nginx's variable for each detail that has one.
var detailVariables = [details]string{
	typeDetail: "$sent_http_content_type", originDetail: "$upstream_addr", clientDetail: "$remote_addr", agentDetail: "$http_user_agent",
	fetchDetail: "$upstream_response_time",
}

var aroundValue = regexp.MustCompile(`(?s)^([\[(<' ]*(?:https?://|host=)?)(.*?)([\])>',;: ]*)$`)

// variable returns nginx's name for a field, or "" if it is the same in every line.
func (p *Parser) variable(i int) string {
	c, l := &p.combined, &p.labelled
	f := c.fields[i]
	isDoubted := func(r role) bool { return p.line.roles&(1<<r) != 0 }
	isNumber := i >= c.status && (f.isNumber() || i == c.size)
	for d, chosen := range l.details {
		if chosen.given && chosen.name == f.label && p.entry.details[d] == chosen.optional && detailVariables[d] != "" {
			return detailVariables[d]
		}
	}
	has := func(r role) bool { return f.label != "" && l.found[r].given && l.found[r].name == f.label }
	switch {
	case i == c.request:
		return "$request"
	case isDoubted(statusRole) && (isNumber || has(statusRole)):
		return "$status" + orOther
	case i == c.status:
		return "$status"
	case isDoubted(sizeRole) && (isNumber || f.label != "" && p.meaningOf(f.label).role == sizeRole):
		return "$size" + orOther
	case isDoubted(cacheRole) && p.entry.whyNoOutcome != nil && !c.isVisitors(i) && isCacheWord(aroundOutcome.trim(f.text)):
		return "$cache" + orOther
	case has(sideRole):
		return "$varnish_side"
	case i == c.size, has(sizeRole) && c.size < 0:
		return "$body_bytes_sent"
	case i == c.host, has(hostRole):
		return "$host"
	case i != c.cache && slices.Contains(c.maybeHosts, i):
		return undecidedHost
	case i == c.cache, has(cacheRole), has(headerRole) && c.cache < 0 && !l.found[cacheRole].given:
		return "$upstream_cache_status"
	case has(serverRole):
		return "$server_name"
	case i == c.user-1 && f.text == "-", f.text == "" && !f.quoted && f.label == "", f.bare() && (f.text == "|" || f.text == "[" || f.text == "="):
		return ""
	case c.isUser(i):
		if c.isUser(c.host) || c.isUser(c.cache) || slices.ContainsFunc(c.maybeHosts, c.isUser) {
			return "$other"
		}
		return "$remote_user"
	case i >= c.client && (isTime(f) || f.quoted && !c.isVisitors(i) && !c.isForwarded(i) && !timeAt(c.text, f).IsZero()):
		if strings.Contains(f.text, "/") {
			return "$time_local"
		}
		return "$time_iso8601"
	case i == c.ended && isDecimal(f.text):
		return "$msec"
	case i == c.address:
		return "$remote_addr"
	case i == c.agent && p.entry.details[agentDetail] != some(f.text):
		return "$other"
	}
	return cmp.Or(map[int]string{c.agent - 1: "$http_referer", c.agent: "$http_user_agent"}[i], "$other")
}
