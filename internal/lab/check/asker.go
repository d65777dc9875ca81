package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
)

// familiarViews is how many views the askers keep coming back to.
const familiarViews = 12

// keepAsking begins questions until ctx ends, and gives one up only if questions ends. So do the other askers.
func (r *checkRun) keepAsking(ctx, questions context.Context, rng *rand.Rand) {
	for sleep(ctx, upTo(rng, 200*time.Millisecond)) {
		x := r.draw(rng)
		r.ask(questions, x)
		if x.Failure != "" {
			sleep(ctx, 200*time.Millisecond)
		}
	}
}

// draw makes up a question.
func (r *checkRun) draw(rng *rand.Rand) *Exchange {
	x := &Exchange{Coordinator: rng.IntN(len(r.fleet.Coordinators))}
	q := &x.Question
	if rng.IntN(10) < 6 {
		// The first two views are the plain ones, and the early views are asked most.
		view := min(rng.IntN(familiarViews), rng.IntN(familiarViews))
		q.By = counters[view%2]
		if view >= 2 {
			*q = r.view(r.random("view", view))
		}
		q.Since, q.Until, q.Last, q.Widen = time.Time{}, time.Time{}, 0, false
		if view%3 == 2 {
			q.Since = r.calendar.floor(now(), 20*r.calendar.Hour)
		} else if view == 4 || view == 7 {
			q.Last = time.Duration(view-3) * r.calendar.step()
		}
		q.K = oneOf(rng, 1, 5, 20, 20, 50, 50)
	} else {
		*q = r.view(rng)
		q.K = oneOf(rng, 1, 2, 3, 5, 10, 10, 30, 100, 100, 1+rng.IntN(300), oneOf(rng, 1000, 10000))
		q.Plan, q.Alpha = oneOf(rng, "", "adaptive", "tput"), oneOf(rng, 0, 0, 0.05, 0.5, 0.95)
		q.Cold = rng.IntN(3) == 0
	}
	if q.Plan != "tput" && rng.IntN(3) == 0 {
		q.Also = someCounters(rng)
	}
	if rng.IntN(8) == 0 {
		q.Sources = oneOf(rng, []string{"name"}, []string{"name", "region"})
	}
	q.Explain = rng.IntN(4) > 0
	q.Wait = oneOf(rng, 0, 0, 0, 0, 0, 0, 100*time.Millisecond, oneOf(rng, 3*time.Second, 3*time.Second, 45*time.Second))
	switch rng.IntN(12) {
	case 0, 1:
		q.MaxAge = oneOf(rng, 300*time.Millisecond, 3*time.Second)
	case 2:
		x.Key = r.traffic.someKey(rng)
	case 3:
		x.Sums = true
	}
	if rng.IntN(30) == 0 {
		x.Key, x.Period, x.Points = r.traffic.someKey(rng), client.Hour, oneOf(rng, 1, 3, 6, 1+rng.IntN(keptHours))
		if rng.IntN(3) == 0 {
			x.Period, x.Points = client.Day, 1+rng.IntN(4)
		}
		var prefix string
		x.Sums = rng.IntN(3) == 0
		if x.Sums {
			x.Key, prefix = "", q.Prefix
		}
		x.Question = client.Question{By: q.By, K: q.K, Prefix: prefix, Where: q.Where, Wait: q.Wait}
	}
	if x.Key == "" && !x.Sums && q.Plan != "tput" && (q.Last != 0 || !q.Since.IsZero()) && rng.IntN(3) == 0 {
		q.Compare, q.Widen = oneOf(rng, r.calendar.step(), r.calendar.Hour, 3*r.calendar.Hour, 24*r.calendar.Hour), true
		if rng.IntN(2) == 0 {
			q.ByRise, q.K, q.Sources = true, min(q.K, 1000), nil
		}
	}
	// A coordinator whose clock is wrong may fairly refuse a window, and a refusal is not failed over.
	if len(r.fleet.Coordinators) > 1 && !x.windowed() && rng.IntN(4) == 0 {
		x.Coordinator = anyCoordinator
	}
	r.drawSpace(rng, x)
	return x
}

