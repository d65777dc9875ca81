//go:build e2e

package accesslog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/ship/cache/nginx"
)

func TestTheSliceThatAClientLeavesIsCountedOrDoubted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		cached bool
		read   int64
	}{"cold": {false, 310_000}, "after a fetched slice": {true, 610_000}, "after cached slices alone": {true, 310_000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cache := cachetest.New(t, "nginx").Start(`slice 300000; proxy_cache_key $uri$slice_range; proxy_set_header Range $slice_range;
				limit_rate_after $http_x_read; limit_rate 1k;`)
			if c.cached {
				get("/kept/a", 1, "Range: bytes=0-0", "X-Read: 9999")(visit{cache, t})
			}
			got := leaveAfter(t, cache, c.read)
			if sent := cache.Origin.Sent()["/kept/a"]; got.total()[bytesMissed] != sent && !slices.Contains(got.causes, errLastSlice) {
				t.Errorf("%d of %d bytes are missed, with no mark", got.total()[bytesMissed], sent)
			}
		})
	}
}

// leaveAfter reads some bytes of a reply and hangs up. It returns what the spool then counts.
func leaveAfter(t *testing.T, cache *cachetest.Cache, read int64) tally {
	t.Helper()
	conn, err := net.Dial("tcp", cache.Address)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(conn, cache.Request(http.MethodGet, cachetest.Host, "/kept/a?left", fmt.Sprint("X-Read: ", read))+"\r\n\r\n")
	_, _ = io.CopyN(io.Discard, conn, read)
	conn.Close()
	var got tally
	cachetest.Eventually(t, func() error {
		got = countAll(t, Rules{}, string(cache.Log(cache.Spool)))
		if got.requests()[cachetest.Host+"/kept/a?left"] == 0 {
			return fmt.Errorf("counted only %+v", got)
		}
		return nil
	})
	return got
}

func TestTheLastSliceOfAWholeRangeIsCountedOrDoubted(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "nginx").Start(`slice 500000; proxy_cache_key $uri$slice_range; proxy_set_header Range $slice_range; proxy_limit_rate 100k;`)
	conn, err := net.Dial("tcp", cache.Address)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(conn, cache.Request(http.MethodGet, cachetest.Host, "/kept/a", "Range: bytes=400000-509999")+"\r\n\r\n")
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = io.Copy(io.Discard, reply.Body)
	conn.Close()
	var got tally
	cachetest.Eventually(t, func() error {
		got = countAll(t, Rules{}, string(cache.Log(cache.Spool)))
		if got.total()[requests] == 0 {
			return fmt.Errorf("counted only %+v", got)
		}
		return nil
	})
	if got.total()[bytesMissed] != object && !slices.Contains(got.causes, errLastSlice) {
		t.Errorf("%d of %d bytes are missed, with no mark", got.total()[bytesMissed], object)
	}
}

func TestNginxsOwnLogKeepsItsRequestCompletion(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "nginx").Start(`slice 300000; proxy_cache_key $uri$slice_range; proxy_set_header Range $slice_range;
		log_format own '$uri [$request_completion]'; access_log DIR/own.log own;`)
	get("/kept/a", 1)(visit{cache, t})
	if log := string(cache.Log(cache.Dir + "/own.log")); !strings.Contains(log, "/kept/a [OK]") {
		t.Error(log)
	}
}

// It runs alone, since 500 fetches in a row would each wait for the process's other tests.
func TestARequestOfManyStepsSavesWhatWasCached(t *testing.T) {
	for name, c := range map[string]struct {
		site, cached string
		saved        uint64
	}{
		"varnish": {`sub vcl_deliver { if (req.restarts == 0) { return (restart); } }`, "0-", object},
		"nginx":   {"slice 2000; proxy_cache_key $uri$slice_range; proxy_set_header Range $slice_range;", "0-99999", 100_000},
	} {
		t.Run(name, func(t *testing.T) {
			cache := cachetest.New(t, name).Start(c.site)
			get("/kept/a", 1, "Range: bytes="+c.cached)(visit{cache, t})
			get("/kept/a", 1)(visit{cache, t})
			if got := countAll(t, Rules{}, string(cache.Log(cache.Spool))); got.total()[bytesSaved] != c.saved || got.causes != nil {
				t.Errorf("saved %d bytes, want %d: %v", got.total()[bytesSaved], c.saved, got.causes)
			}
		})
	}
}

