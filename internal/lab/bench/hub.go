package bench

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// silence is how long a host may send no bulletin before it is taken to be lost.
	silence = 10 * time.Second
	// notice is how long before new conditions begin the hub tells of them.
	notice = 2 * bulletinEvery
	// clockDrift allows for two hosts' clocks running apart during a run.
	clockDrift = 20 * time.Millisecond
	// hostLost is the Kind of an Outage from a host's last bulletin until it is ready again.
	hostLost = "host-lost"
)

// A hub is where the hosts of a fleet send their bulletins. It holds the record of
// acknowledgements, so that outlives any of them. All of its times are by its own clock.
//
// Hosts call the hub, and never the other way. So it needs no list of their
// addresses, and a host that is silent holds up nothing.
type hub struct {
	setup, token string
	log          io.Writer

	mu    sync.Mutex
	hosts []remoteHost
	// acked[b][n-1] is when branch b acknowledged batch n, in Unix milliseconds, and never too early.
	acked [][]int64
	// troubles are all that hosts have told of, each once.
	troubles []string

	run        int64
	stopping   bool
	conditions Conditions
	change     uint64
	changed    time.Time
	// readings counts the requests for a Reading. The last was for the time since readSince.
	readings  int
	readSince time.Time
}

// A remoteHost is what the hub knows of a host.
type remoteHost struct {
	last bulletin
	// heard is when the last bulletin came, and zero before the first.
	heard time.Time
	// behind is the most that the host's clock can be behind the hub's: the least delay of any bulletin.
	behind time.Duration
	// branches is nil until the host has started its nodes.
	branches []int
	// loaded counts the counters of earlier runs of the host's program, and past has their outages.
	loaded int64
	past   []Outage
	// lost is when a host that has started again was last heard before, until it is ready.
	lost     time.Time
	restarts int

	reading       Reading
	readingNumber int
	// leftOut means that the run began without this host, and stopped that it has been told to stop.
	leftOut, stopped bool
}

func newHub(setup Setup, hosts, branches int, log io.Writer) (*hub, error) {
	token, err := setup.hubToken()
	return &hub{
		setup: setup.summary(hosts), token: token, log: log, run: time.Now().UnixMilli(),
		hosts: make([]remoteHost, hosts), acked: make([][]int64, branches),
	}, err
}

func (h *hub) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+h.token)) != 1 {
		http.Error(w, "its token is not this fleet's: give every host the same --pki", http.StatusForbidden)
		return
	}
	var b bulletin
	if err := gob.NewDecoder(r.Body).Decode(&b); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if b.Setup != h.setup {
		http.Error(w, fmt.Sprintf("it has %s, and host 0 has %s: give every host the same flags", b.Setup, h.setup), http.StatusForbidden)
		return
	}
	_ = gob.NewEncoder(w).Encode(h.take(b, time.Now())) // a host that gets no orders sends again
}

