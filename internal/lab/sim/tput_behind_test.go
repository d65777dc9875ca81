package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
)

// Short jobs pass long ones, and an asker with many jobs waits mostly for its own. A TPUT question for one item takes 1.3 s alone.
func TestASmallTPUTQuestionPassesAnotherAskersLargeOnes(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ large, k, ordinary int }{{1, 10_000, 0}, {12, 1000, 8}} {
		t.Run(fmt.Sprintf("%d of k=%d, and %d ordinary questions", test.large, test.k, test.ordinary), func(t *testing.T) {
			w, badTraffic := workload.New(workload.Spec{Shape: "mixed", Seed: 1, Branches: 3, Counters: 10_000, Rate: 1, Interval: time.Second})
			sites, badSites := launch.Spec{Branches: 3, Seed: 1, Links: "128kbps/400ms"}.Sites()
			f, err := New(Config{Workload: w, Sites: sites, Seed: 1, Cores: 8})
			if err := errors.Join(badTraffic, badSites, err); err != nil {
				t.Fatal(err)
			}
			defer f.Close()
			f.RunUntil(f.Now().Add(2 * time.Minute))
			var steady func()
			steady = func() {
				f.Ask(0, "steady", client.Question{By: "requests", K: 100, Cold: true}, time.Hour, func(*client.Answer, error) {
					f.At(f.Now().Add(100*time.Millisecond), steady)
				})
			}
			for range test.ordinary {
				steady()
			}
			for range test.large {
				f.Ask(0, "greedy", client.Question{By: "requests", K: test.k, Plan: "tput", Alpha: 0.5}, time.Hour, func(*client.Answer, error) {})
			}
			f.RunUntil(f.Now().Add(5 * time.Second))

			sent, done := f.Now(), false
			f.Ask(0, "modest", client.Question{By: "requests", K: 1, Plan: "tput", Alpha: 0.5}, time.Hour, func(*client.Answer, error) { done = true })
			f.RunWhile(func() bool { return !done })
			if f.Now().Sub(sent) > 30*time.Second {
				t.Errorf("it was neither answered nor refused for %v", f.Now().Sub(sent).Round(time.Second))
			}
		})
	}
}

func TestTPUTKeepsToTheShare(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 20_000, Config{Cores: 8, Sites: newSites(t, 3, "128kbps/400ms")})
	f.RunUntil(f.Now().Add(2 * time.Minute))
	done, most := false, 0
	f.Ask(0, "", client.Question{By: "requests", K: 10_000, Plan: "tput", Alpha: 0.5}, time.Hour, func(a *client.Answer, err error) {
		done = true
		if err != nil || a.Status != client.Exact {
			t.Errorf("there is no exact answer: %v", err)
		}
	})
	sent := f.Now()
	for !done {
		before, _ := f.Carried(0)
		f.RunUntil(f.Now().Add(20 * time.Second))
		after, _ := f.Carried(0)
		most = max(most, int(after.Bytes-before.Bytes))
	}
	t.Logf("it took up to %v", f.Now().Sub(sent))
	if most > 160_000 {
		t.Errorf("a link of 128 Kb/s carried %d bytes in 20 s", most)
	}
}
