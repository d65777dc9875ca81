package fleet

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/uptime"
)

var (
	stories    = flag.Uint64("stories", 40, "how many stories of each kind to tell")
	firstStory = flag.Uint64("story", 0, "the seed of the first")
)

// A story runs one real store and two coordinators' sessions and marks through random events, with no network between them.
// Each batch has a key of its own, so a snapshot shows exactly which batches it has, and in which hours.
type story struct {
	*rand.Rand
	t     *testing.T
	fleet *Fleet
	kind  storyKind
	log   []string
	// events are the few that this story draws from, so that some stories have much of what is rare.
	events []int
	clock  atomic.Int64

	disk      storyDisk
	store     *store.Store
	copies    []storyDisk
	producers []*storyProducer
	batches   []*storyBatch
	sites     [2]*storySite
	names     int
	stretch   uint32
}

type storyKind int

const (
	// ordinary has crashes, cuts, late replies and coordinators with old disks. The branch must always count.
	ordinary storyKind = iota
	// replayed adds old and empty disks, and producers that can replay everything and say which batch is their newest. The branch must recover by itself.
	replayed
	// lossy adds anonymous batches, producers that reuse numbers, and acceptances.
	lossy
)

type storyDisk struct {
	fs       vfs.FS
	accepted branchmark.Mark
	// shown has the batches that a gap has shown this disk to have been acknowledged.
	shown batchSet
}

type storyBatch struct {
	key  string
	hour int64
	// forgiven means that a disk lacked it when a loss was accepted.
	forgiven bool
	// disowned means that its producer has used its number again, which only a mark can show.
	disowned bool
}

type batchSet map[*storyBatch]bool

type storyProducer struct {
	name       string
	sent       []*storyBatch
	writtenOff []uint64
}

// A storySite is a coordinator. seen has the batches of the snapshots that have raised its mark, and shown those that their disks knew of.
type storySite struct {
	session *session
	branch  *branch
	seen    batchSet
	shown   batchSet
	late    []func()
	old     []storyMark
}

type storyMark struct {
	mark  branchmark.Mark
	seen  batchSet
	shown batchSet
}

const storyStart = 20_000 * 24 * 3600

var storySecret = item.Secret{1}

func (s *story) say(format string, args ...any) { s.log = append(s.log, fmt.Sprintf(format, args...)) }

func (s *story) fail(format string, args ...any) {
	s.t.Fatalf("%s\n%s", fmt.Sprintf(format, args...), strings.Join(s.log, "\n"))
}

func (s *story) now() time.Time { return time.Unix(s.clock.Load(), 0) }
func (s *story) hour() int64    { return (s.clock.Load() - storyStart) / 3600 }

func (d storyDisk) copy() storyDisk {
	fs := vfs.NewMem()
	must(vfs.Clone(d.fs, fs, "/b", "/b"))
	return storyDisk{fs, d.accepted, maps.Clone(d.shown)}
}

func (s *story) start() {
	s.store = must(store.Open(store.Options{
		Dir: "/b", Branch: "b", Secret: storySecret, Counters: item.DefaultCounters(), FS: s.disk.fs, Logger: slog.New(slog.DiscardHandler), Now: s.now,
		Uptime: func() uptime.Reading {
			return uptime.Reading{Boot: "b", Elapsed: time.Duration(s.clock.Load()) * time.Second}
		},
	}))
	s.store.HearTime(s.now(), nil)
	for _, c := range s.sites {
		c.session = nil
	}
}

func (s *story) restart(between func()) {
	must(0, s.store.Close())
	between()
	s.start()
}

func (s *story) apply(p *storyProducer, number int, b *storyBatch, isNew bool) (store.Receipt, error) {
	batch := s.store.NewBatch(p.name, uint64(number))
	must(0, batch.Add([]byte(b.key), []uint64{1, 0, 0, 0, 0, 0}))
	switch {
	case s.kind != replayed:
		batch.Numbered(repair.Unstated, isNew)
	case number > len(p.sent):
		batch.Numbered(repair.Newest, isNew)
	default:
		batch.Numbered(repair.Replayed, isNew)
	}
	receipt, err := s.store.Apply(context.Background(), batch)
	s.say("  %q sends %d (%s): %+v, %v", p.name, number, b.key, receipt.Seq, err)
	return receipt, err
}

// send has a producer send a new batch. After a gap it replays, and may stop halfway.
func (s *story) send(p *storyProducer, finish bool) {
	b, number := &storyBatch{key: fmt.Sprint("/", len(s.batches)), hour: s.hour()}, len(p.sent)+1
	if p.name == "" {
		number = 0
	}
	receipt, err := s.apply(p, number, b, false)
	if gap, ok := errors.AsType[*store.SkipError](err); ok {
		for _, earlier := range p.sent[gap.Expected-1:] {
			// A gap that ends where an accepted loss did cannot be told from that loss.
			s.disk.shown[earlier] = s.disk.shown[earlier] || !slices.Contains(p.writtenOff, uint64(number-1))
		}
		for n := int(gap.Expected); n < number; n++ {
			if !finish && s.IntN(3) == 0 {
				return
			}
			must(s.apply(p, n, p.sent[n-1], false))
		}
		receipt, err = s.apply(p, number, b, false)
	}
	must(0, err)
	if !receipt.Duplicate {
		s.batches, p.sent = append(s.batches, b), append(p.sent, b)
	} else {
		p.sent = append(p.sent, b)
	}
}

