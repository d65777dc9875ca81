package store

import (
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/anonymous"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lineage"
)

const (
	maxProducers = 1 << 16
	maxLosses    = 64
)

// A manifest is all that a store knows besides its rows. A published manifest never
// changes, so a snapshot just points to one.
type manifest struct {
	Seq uint64 `json:"seq"`
	// LastBatch is the latest that batch Seq can have arrived.
	LastBatch moment              `json:"clock"`
	Timeline  timeline            `json:"timeline,omitzero"`
	Producers map[string]progress `json:"producers"`

	// Origins says which runs took each producer's batches as new (newbatches.go). It is replaced and never changed.
	Origins map[string][]origin `json:"origins,omitempty"`

	// Owed has the last of each producer's batches that were once acknowledged, and are missing now.
	Owed map[string]uint64 `json:"owed,omitempty"`
	// Due says what the owed batches held, where that is known, in order of number.
	Due map[string][]lineage.Claim `json:"due,omitempty"`
	// WrittenOff has what was owed when a loss was accepted, until the producer is past it.
	WrittenOff map[string]uint64 `json:"written_off,omitempty"`
	// Refused has the batch with which a producer last showed the gap that is owed or written off.
	Refused map[string]refusedBatch `json:"refused,omitempty"`
	// OnlyRepeated holds those in WrittenOff that have ended the store's wait for them with a repeated batch, since it last accepted a loss.
	OnlyRepeated map[string]bool `json:"only_repeated,omitempty"`
	// Unheard holds the producers that have yet to call since the disk was found to be old, and the other doubts in debts.go.
	Unheard map[string]bool `json:"unheard,omitempty"`
	// Excused has the gaps that have passed for their producers' mistakes, until the time shows whether they were (reverts.go).
	Excused map[string]excusedGap `json:"excused,omitempty"`
	// OnlyCopied is set if nothing shows the last loss but that the folder is a copy.
	OnlyCopied bool `json:"only_copied,omitempty"`
	// LastAsked is the seq that was next when a producer last sent a number that it had from the branch, or 0 if none has since the last acceptance.
	LastAsked uint64 `json:"last_asked,omitempty"`
	// Losses are in order of their ends. The last is ongoing iff behind().
	Losses    []loss `json:"lost,omitempty"`
	LossCount uint64 `json:"loss_count,omitempty"`

	// Baselines are in order of Seq.
	Baselines []baseline `json:"baselines,omitempty"`
	// Horizon is the Seq of the oldest baseline at which a window may start. Keys
	// that have not changed since then may have been forgotten.
	Horizon uint64 `json:"horizon,omitempty"`
	// Policy is the last that a coordinator has shared.
	Policy policy `json:"policy,omitzero"`
	// PolicyRestored is set if Policy came with a backup or a copy, and no coordinator has shared one since.
	PolicyRestored bool `json:"policy_restored,omitempty"`

	leaping
	descent
	counting
	placing
	logRecords
	manifest1
}

// progress is a producer's last batch.
type progress struct {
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
	// Bookmark is that of the last batch (bookmark.go).
	Bookmark string `json:"bookmark,omitempty"`
	// tags has one for each of the newest batches that this process took (newbatches.go). It is not saved.
	tags series[uint32]
}

// A loss spans the times at which lost batches may first have arrived, and the
// times at which they were replayed.
type loss struct {
	// It began after batch FromSeq arrived.
	FromSeq uint64 `json:"from_seq"`
	// To is the latest that it can have ended, unless it is Ongoing.
	To      moment `json:"to"`
	Ongoing bool   `json:"ongoing,omitempty"`
}

// An event is any entry of the log but a batch. It has At and at most one other field, besides Doubt, Run and OweAfter.
type event struct {
	At         int64             `json:"at"`
	Owe        map[string]uint64 `json:"owe,omitempty"`
	Adopt      *adoption         `json:"adopt,omitempty"`
	Replay     bool              `json:"replay,omitempty"`
	Renumbered string            `json:"renumbered,omitempty"`
	Refused    *refusedBatch     `json:"refused,omitempty"`
	Repeated   string            `json:"repeated,omitempty"`
	Excused    *excusedGap       `json:"excused,omitempty"`
	Judged     []string          `json:"judged,omitempty"`
	Doubt      []string          `json:"doubt,omitempty"`
	Run        uint64            `json:"run,omitempty"`
	Heard      string            `json:"heard,omitempty"`
	Asked      bool              `json:"asked,omitempty"`
	Accept     bool              `json:"accept,omitempty"`
	Restored   bool              `json:"restored,omitempty"`
	Copied     bool              `json:"copied,omitempty"`
	Clock      *clockChange      `json:"clock,omitempty"`
	Baseline   *baseline         `json:"baseline,omitempty"`
	Retire     *retirement       `json:"retire,omitempty"`
	Forget     []uint32          `json:"forget,omitempty"`
	Believe    []leap            `json:"believe,omitempty"`
	Outrun     bool              `json:"outrun,omitempty"`
	Policy     *policy           `json:"policy,omitempty"`
	Naming     *naming           `json:"naming,omitempty"`
	AcceptGaps bool              `json:"accept_gaps,omitempty"`
	Bookmark   *bookmark         `json:"bookmark,omitempty"`
	Origin     *originChange     `json:"origin,omitempty"`

	// OweAfter is a seq that the batches of Owe are known to have come after.
	OweAfter uint64 `json:"owe_after,omitempty"`

	// Only format 3 has this one.
	Unpairing *item.CounterSet `json:"unpairing,omitempty"`
	event1
}

