package accesslog

import (
	"regexp"
	"strings"
)

// A line does not say which server wrote it, or which of its names is the host. nginx's log_format
// does. A line that fits one gets the labels that its operator left out, and is then read as any other.

// An nginxFormat is a log_format. Each variable stands between two literals, which may be empty.
type nginxFormat struct{ literals, variables []string }

// nginxVariables matches those that no literal parts as one.
var nginxVariables = regexp.MustCompile(`(?:\$\w+|\$\{\w+\})+`)

// otherName labels a name that is no site's.
const otherName = "other_name"

var nginxLabels = map[string]string{
	"host": "host", "http_host": "host",
	"hostname": otherName, "proxy_host": otherName, "upstream_addr": otherName,
}

func parseNginxFormat(text string) nginxFormat {
	f := nginxFormat{literals: nginxVariables.Split(text, -1)}
	for _, name := range nginxVariables.FindAllString(text, -1) {
		f.variables = append(f.variables, strings.Trim(name, "${}"))
	}
	return f
}

// fit appends to ends where each variable ends in a line, if each ends as early as it can.
func (f nginxFormat) fit(line string, ends []int) (_ []int, fits bool) {
	last := len(f.variables)
	line, fits = strings.CutSuffix(line, f.literals[last])
	if !fits || last == 0 || !strings.HasPrefix(line, f.literals[0]) {
		return ends, false
	}
	at := len(f.literals[0])
	for _, literal := range f.literals[1:last] {
		n := strings.Index(line[at:], literal)
		if n < 0 {
			return ends, false
		}
		ends, at = append(ends, at+n), at+n+len(literal)
	}
	return append(ends, len(line)), true
}

// labelByFormat labels the names in a line, and reports whether it fits one of nginx's formats for this log.
func (p *Parser) labelByFormat(c *combinedLine) bool {
	for _, f := range p.nginxFormats {
		ends, fits := f.fit(c.text, make([]int, 0, 32))
		if !fits {
			continue
		}
		// A value may hold a literal. So a variable's place is sure only if it is the same from the line's end.
		for i, end := len(ends)-1, ends[len(ends)-1]; i >= 0; i-- {
			earliest, latest := 0, 0
			if i > 0 {
				earliest, latest = ends[i-1], strings.LastIndex(c.text[:end], f.literals[i])
			}
			if label := nginxLabels[f.variables[i]]; label != "" && earliest == latest && end == ends[i] {
				c.labelName(latest+len(f.literals[i]), label)
			}
			end = latest
		}
		return true
	}
	return false
}

// labelName labels the field at an offset, if that is a name. A host that the operator has labelled comes first.
func (c *combinedLine) labelName(offset int, label string) {
	if _, named := c.labelled(hostRole); named {
		return
	}
	at := 0
	for at+1 < len(c.fields) && c.fields[at+1].start <= offset {
		at++
	}
	f := c.fields[at]
	f.text = hostIn(f)
	if f.label == "" && (isDomain(f.text) || isOtherHost(f)) {
		f.label = label
		c.fields[at] = f
	}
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
