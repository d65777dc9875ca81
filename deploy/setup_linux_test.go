//go:build e2e

package deploy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/spool"
)

// following returns a shop that has just been upgraded. Its shipper follows the cache's own log,
// in the format that the release before recommended.
func following(t *testing.T, cache, squidsModule string) *shop {
	s := newShop(t, cache)
	s.write("/etc/squid/conf.d/treetop.conf", "strip_query_terms off\naccess_log "+squidsModule+":/var/log/squid/access.log squid\n")
	s.write("/etc/nginx/conf.d/treetop.conf", `log_format treetop '$remote_addr - $remote_user [$time_local] '
		'"$request_method $scheme://$host$request_uri $server_protocol" $status $body_bytes_sent '
		'"$http_referer" "$http_user_agent" cache=$upstream_cache_status';
		access_log /var/log/nginx/access.log treetop;`)
	s.ownFormat = `%h %l %u %t "%r" %s %b "%{Referer}i" "%{User-agent}i" id=%{Varnish:vxid}x as_sent ` +
		`host="%{VSL:ReqHeader:Host}x" vsl_reclen=8192 %{Varnish:handling}x`
	log := "/var/log/" + cache + "/access.log"
	s.start("hq", branch, cache)
	if cache == "varnish" {
		log = "/var/log/varnish/varnishncsa.log"
		s.start("varnishncsa")
	}
	eventually(t, func() error {
		s.serve("probe", 1)
		if text, _ := os.ReadFile(s.root + log); len(text) == 0 {
			return errors.New("nothing is logged")
		}
		return nil
	})
	s.write(s.followFile(), "[Service]\nEnvironment=LOG="+log+"\n")
	s.start(s.shipper)
	s.expectCounted(s.serve("first", 100))
	return s
}

// Squid has read its settings, and then waits to open a pipe that is named before its log.
func TestAMoveRenamesNoLogWhileSquidReloads(t *testing.T) {
	t.Parallel()
	const cache = "squid"
	s := following(t, cache, "stdio")
	v := s.visit("during", 0)
	s.cutMoveShort("systemctl disable treetop-ship@")
	pipe := s.root + "/var/log/squid/pipe"
	s.must(errors.Join(syscall.Mkfifo(pipe, 0o666), os.Chmod(pipe, 0o666)))
	s.write("/etc/squid/conf.d/a.conf", "access_log stdio:/var/log/squid/pipe squid !all\n")
	s.signal(cache, syscall.SIGHUP)
	log := s.root + "/var/log/squid/access.log"
	eventually(t, func() error {
		if open, _ := spool.HasWriter(log); open {
			return errors.New("the reload has not begun")
		}
		return nil
	})
	moved := make(chan error, 1)
	go func() { moved <- s.machine().Setup(t.Context(), cache) }()
	time.Sleep(2 * time.Second)
	if _, err := os.Stat(log + spool.MovedSuffix); err == nil {
		t.Error("the log was renamed in the middle of a reload")
	}
	reader, err := os.OpenFile(pipe, os.O_RDWR, 0)
	s.must(err)
	defer reader.Close()
	s.must(<-moved)
	v.end()
	s.expectCounted(v, s.serve("after", 100))
}

func TestAMoveCountsEachRequestOnce(t *testing.T) {
	eachCache(t, func(t *testing.T, cache string) {
		for name, failing := range map[string]string{
			"at once":                       "",
			"cut short before the renaming": "systemctl disable treetop-ship@",
			"cut short before the reload":   "systemctl try-reload-or-restart",
			"cut short at its end":          "systemctl daemon-reload",
		} {
			t.Run(name, func(t *testing.T) {
				// Squid's log daemon loses lines at any reload but a move's.
				s := following(t, cache, map[bool]string{true: "stdio", false: "daemon"}[strings.Contains(name, "renaming")])
				v := s.visit("during", 0)
				time.Sleep(300 * time.Millisecond)
				if failing != "" {
					s.cutMoveShort(failing)
					if cache != "varnish" && !strings.Contains(name, "reload") {
						s.signal(cache, syscall.SIGHUP) // as somebody may, who knows nothing of this
					}
					time.Sleep(500 * time.Millisecond)
				}
				s.must(s.machine().Setup(t.Context(), cache))
				time.Sleep(500 * time.Millisecond)
				v.end()
				s.expectCounted(v, s.serve("after", 100))
				if !s.look().HasReader {
					t.Error("the shipper does not read the spool")
				}
			})
		}
	})
}