func (l *manifest) clone() *manifest {
	c := *l
	c.Producers, c.Owed, c.Unheard = cloneMap(l.Producers), cloneMap(l.Owed), cloneMap(l.Unheard)
	c.Due, c.WrittenOff = cloneMap(l.Due), cloneMap(l.WrittenOff)
	c.Refused, c.OnlyRepeated, c.Excused = cloneMap(l.Refused), cloneMap(l.OnlyRepeated), cloneMap(l.Excused)
	c.Losses, c.Baselines = slices.Clone(l.Losses), slices.Clone(l.Baselines)
	return &c
}

func cloneMap[V any](m map[string]V) map[string]V {
	if m == nil {
		return map[string]V{}
	}
	return maps.Clone(m)
}

func (l *manifest) addBatch(h batchHeader) {
	l.placeBatch(h)
	l.Seq, l.LastBatch = h.seq, l.stamp(h.at)
	l.countLastBatch()
	l.Producers[h.producer] = l.addDigest(h)
	if h.number == 1 && anonymous.Is(h.producer) {
		anonymous.DropExpired(l.Producers)
	}
	l.pay(h)
	l.settle(h.at)
}

func (l *manifest) addEvent(e *event) {
	switch {
	case e.Owe != nil:
		l.addDebts(e.Owe, e.OweAfter)
	case e.Adopt != nil:
		l.addAdoption(e.Adopt)
	case e.Replay && len(l.Losses) > 0:
		l.Losses[len(l.Losses)-1].Ongoing = true // so that it ends now
	case e.Renumbered != "":
		l.dropWrittenOff(e.Renumbered)
	case e.Refused != nil:
		l.Refused[e.Refused.Producer] = *e.Refused
	case e.Repeated != "":
		l.OnlyRepeated[e.Repeated] = true
	case e.Excused != nil:
		l.Excused[e.Excused.Producer] = *e.Excused
	case e.Judged != nil:
		for _, producer := range e.Judged {
			delete(l.Excused, producer)
		}
	case e.Heard != "":
		delete(l.Unheard, e.Heard)
	case e.Asked:
		l.LastAsked = l.Seq + 1
	case e.Naming != nil:
		l.setNaming(e.Naming)
	case e.Bookmark != nil:
		l.setBookmark(e.Bookmark)
	case e.Origin != nil:
		l.addOrigin(e.Origin)
	case e.Believe != nil:
		l.Leaps = slices.DeleteFunc(slices.Clone(l.Leaps), func(l leap) bool { return slices.Contains(e.Believe, l) })
	case e.Outrun:
		l.Timeline.Outrun = true
	case e.Policy != nil:
		l.Policy, l.PolicyRestored = *e.Policy, false
	case e.Unpairing != nil:
		l.Unpairing = *e.Unpairing
	case e.Accept:
		l.writeOff()
	case e.Restored:
		l.addRestore()
	case e.Copied:
		l.addCopy()
	case e.Clock != nil:
		l.changeClockUnderPlaces(e.Clock, e.At)
	case e.AcceptGaps:
		l.acceptGaps()
	}
	for _, producer := range e.Doubt {
		l.Unheard[producer] = true
	}
	if e.Run != 0 {
		l.startRun(e.Run)
	}
	if e.Baseline != nil {
		l.Baselines = append(l.Baselines, *e.Baseline)
	}
	if r := e.Retire; r != nil {
		l.Baselines = slices.DeleteFunc(l.Baselines, func(b baseline) bool { return slices.Contains(r.Drop, b.Seq) })
		l.Horizon = r.Horizon
	}
	l.settle(e.At)
}

// lose records that the batches after fromSeq may be lost. It starts a new loss, or extends the ongoing one. If
// there are too many losses, it merges the oldest two.
func (l *manifest) lose(fromSeq uint64) {
	if n := len(l.Losses); n > 0 && l.Losses[n-1].Ongoing {
		l.Losses[n-1].FromSeq = min(l.Losses[n-1].FromSeq, fromSeq)
		return
	}
	l.LossCount++
	if len(l.Losses) >= maxLosses {
		l.Losses[1].FromSeq = min(l.Losses[0].FromSeq, l.Losses[1].FromSeq)
		l.Losses = l.Losses[1:]
	}
	l.Losses = append(l.Losses, loss{FromSeq: fromSeq, Ongoing: true})
}

// settle ends the ongoing loss once nothing is missing.
func (l *manifest) settle(at int64) {
	if n := len(l.Losses); n > 0 && l.Losses[n-1].Ongoing && !l.behind() {
		l.Losses[n-1].To, l.Losses[n-1].Ongoing = l.stamp(at), false
	}
}
