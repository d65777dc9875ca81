package coordinator

// The keeper fills the stored totals. It asks only while nobody else does, one question at a
// time, and rests after each for as long as keeps it within its part of the slowest link.
//
// All branches are asked about a period once it has ended, and again whenever its age has doubled, which
// finds late lines. A branch that comes back is asked at once about the periods that it is not settled in.
// One that has had a replay, or tells of a new gap, is asked about them all.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/question"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/window"
)

const (
	totalsAsker = "stored totals"
	// The keeper may take keeperShare of the slowest link. A question about totals takes about totalsBytes of it, packets and all.
	keeperShare, totalsBytes = 0.02, 400
	// The coordinator is idle once idleLooks in a row have found no question. With crowd questions under way, the keeper gives up its own.
	idleLooks, crowd = 10, 4
)

// TotalsEvery returns the usual Config.TotalsEvery of a fleet with this hour.
func TotalsEvery(hour time.Duration) time.Duration { return max(hour/120, time.Second) }

// storedTotals is the coordinator's part of package totals.
type storedTotals struct {
	totals *totals.Store
	// saving counts the reports' totals that are being written.
	saving      sync.WaitGroup
	savingCount atomic.Int64
	// totalsFailedAt is the Unix time at which a failure of the store was last logged.
	totalsFailedAt atomic.Int64
}

// noteTotals logs a failure of the store, at most once a minute.
func (n *Node) noteTotals(err error) {
	if now := time.Now().Unix(); err != nil && now-n.totalsFailedAt.Load() >= 60 {
		n.totalsFailedAt.Store(now)
		n.log.Error("cannot use the stored totals; if the file is damaged, restore it or move it away", "error", err)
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
		_, err := n.totals.Add(r)
		n.noteTotals(err)
	})
}

func (n *Node) serveTotalsBackup(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "application/octet-stream")
	return n.totals.Backup(w)
}

type totalsKeeper struct {
	*Node
	// seen has how each branch was at the last look.
	seen map[string]branchSigns
	// pending has the branches to ask apart from the rest. True means about every period, and not only their unsettled ones.
	pending map[string]bool
	// idleAt is when the coordinator was last found to be idle, and caughtUpAt when the keeper last had nothing to fetch.
	idleAt, caughtUpAt time.Time
	// topsTried has the days and months whose objects need not be asked for, until their totals are fetched again.
	topsTried map[totals.Period]bool
	// pulled is by the other coordinator's ID.
	pulled map[string]*pulled
}

// branchSigns change when a branch may have something new to say of its past.
type branchSigns struct {
	seen, away, behind, hasCounted bool
	feeds                          string
	gaps                           int
}

// keepTotals runs until ctx ends.
func (n *Node) keepTotals(ctx context.Context) {
	k := &totalsKeeper{Node: n, pending: map[string]bool{}, caughtUpAt: time.Now(), topsTried: map[totals.Period]bool{}, pulled: map[string]*pulled{}}
	for n.config.TotalsEvery > 0 && rest(ctx, n.config.TotalsEvery) == nil {
		n.noteTotals(k.pullFromOthers(ctx))
		if k.isBusy() || !k.lookAtBranches() || !k.hasTurn() || k.pass(ctx) != nil {
			continue
		}
		clear(k.pending)
		if k.fetchTops(ctx) == nil {
			k.caughtUpAt = time.Now()
		}
	}
}

// isBusy reports whether others are asking. Standing questions may leave no pause
// at all, so after an hour of waiting the keeper makes do with few being under way.
func (k *totalsKeeper) isBusy() bool {
	underway := len(k.engine.Underway())
	return underway > crowd/2 || underway > 0 && time.Since(k.caughtUpAt) < k.config.Hour
}

func rest(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}

// hasTurn reports whether this is the coordinator that fetches the totals.
func (k *totalsKeeper) hasTurn() bool { return k.peers == nil || k.peers.HasUpkeep() }