func TestAFollowerOfACachesOwnLogYieldsToItsSpool(t *testing.T) {
	eachCache(t, func(t *testing.T, cache string) {
		s := following(t, cache, "stdio")
		// The follower becomes one that was started by hand, of which the set-up knows nothing.
		s.stop(s.shipper)
		s.must(os.Rename(s.root+"/var/spool/treetop/outbox", s.root+"/own"))
		words := s.commandOf(s.shipper)
		api, err := client.New(client.Config{Servers: []string{"http://" + s.host + ":7171"}})
		s.must(errors.Join(err, os.Remove(s.root+s.followFile())))
		ctx, stop := context.WithCancel(t.Context())
		said, err := os.Create(s.root + "/follower.out")
		s.must(err)
		defer said.Close()
		var own errgroup.Group
		own.Go(func() error {
			defer api.Close()
			return ship.Run(ctx, ship.Config{
				Log: words[len(words)-1], Dir: s.root + "/own", Name: cache, Client: api,
				Rules: accesslog.Rules{Counters: item.DefaultCounters()}, Logger: slog.New(slog.NewTextHandler(said, nil)),
			})
		})
		t.Cleanup(func() { _ = own.Wait() })
		before := s.serve("before", 100)
		s.expectCounted(before)
		counted := time.Now()

		s.shipperFlags = []string{"--name", "spool"}
		s.must(s.machine().Setup(t.Context(), cache))
		s.awaitLogger()
		s.start(cache) // no worker has the old settings
		s.awaitOwnLogger()
		eventually(t, func() error { return s.compare(before, client.Incomplete) })
		time.Sleep(time.Until(counted.Add(time.Second))) // the follower's last second is in the gap
		after := s.serve("after", 100)
		eventually(t, func() error {
			text, err := os.ReadFile(words[len(words)-1])
			if n := strings.Count(string(text), strings.TrimPrefix(after.prefix, "shop.example")); n != 100 {
				return errors.Join(err, fmt.Errorf("the cache's own log has %d of the 100 requests", n))
			}
			return nil
		})
		eventually(t, func() error {
			if !strings.Contains(read(t, said.Name()), "would count twice") {
				return errors.New("the follower has not been held up")
			}
			return s.compare(after, client.Incomplete)
		})
		time.Sleep(3 * time.Second) // it tries again meanwhile
		stop()
		s.must(own.Wait())
		s.must(s.compare(after, client.Incomplete))
	})
}

// awaitOwnLogger waits for Debian's varnishncsa to map the ring of a restarted Varnish. It logs no request from before then.
func (s *shop) awaitOwnLogger() {
	if s.cache != "varnish" {
		return
	}
	eventually(s.T, func() error {
		maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", s.running["varnishncsa"].pid))
		for line := range strings.Lines(string(maps)) {
			if strings.Contains(line, "/_.Log.") && !strings.Contains(line, "(deleted)") {
				return nil
			}
		}
		return errors.Join(err, errors.New("varnishncsa has not found the new ring"))
	})
}

func TestTheDoctorWarnsOfSquidsLogDaemon(t *testing.T) {
	t.Parallel()
	for _, module := range []string{"daemon", "stdio"} {
		s := following(t, "squid", module)
		said, _ := s.command(append([]string{s.binary, "doctor"}, s.commandOf(s.shipper)[1:]...)).CombinedOutput()
		if text := string(said); !strings.Contains(text, "are understood") || strings.Contains(text, "stdio:") != (module == "daemon") {
			t.Errorf("with %s, it said:\n%s", module, said)
		}
	}
}

func TestARotationInsideAMoveIsAGap(t *testing.T) {
	t.Parallel()
	s := following(t, "nginx", "")
	s.cutMoveShort("systemctl try-reload-or-restart")
	s.signal("nginx", syscall.SIGUSR1)
	s.awaitClosed(s.root + "/var/log/nginx/access.log" + spool.MovedSuffix)
	s.serve("lost", 100)
	s.must(s.machine().Setup(t.Context(), "nginx"))
	s.start("nginx")
	later := s.serve("later", 100)
	eventually(t, func() error { return s.compare(later, client.Incomplete) })
}

// cutMoveShort runs a move as far as the first command that starts with some words.
func (s *shop) cutMoveShort(failing string) {
	m := s.machine()
	m.Run = func(ctx context.Context, command ...string) (string, error) {
		if strings.HasPrefix(strings.Join(command, " "), failing) {
			return "", errors.New("killed")
		}
		return s.run(ctx, command...)
	}
	if err := m.Setup(s.Context(), s.cache); err == nil || !strings.Contains(err.Error(), "killed") {
		s.Fatalf("the first try ended with %v", err)
	}
}

func (s *shop) awaitClosed(path string) {
	eventually(s.T, func() error {
		if open, err := spool.HasWriter(path); open || err != nil {
			return errors.Join(err, errors.New(path+" is still written"))
		}
		return nil
	})
}

func TestAMoveLeavesNoBlockBehind(t *testing.T) {
	t.Parallel()
	s := following(t, "nginx", "")
	s.addLocation("own", "access_log /var/log/nginx/access.log treetop;")
	s.addLocation("some", "access_log /var/log/nginx/access.log treetop if=$uri;")
	s.reloadNginx()
	own, some := s.visitEachOnce("own"), s.visitEachOnce("some")
	s.must(s.machine().Setup(t.Context(), "nginx"))
	s.visit("between", 500).end()
	own.end()
	some.end()
	s.expectCounted(own, some)
}