// varnishncsa does not name a restart's earlier fetches, and nor did earlier releases of the logger.
func TestARestartThatVarnishncsaLogsIsPartlyCounted(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "varnish").Start(`sub vcl_deliver { if (req.restarts == 0) { return (restart); } }`)
	log, format := cache.Dir+"/plain.log", regexp.MustCompile(`(?s) -F '(.*)'`).FindStringSubmatch(cache.Deployed("varnishncsa.conf"))[1]
	cache.Varnishncsa("-w", log, "-b", "-c", "-F", strings.ReplaceAll(format, "%%", "%"))
	cache.Log(log)
	get("/kept/a", 2)(visit{cache, t})
	if got := countAll(t, Rules{}, string(cache.Log(log))); got.total()[bytesSaved] != 0 || !slices.Contains(got.causes, errManySteps) {
		t.Errorf("counted %+v", got)
	}
}

// hostsAtNginx asks for /a once at each host, in a log that has these fields after the combined ones.
// It wants a key for each host, or that the lines wait if nginx's settings are out of sight.
func hostsAtNginx(t *testing.T, inSight bool, fields string, hosts ...string) {
	t.Helper()
	cache := cachetest.New(t, "nginx").Start(ownLog(fields) +
		`server { listen ADDRESS; server_name www.example blog.example; location / { proxy_cache all; proxy_pass http://ORIGIN; } }`)
	for _, host := range hosts {
		request := "GET /a HTTP/1.0"
		if host != "" {
			request = cache.Request(http.MethodGet, host, "/a")
		}
		if status, _, err := cache.Send(request); status != http.StatusOK {
			t.Fatal(host, status, err)
		}
	}
	got := countOwnLog(t, cache, inSight)
	if inSight && got.waits != nil {
		t.Error(got.waits)
	}
	for _, host := range hosts {
		if host != "" && (inSight || got.waits == nil) && got.requests()[host+"/a"] == 0 {
			t.Errorf("%s is not a host of its own in %v", host, got.requests())
		}
	}
}

// ownLog returns nginx's settings for a log of the requests for /a, and so of no probe.
func ownLog(fields string) string {
	return `map $uri $is_asked { /a 1; } map $upstream_cache_status $lower { HIT hit; MISS miss; }
		log_format own '$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent "$http_referer" "$http_user_agent" ` +
		fields + `'; access_log DIR/own.log own if=$is_asked;`
}

func countOwnLog(t *testing.T, cache *cachetest.Cache, inSight bool) tally {
	t.Helper()
	cache.Log(cache.Spool)
	log, err := os.ReadFile(cache.Dir + "/own.log")
	if err != nil || len(log) == 0 {
		t.Fatal("nothing was logged", err)
	}
	parser := newParser(t, Rules{})
	if inSight {
		parser.NginxFormats = nginx.Formats(cache.Dir + "/own.log")
	}
	return countWith(parser, string(log))
}

func TestAnUnlabelledNameIsReadRightlyOrDoubted(t *testing.T) {
	t.Parallel()
	t.Run("a machine's name", func(t *testing.T) {
		t.Parallel()
		hostsAtNginx(t, false, "gate7.fernway.example $upstream_cache_status", "www.example", "blog.example")
	})
	t.Run("hosts with no dot", func(t *testing.T) {
		t.Parallel()
		hostsAtNginx(t, false, "$host $upstream_cache_status", "localhost", "intranet")
	})
}

func TestAFirstLineWithNoHostMergesNoSites(t *testing.T) {
	t.Parallel()
	const fields = `"$http_x_forwarded_for" "$http_host" sn="$server_name" $upstream_cache_status`
	t.Run("control", func(t *testing.T) {
		t.Parallel()
		hostsAtNginx(t, false, fields, "www.example", "", "blog.example")
	})
	t.Run("first", func(t *testing.T) {
		t.Parallel()
		hostsAtNginx(t, false, fields, "", "www.example", "blog.example")
	})
}