// lookAtBranches notes which have changed, and reports whether any can be asked.
func (k *totalsKeeper) lookAtBranches() (anyUp bool) {
	seen := map[string]branchSigns{}
	for _, b := range k.fleet.Branches().Branches {
		was := k.seen[b.Name]
		is := branchSigns{seen: true, behind: b.State == client.StateBehind, gaps: b.Gaps, hasCounted: b.Seq > 0}
		for _, f := range b.Feeds {
			is.feeds += fmt.Sprintln(f.Name, f.InTrouble())
		}
		if b.State == client.StateDown {
			was.away = true
			seen[b.Name] = was
			continue
		}
		seen[b.Name] = is
		if is != was {
			k.pending[b.Name] = k.pending[b.Name] || was.behind || was.seen && is.gaps != was.gaps
		}
		anyUp = true
	}
	k.seen = seen
	return anyUp
}

// pass asks about every period that needs it, the newest of each kind first.
func (k *totalsKeeper) pass(ctx context.Context) error {
	c, now := k.questions.Calendar(), k.config.Now().Unix()
	firstMonth := c.Start(c.DateOf(now).Month().AddMonths(-window.KeptMonths))
	list, err := k.totals.Heads(firstMonth)
	if err != nil {
		k.noteTotals(err)
		return err
	}
	heads := map[totals.Period]totals.RecordHead{}
	for _, h := range list {
		heads[h.Period] = h
	}
	// Lines may count a minute late, which is a thirtieth of an hour with a minute to spare.
	ended := now - c.Hour/30
	for _, kind := range []totals.Kind{totals.Month, totals.Hour, totals.Day} {
		oldest, pending, fleetHasOlder := max(firstMonth, k.questions.OldestKept()), maps.Clone(k.pending), true
		if kind == totals.Hour {
			oldest = max(oldest, now-window.KeptHours*c.Hour)
		}
		for p := totals.PeriodOf(c, kind, ended); fleetHasOlder || len(pending) > 0; {
			p = totals.PeriodOf(c, kind, p.Since-1)
			if p.Since < oldest {
				break
			}
			head := heads[p]
			head.Period = p
			isDue := fleetHasOlder && (head.Fetched == 0 || now-head.Fetched >= max(head.Fetched-p.Until, c.Hour))
			if isDue || len(pending) > 0 {
				err = k.fetch(ctx, &head, isDue, pending)
			}
			if err != nil {
				return err
			}
			fleetHasOlder = fleetHasOlder && !head.Oldest
		}
	}
	return nil
}

// fetch asks all branches about a period, or else those of pending that need it.
// It takes out of pending those that have nothing older, and renews head.Oldest.
func (k *totalsKeeper) fetch(ctx context.Context, head *totals.RecordHead, all bool, pending map[string]bool) error {
	p := head.Period
	had, err := k.totals.Get(p, pending)
	if err != nil {
		return err
	}
	read, names := k.config.Now(), []string{}
	var where map[string][]string
	for name, always := range pending {
		if e := had.Of(name); always || e == nil || e.Flaws != 0 || e.Seq == 0 {
			names = append(names, name)
		} else if e.SinceSeq == 0 {
			delete(pending, name)
		}
	}
	if !all && len(names) == 0 {
		return nil
	} else if !all {
		where = map[string][]string{question.NameLabel: names}
	}
	var news *totals.Record
	var traffic *client.Traffic
	err = k.whenIdle(ctx, func(ctx context.Context) (bytes float64, err error) {
		news, traffic, err = k.questions.FetchTotals(ctx, totalsAsker, where, p)
		return totalsBytes, err
	})
	refused := errors.Is(err, schedule.ErrWindow)
	switch {
	case errors.Is(err, answer.ErrWhere): // they have left the roster, or are closed
		clear(pending)
		return nil
	case err != nil && !refused:
		return err
	case traffic.Unverified != nil:
		return errors.New(traffic.Unverified.Reason)
	}
	for _, name := range names {
		if e := news.Of(name); refused || e != nil && e.SinceSeq == 0 && e.Flaws == 0 {
			delete(pending, name)
		}
	}
	if all {
		news.Fetched, news.Refused = read.Unix(), refused
	} else if len(news.Entries) == 0 {
		return nil
	}
	delete(k.topsTried, p)
	merged, err := k.totals.Add(news)
	k.noteTotals(err)
	head.Oldest = err == nil && merged.IsOldest()
	return err
}

