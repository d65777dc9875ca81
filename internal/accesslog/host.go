package accesslog

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
)

// findHost looks for the host among the fields of a line whose request has only a path.
//
// A labelled field is the host. So is a domain name before the request, outside the user's name.
// So is one elsewhere, but if its place may be a header's, most of the log's first lines must also have
// had one there. If the rules name a host, only the log's usual place overrules it.
func (p *Parser) findHost(c *combinedLine) {
	e, user := &p.entry, c.userStart()
	for i := user; i < c.clock; i++ {
		c.fields[i].label = "" // a user may be called host=a
	}
	if host, ok := c.labelled(hostRole); ok {
		e.host = host
		return
	} else if host, ok := c.labelled(serverRole); ok && isDomain(host) {
		e.host = cmp.Or(p.hostBesideServer(c, host), host)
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
	p.noteHeaders(c)
	usual := c.pastLists(c.request + int(p.trait(hostPlace)))
	hasUsual := usual >= first && usual < len(c.fields) && c.isExtra(usual) && c.fields[usual].label == ""
	if hasUsual && !sure && isDomain(hostIn(c.fields[usual])) {
		at, several = usual, false
	}
	rival := p.rivalOf(c, usual)
	if rival != 0 && !sure {
		at, several = rival, false
	}
	if at != c.request {
		// The host has moved if its place holds something else, as when nginx lists two upstreams.
		moved := usual != c.request && at > c.status && !(hasUsual && (isEmpty(c.fields[usual].text) || isOtherHost(c.fields[usual])))
		trusted := sure || moved || at == rival || !p.mayBeHeader(c, at)
		pushedOn := !several && p.isPushedOn(c, usual, at) // before the vote can change the usual place
		if !several {
			p.voteForHost(c.plainPlace(at), trusted)
		}
		p.unsure = p.unsure || !sure && p.trait(hostVotes) < 2
		if sure || (p.rules.Host == "" || pushedOn) && (trusted || at == usual || c.plainPlace(at) == p.trait(hostPlace)) {
			e.host = hostIn(c.fields[at])
			if several {
				e.badKey = errWhichHost
			}
			return
		}
	}

	// A host such as "intranet" or 10.0.0.7 is known only by its place, or by its port.
	if hasUsual && p.trait(hostCameLate) == 0 && isOtherHost(c.fields[usual]) {
		e.host = c.fields[usual].text
		return
	} else if at != c.request {
		return
	}
	p.voteForHost(0, false)
	if first+1 >= user || !c.fields[first].bare() || !isAddress(c.fields[first+1].text) {
		return
	}
	switch name := c.fields[first].text; {
	case !isHostName(name) || isCacheWord(name) || name == "unknown":
	case strings.Contains(name, ":"), usual == first && isLetter(name[0]):
		e.host = name
	case isLetter(name[0]) && len(name) < 32 && p.rules.Host == "": // a request's id is longer
		e.badKey, p.unsure = errWhichHost, true // it may as well be the name of the machine
	}
}

// pastLists returns the field to which nginx's lists, with a value for each upstream, have pushed the
// host from its usual one. A format may have commas between numbers too, so those alone move no likely host.
func (c *combinedLine) pastLists(usual int) int {
	if usual <= c.status || usual >= len(c.fields) || isDomain(hostIn(c.fields[usual])) {
		return usual
	}
	at := usual
	added, ofAddresses := c.addedByLists(at)
	for at < usual+added {
		at = usual + added
		added, ofAddresses = c.addedByLists(at)
	}
	mayBeHost := func(i int) bool { return i < len(c.fields) && (isEmpty(c.fields[i].text) || isOtherHost(c.fields[i])) }
	endsList := isEmpty(c.fields[usual].text) && endsInSeparator(c.fields[usual-1]) // as in "0.004, -"
	if at != usual && mayBeHost(at) && (ofAddresses || endsList || !mayBeHost(usual)) {
		return at
	}
	return usual
}

// plainPlace returns the place that a field would have in a line with one upstream. If the field
// itself follows a list's separator, that is the format's own, and the others may be too.
func (c *combinedLine) plainPlace(i int) int8 {
	added, _ := c.addedByLists(i)
	if added > 0 && endsInSeparator(c.fields[i-1]) {
		added = 0
	}
	return c.place(i - added)
}

// addedByLists counts the fields that lists add after those before end, and says if one lists addresses.
func (c *combinedLine) addedByLists(end int) (added int, ofAddresses bool) {
	for i := c.status + 2; i < end && i+1 < len(c.fields); i++ {
		value, listed := strings.CutSuffix(c.fields[i].text, ",")
		next := i + 1
		if c.fields[next].text == ":" && next+1 < len(c.fields) {
			next, listed = next+1, true
		}
		if !listed || c.fields[i].quoted || !c.fields[next].bare() {
			continue
		}
		following := strings.TrimSuffix(c.fields[next].text, ",")
		// With none of a group's servers alive, nginx gives the group's name, and error_page may hand on to another.
		isGroup := next == i+2 && isDomain(value)
		if (isUpstream(value) || isGroup) && isUpstream(following) {
			added, ofAddresses = added+next-i, true
		} else if isNumber := orEmpty(isDecimal); isNumber(value) && isNumber(following) {
			added += next - i
		}
	}
	return added, ofAddresses
}

func endsInSeparator(f field) bool {
	return !f.quoted && (f.text == ":" || strings.HasSuffix(f.text, ","))
}

func isUpstream(text string) bool {
	_, err := netip.ParseAddrPort(text)
	return err == nil || strings.HasPrefix(text, "unix:")
}

// isPushedOn reports whether a list that pastLists does not know may have moved the host from its usual field to a later one.
func (p *Parser) isPushedOn(c *combinedLine, usual, at int) bool {
	if c.place(usual) != p.trait(hostPlace) {
		return false
	}
	return c.status < usual && usual < at && p.trait(hostCameLate) == 0 && slices.ContainsFunc(c.fields[c.status:at], endsInSeparator)
}

// rivalOf returns a later field that is the host in spite of the usual one, or 0. The usual place may be
// X-Forwarded-For's, if the first lines were of one client who sent a name there and an address as the host.
// So the later place must have had only addresses, until a line had a name there and none in the usual one.
// A line with no name in the later place keeps its host, so that one request cannot change the keys of others.
func (p *Parser) rivalOf(c *combinedLine, usual int) int {
	if c.agent == 0 || usual != c.agent+1 || usual >= len(c.fields) || !c.fields[usual].quoted {
		return 0
	}
	for i := usual + 1; i < len(c.fields); i++ {
		f, bit, contested := c.fields[i], int8(1)<<(c.place(i)%8), p.trait(hostHasRival) != 0
		switch {
		case !f.quoted || f.label != "" || p.trait(noRivalPlaces)&bit != 0:
		case isEmpty(f.text) || !contested && isDomain(f.text) && isDomain(c.fields[usual].text):
			p.setTrait(noRivalPlaces, p.trait(noRivalPlaces)|bit)
		case isDomain(f.text) && (contested || isEmpty(c.fields[usual].text)):
			p.setTrait(hostHasRival, 1)
			return i
		}
	}
	return 0
}

// hostBesideServer returns the quoted domain name after the agent whose place has once had the server's own name, or "".
// A server's name stands for all the sites of its block, so that is the better host. Any other may be a site's or an origin's.
func (p *Parser) hostBesideServer(c *combinedLine, server string) string {
	// NGINX Amplify's format goes on with "$http_x_forwarded_for" "$host" sn="$server_name" rt=$request_time ua="$upstream_addr".
	if rest := c.fields[c.agent:]; c.agent != 0 && len(rest) > 5 && rest[3].label == "sn" && rest[4].label == "rt" && rest[5].label == "ua" && p.trait(serverPlace) == 0 {
		p.setTrait(serverPlace, c.place(c.agent+2))
	}
	unclear, passedOver := false, false
	for i := c.agent + 1; c.agent != 0 && i < len(c.fields); i++ {
		switch f := c.fields[i]; {
		case !f.quoted || f.label != "":
		case isEmpty(f.text) || i == c.agent+1 && !isDomain(f.text): // that is X-Forwarded-For's usual place
			p.noteHeader(c, i)
		case !isDomain(f.text):
		case c.place(i) == p.trait(serverPlace) || !p.mayBeHeader(c, i) && strings.EqualFold(f.text, server):
			p.setTrait(serverPlace, c.place(i))
			p.unsure = p.unsure || p.trait(headerPlaces) == 0
			return f.text
		case !p.mayBeHeader(c, i):
			unclear = true
		default: // a host's place looks like a header's after one request with no Host
			passedOver = passedOver || !strings.EqualFold(strings.Split(f.text, ":")[0], server)
		}
	}
	if !unclear && !passedOver || p.shows(serverPlace) || p.rules.Host != "" {
		return ""
	} else if unclear {
		p.entry.badKey = errWhichHost
	}
	p.entry.whyOtherKey = errWhichHost
	return ""
}

func (p *Parser) noteHeader(c *combinedLine, i int) {
	p.setTrait(headerPlaces, p.trait(headerPlaces)|c.headerBit(i))
}

// headerBit returns a field's bit in headerPlaces. All the values of a list have one place.
func (c *combinedLine) headerBit(i int) int8 {
	added, _ := c.addedByLists(i)
	return 1 << (c.place(i-added) % 8)
}

// noteHeaders notes the places that hold a dash, as for a header that was not sent, or the
// addresses of X-Forwarded-For.
func (p *Parser) noteHeaders(c *combinedLine) {
	for i := c.status + 2; i < len(c.fields); i++ {
		f := c.fields[i]
		if c.isExtra(i) && f.label == "" && (isEmpty(f.text) || f.quoted && isAddress(f.text[strings.LastIndexAny(f.text, ", ")+1:])) {
			p.noteHeader(c, i)
		}
	}
}

// mayBeHeader reports whether a client may have chosen a field by something other than its Host.
func (p *Parser) mayBeHeader(c *combinedLine, i int) bool {
	return i < max(c.status, c.agent) || p.trait(headerPlaces)&c.headerBit(i) != 0
}

// isOtherHost reports whether a field can be a host that is no domain name.
func isOtherHost(f field) bool {
	name, _, _ := strings.Cut(f.text, ":")
	if strings.Trim(name, "0123456789.") == "" {
		return (!f.quoted || name != f.text) && isAddress(name) && isHostName(f.text)
	}
	return isHostName(f.text) && !isCacheWord(f.text)
}

var aroundHost = newByteSet("[],:")

// hostIn returns a field without what a format may put around a host.
func hostIn(f field) string {
	text := aroundHost.trim(f.text)
	if !f.quoted && strings.HasPrefix(text, "http") {
		if _, host, ok := strings.Cut(text, "://"); ok {
			return host
		}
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
