// Package plan decides what to ask each branch in each round. All of it is
// guesswork: a poor plan costs time, and package proof alone says what an answer
// may claim. Beyond that, a plan must keep one promise, that three rounds are
// enough; docs/internals/proof.md says which of its rules that rests on.
//
// A [Query] answers a question. The other jobs run in the background, so that a
// query's first round can be its last: a [Survey] makes the [Catalogue], a [Watch]
// finds the [Newcomers], and a [Refresh] keeps the [Guess] of one view up to date.
//
// The package touches no socket, disk or clock.
package plan

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// A Job reads some branches, each at one snapshot, in a few rounds. Its caller
// takes the Next round, and for each branch in it either Accepts every page of
// the reply or Loses the branch, until there is no next round. Branches are
// numbered by their place among those that the job was made with.
//
// Next may compute for a long time, and the other methods do not. None is safe for concurrent use.
type Job interface {
	Next() *Round
	// After an error from Accept the caller must Lose the branch.
	Accept(b int, reply *report.Reply) error
	// Lose gives up on a branch for the rest of the job. What it has already said still bounds it.
	Lose(b int)
	// Paused reports whether the branch's next page should wait for the pages of others.
	Paused(b int) bool
}

// A Round is one request to each of some branches.
type Round struct {
	Purpose string
	// Reads has one entry for each branch, nil where there is nothing to ask.
	Reads []*Read
	// Paged says that a reply may have several pages.
	Paged bool
	// Trial means that one branch has made the round look too long for the others. To be late in it shows nothing about them.
	Trial bool
	// overran has the branches for which the round was too much.
	overran []int
	// Alpha is the sum of the thresholds as a fraction of τ, or 0.
	Alpha float64
	// Census is nil unless the job has a guess.
	Census *CensusUse
	// State estimates the bytes that the job holds as the round starts, beside the reads and their replies.
	// Growth is what it will add to that by merging pages.
	State, Growth int
}

// Overran says that a branch is about to be lost only because the round asks too much. It is not for one that has failed.
func (r *Round) Overran(b int) { r.overran = append(r.overran, b) }

// A Read is one branch's part in a round.
type Read struct {
	report.Request
	// Down and Up estimate the bytes of the request and of the reply.
	Down, Up float64
}

// ListsAll reports whether the read, which may be nil, is of a list that spans all ids.
func (r *Read) ListsAll() bool { return r != nil && r.Ask.List != nil && len(r.Ask.List.Under) == 0 }

func newRead(ask *wire.Ask, down, up float64) *Read {
	return &Read{report.Request{Ask: ask}, readBytes + down, readBytes + up}
}

// A Fleet is what all jobs have in common.
type Fleet struct {
	// Revoked has the senders whose reports bound nothing.
	Revoked proof.Senders
	Secret  item.Secret
	// Port is how many bytes a second the coordinator can take from all links together. 0 means no limit.
	Port float64
	// Replies is how many bytes of one round's replies the coordinator has memory for. 0 means no limit.
	Replies float64
	// Bits, if not 0, replaces item.FingerprintBits, and NameBits the length
	// of a first round's names. With few, collisions become common enough to test.
	Bits, NameBits int
}

func (f Fleet) bits() int { return cmp.Or(f.Bits, item.FingerprintBits) }

// A Branch is what the coordinator knows of one branch before it asks.
type Branch struct {
	Name string
	// Number is the branch's own, the same in every job.
	Number int
	// Region, which may be empty, is shared by branches that are likely to have keys of their own in common.
	Region string
	// Absent branches are not asked.
	Absent bool
	Link   Link
	// Epoch is that of the branch's process. One that has restarted has lost its bases.
	Epoch uint64
	// Generation is how many of its losses have been accepted.
	Generation uint64
	// Last is the view's newest report of the branch, and the base of its next. It may be on an earlier window.
	// Other is its newest in any view that includes the question. Either may be nil, and either bounds the branch only if the proof admits it.
	Last, Other *report.Report
	// Moved, which may be nil, is its newest on the same keys in any open window.
	Moved *report.Report
	// Record, which may be nil, bounds it where no report does, or none does well.
	Record *outline.Record
	// Forgotten is the newest snapshot at which a report that may cover the question has been had and let go.
	Forgotten outline.Point
	// Total is the sum of all its values when it was last heard from, or 0.
	Total float64
	// Standing is its part in the census.
	Standing Standing
}

// A Link is what is known of a branch's link. Wrong figures cost time.
type Link struct {
	// RTT is in seconds. Up, towards the coordinator, and Down are in bytes a second.
	RTT, Up, Down float64
	// After UpCredit or DownCredit bytes, only Share of that rate may be used.
	UpCredit, DownCredit, Share float64
}

// Seconds estimates an exchange in which down bytes are sent and up bytes come back.
func (l Link) Seconds(down, up float64) float64 {
	send := func(bytes, credit, rate float64) float64 {
		burst := min(bytes, max(0, credit))
		return (burst + (bytes-burst)/max(l.Share, 0.01)) / max(rate, 1)
	}
	return l.RTT + send(down, l.DownCredit, l.Down) + send(up, l.UpCredit, l.Up)
}

