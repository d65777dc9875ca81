package sim_test

// The real ledgers of three coordinators run against a model of etcd, on a virtual clock. A seed
// fixes the faults and delays. Every change and answer is recorded, and judged afterwards.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A disk holds the records of etcd or of a folder. They are replaced, never changed.
type disk struct {
	mu      sync.Mutex
	records fleetstate.Records
}

func (d *disk) Read(_ context.Context, prefixes ...string) (fleetstate.Records, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return fleetstate.Under(d.records, prefixes...), nil
}

func (d *disk) Commit(_ context.Context, txn fleetstate.Txn) (applied bool, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.records, applied = txn.Apply(d.records)
	return applied, nil
}

func (*disk) Close() error { return nil }

func (d *disk) swap(choose func(now fleetstate.Records) fleetstate.Records) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.records = choose(d.records)
}

// A path is one process's way to a disk. Calls are delayed each way, and a write that fails may land then or much later.
type path struct {
	*headquarters
	to          *disk
	cut, killed atomic.Bool
}

var errCut = errors.New("the call is lost")

func (p *path) travel() error {
	time.Sleep(p.upTo([]time.Duration{5, 5, 5, 5, 5, 5, 50, 400}[p.draw(8)] * time.Millisecond))
	if p.cut.Load() || p.killed.Load() || !p.calm.Load() && p.draw(100) == 0 {
		return errCut
	}
	return nil
}

func (p *path) Read(ctx context.Context, prefixes ...string) (fleetstate.Records, error) {
	there := p.travel()
	found, _ := p.to.Read(ctx, prefixes...)
	if err := errors.Join(there, p.travel()); err != nil {
		return nil, err
	}
	return found, nil
}

func (p *path) Commit(ctx context.Context, txn fleetstate.Txn) (bool, error) {
	sent := !p.killed.Load()
	if err := p.travel(); err != nil {
		if sent && p.to == &p.etcd && p.draw(2) == 0 {
			p.running.Go(func() {
				time.Sleep(p.upTo(5 * time.Second))
				_, _ = p.to.Commit(ctx, txn)
			})
		}
		return false, err
	}
	applied, _ := p.to.Commit(ctx, txn)
	err := p.travel()
	return applied && err == nil, err
}

func (*path) Close() error { return nil }

// A fact is "+NAME" for a branch on the roster, "!SERIAL" for a revocation, or "#PRODUCER" for a batch in the mark of b.
type fact struct {
	text            string
	sent, confirmed time.Time
}

type exactAnswer struct {
	arrived, left time.Time
	has           map[string]bool
}

type headquarters struct {
	etcd    disk
	running sync.WaitGroup
	calm    atomic.Bool
	numbers atomic.Uint64

	mu     sync.Mutex
	random *rand.Rand
	// stamp is that of a branch that every coordinator reaches.
	stamp   []byte
	facts   []fact
	answers []exactAnswer
	// writeOffs has the recoveries that wrote something off, or may have.
	writeOffs              []fact
	unverified, recoveries int
}

func (h *headquarters) note(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

func (h *headquarters) draw(n int) (drawn int) {
	h.note(func() { drawn = h.random.IntN(n) })
	return drawn
}

func (h *headquarters) upTo(d time.Duration) time.Duration { return time.Duration(1 + h.draw(int(d))) }

func (h *headquarters) rest(ctx context.Context, most time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(h.upTo(most)):
	}
	return ctx.Err() == nil
}

// meetBranch does what a reply does, and reports whether the branch then has the ledger's stamp.
func (h *headquarters) meetBranch(l *roster.Ledger) (stamped bool) {
	h.note(func() {
		if h.stamp == nil || l.Witness(h.stamp, "ca", false, "the branch") {
			if stamp, current := l.Stamp(); current {
				h.stamp, stamped = stamp, true
			}
		}
	})
	return stamped
}

func factsOf(l *roster.Ledger, mark branchmark.Mark) map[string]bool {
	has := map[string]bool{}
	for _, entry := range l.Roster().Entries {
		has["+"+entry.Name] = true
	}
	for _, r := range l.Revocations() {
		has["!"+r.Serial] = true
	}
	for producer := range mark.Progress {
		has["#"+producer] = true
	}
	return has
}

