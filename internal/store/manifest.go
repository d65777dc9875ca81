package store

import (
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/anonymous"
	"github.com/fernway/treetop/internal/item"
)

const (
	maxProducers = 1 << 16
	maxLosses    = 64
	// unnoticedSeconds is how long a wiped or rolled-back disk may take batches before it learns
	// of its loss. A backup from that time lacks batches that are older than its last.
	unnoticedSeconds = 24 * 60 * 60
)

// A manifest is all that a store knows besides its rows. A published manifest never
// changes, so a snapshot just points to one.
type manifest struct {
	Seq uint64 `json:"seq"`
	// LastBatch is the latest that batch Seq can have arrived.
	LastBatch moment              `json:"clock"`
	Timeline  timeline            `json:"timeline,omitzero"`
	Producers map[string]progress `json:"producers"`
	// AgreedSeq batches had arrived when a coordinator last agreed on the time.
	AgreedSeq uint64 `json:"agreed_seq,omitempty"`
	// LeastSerial is the highest serial of an anonymous producer that the store has ever owed.
	LeastSerial uint32 `json:"least_serial,omitempty"`

	// Owed[p] > Producers[p].Batch: batches once acknowledged, and missing now.
	Owed map[string]uint64 `json:"owed,omitempty"`
	// Unheard holds the producers of a restored backup that have yet to call, and
	// anyMark until a coordinator has vouched for it.
	Unheard map[string]bool `json:"unheard,omitempty"`
	// Losses are in order of their ends. The last is ongoing iff behind().
	Losses []loss `json:"lost,omitempty"`
	// RestoredSeq is the last batch that the folder's newest backup can vouch for.
	// Whatever the folder lacks arrived after that batch.
	RestoredSeq uint64 `json:"restored_seq,omitempty"`

	// Baselines are in order of Seq.
	Baselines []baseline `json:"baselines,omitempty"`
	// Horizon is the Seq of the oldest baseline at which a window may start. Keys
	// that have not changed since then may have been forgotten.
	Horizon uint64 `json:"horizon,omitempty"`

	counting
	manifest1
}

// progress is a producer's last batch.
type progress struct {
	Batch uint64 `json:"batch"`
	Seq   uint64 `json:"seq"`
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

// An event is any entry of the log but a batch. It has At and at most one other field.
type event struct {
	At       int64             `json:"at"`
	Owe      map[string]uint64 `json:"owe,omitempty"`
	Heard    string            `json:"heard,omitempty"`
	Accept   bool              `json:"accept,omitempty"`
	Restored bool              `json:"restored,omitempty"`
	Clock    *clockChange      `json:"clock,omitempty"`
	Baseline *baseline         `json:"baseline,omitempty"`
	Retire   *retirement       `json:"retire,omitempty"`
	Forget   []uint32          `json:"forget,omitempty"`
	Naming   *naming           `json:"naming,omitempty"`

	// Only format 3 has this one.
	Unpairing *item.CounterSet `json:"unpairing,omitempty"`
	event1
}

// anyProducer stands in Unheard for a backup that names no producer. No
// producer has this name, so only accepting the loss clears it.
const anyProducer = anonymous.Prefix + "anonymous"

// anyMark stands in Unheard for the producers that began after a backup was made.
// Only a mark from before the restore can name those.
const anyMark = anonymous.Prefix + "coordinator"

func (l *manifest) clone() *manifest {
	c := *l
	c.Producers, c.Owed, c.Unheard = cloneMap(l.Producers), cloneMap(l.Owed), cloneMap(l.Unheard)
	c.Losses, c.Baselines = slices.Clone(l.Losses), slices.Clone(l.Baselines)
	return &c
}

func cloneMap[V any](m map[string]V) map[string]V {
	if m == nil {
		return map[string]V{}
	}
	return maps.Clone(m)
}

func (l *manifest) behind() bool { return len(l.Owed) > 0 || len(l.Unheard) > 0 }

// lacks returns the entries of want that are neither applied nor already owed.
func (l *manifest) lacks(want map[string]uint64) map[string]uint64 {
	lacking := maps.Clone(want)
	maps.DeleteFunc(lacking, func(producer string, batch uint64) bool {
		return batch <= max(l.Producers[producer].Batch, l.Owed[producer])
	})
	return lacking
}

// nextSerial returns the serial for a new anonymous producer. It is a new one only if a
// coordinator has been met since the last batch of a producer with the newest. It goes on from
// those of lost batches, or the disk that has them could come back and pass for having forgotten this one.
func (l *manifest) nextSerial() uint32 {
	newest := max(anonymous.Newest(l.Producers), l.LeastSerial)
	for name, last := range l.Producers {
		if anonymous.Is(name) && anonymous.Serial(name) == newest && last.Seq <= l.AgreedSeq {
			return newest + 1
		}
	}
	return newest
}

func (l *manifest) addBatch(h batchHeader) {
	// The baseline may be much older than its batch, as when a crash came between them.
	if n := len(l.Baselines); n > 0 && l.Baselines[n-1].Seq == l.Seq {
		l.Baselines[n-1].Through = l.stamp(h.at)
	}
	l.Seq, l.LastBatch = h.seq, l.stamp(h.at)
	l.countLastBatch()
	l.Producers[h.producer] = progress{h.number, h.seq}
	if h.number == 1 && anonymous.Is(h.producer) {
		anonymous.DropExpired(l.Producers)
	}
	delete(l.Unheard, h.producer)
	if h.number >= l.Owed[h.producer] {
		delete(l.Owed, h.producer)
	}
	l.settle(h.at)
}

func (l *manifest) addEvent(e *event) {
	switch {
	case e.Owe != nil:
		l.LeastSerial = max(l.LeastSerial, anonymous.Newest(e.Owe))
		for producer, batch := range l.lacks(e.Owe) {
			l.Owed[producer] = batch
			// What is lost came after the producer's last batch that is not.
			l.lose(max(l.Producers[producer].Seq, l.RestoredSeq))
		}
	case e.Heard != "":
		delete(l.Unheard, e.Heard)
	case e.Naming != nil:
		l.setNaming(e.Naming)
	case e.Unpairing != nil:
		l.Unpairing = *e.Unpairing
	case e.Accept:
		clear(l.Owed)
		clear(l.Unheard)
	case e.Restored:
		for producer := range l.Producers {
			if !anonymous.Is(producer) {
				l.Unheard[producer] = true
			}
		}
		if len(l.Unheard) == 0 {
			l.Unheard[anyProducer] = true
		}
		l.Unheard[anyMark] = true
		l.RestoredSeq = l.lastBefore(l.LastBatch.unix-unnoticedSeconds, true)
		l.lose(l.Seq)
	case e.Clock != nil:
		l.changeClock(e.Clock, e.At)
		if e.Clock.Agreed != 0 {
			l.AgreedSeq = l.Seq
		}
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
