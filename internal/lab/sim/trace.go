package sim

import (
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// A rush fills a slow link within seconds, which the ledger of a whole phase hides. So each slow
// link's entries are also kept by the second, and the ShareWindow that needed the most is remembered.

// A Trace is what one way of some slow links carried in their fullest ShareWindow.
type Trace struct {
	// Links is how many they are. If that is one, Branch names it.
	Links  int    `json:"links"`
	Branch string `json:"branch,omitempty"`
	// End is when the window closed, and Bytes what the links carried in it, all together.
	End   time.Time `json:"end"`
	Bytes int64     `json:"bytes"`
	// Ledger has all those bytes. Causes has the fields of asks or tells again, by the class
	// of the question, a comma and the round's purpose.
	Ledger Ledger            `json:"ledger"`
	Causes map[string]Ledger `json:"causes"`
}

// Needed returns the bytes that were neither Spare nor Tests. A link fills up with those only while it has room.
func (t Trace) Needed() int64 { return t.Bytes - t.Ledger[Spare] - t.Ledger[Tests] }

// Traces are those of one way of the slow links: of all together, and of the one that needed the most bytes.
type Traces struct {
	All     Trace `json:"all"`
	Fullest Trace `json:"fullest"`
}

// An entry is a Ledger's key, and for a field also the cause of its read.
type entry struct {
	cause schedule.Cause
	key   string
}

func (e entry) isNeeded() bool { return e.key != Spare && e.key != Tests }

// recentEntries keeps the last ShareWindow of entries, by the second.
type recentEntries struct {
	links  int
	branch string
	// The present second is at now, and the oldest after it, in a ring.
	seconds [protocol.ShareWindow / time.Second]map[entry]int64
	now     int
	needed  int64
}

func (r *recentEntries) enter(e entry, n int64) {
	if r.seconds[r.now] == nil {
		r.seconds[r.now] = map[entry]int64{}
	}
	r.seconds[r.now][e] += n
	if e.isNeeded() {
		r.needed += n
	}
}

// tick ends a second. The window that closes with it replaces fullest if it needed more bytes.
func (r *recentEntries) tick(now time.Time, fullest *Trace) {
	if r.needed > fullest.Needed() {
		*fullest = r.trace(now)
	}
	r.now = (r.now + 1) % len(r.seconds)
	for e, n := range r.seconds[r.now] {
		if e.isNeeded() {
			r.needed -= n
		}
	}
	clear(r.seconds[r.now])
}

func (r *recentEntries) trace(now time.Time) Trace {
	t := Trace{Links: r.links, Branch: r.branch, End: now, Ledger: Ledger{}, Causes: map[string]Ledger{}}
	for _, second := range r.seconds {
		for e, n := range second {
			t.Ledger[e.key] += n
			t.Bytes += n
			if e.cause == (schedule.Cause{}) {
				continue
			}
			cause := e.cause.Class + ", " + e.cause.Purpose
			if t.Causes[cause] == nil {
				t.Causes[cause] = Ledger{}
			}
			t.Causes[cause][e.key] += n
		}
	}
	return t
}

// A bookkeeper keeps the accounts of one way of the slow links.
type bookkeeper struct {
	accounts []*account
	// ledger has all that the slowest links have ever carried.
	ledger Ledger
	all    recentEntries
	traces Traces
}

// open returns a new account for a slow link, which may be one of the slowest.
func (k *bookkeeper) open(branch string, slowest bool) *account {
	a := &account{keeper: k, slowest: slowest, own: recentEntries{links: 1, branch: branch}}
	k.accounts = append(k.accounts, a)
	k.all.links++
	return a
}

func (k *bookkeeper) tick(now time.Time) {
	k.all.tick(now, &k.traces.All)
	for _, a := range k.accounts {
		a.own.tick(now, &k.traces.Fullest)
	}
}

// openAccounts has the bytes accounted for on every way of a link that is no faster than the
// slowest links are downwards.
func (f *Fleet) openAccounts() {
	slowest := f.branches[0].Shape.Kbps
	for _, b := range f.branches {
		slowest = min(slowest, b.Shape.Kbps)
	}
	f.up.ledger, f.down.ledger = Ledger{}, Ledger{}
	for _, b := range f.branches {
		if b.Shape.UpRate() <= slowest || b.Shape.Kbps == slowest {
			b.up = f.up.open(b.Name, b.Shape.Kbps == slowest)
		}
		if b.Shape.Kbps == slowest {
			b.down = f.down.open(b.Name, true)
		}
	}
	f.every(time.Second, func() bool {
		f.up.tick(f.time())
		f.down.tick(f.time())
		return true
	})
}

// Traces returns the slow links' fullest windows among those that have closed since the last call.
func (f *Fleet) Traces() (up, down Traces) {
	up, down = f.up.traces, f.down.traces
	f.up.traces, f.down.traces = Traces{}, Traces{}
	return up, down
}