// view makes up a counter, a prefix, some branches and a window.
func (r *checkRun) view(rng *rand.Rand) client.Question {
	q := client.Question{By: counters[oneOf(rng, rng.IntN(firstCounters), rng.IntN(len(counters)))]}
	if rng.IntN(3) > 0 {
		q.Prefix = oneOf(rng, prefixes...)
	}
	if label := oneOf(rng, "", "name", "region"); label != "" {
		for _, i := range rng.Perm(len(r.sites))[:1+rng.IntN(min(len(r.sites), 10))] {
			value := r.sites[i].Name
			if label == "region" {
				value = r.sites[i].Region
			}
			q.Where = append(q.Where, label+"="+value)
		}
	}
	// Some windows begin before the oldest mark that a branch keeps, and some end in the future.
	c := r.calendar
	ago := oneOf(rng, 0, 1, 2, rng.IntN(10), rng.IntN(60))
	if r.Forgetful {
		ago = min(ago, retainedHours*2/3)
	}
	steps := int(stepHours * c.Hour / c.step())
	switch rng.IntN(16) {
	case 0, 1:
		q.Since = c.hoursAgo(ago)
	case 2, 3:
		q.Since = c.hoursAgo(ago)
		q.Until = q.Since.Add(time.Duration(1+rng.IntN(ago+1)) * c.Hour)
	case 4:
		q.Until = c.hoursAgo(ago)
	case 5:
		q.Since = c.stepsAgo(rng.IntN(steps))
	case 6:
		back := rng.IntN(steps)
		q.Since = c.stepsAgo(back)
		q.Until = q.Since.Add(time.Duration(1+rng.IntN(back+1)) * c.step())
	case 7, 8:
		q.Last = time.Millisecond + upTo(rng, oneOf(rng, c.Hour, c.Hour, stepHours*c.Hour, 10*c.Hour)).Truncate(time.Millisecond)
	case 9:
		q.Since, q.Widen = now().Add(-upTo(rng, 4*c.Hour)), true
		q.Until = oneOf(rng, time.Time{}, q.Since.Add(time.Millisecond+upTo(rng, 2*c.Hour)))
	}
	narrow(rng, &q)
	return q
}

// narrow gives one question in six a filter, one in six a depth, and one in twelve both. One in eight is by path.
func narrow(rng *rand.Rand, q *client.Question) {
	texts := func(from ...string) (some []string) {
		for range oneOf(rng, 0, 0, 1, 1, 2, 3) {
			some = append(some, oneOf(rng, from...))
		}
		return some
	}
	kind := rng.IntN(12)
	if 2 <= kind && kind < 5 {
		q.Prefix = oneOf(rng, q.Prefix, q.Prefix, "", "/own", "/tree/", "/tree/a", "/tree/a/")
		q.Depth = oneOf(rng, 1, 1, 2, 2, 3, 4, 16)
	}
	q.ByPath = rng.IntN(8) == 0
	if q.ByPath {
		q.Prefix = oneOf(rng, q.Prefix, "", "/tree/", "/tree/", "/tree/a", "/tree/1.mp4?")
	}
	if kind < 3 {
		// Filters look at the whole key, so some texts start within the prefix.
		across := q.Prefix + "1"
		q.Contains = texts(across, "1", "/", "e", "/a/", "own", "d/1", "é", "%00&", "A")
		q.Exclude = texts(across, "/1", "/2", "/huge/", "/wide/", "1", "0/", "/b", " ", "\u0301")
		q.Suffix = texts(across, "1", "12", "0", "/", ".js", ".mp4", "é", "a")
	}
}

// ask puts a question and records it. It returns the exchange's index, or -1 if
// ctx cut it short.
func (r *checkRun) ask(ctx context.Context, x *Exchange) int {
	limited, cancel := withPatience(ctx, x.Question.Wait)
	defer cancel()
	var err error
	var answerer atomic.Int64
	answerer.Store(int64(x.Coordinator))
	limited = context.WithValue(limited, answererKey{}, &answerer)
	r.fitCounters(x)
	x.Sent = now()
	switch c, q := r.clientFor(x), x.Question; {
	case x.Standing != "":
		err = r.readStanding(limited, x)
	case x.Points > 0:
		x.History, err = c.History(limited, client.HistoryQuestion{Of: q.Of, Key: x.Key, Prefix: q.Prefix, Period: x.Period, Points: x.Points, Where: q.Where, Wait: q.Wait})
	case x.Sums:
		x.Traffic, err = c.Traffic(limited, client.TrafficQuestion{Question: q})
		if err == nil {
			x.Item = asItem(x.Traffic)
		}
	case x.Key != "":
		x.Item, err = c.Item(limited, x.Key, q)
	default:
		x.Answer, err = c.Top(limited, q)
	}
	x.Received = now()
	if err != nil {
		x.Answer, x.Item, x.History, x.Failure, x.Refused = nil, nil, nil, err.Error(), errors.Is(err, errRefused)
		x.Attempts = attemptsOf(limited)
		if ctx.Err() != nil {
			return -1
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.answers++
	}
	if by := int(answerer.Load()); err == nil && x.Coordinator != anyCoordinator && by != x.Coordinator {
		x.Coordinator, x.Via = by, new(x.Coordinator)
	}
	r.record.Exchanges = append(r.record.Exchanges, x)
	return len(r.record.Exchanges) - 1
}

// unforgiving makes a failure of a coordinator's "not ready", which the client
// would otherwise hide by asking again. "Busy" may still be asked again.
type unforgiving struct{ http.RoundTripper }

func (u unforgiving) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := u.RoundTripper.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusServiceUnavailable {
		defer response.Body.Close()
		problem, _ := io.ReadAll(response.Body) // whatever came of it is only quoted
		return nil, fmt.Errorf("%s: %s", response.Status, problem)
	}
	return response, launch.FinalFailure(request, err)
}

