// Package sim runs a whole fleet in one process, on a virtual clock, from a seed.
//
// What decides and what proves is real: each coordinator is a schedule.Scheduler, each
// branch has a report.Reporter, and their messages are encoded and cross the link's own protocol.
// What only carries and keeps is modelled: sockets and handshakes (link.go), a branch's
// store (table.go) and its session (branch.go), the engine round the scheduler
// (coordinator.go) and its processors (cores.go). Packets cross the lines and ports of package netmodel.
//
// One goroutine runs all events, and the caller lends it by calling a Run method.
// Branches work out their replies on other goroutines while the requests are on
// their way (clock.go), which changes how long a run takes and nothing else.
package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/workload"
)

// Start is how long after Midnight a fleet starts, with today's traffic loaded.
// The traffic of earlier days was loaded as long before Midnight, and the workload's Backdate more.
const Start = 1500 * time.Millisecond

// Midnight returns the hour on which the traffic of "today" starts.
func Midnight() time.Time { return origin }

// A Config describes a fleet.
type Config struct {
	Workload *workload.Workload
	// Sites has one for each of the workload's branches, in order of name.
	Sites []launch.Site
	// Coordinators each have such a Port, and so much Memory (0: the default).
	Coordinators int
	Port         netmodel.PortShape
	Memory       int
	Seed         uint64
	// OutOfTouch keeps the coordinators from hearing each other, so each answers its own questions.
	OutOfTouch bool
	// TPUTWholeLink is as in schedule.Config.
	TPUTWholeLink bool
	// Hour is the length of the fleet's hour, which sets the steps of a sliding window. 0: an hour.
	Hour time.Duration
	// Each coordinator has so many Cores, at least one, on which its work has these Costs.
	Cores int
	Costs Costs
	// ReadTimes is a factor on the times of the branches' first reads (reads.go). With 0 they take none.
	ReadTimes float64
	// Loading is how long the links are up before the schedulers see the branches, as while a real fleet is being loaded.
	Loading time.Duration
	// Prelude is how much live traffic the models of a workload that has some start with.
	Prelude time.Duration
	// Timed, if not nil, is told how long each task and each page really took. It needs Workers to be 0.
	Timed func(Work, time.Duration)
	// Misjudge, if not nil, may change what a scheduler is told of a branch and its link.
	Misjudge func(branch int, told *schedule.Branch)
	// Uncached has branches read their disks for every reply, so that a hung disk holds up all of them.
	// That is a harder fault. It is off because a real store seldom reads its disk: with a hung one all 119 familiar answers were exact (journal
	// 90). Set it to test promises, not to measure waits. Its gain was not measured.
	Uncached bool
	// OwnBases has each branch keep its own copies of the reports that it has sent, and not
	// borrow the coordinator's. That changes no result, and takes several times the memory.
	// It is off for that memory. Set it to test promises, since it shows a branch and a coordinator that disagree about a base (journal 90). Its
	// gain was not measured.
	OwnBases bool
	// Workers is how many goroutines work for the branches. With 0 the caller's does.
	Workers int
}

// A Fleet is a simulated fleet. It is not safe for concurrent use.
type Fleet struct {
	clock
	config       Config
	random       *rand.Rand
	secret       item.Secret
	library      *library
	pool         *pool
	branches     []*branch
	coordinators []*coordinator
	// active is the process that last took the questions, or nil.
	active *process
	// The load counts at loadedAt, but for today's. That counts at liveAt, when the live traffic begins.
	loadedAt, liveAt time.Time

	// published is the roster as coordinators see it.
	roster    []*branch
	published *answer.Roster
	hints     map[string]schedule.Hint
	peak      schedule.Usage
	loaded    atomic.Int64
	// up and down account for the bytes on the slow links.
	up, down bookkeeper
	// done is the work of all coordinators so far.
	done Work

	mu      sync.Mutex
	failure error
}

