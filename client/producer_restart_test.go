package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// A branch's disk stalls. A program gives up on its Flush and is started again, with the number that it saved.
// The batch of its first run is still in the branch's queue, and takes the number that the second run is told to use.
// Only one Producer has the name at any time.
//
// Flush promises that all that was added before it is on the branch's disk, and that nothing need be added again after an error.
func TestAProducerRestartedDuringAStallLosesNothingThatItConfirms(t *testing.T) {
	for name, flushesInTheStall := range map[string]bool{"a flush times out in the stall": true, "a flush outlasts the stall": false} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			flush := func(p *client.Producer, limit time.Duration) (uint64, error) {
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				defer cancel()
				return p.Flush(ctx)
			}
			fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks})
			branch := fleet.Branches[0]
			c, err := client.New(client.Config{Servers: []string{branch.URL}})
			must(err)

			first := c.NewProducer("thumbnailer", 0, "requests")
			must(first.Add("/saved", 1))
			saved, err := flush(first, time.Minute)
			must(err)
			if err := branch.SetState(fault.StateOf(branch.Shape, fault.HangDisk)); err != nil {
				knownbug.Lacks(t, err)
			}
			must(first.Add("/never-confirmed", 1))
			if _, err := flush(first, 2*time.Second); err == nil {
				t.Fatal("a batch was acknowledged by a hung disk")
			}

			second := c.NewProducer("thumbnailer", saved, "requests")
			must(second.Add("/confirmed", 7))
			if flushesInTheStall {
				_, err := flush(second, 2*time.Second)
				t.Logf("in the stall, Flush = %v", err)
			}
			recovered := make(chan error, 1)
			time.AfterFunc(2*time.Second, func() { recovered <- branch.SetState(fault.StateOf(branch.Shape)) })
			for range 3 {
				_, err = flush(second, 15*time.Second)
				t.Logf("Flush = %v", err)
				if err == nil {
					break
				}
			}
			must(<-recovered)
			if err != nil {
				return // it has confirmed nothing
			}

			hq, err := fleet.Client()
			must(err)
			var answer *client.Answer
			for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(200 * time.Millisecond) {
				answer, err = hq.Top(t.Context(), client.Question{By: "requests"})
				if err == nil && answer.Status == client.Exact {
					break
				} else if time.Now().After(deadline) {
					t.Fatalf("no exact answer: %+v, %v", answer, err)
				}
			}
			got := map[string]uint64{}
			for _, item := range answer.Items {
				got[item.Key] = uint64(item.Lower)
			}
			if got["/confirmed"] != 7 {
				t.Errorf("Flush succeeded after 7 were added to /confirmed, but the exact answer is %v", got)
			}
		})
	}
}
