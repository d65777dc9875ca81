package accesslog

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/fernway/treetop/internal/core/item"
)

// noURLKey counts what a cache fetched for a target that is no HTTP URL, such as OPTIONS *.
const noURLKey = "(no URL)"

// otherTarget is a request for something other than an HTTP URL, such as OPTIONS * or Squid's
// cache_object://. A host with a port is not one.
var otherTarget = regexp.MustCompile(`^(?:\*$|[A-Za-z][\w+.-]*:\D)`)

// key returns the key of p.entry.
func (p *Parser) key() (string, error) {
	e := &p.entry
	key := e.key
	if key == "" && e.url != "" {
		host, url := e.host, e.url
		if host == "-" {
			host = ""
		}
		if !e.escaped {
			host, url = strings.ReplaceAll(host, `\`, "%5C"), strings.ReplaceAll(url, `\`, "%5C")
		}
		if url[0] == '?' {
			url = "/" + url // nginx's $request_uri for http://host?query
		}
		key = objectKey(url, cmp.Or(escapeHost(host), p.rules.Host))
		if key == "" && otherTarget.MatchString(url) {
			return "", errNoTraffic
		} else if key == "" {
			return "", errNoScheme
		}
	}
	if p.rules.DropQuery {
		key, _, _ = strings.Cut(key, "?")
	}
	kept := p.rules.withParams(key)
	if e.redacted != "" {
		p.checkRedacted(key, kept)
	}
	key = shortenTo(kept, item.MaxKeyBytes)
	if key == "" || e.key != "" && item.CheckKey([]byte(key)) != nil {
		return "", errBadKey
	}
	return key, nil
}

// noteCutURL says that the cache has logged only the start of the URL.
func (p *Parser) noteCutURL() {
	if !p.rules.DropQuery || !strings.Contains(p.entry.url, "?") {
		p.entry.badKey = errCutURL
	}
}

// shortenTo makes a key fit so many bytes. Its start keeps it with its host and its folders, and its sum apart
// from other objects. No URL's key has the ellipsis, which respell would escape.
func shortenTo(key string, most int) string {
	if len(key) <= most {
		return key
	}
	sum := sha256.Sum256([]byte(key))
	ending := fmt.Sprintf("…%x", sum[:16])
	end := most - len(ending)
	for end > 0 && !utf8.RuneStart(key[end]) {
		end--
	}
	return key[:end] + ending
}

// objectKey returns the one spelling of a request's target, whichever cache logged it:
// "host/path?query", or "/path?query" if no host is known. It returns "" for a target that is not
// an HTTP URL or a path.
//
// Scheme and port are left out because caches disagree on them: behind a TLS terminator Varnish
// logs http for all, and nginx's $host has no port. So a key's first slash ends its host.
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
	// Squid's spool has an IPv6 address's brackets escaped.
	if colon := strings.LastIndexByte(host, ':'); colon > strings.LastIndexByte(host, ']') && !strings.HasSuffix(host, "%5D") {
		host = host[:colon]
	}
	return respell(strings.ToLower(strings.TrimSuffix(host, ".")) + target)
}

// escapeHost keeps a Host header, in which a client may put anything, from passing for another
// host or for the start of a path.
func escapeHost(host string) string {
	if strings.ContainsAny(host, "/?@") {
		return hostEscaper.Replace(host)
	}
	return host
}

var hostEscaper = strings.NewReplacer("/", "%2F", "?", "%3F", "@", "%40", ":", "%3A")

// respell writes each byte in one way. Of the byte that a client sent as a raw quotation mark,
// nginx logs \x22, Varnish \" and Squid %22.
func respell(url string) string {
	const hex = "0123456789ABCDEF"
	i := 0
	for i < len(url) && !mustEncode[url[i]] && url[i] != '%' {
		i++
	}
	if i == len(url) {
		return url
	}
	out := append(make([]byte, 0, len(url)), url[:i]...)
	for ; i < len(url); i++ {
		b, encoded := url[i], false
		switch rest := url[i+1:]; {
		case b == '%' && isHex(rest):
			b, encoded, i = unhex(rest), true, i+2
		case b == '\\' && strings.HasPrefix(rest, "x") && isHex(rest[1:]):
			b, i = unhex(rest[1:]), i+3
		case b == '\\' && strings.HasPrefix(rest, "t"):
			b, i = '\t', i+1
		case b == '\\' && (strings.HasPrefix(rest, `"`) || strings.HasPrefix(rest, `\`)):
			b, i = rest[0], i+1
		}
		// A delimiter means one thing when it is encoded and another when it is not, so it stays as it came.
		if mustEncode[b] || encoded && strings.IndexByte("%/?:@!$&()*+,;=", b) >= 0 {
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

// mustEncode holds the bytes that a URL may not have.
var mustEncode = func() (set [256]bool) {
	for b := range set {
		set[b] = b <= ' ' || b > '~' || strings.ContainsRune("\"#<>\\^`{|}", rune(b))
	}
	return set
}()
