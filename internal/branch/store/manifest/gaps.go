package manifest

// What a branch knows to be amiss with its logs. A gap is a time in which a log may have had lines that
// were never counted. Misplaced lines were counted, but in another window than their own (placing.go).
// A window that lacks lines gives the counts that it has, and says that those bound nothing from above.
// One that may have lines of another time is refused.

import (
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/window"
)

// MaxLogRecords bounds each list of LogRecords. Beyond it two records are joined, which can only make more windows incomplete.
const MaxLogRecords = 256

// LogRecords is that part of the manifest. Its lists are in order of arrival, and are replaced, never changed.
type LogRecords struct {
	LogGaps   []LogGap    `json:"log_gaps,omitempty"`
	Misplaced []Misplaced `json:"misplaced,omitempty"`
	// AcceptedGaps has, by producer, the batches whose gaps have been accepted (acceptedgaps.go).
	AcceptedGaps map[string]lineage.Claim `json:"accepted_gaps,omitempty"`
	// BytesServed spans the batches whose logs did not say what the cache had fetched.
	BytesServed item.Span `json:"bytes_served,omitzero"`
	// Imported is kept for shippers, which must not count those lines again.
	Imported []window.ImportedFile `json:"imported,omitempty"`
	Sources  []Source              `json:"sources,omitempty"`
}

// A LogGap lasted from the second Since to the second Until, at the most.
type LogGap struct {
	Since  int64  `json:"since"`
	Until  Moment `json:"until"`
	Reason string `json:"reason"`
	// Seq is that of the batch that told of it.
	Seq      uint64 `json:"seq,omitempty"`
	Accepted bool   `json:"accepted,omitempty"`
	// By is the producer whose batches told of all of it, or empty.
	By string `json:"by,omitempty"`
	// Late is set if it stands for the misplaced lines of these batches of another disk, to which they are no gap.
	Late item.Span `json:"late,omitzero"`
}

// Misplaced says that some of the Batches have lines of requests that Ended in another window.
type Misplaced struct {
	Ended   window.Period `json:"ended"`
	Batches item.Span     `json:"batches"`
}

// AddLogBatch records what batch seq says of its log.
func (r *LogRecords) AddLogBatch(seq uint64, p *Placement) {
	batch := item.Span{seq, seq}
	if p.BytesServed {
		r.BytesServed = r.BytesServed.Join(batch)
	}
	if len(p.Imported) > 0 {
		all := window.WithImported(r.Imported, p.Imported...)
		r.Imported = all[max(len(all)-window.MaxImported, 0):]
	}
	if p.Source != nil {
		r.Sources = withSource(r.Sources, *p.Source)
	}
	for _, gap := range p.Gaps {
		gap.Seq = seq
		// A cause that lasts tells of itself in batch after batch.
		if n := len(r.LogGaps); n > 0 {
			if last := r.LogGaps[n-1]; !last.Accepted && last.Reason == gap.Reason && gap.Period().Touches(last.Since, last.Until.Unix+window.Grace) {
				r.LogGaps, gap = r.LogGaps[:n-1], last.Join(gap)
			}
		}
		r.LogGaps = addRecord(r.LogGaps, gap)
	}
	for _, ended := range p.Misplaced {
		r.Misplaced = addRecord(r.Misplaced, Misplaced{ended, batch})
	}
}

// A logRecord is about a period, and can be joined with a later one into a record that says all that both do.
type logRecord[R any] interface {
	Period() window.Period
	Join(later R) R
}

// addRecord returns a copy of a list with one more record. If that is too many, it joins the two neighbours that are nearest in time.
func addRecord[R logRecord[R]](list []R, record R) []R {
	list = append(slices.Clip(list), record)
	if len(list) <= MaxLogRecords {
		return list
	}
	i := window.Nearest(len(list)-1, func(i int) int64 {
		a, b := list[i].Period(), list[i+1].Period()
		return max(abs(a[0]-b[0]), abs(a[1]-b[1]))
	})
	return slices.Replace(list, i, i+2, list[i].Join(list[i+1]))
}

func (g LogGap) Period() window.Period { return window.Period{g.Since, g.Until.Unix} }

func (g LogGap) Join(later LogGap) LogGap {
	later.Since, later.Accepted, later.Late = min(g.Since, later.Since), g.Accepted && later.Accepted, item.Span{}
	later.Until = Moment{max(g.Until.Unix, later.Until.Unix), g.Until.Provisional || later.Until.Provisional}
	if g.By != later.By {
		later.By = ""
	}
	return later
}

func (m Misplaced) Period() window.Period { return m.Ended }

func (m Misplaced) Join(later Misplaced) Misplaced {
	return Misplaced{m.Ended.Join(later.Ended), m.Batches.Join(later.Batches)}
}

// Eludes reports whether a window, which has the batches since+1 to until, may lack some of the lines.
func (m Misplaced) Eludes(sel item.Selection, since, until uint64) bool {
	hasAll := since < m.Batches[0] && m.Batches[1] <= until
	return m.Ended.Touches(sel.Since, sel.Until) && !hasAll
}

// Intrudes reports whether it may have some that it should not.
func (m Misplaced) Intrudes(sel item.Selection, since, until uint64) bool {
	return m.Batches.Overlaps(since, until) && !m.Ended.Within(sel.Since, sel.Until)
}
