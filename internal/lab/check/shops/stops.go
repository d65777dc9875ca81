package shops

// In a run of Stops, the shops are stopped gently while batches come. Then so is each coordinator, with long questions under way.

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
)

func (r *run) stops() {
	atOnce(r.shops, func(s *shop) {
		rng := r.random("stops " + s.Name)
		defer r.meanwhile(time.Millisecond, func() { s.send("live", s.traffic(time.Time{})) })()
		for range 2 {
			r.sleep(time.Duration(rng.IntN(300)) * time.Millisecond)
			r.stopGently(&Act{Shop: s.Name}, s.Process)
			r.startAgain(s.Process)
		}
	})
	rng := r.random("stops")
	for _, turn := range rng.Perm(len(r.fleet.Coordinators)) {
		r.awaitExact()
		r.stopInMidQuestion((r.active()+turn)%len(r.fleet.Coordinators), oneOf(rng, r.shops...))
	}
	r.awaitExact()
}

func (r *run) awaitExact() {
	for c := range r.fleet.Coordinators {
		r.await("an exact answer", func() error {
			var answer client.Answer
			if err := r.askFor(&answer, c, "/v1/top?by=requests"); err != nil || answer.Status == client.Exact {
				return err
			}
			return fmt.Errorf("it lacks %+v", answer.Missing)
		})
	}
}

// stopInMidQuestion stops a coordinator while the questions of all are waiting for a shop that is paused.
func (r *run) stopInMidQuestion(stopped int, paused *shop) {
	paused.Pause()
	var asking sync.WaitGroup
	for c := range r.fleet.Coordinators {
		tag := fmt.Sprint("stop-", c)
		x := &Reply{Coordinator: c, Target: "/v1/top?by=requests&wait=1m&tag=" + tag}
		ended := make(chan struct{})
		asking.Go(func() { r.put(x); close(ended) })
		r.await("a question to be under way", func() error {
			var underway struct{ Questions []client.Progress }
			if err := r.read(&underway, c, "/v1/questions"); err != nil {
				return err
			} else if slices.ContainsFunc(underway.Questions, func(p client.Progress) bool { return p.Tag == tag }) {
				x.Underway = now()
				return nil
			}
			select {
			case <-ended:
				return nil
			default:
				return fmt.Errorf("coordinator %d does not list it", c)
			}
		})
	}
	// The shop is away for longer than a server gives its last requests, and comes back before it is hung up on.
	asking.Go(func() { r.sleep(13 * time.Second); paused.Resume() })
	r.measure(stopped)
	r.stopGently(&Act{Coordinator: stopped}, r.fleet.Coordinators[stopped].Process)
	asking.Wait()
	r.startAgain(r.fleet.Coordinators[stopped].Process)
}
