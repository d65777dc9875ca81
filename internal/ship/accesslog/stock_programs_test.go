//go:build e2e

package accesslog

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// farZone is where the proxies that show their zone run.
const farZone = "Asia/Kathmandu"

func startCaddy(t *testing.T, c *cachetest.Cache, format string) string {
	host, port, _ := strings.Cut(c.Address, ":")
	c.Run("env", "TZ="+farZone, "XDG_CONFIG_HOME="+c.Dir, "XDG_DATA_HOME="+c.Dir, launchtest.Need(t, "caddy"), "run", "--adapter", "caddyfile", "--config", c.Write("Caddyfile", `{
		admin off
	}
	http://:`+port+` {
		bind `+host+`
		log {
			output file DIR/access.log
			`+format+`
		}
		reverse_proxy ORIGIN
	}`))
	return "access.log"
}

// startHAProxy sends its log to a file as a syslog would. HAProxy itself writes only to sockets and descriptors.
func startHAProxy(t *testing.T, c *cachetest.Cache, zone, format, more string) string {
	c.Run("env", "TZ="+zone, "sh", "-c", `exec "$0" -db -f "$1" >"$2"`, launchtest.Need(t, "haproxy"), c.Write("haproxy.cfg", `
global
	log stdout format `+format+` local0
	nbthread 1
	maxconn 100
defaults
	log global
	mode http
	option httplog
	timeout connect 1m
	timeout client 1m
	timeout server 1m
cache all
	total-max-size 16
	max-object-size 2000000
frontend web
	bind ADDRESS
	capture request header Host len 100
	`+more+`
	default_backend origin
backend origin
	http-request cache-use all
	http-response cache-store all
	server web1 ORIGIN
`), c.Dir+"/access.log")
	return "access.log"
}

func startTrafficServer(c *cachetest.Cache, log string, hasParent bool) string {
	host, port, _ := strings.Cut(c.Address, ":")
	origin, settings := "ORIGIN", ""
	if hasParent { // Traffic Server asks no parent for a URL of this machine
		c.Write("parent.config", `dest_domain=. parent="ORIGIN" parent_is_proxy=false go_direct=false`+"\n")
		origin, settings = "shop.example", `
CONFIG proxy.config.http.parent_proxy.self_detect INT 0
CONFIG proxy.config.http.uncacheable_requests_bypass_parent INT 0
CONFIG proxy.config.http.no_dns_just_forward_to_parent INT 1`
	}
	c.Write("records.config", settings+`
CONFIG proxy.config.http.server_ports STRING `+port+`:ip-in=`+host+`
CONFIG proxy.config.admin.user_id STRING #-1
CONFIG proxy.config.log.max_secs_per_buffer INT 1
CONFIG proxy.config.log.periodic_tasks_interval INT 1
CONFIG proxy.config.log.max_space_mb_headroom INT 1
CONFIG proxy.config.http.wait_for_cache INT 1
CONFIG proxy.config.exec_thread.autoconfig INT 0
CONFIG proxy.config.exec_thread.limit INT 1
CONFIG proxy.config.dns.nameservers STRING 127.0.0.1
CONFIG proxy.config.dns.resolv_conf STRING NULL
CONFIG proxy.config.crash_log_helper STRING NULL
`)
	c.Write("storage.config", "DIR 128M\n")
	c.Write("remap.config", "map http://shop.example/ http://"+origin+"/\n")
	c.Write("ip_allow.yaml", "ip_allow: [{apply: in, ip_addrs: 127.0.0.0/8, action: allow, methods: ALL}]\n")
	// The stock format is that of the package's own file.
	stock := `{name: stock, format: '%<cqtq> %<ttms> %<chi> %<crc>/%<pssc> %<psql> %<cqhm> %<cquc> %<caun> %<phr>/%<shn> %<psct>'}`
	c.Write("logging.yaml", strings.NewReplacer("formats:\n", "formats:\n    - "+stock+"\n",
		"logs:\n", "logs:\n    - {filename: stock, format: stock, mode: ascii}\n").Replace(c.Deployed("trafficserver.yaml")))
	layout := "prefix: /usr\nexec_prefix: /usr\nbindir: /usr/bin\nsbindir: /usr/sbin\nincludedir: /usr/include\nlibdir: /usr/lib/trafficserver\n"
	for _, folder := range []string{"libexecdir", "sysconfdir", "datadir", "localstatedir", "runtimedir", "logdir", "cachedir"} {
		layout += folder + ": DIR\n"
	}
	c.Run("traffic_server", "--run-root="+c.Write("runroot.yaml", layout))
	return log
}

