//go:build e2e

package deploy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/spool"
)

func TestAPausedLoggerHoldsItsFeedBack(t *testing.T) {
	t.Parallel()
	s := newShop(t, "varnish")
	s.open()
	s.expectCounted(s.serve("before", 100))
	s.signal(logger, syscall.SIGSTOP)
	during := s.serve("during", 100)
	eventually(t, func() error {
		reply, err := http.Get("http://" + s.host + ":7171/readyz")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		// The pause may fall while the logger holds the header's lock, which stops the shipper too.
		text, err := io.ReadAll(reply.Body)
		if !strings.Contains(string(text), "not keeping up") && !strings.Contains(string(text), "has held") {
			return errors.Join(err, fmt.Errorf("the branch says %s", text))
		}
		return nil
	})
	s.signal(logger, syscall.SIGCONT)
	s.expectCounted(during)
}

func TestABranchCanDialHeadquartersThroughItsSquid(t *testing.T) {
	t.Parallel()
	s := newShop(t, "squid")
	s.write("/etc/hosts", "127.0.0.1 localhost shop.example\n192.0.2.1 hq.example\n")
	s.open()
	// Squid passes all that it allows to the test's origin, as its parent.
	for target, want := range map[string]int{"hq.example:7070": 200, "localhost:7070": 403, "127.0.0.1:7071": 403, "shop.example:4318": 403} {
		conn, err := net.Dial("tcp", s.address())
		s.must(err)
		fmt.Fprintf(conn, "GET http://%s/ HTTP/1.1\r\nHost: %[1]s\r\n\r\n", target)
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		s.must(errors.Join(err, conn.Close()))
		if reply.StatusCode != want {
			t.Errorf("%s gets %s, want %d", target, reply.Status, want)
		}
	}
}

func TestASetUpLeavesSquidsOwnRulesAsTheyWere(t *testing.T) {
	t.Parallel()
	for _, list := range []string{"miss_access", "adapted_http_access"} {
		for _, file := range []string{"0-first.conf", "local.conf"} {
			t.Run(list+" in "+file, func(t *testing.T) {
				t.Parallel()
				s := newShop(t, "squid")
				s.write("/etc/squid/conf.d/"+file, "acl ours urlpath_regex ^/ours\n"+list+" allow ours\n")
				s.open()
				visitor := http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(&url.URL{Host: s.address()})}}
				for target, want := range map[string]int{"/ours": 200, "/theirs": 403, ":7071/ours": 403} {
					reply, err := visitor.Get("http://shop.example" + target)
					s.must(err)
					reply.Body.Close()
					if reply.StatusCode != want {
						t.Errorf("%s gets %s, want %d", target, reply.Status, want)
					}
				}
			})
		}
	}
}

func TestAFirstRunOfVarnishBesideAPausedLoggerIsAGap(t *testing.T) {
	t.Parallel()
	s := newShop(t, "varnish")
	s.start("hq", branch)
	s.must(s.machine().Setup(t.Context(), "varnish"))
	s.awaitLogger()
	s.signal(logger, syscall.SIGSTOP)
	s.start("varnish")
	s.serve("unseen", 10)
	s.start("varnish")
	s.signal(logger, syscall.SIGCONT)
	s.expectGap()
}

func TestAFetchThatFailsCountsWhenItEnded(t *testing.T) {
	t.Parallel()
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		w.(http.Flusher).Flush()
		time.Sleep(12 * time.Second)
		fmt.Fprint(w, "this is not gzip")
	}))
	defer origin.Close()
	s := newShop(t, "varnish")
	s.origin = origin.Listener.Addr().String()
	s.writeDebiansSettings()
	s.open()
	if reply, err := http.Get("http://" + s.address() + "/film"); err == nil {
		_, _ = io.Copy(io.Discard, reply.Body)
		reply.Body.Close()
	}
	ended := time.Now()
	eventually(t, func() error {
		parser, err := accesslog.NewParser(accesslog.Rules{Counters: []string{"bytes_missed"}})
		s.must(err)
		_, lines, _ := strings.Cut(read(t, s.spool), "\n")
		for line := range strings.Lines(lines) {
			if !strings.Contains(line, ` fetch" "-"`) && !strings.Contains(line, ` fetch" ""`) {
				continue
			}
			for r := range parser.Records([]byte(line)) {
				if r.Kind == accesslog.Traffic && r.Values[0] > 0 && ended.Sub(r.Ended).Abs() < 6*time.Second {
					return nil
				}
			}
		}
		return fmt.Errorf("the fetch ended at %d, and the spool has %s", ended.Unix(), lines)
	})
}

func TestARestartOfAFollowedVarnishncsaIsAGap(t *testing.T) {
	t.Parallel()
	s := following(t, "varnish", "")
	s.kill("varnishncsa")
	s.serve("lost", 100)
	s.must(os.Remove(s.root + "/run/varnishncsa.pid"))
	s.start("varnishncsa")
	s.awaitOwnLogger()
	time.Sleep(time.Second) // it goes to the ring's end just after it has mapped that
	s.expectGap()
}

func TestAMoveThatCannotFindItsPlaceInVarnishsLogIsAGap(t *testing.T) {
	t.Parallel()
	s := following(t, "varnish", "")
	s.kill("varnishncsa")
	time.Sleep(time.Second) // a run's start is known to the second
	s.start("varnish")
	s.serve("lost", 100)
	s.must(s.machine().Setup(t.Context(), "varnish"))
	if header, _, _ := strings.Cut(read(t, s.spool), "\n"); !strings.Contains(header, `"cause":"move"`) {
		t.Errorf("the spool's header is %s", strings.TrimSpace(header))
	}
	s.expectGap()
}

func TestABootInsideAMoveOfVarnishIsAGap(t *testing.T) {
	t.Parallel()
	s := following(t, "varnish", "")
	m := s.machine()
	m.Run = func(ctx context.Context, command ...string) (string, error) {
		out, err := s.run(ctx, command...)
		if slices.Contains(command, "try-reload-or-restart") {
			err = errors.New("killed")
		}
		return out, err
	}
	if err := m.Setup(t.Context(), "varnish"); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Fatalf("the first try ended with %v", err)
	}
	s.stop("treetop-spool@varnish") // before it has missed the logger twice
	s.awaitClosed(s.root + "/var/log/varnish/varnishncsa.log" + spool.MovedSuffix)
	s.serve("lost", 100)
	s.noteEarlierBoot()
	time.Sleep(time.Second) // a run's start is known to the second
	s.start("varnish")
	s.must(s.machine().Setup(t.Context(), "varnish"))
	s.expectGap()
}

func TestAMissUnderWayAtAMoveCountsItsBytesOnce(t *testing.T) {
	t.Parallel()
	s := following(t, "varnish", "")
	download, err := http.Get("http://" + s.address() + "/film")
	s.must(err)
	time.Sleep(time.Second) // its fetch ends
	s.expectCounted(s.serve("between", 100))
	s.must(s.machine().Setup(t.Context(), "varnish"))
	_, err = io.Copy(io.Discard, download.Body)
	s.must(errors.Join(err, download.Body.Close()))
	eventually(t, func() error {
		answer, err := s.hq.Top(t.Context(), client.Question{By: "bytes_missed", K: 1})
		if err == nil && (answer.Status != client.Exact || answer.Items[0].Lower != filmBytes) {
			err = fmt.Errorf("the answer is %s, with %+v", answer.Status, answer.Items)
		}
		return err
	})
}