// New returns a fleet that is loaded and connected, and whose coordinators know no views. Close it.
func New(config Config) (*Fleet, error) {
	dirs, err := newDirectories(config.Workload.Prefixes())
	if err != nil {
		return nil, err
	}
	f := &Fleet{config: config, random: rand.New(rand.NewPCG(config.Seed, 0x51)), pool: newPool(config.Workers), hints: map[string]schedule.Hint{}}
	f.now, f.loadedAt, f.liveAt = Start, origin.Add(-Start-config.Workload.Spec.Backdate), origin.Add(Start)
	for i := range f.secret {
		f.secret[i] = byte(f.random.Uint32())
	}
	f.library = newLibrary(config.Workload, f.secret, dirs)
	var loading []*work
	var shared *StandIns
	if config.Workload.Spec.Models > 0 {
		f.liveAt = f.liveAt.Add(-config.Prelude)
		shared = f.loadModels(f.time(), max(config.Workers, 1))
		shared.hello.Counters = shared.hello.Counters[:counters] // a simulated coordinator has no others
	}
	for i, site := range config.Sites {
		b := &branch{Site: site, fleet: f, labels: map[string]string{"region": site.Region}, state: fault.StateOf(site.Shape), link: netmodel.NewLink(config.Seed, i)}
		b.start()
		f.branches = append(f.branches, b)
		if shared != nil {
			b.standIn = &standIn{StandIns: shared, model: shared.models[i%len(shared.models)], newest: new(atomic.Uint64), stretch: new(atomic.Uint32)}
		} else {
			loading = append(loading, f.pool.start(i, func() { b.load(f.liveAt) }))
		}
	}
	for _, w := range loading {
		w.wait()
	}
	f.publish(f.branches, 1)
	f.openAccounts()
	for i := range max(config.Coordinators, 1) {
		c := &coordinator{fleet: f, port: netmodel.NewPort(config.Port, config.Seed, i), files: map[string]func(io.Writer) error{}}
		for _, b := range f.branches {
			p := &peer{branch: b, coordinator: c, lostAt: f.now}
			c.peers, b.peers = append(c.peers, p), append(b.peers, p)
		}
		f.coordinators = append(f.coordinators, c)
		c.start()
	}
	f.RunWhile(func() bool { return !f.Connected() || f.now < Start+config.Loading })
	return f, nil
}

// Close ends the fleet's goroutines.
func (f *Fleet) Close() { f.pool.close() }

// failf notes something that no honest fleet does. Any goroutine may call it.
func (f *Fleet) failf(format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failure = cmp.Or(f.failure, fmt.Errorf(format, args...))
}

// Err returns the first breach of the protocol between coordinators and branches, or nil.
func (f *Fleet) Err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.failure
}

// Now returns the virtual time.
func (f *Fleet) Now() time.Time { return f.time() }

// At has run called when the fleet has run until t.
func (f *Fleet) At(t time.Time, run func()) { f.at(t.Sub(origin), run) }

// RunUntil runs the fleet until t.
func (f *Fleet) RunUntil(t time.Time) {
	reached := false
	f.At(t, func() { reached = true })
	for !reached {
		f.step()
	}
}

// RunWhile runs the fleet until a condition fails, which it tests every 10 ms.
func (f *Fleet) RunWhile(condition func() bool) {
	for condition() {
		f.RunUntil(f.time().Add(10 * time.Millisecond))
	}
}

func (f *Fleet) between(least, most time.Duration) time.Duration {
	return least + time.Duration(f.random.Int64N(int64(most-least)))
}

// doubtAfter is how long a client lets a coordinator that is not ready hold a question, if another is ready.
const doubtAfter = 1100 * time.Millisecond

// ErrWithdrawn is the error of a question that was not answered within its limit.
var ErrWithdrawn = errors.New("the asker gave up")

// Ask puts a question to a coordinator, or to the next that is running, and to
// the next again if that dies. It has done called once, within limit.
// A refusal is schedule.ErrBusy, and is not sent again. Like package client, it stays with the coordinator that it has moved on to.
func (f *Fleet) Ask(at int, asker string, q client.Question, limit time.Duration, done func(*client.Answer, error)) {
	n := len(f.coordinators)
	moves, sent := &f.coordinators[at%n].moves, f.now
	var try func()
	try = func() {
		first := (at + *moves) % n
		order := slices.Concat(f.coordinators[first:], f.coordinators[:first])
		switch other, waited := slices.IndexFunc(order, func(c *coordinator) bool { return c.ready() }), f.now-sent; {
		case other > 0 && (order[0].process == nil || waited >= doubtAfter):
			*moves += other
			try()
		case other != 0 && order[0].process != nil && waited < limit:
			f.after(10*time.Millisecond, try)
		default:
			f.askEach(order, asker, q, limit-waited, done)
		}
	}
	try()
}

