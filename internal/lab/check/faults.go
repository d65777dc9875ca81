package check

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
)

// A Kind is a kind of fault.
type Kind string

const (
	// Package fault describes these. Here a slow link's shape is drawn at random, and a flap is recorded as its cuts.
	kill     = Kind(fault.Kill)
	pause    = Kind(fault.Pause)
	hangDisk = Kind(fault.HangDisk)
	cutBoth  = Kind(fault.Cut)
	cutUp    = Kind(fault.CutUp)
	cutDown  = Kind(fault.CutDown)
	flap     = Kind(fault.Flap)
	slow     = Kind(fault.Slow)
	throttle = Kind(fault.Throttle)
	lossy    = Kind(fault.Lossy)
	congest  = Kind(fault.Congest)

	// regional is recorded as the fault of each branch.
	regional Kind = "region" // a third of the branches are killed, cut off, slowed or flap, all in step

	wipe       Kind = "wipe"        // a start on an empty disk
	rollBack   Kind = "roll-back"   // a start on an old copy of the disk
	restore    Kind = "restore"     // a branch starts from a backup
	twin       Kind = "twin"        // a second process has a branch's identity
	wrongClock Kind = "wrong-clock" // a start with a clock that is off
	relabel    Kind = "relabel"     // a new roster moves every branch to another region
	rerate     Kind = "rerate"      // for a while the roster gives the links other rates than they have

	// These stay until the branch is struck by either again. They are recorded for as long as it may take to fall back.
	noUDP    Kind = "no-udp"    // the link drops all UDP, but carries TCP
	smallMTU Kind = "small-mtu" // the link drops long packets without a word

	// blindStart is recorded as a cut and a kill.
	blindStart Kind = "blind-start" // a coordinator restarts while a branch is cut off, and so knows it only from its own disk

	// amnesia is recorded as its wipes and its roll-back. Only a lone coordinator can forget every mark at once.
	amnesia Kind = "amnesia" // a branch and the coordinator lose their disks after an accepted loss, and then the branch's old disk returns

	// blindRestore is recorded as its wipes and its restore. It, too, needs a lone coordinator.
	blindRestore Kind = "blind-restore" // the coordinator loses its disk, and a branch starts from a backup that lacks a producer

	// addCounters is recorded as a kill of each node.
	addCounters Kind = "add-counters" // every node in turn is restarted with more counters; a run without it has them from the start

	// acceptLoss is no fault but an administrator's cure. It is recorded as one
	// because it, too, changes what a branch can be held to.
	acceptLoss Kind = "accept-loss"
)

// Kinds lists the faults that a run can draw from.
func Kinds() []Kind {
	var kinds []Kind
	for _, kind := range fault.Kinds() {
		kinds = append(kinds, Kind(kind))
	}
	kinds = append(kinds, regional, wipe, rollBack, restore, twin, wrongClock, relabel, rerate, blindStart, amnesia, blindRestore, addCounters, noUDP, smallMTU)
	kinds = append(kinds, staleMirror, damagedMirror, splitMirror)
	return append(kinds, sequences...)
}

// silences reports whether a branch cannot answer anything while the fault has struck.
func (k Kind) silences() bool {
	return !slices.Contains([]Kind{hangDisk, slow, throttle, lossy, congest, twin, acceptLoss, noUDP, smallMTU}, k)
}

// Storms alternate with calms, or a question about the whole fleet would never be exact.
const stormLength, calmLength = 24 * time.Second, 8 * time.Second

// A troublemaker makes one fault after another.
type troublemaker struct {
	// deck is dealt in random order and then again, so a short run has every kind.
	deck []Kind
	// rest is the longest time between two faults.
	rest   time.Duration
	strike func(context.Context, *rand.Rand, Kind)
}

