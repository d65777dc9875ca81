package check

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/check/shops"
)

// A Record is all that the clients of a run sent and got back, and all that was
// done to the fleet meanwhile. Every time in it is read from the check's own clock.
type Record struct {
	// Seed fixes the content of every batch, so the record holds only their numbers.
	Seed uint64
	Calendar
	Forgetful    bool
	Full         bool `json:",omitempty"`
	Spaces       bool `json:",omitempty"`
	Branches     []string
	Coordinators int
	// Rogue names the branch whose replies were changed at random, if there was one.
	Rogue string `json:",omitempty"`
	// Added has, by branch, each producer's first batch that may name the added counters. It is 0 if the branch never got them.
	Added []Progress
	// Tunnels counts the connections that went through the proxy, if there was one.
	Tunnels int `json:",omitempty"`
	// Sequences lists those that were played.
	Sequences []Kind `json:",omitempty"`

	// Lives are in order of starting, so a parent comes before its children.
	Lives     []*Life
	Exchanges []*Exchange
	Faults    []*Fault
	Edits     []*Edit
	Trials    []*Trial
	// Shops has the runs of package shops, which have fleets of their own.
	Shops []*shops.Record `json:",omitempty"`
	// Stuck lists what did not come back once its fault was over.
	Stuck []string
}

// An Origin says what disk a branch process started from.
type Origin string

const (
	fromNothing Origin = "empty"   // a new or wiped disk
	fromOwnDisk Origin = "restart" // the disk that its parent died on
	fromCopy    Origin = "copy"    // an old copy, put back behind the branch's back
	fromBackup  Origin = "backup"  // treetop restore
	asTwin      Origin = "twin"    // an old copy, run beside the real branch

	fromCopiedFolder Origin = "copied folder" // an old copy of the folder alone, which the branch can tell from its own
)

// A Life is one branch process, from its start to its death.
type Life struct {
	Branch int
	Origin Origin
	// Parent indexes the life whose disk this one got, unless Origin is
	// fromNothing. The disk holds all that the parent acknowledged before CopiedAt.
	Parent   int
	CopiedAt time.Time
	// KeptNote means that only the data folder was lost, and not the note beside the identity.
	KeptNote bool `json:",omitempty"`
	// Skew is how far the process's clock is ahead.
	Skew           time.Duration
	Started, Ended time.Time

	// Epoch, BaseSeq and Base are what the branch said of itself before it was sent any batch.
	Epoch   string
	BaseSeq uint64
	Base    Progress
	Posts   []Post
	// Reads counts the requests that the branch served, by their place among
	// those for one pinned snapshot: "1", "2", "3" or "more".
	Reads map[string]float64
	// KeysOnDisk is how many more keys it had at its end than were in memory.
	KeysOnDisk float64 `json:",omitempty"`
}

// A Post is one attempt to send a batch.
type Post struct {
	Producer int
	Number   uint64
	// Newest marks a batch that says that its producer has sent none after it.
	Newest bool `json:",omitempty"`
	// Skips marks a number that is too high on purpose, and Changed other contents under an old one.
	Skips, Changed bool `json:",omitempty"`
	Sent, Received time.Time
	// Status is 0 if no reply came, and then the batch may or may not have been applied.
	Status    int
	Epoch     string `json:",omitempty"`
	Seq       uint64 `json:",omitempty"`
	Duplicate bool   `json:",omitempty"`
	Expected  uint64 `json:"expected_batch,omitempty"`
}

// anyCoordinator stands for a client that was given all of them, and fails over.
const anyCoordinator = -1

// An Exchange is one question and what came of it: Answer, Item, History or Failure.
type Exchange struct {
	// Coordinator is the one that answered, or else the one that was asked. Via is the one that was asked, if that forwarded the question.
	Coordinator int
	Via         *int `json:",omitempty"`
	Question    client.Question
	// Key is set in a question about one item.
	Key string `json:",omitempty"`
	// Sums takes the place of Key, and asks for the traffic of the keys that the question's prefix and filters select.
	Sums bool `json:",omitempty"`
	// Points, if above 0, asks for that item's history over so many of Period.
	Points int           `json:",omitempty"`
	Period client.Period `json:",omitempty"`
	// Standing names the standing question whose newest answer is read, in place of asking.
	Standing string `json:",omitempty"`
	// Added means that the coordinator was known to have the added counters.
	Added          bool `json:",omitempty"`
	Sent, Received time.Time
	// A question InCrowd is not asked again if the coordinator is busy. Its Failure is then marked Refused.
	InCrowd bool `json:",omitempty"`
	Refused bool `json:",omitempty"`
	// LinksLate marks an asking of a Trial during which the emulator did not keep time.
	LinksLate bool `json:",omitempty"`

	Answer  *client.Answer     `json:",omitempty"`
	Item    *client.ItemAnswer `json:",omitempty"`
	Traffic *client.Traffic    `json:",omitempty"`
	History *client.History    `json:",omitempty"`
	Failure string             `json:",omitempty"`
	// Attempts has each request of a client that failed over, and yet got no answer.
	Attempts []string `json:",omitempty"`
	// Scraped has the values that Prometheus would get for a standing Answer, by series. It may be nil.
	Scraped map[string]string `json:",omitempty"`
	// read is when a standing answer was read, once unfold has moved Sent.
	read time.Time
}