// burstSeconds is how long an idle link may send at its whole rate.
const burstSeconds = 4

// ease falls from 1 as the way up uses its credit. A link that has none left is down to its
// share, and other questions are waiting for most of that.
func (l Link) ease() float64 {
	least := max(l.Share*l.Share, 0.1)
	return min(1, least+max(0, l.UpCredit)/max(burstSeconds*l.Up, 1))
}

// branchRate is about how many bytes of reply a branch can make in a second, however fast its link.
const branchRate = 2e6

// Sizes on the wire in bytes, for estimates.
const (
	readBytes  = 40
	valueBytes = 3
	keyBytes   = 100
	// squeezedKeyBytes is one of many keys that travel together.
	squeezedKeyBytes = 40
	histogramBytes   = 100
)

// ceilingBytes estimates n packed ceilings.
func ceilingBytes(n float64, bits int) float64 {
	return n * (max(0, float64(bits)-math.Log2(max(n, 1))) + 5.5) / 8
}

// ceilingsIn returns about how many of some hundreds of ceilings fit so many bytes.
func (f Fleet) ceilingsIn(bytes float64) float64 { return bytes / ceilingBytes(1, f.bits()-10) }

// rounds is what every job keeps of its branches.
type rounds struct {
	Fleet
	members []member
	// count is how many rounds have begun.
	count int
	// stage counts the stages that follow has taken.
	stage int
	// keys has those that the job has fetched, and "" for those that it has asked for.
	keys map[item.ID]string
	// also has the counters that go beside every report and list.
	also item.CounterSet
	// before is the window with which every read compares, if any.
	before item.Window
	// fastest and rates keep what byRate and spareRates have found, since the links do not change during a job.
	fastest []int
	rates   []float64
}

// A member is one branch's part in a job.
type member struct {
	Branch
	// said gathers what it has said about its pinned snapshot. It is nil before the first reply.
	said *report.Reply
	// late means that the second round has been planned without its first reply (overlap.go).
	late bool
	// standIn bounds it at an earlier snapshot. It is nil until it is needed.
	standIn *report.Report
	// owes has the items whose keys it must send in this round, since it has said that it holds them.
	owes []item.ID
	// promised has the values that its list must still reach under some fingerprints.
	promised map[item.Fingerprint]uint64
	// toList has the places, among the names of the quoted report, of the items that its list has yet to come to.
	quoted *report.Report
	toList []int
}

func newRounds(fleet Fleet, branches []Branch) rounds {
	r := rounds{Fleet: fleet, members: make([]member, len(branches)), keys: map[item.ID]string{}}
	for b, branch := range branches {
		branch.Link.Up = min(branch.Link.Up, branchRate)
		r.members[b].Branch = branch
	}
	return r
}

// newQuestion returns what the job's proof is about.
func (r *rounds) newQuestion(selection item.Selection, start time.Time) *proof.Question {
	q := &proof.Question{Selection: selection, Also: r.also, Before: r.before, Start: start, Secret: r.Secret, Bits: r.bits(), Revoked: r.Revoked}
	q.Branches, q.Generations = make([]string, len(r.members)), make([]uint64, len(r.members))
	for b := range r.members {
		q.Branches[b], q.Generations[b] = r.members[b].Name, r.members[b].Generation
	}
	return q
}

// askAll returns a round with a read, unless that is nil, for each branch still present.
func (r *rounds) askAll(purpose string, read func(b int, m *member) *Read) *Round {
	round := &Round{Purpose: purpose, Reads: make([]*Read, len(r.members))}
	for b := range r.members {
		if m := &r.members[b]; !m.Absent {
			round.Reads[b] = read(b, m)
		}
	}
	return round
}

// follow takes a job's fixed stages in turn, and begins the round of the next that has anything to ask.
func (r *rounds) follow(stages ...func() *Round) *Round {
	for r.stage < len(stages) {
		r.stage++
		if round := r.begin(stages[r.stage-1]()); round != nil {
			return round
		}
	}
	return nil
}

// begin completes a round's requests. It returns nil if there are none.
func (r *rounds) begin(round *Round) (begun *Round) {
	if round == nil {
		return nil
	}
	for b, read := range round.Reads {
		if read != nil {
			r.complete(read, b, round.Paged)
			begun = round
		}
	}
	if begun != nil {
		r.count++
	}
	return begun
}

// complete adds to branch b's read what all the reads of a round have.
func (r *rounds) complete(read *Read, b int, paged bool) {
	read.Ask.SpareBits, read.Ask.Paged, read.Earlier = uint32(item.FingerprintBits-r.bits()), paged, r.members[b].said
	r.addAlso(read)
}

