package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/report"
)

// This file is the model of a coordinator's processors. All that it does is
// counted in units, each unit has a fixed cost, and the work waits its turn for a
// core. Nothing is timed, so a seed repeats its run on any machine.

// A Unit is something that a coordinator spends processor time on.
type Unit int

const (
	// A Packet is sent or received.
	Packet Unit = iota
	// Each packet also takes time on the Host, outside the process: in a tunnel, or in the kernel's network stack.
	Host
	// A Call is started and ended, and a Connection made.
	Call
	Connection
	// Reading a reply takes time for each part, for each of its bytes, and for each value or ceiling of the report that it gives.
	ReadPart
	ReadByte
	ReadNumber
	// Planning a round takes time for each branch, and more if it must make a guess. It also takes time
	// for each value or ceiling of the job's reports, and for each item that the last round's replies gave one by one.
	PlanBranch
	PlanGuess
	PlanNumber
	PlanEntry
	// A survey does far more with each value or ceiling.
	SurveyNumber
	// Taking a question and sending its answer take time for each branch.
	AnswerBranch
	units
)

var unitNames = [units]string{
	"packet", "host", "call", "connection", "read-part", "read-byte", "read-number", "plan-branch", "plan-guess", "plan-number", "plan-entry", "survey-number",
	"answer-branch",
}

func (u Unit) String() string { return unitNames[u] }

// Work counts each unit.
type Work [units]int

func (w *Work) add(more Work) {
	for u, n := range more {
		w[u] += n
	}
}

// Costs has the time of a core that each unit takes. It is a pflag.Value, written as "packet=30us,call=50us".
type Costs [units]time.Duration

// DefaultCosts are shares of a real coordinator's profile with 2,400 full-size branches (journal 784). ReadPart also
// bears the collector, the lock and saving. Host is 0, as where the machine has cores besides the coordinator's.
var DefaultCosts = Costs{
	Packet:       7 * time.Microsecond,
	Call:         45 * time.Microsecond,
	Connection:   2 * time.Millisecond,
	ReadPart:     20 * time.Microsecond,
	ReadByte:     4 * time.Nanosecond,
	ReadNumber:   4 * time.Nanosecond,
	PlanBranch:   time.Microsecond,
	PlanGuess:    4 * time.Microsecond,
	PlanNumber:   time.Nanosecond,
	PlanEntry:    200 * time.Nanosecond,
	SurveyNumber: 120 * time.Nanosecond,
	AnswerBranch: 2 * time.Microsecond,
}

// Of returns the time that some work takes.
func (c *Costs) Of(work Work) (d time.Duration) {
	for u, n := range work {
		d += c[u] * time.Duration(n)
	}
	return d
}

func (c *Costs) Type() string { return "COSTS" }

func (c *Costs) String() string {
	var settings []string
	for u, cost := range c {
		settings = append(settings, fmt.Sprintf("%v=%v", Unit(u), cost))
	}
	return strings.ReplaceAll(strings.Join(settings, ","), "µ", "u")
}

// Set changes the costs that are named. The name "all" stands for every one.
func (c *Costs) Set(text string) error {
	for setting := range strings.SplitSeq(text, ",") {
		name, value, _ := strings.Cut(setting, "=")
		cost, err := time.ParseDuration(value)
		switch u := slices.Index(unitNames[:], name); {
		case u < 0 && name != "all":
			return fmt.Errorf("there is no cost %q", name)
		case err != nil || cost < 0:
			return fmt.Errorf("%s takes a duration, such as 20us, not %q", name, value)
		case u < 0:
			*c = Costs(slices.Repeat([]time.Duration{cost}, len(c)))
		default:
			c[u] = cost
		}
	}
	return nil
}

// timeSlice is how long Go lets a goroutine run before it must queue again.
const timeSlice = 10 * time.Millisecond

// cores do work in the order in which it comes.
type cores struct {
	fleet *Fleet
	// freeAt has when each will have done all that it has been given.
	freeAt []time.Duration
	// starved is when the last work that had to wait over a second for one began.
	starved time.Duration
}

// take gives some time to the core that is free soonest, and returns when it will have passed.
func (c *cores) take(d time.Duration) time.Duration {
	first := 0
	for i, at := range c.freeAt {
		if at < c.freeAt[first] {
			first = i
		}
	}
	if c.freeAt[first] > c.fleet.now+time.Second {
		c.starved = c.freeAt[first]
	}
	c.freeAt[first] = max(c.freeAt[first], c.fleet.now) + d
	return c.freeAt[first]
}

// backlog returns how long new work waits for a core.
func (c *cores) backlog() time.Duration { return max(0, slices.Min(c.freeAt)-c.fleet.now) }

// spend returns when one of each of some units, which are short, will have been done.
func (c *cores) spend(some ...Unit) time.Duration {
	var d time.Duration
	for _, u := range some {
		c.fleet.done[u], d = c.fleet.done[u]+1, d+c.fleet.config.Costs[u]
	}
	return c.take(d)
}

// run does some work on one goroutine, a slice at a time, and then calls done.
func (c *cores) run(work Work, done func()) {
	c.fleet.done.add(work)
	c.runFor(c.fleet.config.Costs.Of(work), done)
}

func (c *cores) runFor(d time.Duration, done func()) {
	if d <= timeSlice {
		c.fleet.at(c.take(d), done)
		return
	}
	c.fleet.at(c.take(timeSlice), func() { c.runFor(d-timeSlice, done) })
}

func numbersIn(reply *report.Reply) int {
	if reply == nil || reply.Report == nil {
		return 0
	}
	return reply.Report.Values.Len() + reply.Report.Ceilings.Len()
}

// reading returns the work of decoding and checking a page.
func reading(parts []schedule.Part) (w Work) {
	for _, p := range parts {
		w[ReadPart], w[ReadByte], w[ReadNumber] = w[ReadPart]+1, w[ReadByte]+p.Bytes, w[ReadNumber]+numbersIn(p.Reply)
	}
	return w
}

// A backlog is what the next planning of a job must go through.
type backlog struct {
	numbers, entries int
	survey           bool
	// heard is when the job last had a reply.
	heard time.Duration
}

// backlogLife is longer than a job goes on after a reply.
const backlogLife = 20 * time.Minute

func (b *backlog) add(now time.Duration, reply *report.Reply) {
	b.heard = now
	b.numbers, b.entries = b.numbers+numbersIn(reply), b.entries+len(reply.Listed)
	if reply.Leaders != nil {
		b.entries += len(reply.Leaders.Entries) + len(reply.Leaders.Runners)
	}
}

// planning returns the work of a job's part in a task.
func (p *process) planning(j schedule.TaskJob) Work {
	w := Work{PlanBranch: j.Branches}
	if j.Guesses {
		w[PlanGuess] = j.Branches
	}
	if b := p.backlogs[j.Pin]; b != nil {
		w[PlanNumber], w[PlanEntry], b.entries = b.numbers, b.entries, 0
	}
	if j.Survey {
		p.backlogs[j.Pin] = cmp.Or(p.backlogs[j.Pin], &backlog{heard: p.fleet.now})
		p.backlogs[j.Pin].survey = true
		w[PlanNumber], w[SurveyNumber] = 0, w[PlanNumber]
	}
	return w
}
