//go:build e2e

package e2e

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/sys/adminsocket"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// These caches pass everything on to the node, and add no header that would give them away.
const (
	silentSquid = `
http_access allow all
via off
forwarded_for delete
access_log none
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

// visitThrough sends a request to a cache, through a tunnel to target if there is one, and returns the reply's status and body.
func visitThrough(cache, target, path string, tunnel bool) (string, error) {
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
	squid := (*cachetest.Cache).RunSquid
	for name, c := range map[string]struct {
		conf   string
		start  func(c *cachetest.Cache, conf string)
		tunnel bool
	}{
		"Squid":          {silentSquid, squid, false},
		"Squid's tunnel": {silentSquid, squid, true},
		"nginx": {silentNginx, func(c *cachetest.Cache, conf string) {
			c.Run("nginx", "-e", "stderr", "-p", c.Dir, "-c", c.Write("conf", conf))
		}, false},
		"Varnish": {silentVarnish, (*cachetest.Cache).RunVarnish, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node, err := httpapi.Listen(httpapi.Config{Addr: "127.0.0.1:0"}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
			if err != nil {
				t.Fatal(err)
			}
			go node.Run(t.Context())
			target := strings.TrimPrefix(node.URL(), "http://")
			proxy := cachetest.New(t, name)
			c.start(proxy, strings.ReplaceAll(c.conf, "NODE", target))
			cache := proxy.Address
			cachetest.Eventually(t, func() error {
				got, err := visitThrough(cache, target, "/healthz", c.tunnel)
				if err == nil && !strings.HasPrefix(got, "200") {
					err = fmt.Errorf("the cache does not reach the node: %s", got)
				}
				return err
			})
			if got, err := visitThrough(cache, target, "/debug/", c.tunnel); !strings.HasPrefix(got, "403") {
				t.Errorf("a visitor got %q, %v", got, err)
			}
			// Nobody gets /debug/ on the port. Under root, these caches have users of their own, by which the node knows them.
			if os.Geteuid() == 0 && name != "Varnish" {
				if got, err := visitThrough(cache, target, "/metrics", c.tunnel); !strings.HasPrefix(got, "403") || !strings.Contains(got, "it comes from") {
					t.Errorf("a visitor of a cache with its own user got %q, %v", got, err)
				}
			}
			if got, err := visitThrough(target, target, "/healthz", false); err != nil || !strings.HasPrefix(got, "200") {
				t.Errorf("a health check got %q, %v", got, err)
			}
			reply, err := (&http.Client{Transport: adminsocket.Follow(http.DefaultTransport)}).Get(node.URL() + "/debug/")
			if err != nil || reply.Body.Close() != nil || reply.StatusCode != http.StatusOK {
				t.Errorf("a program beside the cache got %v, %v", reply, err)
			}
		})
	}
}

// Debian reads the deployed rules after the line that lets the shop in. A server of the test's own
// stands in for each of the nodes' ports.
func TestSquidsRulesAloneKeepVisitorsFromTheBranchsPort(t *testing.T) {
	t.Parallel()
	for _, closed := range []string{"7070", "7071"} {
		cache := cachetest.New(t, "squid")
		_, port, _ := net.SplitHostPort(cache.Origin.Address)
		cache.RunSquid(strings.Replace(silentSquid, "access_log none", "", 1) + strings.Replace(cache.Deployed("squid.conf"), " "+closed, " "+port, 1))
		hosts := []string{"127.0.0.1", "localhost"}
		if six, err := net.Listen("tcp", "[::1]:"+port); err == nil {
			defer six.Close()
			go http.Serve(six, cache.Origin)
			hosts = append(hosts, "[::1]")
		}
		for _, host := range hosts {
			target := host + ":" + port
			for _, tunnel := range []bool{false, true} {
				var got string
				cachetest.Eventually(t, func() (err error) {
					got, err = visitThrough(cache.Address, target, "/healthz", tunnel)
					return err
				})
				if !strings.HasPrefix(got, "403") {
					t.Errorf("%s, tunnel %v: got %.40q", target, tunnel, got)
				}
			}
		}
	}
}

// debianSquidRules are the access rules of Debian 12's squid.conf, in their order. The shop's own network, for which
// 127.0.0.2 stands, is let in by the line that conf.d/debian.conf has for that. conf.d/treetop.conf is read after it.
const debianSquidRules = `
acl localnet src 127.0.0.2
acl SSL_ports port 443
acl Safe_ports port 80 21 443 70 210 1025-65535 280 488 591 777
http_access deny !Safe_ports
http_access deny CONNECT !SSL_ports
http_access allow localhost manager
http_access deny manager
http_access allow localnet
TREETOP_CONF
http_access allow localhost
http_access deny all

`

// Whoever visits the caches is trusted with nothing. The guide puts a branch on the cache's machine, on loopback
// and with no tokens, and Squid fetches for its visitors whatever address they name.
func TestAVisitorOfSquidCannotReachTheBranchBesideIt(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks})
	branch := fleet.Branches[0].URL

	cache := cachetest.New(t, "squid")
	cache.RunSquid(strings.Replace(debianSquidRules, "TREETOP_CONF", cache.Deployed("squid.conf"), 1))
	proxy := cache.Address

	const tsv, private = "text/tab-separated-values", "bank.example/reset?token=of-another-visitor"
	reply, err := http.Post(branch+"/v1/updates?producer=squid&batch=1", tsv, strings.NewReader("key\trequests\n"+private+"\t1\n"))
	check(err)
	reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		t.Fatalf("a program on the branch's machine got %s", reply.Status)
	}

	visitor := &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{
		Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: proxy}), DisableKeepAlives: true,
		DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext,
	}}
	cachetest.Eventually(t, func() (err error) {
		reply, err = visitor.Get(branch + "/v1/backup")
		return err
	})
	backup, _ := io.ReadAll(reply.Body)
	reply.Body.Close()
	if strings.Contains(string(backup), private) {
		t.Errorf("a visitor of the cache got the branch's backup (%s, %d bytes), with another visitor's URL in it", reply.Status, len(backup))
	}

	reply, err = visitor.Post(branch+"/v1/updates?producer=squid&batch=2", tsv, strings.NewReader("key\trequests\nforged.example/\t1000000\n"))
	check(err)
	reply.Body.Close()
	coordinator, err := fleet.Client()
	check(err)
	answer, err := coordinator.Top(t.Context(), client.Question{By: "requests", Wait: time.Minute})
	check(err)
	if len(answer.Items) != 1 || answer.Items[0].Key != private {
		t.Errorf("a visitor of the cache sent a batch under the shipper's name (%s), and the %s answer is now %+v", reply.Status, answer.Status, answer.Items)
	}
}
