package check

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// The question is sent just before a step begins. A window from that step is kept for 4 s, and one from the hour before for longer.
func TestLastIsCountedFromWhenTheQuestionArrived(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		named, waited time.Duration
		broken        int
	}{{time.Second, 20 * time.Second, 0}, {0, 20 * time.Second, 1}, {time.Second, time.Second, 1}, {21 * time.Second, 20 * time.Second, 1}} {
		s := newStory()
		hour := s.floor(at(4), s.Hour)
		x := &Exchange{Question: client.Question{By: counters[0], K: 1, Last: s.Hour}, Sent: hour.Add(s.Hour + 900*time.Millisecond)}
		x.Received, x.Failure = x.Sent.Add(test.waited), "it has no baseline at "+hour.Add(test.named).UTC().Format(time.RFC3339)+" (HTTP 400)"
		s.Exchanges, s.Trials = []*Exchange{x}, nil
		if v := Judge(s.Record); v.Broken()[Available] != test.broken {
			t.Errorf("want %+v, got\n%s", test, report(v))
		}
	}
}