func (s *story) reopen(c *storySite, from storyMark) {
	s.names++
	c.branch, c.session, c.late, c.seen = s.fleet.branch(fmt.Sprint(s.t.Name(), "/", s.names)), nil, nil, batchSet{}
	c.shown = batchSet{}
	s.learn(c, from)
}

func (s *story) learn(c *storySite, from storyMark) {
	s.fleet.ledger.Raise(c.branch.name, from.mark)
	maps.Copy(c.seen, from.seen)
	maps.Copy(c.shown, from.shown)
}

func (s *story) markOf(c *storySite) storyMark {
	return storyMark{s.fleet.ledger.Mark(c.branch.name), maps.Clone(c.seen), maps.Clone(c.shown)}
}

// owe does what package branch does with a debt.
func (s *story) owe(debt *wire.Debt) {
	if debt.Generation < s.disk.accepted.Generation {
		return
	}
	var tips []lineage.Tip
	for _, t := range debt.Tips {
		tips = append(tips, t.Lineage())
	}
	must(0, s.store.Owe(debt.Progress, tips...))
	s.disk.accepted = s.disk.accepted.Merge(branchmark.Mark{Generation: debt.Generation, Forgiven: debt.Forgiven})
}

// ask pins a snapshot for a coordinator, after telling any debt. The function that it returns delivers the reply.
func (s *story) ask(c *storySite, tells bool) func() (counted bool) {
	if c.session == nil {
		c.session = &session{branch: c.branch, wake: make(chan struct{}, 1)}
		s.stretch++
		c.session.tip.Stretch = s.stretch
	}
	session, known := c.session, s.markOf(c)
	before := session.basis(time.Now(), known.mark)
	debt := session.debt
	if !tells {
		debt = nil
	}
	if debt != nil {
		s.owe(debt)
	}
	snap := s.store.PinFor(s.store.HearTime(s.now(), nil))
	defer snap.Close()
	session.epoch = snap.Epoch()
	reply := &wire.Reply{Snapshot: &wire.Snapshot{Seq: snap.Seq()}, Standing: &wire.Standing{
		Progress: snap.Progress(before.seq), Generation: s.disk.accepted.Generation, Forgiven: s.disk.accepted.Forgiven,
		Behind: snap.Behind(), Tip: wire.NewTip(snap.Tip(before.seq)), Losses: snap.Losses(),
	}}
	reply.Standing.Owed = &wire.Owed{Progress: s.store.Debts()}
	for i, t := range before.tipsToAsk() {
		reply.Standing.Stretch = s.stretch
		if snap.Holds(t.Lineage()) {
			reply.Standing.Held |= 1 << i
		}
	}
	shown := maps.Clone(s.disk.shown)
	maps.DeleteFunc(shown, func(_ *storyBatch, is bool) bool { return !is })
	isDue := func(b *storyBatch) bool {
		return !b.forgiven && (known.seen[b] || (shown[b] || known.shown[b]) && !b.disowned)
	}
	has, wrong := s.read(snap, item.Selection{}), ""
	for i, b := range s.batches {
		if !has[b] && isDue(b) {
			wrong = fmt.Sprintf("it lacks batch %d", i)
		}
	}
	for hour := range s.hour() + 1 {
		window := s.read(snap, item.Selection{Since: storyStart + hour*3600, Until: storyStart + (hour+1)*3600})
		if window == nil && s.kind == ordinary {
			wrong = fmt.Sprintf("it has lost hour %d", hour)
		}
		for _, b := range s.batches {
			if window != nil && isDue(b) && window[b] != (b.hour == hour) {
				wrong = fmt.Sprintf("that hour %d has %s, of hour %d, is %t", hour, b.key, b.hour, window[b])
			}
		}
	}
	return func() bool {
		c.branch.mu.Lock()
		defer c.branch.mu.Unlock()
		if debt != nil {
			session.confirm(debt)
		}
		counted := session.observe(reply, before) == nil
		maps.Copy(c.seen, has)
		maps.Copy(c.shown, shown)
		s.say("  coordinator %d told %t, got seq %d, counted %t", slices.Index(s.sites[:], c), debt != nil, reply.Snapshot.Seq, counted)
		if counted && wrong != "" {
			s.fail("a snapshot was counted, but %s", wrong)
		} else if !counted && s.kind == ordinary {
			s.fail("a healthy branch was not counted")
		}
		return counted
	}
}