// take notes a bulletin, and returns the host's orders.
func (h *hub) take(b bulletin, now time.Time) orders {
	h.mu.Lock()
	defer h.mu.Unlock()
	host := &h.hosts[b.Host]
	o := orders{
		Run: h.run, Stop: h.stopping || host.leftOut, Conditions: h.conditions, Change: h.change, Age: now.Sub(h.changed),
		ReadingNumber: h.readings, Period: now.Sub(h.readSince),
	}
	host.stopped = o.Stop
	if host.leftOut {
		return o
	}

	delay := now.Sub(b.Now)
	switch {
	case host.heard.IsZero():
		host.behind = delay
	case !b.Started.Equal(host.last.Started):
		host.past, host.loaded = append(host.past, host.inflicted(host.heard)...), host.loaded+host.last.Loaded
		host.lost, host.restarts = cmp.Or(host.lost, host.heard), host.restarts+1
		fmt.Fprintf(h.log, "Host %d has started again, after %.0f s of silence.\n", b.Host, now.Sub(host.heard).Seconds())
	}
	host.last, host.heard, host.behind = b, now, min(host.behind, delay)
	if b.Ready && !host.lost.IsZero() {
		host.past, host.lost = append(host.past, host.absence(host.lost, now)...), time.Time{}
	}
	if b.Reading != nil {
		host.reading, host.readingNumber = *b.Reading, b.ReadingNumber
	}
	if trouble := fmt.Sprintf("host %d: %s", b.Host, b.Trouble); b.Trouble != "" && !slices.Contains(h.troubles, trouble) {
		h.troubles = append(h.troubles, trouble)
		fmt.Fprintln(h.log, "PROBLEM:", trouble)
	}

	for i, a := range b.Branches {
		if i == len(host.branches) {
			host.branches = append(host.branches, a.Branch)
		}
		acked := h.acked[a.Branch]
		// A bulletin that is sent again repeats some.
		for _, t := range a.Times[min(len(acked)-a.After, len(a.Times)):] {
			at := time.Unix(0, t).Add(host.behind + clockDrift).UnixMilli()
			if len(acked) > 0 {
				at = max(at, acked[len(acked)-1])
			}
			acked = append(acked, at)
		}
		h.acked[a.Branch], o.Recorded = acked, append(o.Recorded, len(acked))
	}
	return o
}

// inflicted returns the outages that the host's present run has told of. Any that have not ended are given this end.
func (r *remoteHost) inflicted(end time.Time) []Outage {
	outages := slices.Clone(r.last.Outages)
	for i := range outages {
		o := &outages[i]
		o.From = o.From.Add(r.behind)
		if o.To.IsZero() {
			o.To = end
		} else {
			o.To = o.To.Add(r.behind)
		}
	}
	return outages
}

// absence returns an outage for each of the host's branches.
func (r *remoteHost) absence(from, to time.Time) (outages []Outage) {
	for _, b := range r.branches {
		outages = append(outages, Outage{Branch: b, Kind: hostLost, From: from, To: to})
	}
	return outages
}

// serving reports whether the host is part of the run, loaded and not silent.
func (r *remoteHost) serving() bool {
	return !r.leftOut && r.last.Ready && time.Since(r.heard) < silence
}

// await waits until done is true of every host, or for the patience. It returns how many hosts were not done.
func (h *hub) await(ctx context.Context, patience time.Duration, done func(*remoteHost) bool) int {
	giveUp := time.Now().Add(patience)
	for {
		waiting := 0
		h.mu.Lock()
		for i := range h.hosts {
			if !done(&h.hosts[i]) {
				waiting++
			}
		}
		h.mu.Unlock()
		if waiting == 0 || time.Now().After(giveUp) || !sleepUntil(ctx, time.Now().Add(50*time.Millisecond)) {
			return waiting
		}
	}
}

