//go:build e2e

package shipping

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

var (
	seed      = flag.Uint64("seed", 1, "chooses the keys, questions and faults")
	faultsFor = flag.Duration("faults-for", 18*time.Second, "how long the faults go on")
	binary    = flag.String("binary", "", "the treetop `program` (default: one built from this checkout)")
	keepIn    = flag.String("dir", "", "a new `folder` in which to keep the record, logs and disks (default: a temporary one)")
)

const (
	everyKey = "k=1000"
	// Each log gets about 3,000 lines a second.
	linesPerWrite, writeEvery = 60, 20 * time.Millisecond
	// backlog is how far back a log's lines go when its shipper first starts.
	backlog = 6 * hour
)

func TestEveryLineCountsOnceThroughFaults(t *testing.T) {
	if *binary == "" {
		*binary = launchtest.Binary(t)
	}
	dir := *keepIn
	if dir == "" {
		dir = launchtest.Folder(t, "")
	}
	f := newFleet(t, *binary, dir, []*site{
		{name: "spooled", files: []string{"nginx.spool"}},
		{name: "followed", files: []string{"access.log"}},
		{name: "restored", files: []string{"nginx.spool"}, restored: true},
		{name: "both", files: []string{"nginx.spool", "access.log"}, restored: true},
		{name: "careless", files: []string{"access.log"}, careless: true},
		{name: "spilling", files: []string{"nginx.spool"}, restored: true, spills: true},
	})
	began := time.Now()
	f.startAll()
	if !t.Failed() {
		f.shake(began)
	}

	f.check(f.record.save(f.path("record.jsonl")))
	j := judgeRecord(f.record.events)
	for _, what := range slices.Sorted(maps.Keys(j.counts)) {
		t.Logf("%8d %s", j.counts[what], what)
	}
	for _, breach := range j.breaches[:min(len(j.breaches), 20)] {
		t.Error(breach)
	}
	t.Logf("%d breaches with -seed %d -faults-for %v", len(j.breaches), *seed, *faultsFor)
}

func (f *fleet) startAll() {
	f.start(f.coordinator)
	var sites sync.WaitGroup
	defer sites.Wait()
	for _, s := range f.sites {
		sites.Go(func() {
			f.start(s.branch)
			f.awaitReady(s.branch)
			f.awaitReady(f.coordinator)
			for _, l := range s.logs {
				for at := time.Now().Add(-backlog); time.Since(at) > 0; at = at.Add(time.Second) {
					f.write(l, linesPerWrite, at)
				}
				f.start(l.shipper)
			}
			f.awaitEveryLine(s)
			if s.restored {
				f.backUp(s)
			}
		})
	}
}

// shake runs the load and the faults, and then demands that the fleet recovers.
func (f *fleet) shake(began time.Time) {
	load, endLoad := context.WithCancel(f.t.Context())
	faults, endFaults := context.WithTimeout(load, *faultsFor)
	defer endFaults()
	var loading, troubling, recovering sync.WaitGroup
	for _, l := range f.logs {
		loading.Go(func() {
			for tick := time.Tick(writeEvery); load.Err() == nil; <-tick {
				f.write(l, linesPerWrite, time.Now())
			}
		})
		troubling.Go(func() { f.troubleShipper(faults, l) })
	}
	for _, s := range f.sites {
		loading.Go(func() { f.keepAsking(load, "&where=name="+s.name, began) })
		troubling.Go(func() { f.troubleBranch(faults, s) })
	}
	loading.Go(func() { f.keepAsking(load, "", began) })
	troubling.Go(func() { f.troubleCoordinator(faults) })
	troubling.Wait()
	time.Sleep(time.Second) // so that lines follow the last fault
	endLoad()
	loading.Wait()
	for _, s := range f.sites {
		recovering.Go(func() { f.awaitRecovery(s, began) })
	}
	recovering.Wait()
	f.awaitExact(everyKey, func(*answer) error { return nil })
}

func (f *fleet) keepAsking(ctx context.Context, where string, began time.Time) {
	for rng := random("asker" + where); ctx.Err() == nil; sleep(ctx, upTo(rng, 200*time.Millisecond)) {
		f.ask(pick(rng, everyKey, everyKey, "k=3", "k=20") + where + someWindow(rng, began))
	}
}

func between(since, until time.Time) string {
	return "&since=" + since.UTC().Format(time.RFC3339) + "&until=" + until.UTC().Format(time.RFC3339)
}

func someWindow(rng *rand.Rand, began time.Time) string {
	switch rng.IntN(6) {
	case 0:
		return "&last=" + pick(rng, step, 3*step, hour, 3*hour).String()
	case 1:
		since := time.Now().Add(-upTo(rng, pick(rng, 4*step, 2*hour-4*step))).Truncate(step)
		return between(since, since.Add(pick(rng, step, 2*step, 6*step)))
	case 2:
		since := time.Now().Add(-upTo(rng, min(time.Since(began)+backlog, 40*hour))).Truncate(hour)
		return between(since, since.Add(pick(rng, hour, 2*hour, 3*hour)))
	}
	return ""
}

func (f *fleet) awaitExact(query string, right func(*answer) error) {
	f.eventually("an exact answer to "+query, func() error {
		switch e := f.ask(query); {
		case e.Answer == nil:
			return fmt.Errorf("event %d: %s", e.Number, e.Error)
		case e.Answer.Status != "exact":
			return fmt.Errorf("event %d lacks %+v", e.Number, e.Answer.Missing)
		default:
			return right(e.Answer)
		}
	})
}

func (s *site) hasEveryLine(a *answer) error {
	for _, l := range s.logs {
		if lines, _ := a.sum(l.name); lines != l.written() {
			return fmt.Errorf("it has %d of the %d lines of %s", lines, l.written(), l.name)
		}
	}
	return nil
}

func (f *fleet) awaitEveryLine(s *site) { f.awaitExact(everyKey+"&where=name="+s.name, s.hasEveryLine) }

// awaitRecovery demands exact answers. Only the careless site gets a person's help.
func (f *fleet) awaitRecovery(s *site, began time.Time) {
	query := everyKey + "&where=name=" + s.name
	if s.careless {
		var e event
		f.eventually("the lines that are left at "+s.name, func() error {
			e = f.ask(query)
			if e.Answer == nil || !e.Answer.counts(s.name) && !e.Answer.hasGap(s.name) {
				return fmt.Errorf("event %d does not reach it", e.Number)
			}
			return s.hasEveryLine(e.Answer)
		})
		if e.Answer != nil && e.Answer.hasGap(s.name) {
			f.record.add(event{Kind: "accept", Began: time.Now(), Branch: s.name})
			f.run("accept-loss", "--server", f.coordinator.url, "--reason", "a log was deleted", s.name)
		}
	}
	f.awaitEveryLine(s)
	if s.careless || s.restored {
		return // windows that touch a gap or a replay stay incomplete
	}
	for since := began.Add(-backlog).Truncate(hour); time.Since(since) > 0 && !f.t.Failed(); since = since.Add(hour) {
		if time.Since(since) < 40*hour {
			f.awaitExact(query+between(since, since.Add(2*hour)), func(*answer) error { return nil })
		}
	}
}
