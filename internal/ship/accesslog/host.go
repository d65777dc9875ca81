package accesslog

import (
	"net/netip"
	"os"
	"regexp"
	"strings"
)

// longestHost is that of a domain name with a port.
const longestHost = 260

// noHostWord matches the words that logs have beside a request, and that no site is called: a
// scheme, a protocol, a switch, a request's id, or a word in capitals such as a cipher.
var noHostWord = regexp.MustCompile(`^(?:https?|h[23]c?|on|off|unknown|gzip|br|.|(?:TLS|SSL)v.*|[[:xdigit:]-]{16,}|[A-Z\d_-]+)$`)

// mayBeHost reports whether a value could be a Host header. An address with a port is an upstream's.
func mayBeHost(text string) bool {
	if isEmpty(text) || isDecimal(text) || isCacheWord(text) {
		return false
	}
	if isDomain(text) || isAddress(text) {
		return true
	}
	return isHostName(text) && isLetter(text[0]) && !noHostWord.MatchString(text) && !strings.HasPrefix(text, "unix:")
}

// domainWithin returns the first domain name in a text that has more, as "(shop.example)", or "".
func domainWithin(text string) string {
	if strings.IndexByte(text, '.') < 0 {
		return ""
	}
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(" \t\"/|()<>[]',;=:", r) }) {
		if isDomain(word) {
			return word
		}
	}
	return ""
}

// doubtHostIn is for a part of the line that its reader passes over.
func (p *Parser) doubtHostIn(text string) {
	if name := domainWithin(text); name != "" && !p.isGivenHost(name) {
		p.doubtMissingHost()
	}
}

// doubtMissingHost doubts the host of a request that was served, if the line has given none.
func (p *Parser) doubtMissingHost() {
	e := &p.entry
	if status, _ := statusCode(e.status.text); isPath(e.url) && isEmpty(e.host) && !p.absent[hostRole] && (isSuccess(status) || !e.status.given) {
		p.doubtField(hostRole, marked)
	}
}

// machineName is a variable so that a test can be on any machine.
var machineName, _ = os.Hostname()

// isThisMachine reports whether a name is this machine's, with or without its domain.
func isThisMachine(name string) bool {
	short, long := machineName, name
	if len(short) > len(long) {
		short, long = long, short
	}
	return short != "" && short != "localhost" && strings.EqualFold(short, long[:len(short)]) && (len(long) == len(short) || long[len(short)] == '.')
}

// isPath reports whether a request's target has no host of its own.
func isPath(url string) bool { return url != "" && (url[0] == '/' || url[0] == '?') }

func isSameHost(a, b string) bool { return objectKey("/", a) == objectKey("/", b) }

// isGivenHost reports whether a name is that of the rules. It then gives the same key in any role.
func (p *Parser) isGivenHost(name string) bool {
	return p.rules.Host != "" && isSameHost(name, p.rules.Host)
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
	if len(text) < len("::1") || !isDigit(text[0]) && !strings.Contains(text, ":") {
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
