package ship_test

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

const squidConf = `
http_port ADDRESS
cache_peer 127.0.0.1 parent PORT 0 no-query no-digest no-netdb-exchange originserver
never_direct allow all
http_access allow all
access_log stdio:DIR/squid.log
cache_log /dev/null
pid_filename none
pinger_enable off
dns_nameservers 127.0.0.1
visible_hostname test
shutdown_lifetime 0 seconds
`

const varnishConf = `vcl 4.1; backend default { .host = "127.0.0.1"; .port = "PORT"; }`

// TestThreeCachesGiveOneKey sends the same requests through nginx, Varnish and Squid, each logging as
// deploy/caches says and each at a branch of its own, and asks the coordinator for the sum.
func TestThreeCachesGiveOneKey(t *testing.T) {
	t.Parallel()
	need := func(program string) string { return launchtest.Need(t, program) }
	nginx, varnishd, varnishncsa, squid := need("nginx"), need("varnishd"), need("varnishncsa"), need("squid")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var fetched atomic.Int64
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "public, max-age=3600")
		if status, ok := map[string]int{"/absent": 404, "/broken": 500}[r.URL.Path]; ok {
			w.WriteHeader(status)
		} else if r.Method == http.MethodGet { // Varnish passes CONNECT on
			fetched.Add(1)
		}
		_, _ = io.WriteString(w, "content")
	}))
	defer origin.Close()
	// Squid will not run as root, and the user that it becomes must be able to write here.
	dir, err := os.MkdirTemp("", "caches")
	must(err)
	defer os.RemoveAll(dir)
	must(os.Chmod(dir, 0o777))
	free, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	squidAddress := free.Addr().String()
	_, port, _ := net.SplitHostPort(origin.Listener.Addr().String())
	fill := strings.NewReplacer("DIR", dir, "ORIGIN", origin.URL, "PORT", port, "ADDRESS", squidAddress).Replace
	write := func(name, text string) string {
		must(os.WriteFile(filepath.Join(dir, name), []byte(fill(text)), 0o644))
		return filepath.Join(dir, name)
	}

	defer start(t, syscall.SIGTERM, nginx, "-p", dir, "-e", "stderr", "-c", write("nginx.conf", nginxConfig(t)))()
	defer start(t, syscall.SIGTERM, varnishd, "-F", "-j", "none", "-n", dir+"/varnish", "-a", dir+"/varnish.socket", "-T", "none", "-s", "malloc,4m",
		"-p", "vsl_space=2m", "-p", "thread_pool_min=10", "-f", write("varnish.vcl", varnishConf))()
	must(free.Close())
	defer start(t, syscall.SIGTERM, squid, "-N", "-n", filepath.Base(dir), "-f", write("squid.conf", squidConf+deployed(t, "squid.conf")))()
	caches := []struct{ format, log, network, address string }{
		{"nginx", "access.log", "unix", dir + "/socket"},
		{"varnish", "varnish.log", "unix", dir + "/varnish.socket"},
		{"squid", "squid.log", "tcp", squidAddress},
	}
	send := func(cache int, request string) error {
		conn, err := net.Dial(caches[cache].network, caches[cache].address)
		if err != nil {
			return err
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, request+"\r\nConnection: close\r\n\r\n")
		reply, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: strings.Fields(request)[0]})
		if err == nil && !strings.HasPrefix(request, "CONNECT") {
			_, err = io.Copy(io.Discard, reply.Body)
		}
		return err
	}
	// varnishncsa logs only what comes after it has attached, so each cache is sent errors until they show.
	format := regexp.MustCompile(`-F '(.*)'`).FindStringSubmatch(deployed(t, "varnishncsa.conf"))[1]
	defer start(t, syscall.SIGKILL, varnishncsa, "-n", dir+"/varnish", "-t", "60", "-a", "-w", dir+"/varnish.log", "-F", strings.ReplaceAll(format, "%%", "%"))()
	for i, cache := range caches {
		eventually(t, func() error {
			if err := send(i, "GET http://shop.example/absent HTTP/1.1\r\nHost: shop.example"); err != nil {
				return err
			}
			if text, _ := os.ReadFile(filepath.Join(dir, cache.log)); len(text) == 0 {
				return fmt.Errorf("%s has logged nothing", cache.format)
			}
			return nil
		})
	}

	want, fetches := map[string]uint64{}, make([]int64, len(caches))
	for i, cache := range caches {
		_ = send(i, "CONNECT shop.example:443 HTTP/1.1\r\nHost: shop.example:443")
		_ = send(i, "\x16\x03\x01 nonsense")
		for _, c := range []struct{ host, path, key string }{
			{"shop.example", "/absent", ""},
			{"shop.example", "/broken", ""},
			{"shop.example", "/b.bin", "shop.example/b.bin"},
			{"shop.example", "/b.bin", "shop.example/b.bin"},
			{"Shop.Example:8080", "/b.bin", "shop.example/b.bin"},
			{"shop.example.", "/b.bin", "shop.example/b.bin"},
			{"blog.example", "/b.bin", "blog.example/b.bin"},
			{"cdn.example", "/thrice", "cdn.example/thrice"},
			{"cdn.example", "/thrice", "cdn.example/thrice"},
			{"cdn.example", "/thrice", "cdn.example/thrice"},
			{"shop.example", "/", "shop.example/"},
			{"shop.example", "/b.bin?v=2&w=a%2Fb", "shop.example/b.bin?v=2&w=a%2Fb"},
			{"shop.example", "/café", "shop.example/caf%C3%A9"},
			{"shop.example", "/caf%c3%a9", "shop.example/caf%C3%A9"},
			{"shop.example", "/~jo/[1]'a'%20{b|c}^`<d>", "shop.example/~jo/[1]'a'%20%7Bb%7Cc%7D%5E%60%3Cd%3E"},
			{"shop.example", `/"a"\b`, "shop.example/%22a%22%5Cb"},
		} {
			target := c.path
			if cache.format == "squid" { // a forward proxy
				target = "http://" + c.host + c.path
			}
			must(send(i, "GET "+target+" HTTP/1.1\r\nHost: "+c.host))
			if c.key != "" {
				want[c.key]++
			}
		}
		fetches[i] = fetched.Swap(0)
	}

	fleet := launchtest.Start(t, launch.Spec{Branches: len(caches), Links: launch.NoLinks})
	coordinator, err := fleet.Client()
	must(err)
	eventually(t, func() error {
		var logs []byte
		for i, cache := range caches {
			log := filepath.Join(dir, cache.log)
			if out, err := exec.Command(launchtest.Binary(t), "ship", "--once", "--server", fleet.Branches[i].URL, "--data", log+"-outbox", "--format", cache.format, log).CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			text, _ := os.ReadFile(log)
			logs = append(logs, text...)
		}
		answer, err := coordinator.Top(t.Context(), client.Question{By: "requests"})
		if err != nil {
			return err
		}
		got := map[string]uint64{}
		for _, item := range answer.Items {
			got[item.Key] = uint64(item.Lower)
		}
		if answer.Status != client.Exact || !maps.Equal(got, want) {
			return fmt.Errorf("%s\n got %v\nwant %v\n%s", answer.Status, got, want, logs)
		}
		return nil
	})

	// Each cache alone: its misses are what the origin saw, and one object was fetched once and then served twice.
	for i, cache := range caches {
		where := []string{"name=" + fleet.Branches[i].Name}
		answer, err := coordinator.Top(t.Context(), client.Question{By: "requests", Also: []string{"misses", "bytes_saved", "bytes_missed"}, Where: where, Wait: time.Minute})
		must(err)
		var misses int64
		for _, item := range answer.Items {
			misses += int64(item.Also["misses"].Lower)
			if (item.Also["misses"].Lower == 0) != (item.Also["bytes_missed"].Lower == 0) || item.HitRatio == nil || item.ByteHitRatio == nil {
				t.Fatalf("%s: %+v", cache.format, item)
			}
		}
		j := slices.IndexFunc(answer.Items, func(item client.Item) bool { return item.Key == "cdn.example/thrice" })
		if j < 0 || misses != fetches[i] {
			t.Fatalf("%s has %d misses, and fetched %d objects: %+v", cache.format, misses, fetches[i], answer)
		}
		// Squid's sizes include the headers, which differ a little between a hit and a miss.
		if item := answer.Items[j]; item.Also["misses"].Lower != 1 || *item.HitRatio != 2.0/3 || math.Abs(*item.ByteHitRatio-2.0/3) > 0.05 {
			t.Errorf("%s: %+v has the ratios %v and %v", cache.format, item.Also, *item.HitRatio, *item.ByteHitRatio)
		}
	}
}

// deployed returns one of the settings that operators are told to give their caches.
func deployed(t *testing.T, name string) string {
	text, err := os.ReadFile("../../deploy/caches/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
