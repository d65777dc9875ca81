// Package cachetest runs nginx, Varnish and Squid with the settings of deploy/caches, before an
// origin that counts what it sends.
package cachetest

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/ship/cache/varnish"
	"github.com/fernway/treetop/internal/ship/spool"
)

// Host is the site that Get asks for.
const Host = "shop.example"

// A Cache is a running cache. It lasts as long as the test.
type Cache struct {
	// VarnishArgs come last in the command of varnishd.
	VarnishArgs []string
	Name        string // nginx, varnish or squid
	Address     string
	Dir         string // its own folder, for which settings may say DIR
	Spool       string
	Origin      *Origin

	t      testing.TB
	probes int
}

// New prepares a cache and its origin, and does not start the cache.
func New(t testing.TB, name string) *Cache {
	c := &Cache{Name: name, Origin: NewOrigin(t), t: t}
	// Squid will not run as root, and the user that it becomes cannot enter the test's own folder.
	dir, err := os.MkdirTemp("", "cache")
	c.must(err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	c.must(os.Chmod(dir, 0o777))
	// The kernel never hands out such a port, and another cache draws the same address once in a
	// billion times. Trying it first would do harm, since a child that is starting may keep the socket.
	c.Address = fmt.Sprintf("127.44.%d.%d:%d", rand.N(256), 1+rand.N(254), 11_000+rand.N(20_000))
	c.Dir, c.Spool = dir, filepath.Join(dir, name+".spool")
	return c
}

// Personal has the cache write clients and agents, once it is started.
func (c *Cache) Personal() *Cache {
	c.must(os.WriteFile(c.Spool+spool.PersonalSuffix, nil, 0o644))
	return c
}

// Start starts the cache, and waits until it logs. site holds the operator's own settings: those
// of nginx's http block, VCL, or lines of squid.conf.
func (c *Cache) Start(site string) *Cache {
	map[string]func(string){"nginx": c.startNginx, "varnish": c.startVarnish, "squid": c.startSquid}[c.Name](site)
	c.Log(c.Spool)
	return c
}

func (c *Cache) startNginx(site string) {
	conf := `load_module ` + NginxModule(c.t) + `; daemon off; pid DIR/pid; events {}
		http {
			client_body_temp_path DIR/t; proxy_temp_path DIR/t; fastcgi_temp_path DIR/t;
			uwsgi_temp_path DIR/t; scgi_temp_path DIR/t;
			proxy_cache_path DIR/cache keys_zone=all:1m;
			treetop_spool DIR/nginx.spool;
			` + site + `
			server { listen ADDRESS; proxy_cache all; location / { proxy_pass http://ORIGIN/; } location /own/ { alias DIR/; } }
		}`
	if os.Getuid() == 0 {
		conf = "user root;" + conf
	}
	c.Run("nginx", "-p", c.Dir, "-e", "stderr", "-c", c.Write("nginx.conf", conf))
}

// RunVarnish starts Varnish with no logger, and does not wait for it.
func (c *Cache) RunVarnish(vcl string) {
	args := []string{"-F", "-j", "none", "-n", c.Dir + "/n", "-a", c.Address, "-T", "none", "-s", "malloc,64m", "-p", "vsl_space=8m",
		"-p", "thread_pool_min=10", "-p", "feature=+http2", "-f", c.Write("site.vcl", vcl)}
	for _, m := range regexp.MustCompile(`-p (\S+)`).FindAllStringSubmatch(c.Deployed("varnish.conf"), -1) {
		args = append(args, "-p", m[1])
	}
	c.Run("varnishd", append(args, c.VarnishArgs...)...)
}

func (c *Cache) startVarnish(site string) {
	c.RunVarnish(`vcl 4.1; backend origin { .host = "ORIGIN"; } ` + site)
	m := regexp.MustCompile(`(?s)\.spool (-.*) -F '(.*)'`).FindStringSubmatch(c.Deployed("varnishncsa.conf"))
	_, err := spool.Keep(c.Spool, 1<<20)
	c.must(err)
	logger := varnish.Config{
		Spool: c.Spool, Name: c.Dir + "/n", Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)),
		Format: append(strings.Fields(m[1]), "-F", strings.ReplaceAll(m[2], "%%", "%")),
	}
	var running sync.WaitGroup
	running.Go(func() { _ = varnish.Run(c.t.Context(), logger) })
	c.t.Cleanup(running.Wait)
}

// Varnishncsa starts a logger of this Varnish.
func (c *Cache) Varnishncsa(args ...string) {
	c.Run("varnishncsa", append([]string{"-n", c.Dir + "/n", "-t", "60"}, args...)...)
}

