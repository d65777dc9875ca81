package store

import (
	"maps"
	"math"
	"slices"
)

const (
	maxProducers = 1 << 16
	maxLosses    = 64
	// ongoing is the end of a loss that has not been made good.
	ongoing = math.MaxInt64
)

// A ledger is all that a store knows besides its rows. A published ledger never
// changes, so a snapshot just points to one. Times are Unix seconds.
type ledger struct {
	Seq uint64 `json:"seq"`
	// Clock is when batch Seq arrived. It does not follow the wall clock back.
	Clock     int64               `json:"clock"`
	Producers map[string]progress `json:"producers"`

	// Owed[p] > Producers[p].Batch: batches once acknowledged, and missing now.
	Owed map[string]uint64 `json:"owed,omitempty"`
	// Unheard holds the producers of a restored backup that have yet to call.
	Unheard map[string]bool `json:"unheard,omitempty"`
	// Losses are in order of their ends. The last is ongoing iff behind().
	Losses []loss `json:"losses,omitempty"`

	// Marks are in order of Seq.
	Marks []mark `json:"marks,omitempty"`
	// Horizon is the Seq of the oldest mark at which a window may start. Keys
	// that have not changed since then may have been forgotten.
	Horizon uint64 `json:"horizon,omitempty"`
}

// progress is a producer's last batch.
type progress struct {
	Batch uint64 `json:"batch"`
	Seq   uint64 `json:"seq"`
	At    int64  `json:"at"`
}

// A loss spans the times at which lost batches may first have arrived, and the
// times at which they were replayed.
type loss struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// An event is any entry of the log but a batch. It has At and at most one other field.
type event struct {
	At       int64             `json:"at"`
	Owe      map[string]uint64 `json:"owe,omitempty"`
	Heard    string            `json:"heard,omitempty"`
	Accept   bool              `json:"accept,omitempty"`
	Restored bool              `json:"restored,omitempty"`
	Mark     *marking          `json:"mark,omitempty"`
	Rewind   bool              `json:"rewind,omitempty"`
	Forget   []uint32          `json:"forget,omitempty"`
}

// anyProducer stands in Unheard for a backup that names no producer. No
// producer has this name, so only accepting the loss clears it.
const anyProducer = anonymousPrefix + "anonymous"

func (l *ledger) clone() *ledger {
	c := *l
	c.Producers, c.Owed, c.Unheard = cloneMap(l.Producers), cloneMap(l.Owed), cloneMap(l.Unheard)
	c.Losses = slices.Clone(l.Losses)
	return &c // Marks is copied by whoever changes it
}

func cloneMap[V any](m map[string]V) map[string]V {
	if m == nil {
		return map[string]V{}
	}
	return maps.Clone(m)
}

func (l *ledger) behind() bool { return len(l.Owed) > 0 || len(l.Unheard) > 0 }

// lacks returns the entries of want that are neither applied nor already owed.
func (l *ledger) lacks(want map[string]uint64) map[string]uint64 {
	lacking := maps.Clone(want)
	maps.DeleteFunc(lacking, func(producer string, batch uint64) bool {
		return batch <= max(l.Producers[producer].Batch, l.Owed[producer])
	})
	return lacking
}

func (l *ledger) addBatch(h batchHeader) {
	l.Seq, l.Clock = h.seq, h.at
	l.Producers[h.producer] = progress{h.number, h.seq, h.at}
	delete(l.Unheard, h.producer)
	if h.number >= l.Owed[h.producer] {
		delete(l.Owed, h.producer)
	}
	l.settle(h.at)
}

func (l *ledger) addEvent(e *event) {
	switch {
	case e.Owe != nil:
		for producer, batch := range l.lacks(e.Owe) {
			l.Owed[producer] = batch
			// What is lost came after the producer's last batch that is not.
			l.lose(l.Producers[producer].At, ongoing)
		}
	case e.Heard != "":
		delete(l.Unheard, e.Heard)
	case e.Accept:
		clear(l.Owed)
		clear(l.Unheard)
	case e.Restored:
		for producer := range l.Producers {
			if !isAnonymous(producer) {
				l.Unheard[producer] = true
			}
		}
		if len(l.Unheard) == 0 {
			l.Unheard[anyProducer] = true
		}
		l.lose(l.Clock, ongoing)
	case e.Mark != nil:
		l.addMark(e.Mark)
	case e.Rewind:
		l.rewind(e.At)
	}
	l.settle(e.At)
}

// lose records a loss, joined with those that it overlaps.
func (l *ledger) lose(from, to int64) {
	for n := len(l.Losses); n > 0 && (l.Losses[n-1].To >= from || n >= maxLosses); n-- {
		from, to = min(from, l.Losses[n-1].From), max(to, l.Losses[n-1].To)
		l.Losses = l.Losses[:n-1]
	}
	l.Losses = append(l.Losses, loss{from, to})
}

// settle ends the ongoing loss once nothing is missing.
func (l *ledger) settle(at int64) {
	if n := len(l.Losses); n > 0 && l.Losses[n-1].To == ongoing && !l.behind() {
		l.Losses[n-1].To = at
	}
}