func (r *checkRun) troublemakers() []troublemaker {
	var all []troublemaker
	add := func(rest time.Duration, strike func(context.Context, *rand.Rand, Kind), deck ...Kind) {
		deck = slices.DeleteFunc(deck, func(k Kind) bool { return !r.draws(k) })
		if len(deck) > 0 {
			all = append(all, troublemaker{deck, rest, strike})
		}
	}
	for range max(1, len(r.sites)/12) {
		add(time.Second, r.strikeBranch, kill, pause, cutBoth, cutUp, cutDown, slow)
		add(time.Second, r.strikeBranch, kill, wipe, rollBack, restore, twin, wrongClock)
	}
	add(24*time.Second/time.Duration(len(r.coordinators)), func(ctx context.Context, rng *rand.Rand, kind Kind) {
		r.coordinatorsBusy.Lock()
		defer r.coordinatorsBusy.Unlock()
		if c := oneOf(rng, r.coordinators...); kind == blindStart {
			c.startBlind(ctx, rng)
		} else {
			c.strike(ctx, rng, kind)
		}
	}, kill, kill, pause, wipe, rollBack, wrongClock, blindStart)
	if r.etcd != nil {
		add(30*time.Second, func(ctx context.Context, rng *rand.Rand, kind Kind) {
			r.etcdBusy.Lock()
			defer r.etcdBusy.Unlock()
			r.etcd.strike(ctx, rng, kind)
		}, kill, kill, pause, wipe, rollBack)
	}
	add(20*time.Second, r.relabel, relabel)
	for range max(1, len(r.sites)/12) {
		add(4*time.Second, r.strikeBranch, hangDisk, flap, throttle, lossy, congest)
	}
	add(20*time.Second, r.strikeRegion, regional)
	add(20*time.Second, r.rerate, rerate)
	if len(r.coordinators) == 1 {
		add(time.Minute, r.strikeWithAmnesia, amnesia)
		add(time.Minute, r.restoreBlind, blindRestore)
	}
	// These come last, so that the others draw the same random numbers with them as without.
	add(5*time.Second, r.playSequence, sequencesFor(len(r.coordinators), hasTimeOfBirth(r.fleet.Roster))...)
	return all
}

// run makes faults until over is closed, and counts them. It always sees a fault through to its end.
func (t troublemaker) run(ctx context.Context, rng *rand.Rand, over <-chan struct{}, struck *atomic.Int64) {
	for began := time.Now(); ; {
		for _, card := range rng.Perm(len(t.deck)) {
			wait := upTo(rng, t.rest)
			if phase := (time.Since(began) + wait) % (stormLength + calmLength); phase > stormLength {
				wait += stormLength + calmLength - phase
			}
			select {
			case <-over:
				return
			case <-time.After(wait):
				t.strike(ctx, rng, t.deck[card])
				struck.Add(1)
			}
		}
	}
}

// inflict does something, lets it last, undoes it, and records when.
func (r *checkRun) inflict(ctx context.Context, n node, kind Kind, lasts time.Duration, do, undo func()) {
	r.inflictAs(ctx, &Fault{Part: n.part, Index: n.index, Kind: kind}, lasts, do, undo)
}

func (r *checkRun) inflictAs(ctx context.Context, f *Fault, lasts time.Duration, do, undo func()) {
	f.Began = now()
	do()
	f.Struck = now()
	sleep(ctx, lasts)
	f.Lifted = now()
	undo()
	f.Ended = now()
	r.write(func(record *Record) { record.Faults = append(record.Faults, f) })
}

// outage is how long a fault lasts: at times less than a question, and at times
// more than it takes to notice a silence.
func outage(rng *rand.Rand) time.Duration {
	return upTo(rng, oneOf(rng, 100*time.Millisecond, time.Second, 3*time.Second, 7*time.Second))
}

func (r *checkRun) wrongTime(rng *rand.Rand) time.Duration {
	hour := r.calendar.Hour
	return oneOf(rng, hour/3, 3*hour, 10*hour, 20*time.Minute) * oneOf[time.Duration](rng, 1, -1)
}

func (r *checkRun) strikeBranch(ctx context.Context, rng *rand.Rand, kind Kind) {
	for _, i := range rng.Perm(len(r.sites)) {
		if s := r.sites[i]; (kind != wrongClock || takesWrongClock(i)) && s.busy.TryLock() {
			defer s.busy.Unlock()
			if s.life != nil {
				s.strike(ctx, rng, kind)
			}
			return
		}
	}
}

