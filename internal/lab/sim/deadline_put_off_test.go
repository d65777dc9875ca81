package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
)

// Many askers' familiar questions keep the links full. A panel with a wait is polled every 10 s.
// Each poll has a deadline that is set as it arrives, and later polls must not put it off.
func TestLaterPollsDoNotPutOffAQuestionsDeadline(t *testing.T) {
	if knownbug.Open(t, 68) {
		return
	}
	const askers, wait = 100, 30 * time.Second
	w, badTraffic := workload.New(workload.Spec{Shape: "mixed", Seed: 1, Branches: 2, Counters: 2000, Rate: 50, Interval: time.Second})
	sites, badSites := launch.Spec{Branches: 2, Seed: 1, Links: "128kbps/400ms"}.Sites()
	f, err := New(Config{Workload: w, Sites: sites, Seed: 1, Cores: 8})
	if err := errors.Join(badTraffic, badSites, err); err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	f.RunUntil(f.Now().Add(time.Minute))
	for i := range askers {
		// Each has a view of its own.
		q := client.Question{By: "requests", K: 100, Where: []string{"name=b0000", "name=b0001", fmt.Sprint("name=", i)}}
		var again func()
		again = func() {
			f.Ask(0, fmt.Sprint(i), q, time.Hour, func(*client.Answer, error) { f.At(f.Now().Add(100*time.Millisecond), again) })
		}
		f.At(f.Now().Add(time.Duration(i)*2*time.Second), again)
	}
	f.RunUntil(f.Now().Add(5 * time.Minute))

	open := map[time.Time]bool{}
	for range 30 {
		sent := f.Now()
		open[sent] = true
		f.Ask(0, "panel", client.Question{By: "bytes_saved", K: 200, Wait: wait}, time.Hour, func(*client.Answer, error) { delete(open, sent) })
		f.RunUntil(f.Now().Add(10 * time.Second))
	}
	for sent := range open {
		// It may wait its turn until its deadline, and then have three rounds of 20 s.
		if f.Now().Sub(sent) > wait+time.Minute {
			t.Fatalf("after five minutes, %d of 30 polls with a wait of %v have been neither answered nor refused", len(open), wait)
		}
	}
}
