// Package replybudget bounds the memory of requests and of replies that have not been read.
//
// The scheduler counts the memory of a question's job. A Budget counts the rest: the question's text, from its arrival,
// and its answer, until the asker has read it. A ranking is worded only once there is room for it. Any other
// request knows its size beforehand, and gets its room before it is asked (work.go).
package replybudget

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/schedule"
)

const (
	// A question's text is held several times over, and some copies are escaped.
	textCopies = 16
	// A text or an answer of up to smallBytes is counted, but never waits. A connection takes about as much.
	smallBytes = 64 << 10
	// An answer waits roomPatience for room. Meanwhile an asker that holds more, and has been reading for slowReader, is hung up on.
	roomPatience, slowReader = 5 * time.Second, 2 * time.Second
	// Each new asker may hold the room for slowReader before it is known not to read. So the answer of an asker that has not been
	// slow joins the queue anew after each roomPatience, until longPatience after its request came.
	longPatience = time.Minute
	// An asker's pace is the longest that it has held a large answer in the last paceMemory, and newPace until it has held one.
	paceMemory, newPace = 10 * time.Minute, slowReader / 2
	// An asker queues as if it had come paceWeight times its pace later. A quick reader then waits only for the newcomers
	// that came 3 s before it, and a newcomer likewise for slow readers. Those give up in time for it to have its turn.
	paceWeight = 3
)

// ErrUnread means that an answer was dropped for lack of memory.
var ErrUnread = errors.New("answers that have not been read yet fill the coordinator's memory")

// errCrowded is ErrUnread for an answer that had no memory even to wait in.
var errCrowded = fmt.Errorf("%w", ErrUnread)

// A Budget shares a limit among askers. It is safe for concurrent use.
type Budget struct {
	mu           sync.Mutex
	limit, bytes int
	byAsker      map[string]int
	// large has the visits that hold more than smallBytes of answers, and waiting those that wait for room.
	large, waiting map[*visit]bool
	// turns has the askers with an answer that waits, and lastTurn is the highest number that one has had.
	turns    map[string]*turn
	lastTurn int
	paces    map[string]pace
	swept    time.Time
	// parked has each asker's visit whose reply is on the disk. slowWrites counts the calls of writeFile that are overdue.
	parked     map[string]*visit
	slowWrites int
	writeFile  func(dir string, body []byte, all int) *os.File
	// crowdedOut counts the visits that were dropped, and wait to ask again.
	crowdedOut int
	// askingAgain means that a visit which was dropped is getting its outcome anew.
	askingAgain bool
	// freed is closed and replaced when there may be more room, or one that waits is dropped.
	freed chan struct{}
	workRoom
}

// A turn is an asker's place among those that wait, and the bytes that it waits for. It goes to the
// back when one of its answers stops waiting, is hung up on or ends. Otherwise its next answer could take the room that was freed for another's.
type turn struct {
	place         time.Time
	number, bytes int
	// used is how long the asker has held room while others of its answers waited. If that is longer, it counts as its pace.
	used time.Duration
}

func (t *turn) before(other *turn) bool {
	return cmp.Or(t.place.Compare(other.place), t.number-other.number) < 0
}

// A pace is how long an asker held an answer, and when.
type pace struct {
	held time.Duration
	at   time.Time
}

// New returns a Budget with no room yet.
func New() *Budget {
	return &Budget{
		byAsker: map[string]int{}, large: map[*visit]bool{}, waiting: map[*visit]bool{}, turns: map[string]*turn{}, paces: map[string]pace{},
		parked: map[string]*visit{}, writeFile: writeUnnamed, freed: make(chan struct{}),
		workRoom: workRoom{workByAsker: map[string]int{}, claims: map[claimKey]*claim{}, line: map[*claim]bool{}},
	}
}

// SetLimit sets how many bytes all askers may hold together.
func (b *Budget) SetLimit(limit int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limit = limit
}