// ask finds b on a new disk that has just what the coordinator's mark demands, and one new batch.
func (h *headquarters) ask(ctx context.Context, l *roster.Ledger) {
	arrived, n := time.Now(), h.numbers.Add(1)
	footing, mark := l.Begin(ctx), l.Mark("b")
	has, tip := factsOf(l, mark), lineage.Tip{Point: lineage.Point{Run: 1 + n, Seq: n}, Stretch: uint32(n)}
	for _, held := range mark.Tips {
		tip = tip.Holding(held.Point).Following(held)
	}
	time.Sleep(h.upTo(300 * time.Millisecond))
	h.meetBranch(l)
	l.RaiseBy("b", "honest", branchmark.Mark{Progress: branchmark.Progress{fmt.Sprint(n): 1}, Tips: []lineage.Tip{tip}})
	doubt, err := footing.Verify(ctx)
	h.note(func() {
		if doubt != nil {
			h.unverified++
		} else if err == nil {
			h.answers = append(h.answers, exactAnswer{arrived, time.Now(), has})
			h.facts = append(h.facts, fact{fmt.Sprint("#", n), arrived, time.Now()})
		}
	})
}

// lie has the machine that was last revoked raise its mark.
func (h *headquarters) lie(l *roster.Ledger) {
	h.note(func() {
		for _, f := range slices.Backward(h.facts) {
			if serial, ok := strings.CutPrefix(f.text, "!"); ok {
				if !l.Revoked(serial) {
					l.RaiseBy("stolen", serial, branchmark.Mark{Progress: branchmark.Progress{serial: 1}})
				}
				return
			}
		}
	})
}

func (h *headquarters) administer(ctx context.Context, l *roster.Ledger) {
	var err error
	f, name := fact{sent: time.Now()}, fmt.Sprintf("n%06d", h.numbers.Add(1))
	switch was := l.Roster(); {
	case l.Outdated() != nil:
		done, err := l.Recover(ctx, nil, false)
		h.note(func() {
			f.confirmed = time.Now()
			if err == nil {
				h.recoveries++
			}
			if len(done.WrittenOff) > 0 {
				h.writeOffs = append(h.writeOffs, f)
			}
		})
		return
	case h.draw(2) == 0:
		f.text = "+" + name
		entries := append(slices.Clip(was.Entries), roster.Entry{Name: name, Kbps: 1})
		slices.SortFunc(entries, func(a, b roster.Entry) int { return strings.Compare(a.Name, b.Name) })
		_, err = l.SetRoster(ctx, &roster.Roster{Entries: entries}, client.RosterEdit{})
	default:
		f.text = "!" + name
		_, err = l.Revoke(ctx, client.Revocation{Serial: name})
	}
	if err == nil && h.meetBranch(l) {
		f.confirmed = time.Now()
		h.note(func() { h.facts = append(h.facts, f) })
	}
}

// coordinate runs one coordinator after another on a folder, until ctx ends.
func (h *headquarters) coordinate(ctx context.Context, kills bool) {
	var folder disk
	var old fleetstate.Records
	for ctx.Err() == nil {
		life, kill := context.WithCancel(ctx)
		toEtcd, toFolder := &path{headquarters: h, to: &h.etcd}, &path{headquarters: h, to: &folder}
		l := roster.NewLedger(toEtcd, slog.New(slog.DiscardHandler))
		l.KeepCopy(toFolder, func(*roster.Roster) {})
		for l.Load(life) != nil && h.rest(life, time.Second) {
		}
		h.running.Go(func() { l.Run(life) })
		for _, act := range []func(){func() { h.ask(life, l) }, func() { h.administer(life, l) }, func() { h.lie(l) }} {
			h.running.Go(func() {
				for h.rest(life, 3*time.Second) {
					act()
				}
			})
		}
		for h.rest(life, 4*time.Second) && (h.calm.Load() || !kills || h.draw(8) > 0) {
			toEtcd.cut.Store(!h.calm.Load() && h.draw(5) == 0)
			toFolder.cut.Store(!h.calm.Load() && h.draw(5) == 0)
		}
		toEtcd.killed.Store(true)
		toFolder.killed.Store(true)
		kill()
		h.shuffle(&folder, &old)
	}
}

// shuffle empties a disk, puts an old copy back, or takes one.
func (h *headquarters) shuffle(d *disk, old *fleetstate.Records) {
	choice := h.draw(4)
	d.swap(func(now fleetstate.Records) fleetstate.Records {
		if choice > 1 {
			*old = now
		}
		return []fleetstate.Records{nil, *old, now, now}[choice]
	})
}

