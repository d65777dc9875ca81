package check

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
)

// The ordinary askers each wait for one answer at a time, so their questions
// seldom meet. Only a crowd or a dashboard makes questions share rounds and messages, or be refused.
const (
	// A small crowd asks a few views at one moment. A flood has more questions than a branch has pins.
	largestCrowd, flood = 40, 400
	// refusalTime is how soon a coordinator must say that it is too busy.
	refusalTime = time.Second
)

// keepCrowding sends crowds, without waiting for their answers.
func (r *checkRun) keepCrowding(ctx, questions context.Context, rng *rand.Rand) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for n := 1; sleep(ctx, upTo(rng, 2*time.Second)); n++ {
		size, views := 2+rng.IntN(largestCrowd), 1+rng.IntN(5)
		if n%20 == 0 {
			size, views = flood, flood
		}
		drawn := make([]*Exchange, views)
		for i := range drawn {
			drawn[i] = r.draw(rng)
			if size == flood || rng.IntN(2) == 0 {
				drawn[i] = r.seldom(rng)
			}
		}
		coordinator := rng.IntN(len(r.fleet.Coordinators))
		for i := range size {
			x := *drawn[i%views]
			x.Coordinator, x.Question.Explain, x.InCrowd = coordinator, true, true
			x.Question.K = oneOf(rng, x.Question.K, 1+rng.IntN(x.Question.K))
			delay := oneOf(rng, 0, upTo(rng, 300*time.Millisecond))
			asking.Go(func() {
				if sleep(ctx, delay) {
					r.ask(questions, &x)
				}
			})
		}
	}
}

// panels is how many questions a dashboard asks at one instant.
const panels = 12

// keepRefreshing asks a dashboard's questions again and again. Most are about the last few steps, with other counters.
func (r *checkRun) keepRefreshing(ctx, questions context.Context, rng *rand.Rand) {
	for sleep(ctx, upTo(rng, 4*time.Second)) {
		var asking sync.WaitGroup
		coordinator := rng.IntN(len(r.fleet.Coordinators))
		for i := range panels {
			panel := r.random("panel", i)
			q := client.Question{
				By: oneOf(panel, counters[:]...), K: oneOf(panel, 5, 20), Prefix: oneOf(panel, "", "/shared/", "/own/", "/rising/"),
				Last: oneOf(panel, 0, r.calendar.step(), r.calendar.Hour, 3*r.calendar.Hour), Also: oneOf(panel, nil, someCounters(panel)), Explain: true,
			}
			narrow(panel, &q)
			asking.Go(func() { r.ask(questions, &Exchange{Coordinator: coordinator, Question: q, InCrowd: true}) })
		}
		asking.Wait()
	}
}

// seldom draws from more views than a coordinator keeps whole. So one that comes up again has lost some of its reports, or all.
func (r *checkRun) seldom(rng *rand.Rand) *Exchange {
	view := r.random("seldom", rng.IntN(flood))
	x := &Exchange{Question: r.view(view)}
	x.Question.K, x.Question.Wait = oneOf(view, 10, 100, 100, 1000), oneOf(rng, 0, 0, 3*time.Second)
	return x
}

// errRefused stands for a 429 with a Retry-After.
var errRefused = errors.New("refused as too busy")

// impatient reports a coordinator's "busy", which the client would hide by asking again.
type impatient struct{ http.RoundTripper }

func (i impatient) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := i.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusTooManyRequests {
		return response, err
	}
	defer response.Body.Close()
	if response.Header.Get("Retry-After") == "" {
		return nil, errors.New("a 429 without Retry-After")
	}
	return nil, errRefused
}

func (r *checkRun) clientFor(x *Exchange) *client.Client {
	if x.InCrowd {
		return r.crowdClients[x.Coordinator]
	}
	return r.clients[x.Coordinator]
}