// read returns the batches in a selection, or nil if it is refused or tells of a loss, so that no answer on it is exact.
func (s *story) read(snap *store.Snapshot, selection item.Selection) batchSet {
	table, err := snap.Select(selection)
	if err != nil {
		return nil
	}
	defer table.Close()
	if table.Lost().Any() {
		return nil
	}
	has := batchSet{}
	for _, b := range s.batches {
		if value := table.Value(storySecret.ID([]byte(b.key))); value == 1 {
			has[b] = true
		} else if value > 1 && s.kind != lossy {
			s.fail("%s has counted %d times", b.key, value)
		}
	}
	return has
}

func (s *story) settle(c *storySite) (counted bool) {
	for range 3 {
		counted = s.ask(c, true)()
	}
	return counted
}

func (s *story) accept(c *storySite) {
	if s.settle(c) {
		return
	}
	s.say("the loss is accepted")
	mark := s.markOf(c).mark
	s.owe(&wire.Debt{Generation: mark.Generation, Forgiven: mark.Forgiven, Progress: c.session.progress.Lacks(mark.Progress), Tips: wireTips(mark.Tips)})
	s.disk.accepted = s.disk.accepted.Accept(mark.EpochIDs())
	for _, p := range s.producers {
		p.writtenOff = append(p.writtenOff, s.store.Health().Owed[p.name])
	}
	must(0, s.store.AcceptLoss())
	snap := s.store.Pin()
	has := s.read(snap, item.Selection{})
	snap.Close()
	for _, b := range s.batches {
		b.forgiven = b.forgiven || !has[b]
	}
	if !s.ask(c, false)() {
		s.fail("it is not counted after the acceptance")
	}
}

func (s *story) step() {
	i := s.IntN(2)
	c, other, p := s.sites[i], s.sites[1-i], s.producers[s.IntN(len(s.producers))]
	switch n := s.events[s.IntN(len(s.events))]; {
	case n < 28:
		s.send(p, false)
	case n < 48:
		s.ask(c, s.IntN(4) > 0)()
	case n < 52:
		if c.session != nil {
			reply := s.ask(c, false)
			c.late = append(c.late, func() { reply() })
		}
	case n < 56:
		for _, k := range s.Perm(len(c.late)) {
			c.late[k]()
		}
		c.late = nil
	case n < 63:
		s.clock.Add(3600)
		s.store.HearTime(s.now(), nil)
		s.say("it is hour %d", s.hour())
	case n < 69:
		s.say("coordinator %d learns the other's mark", i)
		s.learn(c, s.markOf(other))
	case n < 72:
		c.old = append(c.old, s.markOf(c))
	case n < 75:
		k := s.IntN(len(c.old))
		s.say("coordinator %d starts on its disk %d", i, k)
		s.reopen(c, c.old[k])
	case n < 81:
		s.say("the branch restarts")
		s.restart(func() {})
	case s.kind == ordinary:
	case n < 87:
		s.say("copy %d is made", len(s.copies))
		s.restart(func() { s.copies = append(s.copies, s.disk.copy()) })
	case n < 92:
		k := s.IntN(len(s.copies))
		s.say("the branch goes back to copy %d", k)
		s.restart(func() { s.disk = s.copies[k].copy() })
	case s.kind == replayed:
	case n < 95 && p.name != "":
		next := int(s.store.NextBatch(p.name))
		if next <= len(p.sent) {
			s.say("%q goes back to %d", p.name, next)
			for _, b := range p.sent[next-1:] {
				b.disowned = true
			}
			p.sent = p.sent[: next-1 : next-1]
		}
	default:
		s.accept(c)
	}
}

func TestStories(t *testing.T) {
	t.Parallel()
	fleet := openRig(t).Fleet
	for kind, name := range []string{"ordinary", "replayed", "lossy"} {
		for seed := *firstStory; seed < *firstStory+*stories; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				s := &story{Rand: rand.New(rand.NewPCG(seed, uint64(kind))), t: t, fleet: fleet, kind: storyKind(kind)}
				s.clock.Store(storyStart + 10)
				s.events = append(s.Perm(100)[:8+s.IntN(30)], 0, 30, 60, 85, 90)
				s.disk, s.producers = storyDisk{fs: vfs.NewMem(), shown: batchSet{}}, []*storyProducer{{name: "p"}, {name: "q"}}
				if s.kind != replayed && seed%2 == 0 {
					s.producers = append(s.producers, &storyProducer{})
				}
				for i := range s.sites {
					s.sites[i] = &storySite{old: []storyMark{{}}}
					s.reopen(s.sites[i], storyMark{})
				}
				s.start()
				defer func() { s.store.Close() }()
				s.restart(func() { s.copies = append(s.copies, s.disk.copy()) })
				for range 20 + s.IntN(80) {
					s.step()
				}
				s.say("the faults end")
				for range 2 {
					for _, c := range s.sites {
						if s.kind == lossy {
							s.accept(c)
						}
						s.settle(c)
					}
					for _, p := range s.producers {
						if s.kind != lossy {
							s.send(p, true)
						}
					}
				}
				for _, c := range s.sites {
					if !s.settle(c) {
						s.fail("the branch does not recover: %+v, with the mark %+v", s.store.Health(), s.markOf(c).mark)
					}
				}
			})
		}
	}
}