// strikeRegion strikes many branches with one fault. They draw the same random
// numbers, and so fail and return together.
func (r *checkRun) strikeRegion(ctx context.Context, rng *rand.Rand, _ Kind) {
	kind, seed, first := oneOf(rng, kill, cutBoth, slow, flap), rng.Uint64(), rng.IntN(3)
	var region sync.WaitGroup
	for i := first; i < len(r.sites); i += 3 {
		if s := r.sites[i]; s.busy.TryLock() {
			region.Go(func() {
				defer s.busy.Unlock()
				if s.life != nil {
					s.strike(ctx, rand.New(rand.NewPCG(seed, 0)), kind)
				}
			})
		}
	}
	region.Wait()
}

func (s *site) strike(ctx context.Context, rng *rand.Rand, kind Kind) {
	inflict := func(do, undo func()) { s.inflict(ctx, node{branchPart, s.Index}, kind, outage(rng), do, undo) }
	die := func() { s.kill(ctx) }
	usual := s.Link.Shape()
	suffer := func(recorded Kind, lasts time.Duration, state fault.State) {
		f := &Fault{Part: branchPart, Index: s.Index, Kind: recorded, Kbps: state.Shape.Kbps}
		s.inflictAs(ctx, f, lasts, func() { s.must(s.SetState(state)) }, func() { s.must(s.SetState(fault.StateOf(usual))) })
	}
	// A branch that has lost data may pass its old seq before any coordinator sees it.
	comeBack := func(life Life) {
		unseen := rng.IntN(2) == 0
		s.Link.Cut(unseen, unseen)
		s.start(ctx, life)
		if unseen {
			s.awaitReplay(ctx, 1)
			s.Link.Cut(false, false)
		}
	}
	switch kind {
	case kill:
		inflict(die, func() { s.start(ctx, s.ownDisk()) })
	case pause, hangDisk, cutBoth, cutUp, cutDown, lossy, congest:
		suffer(kind, outage(rng), fault.StateOf(usual, fault.Kind(kind)))
	case throttle:
		// The check's links are so wide that once would hardly be felt.
		suffer(kind, outage(rng), fault.StateOf(usual, fault.Throttle, fault.Throttle))
	case flap:
		for range 3 {
			suffer(cutBoth, outage(rng), fault.StateOf(usual, fault.Cut))
			sleep(ctx, upTo(rng, time.Second))
		}
	case slow:
		bad := netmodel.Shape{Kbps: oneOf(rng, 32, 128, 2000), RTT: upTo(rng, 2*time.Second), Loss: oneOf(rng, 0, 0.05, 0.3)}
		suffer(kind, outage(rng), fault.State{Shape: bad})
	case wipe:
		inflict(die, func() { s.must(s.Wipe()); comeBack(Life{Origin: fromNothing}) })
	case rollBack:
		inflict(die, func() { s.must(s.RestoreData(s.saved("copy"))); comeBack(s.copy) })
	case restore:
		inflict(die, func() { s.restoreBackup(ctx); comeBack(s.backup) })
	case twin:
		s.runTwin(ctx, rng)
	case wrongClock:
		// The clock stays wrong until the next start.
		inflict(die, func() {
			life := s.ownDisk()
			life.Skew = s.wrongTime(rng)
			s.start(ctx, life)
		})
	}
	if s.life == nil {
		return
	}
	switch rng.IntN(6) {
	case 0:
		s.takeCopy()
	case 1:
		s.takeBackup(ctx)
	case 2:
		if kind == wipe || kind == rollBack || kind == restore {
			// What a branch owes must outlast a crash in the middle of the replay.
			sleep(ctx, upTo(rng, time.Second))
			s.strike(ctx, rng, kill)
		}
	}
}

// runTwin starts a clone of the branch, from an old copy or from a fresh one.
func (s *site) runTwin(ctx context.Context, rng *rand.Rand) {
	clone, err := s.Twin()
	s.must(err)
	if err != nil {
		return
	}
	if rng.IntN(2) == 0 {
		s.takeCopy()
	}
	life := s.copy
	life.Origin = asTwin
	s.inflict(ctx, node{branchPart, s.Index}, twin, time.Second+outage(rng), func() {
		s.must(clone.RestoreData(s.saved("copy")))
		life.Started = now()
		s.must(clone.Start(s.counterArgs()...))
		s.greet(ctx, clone, &life)
	}, func() { s.bury(ctx, clone, &life) })
}