func (c *Cache) startSquid(site string) {
	_, port, _ := net.SplitHostPort(c.Origin.Address)
	c.RunSquid(`cache_peer 127.0.0.1 parent ` + port + ` 0 no-query no-digest no-netdb-exchange originserver
		never_direct allow all
		http_access allow all
		maximum_object_size_in_memory 4 MB
		minimum_expiry_time 0 seconds
		` + c.SquidsSpool() + site)
}

// SquidsSpool returns the settings by which Squid writes the spool.
func (c *Cache) SquidsSpool() string {
	return spool.SquidsSettings(c.Spool, c.Deployed("squid.conf")) + "\n"
}

// RunSquid starts Squid with some rules, and does not wait for it.
func (c *Cache) RunSquid(rules string) {
	// Squid looks up each host for its access rules, and finds those of the tests in its hosts file.
	c.Run("squid", "-N", "-d", "0", "-n", filepath.Base(c.Dir), "-f", c.Write("squid.conf", rules+`
		http_port ADDRESS
		cache_log /dev/null
		pid_filename none
		pinger_enable off
		hosts_file `+c.Write("hosts", "127.0.0.1 localhost shop.example blog.example cdn.example\n")+`
		dns_nameservers 127.0.0.1
		visible_hostname test
		shutdown_lifetime 0 seconds
	`))
}

// Deployed returns a file of deploy/caches without its comments, and with its spool in c.Dir.
func (c *Cache) Deployed(name string) string {
	_, self, _, _ := runtime.Caller(0)
	text, err := os.ReadFile(filepath.Join(filepath.Dir(self), "../../../deploy/caches", name))
	c.must(err)
	text = regexp.MustCompile(`(?m)^#.*`).ReplaceAll(text, nil)
	return strings.NewReplacer("/var/spool/treetop/squid.spool.d", c.Dir, "/var/spool/treetop", c.Dir, "\\\n", " ").Replace(string(text))
}

// Write saves settings with DIR, ADDRESS and ORIGIN filled in, and returns their path.
func (c *Cache) Write(name, text string) string {
	path := filepath.Join(c.Dir, name)
	text = strings.NewReplacer("DIR", c.Dir, "ADDRESS", c.Address, "ORIGIN", c.Origin.Address).Replace(text)
	c.must(os.WriteFile(path, []byte(text), 0o644))
	return path
}

// Run runs a program until the test ends, or skips the test if it is not installed.
func (c *Cache) Run(program string, args ...string) {
	var output bytes.Buffer
	cmd := exec.CommandContext(c.t.Context(), launchtest.Need(c.t, program), args...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &output, &output, time.Minute
	if program == "nginx" || program == "varnishd" { // they have children to stop
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	}
	c.must(cmd.Start())
	c.t.Cleanup(func() {
		_ = cmd.Wait()
		if c.t.Failed() {
			c.t.Logf("%s said:\n%s", program, &output)
		}
	})
}

// Send sends a request line and headers as they are, and returns the reply's status and body.
func (c *Cache) Send(request string) (status int, body []byte, err error) {
	conn, err := net.Dial("tcp", c.Address)
	if err != nil {
		return 0, nil, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	_, _ = io.WriteString(conn, request+"\r\nConnection: close\r\n\r\n")
	method, _, _ := strings.Cut(request, " ")
	reply, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: method})
	if err != nil {
		return 0, nil, err
	} else if method != http.MethodConnect {
		body, err = io.ReadAll(reply.Body)
		_, _ = io.Copy(io.Discard, conn) // nginx has stored the object by the time that it closes
	}
	return reply.StatusCode, body, err
}

// Request returns a request for Send. Squid is a forward proxy, so it gets the whole URL.
func (c *Cache) Request(method, host, path string, headers ...string) string {
	if c.Name == "squid" {
		path = "http://" + host + path
	}
	return strings.Join(append([]string{method + " " + path + " HTTP/1.1", "Host: " + host}, headers...), "\r\n")
}

// Log returns the text of one of the cache's logs, once that shows a request made now. The request
// counts for nothing. It is repeated, since varnishncsa logs only what comes after it has attached.
func (c *Cache) Log(path string) (text []byte) {
	c.t.Helper()
	if c.Name == "varnish" && c.probes > 0 {
		c.AwaitEnds()
	}
	c.probes++
	probe := fmt.Sprintf("/absent/%d/", c.probes)
	Eventually(c.t, func() error {
		_, _, err := c.Send(c.Request(http.MethodGet, Host, probe))
		text, _ = os.ReadFile(path)
		if !bytes.Contains(text, []byte(probe)) {
			return fmt.Errorf("%s has logged only %q (%v)", c.Name, text, err)
		}
		return nil
	})
	return text[:bytes.LastIndexByte(text, '\n')+1]
}

// Eventually fails the test unless check returns nil within half a minute.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	err := check()
	for deadline := time.Now().Add(30 * time.Second); err != nil && time.Now().Before(deadline); err = check() {
		time.Sleep(50 * time.Millisecond)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (c *Cache) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