// oldest is the moment before which every acknowledged batch must be in the answer.
func (x *Exchange) oldest() time.Time { return x.Sent.Add(-x.Question.MaxAge) }

// windowed reports whether the question has a window.
func (x *Exchange) windowed() bool {
	return !x.Question.Since.IsZero() || !x.Question.Until.IsZero() || x.Question.Last != 0 || x.Points > 0
}

// scope returns what both kinds of answer say about branches.
func (x *Exchange) scope() (client.Status, map[string]client.Snapshot, []client.Missing) {
	if x.Item != nil {
		return x.Item.Status, x.Item.Snapshots, x.Item.Missing
	}
	return x.Answer.Status, x.Answer.Snapshots, x.Answer.Missing
}

// unverified reports whether there is an answer that its coordinator could not verify.
func (x *Exchange) unverified() bool {
	return x.Answer != nil && x.Answer.Unverified != nil || x.Item != nil && x.Item.Unverified != nil
}

// branches lists those that the answer counts or lists as missing, sorted.
func (x *Exchange) branches() []string {
	_, snapshots, missing := x.scope()
	names := slices.Collect(maps.Keys(snapshots))
	for _, m := range missing {
		names = append(names, m.Branch)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// allAnswered reports whether there is an answer, and it is exact but for full branches.
func (x *Exchange) allAnswered() bool {
	return x.Answer != nil && !x.unverified() && !slices.ContainsFunc(x.Answer.Missing, func(m client.Missing) bool { return !m.Full })
}

// lacks reports whether the answer lists a branch as missing, and does not count what it has.
func (x *Exchange) lacks(branch string) bool {
	_, _, missing := x.scope()
	return slices.ContainsFunc(missing, func(m client.Missing) bool { return m.Branch == branch && !m.Answered() })
}

// window returns the window that the answer says it used. A zero time is an open end.
func (x *Exchange) window() (since, until time.Time) {
	from, to := new(time.Time), new(time.Time)
	if x.Item != nil {
		return *cmp.Or(x.Item.Since, from), *cmp.Or(x.Item.Until, to)
	}
	return *cmp.Or(x.Answer.Since, from), *cmp.Or(x.Answer.Until, to)
}

// coverage returns what the answer says of how much was counted.
func (x *Exchange) coverage() client.Coverage {
	if x.Item != nil {
		return x.Item.Coverage
	}
	return x.Answer.Coverage
}

// keptSince returns where the answer says that the retention starts, or the zero time.
func (x *Exchange) keptSince() time.Time { return *cmp.Or(x.coverage().KeptSince, new(time.Time)) }

// A Part is a kind of node.
type Part string

const (
	branchPart      Part = "branch"
	coordinatorPart Part = "coordinator"
	etcdPart        Part = "etcd"
	mirrorPart      Part = "mirror"
	rosterPart      Part = "roster"
)

// A Fault is something that was done to one node, and undone.
type Fault struct {
	Part  Part
	Index int
	Kind  Kind
	// The node may be affected from Began to Ended, and surely is from Struck to Lifted.
	Began, Struck, Lifted, Ended time.Time
	// Skew is how far a coordinator's wrong clock was ahead.
	Skew time.Duration `json:",omitempty"`
	// Kbps is the rate that a fault left to a branch's link, or 0.
	Kbps int `json:",omitempty"`
	// AcceptedBy is the coordinator that has confirmed an accepted loss, if one has.
	AcceptedBy *int `json:",omitempty"`
	// Unvouched is when that coordinator was asked for its warnings, if they called for the acceptance after a restore.
	Unvouched time.Time `json:",omitzero"`
}

func (f *Fault) overlaps(from, to time.Time) bool { return f.Began.Before(to) && f.Ended.After(from) }

// An Edit is one attempt to replace the roster.
type Edit struct {
	Coordinator int
	// Shift says which of the two rosters it is.
	Shift int
	// Closures, if set, is the whole edit. It leaves whichever of the two was in force.
	Closures       *client.ClosureChange `json:",omitempty"`
	Sent, Received time.Time
	// Version is 0 unless the edit was confirmed. It may then have been applied or not.
	Version int64
	// Unchanged means that it found its roster in force already, so an earlier edit has made that version.
	Unchanged bool `json:",omitempty"`
	// Witnessed means that the coordinator has said that some branch has heard of the change.
	Witnessed bool `json:",omitempty"`
}

// A Trial times one question on links that all have the same long round trip.
type Trial struct {
	RoundTrip time.Duration
	// Exchanges index the askings of it.
	Exchanges []int
}

// Save writes the record as compressed JSON.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // fails only for an unknown level
	return errors.Join(json.NewEncoder(zip).Encode(r), zip.Close(), file.Close())
}

// Load reads a record that Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record := new(Record)
	zip, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(zip).Decode(record)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a record of treetop lab check: %w", path, err)
	}
	return record, nil
}
