package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"time"
)

// A question may rightly take minutes, so no timeout can tell a hung server
// from a working one. Instead, while a question waits, the client asks its
// server every probeEvery whether it is ready. If it does not say so within
// probeTimeout, the question goes to the next server too, and the first answer
// wins: a false alarm costs some work, but never the progress already made.
const (
	probeEvery   = time.Second
	probeTimeout = time.Second
	// A standby takes over within 0.7 s, so a client that has another server is quicker. It probes every
	// quickEvery, and allows quickTimeout and twice what its last probe took, up to probeTimeout.
	quickEvery, quickTimeout = 200 * time.Millisecond, 350 * time.Millisecond
	// stopPatience outlasts the time for which a server that is told to stop goes on with its questions.
	stopPatience = 11 * time.Second
	// firstPause and longestPause bound the back-off when no server names a Retry-After.
	firstPause   = 200 * time.Millisecond
	longestPause = 2 * time.Second
	// A question waits out a busy server for busyPatience, or half of its patience, before it tries the next. All servers
	// share the same links, so the next would only take capacity from the questions that the first has admitted.
	busyPatience = 10 * time.Second
	// returnEvery is how often a client that has left its first server looks whether it can go back.
	returnEvery = 10 * time.Second
	// A reply comes within overdue, beyond its question's wait: 70 s for the rounds, 40 s for a history's turns, and a
	// minute for the memory to write it. Probes take other connections, so only this shows that the request itself is lost.
	overdue = 3 * time.Minute
)

var errSilent = errors.New("no sign of life")

// A resource is what a client asks each server for.
type resource struct {
	path  string
	query url.Values
}

func (r resource) String() string {
	if len(r.query) == 0 {
		return r.path
	}
	return r.path + "?" + r.query.Encode()
}

// due is how long the reply may take.
func (r resource) due() time.Duration {
	wait, _ := time.ParseDuration(r.query.Get("wait"))
	return overdue + wait
}

// get fetches and decodes one resource from whichever server can give it.
func get[T any](ctx context.Context, c *Client, path string, query url.Values) (*T, error) {
	result, _, err := getFrom[T](ctx, c, path, query)
	return result, err
}

// getFrom is get that also returns the index of the server that gave it.
func getFrom[T any](ctx context.Context, c *Client, path string, query url.Values) (*T, int32, error) {
	first := c.preferred.Load() // a look back is for later questions
	c.lookBack(ctx)
	var giveUp time.Time
	start := time.Now()
	for backoff := firstPause; ; backoff, first = min(2*backoff, longestPause), c.preferred.Load() {
		began := time.Now()
		// A busy server is waited out only if its pause ends within the patience. Otherwise the next is the only hope.
		stay := func(busy *Problem) bool {
			return began.Sub(start) < min(busyPatience, c.patience/2) && max(busy.RetryAfter, backoff) < c.patience-time.Since(start)
		}
		body, server, failures := c.tryEach(ctx, resource{path, query}, first, stay)
		if failures == nil {
			result := new(T)
			if err := unmarshal(body, result); err != nil {
				return nil, 0, fmt.Errorf("the reply is not from a Treetop coordinator: %w", err)
			}
			return result, server, nil
		}
		if giveUp.IsZero() {
			giveUp = time.Now().Add(c.patience)
		}
		pause, hopeful := retryAfter(failures, backoff)
		if !hopeful && len(failures) > 1 && time.Since(began) > probeEvery && !errors.Is(errors.Join(failures...), errSilent) {
			// The servers failed at different times, as in a rolling restart, so the first may be back.
			pause, hopeful = backoff, true
		}
		// A restart takes seconds. A longer patience is for servers that are there.
		if !hopeful && slices.ContainsFunc(failures, isDown) && c.patience-time.Until(giveUp)+backoff <= DefaultPatience {
			pause, hopeful = backoff, true
		}
		if !hopeful || pause > time.Until(giveUp) {
			return nil, 0, errors.Join(failures...)
		}
		select {
		case <-time.After(pause + rand.N(pause/4)):
		case <-ctx.Done():
			return nil, 0, errors.Join(append(failures, ctx.Err())...)
		}
	}
}

