package question

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/totals"
)

// storedTops are the objects that headquarters has of a report's month.
type storedTops struct {
	// month may be nil.
	month   *totals.Top
	records storedMonth
	counter int
	// of returns a record's, or nil.
	of func(*totals.Record) *totals.Top
}

// storedTops has none for a report on only some branches, or by another counter than is stored.
func (svc *Service) storedTops(q reportQuestion, records storedMonth) storedTops {
	of := func(r *totals.Record) *totals.Top {
		if r.Top == nil || r.Top.By != svc.Counters[q.Selection.Counter] || len(q.Where) > 0 {
			return nil
		}
		return r.Top
	}
	return storedTops{of(records.month), records, q.Selection.Counter, of}
}

func (s storedTops) days() (tops []*totals.Top) {
	days, _ := s.records.days()
	for _, day := range days {
		if top := s.of(day); top != nil {
			tops = append(tops, top)
		}
	}
	return tops
}

// mayCover is false if the store has more traffic than the month's objects are of, as when a branch was away while those were fetched.
func (s storedTops) mayCover() bool {
	if s.month == nil || s.month.Traffic < s.records.month.Traffic(s.counter) {
		return false
	}
	days, _ := s.records.days()
	var traffic float64
	for _, day := range days {
		traffic += day.Traffic(s.counter)
	}
	return s.month.Traffic >= traffic
}

// cover reports whether the month's stored objects are of just the traffic that a report has.
func (s storedTops) cover(report *client.Report) bool {
	return s.month != nil && s.month.Traffic == float64(report.Total.Counts[report.Top.By])
}

// with returns a report's objects. Live is what the branches have just answered, or nil. Unless that is exact and lacks
// no traffic, each object has the most of three lower bounds: theirs, the month's stored one, and the sum of its stored days.
func (s storedTops) with(live *engine.Answer, report *client.Report, k int) client.ReportTop {
	top, objects := report.Top, map[string]client.ReportObject{}
	offer := func(key string, value client.Count, stored bool) {
		if value > objects[key].Value {
			objects[key] = client.ReportObject{Key: key, Value: value, Stored: stored}
		}
	}
	for i := 0; live != nil && i < len(live.Items); i++ {
		offer(live.Items[i].Key, live.Items[i].Lower, false)
	}
	lists := [][]*totals.Top{{cmp.Or(s.month, new(totals.Top))}}
	switch {
	case live != nil && live.Status == client.Exact && len(live.WrittenOff) == 0 && report.Status == client.Exact:
		top.Status, lists = client.Exact, nil
	case s.cover(report) && report.Status != client.Incomplete:
		top.Status = client.Stored
	default:
		lists = append(lists, s.days())
	}
	for _, tops := range lists {
		sums := map[string]client.Count{}
		for _, t := range tops {
			for _, object := range t.Objects {
				sums[object.Key] += client.Count(object.Value)
			}
		}
		for key, sum := range sums {
			offer(key, sum, true)
		}
	}
	ranked := slices.SortedFunc(maps.Values(objects), func(a, b client.ReportObject) int {
		return cmp.Or(cmp.Compare(b.Value, a.Value), cmp.Compare(a.Key, b.Key))
	})
	top.Objects = append(top.Objects, ranked[:min(k, len(ranked))]...)
	return top
}