// muster waits for every host to be ready, but for no longer than the patience once half of them are.
// It leaves the others out of the run for good, and returns their numbers.
func (h *hub) muster(ctx context.Context, patience time.Duration) (leftOut []int) {
	began := time.Now()
	giveUp, nextLine := began.Add(joinPatience), began
	for waiting := 1; waiting > 0 && ctx.Err() == nil && time.Now().Before(giveUp); {
		waiting = h.await(ctx, time.Second, (*remoteHost).serving)
		if soon := time.Now().Add(patience); 2*waiting <= len(h.hosts) && soon.Before(giveUp) {
			giveUp = soon
		}
		if waiting == 0 || time.Now().After(nextLine) {
			unheard := h.await(ctx, 0, func(r *remoteHost) bool { return !r.heard.IsZero() })
			fmt.Fprintf(h.log, "After %.0f s, %d of %d hosts have joined and %d are ready.\n", time.Since(began).Seconds(), len(h.hosts)-unheard, len(h.hosts), len(h.hosts)-waiting)
			nextLine = time.Now().Add(10 * time.Second)
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range h.hosts {
		if r := &h.hosts[i]; !r.serving() {
			r.leftOut, leftOut = true, append(leftOut, i)
		}
	}
	return leftOut
}

// servingBranches returns the branches of the hosts that are serving, rising, and how many counters those have loaded.
func (h *hub) servingBranches() (branches []int, loaded int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range h.hosts {
		if r := &h.hosts[i]; r.serving() {
			branches, loaded = append(branches, r.branches...), loaded+r.loaded+r.last.Loaded
		}
	}
	slices.Sort(branches)
	return branches, loaded
}

// inflict has all hosts mend their faults and start those of c, unless they are the present ones.
// The hosts need time to hear of it, so it names a start a little ahead. A busy host may be later still,
// so it returns only when all have said that they have begun, or have had as long again to say so.
func (h *hub) inflict(c Conditions) {
	h.mu.Lock()
	if c != h.conditions {
		h.conditions, h.change, h.changed = c, h.change+1, time.Now().Add(notice)
	}
	start := h.changed
	h.mu.Unlock()
	time.Sleep(time.Until(start))
	h.await(context.Background(), notice, func(r *remoteHost) bool { return !r.serving() || r.last.Change == h.change })
}

// read returns a reading for each host, which is empty if the host gives none in time.
func (h *hub) read(ctx context.Context, period time.Duration) []Reading {
	h.mu.Lock()
	h.readings, h.readSince = h.readings+1, time.Now().Add(-period)
	h.mu.Unlock()
	h.await(ctx, silence, func(r *remoteHost) bool { return !r.serving() || r.readingNumber == h.readings })

	h.mu.Lock()
	defer h.mu.Unlock()
	readings := make([]Reading, len(h.hosts))
	for i, r := range h.hosts {
		if r.readingNumber == h.readings {
			readings[i] = r.reading
		}
	}
	return readings
}

// A hostsState is what the hub knows of all hosts at one moment, apart from their acknowledgements.
type hostsState struct {
	At       time.Time `json:"at"`
	Outages  []Outage  `json:"outages"`
	Troubles []string  `json:"troubles"`
	// Restarted and Silent are the hosts that have started again, and those that are now lost.
	Restarted []int `json:"restarted"`
	Silent    []int `json:"silent"`
}

func (h *hub) state() hostsState {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := hostsState{At: time.Now(), Troubles: slices.Clone(h.troubles)}
	for i := range h.hosts {
		r := &h.hosts[i]
		if r.leftOut {
			continue
		}
		s.Outages = slices.Concat(s.Outages, r.past, r.inflicted(time.Time{}))
		if !r.serving() {
			s.Outages, s.Silent = append(s.Outages, r.absence(cmp.Or(r.lost, r.heard), time.Time{})...), append(s.Silent, i)
		}
		if r.restarts > 0 {
			s.Restarted = append(s.Restarted, i)
		}
	}
	return s
}

// acknowledgedAfter returns the times of each branch's acknowledgements, but for the first so many.
func (h *hub) acknowledgedAfter(counts []int) [][]int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	times := make([][]int64, len(h.acked))
	for b, acked := range h.acked {
		times[b] = slices.Clone(acked[counts[b]:])
	}
	return times
}

// confirm waits until every branch has acknowledged one more batch. A branch takes
// a batch only if it holds all earlier ones, so that shows that it has lost none.
// A host that is still starting again is waited for too, since its branches are the likeliest to have lost some.
func (h *hub) confirm(ctx context.Context, patience time.Duration) {
	since := time.Now().UnixMilli()
	h.await(ctx, patience, func(r *remoteHost) bool {
		if !r.serving() {
			return r.lost.IsZero()
		}
		return !slices.ContainsFunc(r.branches, func(b int) bool { return len(h.acked[b]) == 0 || h.acked[b][len(h.acked[b])-1] <= since })
	})
}

// stop tells every host to stop, and waits a little for them to hear it.
func (h *hub) stop(ctx context.Context) {
	h.mu.Lock()
	h.stopping = true
	h.mu.Unlock()
	h.await(ctx, 5*bulletinEvery, func(r *remoteHost) bool { return r.stopped || time.Since(r.heard) > silence })
}
