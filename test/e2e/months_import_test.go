//go:build e2e

package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/totals"
)

// An import tells its branch what it is doing, and answers quote that. Its end changes no count, and so is no revision.
func TestAMonthThatWasFetchedDuringAnImportIsFetchedAgain(t *testing.T) {
	l := newShopsLog(t, 1, in2027(3, 5))
	shop := l.branches["a1"].api
	must(shop.ReportLogFeed(t.Context(), "old-logs", "", time.Time{}, "it is importing old logs"))(t)
	l.eventually(func() error {
		all, err := l.hq.api.Branches(t.Context())
		if err != nil || !slices.ContainsFunc(all.Branches[0].Feeds, client.Feed.InTrouble) {
			return fmt.Errorf("the coordinator does not know of the import: %v", err)
		}
		return nil
	})
	l.line(in2027(1, 31), 1)
	l.line(in2027(2, 10), 10)
	l.line(in2027(3, 2), 100)
	l.awaitRecord(l.hq, totals.Month, in2027(2, 1), func(r *totals.Record) bool { return r.Traffic(1) == 10 })
	l.clock.Add(1) // or the two readings would pass for copies of one
	l.check(shop.RetireFeed(t.Context(), "old-logs"))
	l.awaitRecord(l.hq, totals.Month, in2027(2, 1), func(r *totals.Record) bool { return r.Of("a1").IsSettled() })
}
