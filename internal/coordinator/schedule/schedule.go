// Package schedule makes all of a coordinator's decisions about time: which
// questions to admit, who is asked when and what shares a message, how long to
// wait, and what to do between questions. It owns the links' time, the
// coordinator's port and the coordinator's memory.
//
// A [Scheduler] is a state machine with no I/O. Its caller reports events (a
// question, a reply, the end of a computation), calls [Scheduler.Advance], and
// carries out the [Actions] that come back. The caller owns the sockets, the clock
// and the goroutines, so the same code runs a real fleet and a simulated one.
//
// The files follow a question through:
//
//   - question.go gives it a job (job.go), or finds one that it can share.
//   - admission.go admits the job, and queue.go orders it among the others, by its cost (cost.go, drain.go).
//   - task.go has package plan lay out its next round, on a core of the caller's.
//   - round.go starts that round if there is memory for it (memory.go). A round is one read
//     for each of some branches. Reads share (waves.go) calls (calls.go), which leave as the port allows (port.go, replyslots.go).
//   - deadline.go ends the round when the replies that it lacks are not worth waiting for (straggler.go, blame.go, hopeless.go).
//     A second round may begin before the first has its last few replies (overlap.go).
//   - answer.go hands on the verdict, and a view (views.go) keeps what was learned.
//     Each branch's record (records.go) bounds it if that is lost.
//
// Between questions, upkeep.go keeps the catalogue (survey.go), the views (refresh.go) and the outlines (outlines.go) fresh.
package schedule

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"
	"unsafe"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/outline"
)

// Config sets up a Scheduler.
type Config struct {
	Secret   item.Secret
	Counters int
	// Hour is the length of the fleet's hour, which sets the steps of a sliding window; 0 means an hour.
	Hour time.Duration
	// Memory is the coordinator's limit in bytes, and HostMemory what its host has. See MemoryLimit.
	Memory, HostMemory int
	// Cores is how many the coordinator has; 0 means 8.
	Cores int
	// Progress returns the evidence on a call that has been sent and has not ended. It is called during Advance, and by Replied for its own call.
	Progress func(*Call) Progress
	// Backlog, if not nil, returns how long calls and packets now wait for a core. It is called during Advance.
	Backlog func() time.Duration
	// ReadOutline returns the contents of a file from UnsavedOutlines, or nil. Tasks call it, so it must not wait long.
	ReadOutline func(name string) []byte
	// NoUpkeep leaves the links alone between questions.
	// A yardstick or a test then sees only its own traffic. It is off because upkeep prepares familiar questions, and the bounds of missing
	// branches (journal 05 and 145). Only the plan tput and tests set it. The bytes that it saves were not measured.
	NoUpkeep bool
	// TPUTWholeLink lets the plan tput ignore Treetop's share of the links, so that a comparison cannot favour our own plan.
	TPUTWholeLink bool
	// Seed decides the tags by which branches tell one coordinator's views from another's, and the salts of names.
	Seed uint64
}