// A visit is one request, which may put several questions. Its budget's mu guards it.
type visit struct {
	budget *Budget
	asker  string
	hangUp func()
	came   time.Time
	// It holds bytes, of which answers are for those. It began to wait, or became large, at since.
	bytes, answers int
	since          time.Time
	// work is what it counts for in the room for work.
	work int
	// While it waits it keeps an outcome alive, which takes keeps bytes.
	outcome *answer.Outcome
	keeps   int
	// dropped means that there is no memory for it to wait.
	dropped bool
	// wording means that its reply is not ready yet, so its asker has nothing to read.
	wording bool
	// If its reply is parked, file has that, in onDisk bytes.
	file   *os.File
	onDisk int
}

type visitKey struct{}

// Attend counts a request of so many bytes against its asker until done is called, and likewise the answers to the questions that are
// asked under the returned context. hangUp must make the writing of the reply fail. The error is schedule.ErrBusy.
func (b *Budget) Attend(ctx context.Context, asker string, bytes int, hangUp func()) (_ context.Context, done func(), err error) {
	bytes *= textCopies
	b.mu.Lock()
	defer b.mu.Unlock()
	// An asker may hold as much as it leaves free.
	if bytes > smallBytes && b.byAsker[asker]+bytes > b.limit-b.bytes {
		return nil, nil, schedule.ErrBusy
	}
	for other := range b.waiting {
		if other.asker == asker && time.Since(other.since) > slowReader {
			return nil, nil, schedule.ErrBusy
		}
	}
	v := &visit{budget: b, asker: asker, hangUp: hangUp, came: time.Now()}
	v.add(bytes)
	return context.WithValue(ctx, visitKey{}, v), v.end, nil
}

func (v *visit) add(bytes int) {
	b := v.budget
	v.bytes, b.bytes = v.bytes+bytes, b.bytes+bytes
	b.byAsker[v.asker] += bytes
	if b.byAsker[v.asker] == 0 {
		delete(b.byAsker, v.asker)
	}
}

func (v *visit) end() {
	if v.file != nil {
		_ = v.file.Close() // it has only been read since
	}
	b := v.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	v.add(-v.bytes)
	v.endWork()
	if b.parked[v.asker] == v {
		delete(b.parked, v.asker)
		b.notePace(v)
	}
	if b.large[v] {
		delete(b.large, v)
		b.notePace(v)
		b.wake()
	}
}

func (b *Budget) wake() {
	close(b.freed)
	b.freed = make(chan struct{})
}

// notePace records how long a large visit held its room. Quick reads do not make up for a slow one, or an asker could alternate.
func (b *Budget) notePace(v *visit) {
	if time.Since(b.swept) > paceMemory/10 {
		b.swept = time.Now()
		maps.DeleteFunc(b.paces, func(_ string, p pace) bool { return time.Since(p.at) > paceMemory })
	}
	held := min(time.Since(v.since), slowReader)
	if held >= b.paces[v.asker].held {
		b.paces[v.asker] = pace{held, time.Now()}
	}
	if t := b.turns[v.asker]; t != nil {
		t.used = min(t.used+held, slowReader)
		b.sendBack(v.asker)
	}
}

// Reserve waits until the context's request, if it has one, can hold so many more bytes of answers.
func Reserve(ctx context.Context, bytes int) error { return ReserveKeeping(ctx, bytes, nil, 0) }

