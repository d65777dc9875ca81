package oracle

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/workload"
)

// checkScope holds an answer's status, window and branches against its question.
func (t *trial) checkScope() {
	a := t.Answer
	for _, fault := range t.Snapshots.Faults {
		t.faultf("%s", fault)
	}
	if exact := a.Status == client.Exact; !exact && a.Status != client.Incomplete || exact != (len(a.Missing) == 0) {
		t.faultf("the status is %q with %d branches missing", a.Status, len(a.Missing))
	}
	if a.Rounds-a.EarlierRounds > 3 && len(a.Missing) == 0 {
		t.faultf("it took %d rounds", a.Rounds)
	}
	if !isEnd(a.Since, t.Since) || !isEnd(a.Until, t.Until) {
		t.faultf("its window, %v to %v, is not the one asked for", a.Since, a.Until)
	}
}

// checkRows holds an answer's rows against the rules that need no counts, and works out its cut.
func (t *trial) checkRows() {
	a := t.Answer
	exact := a.Status == client.Exact
	if !slices.Contains(workload.CounterNames[:], t.By) {
		t.faultf("the workload has no counter %q", t.By)
	}
	if len(a.Items) > t.K {
		t.faultf("it lists %d items for k = %d", len(a.Items), t.K)
	}
	bounded := t.Snapshots.Bounded
	if !bounded && a.UnlistedUpper != nil || exact && a.UnlistedUpper == nil {
		t.faultf("unlisted_upper must be set in an exact answer, and null if a branch has no snapshot")
	}

	t.cut = noCut
	if a.UnlistedUpper != nil {
		t.cut = min(uint64(*a.UnlistedUpper), noCut-1) + 1
	}
	if exact && len(a.Items) < t.K {
		t.cut = 1
	}
	listed := map[string]bool{}
	for i, row := range a.Items {
		switch {
		case row.Rank != i+1 || listed[row.Key] || i > 0 && row.Lower > a.Items[i-1].Lower:
			t.faultf("row %d, %q, is misnumbered, repeated or out of order", i+1, row.Key)
		case !strings.HasPrefix(row.Key, t.Prefix):
			t.faultf("%q does not start with %q", row.Key, t.Prefix)
		case t.Group(row.Key) != row.Key && !t.ranksAlone(row.Key):
			t.faultf("%q is neither a group nor a key that the selection ranks", row.Key)
		case exact && (row.Total == nil || row.Upper == nil || *row.Total != row.Lower || *row.Upper != row.Lower || !row.Certain):
			t.faultf("in an exact answer, %q must be certain, with its total equal to its bounds", row.Key)
		case !exact && row.Total != nil:
			t.faultf("%q has a total in an incomplete answer", row.Key)
		case !bounded && (row.Upper != nil || row.Certain):
			t.faultf("%q is bounded or certain, though a branch has no snapshot", row.Key)
		}
		listed[row.Key] = true
		if row.Certain {
			t.cut = min(t.cut, max(1, uint64(row.Lower)))
		}
	}
}

func isEnd(got *time.Time, want time.Time) bool {
	if got == nil {
		return want.IsZero()
	}
	return got.Equal(want)
}

// Snapshots is what an answer says of its branches, and what is wrong with that.
type Snapshots struct {
	Verdict
	// These have an entry for every branch of the workload. The span of one that is not named is empty.
	// Whoever keeps a case as JSON keeps its Spans apart, since they are most of it.
	Spans          []Span `json:"-"`
	Named, Missing []bool
	// Bounded means that every selected branch is named.
	Bounded bool
}

func readSnapshots(w *workload.Workload, c Case) *Snapshots {
	missing := map[string]bool{}
	for _, m := range c.Answer.Missing {
		missing[m.Branch] = true
	}
	n := len(w.Branches)
	s := &Snapshots{Spans: make([]Span, n), Named: make([]bool, n), Missing: make([]bool, n)}
	named, absent := 0, 0
	for _, b := range c.Branches {
		name := w.Branches[b].Name
		s.Missing[b] = missing[name]
		if s.Missing[b] {
			absent++
		}
		snapshot, ok := c.Answer.Snapshots[name]
		if !ok {
			if !s.Missing[b] {
				s.faultf("%s is neither named nor missing", name)
			}
			continue
		}
		named++
		s.Named[b], s.Spans[b].Seq = true, snapshot.Seq
		if snapshot.SinceSeq != nil {
			s.Spans[b].Since = *snapshot.SinceSeq
		}
		if c.Since.IsZero() && s.Spans[b].Since != 0 || !c.Since.IsZero() && snapshot.SinceSeq == nil || s.Spans[b].Since > snapshot.Seq {
			s.faultf("the since_seq of %s does not fit the question", name)
		}
	}
	if named != len(c.Answer.Snapshots) || absent != len(c.Answer.Missing) {
		s.faultf("it names a branch that was not asked about, or lists one as missing twice")
	}
	s.Bounded = named == len(c.Branches)
	return s
}

// windowTolerance allows for the distance between a branch's clock and the asker's.
const windowTolerance = time.Second

// maxUnrecorded is far more batches than a record can lack. It keeps a wild answer from being replayed without end.
const maxUnrecorded = 1000

