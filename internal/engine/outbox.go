package engine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/answer"
	"github.com/fernway/treetop/internal/roster"
	"github.com/fernway/treetop/internal/schedule"
)

// The scheduler counts the memory of a question's job. The outbox counts the rest: the question's text, from its arrival,
// and its answer, until the asker has read it. An answer is worded only once there is room for it.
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
	// rowBytes and snapshotBytes are what those take in an answer, as values and then as JSON, without a row's key.
	rowBytes, snapshotBytes = 400, 400
	// branchBytes is the same for a branch's state, without its labels.
	branchBytes = 1000
)

// ErrUnread means that an answer was dropped for lack of memory.
var ErrUnread = errors.New("answers that have not been read yet fill the coordinator's memory")

type outbox struct {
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
	// freed is closed and replaced when a large one ends, or one that waits is dropped.
	freed chan struct{}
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

func newOutbox() *outbox {
	return &outbox{byAsker: map[string]int{}, large: map[*visit]bool{}, waiting: map[*visit]bool{}, turns: map[string]*turn{}, paces: map[string]pace{}, freed: make(chan struct{})}
}

func (o *outbox) setLimit(limit int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.limit = limit
}

// A visit is one request, which may put several questions. Its outbox's mu guards it.
type visit struct {
	outbox *outbox
	asker  string
	hangUp func()
	came   time.Time
	// It holds bytes, of which answers are for those. It began to wait, or became large, at since.
	bytes, answers int
	since          time.Time
	// While it waits it keeps an outcome alive, which takes keeps bytes.
	outcome *answer.Outcome
	keeps   int
	// dropped means that there is no memory for it to wait.
	dropped bool
}

type visitKey struct{}

// Attend counts a request of so many bytes against its asker until done is called, and likewise the answers to the questions that are
// asked under the returned context. hangUp must make the writing of the reply fail. The error is schedule.ErrBusy.
func (e *Engine) Attend(ctx context.Context, asker string, bytes int, hangUp func()) (_ context.Context, done func(), err error) {
	o, bytes := e.outbox, textCopies*bytes
	o.mu.Lock()
	defer o.mu.Unlock()
	// An asker may hold as much as it leaves free.
	if bytes > smallBytes && o.byAsker[asker]+bytes > o.limit-o.bytes {
		return nil, nil, schedule.ErrBusy
	}
	for other := range o.waiting {
		if other.asker == asker && time.Since(other.since) > slowReader {
			return nil, nil, schedule.ErrBusy
		}
	}
	v := &visit{outbox: o, asker: asker, hangUp: hangUp, came: time.Now()}
	v.add(bytes)
	return context.WithValue(ctx, visitKey{}, v), v.end, nil
}

func (v *visit) add(bytes int) {
	o := v.outbox
	v.bytes, o.bytes = v.bytes+bytes, o.bytes+bytes
	o.byAsker[v.asker] += bytes
	if o.byAsker[v.asker] == 0 {
		delete(o.byAsker, v.asker)
	}
}

func (v *visit) end() {
	o := v.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	v.add(-v.bytes)
	if o.large[v] {
		delete(o.large, v)
		o.notePace(v)
		o.wake()
	}
}

func (o *outbox) wake() {
	close(o.freed)
	o.freed = make(chan struct{})
}

// notePace records how long a large visit held its room. Quick reads do not make up for a slow one, or an asker could alternate.
func (o *outbox) notePace(v *visit) {
	if time.Since(o.swept) > paceMemory/10 {
		o.swept = time.Now()
		maps.DeleteFunc(o.paces, func(_ string, p pace) bool { return time.Since(p.at) > paceMemory })
	}
	held := min(time.Since(v.since), slowReader)
	if held >= o.paces[v.asker].held {
		o.paces[v.asker] = pace{held, time.Now()}
	}
	if t := o.turns[v.asker]; t != nil {
		t.used = min(t.used+held, slowReader)
		o.sendBack(v.asker)
	}
}

// Reserve waits until there is room to write an answer that the coordinator has kept.
func (a *Answer) Reserve(ctx context.Context) error {
	bytes := snapshotBytes * a.Branches
	for _, it := range a.Items {
		bytes += rowBytes*(1+len(it.Also)) + jsonBytes(it.Key)
	}
	return reserve(ctx, bytes, nil, 0)
}

// Reserve waits until there is room for a reply that takes so many bytes.
func Reserve(ctx context.Context, bytes int) error { return reserve(ctx, bytes, nil, 0) }

// ReserveListing waits until there is room to write something about each branch of a roster, with its labels.
func ReserveListing(ctx context.Context, r *roster.Roster) error {
	bytes := branchBytes * len(r.Entries)
	for _, entry := range r.Entries {
		for label, value := range entry.Labels {
			bytes += len(`"":"",`) + len(label) + jsonBytes(value)
		}
	}
	return reserve(ctx, bytes, nil, 0)
}

// reserveRanking waits until there is room for the answer to a question for the top k.
func reserveRanking(ctx context.Context, q *schedule.Question, outcome *answer.Outcome) error {
	bytes, keeps := snapshotBytes*len(outcome.Verdict.Parts()), outcome.Bytes()
	for i, row := range outcome.Verdict.Rows() {
		keeps += len(row.Key)
		if i < q.K {
			bytes += rowBytes*(1+q.Also.Len()) + len(row.Key) + jsonBytes(row.Key)
		}
	}
	return reserve(ctx, bytes, outcome, keeps)
}

// jsonBytes bounds the length of a key in JSON.
func jsonBytes(key string) int {
	bytes := len(key)
	for _, r := range key {
		switch r {
		case '"', '\\', '<', '>', '&', '\u2028', '\u2029':
			bytes += len(`\u0000`) - 1
		}
	}
	return bytes
}

// reserve waits until the context's visit, if it has one, can hold so many more bytes of answers.
func reserve(ctx context.Context, bytes int, outcome *answer.Outcome, keeps int) error {
	v, _ := ctx.Value(visitKey{}).(*visit)
	if v == nil {
		return nil
	}
	o, began := v.outbox, time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	defer delete(o.waiting, v)
	queued, joined := false, began
	// One that holds much already must not wait, since others may be waiting for it.
	for v.answers+bytes > smallBytes && !o.large[v] && !o.hasRoom(v.asker, bytes) {
		if !queued {
			queued = true
			o.want(v.asker, bytes)
			defer o.want(v.asker, -bytes)
			continue // its place may be the first
		}
		if !o.waiting[v] && !v.dropped {
			v.since, v.outcome, v.keeps, o.waiting[v] = began, outcome, keeps, true
			o.shortenQueue()
		}
		expired := time.Since(joined) > roomPatience
		if v.dropped || expired && !o.mayWaitOn(v) || time.Since(began) > roomPatience && time.Since(v.came) > longPatience {
			return ErrUnread
		}
		if expired {
			joined = time.Now()
			o.sendBack(v.asker)
		}
		o.hangUpFor(v)
		freed := o.freed
		o.mu.Unlock()
		select {
		case <-freed:
		case <-ctx.Done():
		case <-time.After(slowReader / 8):
		}
		o.mu.Lock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	v.add(bytes)
	v.answers += bytes
	if v.answers > smallBytes && !o.large[v] {
		v.since, o.large[v] = time.Now(), true
		o.sendBack(v.asker)
	}
	return nil
}

// mayWaitOn reports whether a visit's asker has not been slower than a new one is taken to be.
func (o *outbox) mayWaitOn(v *visit) bool {
	for other := range o.large {
		if other.asker == v.asker && time.Since(other.since) > newPace {
			return false
		}
	}
	return o.paces[v.asker].held <= newPace
}

// hasRoom reports whether an answer fits beside those whose turn comes first. One alone may take any amount.
func (o *outbox) hasRoom(asker string, bytes int) bool {
	own, ahead := o.turns[asker], 0
	for _, t := range o.turns {
		if own == nil || t.before(own) {
			ahead += t.bytes
		}
	}
	return len(o.large) == 0 && ahead == 0 || o.bytes+ahead+bytes <= o.limit
}

// want changes the bytes that an asker waits for.
func (o *outbox) want(asker string, bytes int) {
	if o.turns[asker] == nil {
		o.turns[asker] = &turn{}
	}
	if o.turns[asker].bytes == 0 || bytes < 0 {
		o.sendBack(asker)
	}
	o.turns[asker].bytes += bytes
	if o.turns[asker].bytes == 0 {
		delete(o.turns, asker)
	}
}

func (o *outbox) sendBack(asker string) {
	if t := o.turns[asker]; t != nil {
		p, known := o.paces[asker]
		if !known {
			p.held = newPace
		}
		o.lastTurn++
		t.place, t.number = time.Now().Add(paceWeight*max(p.held, t.used)), o.lastTurn
	}
}

// shortenQueue drops the last answers in the queue until the outcomes of the rest fit the limit.
func (o *outbox) shortenQueue() {
	for o.keptByWaiting() > o.limit {
		var last *visit
		for v := range o.waiting {
			if last == nil || o.turns[last.asker].before(o.turns[v.asker]) || v.asker == last.asker && v.since.After(last.since) {
				last = v
			}
		}
		last.dropped = true
		delete(o.waiting, last)
		o.wake()
	}
}

// keptByWaiting returns the memory of the outcomes that wait for room. Many may wait with the same one.
func (o *outbox) keptByWaiting() (bytes int) {
	seen := map[*answer.Outcome]bool{}
	for v := range o.waiting {
		if !seen[v.outcome] {
			seen[v.outcome], bytes = true, bytes+v.keeps
		}
	}
	return bytes
}

// hangUpFor ends the oldest slow reader of the asker that holds most, if that is more than the waiting visit's asker holds.
func (o *outbox) hangUpFor(waiting *visit) {
	var worst *visit
	most := o.byAsker[waiting.asker]
	for v := range o.large {
		held := o.byAsker[v.asker]
		if time.Since(v.since) > slowReader && (held > most || worst != nil && held == most && v.since.Before(worst.since)) {
			worst, most = v, held
		}
	}
	if worst != nil {
		o.sendBack(worst.asker)
		worst.hangUp()
	}
}