// fetchTops asks for the objects of the days and months that branches keep. Each is followed by a long rest,
// so it leaves some to the next pass. A fleet with a retention is to forget its keys, so it has none stored.
func (k *totalsKeeper) fetchTops(ctx context.Context) error {
	c, now, began := k.questions.Calendar(), k.config.Now().Unix(), time.Now()
	tried := map[totals.Period]bool{}
	var wanted []totals.Period
	for kind, kept := range map[totals.Kind]int{totals.Month: window.KeptMonths, totals.Day: window.KeptDays} {
		p := totals.PeriodOf(c, kind, now)
		for i := 0; i < kept && k.config.Retention == 0; i++ {
			p = totals.PeriodOf(c, kind, p.Since-1)
			tried[p] = k.topsTried[p]
			if !tried[p] {
				wanted = append(wanted, p)
			}
		}
	}
	k.topsTried = tried
	slices.SortFunc(wanted, func(a, b totals.Period) int {
		return cmp.Or(cmp.Compare(b.Kind, a.Kind), cmp.Compare(b.Since, a.Since))
	})
	for _, p := range wanted {
		if time.Since(began) > idleLooks*k.config.TotalsEvery {
			break
		} else if err := k.fetchTop(ctx, p); err != nil {
			return err
		}
		tried[p] = true
	}
	return nil
}

// fetchTop asks for a period's objects, if the stored ones are of less traffic than its totals.
func (k *totalsKeeper) fetchTop(ctx context.Context, p totals.Period) error {
	counter := max(slices.Index(k.config.Counters, question.DefaultCounter), 0)
	record, err := k.totals.Get(p, nil)
	if err != nil || record.Traffic(counter) <= cmp.Or(record.Top, new(totals.Top)).Traffic {
		return err
	}
	return k.whenIdle(ctx, func(ctx context.Context) (bytes float64, _ error) {
		a, err := k.questions.FetchTop(ctx, totalsAsker, counter, p)
		if a == nil || a.Unverified != nil {
			return totalsBytes, err
		}
		_, err = k.totals.Add(&totals.Record{Period: p, Top: question.TopOf(a, counter, record)})
		k.noteTotals(err)
		for _, round := range a.Explain.Rounds { // one link may carry twice the average
			bytes += totalsBytes + 2*float64(round.BytesSent+round.BytesReceived)/float64(max(round.Asked, 1))
		}
		return bytes, err
	})
}

var errStandby = errors.New("another coordinator now fetches the totals")

// whenIdle asks once nobody else does, gives up if a crowd comes, and then rests for the bytes that it took of a link.
func (k *totalsKeeper) whenIdle(ctx context.Context, ask func(context.Context) (bytes float64, _ error)) error {
	look := k.config.TotalsEvery / (10 * idleLooks)
	for quiet := 0; ; quiet++ {
		if k.isBusy() {
			quiet, k.idleAt = -1, time.Time{}
		} else if quiet >= idleLooks || time.Since(k.idleAt) < idleLooks*look {
			break
		}
		if err := rest(ctx, look); err != nil {
			return err
		}
	}
	if !k.hasTurn() {
		return errStandby
	}
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for rest(asking, look) == nil && len(k.engine.Underway()) <= crowd {
		}
		cancel()
	}()
	bytes, err := ask(asking)
	if asking.Err() == nil {
		k.idleAt = time.Now()
	}
	cancel()
	return cmp.Or(rest(ctx, seconds(8*bytes/(1000*k.slowestKbps()*cmp.Or(k.config.TotalsShare, keeperShare)))), err)
}

// slowestKbps is read for each rest, since links come, go and are measured during a pass. With none up, no rest is needed.
func (k *totalsKeeper) slowestKbps() float64 {
	slowest := math.Inf(1)
	for _, b := range k.fleet.Branches().Branches {
		if b.State != client.StateDown {
			slowest = min(slowest, float64(b.Kbps), cmp.Or(b.MeasuredKbps, slowest))
		}
	}
	return max(slowest, 1)
}
