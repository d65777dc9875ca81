// Package accesslog turns the lines of a cache's access log into increments of counters.
//
// A line passes through three steps. A reader for its format finds its fields (spool.go,
// varnish.go, declared.go, combined.go, squid.go, labelled.go, pattern.go, haproxy.go and so on).
// key.go gives its URL the
// spelling that all caches share. count.go works out the increments.
//
// A layout is declared, or recognised whole. Where it is neither, the lines wait (layout.go).
//
// Nothing is dropped in silence: a line that may have been traffic is either counted or reported
// as unreadable, with the cause. The package touches no file and no clock.
package accesslog

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
)

// Rules say how lines become increments.
type Rules struct {
	// Format is one of Formats, or empty for "auto". Each line's layout is detected in any case.
	// The format adds what a line cannot show, such as that Varnish may have cut its URL.
	Format string
	// LogFormats declare layouts in the syntax of nginx's log_format. A line that fits none must be
	// in a layout that is recognised.
	LogFormats []string `json:",omitempty"`
	// Fields give roles to labelled fields, as "host=vhost". "host=" says that no field has the role.
	Fields []string `json:",omitempty"`
	// Pattern, if set, replaces detection. It is a regular expression with the named groups url or
	// key, and perhaps host, method, status, bytes, cache, time and those of detailWords.
	Pattern string
	// Counters are the fleet's counters to add to. One that fails IsMeasure takes its increment
	// from the group or JSON field of its own name.
	Counters []string
	// DropQuery cuts each key at its first question mark.
	DropQuery bool
	// DropParams takes some parameters out of each key's query, and KeepParams all but some. A name that ends in * is the start of one.
	DropParams []string `json:",omitempty"`
	KeepParams []string `json:",omitempty"`
	// Host is the host of each URL that the log gives none for.
	Host string `json:",omitempty"`
}

// Formats are the log formats known by name.
var Formats = []string{"auto", "nginx", "varnish", "squid", "caddy", "haproxy", "trafficserver", "envoy", "json"}

// namesOtherCache reports whether the format rules out that Varnish wrote the log.
func (r Rules) namesOtherCache() bool {
	return r.Format != "" && r.Format != "auto" && r.Format != "json" && r.Format != "varnish"
}

// Measures are the counters whose increments follow from a line's sizes and cache status.
var Measures = []string{"requests", "hits", "misses", "bytes", "bytes_saved", "bytes_missed"}

// IsMeasure reports whether a counter is one of Measures, item.MissCounters or item.ErrorCounters.
func IsMeasure(counter string) bool { return measureOf(counter) >= 0 }

func measureOf(counter string) int {
	return slices.Index(slices.Concat(Measures, item.MissCounters(), item.ErrorCounters()), counter)
}

// Help describes the formats, for a command's help.
const Help = `An object's key is HOST/PATH?QUERY, with no scheme and no port, or /PATH?QUERY if the log has no
host. Errors (status 400 and above) have counters of their own. They and purges are no requests. A
line with no cache status counts as neither a hit nor a miss, and answers say so.

These layouts need no flag, also behind the prefixes of syslog, journald and container runtimes:
  spool    what Treetop has nginx, Varnish and Squid write. Only this format says what the cache
           fetched. With the others, bytes are those served, and answers say so.
  nginx    any log_format in this machine's settings, or else the common or combined format. Add
           cache=$upstream_cache_status and host=$host.
  varnish  varnishncsa's format, with %{Varnish:handling}x. Name this format if varnishd has its
           default vsl_reclen, so that URLs which it has cut are noticed.
  squid    Squid's native, common or combined format, with 'strip_query_terms off'
  caddy    Caddy's JSON or console format. Only a Cache-Status or X-Cache header tells hits from misses.
  haproxy  'option httplog' or httpslog. It has no host: give --host, or capture the Host header and
           give --fields host=capture1.
  trafficserver  its squid format, with 'mode: ascii'. Put cquuc in place of cquc, or else keys have
           the origin's name.
  envoy    Envoy's default format
  json     JSON, logfmt or LTSV with url, host, method, status, bytes, cache and time, or the names
           that nginx, Caddy, Traefik, Envoy or ECS give them. With key in place of url, that is
           the key as it is.

Declare any other with --log-format, in nginx's syntax, or give labelled fields their roles with
--fields. If it is unclear which field has a role, nothing is guessed: the lines wait, and the
message has the flag to give.

Counters: requests, hits, misses, errors_4xx, errors_5xx, bytes, bytes_saved, bytes_missed,
expired, uncacheable, fetch_ms. Any other takes its increment from the labelled field, the variable
or the pattern's group of its name. For decimals, end its name in a unit: rt_ms counts rt=0.081 as
81, and so do _us, _cents, _milli and _micro in their units.`

// Check says what is wrong with the rules, or returns nil.
func (r Rules) Check() error {
	if strings.ContainsAny(bareHost(r.Host), "/?#@,$*\"' \t\r\n") {
		return fmt.Errorf("--host takes one name such as shop.example, not %q", r.Host)
	}
	_, err := NewParser(r)
	return err
}

var aroundSite = regexp.MustCompile(`^\s*(?i:https?://)?|/?\s*$`)

// bareHost returns the host of a site that may be given as a URL.
func bareHost(site string) string { return aroundSite.ReplaceAllString(site, "") }

// NewParser returns a parser for one log, or says what is wrong with the rules.
func NewParser(r Rules) (*Parser, error) {
	if n := len(r.Counters); n == 0 || n > item.MaxCounters {
		return nil, fmt.Errorf("name 1 to %d counters, not %d", item.MaxCounters, n)
	}
	if err := r.CheckParams(); err != nil {
		return nil, err
	}
	r.Host = bareHost(r.Host)
	p := &Parser{rules: r, values: make([]uint64, len(r.Counters))}
	if err := errors.Join(p.readLogFormats(), p.readFields()); err != nil {
		return nil, err
	}
	switch {
	case r.Pattern != "" && len(r.LogFormats)+len(r.Fields) > 0:
		return nil, errors.New("--pattern says all there is to say of a line, so give no --log-format or --fields with it")
	case r.Pattern != "":
		var err error
		p.pattern, err = regexp.Compile(r.Pattern)
		if err != nil {
			return nil, err
		}
		if !p.hasGroup("key") && !p.hasGroup("url") {
			return nil, errors.New("the pattern needs a group (?P<url>...), or (?P<key>...) for keys that are not URLs")
		}
	case r.Format != "" && !slices.Contains(Formats, r.Format):
		return nil, fmt.Errorf("the format must be one of %s, not %q", strings.Join(Formats, ", "), r.Format)
	}
	mayBeLabelled := p.pattern == nil && (slices.Contains([]string{"", "auto", "json", "caddy", "haproxy", "envoy"}, r.Format) || len(r.LogFormats) > 0)
	for _, counter := range r.Counters {
		measure, lacking := measureOf(counter), ""
		inWholes, _ := unitOf(counter)
		p.measures = append(p.measures, measure)
		switch {
		case measure < 0 && !mayBeLabelled && !p.hasGroup(counter) && !p.hasGroup(inWholes):
			lacking = counter
		case bytesServed <= measure && measure <= bytesMissed && p.pattern != nil && !p.hasGroup("bytes"):
			lacking = "bytes"
		default:
			continue
		}
		return nil, fmt.Errorf("nothing in a line gives %q: give a pattern with a group (?P<%[1]s>...), or count only %s",
			lacking, strings.Join(Measures, ", "))
	}
	return p, nil
}
