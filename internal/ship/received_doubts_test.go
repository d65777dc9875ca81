package ship

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// An orderedSender sends nothing until its last request has been taken.
type orderedSender struct {
	*world
	offset int
}

// forwarded returns lines with a text for X-Forwarded-For.
func (w *world) forwarded(text string, n int) string {
	return strings.ReplaceAll(w.lines("/a", n), " cache=", ` "`+text+`" cache=`)
}

// deliver returns what the shipper's reading does.
func (s *orderedSender) deliver(lines string) error {
	s.t.Helper()
	reply := s.send(requestOf(lines, s.offset))
	s.offset += strings.Count(lines, "\n")
	err := s.read()
	if refusal := <-reply; refusal != nil {
		s.t.Fatalf("the lines were turned away: %v", err)
	}
	return err
}

func (s *orderedSender) expectDoubts(err error) {
	s.t.Helper()
	if !isWait(err) || s.ship.reader.reachedEnd.Load() != nil {
		s.t.Fatalf("it vouches for doubted lines: %v", err)
	}
	_ = s.poll() // it gives the same error
	if len(s.gaps()) > 0 {
		s.t.Fatalf("a later line may clear them, but it has the gaps %v", s.gaps())
	}
}

func TestOddLinesDoNotBlockASenderThatKeepsItsOrder(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*orderedSender){
		"an ordinary line clears them": func(s *orderedSender) {
			s.must(s.deliver(s.forwarded("-", 1)))
			s.expectExact()
			s.restartReceiver()
			s.expectExact()
		},
		"a line that shows nothing does not": func(s *orderedSender) {
			s.expectDoubts(s.deliver(s.forwarded("10.0.0.18", 1)))
		},
		"a flag makes them a gap": func(s *orderedSender) {
			doubted := time.Now()
			time.Sleep(time.Hour)
			s.config.Rules.LogFormats = []string{strings.Replace(unlabelledFormat, "$host", `"$host"`, 1)}
			s.restartReceiver()
			s.expectGapOver("layout was unclear", doubted)
		},
		"and so does another layout": func(s *orderedSender) {
			_ = s.deliver(strings.ReplaceAll(s.lines("/b", 40), " cache=", " rt=0.1 cache="))
			s.expectGap("layout was unclear")
		},
	} {
		t.Run(name, inBubble(func(t *testing.T) {
			s := &orderedSender{world: receivingWorld(t)}
			s.expectDoubts(s.deliver(s.forwarded("-", 40) + s.forwarded("proxy.example", 30)))
			s.expectDoubts(s.deliver(s.forwarded("proxy.example", 30)))
			s.restartReceiver()
			s.expectDoubts(s.read())
			s.expectNotInOutbox("proxy.example", "10.0.0.17")
			story(s)
		}))
	}
}

func TestAMessageAloneInItsRequestBlocksNoSender(t *testing.T) {
	inBubble(func(t *testing.T) {
		s := &orderedSender{world: receivingWorld(t)}
		s.must(s.deliver(s.lines("/a", 30)))
		s.expectError(s.deliver(`{"what":"a job has ended","status":200}`+"\n"), "unclear")
		s.must(s.deliver(s.lines("/a", 3)))
		s.expectGap("could not be understood")
		s.expectCounted()
	})(t)
}

func TestLinesOfANewLayoutStillWaitAtTheirSender(t *testing.T) {
	inBubble(func(t *testing.T) {
		s := &orderedSender{world: receivingWorld(t)}
		s.must(s.deliver(s.lines("/a", 30)))
		lines := strings.NewReplacer("GET shop.example", "GET ", " cache=", " shop.example cache=").Replace(s.lines("shop.example/b", 3))
		reply := s.send(requestOf(lines, s.offset))
		s.expectError(s.read(), "--log-format")
		s.expectError(<-reply, "send them again")
		s.config.Rules.LogFormats = []string{unlabelledFormat}
		s.restartReceiver()
		s.must(s.deliver(lines))
		s.expectExact()
	})(t)
}

func TestAVisitorsFirstLineBlocksNoSender(t *testing.T) {
	if knownbug.Open(t, 4555, "the lines were turned away") {
		return
	}
	inBubble(func(t *testing.T) {
		s := &orderedSender{world: receivingWorld(t)}
		_ = s.deliver(s.forwarded("proxy.example", 1))
		s.must(s.deliver(s.forwarded("-", 10)))
		s.expectExact()
	})(t)
}

