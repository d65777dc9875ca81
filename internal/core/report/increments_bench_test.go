package report

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

// BenchmarkIncrements times each end of a familiar question's report on bytes, after every object has grown by about 0.5%.
func BenchmarkIncrements(b *testing.B) {
	for _, c := range []struct {
		objects int
		predict bool
	}{{300, false}, {300, true}, {3000, false}, {3000, true}} {
		objects, name := c.objects, fmt.Sprintf("names=%d/predicted=%v", c.objects, c.predict)
		s, first, r := newShop(objects), &Request{Ask: &wire.Ask{}}, &Request{Ask: &wire.Ask{}}
		first.AskForReport(&wire.ReportAsk{View: 1}, nil, NewRenamer(s.names).Whole(long))
		NewEncodingSender(s.units, s.names, 0).AddTo(first)
		base := exchange(b, s.branch, reporttest.NewTable(s.counts), first)[0].Report
		for key, size := range s.sizes {
			s.counts[key] += size * byChance(s.Rand, float64(s.counts[key]/size)/200)
		}
		table := reporttest.NewTable(s.counts)
		r.AskForReport(&wire.ReportAsk{View: 1, Predict: c.predict}, base, NewRenamer(s.names).From(base))
		NewEncodingSender(s.units, s.names, 0).AddTo(r)
		page := tell(b, s.branch, table, r.Ask)[0]
		b.Run("branch/"+name, func(b *testing.B) {
			for b.Loop() {
				tell(b, s.branch, table, r.Ask)
			}
		})
		b.Run("coordinator/"+name, func(b *testing.B) {
			for b.Loop() {
				if reply, err := read(r, Snapshot{}, page); err != nil || !reply.Reported {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(8*valueBytes(page.Report))/float64(objects), "bits/name")
		})
	}
}
