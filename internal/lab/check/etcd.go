package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
)

// etcdMembers fail and return together, as one program.
type etcdMembers []*launch.Etcd

// each calls f for every member, with the ending of the folders that hold its copies.
func (all etcdMembers) each(f func(m *launch.Etcd, ending string) error) (err error) {
	for i, m := range all {
		err = errors.Join(err, f(m, fmt.Sprint("+", i)))
	}
	return err
}

func (all etcdMembers) Start(args ...string) error {
	return all.each(func(m *launch.Etcd, _ string) error { return m.Start(args...) })
}

func (all etcdMembers) WaitReady(ctx context.Context) error {
	return all.each(func(m *launch.Etcd, _ string) error { return m.WaitReady(ctx) })
}

func (all etcdMembers) Terminate(ctx context.Context) error {
	return all.each(func(m *launch.Etcd, _ string) error { return m.Terminate(ctx) })
}

func (all etcdMembers) Err() error {
	return all.each(func(m *launch.Etcd, _ string) error { return m.Err() })
}

func (all etcdMembers) Wipe() error {
	return all.each(func(m *launch.Etcd, _ string) error { return m.Wipe() })
}

func (all etcdMembers) SaveData(dir string) error {
	return all.each(func(m *launch.Etcd, ending string) error { return m.SaveData(dir + ending) })
}

func (all etcdMembers) RestoreData(dir string) error {
	return all.each(func(m *launch.Etcd, ending string) error { return m.RestoreData(dir + ending) })
}

func (all etcdMembers) Kill() {
	for _, m := range all {
		m.Kill()
	}
}

func (all etcdMembers) Pause() {
	for _, m := range all {
		m.Pause()
	}
}

func (all etcdMembers) Resume() {
	for _, m := range all {
		m.Resume()
	}
}

// awaitLeader returns nil if no member has led within the check's patience.
func (r *checkRun) awaitLeader(ctx context.Context) *launch.Etcd {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	leads := func(m *launch.Etcd) bool {
		leads, _ := m.Leads(ctx) // one that cannot say does not
		return leads
	}
	for ok := true; ok; ok = sleep(ctx, 100*time.Millisecond) {
		if i := slices.IndexFunc(r.fleet.EtcdMembers, leads); i >= 0 {
			return r.fleet.EtcdMembers[i]
		}
	}
	return nil
}

// askInElection has another coordinator confirm a roster, strikes etcd's leader, and asks s before the next is elected.
// So that s may know nothing of the roster until then, it is paused during the change, and the other may be killed.
func (s *server) askInElection(ctx context.Context, rng *rand.Rand) {
	s.etcdBusy.Lock()
	defer s.etcdBusy.Unlock()
	leader, other := s.awaitLeader(ctx), s.coordinators[(s.index+1)%len(s.coordinators)]
	if leader == nil {
		s.stuck(ctx, errors.New("etcd has no leader"))
		return
	}
	kind, strike, mend := pause, leader.Pause, leader.Resume
	if rng.IntN(2) == 0 {
		kind, strike, mend = kill, leader.Kill, func() { s.must(errors.Join(leader.Start(), leader.WaitReady(ctx))) }
	}
	killsOther := rng.IntN(2) == 0
	ask := func() { s.askUntil(ctx, nil, (*Exchange).allAnswered) }
	var asking sync.WaitGroup
	s.inflict(ctx, s.etcd.node, kind, 0, func() {
		s.inflict(ctx, s.node, pause, 0, func() {
			s.Pause()
			other.changeRoster(ctx)
			strike()
			if killsOther {
				died := make(chan struct{})
				asking.Go(func() { other.restart(ctx, kill, func() { close(died); ask() }) })
				<-died
			} else {
				asking.Go(ask)
			}
		}, s.Resume)
		asking.Wait()
	}, mend)
}
