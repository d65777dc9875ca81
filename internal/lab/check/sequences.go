package check

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/client"
)

// A sequence is a few ordinary events in an order that random faults seldom hit, with a question at the worst moment.
// Each is recorded as its edits and its simple faults.
const (
	// The store loses its disk just after it has confirmed a roster. With etcd, the coordinator that confirmed it restarts too.
	lostChange Kind = "lost-change"
	// The roster file is edited and sent over HTTP, another roster follows, and the coordinator restarts.
	oldRosterFile Kind = "old-roster-file"
	// One coordinator is paused while another confirms a roster, and wakes to a question. It needs several coordinators.
	missedChange Kind = "missed-change"
	// A coordinator is killed just after an answer, and a branch's disk goes back to before that answer.
	lostMark Kind = "lost-mark"
	// A branch takes batches while it is cut off, and its folder is then replaced by a copy from before them.
	copyBack Kind = "copy-back"
	// A branch takes batches while it is cut off, and then its folder is rolled back, but not its note.
	lostFolder Kind = "lost-folder"
	// etcd stays down until a coordinator has answered without it. It needs several coordinators.
	withoutEtcd Kind = "without-etcd"
	// etcd's leader is killed or paused just after one coordinator has confirmed a roster, and another is asked. It needs several coordinators.
	election Kind = "election"
)

var sequences = []Kind{lostChange, oldRosterFile, missedChange, lostMark, copyBack, lostFolder, withoutEtcd, election}

// sequencesFor lists the sequences that can be done to a fleet. A branch can tell a copy of its folder only by a file's time of birth.
func sequencesFor(coordinators int, timesOfBirth bool) []Kind {
	return slices.DeleteFunc(slices.Clone(sequences), func(k Kind) bool {
		return (k == missedChange || k == withoutEtcd || k == election) && coordinators < 2 || k == copyBack && !timesOfBirth
	})
}

func hasTimeOfBirth(path string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) == nil && stat.Mask&unix.STATX_BTIME != 0
}

func (r *checkRun) playSequence(ctx context.Context, rng *rand.Rand, kind Kind) {
	r.coordinatorsBusy.Lock()
	defer r.coordinatorsBusy.Unlock()
	r.write(func(record *Record) { record.Sequences = append(record.Sequences, kind) })
	switch c := oneOf(rng, r.coordinators...); kind {
	case lostChange:
		c.loseChange(ctx, oneOf(rng, wipe, rollBack))
	case oldRosterFile:
		c.startOnOldRosterFile(ctx)
	case missedChange:
		c.missChange(ctx)
	case withoutEtcd:
		r.etcdBusy.Lock()
		defer r.etcdBusy.Unlock()
		r.etcd.restart(ctx, kill, func() { c.askUntil(ctx, nil, (*Exchange).unverified) })
	case election:
		c.askInElection(ctx, rng)
	case lostMark, copyBack, lostFolder:
		// A loss of anonymous batches would have to be accepted, and an acceptance excuses every answer.
		s := oneOf(rng, slices.DeleteFunc(slices.Clone(r.sites), func(s *site) bool { return takesAnonymous(s.Index) || s == r.rogue })...)
		s.busy.Lock()
		defer s.busy.Unlock()
		if s.life == nil {
			return
		}
		s.awaitReplay(ctx, 0)
		if kind == lostMark {
			s.loseMark(ctx, c)
		} else {
			s.copyBack(ctx, c, kind == lostFolder)
		}
	}
}

// changeRoster sends both rosters, so that at least one of them is a change. It ends with the one that no roster file has.
func (s *server) changeRoster(ctx context.Context) {
	for shift := range 2 {
		s.putRoster(ctx, s.index, shift, usualRate)
	}
}

// restart kills the server, and does something before it starts again.
func (s *server) restart(ctx context.Context, kind Kind, meanwhile func()) {
	s.inflict(ctx, s.node, kind, 0, func() { s.die(ctx) }, func() { meanwhile(); s.start(ctx, kind) })
}

// loseChange has the store come back empty, or on a copy from just before a change that s has confirmed.
func (s *server) loseChange(ctx context.Context, how Kind) {
	store := s
	if s.etcd != nil {
		s.etcdBusy.Lock()
		defer s.etcdBusy.Unlock()
		store = s.etcd
	}
	before := store.dir + "+before"
	s.inflict(ctx, store.node, pause, 0, func() { store.Pause(); s.must(store.SaveData(before)) }, store.Resume)
	s.changeRoster(ctx)
	lose := func() {
		store.restart(ctx, how, func() {
			if how == wipe {
				s.must(store.Wipe())
			} else {
				s.must(store.RestoreData(before))
			}
		})
	}
	if store == s {
		lose()
	} else {
		s.restart(ctx, kill, lose)
	}
	s.askUntil(ctx, nil, (*Exchange).allAnswered)
}

