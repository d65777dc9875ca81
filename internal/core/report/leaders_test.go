package report

import (
	"errors"
	"iter"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

// The reply has no list, which would contradict the leaders by itself.
func TestLeadersMayNotTakeBackANamedValue(t *testing.T) {
	t.Parallel()
	for spoilt, want := range map[bool]error{false: nil, true: errContradiction} {
		r := reportOn(nil)
		r.Ask.Leaders = 3
		page := tell(t, NewReporter(secret, PageBytes), reporttest.NewTable(harmonic(20, 100_000)), r.Ask)[0]
		if spoilt {
			page.Leaders = &wire.Leaders{}
		}
		if _, err := read(r, Snapshot{}, page); !errors.Is(err, want) {
			t.Errorf("spoilt is %v: got %v, want %v", spoilt, err, want)
		}
	}
}

// A scannedTable counts its scans.
type scannedTable struct {
	Table
	scans int
}

func (t *scannedTable) Above(value uint64) iter.Seq2[item.ID, uint64] {
	t.scans++
	return t.Table.Above(value)
}

// A search that stops too high finds the same leaders, but only in a second scan.
func TestATrueHistogramFindsTheLeadersInOneScan(t *testing.T) {
	t.Parallel()
	for n := 1; n <= 25; n++ {
		table := &scannedTable{Table: reporttest.NewTable(harmonic(20, 100_000))}
		if top, _ := leaders(table, table.Histogram(), n); len(top) != min(n, 20) || table.scans != 1 {
			t.Errorf("for %d leaders, %d were found in %d scans", n, len(top), table.scans)
		}
	}
}
