package engine

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/fleet"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/transport/link"
)

// observeEvery is how old the scheduler's figures for a link may be.
const observeEvery = time.Second

// An observer is what the scheduler has been told of the fleet.
type observer struct {
	// changes is the fleet's count of changes, all of which the scheduler has been told.
	changes atomic.Uint64
	// mu is held from reading a branch to telling of it, so that old news never follows new. The engine's lock comes after it.
	mu      sync.Mutex
	members *fleet.Members
	roster  *answer.Roster
	rows    []schedule.Branch
}

// observeAll tells the scheduler of the roster, and of every branch and link.
func (e *Engine) observeAll(time.Time) {
	o := &e.observer
	o.mu.Lock()
	defer o.mu.Unlock()
	changes := e.config.Fleet.Changes()
	e.observeMembers(e.config.Fleet.Members())
	o.changes.Store(changes)
}

// observeChanges tells the scheduler of the branches that have come, gone or restarted. Usually none has.
func (e *Engine) observeChanges() {
	o, changes := &e.observer, e.config.Fleet.Changes()
	if o.changes.Load() >= changes {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.changes.Load() >= changes {
		return
	}
	changes = e.config.Fleet.Changes()
	defer o.changes.Store(changes)
	if members := e.config.Fleet.Members(); members != o.members {
		e.observeMembers(members)
		return
	}
	var places []int
	for place := range o.members.All {
		if m := &o.members.All[place]; m.Changed() {
			o.rows[place], places = row(m), append(places, place)
		}
	}
	e.locked(func(time.Time) {
		for _, place := range places {
			e.scheduler.ObserveBranch(place, &o.rows[place])
		}
	})
}

// checkWhere holds a new question's branches against the roster that the scheduler has.
func (e *Engine) checkWhere(where map[string][]string) error {
	if len(where) == 0 {
		return nil
	}
	e.observer.mu.Lock()
	roster := cmp.Or(e.observer.roster, &answer.Roster{})
	e.observer.mu.Unlock()
	return roster.CheckValues(where)
}

// observeMembers is called under the observer's lock.
func (e *Engine) observeMembers(members *fleet.Members) {
	o := &e.observer
	if members != o.members {
		o.members = members
		e.smallReplies.pause.Store(int64(link.GatherFor(len(members.All)).Truncate(time.Millisecond)))
		o.rows = make([]schedule.Branch, len(members.All))
		o.roster = &answer.Roster{Version: members.Version, Labels: members.Labels}
		for _, m := range members.All {
			o.roster.Entries = append(o.roster.Entries, answer.Entry{Name: m.Name, Labels: m.Labels, Kbps: m.Kbps})
		}
		if e.config.LimitMemory != nil {
			e.config.LimitMemory(schedule.CollectorLimit(schedule.MemoryLimit(e.config.Memory, e.hostMemory, len(members.All))))
		}
	}
	for place := range members.All {
		o.rows[place] = row(&members.All[place])
	}
	f := schedule.Fleet{Roster: o.roster, Branches: o.rows, Revoked: members.Revoked, Troubled: e.config.Fleet.Troubled()}
	f.Port.Packets, f.Port.Bytes = e.config.Fleet.Port()
	e.locked(func(time.Time) {
		e.members = members.All
		e.scheduler.Observe(f)
		e.replies.SetLimit(e.scheduler.ReplyLimit())
	})
}

func row(m *fleet.Member) schedule.Branch {
	status := m.Status()
	s := &status.Stats
	return schedule.Branch{
		Name: m.Name, Nominal: float64(m.Kbps) * 1000 / 8, Generation: status.Generation, Setbacks: status.Setbacks, Gaps: status.Gaps, LastGap: status.LastGap,
		Absence: status.Absence, Epoch: status.Epoch, LastContact: status.LastContact, Slowed: s.Slowed, Harmed: s.Harmed, Untested: s.Untested,
		Link: plan.Link{RTT: s.RTT.Seconds(), Up: s.Up, Down: s.Down, UpCredit: s.UpCredit, DownCredit: s.DownCredit, Share: s.Share},
	}
}