func TestACacheOutlivesThePackage(t *testing.T) {
	eachCache(t, func(t *testing.T, cache string) {
		s := newShop(t, cache)
		s.write("/etc/nginx/conf.d/z.conf", "server { listen "+s.host+
			":7173; server_name blog.example; access_log /var/log/nginx/blog.log combined if=$treetop_is_request; include treetop/*.conf; }")
		s.open()
		s.expectCounted(s.serve("before", 100))
		s.must(s.machine().Remove(t.Context(), cache))
		s.awaitClosed(s.spool)
		s.stop(branch)
		s.must(s.shell("mv var/spool gone"))
		s.start(cache)
		s.serve("uncounted", 100)

		t.Log("If it is installed again, answers say that requests are missing.")
		s.stop(cache)
		s.must(s.shell("mv gone var/spool"))
		s.open()
		later := s.serve("later", 100)
		eventually(t, func() error { return s.compare(later, client.Incomplete) })
	})
}

func TestAMoveKeepsWhatSquidsLogDaemonHasNotWritten(t *testing.T) {
	t.Parallel()
	s := following(t, "squid", "daemon")
	daemon := s.logDaemon()
	s.must(syscall.Kill(daemon, syscall.SIGSTOP))
	unwritten := s.serve("unwritten", 50)
	m := s.machine()
	m.Run = func(ctx context.Context, command ...string) (string, error) {
		if command[1] == "try-reload-or-restart" {
			time.AfterFunc(time.Second, func() { _ = syscall.Kill(daemon, syscall.SIGCONT) })
		}
		return s.run(ctx, command...)
	}
	s.must(m.Setup(t.Context(), "squid"))
	s.expectCounted(unwritten)
}

// interruptSetup runs a set-up that cannot end, and stops it as a person would, 5 s after its reload.
func (s *shop) interruptSetup() {
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	m := s.machine()
	m.Run = func(ctx context.Context, command ...string) (string, error) {
		if slices.Contains(command, "try-reload-or-restart") {
			time.AfterFunc(5*time.Second, cancel)
		}
		return s.run(ctx, command...)
	}
	if err := m.Setup(ctx, s.cache); err == nil || !strings.Contains(err.Error(), "has not opened the spool") {
		s.Fatalf("the set-up ended with %v", err)
	}
}

// spoilReloads moves nginx's cache. Its test allows that, and only a running nginx refuses it.
func (s *shop) spoilReloads() {
	path := s.root + "/etc/nginx/nginx.conf"
	s.must(os.WriteFile(path, []byte(strings.Replace(read(s.T, path), "/run/cache", "/run/moved", 1)), 0o644))
}

func TestASetUpFailsIfTheCacheRefusesItsReload(t *testing.T) {
	t.Parallel()
	s := newShop(t, "nginx")
	s.start("hq", branch, "nginx")
	s.spoilReloads()
	s.interruptSetup()

	t.Log("With a port that is taken, nginx holds the spool for seconds before it gives up.")
	s.must(s.machine().Remove(t.Context(), "nginx"))
	s.start("nginx")
	taken, err := net.Listen("tcp", s.host+":7173")
	s.must(errors.Join(err, os.Remove(s.spool)))
	s.write("/etc/nginx/conf.d/z.conf", "server { listen "+s.host+":7173; }")
	s.interruptSetup()
	s.must(taken.Close())
	s.start("nginx")
	early := s.serve("early", 100)
	s.must(s.machine().Setup(t.Context(), "nginx"))
	s.expectCounted(early)
}

func TestAMoveIsAGapIfTheCacheWroteToNeitherFile(t *testing.T) {
	t.Parallel()
	for name, halfWay := range map[string]func(s *shop){
		"a refused reload, and then a rotation": func(s *shop) {
			s.spoilReloads()
			s.interruptSetup()
			s.signal("nginx", syscall.SIGUSR1)
		},
		"a wait for an old worker, and then a removal": func(s *shop) {
			worker, err := os.OpenFile(s.root+"/var/log/nginx/access.log", os.O_WRONLY, 0)
			s.must(err)
			s.interruptWait()
			s.must(errors.Join(worker.Close(), s.machine().Remove(s.Context(), "nginx")))
			s.awaitClosed(s.spool)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := following(t, "nginx", "")
			halfWay(s)
			s.awaitClosed(s.root + "/var/log/nginx/access.log" + spool.MovedSuffix)
			s.serve("lost", 100)
			s.start("nginx")
			s.must(s.machine().Setup(t.Context(), "nginx"))
			s.start("nginx")
			later := s.serve("later", 100)
			eventually(t, func() error { return s.compare(later, client.Incomplete) })
		})
	}
}
