package accesslog

import (
	"net/netip"
	"strings"
)

// findHost looks for the host among the fields of a line whose request has only a path.
//
// A labelled field is the host. So is a domain name before the request, outside the user's name.
// A domain name elsewhere may be from any header. It is the host only if most lines have one in
// that place, and the rules name no host.
func (p *Parser) findHost(c *combinedLine) {
	e, user := &p.entry, c.userStart()
	for i := user; i < c.clock; i++ {
		c.fields[i].label = "" // a user may be called host=a
	}
	if host, ok := c.labelled(hostRole); ok {
		e.host = host
		return
	} else if host, ok := c.labelled(serverRole); ok && isDomain(host) {
		e.host = host
		return
	}
	first := 0 // the first field after any prefix that ends in a tag, as "web-1 |" or "gate nginx:"
	for i, f := range c.fields[:user] {
		if f.bare() && (f.text == "|" || strings.HasSuffix(f.text, ":") && !isAddress(f.text) && !isDomain(hostIn(f))) {
			first = i + 1
		}
	}
	at, sure, several := c.request, false, false
	for i := first; i < len(c.fields); i++ {
		f := c.fields[i]
		if !c.isExtra(i) || f.label != "" || i == user && i < c.clock || !isDomain(hostIn(f)) {
			continue
		}
		inFront := i < user || c.clock < i && i < c.status
		if at == c.request || inFront && !sure {
			at, sure, several = i, inFront, false
		} else if inFront == sure && !strings.EqualFold(f.text, c.fields[at].text) {
			several = true
		}
	}
	if at == first && user == first+2 && user < c.clock {
		at, sure, several = c.request, false, false // the name of the client, in place of its address
	}
	sure = sure && (at > c.clock || !c.fields[at].quoted)
	p.voteForHost(c.place(at))
	usual := c.request + int(p.trait(hostPlace))
	if at != c.request {
		p.unsure = p.unsure || !sure && p.trait(hostVotes) < 2
		if sure || at == usual && p.rules.Host == "" {
			e.host = hostIn(c.fields[at])
			if several {
				e.badKey = errWhichHost
			}
		}
		return
	}

	// A host such as "intranet" or 10.0.0.7 is known only by its place, or by its port.
	if usual >= first && usual < len(c.fields) && c.isExtra(usual) {
		if f := c.fields[usual]; isHostName(f.text) && !(f.quoted && isAddress(f.text)) && !isCacheWord(f.text) {
			e.host = f.text
			return
		}
	}
	if first+1 >= user || !c.fields[first].bare() || !isAddress(c.fields[first+1].text) {
		return
	}
	switch name := c.fields[first].text; {
	case !isHostName(name) || isCacheWord(name) || name == "unknown":
	case strings.Contains(name, ":"):
		e.host = name
	case isLetter(name[0]) && len(name) < 32 && p.rules.Host == "": // a request's id is longer
		e.badKey, p.unsure = errWhichHost, true // it may as well be the name of the machine
	}
}

// hostIn returns a field without what a format may put around a host.
func hostIn(f field) string {
	text := strings.Trim(f.text, "[],:")
	if scheme, host, ok := strings.Cut(text, "://"); ok && !f.quoted && strings.HasPrefix(scheme, "http") {
		return host
	}
	return text
}

func isAddress(text string) bool {
	if len(text) < len("::1") {
		return false
	}
	_, err := netip.ParseAddr(text)
	return err == nil
}

// isHostName reports whether text is a name or an IPv4 address, perhaps with a port.
func isHostName(text string) bool {
	name, port, hasPort := strings.Cut(text, ":")
	for i := range len(name) {
		if b := name[i]; !isLetter(b) && !isDigit(b) && (i == 0 || b != '.' && b != '-' && b != '_') {
			return false
		}
	}
	return name != "" && (!hasPort || isDigits(port))
}

// isDomain reports whether text is a name such as shop.example, perhaps with a port.
func isDomain(text string) bool {
	name, _, _ := strings.Cut(text, ":")
	name = strings.TrimSuffix(name, ".")
	dot := strings.LastIndexByte(name, '.')
	return dot > 0 && dot+2 < len(name) && isLetter(name[dot+1]) && isHostName(text)
}
