package check

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
)

// A Promise is something that Treetop says of itself. docs/reference/promises.md states each in full.
type Promise string

// The promises that the check holds a record against.
const (
	Durable       Promise = "durable"        // an acknowledged batch survives
	Once          Promise = "once"           // and counts once, in order
	OneSnapshot   Promise = "one-snapshot"   // an answer names a real snapshot of each branch
	Exact         Promise = "exact"          // an exact answer is the true top k there
	Bounds        Promise = "bounds"         // any answer's bounds hold there
	Certain       Promise = "certain"        // a certain row is in the top k
	Answered      Promise = "answered"       // an incomplete answer has the top k of the branches that answered
	Also          Promise = "also"           // the bounds hold for the other counters beside each row
	Compared      Promise = "compared"       // and for the earlier window, and for rises
	Counted       Promise = "counted"        // an answer says which counters were left out
	StaysBounded  Promise = "stays-bounded"  // a branch that was once counted has finite bounds
	WindowBounded Promise = "window-bounded" // so it has in each window that had begun by then
	NewestReport  Promise = "newest-report"  // those are from its newest report
	AcceptedLoss  Promise = "accepted-loss"  // and never from before an accepted loss, which the answer names
	MissingListed Promise = "missing-listed" // who was left out is listed
	Healthy       Promise = "healthy"        // and a branch that has no fault seldom is
	FallsBack     Promise = "falls-back"     // nor is one 30 s after its link has lost UDP or long packets
	Rosters       Promise = "roster"         // a confirmed roster is the one in force
	Closures      Promise = "closures"       // only a branch that is closed, and has not been seen to count, is left out
	Unverified    Promise = "unverified"     // only a coordinator without its store says so, and claims nothing
	Fresh         Promise = "fresh"          // snapshots are no older than asked
	Behind        Promise = "behind"         // a branch known to have lost batches is left out
	Windows       Promise = "windows"        // a window holds the batches that arrived in it
	Last          Promise = "last"           // last and widen give the nearest window that holds the one asked for
	Histories     Promise = "history"        // a history has the periods that were asked for
	Scraped       Promise = "scraped"        // a standing question's series say what its answer does
	ThreeRounds   Promise = "three-rounds"   // a question takes at most three round trips
	Available     Promise = "available"      // no question fails while a coordinator lives
	RefusesSoon   Promise = "refuses-soon"   // a busy coordinator says so within a second
	Deadline      Promise = "deadline"       // a question that is admitted ends in time
	Recovers      Promise = "recovers"       // answers are exact again once faults end
)

var promises = []Promise{
	Durable, Once, OneSnapshot, Exact, Bounds, Certain, Answered, Also, Compared, Counted, StaysBounded, WindowBounded, NewestReport, AcceptedLoss,
	MissingListed, Healthy, FallsBack, Rosters, Closures, Unverified, Fresh, Behind, Windows, Last, Histories, Scraped, ThreeRounds, Available, RefusesSoon, Deadline, Recovers,
}

// A Violation is evidence that a promise was broken.
type Violation struct {
	Promise Promise
	At      time.Time
	// Where points into the record, and What says how the promise was broken.
	Where, What string
}

// A judge holds a record against the promises. It knows nothing but the record.
type judge struct {
	*Record
	traffic *traffic
	keys    map[string]int
	lives   [][]*history // by branch
	times   []timetable  // by branch
	// batches[branch][producer][n-1] is batch n, as its branch must count it.
	batches [][producers][][]update
	faults  map[node][]*Fault

	mu      sync.Mutex
	verdict *Verdict
}

type node struct {
	part  Part
	index int
}

// A reading is one snapshot that one answer names.
type reading struct {
	*Exchange
	client.Snapshot
	exchange int
	life     *history
	missing  bool
	// lost is set if the branch says that the window overlaps a loss that was written off.
	lost *client.Loss
	// since and until are the answer's window.
	since, until time.Time
	// retained is set if the question has no window, and since is the start of the retention.
	// A replayed batch then counts from its replay.
	retained bool
	// mayStartEarly is set if, besides, the disk began empty in mid-run and has had a wrong clock.
	// It may never have learned the time, and then covers more than the retention.
	mayStartEarly bool
	// The answer counts what is in one of ends and not in one of starts.
	starts, ends []Progress
}