// A program is what faults are done to: a launch.Process, or etcdMembers.
type program interface {
	Start(args ...string) error
	WaitReady(context.Context) error
	Err() error
	Kill()
	Terminate(context.Context) error
	Pause()
	Resume()
	Wipe() error
	SaveData(dir string) error
	RestoreData(dir string) error
}

// A server is a coordinator or etcd.
type server struct {
	*checkRun
	node
	program
	dir     string
	hasCopy bool
	// relay is nil but for one of several coordinators. Every start has the args that put it behind that.
	relay *relay
	args  []string
	// added is set once the coordinator has been killed to be given the added counters.
	added atomic.Bool
	// kills counts a kill before it is made.
	kills atomic.Int64
}

func (s *server) die(ctx context.Context) {
	if err := s.Err(); err != nil {
		s.stuck(ctx, err)
	}
	s.kills.Add(1)
	s.Kill()
}

func (s *server) start(ctx context.Context, after Kind, args ...string) {
	if s.added.Load() {
		args = append(args, counterFlag(counters[firstCounters:]))
	}
	s.must(s.Start(slices.Concat(s.args, args)...))
	// The administrator sees to a coordinator that is outdated.
	if err := s.WaitReady(ctx); err != nil && !errors.Is(err, launch.ErrOutdated) {
		s.stuck(ctx, fmt.Errorf("after a fault (%s): %w", after, err))
	}
}

func (s *server) strike(ctx context.Context, rng *rand.Rand, kind Kind) {
	copyDir := s.dir + "+copy"
	if !s.hasCopy || kind != rollBack && rng.IntN(2) == 0 {
		s.inflict(ctx, s.node, pause, 0, func() { s.Pause(); s.must(s.SaveData(copyDir)) }, s.Resume)
		s.hasCopy = true
		sleep(ctx, time.Second)
	}
	die := func() { s.die(ctx) }
	start := func(args ...string) { s.start(ctx, kind, args...) }
	inflict := func(do, undo func()) { s.inflict(ctx, s.node, kind, outage(rng), do, undo) }
	switch kind {
	case kill:
		inflict(die, func() { start() })
	case pause:
		inflict(s.Pause, s.Resume)
	case wipe:
		inflict(die, func() { s.must(s.Wipe()); start() })
	case rollBack:
		inflict(die, func() { s.must(s.RestoreData(copyDir)); start() })
	case wrongClock:
		f := &Fault{Part: s.part, Index: s.index, Kind: kind, Skew: s.wrongTime(rng)}
		s.inflictAs(ctx, f, outage(rng), func() { die(); start(skewArgs(f.Skew)...); sleep(ctx, 3*time.Second) }, func() { die(); start() })
	}
}

// startBlind restarts a coordinator while a branch is cut off, and asks it before the branch returns.
func (s *server) startBlind(ctx context.Context, rng *rand.Rand) {
	for _, i := range rng.Perm(len(s.sites)) {
		b := s.sites[i]
		if !b.busy.TryLock() {
			continue
		}
		defer b.busy.Unlock()
		s.inflict(ctx, node{branchPart, i}, cutBoth, 0, func() {
			b.Link.Cut(true, true)
			s.inflict(ctx, s.node, kill, 0, func() { s.die(ctx) }, func() { s.start(ctx, blindStart) })
			for _, by := range counters[:firstCounters] {
				s.ask(ctx, &Exchange{Coordinator: s.index, Question: client.Question{By: by, K: 10, Prefix: oneOf(rng, "", "/own/")}})
			}
		}, func() { b.Link.Cut(false, false) })
		return
	}
}