// lookBack has later questions go to the first server that is well. Coordinators that cannot
// reach each other divide the links, so questions are fastest if all clients use the same one.
// No question waits for this.
func (c *Client) lookBack(ctx context.Context) {
	current, last, now := c.preferred.Load(), c.lookedBack.Load(), time.Now()
	if current == 0 {
		c.lookedBack.Store(&now)
		return
	}
	if last != nil && now.Sub(*last) < returnEvery || !c.lookedBack.CompareAndSwap(last, &now) {
		return
	}
	go func() {
		for server := range current {
			if c.isWell(context.WithoutCancel(ctx), c.servers[server]) {
				c.preferred.CompareAndSwap(current, server)
				return
			}
		}
	}()
}

// isWell reports whether a server says promptly that it is ready, and has no trouble to tell of.
func (c *Client) isWell(ctx context.Context, server string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeEvery+probeTimeout)
	defer cancel()
	body, err := c.send(ctx, http.MethodGet, server+"/readyz", "", nil)
	var reply struct{ Status string }
	return err == nil && json.Unmarshal(body, &reply) == nil && reply.Status == "ready"
}

// The flaws of an answer are those that another coordinator's may not have.
type flaws struct {
	unreached, of int
	unverified    bool
}

// A verdict is an answer that can tell its flaws.
type verdict interface{ flaws() flaws }

func flawsOf(missing []Missing, branches int, unverified *Unverified) flaws {
	f := flaws{of: branches, unverified: unverified != nil}
	for _, m := range missing {
		if m.Reason == Unreachable || m.Reason == Late {
			f.unreached++
		}
	}
	return f
}

func (a Answer) flaws() flaws { return flawsOf(a.Missing, a.Branches, a.Unverified) }

func (a ItemAnswer) flaws() flaws { return flawsOf(a.Missing, a.Branches(), a.Unverified) }

func (b Branches) flaws() flaws {
	f := flawsOf(nil, len(b.Branches), b.Unverified)
	for _, branch := range b.Branches {
		if branch.State == StateDown {
			f.unreached++
		}
	}
	return f
}

// cutOff means that most branches were unreachable, or late, as they are for the first seconds of a cut.
func (f flaws) cutOff() bool { return 2*f.unreached > f.of }

// fewerThan prefers an answer with most of the branches, and then a verified one.
func (f flaws) fewerThan(other flaws) bool {
	if f.unreached != other.unreached && (f.cutOff() || other.cutOff() || f.unverified == other.unverified) {
		return f.unreached < other.unreached
	}
	return !f.unverified && other.unverified
}

// getBest is get for answers. A coordinator that has lost its side of the network, or the fleet's
// store, answers at once, truthfully and to little use. So if most branches were unreachable, or
// the answer is unverified, the other coordinators are asked too, and the best answer wins.
func getBest[T verdict](ctx context.Context, c *Client, path string, query url.Values) (*T, error) {
	best, first, err := getFrom[T](ctx, c, path, query)
	if err != nil {
		return nil, err
	}
	n := int32(len(c.servers))
	for i := int32(1); i < n; i++ {
		server, fewest := (first+i)%n, (*best).flaws()
		if !fewest.cutOff() && !fewest.unverified {
			break
		}
		// While etcd is down, no coordinator can do better, and each asking would load the links again.
		if !fewest.cutOff() && !c.isWell(ctx, c.servers[server]) {
			continue
		}
		// There is an answer in hand, so a server in doubt is not worth waiting for.
		attempt, cancel := context.WithCancel(ctx)
		body, err := c.fetch(attempt, c.servers[server], resource{path, query}, cancel)
		cancel()
		other := new(T)
		if err != nil || unmarshal(body, other) != nil {
			continue
		}
		if f := (*other).flaws(); f.of > 0 && f.fewerThan(fewest) {
			best = other
			c.preferred.Store(server)
		}
	}
	return best, nil
}

// isDown reports whether a failure is one that a restart of a server, or of its machine, would cause.
func isDown(err error) bool {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p.Status == http.StatusBadGateway
	}
	return isClosed(err) || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
}

// isClosed reports whether a server's machine has refused or ended the connection.
func isClosed(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
}

// retryAfter says when the first server that was busy or not ready is worth asking again.
func retryAfter(failures []error, backoff time.Duration) (pause time.Duration, hopeful bool) {
	for _, err := range failures {
		p, ok := errors.AsType[*Problem](err)
		if !ok || p.Status != http.StatusTooManyRequests && p.Status != http.StatusServiceUnavailable {
			continue
		}
		if after := max(p.RetryAfter, backoff); !hopeful || after < pause {
			pause, hopeful = after, true
		}
	}
	return pause, hopeful
}