// A Question asks for the top K items of a selection, over the branches that
// match Where. With a Key it asks for that key's counters instead.
type Question struct {
	Selection item.Selection
	K         int
	// Also has the other counters that each item is to have. TPUT takes none.
	Also  item.CounterSet
	Key   string
	Where map[string][]string
	// Without names branches that are neither asked nor bounded, and are listed as missing.
	Without []string
	// Before and Rises are as in an answer.Question.
	Before item.Window
	Rises  int
	// Wait is how long to wait for slow branches and large transfers. With 0, deadline.go decides.
	Wait time.Duration
	// MaxAge lets an answer serve whose snapshots were asked for up to that long ago.
	MaxAge time.Duration
	// TPUT chooses the yardstick plan, which needs an Alpha. For the usual plan an Alpha is optional.
	TPUT  bool
	Alpha float64
	// Cold neither uses nor changes what the coordinator has learned. Nor does a question with an Alpha.
	Cold    bool
	Explain bool
	// Asker is the token or the address that the question counts against.
	Asker string
	// Tag names the question in Underway.
	Tag string
	// Admitted means that it has already waited, so it is not refused for what it seems to cost. It still
	// gets ErrBusy if there is no pin for it, or if its turn has not come by the last time at which it could start.
	Admitted bool
	// Sequel means that it is asked again, after an answer that could not be given. It then needs only a free pin.
	Sequel bool
	// Parts is nil unless it is one of several questions that make up a request.
	Parts *Parts
	// Waited is the time that its request has spent before this asking, which must not put off its end. Spend sets it and Due.
	Waited time.Duration
	// Due, if set, is when it must have its answer, even if that leaves branches out.
	Due time.Time
	// Hold, if set, keeps it from starting. The caller calls Release once Hold is closed.
	// It is admitted or refused at once all the same, and a refusal sets Hold to nil.
	Hold <-chan struct{}

	arrived time.Time
	// job is nil if the question was answered or refused as it arrived.
	job *job
}

// Anew returns a question to ask in place of one that was withdrawn.
func (q *Question) Anew(now time.Time) *Question {
	again := *q
	again.job = nil
	again.Spend(now, q.Waited+now.Sub(q.arrived))
	return &again
}

// An Answer is what came of a Question: an Outcome or an error.
type Answer struct {
	Question *Question
	Outcome  *answer.Outcome
	Err      error
}

// Actions are what the caller is to do, in this order. They are valid until the next event.
type Actions struct {
	// Send starts calls. Each ends with Replied, unless it is in a later Cancel.
	Send []*Call
	// Resume has the paged calls whose next page is wanted.
	Resume []*Call
	Cancel []*Call
	Reject []Rejection
	// Compute has tasks to Run, on any goroutine. Each ends with Computed.
	Compute []*Task
	Answers []Answer
	// Wake is when to call Advance again if nothing else happens.
	Wake time.Time
}

// A Scheduler decides for one coordinator. It is not safe for concurrent use.
type Scheduler struct {
	config Config
	random *rand.Rand
	// salts is a secure generator, since a rogue that could predict a salt could forge a short name.
	salts *rand.ChaCha8
	fleet
	queue
	waves
	views
	upkeep
	records
	outlines
	mirroring

	lastPin uint64
	// prices has the usual cost of each kind of question.
	prices map[kind]price
	// jobBytes is the memory that jobs hold for their replies, and stateBytes what their plans hold beside that.
	jobBytes, stateBytes int
	// forPlan is room for planBranches.
	forPlan []plan.Branch
	// computing counts the tasks under way for each priority, and computingSmall those that are small.
	computing      [priorities]int
	computingSmall int
	// portFree is when the pause after the last call ends.
	portFree time.Time
	// oldestsTurn alternates from one burst of calls to the next: see portOrder.
	oldestsTurn bool
	// repliesDue has the bookings that each priority minds.
	repliesDue [priorities]replySlots
	// These are of questions' replies: see fillOf.
	familiarFill, otherFill fill
	// resumed is when the process last ran again after standing still.
	resumed time.Time
	used    Used
	// wake is what the last Actions asked for, and out what the next will be.
	wake time.Time
	out  Actions
}

// stallAfter is how late a call of Advance must be to show that the process stood still.
const stallAfter = 150 * time.Millisecond

// New returns a Scheduler that knows of no branch yet.
func New(config Config) *Scheduler {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], config.Seed)
	s := &Scheduler{config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), salts: rand.NewChaCha8(seed)}
	s.numbers = map[string]int{}
	s.all = map[viewKey]*view{}
	s.shelf = outline.NewShelf(config.ReadOutline)
	s.askers = map[string]*asker{}
	s.claims = map[claimKey]*queueClaim{}
	s.promised = map[*Parts]*job{}
	s.prices = map[kind]price{}
	s.counters = make([]counter, config.Counters)
	for i := range s.counters {
		s.counters[i].tag = s.newTag()
		s.counters[i].watcher = &plan.Watcher{}
	}
	return s
}

