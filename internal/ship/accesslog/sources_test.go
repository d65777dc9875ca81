//go:build e2e

package accesslog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/cachetest"
)

// A source is a real program that is held to what its client and its origins have recorded. To add one,
// have it pass a request that the first origin fails on to the second, and cache what HTTP allows.
type source struct {
	name string
	// start returns the running cache, with the path of its log and its names for the two origins.
	start func(t *testing.T, origins [2]string) (_ *cachetest.Cache, log string, names [2]string)
	// marked are the only counters and spaces that it may leave partly counted.
	marked []string
	// pipes says that it pipes the paths under /piped/.
	pipes bool
	// hidesRetries says that it does not log a failed attempt, and so must leave the origins partly counted.
	hidesRetries bool
}

var sources = []source{
	{name: "nginx", start: func(t *testing.T, origins [2]string) (*cachetest.Cache, string, [2]string) {
		c := cachetest.New(t, "nginx").Personal().Start(fmt.Sprintf(`
			upstream in_order { server %s max_fails=0; server %s backup; }
			upstream in_turn { server %[1]s; server %[2]s; }
			server {
				listen ADDRESS; server_name shop.example; proxy_cache all; proxy_next_upstream http_502;
				location / { proxy_pass http://in_order; }
				location /passed/ { proxy_pass http://in_order; proxy_cache_bypass 1; proxy_no_cache 1; }
				location /sliced/ { proxy_pass http://in_turn; slice 100000; proxy_cache_key $uri$slice_range; proxy_set_header Range $slice_range; }
			}`, origins[0], origins[1]))
		return c, c.Spool, origins
	}},
	{name: "varnish", marked: []string{"expired"}, pipes: true, start: func(t *testing.T, origins [2]string) (*cachetest.Cache, string, [2]string) {
		c := cachetest.New(t, "varnish").Personal().Start(fmt.Sprintf(`
			backend first { .host = "%s"; } backend second { .host = "%s"; }
			sub vcl_recv {
				set req.backend_hint = first; set req.http.User-Agent = "desktop"; unset req.http.X-Forwarded-For;
				if (req.url ~ "^/piped/") { return (pipe); } else if (req.url ~ "^/passed/") { return (pass); }
			}
			sub vcl_backend_fetch { if (bereq.retries > 0) { set bereq.backend = second; } }
			sub vcl_backend_response { if (beresp.status == 502) { return (retry); } }`, origins[0], origins[1]))
		return c, c.Spool, [2]string{"first", "second"}
	}},
	{name: "squid", hidesRetries: true, start: func(t *testing.T, origins [2]string) (*cachetest.Cache, string, [2]string) {
		c := cachetest.New(t, "squid").Personal()
		rules := "never_direct allow all\nhttp_access allow all\nmaximum_object_size_in_memory 4 MB\n"
		for i, origin := range origins {
			_, port, _ := net.SplitHostPort(origin)
			rules += fmt.Sprintf("cache_peer 127.0.0.1 parent %s 0 no-query no-digest no-netdb-exchange originserver name=peer%d\n", port, i)
		}
		c.RunSquid(rules + c.SquidsSpool())
		c.Log(c.Spool)
		return c, c.Spool, origins
	}},
}

func orders() (all []cachetest.Order) {
	const kept, office = "max-age=600", "application/vnd.openxmlformats-officedocument.presentationml.presentation"
	longAgent := "Till/9.1 " + strings.Repeat(`("a b") `, 12) + strings.Repeat("x", 150)
	for _, o := range []cachetest.Order{
		{Path: "/plain", Agent: `Till/2.0 ("a b"; 100%) é`, Type: "Text/HTML; charset=utf-8"},
		{Path: "/no-agent"},
		{Path: "/long/" + strings.Repeat("a", 1500), Agent: longAgent, Type: office},
		{Path: "/range", Range: "bytes=0-"},
		{Path: "/sliced/whole", Wait: 50 * time.Millisecond},
		{Path: "/sliced/range", Range: "bytes=100000-"},
		{Path: "/slow-range", Range: "bytes=0-", Pause: 2200 * time.Millisecond},
		{Path: "/retried", FirstStatus: 502, Wait: 50 * time.Millisecond},
		{Path: "/private", Control: "private"},
		{Path: "/passed/a", Control: "no-store"},
		{Path: "/posted", Method: "POST", Control: "no-store"},
		{Path: "/piped/a", Control: "no-store", Wait: 50 * time.Millisecond},
		{Path: "/absent", Status: 404, Control: "no-store"},
		{Path: "/broken?token=1", Status: 503, Control: "no-store"},
	} {
		o.Type, o.Control, o.Bytes = cmp.Or(o.Type, "video/mp4"), cmp.Or(o.Control, kept), 400_000+len(all)
		o.Agent = cmp.Or(o.Agent, map[bool]string{false: "Till" + o.Path}[o.Path == "/no-agent"])
		again := o
		again.Pause = 0
		all = append(all, o, again)
	}
	return all
}