func TestASenderMayRepeatAnImportedFile(t *testing.T) {
	if knownbug.Open(t, 4556, "from the time of an import") {
		return
	}
	inBubble(func(t *testing.T) {
		s := &orderedSender{world: receivingWorld(t)}
		imported := s.lines("/imported", 1)
		clear(s.want)
		s.fleet.Imported = []client.ImportedFile{{
			ID: 1, Head: xxh3.HashString(strings.TrimSuffix(imported, "\n")), Offset: int64(len(imported)),
			Tail: xxh3.HashString(imported), TailBytes: int64(len(imported)), Ended: window.Period{s.clock.Unix(), s.clock.Unix()},
		}}
		s.restartReceiver()
		s.must(s.poll())
		time.Sleep(time.Second)
		s.clock = time.Now()
		s.must(s.deliver(imported + s.lines("/new", 3)))
		s.expectExact()
	})(t)
}

// A reportRecorder keeps the query of the last request that it has passed on.
type reportRecorder struct {
	http.RoundTripper
	query url.Values
}

func (r *reportRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	r.query = request.URL.Query()
	return r.RoundTripper.RoundTrip(request)
}

func TestTheBranchIsToldOfDoubtedLines(t *testing.T) {
	inBubble(func(t *testing.T) {
		s := &orderedSender{world: receivingWorld(t)}
		reports := &reportRecorder{RoundTripper: s.modelBranch}
		var err error
		s.config.Client, err = client.New(client.Config{Servers: []string{"http://branch"}, Transport: reports})
		s.must(err)
		s.restartReceiver()
		s.must(s.deliver(s.forwarded("-", 40)))
		want := time.Now().UTC().Format(time.RFC3339)
		s.expectDoubts(s.deliver(s.forwarded("one.example", 50)))
		for range 2 {
			s.ship.failed(s.read())
			s.ship.report(t.Context())
			if reports.query.Get("doubted_since") != want {
				t.Fatalf("lines are doubted since %s, but it reports %v", want, reports.query)
			}
			time.Sleep(time.Hour)
			s.restartReceiver()
			s.expectDoubts(s.read())
		}
	})(t)
}

// A roundTripFunc is a transport.
type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestNoDoubtedBatchIsSentBeforeTheBranchKnowsOfItsDoubts(t *testing.T) {
	for _, isGivenUp := range []bool{false, true} {
		inBubble(func(t *testing.T) {
			s := &orderedSender{world: receivingWorld(t)}
			s.must(s.deliver(s.forwarded("-", 40)))
			s.expectExact()
			s.expectError(s.deliver(s.forwarded("one.example", 50)), "")
			if isGivenUp { // its gap follows in a later batch
				s.config.Rules.LogFormats = []string{strings.Replace(unlabelledFormat, "$host", `"$host"`, 1)}
			}
			var isTold, isCutOff bool
			var err error
			s.config.Client, err = client.New(client.Config{Servers: []string{"http://branch"}, Transport: roundTripFunc(func(r *http.Request) (*http.Response, error) {
				if r.URL.Query().Has("doubted_since") {
					if isCutOff {
						return nil, errors.New("the report is lost")
					}
					isTold = true
				}
				return s.modelBranch.RoundTrip(r)
			})})
			s.must(err)
			s.restartReceiver()
			_ = s.read() // it may wait for a flag
			before := fmt.Sprint(s.counted())
			isCutOff = true
			if err := s.ship.sender.flush(t.Context()); err == nil || fmt.Sprint(s.counted()) != before {
				t.Fatalf("with no report, the branch has %v (%v)", s.counted(), err)
			}
			isCutOff = false
			s.must(s.ship.sender.flush(t.Context()))
			s.expectCounted()
			if !isTold {
				t.Error("the branch was not told")
			}
		})(t)
	}
}

func TestAVisitorsWholeURLsMakeNoGap(t *testing.T) {
	inBubble(func(t *testing.T) {
		s := &orderedSender{world: receivingWorld(t)}
		s.must(s.deliver(s.forwarded("-", 40)))
		s.expectDoubts(s.deliver(s.forwarded("proxy.example", 70)))
		for range 2 {
			lines := strings.NewReplacer("GET ", "GET http://", " cache=", ` "10.0.0.1" cache=`).Replace(s.lines("shop.example/a", 10))
			_ = s.deliver(lines)
		}
		s.expectDoubts(s.read())
		s.must(s.deliver(s.forwarded("-", 100)))
		s.expectExact()
	})(t)
}