// mostSent returns how many batches each branch can have been sent before a time.
// A branch is sent one batch at a time, so that is one more than it has acknowledged.
func (o Oracle) mostSent(t time.Time) []uint64 {
	sent := slices.Clone(o.acknowledged(t))
	for b := range sent {
		sent[b]++
		if o.Unrecorded != nil && o.Unrecorded(b, t) {
			sent[b] += maxUnrecorded
		}
	}
	return sent
}

// checkSnapshots holds the snapshots against the record of acknowledgements.
func (o Oracle) checkSnapshots(t *trial) {
	// A snapshot holds all that was acknowledged before fresh, and nothing that was sent after end.
	fresh, end := t.Fresh, time.Now().Add(time.Hour)
	if !t.Until.IsZero() {
		end = t.Until.Add(windowTolerance)
		if early := t.Until.Add(-windowTolerance); early.Before(fresh) {
			fresh = early
		}
	}
	due, sent := o.acknowledged(fresh), o.mostSent(end)
	var sinceEarly, sinceLate []uint64
	if !t.Since.IsZero() {
		sinceEarly, sinceLate = o.acknowledged(t.Since.Add(-windowTolerance)), o.mostSent(t.Since.Add(windowTolerance))
	}
	for _, b := range t.Branches {
		name, span := o.Workload.Branches[b].Name, t.Snapshots.Spans[b]
		switch {
		case !t.Snapshots.Named[b]:
		case span.Seq > sent[b]:
			t.faultf("the snapshot of %s ends at batch %d, but no more than %d had been sent", name, span.Seq, sent[b])
		case span.Seq < due[b] && !t.Snapshots.Missing[b]:
			t.faultf("the snapshot of %s is stale: it ends at batch %d, and %d had been acknowledged", name, span.Seq, due[b])
		case sinceEarly != nil && (span.Since < sinceEarly[b] || span.Since > sinceLate[b]):
			t.faultf("the window of %s starts after batch %d, but the hour struck between %d and %d", name, span.Since, sinceEarly[b], sinceLate[b])
		}
	}
}

// checkFigures holds an answer against true totals. They include all that
// are listed and exist, and all that reach the answer's cut.
func (t *trial) checkFigures(truth map[string]uint64) {
	type entry struct {
		key   string
		total uint64
	}
	var ranking []entry
	for key, total := range truth {
		if total > 0 {
			ranking = append(ranking, entry{key, total})
		}
	}
	slices.SortFunc(ranking, func(a, b entry) int { return cmp.Or(cmp.Compare(b.total, a.total), cmp.Compare(a.key, b.key)) })
	places := make(map[string]int, len(ranking))
	for i, e := range ranking {
		places[e.key] = i
	}

	a := t.Answer
	exact := a.Status == client.Exact
	for i, row := range a.Items {
		place, counted := places[row.Key]
		delete(places, row.Key)
		var total uint64
		if counted {
			total = ranking[place].total
		}
		switch {
		case total < uint64(row.Lower) || row.Upper != nil && total > uint64(*row.Upper):
			t.faultf("%q totals %d, outside its bounds (the lower is %d)", row.Key, total, row.Lower)
		case row.Certain && (!counted || place >= t.K):
			t.faultf("%q is called certain, but is not in the top %d", row.Key, t.K)
		case exact && place != i:
			t.faultf("%q is listed at rank %d, which belongs to %q", row.Key, i+1, ranking[min(i, len(ranking)-1)].key)
		}
	}
	for _, row := range a.Outsiders {
		if total := truth[row.Key]; total < uint64(row.Lower) || row.Upper != nil && total > uint64(*row.Upper) {
			t.faultf("the outsider %q totals %d, outside its bounds (the lower is %d)", row.Key, total, row.Lower)
		}
	}
	for _, e := range ranking {
		if _, unlisted := places[e.key]; !unlisted {
			continue
		}
		if a.UnlistedUpper != nil && e.total > uint64(*a.UnlistedUpper) {
			t.faultf("%q is not listed, but totals %d, above unlisted_upper (%d)", e.key, e.total, *a.UnlistedUpper)
		} else if exact && len(a.Items) < t.K {
			t.faultf("%q totals %d, and is left out of a list with room for it", e.key, e.total)
		}
		break
	}
}

// checkAlso holds the listed items' bounds on another counter against its true totals.
func (t *trial) checkAlso(counter string, truth map[string]uint64) {
	for _, row := range t.Answer.Items {
		bounds, given := row.Also[counter]
		switch total := truth[row.Key]; {
		case !given:
			t.faultf("%q lacks its %s", row.Key, counter)
		case total < uint64(bounds.Lower) || bounds.Upper != nil && total > uint64(*bounds.Upper):
			t.faultf("%q has %d %s, outside its bounds (the lower is %d)", row.Key, total, counter, bounds.Lower)
		case t.Answer.Status == client.Exact && (bounds.Upper == nil || *bounds.Upper != bounds.Lower):
			t.faultf("in an exact answer, the bounds on the %s of %q must be equal", counter, row.Key)
		case !t.Snapshots.Bounded && bounds.Upper != nil:
			t.faultf("the %s of %q is bounded, though a branch has no snapshot", counter, row.Key)
		}
	}
}
