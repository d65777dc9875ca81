package coordinator

// The upkeep of the stored totals that every coordinator does, whether or not it is the one that fetches them.

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/window"
)

// storedTotals is the coordinator's part of package totals.
type storedTotals struct {
	totals *totals.Store
	// reportable is closed once the store has the months and days of any totals.FileName that was there at the start.
	reportable chan struct{}
	// saving counts the reports' totals that are being written.
	saving      sync.WaitGroup
	savingCount atomic.Int64
	// totalsFailedAt is the Unix time at which a failure of the store was last logged.
	totalsFailedAt atomic.Int64
}

func (n *Node) openTotals() {
	n.reportable = make(chan struct{})
	n.totals = totals.New(totals.Config{
		Dir: n.config.Dir, Fleet: n.fleetID(), Counters: n.config.Counters, Hour: n.hourSeconds(), Revisions: n.revisionsOf, Log: n.log,
	})
}

func (n *Node) revisionsOf(branch string) window.Revisions { return n.ledger.Mark(branch).Revisions }

func (n *Node) awaitStoredTotals(ctx context.Context) error {
	select {
	case <-n.reportable:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// tendTotals merges any backup that is put in the data folder, and has the records heed new revisions. It runs until ctx ends.
func (n *Node) tendTotals(ctx context.Context) {
	reportable, heeded := sync.OnceFunc(func() { close(n.reportable) }), map[string]uint64{}
	for {
		if err := n.totals.Absorb(ctx, reportable); ctx.Err() == nil {
			n.noteTotals(err)
		}
		if n.config.TotalsEvery == 0 || rest(ctx, n.config.TotalsEvery) != nil {
			return
		}
		news := map[string]window.Revisions{}
		for name, mark := range n.ledger.Marks() {
			if later := mark.Revisions.After(heeded[name]); len(later) > 0 {
				news[name] = later
			}
		}
		err := n.totals.Heed(news)
		n.noteTotals(err)
		for name, revisions := range news {
			if err == nil {
				heeded[name] = revisions.Latest()
			}
		}
	}
}

// noteTotals logs a failure of the store, at most once a minute.
func (n *Node) noteTotals(err error) {
	if now := time.Now().Unix(); err != nil && now-n.totalsFailedAt.Load() >= 60 {
		n.totalsFailedAt.Store(now)
		n.log.Error("cannot use the stored totals", "error", err)
	}
}

// keepSoon stores what a report has read, without making it wait for the disk. The keeper fetches any that this has no time for.
func (n *Node) keepSoon(r *totals.Record) {
	if n.savingCount.Add(1) > crowd || len(r.Entries) == 0 {
		n.savingCount.Add(-1)
		return
	}
	n.saving.Go(func() {
		defer n.savingCount.Add(-1)
		n.noteTotals(n.totals.Add(r))
	})
}

func (n *Node) serveTotalsBackup(w http.ResponseWriter, r *http.Request) error {
	if err := n.awaitStoredTotals(r.Context()); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	return n.totals.Backup(w)
}
