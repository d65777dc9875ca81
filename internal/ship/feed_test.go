package ship

import (
	"context"
	"errors"
	"net/url"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
)

func TestAShipperReportsWhetherItKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		ended := make(chan error)
		go func() { ended <- Run(ctx, w.config) }()
		// expect demands this of every report for a minute, once the shipper has had time to notice.
		expect := func(when, caughtUp, problem string) {
			t.Helper()
			time.Sleep(2*client.FeedEvery + time.Millisecond)
			synctest.Wait()
			w.takeReports()
			time.Sleep(time.Minute)
			synctest.Wait()
			reports := w.takeReports()
			if len(reports) != int(time.Minute/client.FeedEvery) {
				t.Fatalf("%s, a minute has the reports %v", when, reports)
			}
			for _, r := range reports {
				if r.Get("caught_up") != caughtUp || r.Has("problem") != (problem != "") || !strings.Contains(r.Get("problem"), problem) {
					t.Fatalf("%s, it reported %v", when, r)
				}
			}
		}
		expect("with the shop closed", "true", "")
		w.put(".1", []byte("\x04\x22\x4d\x18packed"))
		expect("with a file that it cannot read", "false", "access.log.1")
		w.must(os.Remove(w.path(".1")))
		expect("with that file gone", "true", "")
		w.write(strings.Repeat("a few odd lines\n", mostBadInARow-1))
		expect("after a few lines that it cannot understand", "true", "")
		w.write("and one more\n")
		expect("when the log's format has changed", "false", "could not be understood")
		w.writeLines("/a", 1)
		expect("with the format mended", "true", "")
		w.full.Store(true)
		w.writeLines("/a", 1)
		expect("at a branch that is full", "false", "no room")
		stop()
		w.must(<-ended)
	})
}

// A shipper that must stop says why as it goes. One that runs once is not expected again.
func TestAShippersLastReport(t *testing.T) {
	w := newWorld(t)
	w.expectARunToEndWell()
	if reports := w.takeReports(); reports != nil {
		t.Errorf("a single run reported %v", reports)
	}
	w.must(os.RemoveAll(w.config.Dir))
	w.config.Once = false
	err := Run(t.Context(), w.config)
	reports := append([]url.Values{nil}, w.takeReports()...)
	if last := reports[len(reports)-1]; !errors.As(err, new(refusal)) || last.Get("caught_up") != "false" || !strings.Contains(last.Get("problem"), "does not know of") {
		t.Errorf("Run = %v, and it reported %v", err, reports)
	}
}