func TestNginxsSettingsShowTheHost(t *testing.T) {
	t.Parallel()
	hostsAtNginx(t, true, "$host $upstream_cache_status", "localhost", "intranet")
	hostsAtNginx(t, true, "gate7.fernway.example $host $upstream_cache_status", "www.example", "blog.example")
	hostsAtNginx(t, true, `"-" "$http_host" sn="$server_name" $upstream_cache_status`, "", "www.example", "blog.example")
	hostsAtNginx(t, true, `"-" "origin.example" sn="$server_name" $upstream_cache_status`, "www.example")
}

func TestNginxsStatusInLowerCaseSavesWholeReplies(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "nginx").Start(ownLog("$lower"))
	get("/a", 2)(visit{cache, t})
	if got := countOwnLog(t, cache, true); got.total()[bytesSaved] != object || got.causes != nil {
		t.Errorf("saved %d bytes, want %d (%v)", got.total()[bytesSaved], object, got.causes)
	}
	if got := countOwnLog(t, cache, false); got.total()[bytesSaved] != object && !slices.Contains(got.causes, errOnlyQueued) {
		t.Errorf("away from the settings it saved %d bytes of %d, with no mark", got.total()[bytesSaved], object)
	}
}

func TestOnlyAURLThatVarnishHasCutIsDoubted(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{255, 1024, 8192} {
		cache := cachetest.New(t, "varnish")
		cache.VarnishArgs = []string{"-p", fmt.Sprint("vsl_reclen=", limit)}
		cache.Start("")
		want := map[string]bool{}
		for _, length := range []int{253, 254, 255, 600, 1023, 1024, 3000} {
			for i, header := range []string{"X-A: b", "X-Forwarded-For: 192.0.2.1", "x-forwarded-for: 192.0.2.1"} {
				path := fmt.Sprintf("/a?%d-%d-", length, i)
				want[cachetest.Host+path] = length >= limit-1 // one that just fills its record may have been longer
				if _, _, err := cache.Send(cache.Request(http.MethodHead, cachetest.Host, path+strings.Repeat("s", length-len(path)), header, "X-B: c")); err != nil {
					t.Fatal(err)
				}
			}
		}
		got := map[string]bool{}
		for r := range newParser(t, Rules{Counters: []string{"requests"}}).Records(cache.Log(cache.Spool)) {
			if key := r.Key[:strings.LastIndex(r.Key[:min(len(r.Key), 50)], "-")+1]; strings.Contains(key, "/a?") {
				got[key] = got[key] || r.Cause == errCutURL
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("at %d these are doubted: %v", limit, got)
		}
	}
}

func TestNoOtherLimitsOfVarnishHideACutURL(t *testing.T) {
	t.Parallel()
	for _, limits := range []string{
		"-p http_req_hdr_len=16k -p http_req_size=16k",
		"-p http_req_hdr_len=16k -p http_req_size=8k",
		"-p http_resp_hdr_len=16k -p http_resp_size=8k",
	} {
		cache := cachetest.New(t, "varnish")
		cache.VarnishArgs = strings.Fields("-p vsl_reclen=255 " + limits)
		cache.Start("")
		if _, _, err := cache.Send(cache.Request(http.MethodHead, cachetest.Host, "/a?"+strings.Repeat("s", 400))); err != nil {
			t.Fatal(err)
		}
		if got := countAll(t, Rules{}, string(cache.Log(cache.Spool))); !slices.Contains(got.causes, errCutURL) {
			t.Errorf("with %s the causes are %v", limits, got.causes)
		}
	}
}

func TestNoHeaderPutsAURLInDoubtWithOurSettings(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "varnish")
	cache.Start("")
	for _, length := range []int{254, 255, 499, 1023, 1500} {
		request := cache.Request(http.MethodHead, cachetest.Host, "/a?"+strings.Repeat("s", length-len("/a?")),
			"x-forwarded-for: 192.0.2.1", "X-Forwarded-For: 192.0.2.2", "X-A: b"+strings.Repeat(" ", 100))
		if _, _, err := cache.Send(request); err != nil {
			t.Fatal(err)
		}
	}
	if got := countAll(t, Rules{}, string(cache.Log(cache.Spool))); slices.Contains(got.causes, errCutURL) || len(got.requests()) == 0 {
		t.Errorf("the causes are %v, with %d keys", got.causes, len(got.requests()))
	}
}