// tryEach gives every server one chance, in turn, and returns the first answer
// or else what went wrong. A refusal of the request itself ends it at once.
// No server is tried after one that is busy, if stay says so.
func (c *Client) tryEach(ctx context.Context, target resource, first int32, stay func(busy *Problem) bool) (body []byte, from int32, failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		server int32
		body   []byte
		err    error
	}
	n := int32(len(c.servers))
	outcomes, doubted := make(chan outcome, n), make(chan int32, n)
	var started int32
	ask := func(server int32, after time.Duration) {
		if after > 0 {
			select {
			case <-time.After(after):
			case <-ctx.Done():
			}
		}
		body, err := c.fetch(ctx, c.servers[server], target, func() {
			select {
			case doubted <- server:
			case <-ctx.Done():
			}
		})
		outcomes <- outcome{server, body, err}
	}
	start := func() {
		go ask((first+started)%n, 0)
		started++
	}
	moved, began := false, time.Now()
	moveOnFrom := func(server int32) {
		moved = true
		c.preferred.CompareAndSwap(server, (server+1)%n)
		if started < n && server == (first+started-1)%n {
			start()
		}
	}
	for start(); len(failures) < int(started); {
		select {
		case server := <-doubted:
			moveOnFrom(server)
		case o := <-outcomes:
			p, refused := errors.AsType[*Problem](o.err)
			switch {
			case o.err == nil:
				// A long question must not undo a return to an earlier server.
				if moved {
					c.preferred.Store(o.server)
				}
				return o.body, o.server, nil
			case ctx.Err() != nil:
				return nil, 0, []error{ctx.Err()}
			case refused && !p.Temporary() && !p.Unverified:
				return nil, 0, []error{o.err}
			case refused && p.Status == http.StatusTooManyRequests && len(failures)+1 < int(started) && stay(p) && time.Since(began) < c.patience:
				// The other server may be frozen, so this one is not left until that has had all its time.
				go ask(o.server, max(p.RetryAfter, firstPause))
				continue
			}
			failures = append(failures, fmt.Errorf("%s: %w", c.servers[o.server], o.err))
			if !(refused && p.Status == http.StatusTooManyRequests && stay(p)) {
				moveOnFrom(o.server)
			}
		}
	}
	return nil, 0, failures
}

// probing returns the pause before the next probe of a server, and how long that may take.
func (c *Client) probing(trusted bool) (pause, timeout time.Duration) {
	switch {
	case !trusted:
		// There is no hurry any more, and a server that is merely far away gets its say.
		return probeEvery, c.patience
	case len(c.servers) == 1:
		return probeEvery, probeTimeout
	}
	return quickEvery, min(quickTimeout+2*time.Duration(c.probeTook.Load()), probeTimeout)
}

// fetch asks one server and watches over it meanwhile. It calls doubt, at most
// once, if the server stops saying that it is ready or the reply is overdue, and gives up once the
// server has said nothing at all for the client's patience.
func (c *Client) fetch(ctx context.Context, server string, target resource, doubt func()) ([]byte, error) {
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	go func() {
		heard, due, trusted := time.Now(), time.Now().Add(target.due()), true
		for {
			pause, timeout := c.probing(trusted)
			select {
			case <-time.After(pause):
			case <-ctx.Done():
				return
			}
			sent := time.Now()
			probe, cancel := context.WithTimeout(ctx, timeout)
			_, err := c.send(probe, http.MethodGet, server+"/readyz", "", nil)
			cancel()
			if ctx.Err() != nil {
				return
			}
			if _, spoke := errors.AsType[*Problem](err); spoke || err == nil {
				heard = time.Now()
				c.probeTook.Store(int64(heard.Sub(sent)))
			}
			// A server that is stopping takes no connection, but finishes its questions. One that has died resets them too.
			stopping := isClosed(err) && time.Since(heard) < stopPatience
			if trusted && (err != nil && !stopping || time.Now().After(due)) {
				trusted = false
				doubt()
			}
			if silence := time.Since(heard); silence >= c.patience {
				abandon(fmt.Errorf("%w for %v", errSilent, silence.Round(time.Second)))
			}
		}
	}()
	body, err := c.send(ctx, http.MethodGet, server+target.String(), "", nil)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return body, err
}
