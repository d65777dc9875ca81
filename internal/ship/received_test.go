package ship

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/ship/receive"
)

// receivingWorld has a shipper that takes requests, and has heard from its branch. It needs a bubble.
func receivingWorld(t *testing.T) *world {
	w := newWorld(t)
	w.clock, w.tick = time.Now(), 0
	w.restartReceiver()
	if err := w.poll(); !errors.Is(err, errRulesUnknown) {
		t.Fatalf("a new shipper that has not heard the fleet's rules gives %v", err)
	}
	w.expectExact()
	return w
}

func (w *world) restartReceiver() {
	w.kill()
	w.config.Inbox = receive.NewInbox()
}

// requestOf makes a request of some lines. Unless offset is negative, their records have offsets from it on.
func requestOf(lines string, offset int) *receive.Request {
	r := &receive.Request{Sum: xxh3.HashString128(fmt.Sprint(offset, lines))}
	for i, line := range strings.Split(strings.TrimSuffix(lines, "\n"), "\n") {
		r.Records = append(r.Records, receive.Record{Line: []byte(line)})
		if offset >= 0 {
			r.Records[i].Sum = xxh3.HashString128(fmt.Sprint(offset+i, line))
		}
	}
	return r
}

// send queues a copy of a request, and returns where its reply will come.
func (w *world) send(r *receive.Request) <-chan error {
	reply, inbox, own := make(chan error, 1), w.config.Inbox, *r
	go func() { reply <- inbox.Submit(context.Background(), &own) }()
	synctest.Wait()
	return reply
}

func (w *world) post(r *receive.Request) {
	w.t.Helper()
	reply := w.send(r)
	w.must(w.read())
	w.must(<-reply)
}

// repeatAfter has a sender repeat its lines, with a later one, to a shipper that has lost their sums.
func repeatAfter(w *world, lose func()) {
	old := w.lines("/a", 3)
	w.post(requestOf(old, 0))
	w.expectExact()
	lose()
	w.restartReceiver()
	_ = w.poll() // a new outbox has yet to hear the fleet's rules
	w.must(w.poll())
	w.clock = w.clock.Add(time.Second)
	w.post(requestOf(old+w.lines("/b", 1), 0))
	w.expectGap("may have been counted before")
	w.expectCounted()
}

func TestRequestsThatComeAgain(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(w *world){
		"with offsets, in other requests": func(w *world) {
			line := w.lines("/a", 1)
			w.want["/a"] = 5
			w.post(requestOf(strings.Repeat(line, 3), 0))
			w.restartReceiver()
			w.post(requestOf(strings.Repeat(line, 3), 0))
			w.post(requestOf(strings.Repeat(line, 4), 1))
			w.expectExact()
		},
		"with a key": func(w *world) {
			r := requestOf(w.lines("/a", 3), -1)
			r.HasKey = true
			first, second := w.send(r), w.send(r)
			w.must(errors.Join(w.read(), <-first, <-second))
			w.restartReceiver()
			w.post(r)
			w.expectExact()
		},
		"with neither": func(w *world) {
			r := requestOf(w.lines("/a", 3), -1)
			w.post(r)
			w.post(requestOf(w.lines("/a", 2), -1))
			w.expectExact()
			w.restartReceiver()
			w.post(r)
			w.expectGap("may not have been a retry")
			w.expectCounted()
		},
		"with offsets but no times": func(w *world) {
			w.want["/a"] = 1
			for range 2 {
				w.post(requestOf(`{"url":"/a","status":200,"bytes":1,"cache":"HIT"}`, 0))
			}
			w.expectGap("may not have been a retry")
		},
		"with offsets that start again within a second": func(w *world) {
			first, second := requestOf(w.lines("/a", 2), 0), requestOf(w.lines("/a", 1)+w.lines("/b", 1), 0)
			second.Records[1].Sum.Hi = first.Records[1].Sum.Hi
			w.post(first)
			w.restartReceiver()
			w.post(second)
			w.expectGap("the same file, offset and second")
		},
		"to a new outbox":      func(w *world) { repeatAfter(w, w.loseOutbox) },
		"to a restored outbox": func(w *world) { repeatAfter(w, w.saveOutbox()) },
		"with no sums": func(w *world) {
			repeatAfter(w, func() { w.must(os.Remove(filepath.Join(w.config.Dir, "requests.sums"))) })
		},
		"with a flipped bit in their sums": func(w *world) {
			repeatAfter(w, func() {
				path := filepath.Join(w.config.Dir, "records.sums")
				sums, err := os.ReadFile(path)
				w.must(errors.Join(err, writeAt(path, []byte{sums[19] ^ 1}, 19)))
			})
		},
		"after many others": func(w *world) {
			old := w.lines("/a", 5000)
			w.post(requestOf(old, 0))
			for i := range 3 {
				w.post(requestOf(strings.Repeat("#\n", receive.MostRecords), i*receive.MostRecords))
			}
			w.restartReceiver()
			w.clock = w.clock.Add(time.Second)
			w.post(requestOf(old+w.lines("/b", 1), 0))
			w.expectGap("may have been counted before")
			w.expectCounted()
		},
		"from a log, to a release that cannot receive": func(w *world) {
			lines := w.lines("/a", 3)
			w.post(requestOf(lines, 0))
			w.expectExact()
			w.write(lines)
			w.kill()
			st, err := loadState(w.config.Dir)
			st.Position.Receives, st.Position.Received, w.config.Inbox = false, receive.Position{}, nil // it knows neither field
			w.must(errors.Join(err, saveState(w.config.Dir, st)))
			w.expectGap("for another log")
		},
		"after the sums were lost": func(w *world) {
			w.post(requestOf(w.lines("/a", 3), 0))
			w.clock = w.clock.Add(time.Second)
			w.restartReceiver()
			w.must(os.Remove(filepath.Join(w.config.Dir, "records.sums")))
			w.post(requestOf(w.lines("/b", 3), 3))
			w.expectGap("has lost the sums")
			w.restartReceiver()
			w.must(w.poll())
			if gaps := w.gaps(); len(gaps) != 1 {
				w.t.Errorf("one loss has left the gaps %v", gaps)
			}
		},
	} {
		t.Run(name, inBubble(func(t *testing.T) { story(receivingWorld(t)) }))
	}
}

func TestRequestsThatCannotBeReadAreGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := receivingWorld(t)
		w.post(&receive.Request{Refusal: errors.New("it is too large")})
		w.expectGap("it is too large")
		w.post(requestOf(w.lines("/a", 1)+`{"url":"/b`+"\n"+w.lines("/a", 1), 0))
		w.expectGap("not valid JSON")
		w.expectCounted()
	})
}

func TestTheGapOfARefusedRequestCoversAnySendersBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := receivingWorld(t)
		w.post(requestOf(w.lines("/a", 1), 0))
		cutOff := time.Now().Add(-time.Hour)
		w.clock = cutOff
		w.post(requestOf(w.lines("/b", 1), 0))
		w.clock = time.Now()
		w.post(requestOf(w.lines("/a", 1), 1))
		w.post(&receive.Request{Refusal: errors.New("it is too large")})
		w.expectGapOver("it is too large", cutOff)
	})
}

func TestARequestThatNeverComesIsAGap(t *testing.T) {
	for _, comesLate := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w, offset := receivingWorld(t), int64(0)
			next := func(key string) *receive.Request {
				w.clock = time.Now()
				r := requestOf(w.lines(key, 3), int(offset))
				for i, record := range r.Records {
					r.Records[i].Extent = receive.Extent{Log: 1, Offset: offset, Length: int32(len(record.Line))}
					offset += int64(len(record.Line)) + 1
				}
				return r
			}
			idle := func(d time.Duration) {
				for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(sendersPause / 4) {
					w.must(w.read())
				}
			}
			w.post(next("/a"))
			time.Sleep(time.Hour)
			dropped, droppedAt := next("/dropped"), time.Now()
			time.Sleep(time.Hour)
			w.post(next("/b"))
			if w.ship.reader.reachedEnd.Load() != nil {
				t.Error("it has caught up, though lines are awaited")
			}
			w.restartReceiver()
			time.Sleep(time.Hour)
			idle(sendersPause / 2)
			if comesLate {
				w.post(dropped)
			}
			idle(2 * sendersPause)
			if comesLate {
				w.expectExact()
			} else {
				w.expectGapOver("never came", droppedAt)
			}
			if len(w.gaps()) > 1 || w.ship.reader.reachedEnd.Load() == nil {
				t.Errorf("it has the gaps %v, and has caught up at %v", w.gaps(), w.ship.reader.reachedEnd.Load())
			}
		})
	}
}