// strikeWithAmnesia leaves no trace of an accepted loss but on an old copy of the branch's disk, and then starts the branch
// on that copy. It is asked before its producers return, so only the coordinator's new marks can show what it lacks.
func (r *checkRun) strikeWithAmnesia(ctx context.Context, rng *rand.Rand, _ Kind) {
	s := oneOf(rng, slices.DeleteFunc(slices.Clone(r.sites), func(s *site) bool { return !takesAnonymous(s.Index) || s == r.rogue })...)
	r.coordinatorsBusy.Lock()
	defer r.coordinatorsBusy.Unlock()
	s.busy.Lock()
	defer s.busy.Unlock()
	branch, coordinator := node{branchPart, s.Index}, r.coordinators[0]
	die := func() { s.kill(ctx) }
	startEmpty := func() {
		s.must(s.Wipe())
		s.start(ctx, Life{Origin: fromNothing})
		s.awaitReplay(ctx, 0)
	}
	s.askAlone(ctx)
	r.inflict(ctx, branch, wipe, 0, die, startEmpty)
	s.askAwhile(ctx)
	s.acceptLoss(ctx, rng, 0, time.Time{})
	if s.life == nil {
		return
	}
	s.takeCopy()
	r.inflict(ctx, branch, wipe, 0, die, func() {
		r.inflict(ctx, coordinator.node, wipe, 0, func() { coordinator.die(ctx) }, func() { r.must(coordinator.Wipe()); coordinator.start(ctx, amnesia) })
		startEmpty()
	})
	s.askAwhile(ctx)
	r.inflict(ctx, branch, rollBack, 0, die, func() {
		s.must(s.RestoreData(s.saved("copy")))
		life := s.launch(s.copy)
		s.askAwhile(ctx)
		s.adopt(ctx, life)
	})
}

// restoreBlind leaves no trace of one producer on any disk. The branch is asked once the others have replayed, while that one holds back.
func (r *checkRun) restoreBlind(ctx context.Context, rng *rand.Rand, _ Kind) {
	s := oneOf(rng, slices.DeleteFunc(slices.Clone(r.sites), func(s *site) bool { return s == r.rogue })...)
	r.coordinatorsBusy.Lock()
	defer r.coordinatorsBusy.Unlock()
	s.busy.Lock()
	defer s.busy.Unlock()
	branch, coordinator := node{branchPart, s.Index}, r.coordinators[0]
	die := func() { s.kill(ctx) }
	r.inflict(ctx, branch, wipe, 0, die, func() {
		// The branch is cut off, or its backup would know of that producer by a debt.
		s.Link.Cut(true, true)
		defer s.Link.Cut(false, false)
		s.must(s.Wipe())
		s.start(ctx, Life{Origin: fromNothing})
		s.awaitReplay(ctx, 1)
		s.takeBackup(ctx)
	})
	s.awaitReplay(ctx, 0)
	r.inflict(ctx, branch, restore, 0, die, func() {
		r.inflict(ctx, coordinator.node, wipe, 0, func() { coordinator.die(ctx) }, func() { r.must(coordinator.Wipe()); coordinator.start(ctx, blindRestore) })
		s.restoreBackup(ctx)
		s.start(ctx, s.backup)
	})
	s.askAwhile(ctx)
}

// askAlone asks a question about this branch and no other.
func (s *site) askAlone(ctx context.Context) {
	s.ask(ctx, topTen(client.Question{Where: []string{"name=" + s.Name}}))
}

// askAwhile outlasts a new connection's handshake.
func (s *site) askAwhile(ctx context.Context) {
	for range 6 {
		sleep(ctx, 500*time.Millisecond)
		s.askAlone(ctx)
	}
}

// relabel puts one of two rosters. It may be refused, as when etcd is down.
func (r *checkRun) relabel(ctx context.Context, rng *rand.Rand, kind Kind) {
	shift := rng.IntN(2)
	r.inflict(ctx, node{rosterPart, 0}, kind, 0, func() {
		r.putRoster(ctx, rng.IntN(len(r.coordinators)), shift, usualRate)
	}, func() {})
}