func TestAURLThatVarnishHasCutIsDoubtedOverHTTP2(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "varnish")
	cache.VarnishArgs = []string{"-p", "vsl_reclen=255"}
	cache.Start("")
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	reply, err := (&http.Client{Transport: transport}).Head("http://" + cache.Address + "/a?" + strings.Repeat("s", 260))
	if err != nil {
		t.Fatal(err)
	}
	reply.Body.Close()
	if got := countAll(t, Rules{}, string(cache.Log(cache.Spool))); !slices.Contains(got.causes, errCutURL) {
		t.Errorf("the causes are %v", got.causes)
	}
}

// updating returns an nginx that is slowly updating /stale/a, and the reply of the client that caused that.
func updating(t *testing.T, site string) (*cachetest.Cache, *http.Response) {
	t.Helper()
	cache := cachetest.New(t, "nginx").Start(`proxy_cache_use_stale updating; proxy_cache_background_update on; proxy_cache_key $uri;
		server { listen ADDRESS default_server; proxy_cache all; location / { proxy_pass http://ORIGIN; } }
		server { listen ADDRESS; server_name slow; proxy_cache all; proxy_limit_rate 20k; ` + site + ` location / { proxy_pass http://ORIGIN; } }`)
	get("/stale/a", 1)(visit{cache, t})
	time.Sleep(2100 * time.Millisecond) // its life ends within two of nginx's whole seconds
	request, _ := http.NewRequest(http.MethodGet, "http://"+cache.Address+"/stale/a", nil)
	request.Host, request.Close = "slow", true
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reply.Body.Close() })
	cachetest.Eventually(t, func() error {
		if begun, _ := filepath.Glob(cache.Dir + "/t/0*"); len(begun) == 0 {
			return errors.New("the update has no file")
		}
		return nil
	})
	return cache, reply
}

func TestAServedRequestThatNginxsStopCutsOffIsCountedOrDoubted(t *testing.T) {
	t.Parallel()
	cache, reply := updating(t, "")
	_, err := io.CopyN(io.Discard, reply.Body, reply.ContentLength)
	if err != nil {
		t.Fatal(err)
	}
	terminate(t, cache)
	cachetest.Eventually(t, func() error {
		if _, err := os.Stat(cache.Dir + "/pid"); err == nil {
			return errors.New("nginx still runs")
		}
		return nil
	})
	log, _ := os.ReadFile(cache.Spool)
	if got := countAll(t, Rules{}, string(log)); got.requests()["slow/stale/a"] != 1 && got.causes == nil {
		t.Errorf("counted %v, with no mark", got.requests())
	}
}

func TestAnIncludeThatItsClientLeavesIsCountedOrDoubted(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "nginx").Start(`server { listen ADDRESS; server_name ` + cachetest.Host + `; proxy_cache all; ssi on;
		limit_rate_after 200k; limit_rate 1k;
		location / { proxy_limit_rate 100k; proxy_pass http://ORIGIN; } location /kept/a { proxy_pass http://ORIGIN/ssi/kept/part; } }`)
	got := leaveAfter(t, cache, cachetest.PageBytes+50_000)
	if missed := got.total()[bytesMissed]; missed < cachetest.PageBytes+40_000 && got.causes == nil {
		t.Errorf("only %d bytes are missed, with no mark", missed)
	}
}

func terminate(t *testing.T, cache *cachetest.Cache) {
	t.Helper()
	_ = syscall.Kill(masterOf(t, cache), syscall.SIGTERM) // as systemd does in the end
}

func masterOf(t *testing.T, cache *cachetest.Cache) int {
	t.Helper()
	text, unread := os.ReadFile(cache.Dir + "/pid")
	master, unparsed := strconv.Atoi(strings.TrimSpace(string(text)))
	if err := errors.Join(unread, unparsed); err != nil {
		t.Fatal(err)
	}
	return master
}
