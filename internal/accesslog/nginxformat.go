package accesslog

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// A line does not say which server wrote it, or which of its names is the host. nginx's log_format
// does. Every line is guessed at all the same, so one that fits no format is read as if there were none.

// An nginxFormat is a log_format. Each variable stands between two literals, which may be empty.
type nginxFormat struct {
	literals  []string
	variables []nginxVariable
}

type nginxVariable struct {
	name string
	// enclosed means that something other than a space ends it, so it may hold spaces.
	enclosed bool
	// listed means that it may be a list, as of two upstreams, whose separators do not end it.
	listed bool
	// isOfKind, if not nil, reports whether nginx can give it a value.
	isOfKind func(string) bool
}

// nginxKinds says what some variables hold, by their names.
var nginxKinds = []struct {
	names    *regexp.Regexp
	isOfKind func(string) bool
}{
	{regexp.MustCompile(`^(?:status|msec|pid|connection(?:_requests)?|(?:body_)?bytes_sent|request_(?:time|length))$`), isDecimal},
	{regexp.MustCompile(`^upstream_(?:status|bytes_\w+|[a-z]+_(?:time|length))$|^(?:server|remote)_port$`), orEmpty(isDecimal)},
	{regexp.MustCompile(`^upstream_cache_status$`), orEmpty(isCacheWord)},
	{regexp.MustCompile(`^scheme$`), isScheme},
	{regexp.MustCompile(`^ssl_protocol$`), orEmpty(func(text string) bool { return strings.HasPrefix(text, "TLS") })},
	{regexp.MustCompile(`^(?:remote_addr|request_(?:id|method)|server_protocol|ssl_cipher)$`), func(text string) bool { return !isDomain(text) }},
	{regexp.MustCompile(`^host$`), isNginxHost},
}

var nameVariable = regexp.MustCompile(`^(?:(?:http_|proxy_)?host|hostname|server_name|upstream_addr)$`)

func orEmpty(is func(string) bool) func(string) bool {
	return func(text string) bool { return isEmpty(text) || is(text) }
}

func isDecimal(text string) bool {
	whole, fraction, has := strings.Cut(text, ".")
	return isDigits(whole) && (!has || isDigits(fraction))
}

func isScheme(text string) bool { return text == "http" || text == "https" }

// isNginxHost reports whether text is like $host, which has no port and is in lower case.
func isNginxHost(text string) bool {
	return text != "-" && !isScheme(text) && !isDecimal(text) && text == strings.ToLower(text) &&
		(strings.HasPrefix(text, "[") || !strings.ContainsAny(text, ": "))
}

// nginxVariables matches those that no literal parts as one.
var nginxVariables = regexp.MustCompile(`(?:\$\w+|\$\{\w+\})+`)

func parseNginxFormat(text string) nginxFormat {
	f, front := nginxFormat{literals: nginxVariables.Split(text, -1)}, ""
	hasBareName := false
	for i, name := range nginxVariables.FindAllString(text, -1) {
		name, next := strings.Trim(name, "${}"), f.literals[i+1]
		front += f.literals[i]
		enclosed := strings.Count(front, `"`)%2 == 1 || strings.Count(front, "[") > strings.Count(front, "]") ||
			name == "remote_user" && strings.HasPrefix(next, " [") || strings.HasSuffix(front, "\t") && (next == "" || next[0] == '\t')
		v := nginxVariable{name: name, enclosed: enclosed}
		for _, kind := range nginxKinds {
			if kind.names.MatchString(name) {
				v.isOfKind = kind.isOfKind
			}
		}
		mayList := v.isOfKind == nil || strings.HasPrefix(name, "upstream_")
		v.listed = mayList && (!enclosed || v.isOfKind != nil) && !strings.HasPrefix(next, ",") && !strings.HasPrefix(next, " :")
		f.variables = append(f.variables, v)
		hasBareName = hasBareName || nameVariable.MatchString(name) && !enclosed && !strings.HasSuffix(front, "=")
	}
	// Spaces cannot move a name that is in quotes or has a label.
	for i, v := range f.variables {
		f.variables[i].enclosed = v.enclosed || !hasBareName && v.isOfKind == nil && !nameVariable.MatchString(v.name)
	}
	return f
}