// region is a branch's region in one of the two rosters between which a run
// switches. The second, with shift 1, gives each branch its neighbour's.
func region(branch, branches, shift int) string {
	return fmt.Sprintf("r%02d", (branch+shift)%branches%launch.Regions)
}

// selected lists the branches that a question is about, sorted.
func selected(names, where []string, shift int) (chosen []string) {
	for i, name := range names {
		// No question names two different labels.
		if len(where) == 0 || slices.Contains(where, "name="+name) || slices.Contains(where, "region="+region(i, len(names), shift)) {
			chosen = append(chosen, name)
		}
	}
	slices.Sort(chosen)
	return chosen
}

// trialLink is fast and loses nothing, so that a wait on it is made of round trips.
var trialLink = netmodel.Shape{Kbps: 100_000, RTT: 800 * time.Millisecond}

// trialAskings is how often a question is timed before its wait is believed. An asking during which the emulator sent a packet
// over trialLateness late was not made on trialLink, and is made again, up to mostAskings in all. Lateness only adds, so a round that is always hidden is still found.
const trialAskings, mostAskings, trialLateness = 4, 16, 50 * time.Millisecond

// timeRounds times questions on long links, where no coordinator can hide a round.
func (r *checkRun) timeRounds(ctx context.Context) {
	for _, s := range r.sites {
		s.Link.Set(trialLink)
	}
	// Treetop keeps to its share of the roster's rate, however fast a link has become.
	r.putRoster(ctx, 0, 0, func(int) int { return trialLink.Kbps })
	// A coordinator queues questions by what they have lately cost, which was on the old links.
	// No clock can tell that queue from a hidden round, so the trials get new processes. All are down
	// at once, since one that stayed up would answer for the others, or mirror its prices to them.
	r.restartTogether(ctx, r.coordinators)
	if !r.awaitExact(ctx, 0, func() *Exchange { return topTen(client.Question{Where: r.honest(), Wait: patience / 2}) }) {
		return
	}
	var questions []client.Question
	for i, q := range []client.Question{
		{}, // familiar
		{Prefix: "/own/", Cold: true},
		{Prefix: "/own/", Plan: "tput"},
		{Prefix: "/tied/", Cold: true},
		{Prefix: "/rising/", Cold: true, Alpha: 0.95},
		{Prefix: "/odd/é", Plan: "tput"},
		{Prefix: "/tree/", Depth: 2, Exclude: []string{".js"}, Also: counters[:firstCounters]},
		{Contains: []string{"7"}, Also: counters[:firstCounters]},
	} {
		q.By, q.K, q.Where, q.Wait, q.Explain = counters[(i+1)%2], 5, r.honest(), patience/2, true
		questions = append(questions, q)
	}
	trials := runTrials(questions, func(x *Exchange) int {
		before := r.fleet.Emulator.Lateness()
		index := r.ask(ctx, x)
		late := r.fleet.Emulator.Lateness().Since(before)
		x.LinksLate = late.Missed > 0 || late.Quantile(1) > trialLateness
		return index
	})
	r.write(func(record *Record) { record.Trials = trials })
}

func (r *checkRun) restartTogether(ctx context.Context, servers []*server) {
	if len(servers) > 0 {
		servers[0].restart(ctx, kill, func() { r.restartTogether(ctx, servers[1:]) })
	}
}

// runTrials asks all the questions at once, and each again until its wait fits its rounds.
func runTrials(questions []client.Question, ask func(*Exchange) int) []*Trial {
	trials := make([]*Trial, len(questions))
	var together sync.WaitGroup
	for i, q := range questions {
		together.Go(func() {
			trial := &Trial{RoundTrip: trialLink.RTT}
			for counted := 0; counted < trialAskings && len(trial.Exchanges) < mostAskings; {
				x := &Exchange{Question: q}
				index := ask(x)
				if index < 0 {
					return
				}
				trial.Exchanges = append(trial.Exchanges, index)
				if trial.excess(x) <= 0 {
					break
				} else if !x.LinksLate {
					counted++
				}
			}
			trials[i] = trial
		})
	}
	together.Wait()
	return slices.DeleteFunc(trials, func(t *Trial) bool { return t == nil })
}
