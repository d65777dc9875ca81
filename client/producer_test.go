package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// A script plays a branch. Each line is "REQUEST => REPLY", where the request is
// "PRODUCER?" or "PRODUCER NUMBER ROWS", and the reply is a key of scriptReplies or
// the number of the batch expected.
type script struct {
	t     *testing.T
	lines []string
}

var scriptReplies = map[string]struct {
	status int
	body   string
}{
	"ok":        {200, `{"epoch":"e","seq":1}`},
	"duplicate": {200, `{"epoch":"e","seq":1,"duplicate":true}`},
	"another":   {412, `{"epoch":"e","last_batch":9}`},
	// These come after a restart.
	"ok anew":        {200, `{"epoch":"f","seq":1}`},
	"duplicate anew": {200, `{"epoch":"f","seq":1,"duplicate":true}`},
	"another anew":   {412, `{"epoch":"f","last_batch":9}`},
	"further anew":   {200, `{"epoch":"f","seq":900,"duplicate":true,"last_batch":900}`},

	"ok h":             {200, `{"epoch":"e","seq":1,"history":"h"}`},
	"ok anew h":        {200, `{"epoch":"f","seq":1,"history":"h"}`},
	"duplicate h":      {200, `{"epoch":"e","seq":1,"duplicate":true,"history":"h"}`},
	"duplicate anew h": {200, `{"epoch":"f","seq":1,"duplicate":true,"history":"h"}`},
	"duplicate anew i": {200, `{"epoch":"f","seq":1,"duplicate":true,"history":"i"}`},

	"gap to 2":    {409, `{"expected_batch":2,"epoch":"e"}`},
	"owed 9":      {200, `{"epoch":"e","seq":1,"owed_batch":9}`},
	"not new":     {412, `{"owed_batch":4}`},
	"a is full":   {400, `{"full_key":"a"}`},
	"b is full":   {400, `{"full_key":"b"}`},
	"stranger":    {200, `{}`},
	"busy":        {429, `{}`},
	"unavailable": {503, `{}`},
	"bad":         {400, `{"detail":"no such counter"}`},
}

func (s *script) RoundTrip(r *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(r.Body)
	_, rows, _ := strings.Cut(string(body), "key\trequests\n")
	got := fmt.Sprint(r.URL.Query().Get("producer"), " ", r.URL.Query().Get("batch"), " ", strings.Fields(rows))
	status := http.StatusConflict
	if name, ok := strings.CutPrefix(r.URL.Path, "/v1/producers/"); ok {
		got, status = name+"?", http.StatusOK
	}
	if len(s.lines) == 0 {
		s.t.Fatalf("unexpected request %s", got)
	}
	want, reply, _ := strings.Cut(s.lines[0], " => ")
	s.lines = s.lines[1:]
	if got != want {
		s.t.Fatalf("request %s, want %s", got, want)
	}
	content := `{"expected_batch":` + reply + `}`
	if known, ok := scriptReplies[reply]; ok {
		status, content = known.status, known.body
	} else if reply == "lost" {
		return nil, errors.New("connection reset")
	}
	header := http.Header{}
	if status == http.StatusTooManyRequests {
		header.Set("Retry-After", "30")
	}
	return &http.Response{StatusCode: status, Header: header, Body: io.NopCloser(strings.NewReader(content))}, nil
}

// scripted runs a test, on a fake clock, with a producer whose requests must be exactly these.
func scripted(t *testing.T, last uint64, test func(*testing.T, *Producer), lines ...string) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{t, lines}
		c, err := New(Config{Servers: []string{"http://branch"}, Transport: s})
		if err != nil {
			t.Fatal(err)
		}
		test(t, c.NewProducer("p", last, "requests"))
		if len(s.lines) > 0 {
			t.Errorf("requests never made: %q", s.lines)
		}
	})
}

func flush(t *testing.T, p *Producer, want uint64, keys ...string) {
	t.Helper()
	for _, key := range keys {
		if err := p.Add(key, 1); err != nil {
			t.Fatal(err)
		}
	}
	if last, err := p.Flush(t.Context()); err != nil || last != want {
		t.Fatalf("Flush = %d, %v; want %d", last, err, want)
	}
}