// addAlso has a read bring the job's other counters, if it has a report or a list.
func (r *rounds) addAlso(read *Read) {
	if r.before != (item.Window{}) {
		read.Ask.Before = &wire.Window{Since: r.before.Since, Until: r.before.Until}
	}
	if r.also == 0 || read.Ask.Report == nil && read.Ask.List == nil {
		return
	}
	read.Ask.Also = uint32(r.also)
	if read.Ask.List != nil {
		read.Up *= 1 + float64(r.also.Len()*valueBytes)/report.EntryBytes
	}
	read.Up += float64(read.NewAlsoValues() * valueBytes)
}

var errWithheld = errors.New("it withheld the key of an item that it holds")

// Accept implements Job for all but lists.
func (r *rounds) Accept(b int, reply *report.Reply) error {
	m := &r.members[b]
	for id, key := range reply.Keys {
		if _, wanted := r.keys[id]; wanted {
			r.keys[id] = key
		}
	}
	if !reply.More {
		for _, id := range m.owes {
			if r.keys[id] == "" {
				return errWithheld
			}
		}
		m.owes = nil
	}
	m.said = reply.After(m.said)
	// The scheduler counts on the new report to take the old one's memory.
	if reply.Reported {
		m.Last, m.Other, m.Moved = nil, nil, nil
	}
	return nil
}

// Lose implements Job.
func (r *rounds) Lose(b int) { r.members[b].Absent = true }

// Paused implements Job for all but lists.
func (r *rounds) Paused(int) bool { return false }

// fresh returns the member's report on its pinned snapshot, or nil.
func (m *member) fresh() *report.Report {
	if m.said == nil {
		return nil
	}
	return m.said.Report
}

// leaders returns the member's leaders at its pinned snapshot, or nil.
func (m *member) leaders() *report.Leaders {
	if m.said == nil {
		return nil
	}
	return m.said.Leaders
}

// items returns how many selected items the member has at its pinned snapshot, or a few more, if it has said.
func (m *member) items() (n float64, known bool) {
	if l := m.leaders(); l != nil {
		return l.Items(), true
	}
	return m.fresh().Items()
}

// present returns the branches that are still answering.
func (r *rounds) present() []int {
	branches := make([]int, 0, len(r.members)+1)
	for b := range r.members {
		if !r.members[b].Absent {
			branches = append(branches, b)
		}
	}
	return branches
}

// byRate returns the present branches, the fastest first.
func (r *rounds) byRate() []int {
	return slices.DeleteFunc(slices.Clone(r.allByRate()), func(b int) bool { return r.members[b].Absent })
}

// allByRate is byRate for the absent branches too. The caller must not change the list.
func (r *rounds) allByRate() []int {
	if r.fastest == nil {
		r.fastest = make([]int, len(r.members))
		for b := range r.fastest {
			r.fastest[b] = b
		}
		sortedBy(r.fastest, func(b int) float64 { return -r.members[b].Link.Up })
	}
	return r.fastest
}

// spareRates returns how many bytes a second each link can give to work that another could do in its place. Values and headers
// load all links alike, and take about two thirds of a slow one when it is busy. So the slow links get less than their rates would say.
// The caller must not change the list.
func (r *rounds) spareRates() []float64 {
	if r.rates != nil {
		return r.rates
	}
	r.rates = make([]float64, len(r.members))
	for b := range r.members {
		r.rates[b] = r.members[b].Link.Up
	}
	// A few odd links do not count.
	n := len(r.rates)
	taken, fast := 2*kth(r.rates, n-n/32)/3, kth(r.rates, 1+n/8)
	for b := range r.members {
		rate := max(r.members[b].Link.Up, 1)
		r.rates[b] = min(rate, max(rate-taken, rate/3)*fast/(fast-taken)) * r.members[b].Link.ease()
	}
	return r.rates
}

// sortedBy puts branches in rising order of some figure's first 24 bits, and then of their places.
func sortedBy(branches []int, figure func(b int) float64) []int {
	// Plain numbers sort several times faster than by a function.
	order := make([]int64, len(branches))
	for i, b := range branches {
		bits := int32(math.Float32bits(float32(figure(b))))
		order[i] = int64(bits^bits>>31&math.MaxInt32)<<32 | int64(b)
	}
	slices.Sort(order)
	for i, o := range order {
		branches[i] = int(uint32(o))
	}
	return branches
}

// A cost estimates the seconds that a round would take one branch.
type cost func(l Link, b int) float64

func roundTrip(l Link, _ int) float64 { return l.RTT }

// slowest returns the largest cost over the present branches.
func (r *rounds) slowest(c cost) (most float64) {
	for b := range r.members {
		if m := &r.members[b]; !m.Absent {
			most = max(most, c(m.Link, b))
		}
	}
	return most
}

// share returns about alpha × tau, from 1 to tau.
func fractionOf(tau uint64, alpha float64) uint64 {
	if part := alpha * float64(tau); part < float64(tau) {
		return min(tau, max(1, uint64(part)))
	}
	return tau
}
