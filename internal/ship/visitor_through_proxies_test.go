package ship_test

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/internal/adminsocket"
	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// These caches pass everything on to the node, and add no header that would give them away.
const (
	silentSquid = `
http_access allow all
via off
forwarded_for delete
http_port ADDRESS
access_log none
cache_log /dev/null
pid_filename none
pinger_enable off
dns_nameservers 127.0.0.1
visible_hostname test
shutdown_lifetime 0 seconds
`
	silentNginx = `
daemon off; pid DIR/pid; error_log stderr;
events {}
http {
	access_log off;
	client_body_temp_path DIR/t; proxy_temp_path DIR/t; fastcgi_temp_path DIR/t; uwsgi_temp_path DIR/t; scgi_temp_path DIR/t;
	server { listen ADDRESS; location / { proxy_pass http://NODE; } }
}`
	silentVarnish = `vcl 4.1;
backend node { .host = "NODE"; }
sub vcl_recv { return (pass); }
sub vcl_backend_fetch { unset bereq.http.X-Varnish; unset bereq.http.X-Forwarded-For; unset bereq.http.Via; }
`
)

// visit sends a request to a cache, through a tunnel to target if there is one, and returns the reply's status and body.
func visit(cache, target, path string, tunnel bool) (string, error) {
	conn, err := net.Dial("tcp", cache)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	replies, url := bufio.NewReader(conn), "http://"+target+path
	if tunnel {
		fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", target)
		if reply, err := http.ReadResponse(replies, &http.Request{Method: http.MethodConnect}); err != nil {
			return "", err
		} else if reply.StatusCode != http.StatusOK {
			return reply.Status, nil
		}
		url = path
	}
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n", url, target)
	reply, err := http.ReadResponse(replies, nil)
	if err != nil {
		return "", err
	}
	body, err := io.ReadAll(reply.Body)
	return reply.Status + " " + string(body), err
}

func TestACacheThatHidesItselfStillGetsNoRightAtTheNode(t *testing.T) {
	t.Parallel()
	squid := func(dir string) []string { return []string{"-N", "-n", filepath.Base(dir), "-f", dir + "/conf"} }
	for name, c := range map[string]struct {
		program, conf string
		args          func(dir string) []string
		tunnel        bool
	}{
		"Squid":          {"squid", silentSquid, squid, false},
		"Squid's tunnel": {"squid", silentSquid, squid, true},
		"nginx":          {"nginx", silentNginx, func(dir string) []string { return []string{"-e", "stderr", "-p", dir, "-c", dir + "/conf"} }, false},
		"Varnish": {"varnishd", silentVarnish, func(dir string) []string {
			return []string{"-F", "-j", "none", "-n", dir + "/n", "-a", "ADDRESS", "-T", "none", "-s", "malloc,4m", "-p", "vsl_space=2m", "-p", "thread_pool_min=10", "-f", dir + "/conf"}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node, err := httpapi.Listen(httpapi.Config{Addr: "127.0.0.1:0"}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
			if err != nil {
				t.Fatal(err)
			}
			go node.Run(t.Context())
			target := strings.TrimPrefix(node.URL(), "http://")
			cache := startCache(t, c.program, strings.ReplaceAll(c.conf, "NODE", target), c.args)
			eventually(t, func() error {
				got, err := visit(cache, target, "/healthz", c.tunnel)
				if err == nil && !strings.HasPrefix(got, "200") {
					err = fmt.Errorf("the cache does not reach the node: %s", got)
				}
				return err
			})
			if got, err := visit(cache, target, "/debug/", c.tunnel); !strings.HasPrefix(got, "403") {
				t.Errorf("a visitor got %q, %v", got, err)
			}
			if got, err := visit(target, target, "/healthz", false); err != nil || !strings.HasPrefix(got, "200") {
				t.Errorf("a health check got %q, %v", got, err)
			}
			reply, err := (&http.Client{Transport: adminsocket.Follow(http.DefaultTransport)}).Get(node.URL() + "/debug/")
			if err != nil || reply.Body.Close() != nil || reply.StatusCode != http.StatusOK {
				t.Errorf("a program beside the cache got %v, %v", reply, err)
			}
		})
	}
}

// Debian reads the deployed rules after the line that lets the shop in.
func TestSquidsRulesAloneKeepVisitorsFromTheBranchsPort(t *testing.T) {
	t.Parallel()
	cache := startCache(t, "squid", silentSquid+deployed(t, "squid.conf"), func(dir string) []string {
		return []string{"-N", "-n", filepath.Base(dir), "-f", dir + "/conf"}
	})
	for _, target := range []string{"127.0.0.1:7071", "localhost:7071", "[::1]:7071", "127.0.0.1:7070"} {
		for _, tunnel := range []bool{false, true} {
			var got string
			eventually(t, func() (err error) {
				got, err = visit(cache, target, "/healthz", tunnel)
				return err
			})
			if !strings.HasPrefix(got, "403") {
				t.Errorf("%s, tunnel %v: got %.40q", target, tunnel, got)
			}
		}
	}
}

// startCache runs a cache with its settings in the file conf of a new folder, and returns its address.
func startCache(t *testing.T, program, conf string, args func(dir string) []string) string {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	program = launchtest.Need(t, program)
	dir, err := os.MkdirTemp("", "visitor")
	check(err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	check(os.Chmod(dir, 0o777))
	// No other test takes a port at this address before the cache has.
	free, err := net.Listen("tcp", "127.0.44.1:0")
	check(err)
	address := free.Addr().String()
	fill := strings.NewReplacer("ADDRESS", address, "DIR", dir).Replace
	check(os.WriteFile(dir+"/conf", []byte(fill(conf)), 0o644))
	filled := args(dir)
	for i, arg := range filled {
		filled[i] = fill(arg)
	}
	check(free.Close())
	t.Cleanup(start(t, syscall.SIGTERM, program, filled...))
	return address
}
