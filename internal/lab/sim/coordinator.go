package sim

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// The periods are those of package engine.
const (
	observeEvery = time.Second
	saveEvery    = 250 * time.Millisecond
	hintsEvery   = 5 * time.Second
	// advanceEvery is how long events gather before the scheduler is advanced.
	advanceEvery = 500 * time.Microsecond
	// nominalRTT stands in for the round trip of a branch that is not connected, in seconds.
	nominalRTT = 0.6
)

// ErrDown is the error of a question that no coordinator lived to answer.
var ErrDown = errors.New("no coordinator is running")

// A coordinator is a host: its port, its disk and its process.
type coordinator struct {
	fleet *Fleet
	// peers is by branch.
	peers []*peer
	port  *netmodel.Port
	// files are written only if a process comes to read them.
	files map[string]func(io.Writer) error
	// outlines is like files, but tasks read it.
	outlines sync.Map
	// process is nil while it is down.
	process *process
	// moves is by how many places the client that was given this coordinator has moved on.
	moves int
}

// settleLimit is the longest that a new process holds questions while its branches connect.
const settleLimit = 30 * time.Second

func (c *coordinator) ready() bool {
	p := c.process
	if p != nil && !p.wasReady {
		p.wasReady = c.fleet.now-p.started >= settleLimit || !slices.ContainsFunc(c.peers, func(p *peer) bool { return p.open && (p.conn == nil || !p.conn.greeted) })
	}
	return p != nil && p.wasReady
}

// A process drives one scheduler, as package engine does.
type process struct {
	*coordinator
	scheduler *schedule.Scheduler
	started   time.Duration
	wasReady  bool
	cores     cores
	links     *protocol.Fleet
	// backlogs is by a job's pin.
	backlogs map[uint64]*backlog
	// members and rows have the branches of that version of the roster as last observed, by place.
	members []*peer
	rows    []schedule.Branch
	roster  *answer.Roster
	calls   map[*schedule.Call]*call
	// askers wait for the scheduler, and answered for a core to send their answers.
	askers, answered []*asker
	// advanceAt is when the scheduler is next advanced, and stalledUntil when the process runs again.
	advanceAt, stalledUntil time.Duration
	// stalled has what is to be done then.
	stalled  []func()
	mirrored map[*coordinator]mirrored
	// shunned means that it is stopping or known to be frozen, and gets no new questions.
	shunned bool
}

// An asker waits for the answer to one question.
type asker struct {
	question *schedule.Question
	// done is nil once it has been called.
	done func(*answer.Outcome, error)
	// withdrawn means that the scheduler has been told. An answer may be in its next actions even so.
	withdrawn bool
}

func (a *asker) finish(outcome *answer.Outcome, err error) {
	if done := a.done; done != nil {
		a.done = nil
		done(outcome, err)
	}
}

func (c *coordinator) start() {
	f := c.fleet
	p := &process{coordinator: c, started: f.now, calls: map[*schedule.Call]*call{}}
	p.scheduler = schedule.New(schedule.Config{
		Secret: f.secret, Counters: counters, Hour: f.config.Hour, Memory: f.config.Memory, Cores: f.config.Cores, Seed: f.random.Uint64(), Progress: p.progress,
		Backlog:     func() time.Duration { return p.cores.backlog() },
		ReadOutline: c.readOutline, TPUTWholeLink: f.config.TPUTWholeLink,
	})
	p.cores, p.backlogs = cores{fleet: f, freeAt: make([]time.Duration, f.config.Cores)}, map[uint64]*backlog{}
	// The operator has told the coordinator what its port carries.
	p.links = protocol.NewFleet(link.DefaultShare, f.config.Port.PacketsPerSecond, f.config.Port.Kbps)
	for _, name := range slices.Sorted(maps.Keys(c.files)) {
		var file bytes.Buffer
		if err := errors.Join(c.files[name](&file), p.scheduler.Load(f.time(), name, file.Bytes())); err != nil {
			f.failf("the saved file %s cannot be loaded: %v", name, err)
		}
	}
	c.process = p
	for _, peer := range c.peers {
		peer.review()
	}
	// Upkeep starts with the first look at the fleet, and must not be planned for the first few branches.
	p.every(observeEvery, func() {
		if c.ready() && f.now >= Start+f.config.Loading {
			p.observe()
			p.nudge()
		}
	})
	p.every(saveEvery, p.save)
	if f.config.Coordinators > 1 && !f.config.OutOfTouch {
		p.mirrored = map[*coordinator]mirrored{}
		p.every(mirrorEvery, p.mirror)
	}
	p.every(hintsEvery, p.exchangeHints)
	p.every(time.Minute, func() {
		maps.DeleteFunc(p.backlogs, func(_ uint64, b *backlog) bool { return f.now-b.heard > backlogLife })
	})
}