func (f *Fleet) askEach(coordinators []*coordinator, asker string, q client.Question, limit time.Duration, done func(*client.Answer, error)) {
	deadline := f.now + limit
	var try func(tried int, err error)
	try = func(tried int, err error) {
		if tried == len(coordinators) {
			done(nil, err)
			return
		}
		grid := window.At(f.time(), f.hourSeconds())
		if q.Last > 0 {
			q.Since = time.Unix(grid.Floor(f.time().Add(-q.Last)), 0).UTC()
		} else if q.Widen {
			q.Since, q.Until = time.Unix(grid.Floor(q.Since), 0).UTC(), time.Unix(grid.Ceil(q.Until), 0).UTC()
		}
		p, question := coordinators[tried].process, scheduled(q, asker)
		if p == nil || p.shunned {
			try(tried+1, err)
			return
		}
		terms, asked := question.Terms(f.time()), p
		p.answering().ask(question, deadline, func(outcome *answer.Outcome, err error) {
			var a *client.Answer
			if err == nil {
				a, err = outcome.Top(terms, workload.CounterNames[:])
			}
			switch {
			case errors.Is(err, ErrDown) && asked.isRunning():
				try(tried, err)
			case errors.Is(err, ErrDown):
				try(tried+1, err)
			case err != nil:
				done(nil, err)
			default:
				a.Since, a.Until = windowEnd(q.Since), windowEnd(q.Until)
				done(a, nil)
			}
		})
	}
	try(0, ErrDown)
}

func (f *Fleet) hourSeconds() int64 { return int64(cmp.Or(f.config.Hour, time.Hour) / time.Second) }

// AskHistory asks the first coordinator from at that is ready for one key's counters in each of the last hours. It has done called once, within limit.
func (f *Fleet) AskHistory(at int, asker string, q client.HistoryQuestion, limit time.Duration, done func(*client.History, error)) {
	first := at % len(f.coordinators)
	order := slices.Concat(f.coordinators[first:], f.coordinators[:first])
	ready := slices.IndexFunc(order, (*coordinator).ready)
	if ready < 0 {
		done(nil, ErrDown)
		return
	}
	history := &client.History{Status: client.Exact, Key: q.Key, Points: make([]client.Point, q.Points)}
	hour, left := f.hourSeconds(), q.Points
	var failure error
	for i := range q.Points {
		since := time.Unix((f.time().Unix()/hour+int64(i+1-q.Points))*hour, 0)
		until := since.Add(time.Duration(hour) * time.Second)
		question := scheduled(client.Question{By: workload.CounterNames[0], Where: q.Where, Wait: q.Wait, Since: since, Until: until}, asker)
		question.Key = q.Key
		terms := question.Terms(f.time())
		order[ready].process.answering().ask(question, f.now+limit, func(outcome *answer.Outcome, err error) {
			var a *client.ItemAnswer
			if err == nil {
				a, err = outcome.Item(terms, f.secret, workload.CounterNames[:])
			}
			if err == nil {
				history.Points[i] = client.Point{Status: a.Status, Since: since, Until: until, Lower: a.Lower, Totals: a.Totals, Missing: a.Missing, Snapshots: a.Snapshots}
				if a.Status != client.Exact {
					history.Status = a.Status
				}
			}
			failure, left = cmp.Or(failure, err), left-1
			if left == 0 {
				done(history, failure)
			}
		})
	}
}

func windowEnd(t time.Time) *time.Time {
	if t.IsZero() {
		return nil
	}
	return &t
}

// scheduled does to a question what the coordinator's HTTP interface does.
func scheduled(q client.Question, asker string) *schedule.Question {
	s := &schedule.Question{
		Selection: item.Selection{Counter: slices.Index(workload.CounterNames[:], q.By), Prefix: q.Prefix, Since: max(0, q.Since.Unix()), Until: max(0, q.Until.Unix())},
		K:         q.K, Wait: q.Wait, MaxAge: q.MaxAge, TPUT: q.Plan == "tput", Alpha: q.Alpha, Cold: q.Cold, Explain: q.Explain, Asker: asker,
	}
	s.Selection.Depth = q.Depth
	s.Selection.Filter = item.Filter{Contains: item.NewTexts(q.Contains...), Exclude: item.NewTexts(q.Exclude...), Suffix: item.NewTexts(q.Suffix...)}
	for _, name := range q.Also {
		s.Also = s.Also.With(slices.Index(workload.CounterNames[:], name))
	}
	for _, where := range q.Where {
		if s.Where == nil {
			s.Where = map[string][]string{}
		}
		label, value, _ := strings.Cut(where, "=")
		s.Where[label] = append(s.Where[label], value)
	}
	return s
}