// truth returns every counter of every key that some exchanges must give. fetch_ms is the least that it can be.
func (s source) truth(exchanges []cachetest.Exchange, origins [2]string) map[string][measures]uint64 {
	rows := map[string][measures]uint64{}
	add := func(row string, amounts [measures]uint64) {
		for i, n := range rows[row] {
			amounts[i] += n
		}
		rows[row] = amounts
	}
	for _, e := range exchanges {
		path, _, _ := strings.Cut(e.Path, "?")
		under := func(status, least int) string {
			return fmt.Sprintf("%03d/%s%s", status, cachetest.Host, map[bool]string{true: path, false: "/"}[status >= least])
		}
		// reply gives the counters of a status and a body, in a cache's log or an origin's.
		reply := func(status, bytes int, isMiss bool) (a [measures]uint64) {
			if status >= 400 {
				a[classOf(status)] = 1
			} else if status != 0 {
				a[requests], a[bytesServed], a[map[bool]int{true: misses, false: hits}[isMiss]] = 1, uint64(bytes), 1
				if isMiss && !strings.HasPrefix(e.Control, "max-age") {
					a[uncacheable] = 1
				}
			}
			return a
		}
		if s.pipes && strings.HasPrefix(e.Path, "/piped/") { // the cache sees only bytes
			e.Got, e.GotType, e.Fetches = 0, "", []cachetest.Fetch{{Bytes: e.WireBytes, Took: e.Wait}}
		}
		amounts := reply(e.Got, e.GotBytes, len(e.Fetches) > 0)
		for _, f := range e.Fetches {
			own := reply(f.Status, f.Bytes, true)
			own[bytesMissed], own[fetchTime] = uint64(f.Bytes), uint64(f.Took.Milliseconds()*3/4) // caches read their clocks coarsely
			add("origin "+origins[f.Origin]+"/"+under(f.Status, 500), own)
			amounts[bytesMissed], amounts[fetchTime] = amounts[bytesMissed]+own[bytesMissed], amounts[fetchTime]+own[fetchTime]
		}
		amounts[bytesSaved] = less(amounts[bytesServed], amounts[bytesMissed])
		media, _, _ := strings.Cut(strings.ToLower(e.GotType), ";")
		for _, row := range []string{
			" " + cachetest.Host + e.Path, "status " + under(e.Got, 400), "type " + cmp.Or(media, noValue),
			"client " + e.Client + "/" + cachetest.Host + "/", "agent " + cmp.Or(e.Agent[:min(len(e.Agent), mostAgentBytes)], noValue),
		} {
			add(row, amounts)
		}
	}
	return rows
}

func TestEachSourceCountsWhatItsClientAndItsOriginsRecorded(t *testing.T) {
	t.Parallel()
	for _, s := range sources {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			ledger := cachetest.NewLedger(t)
			cache, log, origins := s.start(t, ledger.Origins)
			began := time.Now()
			// The retries come last, so that no mark of theirs can excuse another request.
			for _, retries := range []bool{false, true} {
				for _, order := range orders() {
					if order.FirstStatus != 0 == retries {
						ledger.Send(cache, order)
					}
				}
				if retries && s.hidesRetries {
					s.marked = append(slices.Clip(s.marked), "origin")
				}
				cachetest.Eventually(t, func() error {
					lines := slices.Collect(strings.Lines(string(cache.Log(log))))
					lines = slices.DeleteFunc(lines, func(line string) bool { return strings.Contains(line, "/absent/") }) // Log asks for those
					return s.compare(t, strings.Join(lines, ""), s.truth(ledger.Exchanges(), origins), time.Since(began))
				})
			}
		})
	}
}

// compare counts the lines once for each counter, since one that a fleet lacks can change which lines count.
func (s source) compare(t *testing.T, lines string, truth map[string][measures]uint64, elapsed time.Duration) (wrong error) {
	for i, counter := range slices.Concat(Measures, item.MissCounters(), item.ErrorCounters()) {
		got := countOthers(t, Rules{Counters: []string{counter}}, lines)
		for _, mark := range slices.AppendSeq(slices.Collect(maps.Keys(got.partial)), maps.Keys(got.unknown)) {
			if !slices.Contains(s.marked, mark) {
				wrong = errors.Join(wrong, fmt.Errorf("%s: %s is partly counted", counter, mark))
			}
		}
		wrong = errors.Join(wrong, errors.Join(got.unreadable...))
		for row := range truth {
			got.rows[row] = append(got.rows[row], 0)
		}
		for _, row := range slices.Sorted(maps.Keys(got.rows)) {
			space, _, _ := strings.Cut(row, " ")
			n, least, most := got.rows[row][0], truth[row][i], truth[row][i]
			if _, exists := truth[row]; exists && i == fetchTime {
				most = uint64(elapsed.Milliseconds())
			}
			if got.partial[space] || got.unknown[counter] {
				least = 0
			}
			if n < least || n > most {
				wrong = errors.Join(wrong, fmt.Errorf("%.90s has %s=%d, want %d", row, counter, n, truth[row][i]))
			}
		}
	}
	if wrong != nil {
		return fmt.Errorf("%w\n%s", wrong, lines)
	}
	return nil
}