// The counts are compared with what the client was sent and what the origin was asked for.
func TestRealStockLogsOfOtherProxies(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		start               func(*testing.T, *cachetest.Cache) string
		rules               Rules
		host                string
		hasCache, hasHeader bool // the log tells hits from misses; its sizes include the headers
	}{
		"caddy":         {start: func(t *testing.T, c *cachetest.Cache) string { return startCaddy(t, c, "") }, host: cachetest.Host},
		"caddy-console": {start: func(t *testing.T, c *cachetest.Cache) string { return startCaddy(t, c, "format console") }, host: cachetest.Host},
		"caddy-exponent": {start: func(t *testing.T, c *cachetest.Cache) string {
			return startCaddy(t, c, "format console {\ntime_format unix_seconds_float\nlevel_format lower\n}")
		}, host: cachetest.Host},
		"caddy-iso": {start: func(t *testing.T, c *cachetest.Cache) string {
			return startCaddy(t, c, "format console {\ntime_format iso8601\n}")
		}, host: cachetest.Host},
		"haproxy": {func(t *testing.T, c *cachetest.Cache) string {
			return startHAProxy(t, c, cmp.Or(os.Getenv("TZ"), ":/etc/localtime"), "rfc3164", "")
		}, Rules{Fields: []string{"host=capture1"}}, cachetest.Host, true, true},
		"haproxy-far": {func(t *testing.T, c *cachetest.Cache) string {
			return startHAProxy(t, c, farZone, "rfc5424", "capture response header X-Absent len 10")
		}, Rules{Fields: []string{"host=capture1"}}, cachetest.Host, true, true},
		"trafficserver-parent": {func(_ *testing.T, c *cachetest.Cache) string {
			return startTrafficServer(c, "treetop.log", true)
		}, Rules{}, cachetest.Host, true, false},
		"trafficserver":       {func(_ *testing.T, c *cachetest.Cache) string { return startTrafficServer(c, "treetop.log", false) }, Rules{}, cachetest.Host, true, false},
		"trafficserver-stock": {func(_ *testing.T, c *cachetest.Cache) string { return startTrafficServer(c, "stock.log", false) }, Rules{}, "127.0.0.1", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cache := cachetest.New(t, name)
			log := cache.Dir + "/" + c.start(t, cache)
			cache.Log(log)
			began, asked := time.Now(), map[string]uint64{}
			get := func(path string) {
				if status, body, err := cache.Send(cache.Request(http.MethodGet, cachetest.Host, path)); status != 200 || len(body) != cachetest.ObjectBytes {
					t.Fatalf("%s gives %d with %d bytes, and %v", path, status, len(body), err)
				}
				asked[path]++
			}
			get(`/private/b?q="1"`)
			cachetest.Eventually(t, func() error { // a cache may take a moment to store the object
				get("/kept/a")
				if c.hasCache && asked["/kept/a"] == uint64(cache.Origin.Fetches()["/kept/a"]) {
					return errors.New("no request was a hit")
				}
				return nil
			})
			cachetest.Eventually(t, func() error {
				text, _ := os.ReadFile(log)
				got := countAll(t, c.rules, string(text))
				if len(got.keys) != len(asked) || got.unreadable > 0 || got.waits != nil || (got.causes == nil) != c.hasCache {
					return fmt.Errorf("got %+v from\n%s", got, text)
				}
				for path, n := range asked {
					file, _, _ := strings.Cut(path, "?")
					counts, fetched := got.keys[c.host+strings.ReplaceAll(path, `"`, "%22")], uint64(cache.Origin.Fetches()[file])
					headers := counts[bytesServed] - n*cachetest.ObjectBytes
					if counts[requests] != n || headers > n*1000 || (headers > 0) != c.hasHeader ||
						c.hasCache && (counts[misses] != fetched || counts[hits] != n-fetched || counts[bytesMissed]/cachetest.ObjectBytes != fetched) {
						return fmt.Errorf("%s was asked for %d times and fetched %d, but has %v in\n%s", path, n, fetched, counts, text)
					}
				}
				if name == "trafficserver-parent" && !strings.Contains(string(text), " PARENT_HIT/") {
					return fmt.Errorf("no request went to the parent in\n%s", text)
				}
				if described := describeLayout(t, c.rules, text); strings.HasPrefix(name, "trafficserver") && !strings.Contains(described, "Traffic Server") {
					return fmt.Errorf("%s is the layout of\n%s", described, text)
				}
				for r := range newParser(t, c.rules).Records(text) {
					if r.Kind == Traffic && (r.Ended.Before(began.Add(-time.Second)) || !r.OrEnded.IsZero() || time.Until(r.Ended) > time.Second) {
						return fmt.Errorf("%s ended at %v", r.Line, r.Ended)
					}
				}
				return nil
			})
		})
	}
}

// describeLayout says how the line of the request that was not cached is read, alone.
func describeLayout(t *testing.T, rules Rules, log []byte) string {
	p := newParser(t, rules)
	countWith(p, string(regexp.MustCompile(`.*/private/.*`).Find(log)))
	return p.Describe()
}