func TestProducerResumesSumsAndIdles(t *testing.T) {
	scripted(t, 3, func(t *testing.T, p *Producer) {
		flush(t, p, 7, "a", "b", "a")
		flush(t, p, 8)
		flush(t, p, 8)
	}, "p? => lost", "p? => 7", "p 7 [a 2 b 1] => ok", "p 8 [] => ok", "p 8 [] => duplicate")
}

func TestBeforeCanPutOffOrEndADelivery(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		calls, failure := 0, errors.New("not now")
		_, err := p.client.Deliver(t.Context(), Delivery{
			Producer: "p", Number: 1, Batch: NewBatch("requests"),
			Before: func() (final bool, _ error) {
				calls++
				if calls == 2 {
					return false, nil
				}
				return calls == 3, failure
			},
		})
		if !errors.Is(err, failure) || calls != 3 {
			t.Errorf("got %v after %d calls", err, calls)
		}
	}, "p 1 [] => lost")
}

func TestProducerRetriesUnderOneNumber(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		start := time.Now()
		flush(t, p, 1, "a")
		if waited := time.Since(start); waited < 30*time.Second {
			t.Errorf("waited %v, though the branch asked for 30s", waited)
		}
	}, "p? => 1", "p 1 [a 1] => busy", "p 1 [a 1] => lost", "p 1 [a 1] => duplicate")
}

func TestAnAbandonedBatchIsNeverAddedTo(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_ = p.Add("a", 1)
		if _, err := p.Flush(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		flush(t, p, 2, "b")
	}, "p? => 1", "p 1 [a 1] => lost", "p 1 [a 1] => duplicate", "p 2 [b 1] => ok")
}

func TestProducerReplaysWhatItKept(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 1, "a")
		flush(t, p, 2, "b")
		flush(t, p, 3, "c")
	}, "p? => 1", "p 1 [a 1] => ok", "p 2 [b 1] => ok", "p 3 [c 1] => 2", "p 1 [a 1] => duplicate",
		"p 2 [b 1] => 1", "p 3 [c 1] => 1", "p 1 [a 1] => ok", "p 2 [b 1] => ok", "p 3 [c 1] => ok")
}

// After any failure the branch may have been restored again, and so have forgotten the loss.
func TestALossIsConfessedBeforeItIsPaperedOver(t *testing.T) {
	scripted(t, 4, func(t *testing.T, p *Producer) {
		flush(t, p, 5, "a")
	}, "p? => 2", "p 5 [a 1] => 2", "p.lost-2 2 [] => lost", "p 5 [a 1] => 2", "p.lost-2 2 [] => 1", "p 2 [] => ok", "p 3 [] => lost",
		"p 5 [a 1] => 3", "p.lost-2 2 [] => 1", "p 3 [] => ok", "p 4 [] => ok", "p 5 [a 1] => ok")
}

func TestNewBatchesDoNotPassForLostOnes(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 4, "a")
	}, "p? => 4", "p 4 [a 1] => owed 9", "p.lost-9 2 [] => 1")
}

func TestALossIsConfessedBeforeANewBatchTakesItsNumber(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 4, "a")
	}, "p? => 4", "p 4 [a 1] => not new", "p.lost-4 2 [] => 1", "p 4 [a 1] => ok")
}

func TestABatchWhoseNumberIsTakenGetsAnother(t *testing.T) {
	for _, first := range [][]string{{"p 1 [a 1] => lost", "p 1 [a 1] => another"}, {"p 1 [a 1] => another"}, {"p 1 [a 1] => 3"}, {"p 1 [a 1] => 2"}} {
		scripted(t, 0, func(t *testing.T, p *Producer) {
			_ = p.Add("a", 1)
			if _, err := p.Flush(t.Context()); err == nil {
				t.Error("Flush succeeded for a batch that was dropped")
			}
			flush(t, p, 4, "b")
		}, slices.Concat([]string{"p? => 1"}, first, []string{"p? => 3", "p 3 [a 1] => ok", "p 4 [b 1] => ok"})...)
	}
}