// beginToReread posts a file, and its first two lines again once they are forgotten.
func (w *world) beginToReread() *receive.Request {
	offset := int64(0)
	file := requestOf(w.lines("/a", 6), 0)
	for i, record := range file.Records {
		file.Records[i].Extent = receive.Extent{Log: 1, Offset: offset, Length: int32(len(record.Line))}
		offset += int64(len(record.Line)) + 1
	}
	w.post(file)
	for n := range uint64(3) { // enough blank lines for the file's sums to be forgotten
		blanks := &receive.Request{Sum: xxh3.Uint128{Hi: 1, Lo: n}, Records: make([]receive.Record, receive.MostRecords)}
		for i := range blanks.Records {
			blanks.Records[i].Sum = xxh3.Uint128{Hi: n<<32 + uint64(i), Lo: 1}
		}
		w.post(blanks)
	}
	w.post(&receive.Request{Sum: xxh3.Uint128{Hi: 2}, Records: file.Records[:2]})
	return file
}

// The branch makes the gap of the doubts that it was last told of: see TestDoubtedLinesAreAGapOnceTheirFeedHasGone.
func TestTheBranchIsToldOfAGuessUntilItIsProved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, want := receivingWorld(t), time.Now().Add(-disorder*time.Second).UTC().Format(time.RFC3339)
		reports := &reportRecorder{RoundTripper: w.modelBranch}
		var err error
		w.config.Client, err = client.New(client.Config{Servers: []string{"http://branch"}, Transport: reports})
		w.must(err)
		w.restartReceiver()
		file := w.beginToReread()
		for range 2 {
			isUrgent := len(w.ship.feed.urgent) > 0
			w.ship.report(t.Context())
			if !isUrgent || reports.query.Get("doubted_since") != want {
				t.Fatalf("lines are doubted since %s, but it reports %v (at once: %t)", want, reports.query, isUrgent)
			}
			w.restartReceiver()
			w.must(w.read())
		}
		w.must(w.ship.reportDoubts(t.Context()))
		if w.ship.feed.toldDoubted == 0 {
			t.Fatal("batches may be sent before the branch knows of the doubt")
		}

		w.post(&receive.Request{Sum: xxh3.Uint128{Hi: 3}, Records: file.Records[2:]})
		w.expectExact()
		time.Sleep(sendersPause)
		w.expectExact()
		w.ship.feed.catchUp(*w.ship.reader.reachedEnd.Load())
		w.ship.report(t.Context())
		if reports.query.Get("caught_up") != "true" || reports.query.Has("doubted_since") {
			t.Errorf("after the proof it reports %v", reports.query)
		}
	})
}

func TestLinesThatArePassedOverAreAGapUnlessTheirWholeFileComesAgain(t *testing.T) {
	t.Parallel()
	for _, isWhole := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w, loggedAt := receivingWorld(t), time.Now()
			file := w.beginToReread()
			w.restartReceiver()
			w.must(w.read())
			if isWhole {
				w.post(&receive.Request{Sum: xxh3.Uint128{Hi: 3}, Records: file.Records[2:]})
			}
			for end := time.Now().Add(2 * sendersPause); time.Now().Before(end); time.Sleep(sendersPause / 4) {
				w.must(w.read())
			}
			if isWhole {
				w.expectExact()
			} else {
				w.expectGapOver("may have been counted before", loggedAt)
			}
		})
	}
}

func TestAFilesLastLinesThatNeverComeAreAGap(t *testing.T) {
	if knownbug.Open(t, 4509, "the last lines left no gap") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		w := receivingWorld(t)
		postFile := func(key string) {
			w.clock = time.Now()
			r, offset := requestOf(w.lines(key, 3), 0), int64(0)
			for i, record := range r.Records {
				r.Records[i].Extent = receive.Extent{Log: 1, Offset: offset, Length: int32(len(record.Line))}
				offset += int64(len(record.Line)) + 1
			}
			w.post(r)
		}
		postFile("/a")
		w.lines("/dropped", 3)
		time.Sleep(time.Hour)
		postFile("/after-the-rotation")
		for end := time.Now().Add(2 * sendersPause); time.Now().Before(end); time.Sleep(sendersPause / 4) {
			w.must(w.read())
		}
		w.must(w.poll())
		if len(w.gaps()) == 0 {
			t.Errorf("the last lines left no gap, and the counts are %v", w.counted())
		}
	})
}

// expectGapOver demands a gap with some reason that covers a time.
func (w *world) expectGapOver(reason string, at time.Time) {
	w.t.Helper()
	w.expectGap(reason)
	if !slices.ContainsFunc(w.gaps(), func(g window.Gap) bool { return g.Since <= at.Unix() && at.Unix() <= g.Until }) {
		w.t.Errorf("none of the gaps %v covers %d", w.gaps(), at.Unix())
	}
}

func TestReceivedLinesWaitForTheirLayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := receivingWorld(t)
		line := fmt.Sprintf(`{"time":%q,"url":"/a?token=secret","status":200,"bytes":1,"cache":"HIT","front":"shop.example"}`, time.Now().Format(time.RFC3339))
		w.config.Rules.DropParams = []string{"token"}
		w.restartReceiver()
		for _, offset := range []int{0, 0, 1} {
			reply := w.send(requestOf(line, offset))
			w.expectError(w.read(), "--fields host=front")
			w.expectError(<-reply, "send them again")
		}
		w.expectNotInOutbox("secret", "shop.example")
		reply := w.send(requestOf(w.lines("/other-sender", 1), 0))
		w.expectError(w.read(), "--fields host=front")
		w.must(<-reply)
		w.config.Rules.Fields, w.want["shop.example/a"] = []string{"host=front"}, 2
		w.restartReceiver()
		for _, offset := range []int{0, 0, 1} {
			w.post(requestOf(line, offset))
		}
		w.expectExact()
	})
}

func TestADroppedParameterIsInNoSampleAndNoWaitingLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := receivingWorld(t)
		w.config.Rules.DropParams = []string{"token"}
		w.restartReceiver()
		w.post(requestOf(w.lines("/a", 1)+`{"client":"198.51.100.77","url":"/torn?token=secret`+"\n"+w.lines("/a", 1), 0))
		reply := w.send(requestOf(strings.Repeat(`{"url":"/a?token\u003dsecret","status":200,"bytes":1,"cache":"HIT","front":"shop.example"}`+"\n", 30), 3))
		w.expectError(w.read(), "--fields host=front")
		w.expectError(<-reply, "send them again")
		w.expectNotInOutbox("secret")
		if all := w.said.String(); strings.Contains(all, "secret") || strings.Contains(all, "198.51") || !strings.Contains(all, "/xxxx?xxxxx=") {
			t.Errorf("the shipper has written %q", all)
		}
	})
}

func TestAReceiverWaitsForItsSendersBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := receivingWorld(t)
		expect := func(caughtUp bool, when string) {
			t.Helper()
			w.must(w.read())
			if got := w.ship.reader.reachedEnd.Load() != nil; got != caughtUp {
				t.Errorf("%s, that it has caught up is %t", when, got)
			}
		}
		expect(false, "at its start")
		time.Sleep(2 * time.Minute)
		expect(true, "in a quiet shop")
		w.post(requestOf(w.lines("/a", 1), 0))
		expect(false, "after an old line")
		w.clock = time.Now()
		w.post(requestOf(w.lines("/a", 1), 1))
		expect(true, "after a recent one")
	})
}

func TestAFullOutboxTurnsRequestsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := receivingWorld(t)
		w.ship.outbox.limit = 1
		w.post(requestOf(w.lines("/a", 2), -1))
		r := requestOf(w.lines("/b", 2), -1)
		reply := w.send(r)
		w.expectError(w.read(), "outbox is full")
		w.expectError(<-reply, "send them again")
		w.restartReceiver()
		w.post(r)
		w.expectExact()
	})
}

func TestAnOutboxKeepsToOneKindOfInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := receivingWorld(t)
		w.kill()
		w.config.Inbox = nil
		w.expectError(w.read(), "cannot change between")
		w = newWorld(t)
		w.serve("/a", 1)
		w.expectExact()
		w.restartReceiver()
		w.expectError(w.read(), "cannot change between")
	})
}

// Syncs fail, shippers are killed and replies are lost, and the sender repeats from any record up to the first unanswered one.
// The test is not parallel, since it replaces syncData.
func TestEachReceivedRecordCountsOnce(t *testing.T) {
	defer func(usual func(*os.File) error) { syncData = usual }(syncData)
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			syncData = func(*os.File) error { return nil }
			w, random := receivingWorld(t), rand.New(rand.NewPCG(seed, 0))
			var log []string
			for range 300 {
				log = append(log, w.lines(fmt.Sprint("/", random.IntN(3)), 1))
			}
			for answered := 0; answered < len(log); {
				from := max(0, answered-random.IntN(5))
				to := min(len(log), answered+1+random.IntN(10))
				reply := w.send(requestOf(strings.Join(log[from:to], ""), from))
				failsAt, syncs := random.IntN(12), 0
				syncData = func(*os.File) error {
					syncs++
					return map[bool]error{true: errors.New("the disk failed")}[syncs == failsAt]
				}
				_ = w.read() // the reply says what became of the request
				syncData = func(*os.File) error { return nil }
				if random.IntN(4) == 0 {
					w.restartReceiver()
				}
				if <-reply == nil && random.IntN(4) > 0 {
					answered = to
				}
			}
			w.restartReceiver()
			w.expectExact()
		})
	}
}