// rerate raises some rates in the roster and lowers others, and then puts them back. Either may be refused.
func (r *checkRun) rerate(ctx context.Context, rng *rand.Rand, kind Kind) {
	put := func(kbps func(usual int) int) func() {
		return func() { r.putRoster(ctx, rng.IntN(len(r.coordinators)), rng.IntN(2), kbps) }
	}
	wrongRate := func(usual int) int { return oneOf(rng, usual/2, usual, 2*usual, 8*usual) }
	r.inflict(ctx, node{rosterPart, 0}, kind, outage(rng), put(wrongRate), put(usualRate))
}

func usualRate(usual int) int { return usual }

// rosterText returns one of the two rosters. kbps gives each link its rate there.
func (r *checkRun) rosterText(shift int, kbps func(usual int) int) string {
	roster := "name,kbps,region\n"
	for i, s := range r.sites {
		roster += fmt.Sprintf("%s,%d,%s\n", s.Name, kbps(s.NominalKbps), region(i, len(r.sites), shift))
	}
	return roster
}

// putRoster sends a coordinator one of the two rosters.
func (r *checkRun) putRoster(ctx context.Context, coordinator, shift int, kbps func(usual int) int) {
	roster := r.rosterText(shift, kbps)
	edit := &Edit{Coordinator: coordinator, Shift: shift, Sent: now()}
	status, reply := r.call(ctx, http.MethodPut, r.fleet.CoordinatorURLs[coordinator]+"/v1/roster?overwrite=true", "text/csv", roster)
	var change client.RosterChange
	if status == http.StatusOK {
		r.must(json.Unmarshal(reply, &change))
	}
	edit.Received, edit.Version = now(), change.Version
	edit.Unchanged = status == http.StatusOK && len(change.Added)+len(change.Removed)+len(change.Changed) == 0
	edit.Witnessed = status == http.StatusOK && !edit.Unchanged && !change.Unwitnessed
	r.write(func(record *Record) { record.Edits = append(record.Edits, edit) })
}

// administer accepts the losses that no replay can end, and no others: those of anonymous batches, and
// restores that no mark vouches for. As the advice is, it waits until the branch's numbered batches are all back.
func (r *checkRun) administer(ctx context.Context) {
	rng := r.random("administrator", 0)
	for c := 0; sleep(ctx, time.Second); c = (c + 1) % len(r.fleet.Coordinators) {
		r.acceptRoster(ctx, c)
		asked := now()
		list, err := r.clients[c].Branches(ctx)
		if err != nil {
			continue
		}
		for _, b := range list.Branches {
			i := slices.Index(r.record.Branches, b.Name)
			var unvouched time.Time
			if slices.ContainsFunc(b.Warnings, func(w client.Warning) bool { return w.Code == "unvouched" }) {
				unvouched = asked
			}
			if i < 0 || b.State != client.StateBehind || !takesAnonymous(i) && unvouched.IsZero() || !r.sites[i].busy.TryLock() {
				continue
			}
			if s := r.sites[i]; s.lostDisk && s.replaying.Load() == 0 {
				s.acceptLoss(ctx, rng, c, unvouched)
			}
			r.sites[i].busy.Unlock()
		}
	}
}

// acceptLoss has a coordinator accept the branch's loss. The branch is then often
// cut off at once, while the coordinators' reports of it are still from before the loss.
func (s *site) acceptLoss(ctx context.Context, rng *rand.Rand, coordinator int, unvouched time.Time) {
	f := &Fault{Part: branchPart, Index: s.Index, Kind: acceptLoss, Began: now(), Unvouched: unvouched}
	status, _ := s.call(ctx, http.MethodPost, s.fleet.CoordinatorURLs[coordinator]+"/v1/branches/"+s.Name+"/accept-loss", "application/json", "")
	f.Ended = now()
	if status/100 == 2 {
		f.AcceptedBy = &coordinator
	} else {
		// It may still be on its way.
		f.Ended = f.Ended.Add(markDelay)
	}
	s.write(func(record *Record) { record.Faults = append(record.Faults, f) })
	if f.AcceptedBy != nil && s.storming.Load() && s.draws(cutBoth) && rng.IntN(3) > 0 {
		cut := func(off bool) func() { return func() { s.Link.Cut(off, off) } }
		s.inflict(ctx, node{branchPart, s.Index}, cutBoth, time.Second+upTo(rng, 5*time.Second), cut(true), cut(false))
	}
}