// head returns how much at the start of text is the variable's, in spite of its spaces.
func (v nginxVariable) head(text string) (n int) {
	if v.name == "time_local" {
		return strings.IndexByte(text, ' ') + 1
	}
	for v.listed {
		word, rest, more := strings.Cut(text[n:], " ")
		if v.isOfKind != nil && !v.isOfKind(strings.TrimSuffix(word, ",")) {
			break
		} else if more && (strings.HasSuffix(word, ",") || strings.HasSuffix(word, ";")) {
			n += len(word) + len(" ")
		} else if strings.HasPrefix(rest, ": ") {
			n += len(word) + len(" : ")
		} else {
			break
		}
	}
	return n
}

// canEndWith reports whether text can be what follows the variable's head, with no other field in it.
func (v nginxVariable) canEndWith(text string) bool {
	return !strings.Contains(text, "\t") && (v.enclosed || !strings.Contains(text, " ")) &&
		strings.Count(text, `"`) == strings.Count(text, `\"`) && (v.isOfKind == nil || v.isOfKind(text))
}

// fit appends to values each variable's in a line, if each ends as early as it can.
// Many lines of other formats fit so, as do those from before a change of the settings. The values
// are sure only if each is one field, of its variable's kind.
func (f nginxFormat) fit(line string, values []string) (_ []string, fits, sure bool) {
	last := len(f.variables)
	line, fits = strings.CutSuffix(line, f.literals[last])
	if !fits || last == 0 || !strings.HasPrefix(line, f.literals[0]) {
		return nil, false, false
	}
	line, sure = line[len(f.literals[0]):], true
	for i, v := range f.variables {
		head, text := v.head(line), line
		if i+1 < last {
			n := strings.Index(line[head:], f.literals[i+1])
			if n < 0 {
				return nil, false, false
			}
			text, line = line[:head+n], line[head+n+len(f.literals[i+1]):]
		}
		values, sure = append(values, text), sure && v.canEndWith(text[head:])
	}
	return values, true, sure
}

// A lineNames has the names in a line, as its format tells them apart. Each may be empty.
type lineNames struct {
	known        bool
	host, server string
	others       [3]string // these are no site's
}

func (n lineNames) isOther(name string) bool {
	return slices.ContainsFunc(n.others[:], func(list string) bool {
		return slices.Contains(strings.Fields(strings.ReplaceAll(list, ",", "")), name)
	})
}

// readByFormat tries each of nginx's formats for this log.
func (p *Parser) readByFormat(c *combinedLine) (names lineNames) {
	for _, f := range p.nginxFormats {
		values, fits, sure := f.fit(c.text, make([]string, 0, 32))
		c.byNginx, names.known = c.byNginx || fits, sure
		if !sure {
			continue
		}
		for i, text := range values {
			switch v := f.variables[i]; v.name {
			case "host", "http_host":
				if isDomain(text) || isOtherHost(field{text: text, quoted: v.enclosed}) {
					names.host = text
				}
			case "server_name":
				if isDomain(text) {
					names.server = text
				}
			case "hostname":
				names.others[0] = text
			case "proxy_host":
				names.others[1] = text
			case "upstream_addr":
				names.others[2] = text
			}
		}
		break
	}
	return names
}

// correctHost overrules the guess at a line's host. A host that the operator has labelled stays.
func (p *Parser) correctHost(c *combinedLine, names lineNames) {
	if !names.known {
		return
	} else if _, named := c.labelled(hostRole); named {
		return
	}
	if server, _ := c.labelled(serverRole); isDomain(server) {
		names.host = cmp.Or(names.host, server)
	}
	e := &p.entry
	if names.host == "" && !names.isOther(e.host) && (e.host != names.server || e.host == "") {
		return
	}
	e.host = cmp.Or(names.host, names.server)
	for i, f := range c.fields {
		if e.host == "" && c.isExtra(i) && f.label == "" && isDomain(f.text) && !names.isOther(f.text) {
			return // that may be the host, so any doubt stays
		}
	}
	if e.badKey == errWhichHost {
		e.badKey = nil
	}
	e.whyOtherKey = nil
}

// askNginxFormats takes the present formats, since a reload may have changed them.
func (p *Parser) askNginxFormats() {
	if p.NginxFormats != nil {
		p.nginxFormats = nil
		for _, text := range p.NginxFormats() {
			p.nginxFormats = append(p.nginxFormats, parseNginxFormat(text))
		}
	}
}