// ReserveKeeping is Reserve for an answer whose outcome takes keeps bytes while it waits.
func ReserveKeeping(ctx context.Context, bytes int, outcome *answer.Outcome, keeps int) error {
	v, _ := ctx.Value(visitKey{}).(*visit)
	if v == nil {
		return nil
	}
	b, began := v.budget, time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	defer delete(b.waiting, v)
	queued, joined := false, began
	// One that holds much already must not wait, since others may be waiting for it.
	for v.answers+bytes > smallBytes && !b.large[v] && !b.hasRoom(v.asker, bytes) {
		if !queued {
			queued = true
			b.want(v.asker, bytes)
			defer b.want(v.asker, -bytes)
			continue // its place may be the first
		}
		if !b.waiting[v] && !v.dropped {
			v.since, v.outcome, v.keeps, b.waiting[v] = began, outcome, keeps, true
			b.shortenQueue()
		}
		if v.dropped {
			return errCrowded
		}
		expired := time.Since(joined) > roomPatience
		if expired && !b.mayWaitOn(v) || time.Since(began) > roomPatience && time.Since(v.came) > longPatience {
			return ErrUnread
		}
		if expired {
			joined = time.Now()
			b.sendBack(v.asker)
		}
		b.hangUpFor(v, anyVisit)
		b.pause(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	v.add(bytes)
	v.answers += bytes
	if v.answers > smallBytes && !b.large[v] {
		v.since, b.large[v] = time.Now(), true
		b.sendBack(v.asker)
	}
	return nil
}

// Wording says that the context's reply is not ready, until done is called. Its asker's time starts then.
func Wording(ctx context.Context) (done func()) {
	v, _ := ctx.Value(visitKey{}).(*visit)
	if v == nil {
		return func() {}
	}
	set := func(wording bool) {
		v.budget.mu.Lock()
		defer v.budget.mu.Unlock()
		v.wording, v.since = wording, time.Now()
		if !wording && v.answers > smallBytes {
			v.budget.large[v] = true
		}
	}
	set(true)
	return func() { set(false) }
}

// mayWaitOn reports whether a visit's asker has not been slower than a new one is taken to be.
func (b *Budget) mayWaitOn(v *visit) bool {
	for other := range b.large {
		if other.asker == v.asker && time.Since(other.since) > newPace {
			return false
		}
	}
	return b.paceOf(v.asker) <= newPace
}

// paceOf returns an asker's pace, in which a parked reply counts while it is being read.
func (b *Budget) paceOf(asker string) time.Duration {
	p, known := b.paces[asker]
	if !known {
		p.held = newPace
	}
	if v := b.parked[asker]; v != nil {
		return max(p.held, min(time.Since(v.since), slowReader))
	}
	return p.held
}

// hasRoom reports whether an answer fits beside those whose turn comes first. One alone may take any amount.
func (b *Budget) hasRoom(asker string, bytes int) bool {
	own, ahead := b.turns[asker], 0
	for _, t := range b.turns {
		if own == nil || t.before(own) {
			ahead += t.bytes
		}
	}
	return len(b.large) == 0 && ahead == 0 || b.bytes+ahead+bytes <= b.limit
}

// want changes the bytes that an asker waits for.
func (b *Budget) want(asker string, bytes int) {
	if b.turns[asker] == nil {
		b.turns[asker] = &turn{}
	}
	if b.turns[asker].bytes == 0 || bytes < 0 {
		b.sendBack(asker)
	}
	b.turns[asker].bytes += bytes
	if b.turns[asker].bytes == 0 {
		delete(b.turns, asker)
	}
}

func (b *Budget) sendBack(asker string) {
	if t := b.turns[asker]; t != nil {
		b.lastTurn++
		t.place, t.number = time.Now().Add(paceWeight*max(b.paceOf(asker), t.used)), b.lastTurn
	}
}

// shortenQueue drops the last answers in the queue until the outcomes of the rest fit the limit.
func (b *Budget) shortenQueue() {
	for b.keptByWaiting() > b.limit {
		var last *visit
		for v := range b.waiting {
			if last == nil || b.turns[last.asker].before(b.turns[v.asker]) || v.asker == last.asker && v.since.After(last.since) {
				last = v
			}
		}
		last.dropped = true
		delete(b.waiting, last)
		b.wake()
	}
}

// keptByWaiting returns the memory of the outcomes that wait for room. Many may wait with the same one.
func (b *Budget) keptByWaiting() (bytes int) {
	seen := map[*answer.Outcome]bool{}
	for v := range b.waiting {
		if !seen[v.outcome] {
			seen[v.outcome], bytes = true, bytes+v.keeps
		}
	}
	return bytes
}

func anyVisit(*visit) bool { return true }

// hangUpFor ends, among some visits, the oldest slow reader of the asker that holds most, if that is more than the waiting visit's asker holds.
func (b *Budget) hangUpFor(waiting *visit, among func(*visit) bool) {
	var worst *visit
	most := b.byAsker[waiting.asker]
	for v := range b.large {
		held := b.byAsker[v.asker]
		if among(v) && !v.wording && time.Since(v.since) > slowReader && (held > most || worst != nil && held == most && v.since.Before(worst.since)) {
			worst, most = v, held
		}
	}
	if worst != nil {
		b.sendBack(worst.asker)
		worst.hangUp()
	}
}