// Judge holds a record against every promise.
func Judge(record *Record) *Verdict {
	record = new(*record)
	record.Exchanges = unfold(record.Exchanges)
	j := &judge{
		Record: record, traffic: newTraffic(record.Seed, len(record.Branches)), keys: map[string]int{},
		lives: make([][]*history, len(record.Branches)), times: make([]timetable, len(record.Branches)),
		batches: make([][producers][][]update, len(record.Branches)), faults: map[node][]*Fault{},
		verdict: newVerdict(record),
	}
	copy(j.traffic.added, record.Added)
	j.traffic.spaces = record.Spaces
	if record.Full {
		j.traffic.fill()
	}
	for i, key := range j.traffic.keys {
		j.keys[key] = i
	}
	for _, fault := range record.Faults {
		n := node{fault.Part, fault.Index}
		j.faults[n] = append(j.faults[n], fault)
	}
	j.readLives()

	readings := make([][]*reading, len(record.Exchanges))
	inParallel(len(readings), func(i int) { readings[i] = j.exchange(i) })
	byBranch := make([][]*reading, len(record.Branches))
	for _, r := range slices.Concat(readings...) {
		byBranch[r.life.Branch] = append(byBranch[r.life.Branch], r)
	}
	inParallel(len(byBranch), func(branch int) {
		j.updates(branch, byBranch[branch])
		j.freshness(byBranch[branch])
		j.dates(branch, byBranch[branch])
		j.rollbacks(branch, byBranch[branch])
		for _, by := range j.sides() {
			j.memory(branch, byBranch[branch], by)
			j.windowMemory(branch, byBranch[branch], by)
			j.newestReports(byBranch[branch], by)
		}
		j.acceptedLosses(branch, byBranch[branch])
		j.restores(branch, byBranch[branch])
		j.windows(branch, slices.Concat(byBranch[branch], earlierReadings(byBranch[branch])))
		j.countedOnce(byBranch[branch])
		j.healthy(record.Branches[branch])
		j.fallsBack(branch)
		j.closures(branch, byBranch[branch])
	})
	j.rounds()
	j.hold(Recovers, true, nil)
	for _, what := range record.Stuck {
		j.hold(Recovers, false, func() Violation { return Violation{Where: "the fleet", What: what} })
	}
	j.shops()
	slices.SortFunc(j.verdict.Violations, func(a, b Violation) int {
		return cmp.Or(a.At.Compare(b.At), cmp.Compare(a.What, b.What))
	})
	return j.verdict
}

func (j *judge) readLives() {
	all := make([]*history, len(j.Lives))
	for i, life := range j.Lives {
		var parent *history
		if life.Origin != fromNothing {
			parent = all[life.Parent]
		}
		all[i] = newHistory(life, parent)
		j.allowForCorrections(all[i])
		b := life.Branch
		j.lives[b] = append(j.lives[b], all[i])
		j.times[b].add(life)
		for p, tried := range all[i].tried {
			for n := uint64(len(j.batches[b][p])); n < min(tried, maxBatches); n++ {
				j.batches[b][p] = append(j.batches[b][p], j.traffic.batch(b, p, n+1))
			}
		}
	}
}

// allowForCorrections widens the doubt about a wrong clock that a coordinator may have corrected while its own was
// off too, by so little that it passed for right. The branch's time may then have taken on some of that error.
func (j *judge) allowForCorrections(h *history) {
	for _, f := range j.Faults {
		if h.Skew != 0 && f.Skew != 0 && f.Skew.Abs() <= j.tolerance() && f.overlaps(h.Started, h.Ended) {
			h.slowest, h.fastest = min(h.slowest, f.Skew), max(h.fastest, f.Skew)
		}
	}
}

// maxBatches is far more than a producer sends in a day. It keeps a branch that
// makes a wild claim about its progress from exhausting the judge's memory.
const maxBatches = 1 << 21

// hold counts one test of a promise, and keeps the evidence if it failed.
func (j *judge) hold(promise Promise, kept bool, evidence func() Violation) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.verdict.Tests[promise]++
	if !kept {
		v := evidence()
		v.Promise = promise
		j.verdict.Violations = append(j.verdict.Violations, v)
	}
	return kept
}

// ofExchange tests a promise on one question and its answer.
func (j *judge) ofExchange(i int, promise Promise, kept bool, format string, args ...any) bool {
	return j.hold(promise, kept, func() Violation {
		x := j.Exchanges[i]
		return Violation{At: x.Sent, Where: fmt.Sprintf("exchange %d (%s)", i, x), What: fmt.Sprintf(format, args...)}
	})
}

// ofReading tests a promise on one snapshot in an answer.
func (j *judge) ofReading(r *reading, promise Promise, kept bool, format string, args ...any) {
	j.ofExchange(r.exchange, promise, kept, "%s at seq %d of epoch %s (%s): "+format,
		append([]any{j.Branches[r.life.Branch], r.Seq, r.Epoch, r.life.Origin}, args...)...)
}

// ofLife tests a promise on one branch process.
func (j *judge) ofLife(h *history, promise Promise, kept bool, format string, args ...any) {
	j.hold(promise, kept, func() Violation {
		where := fmt.Sprintf("%s in epoch %s (%s)", j.Branches[h.Branch], h.Epoch, h.Origin)
		return Violation{At: h.Started, Where: where, What: fmt.Sprintf(format, args...)}
	})
}

// troubled reports whether a node was under a fault at some time from from to
// to. If kinds are given, only those count.
func (j *judge) troubled(n node, from, to time.Time, kinds ...Kind) bool {
	return slices.ContainsFunc(j.faults[n], func(f *Fault) bool {
		return f.overlaps(from, to) && (len(kinds) == 0 || slices.Contains(kinds, f.Kind))
	})
}

func inParallel(n int, do func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), 4) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
}
