package ship

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/fernway/treetop/internal/item"
)

// errNoObject is a line that was understood, and is not about an object that was served.
var errNoObject = errors.New("no object was served")

var (
	errNoScheme = fmt.Errorf("%w: its URL must start with a slash, http:// or https://", errUnfit)
	// otherTarget is a request for something other than an HTTP URL, such as OPTIONS * or Squid's cache_object://. A host with a port is not one.
	otherTarget = regexp.MustCompile(`^(?:\*$|[A-Za-z][\w+.-]*:\D)`)
)

// key returns the key of the line that was last split, or errNoObject or errNoScheme.
func (p *parser) key() (string, error) {
	key, url := p.fields[keyField], p.fields[urlField]
	if !p.Verbatim {
		status, err := strconv.Atoi(p.fields[statusField])
		if err == nil && (status < 200 || status >= 400) || p.Careful && p.fields[statusField] == "-" || p.fields[methodField] == "CONNECT" {
			return "", errNoObject
		}
		if key == "" && url != "" {
			host := p.fields[hostField]
			if host == "-" || !p.Attentive {
				host = strings.TrimPrefix(host, "-")
			}
			if p.Attentive && (p.isSquid || p.pattern == nil) {
				// Squid does not escape with backslashes, and JSON's escapes have been decoded.
				host, url = strings.ReplaceAll(host, `\`, "%5C"), strings.ReplaceAll(url, `\`, "%5C")
			}
			if p.Attentive && strings.HasPrefix(url, "?") {
				url = "/" + url // nginx's $request_uri for http://host?query
			}
			if !p.Lenient {
				host = escapeHost(host)
			}
			url = objectKey(url, cmp.Or(host, p.Host))
			if url == "" && p.Attentive && !otherTarget.MatchString(p.fields[urlField]) {
				return "", errNoScheme
			} else if url == "" {
				return "", errNoObject
			}
		}
	}
	key = cmp.Or(key, url)
	if p.DropQuery {
		key, _, _ = strings.Cut(key, "?")
	}
	return key, nil
}

// shorten makes a key fit. Its start keeps it with its host and its folders, and its sum apart from other objects.
// No URL's key has the ellipsis, which respell would escape.
func shorten(key string) string {
	if len(key) <= item.MaxKeyBytes {
		return key
	}
	sum := sha256.Sum256([]byte(key))
	ending := fmt.Sprintf("…%x", sum[:16])
	end := item.MaxKeyBytes - len(ending)
	for end > 0 && !utf8.RuneStart(key[end]) {
		end--
	}
	return key[:end] + ending
}

// objectKey returns the one spelling of a request's target, whichever cache logged it: "host/path?query",
// or "/path?query" if no host is known. It returns "" for a target that is not an HTTP URL or a path.
//
// Scheme and port are left out because caches disagree on them: behind a TLS terminator Varnish logs
// http for all, and nginx's $host has no port. It also makes a key's first slash the end of its host.
func objectKey(target, host string) string {
	if !strings.HasPrefix(target, "/") {
		scheme, rest, ok := strings.Cut(target, "://")
		if !ok || !strings.EqualFold(scheme, "http") && !strings.EqualFold(scheme, "https") {
			return ""
		}
		end := strings.IndexAny(rest, "/?")
		if end < 0 {
			end = len(rest)
		}
		host, target = cmp.Or(rest[:end], host), rest[end:]
		if !strings.HasPrefix(target, "/") {
			target = "/" + target
		}
	}
	host = host[strings.LastIndexByte(host, '@')+1:]
	if colon := strings.LastIndexByte(host, ':'); colon > strings.LastIndexByte(host, ']') {
		host = host[:colon]
	}
	return respell(strings.ToLower(strings.TrimSuffix(host, ".")) + target)
}

// escapeHost keeps a Host header, in which a client may put anything, from passing for another host or for the start of a path.
func escapeHost(host string) string {
	if strings.ContainsAny(host, "/?@") {
		return hostEscaper.Replace(host)
	}
	return host
}

var hostEscaper = strings.NewReplacer("/", "%2F", "?", "%3F", "@", "%40", ":", "%3A")

// stockVarnishURL is the length at which Varnish cuts a URL in its log, unless its vsl_reclen is raised.
const stockVarnishURL = 254

var (
	errCutURL = errors.New("the cache has cut its URL, as Squid does at 8 KB, and Varnish at 254 bytes without the settings that come with Treetop")
	// varnishEnding is what deploy/caches adds to varnishncsa's format: the Host header, and the operator's word that URLs are logged whole.
	varnishEnding = regexp.MustCompile(` host=(` + quoted + `) vsl_reclen=\d+ \w+$`)
	// forgedHost is a Host header that nginx or Varnish has put before a path, and that would pass for another host or for a query.
	forgedHost    = regexp.MustCompile(`^https?://([^/?@]*[?@][^/]*)(/.*)$`)
	varnishEscape = regexp.MustCompile(`\\(?:x[[:xdigit:]]{2}|.)`)
)

// splitVarnishURL parts the Host header from the target. varnishncsa joins the two, whatever they hold.
func (p *parser) splitVarnishURL(line []byte) error {
	url := p.fields[urlField]
	p.hostInDoubt = false
	var ending [][]byte
	if bytes.Contains(line, []byte(`" vsl_reclen=`)) {
		ending = varnishEnding.FindSubmatch(line)
	}
	if ending != nil {
		host := string(ending[1][1 : len(ending[1])-1])
		if p.Attentive {
			return p.splitAtHost(url, host, bytes.HasSuffix(line[:len(line)-len(ending[0])], []byte(" as_sent")))
		}
		for _, prefix := range []string{"http://" + host, host} {
			if target, ok := strings.CutPrefix(url, prefix); ok {
				p.fields[hostField], p.fields[urlField] = host, target
				break
			}
		}
		return nil
	}
	if m := forgedHost.FindStringSubmatch(url); m != nil {
		p.fields[hostField], p.fields[urlField] = m[1], m[2]
	}
	rest := strings.TrimPrefix(url, "http://")
	target := rest[max(0, strings.IndexByte(rest, '/')):]
	// The header may have reached as far as any later slash.
	p.hostInDoubt = p.Format == "varnish" && strings.Count(target, "/") > 1
	if p.Format != "varnish" || len(target) < stockVarnishURL || p.DropQuery && strings.Contains(target, "?") {
		return nil
	}
	if _, err := p.key(); err == nil && len(varnishEscape.ReplaceAllString(target, "x")) == stockVarnishURL {
		return errCutURL
	}
	return nil
}

var (
	// afterHost is what VCL usually takes from the end of a Host header, and then the start of a target.
	afterHost      = regexp.MustCompile(`^(\.?(?::\d*)?)(?:/|(?i:https?://))`)
	errChangedHost = errors.New("its URL does not show where the host ends: if VCL changes Host, give varnishncsa the settings that come with this release of Treetop")
)

// splitAtHost parts url, which starts with the Host header as it came. host is that header too if the line says asSent.
// With the format of earlier releases it is what VCL has made of it.
func (p *parser) splitAtHost(url, host string, asSent bool) error {
	for _, prefix := range []string{"http://" + host, host} {
		if len(url) < len(prefix) || !strings.EqualFold(url[:len(prefix)], prefix) || !strings.HasPrefix(strings.ToLower(prefix), "http://") {
			continue
		}
		rest := url[len(prefix):]
		if m := afterHost.FindStringSubmatch(rest); m != nil && (!asSent || m[1] == "") {
			p.fields[hostField], p.fields[urlField] = host, rest[len(m[1]):]
			return nil
		}
		if _, err := p.key(); err != nil || asSent || !strings.Contains(rest, "/") || otherTarget.MatchString(rest) {
			return errNoObject
		}
		return errChangedHost // either VCL has shortened the host, or the target does not start with a slash
	}
	// VCL has changed the host in some other way. It is taken to have kept any slashes that a client put there.
	rest, slashes := strings.TrimPrefix(url, "http://"), strings.Count(host, "/")
	parts := strings.SplitN(rest, "/", slashes+2)
	if len(parts) < slashes+2 {
		return errNoObject
	}
	p.fields[hostField], p.fields[urlField] = strings.Join(parts[:slashes+1], "/"), "/"+parts[slashes+1]
	return nil
}

// respell writes each byte in one way. Of the byte that a client sent as a raw quotation mark,
// nginx logs \x22, Varnish \" and Squid %22.
func respell(url string) string {
	const hex = "0123456789ABCDEF"
	out := make([]byte, 0, len(url))
	for i := 0; i < len(url); i++ {
		b, encoded := url[i], false
		switch rest := url[i+1:]; {
		case b == '%' && isHex(rest):
			b, encoded, i = unhex(rest), true, i+2
		case b == '\\' && strings.HasPrefix(rest, "x") && isHex(rest[1:]):
			b, i = unhex(rest[1:]), i+3
		case b == '\\' && (strings.HasPrefix(rest, `"`) || strings.HasPrefix(rest, `\`)):
			b, i = rest[0], i+1
		}
		// A delimiter means one thing when it is encoded and another when it is not, so it stays as it came.
		if b <= ' ' || b > '~' || strings.IndexByte("\"#<>\\^`{|}", b) >= 0 || encoded && strings.IndexByte("%/?:@!$&()*+,;=", b) >= 0 {
			out = append(out, '%', hex[b>>4], hex[b&15])
		} else {
			out = append(out, b)
		}
	}
	return string(out)
}

func isHex(text string) bool {
	const digits = "0123456789abcdefABCDEF"
	return len(text) >= 2 && strings.IndexByte(digits, text[0]) >= 0 && strings.IndexByte(digits, text[1]) >= 0
}

func unhex(text string) byte {
	n, _ := strconv.ParseUint(text[:2], 16, 8)
	return byte(n)
}
