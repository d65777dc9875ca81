//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
)

// A closedShop counts although it is closed, is switched on and off, and is asked about all the while.
type closedShop struct {
	mu sync.Mutex
	// sent has the time before each of its batches, which add 1 each.
	sent []time.Time
	// shown is the time of the newest batch that some answer has counted.
	shown time.Time

	leftOut, counted atomic.Int64
}

// ask holds one answer against all that earlier ones have shown.
func (s *closedShop) ask(t *testing.T, api *client.Client, last time.Duration) {
	s.mu.Lock()
	shown := s.shown
	s.mu.Unlock()
	a, err := api.Top(t.Context(), client.Question{Last: last})
	if err != nil || a.Status != client.Exact {
		return
	}
	var want, got uint64
	for _, snapshot := range a.Snapshots {
		want += snapshot.Seq - *snapshot.SinceSeq
	}
	for _, it := range a.Items {
		got += uint64(*it.Total)
	}
	snapshot, isCounted := a.Snapshots["shut"]
	if got != want || isCounted == (len(a.Closed) == 1) {
		t.Errorf("the total is %d over %+v, without %+v", got, a.Snapshots, a.Closed)
	}
	if !isCounted {
		s.leftOut.Add(1)
		if !shown.Before(*a.Since) {
			t.Errorf("it is left out since %v, though it was known to have counted at %v", a.Since, shown)
		}
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if int(snapshot.Seq) == len(s.sent) && snapshot.Seq > 0 {
		s.shown = s.sent[snapshot.Seq-1]
		s.counted.Add(1)
	}
}

//test:fleet
func TestNoCoordinatorLeavesOutWhatAClosedBranchIsKnownToHaveCounted(t *testing.T) {
	const hour = 12 * time.Second
	r := newRig(t, 2, "open", "shut")
	r.useEtcd()
	// Each coordinator keeps its address, so that the askers find it again.
	start := func(i int) node {
		return r.coordinator(i, func(c *coordinator.Config) { c.Hour, c.HTTP.Addr = hour, r.addrs[i] })
	}
	startBranch := func(name string) node { return r.branch(name, func(c *branch.Config) { c.Hour = hour }) }
	coordinators := []node{start(0), start(1)}
	startBranch("open").send("p", 1, "/a", 1)
	coordinators[0].awaitRoster("open", "shut")
	coordinators[0].closeBranch("shut", time.Now().Add(-time.Hour), time.Time{})

	var shop closedShop
	var askers sync.WaitGroup
	var done atomic.Bool
	defer askers.Wait()
	defer done.Store(true)
	for i := range 4 {
		api := must(client.New(client.Config{Servers: []string{coordinators[i%2].url, coordinators[1-i%2].url}}))(t)
		askers.Go(func() {
			defer api.Close()
			for random := rand.New(rand.NewPCG(1, uint64(i))); !done.Load(); time.Sleep(20 * time.Millisecond) {
				shop.ask(t, api, time.Duration(1+random.IntN(6))*time.Second)
			}
		})
	}
	awaitMore := func(answers *atomic.Int64, what string) {
		t.Helper()
		want := answers.Load() + 5
		r.eventually(func() error {
			if answers.Load() < want {
				return errors.New("too few answers have " + what)
			}
			return nil
		})
	}
	for round := range 3 {
		shut := startBranch("shut")
		shop.mu.Lock()
		shop.sent = append(shop.sent, time.Now())
		shop.mu.Unlock()
		shut.send("p", round+1, "/a", 1)
		awaitMore(&shop.counted, "counted it")
		shut.stop()
		coordinators[round%2].stop()
		r.wipe(fmt.Sprint("coordinator", round%2))
		coordinators[round%2] = start(round % 2)
		awaitMore(&shop.leftOut, "left it out")
	}
}
