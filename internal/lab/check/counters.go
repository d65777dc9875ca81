package check

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// The places of the counters. A fleet starts with the first two, and the rest are added while it runs.
const (
	requests = iota
	bytesSaved
	misses
	bytesMissed
	// evictions is not one of the defaults, and only the evictor names it.
	evictions

	firstCounters = misses
)

var counters = [...]string{"requests", "bytes_saved", "misses", "bytes_missed", "evictions"}

type values [len(counters)]uint64

// These producers name other counters than the rest.
const (
	evictor = 1
	// At some branches the patchy producer leaves out the misses for stretches, as a log without a cache status does.
	patchy = 2
)

func takesPatchy(branch int) bool { return branch%4 == 3 }

// names lists the counters that a batch names.
func (t *traffic) names(branch, producer int, number uint64) []int {
	from := t.added[branch][producer]
	switch {
	case from == 0 || number < from || producer == patchy && takesPatchy(branch) && number/20%3 == 0:
		return []int{requests, bytesSaved}
	case producer == evictor:
		return []int{requests, bytesSaved, misses, bytesMissed, evictions}
	}
	return []int{requests, bytesSaved, misses, bytesMissed}
}

// withAddedCounters fills in those of the added counters that a batch names. They rank the keys in other orders than the first two.
func withAddedCounters(batch []update, names []int) []update {
	for i := range batch {
		u := &batch[i]
		missed := u.values[requests] * uint64((u.key+i)%4) / 3
		added := values{misses: missed, bytesMissed: missed * uint64(1+u.key%97), evictions: uint64(u.key % 3)}
		for _, c := range names[firstCounters:] {
			u.values[c] = added[c]
		}
	}
	return batch
}

// counterFlag adds to a node's list of counters.
func counterFlag(names []string) string { return "--counters=" + strings.Join(names, ",") }

func (s *site) counterArgs() []string {
	if !s.added {
		return nil
	}
	return []string{counterFlag(counters[firstCounters:])}
}

// addCounters restarts every node but the rogue with more counters, in random order, while the other faults go on.
func (r *checkRun) addCounters(ctx context.Context, rng *rand.Rand) {
	sleep(ctx, 5*time.Second)
	for _, i := range rng.Perm(len(r.sites) + len(r.coordinators)) {
		if i >= len(r.sites) {
			r.coordinators[i-len(r.sites)].addCounters(ctx)
		} else if r.sites[i] != r.rogue {
			r.sites[i].addCounters(ctx, rng)
		}
		sleep(ctx, upTo(rng, time.Second))
	}
}

func (s *site) addCounters(ctx context.Context, rng *rand.Rand) {
	s.busy.Lock()
	defer s.busy.Unlock()
	if s.life == nil {
		return
	}
	s.inflict(ctx, node{branchPart, s.Index}, kill, 0, func() { s.kill(ctx) }, func() {
		// The batch after the last that was acknowledged may have been sent, and so its content is fixed.
		for p := range named {
			s.traffic.added[s.Index][p] = s.acked[p].Load() + 2 + rng.Uint64N(10)
		}
		s.added = true
		s.start(ctx, s.ownDisk())
	})
}

func (s *server) addCounters(ctx context.Context) {
	s.coordinatorsBusy.Lock()
	defer s.coordinatorsBusy.Unlock()
	s.inflict(ctx, s.node, kill, 0, func() { s.die(ctx) }, func() {
		s.added.Store(true)
		s.start(ctx, kill)
	})
}

// someCounters picks counters to have beside each row: often those of a ratio.
func someCounters(rng *rand.Rand) (also []string) {
	drawn := rng.Perm(len(counters))[:1+rng.IntN(len(counters))]
	for _, c := range oneOf(rng, drawn, []int{requests, misses}, []int{bytesSaved, bytesMissed}) {
		also = append(also, counters[c])
	}
	return also
}

// fitCounters replaces the counters of a question that its coordinator may not have yet.
func (r *checkRun) fitCounters(x *Exchange) {
	x.Added = !r.draws(addCounters) || !slices.ContainsFunc(r.coordinators, func(s *server) bool {
		return (x.Coordinator == s.index || x.Coordinator == anyCoordinator) && !s.added.Load()
	})
	if x.Added {
		return
	}
	q := &x.Question
	early := func(name string) string { return counters[slices.Index(counters[:], name)%firstCounters] }
	q.By, q.Also = early(q.By), slices.Clone(q.Also)
	for i, name := range q.Also {
		q.Also[i] = early(name)
	}
}