func (c *coordinator) kill() {
	p := c.process
	c.process = nil
	for _, peer := range c.peers {
		peer.conn = nil
		peer.review()
	}
	for _, a := range slices.Concat(p.askers, p.answered) {
		a.finish(nil, ErrDown)
	}
}

// do runs something in the process: now, or when it has stopped standing still, or never if it is dead.
func (p *process) do(run func()) {
	switch {
	case p.process != p:
	case p.fleet.now < p.stalledUntil || len(p.stalled) > 0:
		p.stalled = append(p.stalled, run)
	default:
		run()
	}
}

func (p *process) stall(d time.Duration) {
	p.stalledUntil = max(p.stalledUntil, p.fleet.now+d)
	p.fleet.at(p.stalledUntil, func() {
		stalled := p.stalled
		p.stalled = nil
		for _, run := range stalled {
			p.do(run)
		}
	})
}

func (p *process) every(period time.Duration, run func()) {
	p.fleet.every(period, func() bool {
		if p.process == p && p.fleet.now >= p.stalledUntil {
			run()
		}
		return p.process == p
	})
}

func (p *process) nudge() { p.advanceBy((p.fleet.now/advanceEvery + 1) * advanceEvery) }

func (p *process) advanceBy(at time.Duration) {
	if p.advanceAt != 0 && p.advanceAt <= at {
		return
	}
	p.advanceAt = at
	p.fleet.at(at, func() {
		if p.advanceAt == at {
			p.do(p.advance)
		}
	})
}

// advance carries out the scheduler's actions.
func (p *process) advance() {
	f := p.fleet
	p.advanceAt = 0
	actions := p.scheduler.Advance(f.time())
	for _, c := range actions.Send {
		p.send(c)
	}
	for _, c := range actions.Resume {
		if call := p.calls[c]; call != nil {
			f.after(0, func() { p.do(call.resume) })
		}
	}
	for _, c := range actions.Cancel {
		if call := p.calls[c]; call != nil {
			call.end()
		}
	}
	for _, r := range actions.Reject {
		f.failf("the honest %s was rejected: %v", p.members[r.Place].branch.Name, r.Why)
	}
	for _, task := range actions.Compute {
		p.compute(task)
	}
	for _, got := range actions.Answers {
		i := slices.IndexFunc(p.askers, func(a *asker) bool { return a.question == got.Question })
		if i < 0 {
			f.failf("a question was answered twice, or after it was withdrawn")
			continue
		}
		a := p.askers[i]
		p.askers = slices.Delete(p.askers, i, i+1)
		if got.Err != nil {
			a.finish(nil, got.Err)
			continue
		}
		p.answered = append(p.answered, a)
		p.cores.run(Work{AnswerBranch: len(p.members)}, func() {
			p.answered = slices.DeleteFunc(p.answered, func(other *asker) bool { return other == a })
			if file, due := p.scheduler.UnsavedHeads(false); due {
				p.write([]schedule.File{file})
			}
			a.finish(got.Outcome, nil)
		})
	}
	if len(actions.Compute) > 0 {
		p.noteUsage()
	}
	p.askers = slices.DeleteFunc(p.askers, func(a *asker) bool { return a.withdrawn })
	p.advanceBy(max(actions.Wake.Sub(origin), f.now+1))
}

func (p *process) send(c *schedule.Call) {
	peer := p.members[c.Place]
	if !peer.usable() {
		p.fleet.after(0, func() {
			p.do(func() {
				p.scheduler.Replied(p.fleet.time(), c, c.Failed(notConnected))
				p.nudge()
			})
		})
		return
	}
	p.calls[c] = peer.conn.call(c)
}

// compute runs a task, and tells the scheduler once the cores have spent the time that it is charged.
func (p *process) compute(task *schedule.Task) {
	f, jobs := p.fleet, task.Jobs()
	var all Work
	var running sync.WaitGroup
	left := len(jobs)
	for _, j := range jobs {
		work := p.planning(j)
		all.add(work)
		p.cores.run(work, func() {
			left--
			if left > 0 {
				return
			}
			running.Wait()
			p.do(func() {
				p.scheduler.Computed(f.time(), task)
				p.nudge()
			})
		})
	}
	if f.config.Timed == nil {
		running.Go(task.Run)
		return
	}
	began := time.Now()
	task.Run()
	f.config.Timed(all, time.Since(began))
}

var notConnected = unreachable("it is not connected, or is silent")