func (s *Scheduler) newTag() uint32 { return 1<<27 | s.random.Uint32()>>5 }

// Advance does what is due, and returns all that has been decided since it was last called.
func (s *Scheduler) Advance(now time.Time) Actions {
	s.noticeStall(now)
	s.noteTrouble(now)
	s.startUpkeep(now)
	s.wake = s.next
	s.startRounds(now)
	s.endRounds(now)
	s.startJobs(now)
	s.sendCalls(now)
	s.planRounds(now)
	out := s.out
	s.out, out.Wake = Actions{}, s.wake
	return out
}

func (s *Scheduler) noticeStall(now time.Time) {
	if !s.wake.IsZero() && now.Sub(s.wake) > stallAfter {
		s.resumed = now
	}
}

// wakeBy has Advance called again no later than at.
func (s *Scheduler) wakeBy(at time.Time) {
	if at.Before(s.wake) {
		s.wake = at
	}
}

// Underway describes the questions that are waiting for their answers.
func (s *Scheduler) Underway(now time.Time) []client.Progress {
	underway, questions := []client.Progress{}, []*Question{}
	for _, j := range s.jobs {
		questions = append(questions, j.questions...)
	}
	for _, q := range questions {
		p := client.Progress{Tag: q.Tag, Seconds: now.Sub(q.arrived).Seconds()}
		if len(q.job.rounds) > 0 {
			r := q.job.rounds[len(q.job.rounds)-1]
			p.Round = len(q.job.rounds)
			p.Purpose = r.Purpose
			p.Asked = r.Asked
			p.Answered = r.Answered
			p.BytesReceived = r.BytesReceived
		}
		underway = append(underway, p)
	}
	return underway
}

// Usage is what a Scheduler holds and has done.
type Usage struct {
	Views int
	// CacheBytes are in views and catalogues, and JobBytes set aside for the jobs under way.
	CacheBytes, JobBytes int
	UpkeepRounds         int
	// Covered is the share of the keys that a census has permitted.
	Covered float64
	// OldestJob is when the oldest job under way began, or zero if there is none.
	OldestJob time.Time
	Used
}

// Used counts what shows whether the coordinator's own host limits it.
type Used struct {
	Reads int
	// PortSeconds is the time for which calls have been planned to take the port.
	PortSeconds float64
	// PressedSeconds is the time for which questions have had to wait for the cores.
	PressedSeconds float64
	// EvictedBytes is of the reports that views in regular use have lost for lack of memory.
	EvictedBytes int
}

// Usage returns the present figures.
func (s *Scheduler) Usage() Usage {
	usage := Usage{Views: len(s.all), CacheBytes: s.cacheBytes(), JobBytes: s.jobBytes + s.stateBytes, UpkeepRounds: s.upkeepRounds, Used: s.used}
	usage.Covered = s.covered()
	for _, j := range s.jobs {
		usage.JobBytes += int(unsafe.Sizeof(*j))
		if usage.OldestJob.IsZero() || j.arrived.Before(usage.OldestJob) {
			usage.OldestJob = j.arrived
		}
	}
	return usage
}

func (s *Scheduler) planFleet() plan.Fleet {
	return plan.Fleet{
		Secret: s.config.Secret, Revoked: s.Revoked,
		Port: min(s.Port.Packets*packetBytes*2/3, s.Port.Bytes), Replies: float64(s.memory() / 2 / unpacked),
	}
}

func seconds(s float64) time.Duration { return time.Duration(min(s, 1e6) * float64(time.Second)) }

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func without[T comparable](list []T, x T) []T {
	return slices.DeleteFunc(list, func(y T) bool { return y == x })
}
