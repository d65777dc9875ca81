// Package manifest has all that a store knows besides its rows, and how each batch and event of the
// log changes that. It takes no lock and writes no file. Its JSON is stored: see docs/internals/format.md.
package manifest

import (
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// A Manifest is all that a store knows besides its rows. A published manifest never
// changes, so a snapshot just points to one.
type Manifest struct {
	Seq uint64 `json:"seq"`
	// LastBatch is the latest that batch Seq can have arrived.
	LastBatch Moment              `json:"clock"`
	Timeline  Timeline            `json:"timeline,omitzero"`
	Producers map[string]Progress `json:"producers"`

	repair.State
	// Excused has the skips that have passed for their producers' mistakes, until the time shows whether they were (reverts.go).
	Excused map[string]ExcusedSkip `json:"excused,omitempty"`
	// Losses are in order of their ends. The last is ongoing iff behind().
	Losses    []loss `json:"lost,omitempty"`
	LossCount uint64 `json:"loss_count,omitempty"`
	// Repaired is empty if no loss has ended since format 9 (latetips.go).
	Repaired repaired `json:"repaired,omitzero"`
	// EarlierLosses has the times of those that other disks wrote off (flaws.go). It is replaced and never changed.
	EarlierLosses []window.Period `json:"earlier_losses,omitempty"`
	// Unlisted is as in Flaws. It is replaced and never changed.
	Unlisted map[string]Hindsight `json:"unlisted,omitempty"`
	// Revisions are this disk's, and those that a note has passed on (revisions.go).
	Revisions window.Revisions `json:"revisions,omitempty"`

	// Baselines are in order of Seq.
	Baselines []Baseline `json:"baselines,omitempty"`
	// Damaged has the baselines that were dropped for damage. It is replaced and never changed.
	Damaged []LostEdge `json:"lost_edges,omitempty"`
	// Horizon is the Seq of the oldest baseline at which a window may start. Keys
	// that have not changed since then may have been forgotten.
	Horizon uint64 `json:"horizon,omitempty"`
	// Policy is the one by which the folder forgets (ageing.go).
	Policy Policy `json:"policy,omitzero"`
	// Disputed means that a coordinator has since been seen to keep more.
	Disputed bool `json:"disputed,omitempty"`
	// FirstPolicy is the one that the folder was made with, unless that was before format 6.
	FirstPolicy Policy `json:"first_policy,omitzero"`
	// Texts is replaced and never changed (texts.go).
	Texts map[string]Text `json:"texts,omitempty"`

	midnights
	leaping
	descent
	clockRecords
	counting
	placing
	LogRecords
	manifest1
	manifest5
	manifest9
}

// Progress is a producer's last batch.
type Progress struct {
	Batch uint64 `json:"batch"`
	Seq   uint64 `json:"seq"`
	// Sums has the digest of the batches from After+1 to each of the newest.
	After uint64 `json:"after,omitempty"`
	Sums  trail  `json:"sums,omitempty"`
	// Start keeps the sum at which a lost disk was upgraded, and so its claims begin. A replay can be longer than Sums.
	Start struct {
		Batch uint64 `json:"batch"`
		Sum   uint64 `json:"sum"`
	} `json:"start,omitzero"`
	// Rest is the last batch's digest of the counters that Sums may leave out.
	Rest uint64 `json:"rest,omitempty"`
	// Later is by counter, from the first after the leading ones. It is replaced and never changed.
	Later []laterSums `json:"later,omitempty"`
	// LastLine is the second that a log's producer had reached, or 1 if it has sent no line. It is 0 for any other producer.
	LastLine int64 `json:"last_line,omitempty"`
	// Plain means that it sends counts that are of no log. No shipper has done so since format 8.
	Plain bool `json:"plain,omitempty"`
	// Hindsight is that of its batches with gaps or misplaced lines (flaws.go).
	Hindsight Hindsight `json:"hindsight,omitzero"`
	// Origins has that of each of the newest batches, from the first that had one (origins.go).
	Origins series[uint32] `json:"origins,omitempty"`
	// Arrivals has the Unix times of the newest of those batches.
	Arrivals series[uint32] `json:"arrivals,omitempty"`
	// IDs has the id of each of the newest batches, from the first that had one (origins.go).
	IDs series[uint32] `json:"ids,omitempty"`
	// Spaces has the SpacesDigest of each of the newest batches, from the first that had one.
	Spaces    series[uint32] `json:"spaces,omitempty"`
	SpacesSum spacesSum      `json:"spaces_sum,omitzero"`
	// Bookmark is that of the last batch (bookmark.go).
	Bookmark string `json:"bookmark,omitempty"`
}

// An Event is any entry of the log but a batch. It has At and at most one other field,
// besides Run and those of a repair.
type Event struct {
	At       int64        `json:"at"`
	Adopt    *Adoption    `json:"adopt,omitempty"`
	Replay   bool         `json:"replay,omitempty"`
	Excused  *ExcusedSkip `json:"excused,omitempty"`
	Judged   []string     `json:"judged,omitempty"`
	Run      uint64       `json:"run,omitempty"`
	Clock    *ClockChange `json:"clock,omitempty"`
	Baseline *Baseline    `json:"baseline,omitempty"`
	Retire   *Retirement  `json:"retire,omitempty"`
	Forget   []uint32     `json:"forget,omitempty"`
	Believe  []Leap       `json:"believe,omitempty"`
	Outrun   bool         `json:"outrun,omitempty"`
	Policy   *Policy      `json:"policy,omitempty"`
	Disputed *bool        `json:"disputed,omitempty"`
	Naming   *Naming      `json:"naming,omitempty"`
	Bookmark *Bookmark    `json:"bookmark,omitempty"`

	// Damaged has those of Retire's baselines that are dropped for damage.
	Damaged []LostEdge `json:"lost_edges,omitempty"`

	Texts map[string]Text `json:"texts,omitempty"`
	Flaws *Flaws          `json:"flaws,omitempty"`

	Coordinator *ClockReport `json:"coordinator,omitempty"`

	AcceptGaps bool `json:"accept_gaps,omitempty"`

	repair.Change
	// LostAfter is a seq after which batches were lost that cannot be owed.
	LostAfter *uint64 `json:"lost_after,omitempty"`
	// OweAfter is a seq that the batches of Owe are known to have come after.
	OweAfter uint64 `json:"owe_after,omitempty"`
	// Moved is added to that of the loss.
	Moved item.Span `json:"moved,omitzero"`
	// LinesFrom is that of the logs whose producers had not shown how far they had got when a loss was accepted.
	LinesFrom int64 `json:"lines_from,omitempty"`
	// AcceptedElsewhere says that a mark knows of a loss which was accepted on another disk.
	AcceptedElsewhere bool `json:"accepted_elsewhere,omitempty"`
	// Whole says that the note knows of nothing after the backup from which the folder was restored.
	Whole bool `json:"whole,omitempty"`

	// Only format 3 has this one.
	Unpairing *item.CounterSet `json:"unpairing,omitempty"`
	event1
	event5
}

func (l *Manifest) Copy() *Manifest {
	c := *l
	c.Producers, c.Excused, c.State = CloneMap(l.Producers), CloneMap(l.Excused), l.Clone()
	c.Losses, c.Baselines = slices.Clone(l.Losses), slices.Clone(l.Baselines)
	return &c
}

func CloneMap[V any](m map[string]V) map[string]V {
	if m == nil {
		return map[string]V{}
	}
	return maps.Clone(m)
}

func (l *Manifest) AddBatch(h BatchHeader) {
	hindsight := l.hindsightAfter(h)
	l.placeBatch(h)
	l.Seq, l.LastBatch = h.Seq, l.Stamp(h.At)
	l.CountLastBatch()
	l.noteMoved(h)
	l.noteRepeat(h)
	next := l.addDigest(h)
	next.Hindsight = hindsight
	l.Producers[h.Producer] = next
	if h.Number == 1 && anonymous.Is(h.Producer) {
		anonymous.DropExpired(l.Producers)
	}
	l.addBatch5(h)
	l.keepStarts(h.Producer)
	l.inheritOrigins(h.Producer)
	l.acceptAgain(h.Producer)
	l.Pay(l, h.Producer)
	l.regainLines(h.Producer)
	l.settle(h.At)
}

func (l *Manifest) AddEvent(e *Event) {
	if e.Clock != nil || e.Coordinator != nil { // these may move their times
		defer l.unpackMidnights()()
	}
	l.addEvent5(e)
	l.addRepair(e)
	switch {
	case e.Replay && len(l.Losses) > 0:
		l.LastLoss().Ongoing, l.LastLoss().Late = true, false // so that it ends now
	case e.AcceptedElsewhere:
		l.doubtReplays()
	case e.Excused != nil:
		l.Excused[e.Excused.Producer] = *e.Excused
	case e.Judged != nil:
		for _, producer := range e.Judged {
			delete(l.Excused, producer)
		}
	case e.Naming != nil:
		l.SetNaming(e.Naming)
	case e.Bookmark != nil:
		l.setBookmark(e.Bookmark)
	case e.Coordinator != nil:
		l.addClockReport(e.Coordinator)
	case e.Believe != nil:
		l.Leaps = slices.DeleteFunc(slices.Clone(l.Leaps), func(l Leap) bool { return slices.Contains(e.Believe, l) })
	case e.Outrun:
		l.Timeline.Outrun = true
	case e.Policy != nil:
		l.Policy = *e.Policy
	case e.Disputed != nil:
		l.Disputed = *e.Disputed
	case e.Unpairing != nil:
		l.Unpairing = *e.Unpairing
	case e.Clock != nil:
		l.reviseSetBack(e.Clock, e.At)
		l.changeClockUnderPlaces(e.Clock, e.At)
	case e.Texts != nil:
		l.Texts = e.Texts
	case e.Flaws != nil:
		l.AddFlaws(e.Flaws)
	case e.AcceptGaps:
		l.acceptGaps()
	}
	if e.Run != 0 {
		l.startRun(e.Run)
	}
	if e.Damaged != nil {
		l.Damaged = slices.Concat(l.LostEdges(), e.Damaged)
	}
	if e.Baseline != nil {
		l.Baselines = append(l.Baselines, *e.Baseline)
	}
	if e.Retire != nil {
		l.retire(e.Retire)
	}
	l.settle(e.At)
}

// A Bookmark is a producer's own word for how far in its source a batch reaches. The store keeps that of each producer's
// last batch, so a backup says where it ends. It is logged after its batch: a crash between the two leaves none, never a stale one.
type Bookmark struct {
	Producer string `json:"producer"`
	Text     string `json:"text"`
}

func (l *Manifest) setBookmark(b *Bookmark) {
	if last, known := l.Producers[b.Producer]; known {
		last.Bookmark = b.Text
		l.Producers[b.Producer] = last
	}
}