func TestAConfirmedBatchWhoseNumberIsTakenIsALoss(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		flush(t, p, 1)
		if _, err := p.Flush(t.Context()); err == nil {
			t.Error("Flush succeeded, though the branch has another history")
		}
		flush(t, p, 2, "a")
	}, "p? => 1", "p 1 [] => ok", "p 1 [] => another", "p.lost-1 2 [] => 1", "p? => 2", "p 2 [a 1] => ok")
}

func TestAFullCounterDoesNotStopAProducer(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		_, _ = p.Add("a", 1), p.Add("b", 1)
		if _, err := p.Flush(t.Context()); err == nil || !strings.Contains(err.Error(), `"a" were left out`) {
			t.Errorf("Flush = %v", err)
		}
		flush(t, p, 2, "c")
	}, "p? => 1", "p 1 [a 1 b 1] => a is full", "p 1 [b 1] => ok", "p 2 [c 1] => ok")
}

func TestFlushNamesEachKeyThatWasLeftOut(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		_, _, _ = p.Add("a", 1), p.Add("b", 1), p.Add("c", 1)
		if _, err := p.Flush(t.Context()); err == nil || !strings.Contains(err.Error(), `"a" were left out`) || !strings.Contains(err.Error(), `"b" were left out`) {
			t.Errorf("Flush = %v", err)
		}
	}, "p? => 1", "p 1 [a 1 b 1 c 1] => a is full", "p 1 [b 1 c 1] => b is full", "p 1 [c 1] => ok")
}

func TestFailuresThatRetryingCannotCure(t *testing.T) {
	for reply, want := range map[string]string{"bad": "no such counter", "duplicate": "its own name", "stranger": "not from a Treetop branch", "1": "409"} {
		scripted(t, 0, func(t *testing.T, p *Producer) {
			if _, err := p.Flush(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("after %s, Flush = %v; want %q", reply, err, want)
			}
		}, "p? => 1", "p 1 [] => "+reply)
	}
}

func TestBatchRefusesWhatABranchWould(t *testing.T) {
	b := NewBatch("requests", "bytes_saved")
	if err := b.Add("a", 1, item.MaxValue); err != nil {
		t.Fatal(err)
	}
	for i, err := range []error{b.Add("a", 1, 1), b.Add("b", 1, 1<<64-1), b.Add("b", 1), b.Add("b\t1\t1\nc", 1, 1), b.Add("", 1, 1)} {
		if err == nil {
			t.Errorf("bad update %d was taken", i)
		}
	}
	if got := string(b.encode()); got != "key\trequests\tbytes_saved\na\t1\t1125899906842623\n" {
		t.Errorf("refusals changed the batch: %q", got)
	}
	var err error
	for i := 0; err == nil; i++ {
		err = b.Add(fmt.Sprintf("%02000d", i), item.MaxValue, item.MaxValue)
	}
	if n := len(b.encode()); !errors.Is(err, ErrBatchFull) || n > maxBatchBytes || n < maxBatchBytes-4096 {
		t.Errorf("at %d bytes, Add = %v", n, err)
	}
}

// The first Flush has cut the batch that holds what the second's caller added.
func TestEachFlushThatWaitedForABatchHearsWhatWasLeftOut(t *testing.T) {
	scripted(t, 0, func(t *testing.T, p *Producer) {
		_ = p.Add("a", 1)
		var both sync.WaitGroup
		for range 2 {
			both.Go(func() {
				if _, err := p.Flush(t.Context()); err == nil || strings.Count(err.Error(), `"a" were left out`) != 1 {
					t.Errorf("Flush = %v", err)
				}
			})
			synctest.Wait()
		}
		both.Wait()
		flush(t, p, 2, "c")
	}, "p? => 1", "p 1 [a 1] => busy", "p 1 [a 1] => a is full", "p 1 [] => ok", "p 1 [] => duplicate", "p 2 [c 1] => ok")
}
