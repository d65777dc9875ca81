//go:build e2e

package deploy

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/spool"
)

// expectBytes waits until the paths with a prefix have exactly some amounts of a counter.
func (s *shop) expectBytes(counter, prefix string, want map[string]uint64) {
	s.Helper()
	eventually(s.T, func() error {
		answer, err := s.hq.Top(s.Context(), client.Question{By: counter, Prefix: s.host + prefix})
		if err != nil {
			return err
		}
		got := map[string]uint64{}
		for _, item := range answer.Items {
			got[strings.TrimPrefix(item.Key, s.host)] = uint64(item.Lower)
		}
		if answer.Status != client.Exact || !maps.Equal(got, want) {
			return fmt.Errorf("%s is %s %v, want %v", counter, answer.Status, got, want)
		}
		return nil
	})
}

func TestAMissUnderWayAtAMoveFromAnEmptyLogCountsItsBytes(t *testing.T) {
	t.Parallel()
	s := following(t, "varnish", "")
	log := s.root + "/var/log/varnish/varnishncsa.log"
	s.must(os.Rename(log, log+".1"))
	s.signal("varnishncsa", syscall.SIGHUP)
	s.awaitClosed(log + ".1")
	download, err := http.Get("http://" + s.address() + "/film")
	s.must(err)
	s.awaitFetchOfFilm()
	eventually(t, func() error { return s.shell("test -e " + log) })
	s.must(s.machine().Setup(t.Context(), "varnish"))
	s.readToEnd(download)
	s.expectBytes("bytes_missed", "/film", map[string]uint64{"/film": filmBytes})
}

func TestAnESIPageUnderWayAtAMoveCountsEachPartOnce(t *testing.T) {
	t.Parallel()
	arrived, held := make(chan bool), make(chan bool)
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, "<p>", strings.Repeat("x", 997))
		switch r.URL.Path {
		case "/esi/page":
			fmt.Fprint(w, `<esi:include src="/esi/outer"/><esi:include src="/esi/inner"/><esi:include src="/esi/slow"/>`)
		case "/esi/outer":
			fmt.Fprint(w, `<esi:include src="/esi/inner"/>`)
		case "/esi/slow":
			arrived <- true
			<-held
		}
	}))
	defer origin.Close()
	release := sync.OnceFunc(func() { close(held) })
	defer release()
	s := following(t, "varnish", "")
	s.write("/esi.vcl", fmt.Sprintf(`vcl 4.1; backend a { .host = "%s"; .first_byte_timeout = 10m; }
		sub vcl_backend_response { set beresp.do_esi = true; }`, origin.Listener.Addr()))
	admin := strings.Join(s.commandOf("varnishadm"), " ")
	s.must(s.shell(admin + " vcl.load esi " + s.root + "/esi.vcl"))
	s.must(s.shell(admin + " vcl.use esi"))
	done := make(chan error, 1)
	go func() {
		page, err := http.Get("http://" + s.address() + "/esi/page")
		if err == nil {
			_, err = io.Copy(io.Discard, page.Body)
			page.Body.Close()
		}
		done <- err
	}()
	select {
	case <-arrived:
	case err := <-done:
		t.Fatal("the page has ended without its last part: ", err)
	}
	s.expectCounted(s.serve("between", 10))
	s.must(s.machine().Setup(t.Context(), "varnish"))
	release()
	s.must(<-done)
	s.expectBytes("bytes_missed", "/esi/", map[string]uint64{"/esi/page": 1000, "/esi/outer": 1000, "/esi/inner": 1000, "/esi/slow": 1000})
	s.expectBytes("bytes_saved", "/esi/", map[string]uint64{"/esi/inner": 1000})
}

func (s *shop) awaitFetchOfFilm() {
	eventually(s.T, func() error {
		fetches, err := s.command([]string{"varnishncsa", "-d", "-b", "-n", s.root + "/var/lib/varnish/varnishd"}).Output()
		if !strings.Contains(string(fetches), "/film") {
			return errors.Join(err, errors.New("the fetch has not ended"))
		}
		return nil
	})
}

// varnishInMidDownload returns a shop that has fetched the film for a client, who has not read it yet.
func varnishInMidDownload(t *testing.T) (*shop, *http.Response) {
	s := newShop(t, "varnish")
	s.open()
	download, err := http.Get("http://" + s.address() + "/film")
	s.must(err)
	s.awaitFetchOfFilm()
	s.expectCounted(s.serve("before", 10))
	return s, download
}

func (s *shop) readToEnd(download *http.Response) {
	s.Helper()
	_, err := io.Copy(io.Discard, download.Body)
	s.must(errors.Join(err, download.Body.Close()))
}

func TestAFetchCountsThoughItsDownloadNeverEnds(t *testing.T) {
	t.Parallel()
	s, download := varnishInMidDownload(t)
	defer download.Body.Close()
	s.kill(logger)
	s.start(logger)
	s.expectCounted(s.serve("between", 10))
	s.kill("varnish")
	s.start("varnish")
	s.expectBytes("bytes_missed", "/film", map[string]uint64{"/film": filmBytes})
}

func TestAFetchThatAnEarlierLoggerWroteIsNotWrittenAgain(t *testing.T) {
	t.Parallel()
	s, download := varnishInMidDownload(t)
	s.stop(logger)
	header, err := spool.OpenLogger(s.spool)
	s.must(err)
	note, err := header.Note()
	s.must(err)
	note.Holds = 0
	s.must(errors.Join(header.Save(*note), header.Close(), os.Remove(s.spool+".open")))
	s.start(logger)
	s.readToEnd(download)
	s.expectBytes("requests", "/film", map[string]uint64{"/film": 1})
	s.expectBytes("bytes_missed", "/film", nil)
}

func TestALoggerThatIsToldToFlushLeavesNoFetchToItsSuccessor(t *testing.T) {
	t.Parallel()
	s, download := varnishInMidDownload(t)
	s.signal(logger, syscall.SIGUSR1)
	s.expectBytes("bytes_missed", "/film", map[string]uint64{"/film": filmBytes})
	s.stop(logger)
	s.start(logger)
	s.readToEnd(download)
	s.expectBytes("requests", "/film", map[string]uint64{"/film": 1})
	s.expectBytes("bytes_missed", "/film", map[string]uint64{"/film": filmBytes})
}

func TestAFlushThatArrivesJustAfterTheStopIsObeyed(t *testing.T) {
	t.Parallel()
	s, download := varnishInMidDownload(t)
	defer download.Body.Close()
	s.signal(logger, syscall.SIGTERM)
	time.Sleep(20 * time.Millisecond) // or the kernel would give the lower signal first
	s.signal(logger, syscall.SIGUSR1)
	s.stop(logger)
	s.start(logger)
	s.expectBytes("bytes_missed", "/film", map[string]uint64{"/film": filmBytes})
}