// observe tells the scheduler of the roster, and of every branch and link.
func (p *process) observe() {
	f := p.fleet
	p.members, p.rows, p.roster = p.members[:0], p.rows[:0], f.published
	for _, b := range f.roster {
		p.members, p.rows = append(p.members, p.peers[b.Index]), append(p.rows, p.peers[b.Index].row())
	}
	var port schedule.Port
	port.Packets, port.Bytes = p.links.Port(f.now)
	p.scheduler.Observe(schedule.Fleet{Roster: p.roster, Branches: p.rows, Port: port, Troubled: p.links.Troubled()})
	p.noteUsage()
}

// observeChanges tells the scheduler of the branches that have come, gone or restarted.
func (p *process) observeChanges() {
	if p.roster != p.fleet.published {
		p.observe()
		return
	}
	for place, peer := range p.members {
		if row := &p.rows[place]; row.Epoch != peer.answering() {
			*row = peer.row()
			p.scheduler.ObserveBranch(place, row)
		}
	}
}

// answering returns the epoch of the process that can be asked, or 0 if there is none.
func (p *peer) answering() uint64 {
	if !p.usable() {
		return 0
	}
	return p.conn.epoch
}

func (p *peer) row() schedule.Branch {
	b := p.branch
	rate := float64(b.NominalKbps) * 1000 / 8
	row := schedule.Branch{Name: b.Name, Nominal: rate, Epoch: p.answering(), LastContact: b.fleet.time()}
	if row.Epoch == 0 {
		row.Absence, row.LastContact = notConnected, origin.Add(p.lostAt)
		row.Link = plan.Link{RTT: nominalRTT, Up: rate, Down: rate, Share: link.DefaultShare}
		return row
	}
	s := p.conn.caller.Stats(b.fleet.now)
	row.Slowed, row.Harmed, row.Untested = s.Slowed, s.Harmed, s.Untested
	row.Link = plan.Link{RTT: s.RTT.Seconds(), Up: s.Up, Down: s.Down, UpCredit: s.UpCredit, DownCredit: s.DownCredit, Share: s.Share}
	if misjudge := b.fleet.config.Misjudge; misjudge != nil {
		misjudge(b.Index, &row)
	}
	return row
}

func (p *process) noteUsage() {
	usage, peak := p.scheduler.Usage(), &p.fleet.peak
	peak.Views = max(peak.Views, usage.Views)
	if usage.CacheBytes+usage.JobBytes > peak.CacheBytes+peak.JobBytes {
		peak.CacheBytes, peak.JobBytes = usage.CacheBytes, usage.JobBytes
	}
	peak.UpkeepRounds = usage.UpkeepRounds
}

func (p *process) progress(scheduled *schedule.Call) (progress schedule.Progress) {
	if c := p.calls[scheduled]; c != nil && c.sent != nil {
		progress = c.sent.Progress(p.fleet.now)
	}
	return progress
}

func (p *process) save() {
	p.write(p.scheduler.Unsaved(p.fleet.time(), false))
	for _, file := range p.scheduler.UnsavedOutlines() {
		if file.Write != nil {
			p.outlines.Store(file.Name, file.Write)
		}
	}
}

func (c *coordinator) readOutline(name string) []byte {
	var file bytes.Buffer
	if write, found := c.outlines.Load(name); found {
		_ = write.(func(io.Writer) error)(&file) // a buffer cannot fail
	}
	return file.Bytes()
}

func (p *process) write(files []schedule.File) {
	for _, file := range files {
		p.files[file.Name] = file.Write
		if file.Write == nil {
			delete(p.files, file.Name)
		}
	}
}

func (p *process) exchangeHints() {
	f := p.fleet
	var theirs []schedule.Hint
	for _, name := range slices.Sorted(maps.Keys(f.hints)) {
		theirs = append(theirs, f.hints[name])
	}
	maps.Copy(f.hints, p.scheduler.ExchangeHints(f.time(), theirs))
	p.nudge()
}

// ask calls done once: with the question's outcome, or with ErrDown, or with ErrWithdrawn at the deadline.
func (p *process) ask(q *schedule.Question, deadline time.Duration, done func(*answer.Outcome, error)) {
	a := &asker{question: q, done: done}
	p.askers = append(p.askers, a)
	p.do(func() {
		p.observeChanges()
		p.scheduler.Ask(p.fleet.time(), q)
		p.nudge()
	})
	p.fleet.at(deadline, func() { p.giveUp(a, ErrWithdrawn) })
}

// giveUp ends a question with an error, unless it has ended.
func (p *process) giveUp(a *asker, err error) {
	if a.done == nil {
		return
	}
	a.finish(nil, err)
	p.do(func() {
		a.withdrawn = true
		p.scheduler.Withdraw(p.fleet.time(), a.question)
		p.nudge()
	})
}