func (s *server) startOnOldRosterFile(ctx context.Context) {
	// The file keeps its labels, since a store that has lost its disk makes version 1 of it. Its rates are new each time.
	s.fileEdits++
	rate := func(usual int) int { return usual + s.fileEdits }
	edited := s.fleet.Roster + "+edited"
	s.must(errors.Join(os.WriteFile(edited, []byte(s.rosterText(0, rate)), 0o644), os.Rename(edited, s.fleet.Roster)))
	s.putRoster(ctx, s.index, 0, rate)
	s.putRoster(ctx, s.index, 1, usualRate)
	s.restart(ctx, kill, func() {})
	s.askUntil(ctx, nil, (*Exchange).allAnswered)
}

func (s *server) missChange(ctx context.Context) {
	var asking sync.WaitGroup
	s.inflict(ctx, s.node, pause, 200*time.Millisecond, func() {
		s.Pause()
		s.coordinators[(s.index+1)%len(s.coordinators)].changeRoster(ctx)
		asking.Go(func() { s.askUntil(ctx, nil, (*Exchange).allAnswered) })
	}, s.Resume)
	asking.Wait()
}

// loseMark asks about the branch before its producers return, so only the mark of the last answer can show what it lacks.
func (s *site) loseMark(ctx context.Context, c *server) {
	c.askUntil(ctx, s, (*Exchange).allAnswered)
	s.takeCopy()
	s.awaitNewBatches(ctx)
	c.askUntil(ctx, s, (*Exchange).allAnswered)
	s.inflict(ctx, node{branchPart, s.Index}, rollBack, 0, func() {}, func() {
		var life *Life
		c.restart(ctx, kill, func() {
			s.kill(ctx)
			s.must(s.RestoreData(s.saved("copy")))
			life = s.launch(s.copy)
		})
		c.askUntil(ctx, s, (*Exchange).reachedAll)
		s.adopt(ctx, life)
	})
}

// copyBack asks about the branch before its producers return, and no mark has the lost batches. So only the branch can tell that it is on a copy.
func (s *site) copyBack(ctx context.Context, c *server, keepNote bool) {
	s.inflict(ctx, node{branchPart, s.Index}, rollBack, 0, func() {
		s.Link.Cut(true, true)
		s.takeCopy()
		s.awaitNewBatches(ctx)
		s.kill(ctx)
	}, func() {
		copied := s.copy
		if keepNote {
			copied.KeptNote = true
			s.must(s.RestoreFolder(s.saved("copy")))
		} else {
			// RestoreData stands for a snapshot of the whole disk, and so leaves out the file by which a branch tells a copy.
			copied.Origin = fromCopiedFolder
			s.must(s.Wipe())
			s.must(os.Mkdir(s.Dir, 0o700))
			s.must(os.CopyFS(s.Dir, os.DirFS(s.saved("copy"))))
		}
		s.Link.Cut(false, false)
		life := s.launch(copied)
		c.askUntil(ctx, s, (*Exchange).reachedAll)
		s.adopt(ctx, life)
	})
}

// awaitNewBatches returns once the branch has acknowledged a batch that was sent after the call.
func (s *site) awaitNewBatches(ctx context.Context) {
	s.hurry.Store(true)
	defer s.hurry.Store(false)
	underWay := s.acked[0].Load() + 1
	for deadline := time.Now().Add(patience); s.acked[0].Load() <= underWay && time.Now().Before(deadline); {
		if !sleep(ctx, time.Millisecond) {
			return
		}
	}
}

// longestAsking outlasts a coordinator's wait for its witnesses. Other faults may keep an answer from being good enough for any length of time.
const longestAsking = 30 * time.Second

// askUntil asks the coordinator about one branch, or about all if that is nil, until an answer is good enough.
func (s *server) askUntil(ctx context.Context, only *site, enough func(*Exchange) bool) {
	for deadline := time.Now().Add(longestAsking); ; {
		x := topTen(client.Question{Where: s.honest()})
		x.Coordinator = s.index
		if only != nil {
			x.Question.Where = []string{"name=" + only.Name}
		}
		s.ask(ctx, x)
		if enough(x) || time.Now().After(deadline) || !sleep(ctx, 250*time.Millisecond) {
			return
		}
	}
}

// reachedAll reports whether there is an answer, and each of its branches is counted or was found behind.
func (x *Exchange) reachedAll() bool {
	return x.Answer != nil && !slices.ContainsFunc(x.Answer.Missing, func(m client.Missing) bool { return !m.Full && m.Reason != client.Behind })
}