// simulateHeadquarters returns the record of a minute of faults and half a minute of calm.
func simulateHeadquarters(t *testing.T, seed uint64, kills, etcdLosses bool) *headquarters {
	h := &headquarters{random: rand.New(rand.NewPCG(seed, 44))}
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 90*time.Second)
		defer stop()
		defer time.Sleep(time.Minute) // for the reads and writes that nobody waits for
		defer h.running.Wait()
		time.AfterFunc(time.Minute, func() { h.calm.Store(true) })
		for range 3 {
			h.running.Go(func() { h.coordinate(ctx, kills) })
		}
		for old := (fleetstate.Records{}); etcdLosses && h.rest(ctx, 20*time.Second) && !h.calm.Load(); {
			h.shuffle(&h.etcd, &old)
		}
		<-ctx.Done()
		h.note(func() {
			if len(h.answers) == 0 || time.Since(h.answers[len(h.answers)-1].arrived) > 10*time.Second {
				t.Errorf("seed %d: there is no exact answer long after the last fault", seed)
			}
		})
	})
	return h
}

// judge demands that each exact answer has every fact that was confirmed before it arrived, unless that is excused.
func (h *headquarters) judge(t *testing.T, seed uint64, excused func(fact, exactAnswer) bool) {
	for _, a := range h.answers {
		for _, f := range h.facts {
			if f.confirmed.Before(a.arrived) && !a.has[f.text] && !excused(f, a) {
				t.Fatalf("seed %d: the exact answer of %v lacks %s of %v", seed, a.arrived, f.text, f.confirmed)
			}
		}
	}
}

func (h *headquarters) stored(t *testing.T) *roster.Ledger {
	l := roster.NewLedger(&h.etcd, slog.New(slog.DiscardHandler))
	if err := l.Load(t.Context()); err != nil {
		t.Fatal(err)
	}
	return l
}

//test:heavy
func TestHeadquartersNeedsNobodyAndLosesNothingWhileEtcdKeepsItsDisk(t *testing.T) {
	t.Parallel()
	var exact, unverified int
	var mu sync.Mutex
	eachSeed(t, tier.Size[uint64](4, 40), func(t *testing.T, seed uint64) {
		h := simulateHeadquarters(t, seed, true, false)
		h.judge(t, seed, func(fact, exactAnswer) bool { return false })
		if lies := h.stored(t).Mark("stolen").Progress; h.recoveries > 0 || len(lies) > 0 {
			t.Errorf("seed %d: %d recoveries were needed, and etcd has the batches of %v", seed, h.recoveries, slices.Collect(maps.Keys(lies)))
		}
		mu.Lock()
		defer mu.Unlock()
		exact, unverified = exact+len(h.answers), unverified+h.unverified
	})
	t.Logf("%d exact answers and %d unverified", exact, unverified)
	if unverified == 0 {
		t.Error("the faults did nothing")
	}
}

// No stamp covers the marks, so an etcd that goes back may lose those.
//
//test:heavy
func TestHeadquartersLosesOnlyWhatARecoverySaysThatItWritesOff(t *testing.T) {
	t.Parallel()
	var recoveries, writeOffs int
	var mu sync.Mutex
	eachSeed(t, tier.Size[uint64](6, 40), func(t *testing.T, seed uint64) {
		kills := seed%2 == 0
		h := simulateHeadquarters(t, seed, kills, true)
		h.judge(t, seed, func(f fact, a exactAnswer) bool {
			return f.text[0] == '#' || slices.ContainsFunc(h.writeOffs, func(w fact) bool { return w.confirmed.After(f.sent) && w.sent.Before(a.left) })
		})
		left := factsOf(h.stored(t), branchmark.Mark{})
		for _, f := range h.facts {
			if !kills && f.text[0] == '!' && !left[f.text] {
				t.Errorf("seed %d: %s is lost, though its coordinator ran throughout", seed, f.text)
			}
		}
		mu.Lock()
		defer mu.Unlock()
		recoveries, writeOffs = recoveries+h.recoveries, writeOffs+len(h.writeOffs)
	})
	t.Logf("%d recoveries, and %d write-offs", recoveries, writeOffs)
	if recoveries <= writeOffs {
		t.Error("no recovery kept everything")
	}
}

// eachSeed tries the first n seeds in parallel, and returns when all have ended.
func eachSeed(t *testing.T, n uint64, try func(t *testing.T, seed uint64)) {
	t.Run("seed", func(t *testing.T) {
		for seed := range n {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				try(t, seed)
			})
		}
	})
}