// SetState puts a branch and its link in a state. A branch that is no longer killed is a new process.
func (f *Fleet) SetState(branch int, state fault.State) { f.branches[branch].setState(state) }

// ForgetBases makes a branch forget the reports that it has sent, as when it is short of memory.
func (f *Fleet) ForgetBases(branch int) { f.branches[branch].forgetBases() }

// SetRoster makes a new version of the roster, with the given branches in rising order. It returns that version.
func (f *Fleet) SetRoster(branches []int) int64 {
	var roster []*branch
	for _, i := range branches {
		roster = append(roster, f.branches[i])
	}
	f.publish(roster, f.published.Version+1)
	return f.published.Version
}

func (f *Fleet) publish(roster []*branch, version int64) {
	f.roster, f.published = roster, &answer.Roster{Version: version, Labels: []string{"region"}}
	for _, b := range roster {
		f.published.Entries = append(f.published.Entries, answer.Entry{Name: b.Name, Labels: b.labels})
	}
}

// Kill ends a coordinator's process, if it has one. Its disk is lost too if wipe is set.
func (f *Fleet) Kill(coordinator int, wipe bool) {
	c := f.coordinators[coordinator]
	if wipe {
		clear(c.files)
		c.outlines.Clear()
	}
	if c.process != nil {
		c.kill()
	}
}

// Revive starts a coordinator on its saved files, unless it is running.
func (f *Fleet) Revive(coordinator int) {
	if c := f.coordinators[coordinator]; c.process == nil {
		c.start()
	}
}

// SetCores starts every coordinator again with so many cores, unless they have that many.
func (f *Fleet) SetCores(n int) {
	if n == f.config.Cores {
		return
	}
	f.config.Cores = n
	for i := range f.coordinators {
		f.Kill(i, false)
		f.Revive(i)
	}
}

// Stall makes a coordinator's process stand still, as on a host that is swapping.
func (f *Fleet) Stall(coordinator int, d time.Duration) {
	if p := f.coordinators[coordinator].process; p != nil {
		p.stall(d)
	}
}

// Connected reports whether every branch can be asked by every coordinator.
func (f *Fleet) Connected() bool {
	for _, b := range f.branches {
		if slices.ContainsFunc(b.peers, func(p *peer) bool {
			return !p.usable() || p.conn.epoch != b.epoch || p.conn.serverAlarm.ended || !p.open
		}) {
			return false
		}
	}
	return true
}

// Acknowledged returns how many batches each branch had acknowledged before t.
func (f *Fleet) Acknowledged(t time.Time) []uint64 {
	// A snapshot is worked out before its request arrives, but no answer names it until then.
	if now := f.time(); t.After(now) {
		t = now
	}
	counts := make([]uint64, len(f.branches))
	for i, b := range f.branches {
		counts[i] = b.seqAt(t)
	}
	return counts
}

// Loaded returns how many counters the branches were loaded with.
func (f *Fleet) Loaded() int64 { return f.loaded.Load() }

// Carried returns what a branch's link has carried.
func (f *Fleet) Carried(branch int) (up, down netmodel.Flow) {
	l := f.branches[branch].link
	return l.Up.Flow, l.Down.Flow
}

// Ports returns what the coordinators' ports have carried.
func (f *Fleet) Ports() (in, out netmodel.Flow) {
	for _, c := range f.coordinators {
		in, out = in.Add(c.port.In.Flow), out.Add(c.port.Out.Flow)
	}
	return in, out
}

// Done returns the work that the coordinators have done.
func (f *Fleet) Done() Work { return f.done }

// PeakUsage returns the most that a scheduler has held since the last call.
func (f *Fleet) PeakUsage() (peak schedule.Usage) {
	peak, f.peak = f.peak, schedule.Usage{}
	return peak
}
