package squid

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/ship/spool"
)

func TestSquidsManagerIsAskedAtItsPlainPorts(t *testing.T) {
	t.Parallel()
	var lines []squidLine
	for line := range strings.Lines(`http_port 3129 intercept
		https_port 443
		http_port 3128
		http_port [::]:80 accel
		http_port 192.0.2.1:8080 require-proxy-header
		http_port 192.0.2.1:400${process_number}`) {
		lines = append(lines, squidLine{words: strings.Fields(line)})
	}
	if got := managerAddresses(lines); !slices.Equal(got, []string{"127.0.0.1:3128", "127.0.0.1:80", "192.0.2.1:4001"}) {
		t.Errorf("the addresses are %v", got)
	}
}

func TestOnlyASquidThatLeaksIsAskedSeldom(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		version, via string
		questions    int32
	}{{"5.7", "", 1}, {"5.7", "1.1 shop", 3}, {"6.13", "", 3}} {
		var questions atomic.Int32
		manager := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// Only a Squid that does not leak may also be asked for its open requests.
			if r.URL.Path == managerPath+"info" || c.questions == 1 {
				questions.Add(1)
			}
			w.Header().Set("Via", c.via)
			fmt.Fprintf(w, "Squid Object Cache: Version %s\nStart Time:\tSun, 10 Jan 2027 05:00:00 GMT\n"+
				"\tNumber of HTTP requests received:\t-2147483600\n\tUP Time:\t12.345 seconds\n", c.version)
		}))
		defer manager.Close()
		w := countWitness{SquidWitness: spool.SquidWitness{Path: t.TempDir() + "/a.spool"}, namedNow: true, rest: time.Hour}
		defer w.Close()
		w.where.Address = manager.Listener.Addr().String()
		if _, err := spool.Keep(w.Path, 1<<20); err != nil {
			t.Fatal(err)
		}
		for i := range int32(3) {
			if got, err := w.compare(t.Context()); got.Vouched != (i < c.questions) || err != nil && !errors.Is(err, errLeaky) {
				t.Errorf("%+v: comparison %d gives %+v (%v)", c, i, got, err)
			}
		}
		if questions.Load() != c.questions {
			t.Errorf("%+v: it was asked %d times", c, questions.Load())
		}
	}
}

// isMarkedAfter reports whether a spool gets a cutoff line. Its Squid ends a short request during each question, and
// has a download and a new request open. Then it logs the download, or is killed, and starts again.
func isMarkedAfter(t *testing.T, isKilled bool) bool {
	w := countWitness{SquidWitness: spool.SquidWitness{Path: t.TempDir() + "/a.spool"}, namedNow: true}
	defer w.Close()
	_, err := spool.Keep(w.Path, 1<<20)
	file, unopened := os.OpenFile(w.Path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil || unopened != nil {
		t.Fatal(err, unopened)
	}
	defer file.Close()
	download := time.Now().Add(-8 * time.Second)
	log := func(began time.Time) {
		now := time.Now()
		fmt.Fprintf(file, "%ssquid2 %.3f GET 200 - TCP_HIT 9 5 - - id=1/%d ms=%d url=http://shop/a .\n",
			spool.LineStart, float64(now.UnixMilli())/1000, now.UnixNano(), now.Sub(began).Milliseconds())
	}
	var isNextRun atomic.Bool
	manager := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintln(w, "Squid Object Cache: Version 6.13")
		started := download.Add(-time.Hour)
		if isNextRun.Load() {
			started = time.Now()
		} else {
			log(time.Now())
			log(time.Now())
			for age, began := range map[float64]time.Time{8: download, 0.001: time.Now()} {
				fmt.Fprintf(w, "uri http://shop/a\nstart %.6f (%f seconds ago)\n", float64(began.UnixMicro())/1e6, age)
			}
		}
		if r.URL.Path == managerPath+"info" {
			fmt.Fprintf(w, "Start Time:\t%s\n\tNumber of HTTP requests received:\t0\n\tUP Time:\t%.3f seconds\n",
				started.UTC().Format(http.TimeFormat), time.Since(started).Seconds())
		}
	}))
	defer manager.Close()
	w.where.Address = manager.Listener.Addr().String()
	_, err = w.compare(t.Context())
	if !isKilled {
		log(download)
	}
	isNextRun.Store(true)
	_, later := w.compare(t.Context())
	text, unread := os.ReadFile(w.Path)
	if err := errors.Join(err, later, unread); err != nil {
		t.Fatal(err)
	}
	return strings.Contains(string(text), spool.LineStart+"cutoff ")
}

func TestShortRequestsHideNoDownloadThatAKillCutsOff(t *testing.T) {
	t.Parallel()
	for _, isKilled := range []bool{true, false} {
		if isMarkedAfter(t, isKilled) != isKilled {
			t.Errorf("with a kill: %t, the spool has a cutoff line: %t", isKilled, !isKilled)
		}
	}
}
