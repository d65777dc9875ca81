package coordinator

// The keeper fills the stored totals. It asks only while nobody else does, one question at a
// time, and rests after each for as long as keeps it within its part of the slowest link.
//
// A branch is asked about a period until the store has a final entry: one that was read after the period's
// end, and that no later revision touches. The keeper looks up all branches whenever a period ends, and one
// branch when it comes up or tells of a revision.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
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

type totalsKeeper struct {
	*Node
	// watched has the branches that were connected at the last look.
	watched map[string]*watchedBranch
	// swept is how things stood when all branches were last looked up in the store.
	swept sweep
	// idleAt is when the coordinator was last found to be idle, and caughtUpAt when the keeper last had nothing to fetch.
	idleAt, caughtUpAt time.Time
	// topsTried has the checksums of the days and months whose objects need not be asked for, until their records change.
	topsTried map[totals.Period]uint64
}

// A watchedBranch says when to look a branch up in the store again. Whether an entry is whole never depends on it.
type watchedBranch struct {
	condition branchCondition
	// owes means that it lacked a final entry when it was last asked, or is yet to be looked up. Passes counts those since it changed.
	owes   bool
	passes uint
}

// A branchCondition changes when a branch may be able to give what it could not before.
type branchCondition struct {
	revision uint64
	state    client.State
	notFed   bool
}

// A sweep changes when a period ends, or records are lost.
type sweep struct {
	hour, day totals.Period
	losses    uint64
}

// keepTotals runs until ctx ends.
func (n *Node) keepTotals(ctx context.Context) {
	k := &totalsKeeper{Node: n, caughtUpAt: time.Now(), topsTried: map[totals.Period]uint64{}}
	for n.config.TotalsEvery > 0 && rest(ctx, n.config.TotalsEvery) == nil {
		if k.isBusy() || !k.lookAtBranches() || !k.hasTurn() || k.pass(ctx) != nil {
			continue
		}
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

// lookAtBranches notes which have come up or changed, and reports whether any can be asked.
func (k *totalsKeeper) lookAtBranches() (anyUp bool) {
	watched := map[string]*watchedBranch{}
	for _, b := range k.fleet.Branches().Branches {
		if b.State == client.StateDown {
			continue
		}
		w, now := k.watched[b.Name], branchCondition{k.revisionsOf(b.Name).Latest(), b.State, slices.ContainsFunc(b.Feeds, client.Feed.InTrouble)}
		if w == nil || w.condition != now {
			w = &watchedBranch{condition: now, owes: true}
		}
		watched[b.Name] = w
	}
	k.watched = watched
	return len(watched) > 0
}

// pass asks the branches that are due about each period of which they lack a final entry, the newest of each kind first.
func (k *totalsKeeper) pass(ctx context.Context) error {
	c, now := k.questions.Calendar(), k.config.Now().Unix()
	// The branches' clocks may be a little behind.
	ended := now - 2*window.SettleSeconds(c.Hour)
	present := sweep{totals.PeriodOf(c, totals.Hour, ended), totals.PeriodOf(c, totals.Day, ended), k.totals.Losses()}
	due, owing := map[string]bool{}, map[string]bool{}
	for name, w := range k.watched {
		// One that cannot give what it owes is asked ever less often.
		if present != k.swept || w.owes && w.passes&(w.passes-1) == 0 {
			due[name] = true
		}
	}
	firstMonth := c.Start(c.DateOf(now).Month().AddMonths(-window.KeptMonths))
	for _, kind := range []totals.Kind{totals.Month, totals.Hour, totals.Day} {
		oldest, older := max(firstMonth, k.questions.OldestKept()), maps.Clone(due)
		if kind == totals.Hour {
			oldest = max(oldest, now-window.KeptHours*c.Hour)
		}
		p := totals.PeriodOf(c, kind, totals.PeriodOf(c, kind, ended).Since-1)
		for ; len(older) > 0 && p.Since >= oldest; p = totals.PeriodOf(c, kind, p.Since-1) {
			if err := k.fetch(ctx, p, due, older, owing); err != nil {
				return err
			}
		}
	}
	for name, w := range k.watched {
		w.owes, w.passes = owing[name] || w.owes && !due[name], w.passes+1
	}
	k.swept = present
	return nil
}

// fetch asks about a period those of the due branches that lack a final entry of it. It takes out
// of older those that have nothing earlier, and adds to owing those that have not given a final one.
func (k *totalsKeeper) fetch(ctx context.Context, p totals.Period, due, older, owing map[string]bool) error {
	lacking := maps.Clone(due)
	take := func(r *totals.Record) {
		for i := range r.Entries {
			if e := &r.Entries[i]; e.IsFinal() {
				delete(lacking, e.Branch)
				if e.IsFirst(p, k.revisionsOf(e.Branch)) {
					delete(older, e.Branch)
				}
			}
		}
	}
	had, err := k.totals.Get(p, due)
	k.noteTotals(err)
	take(had)
	if len(lacking) == 0 {
		return nil
	}
	var where map[string][]string
	if len(lacking) < len(k.watched) {
		where = map[string][]string{question.NameLabel: slices.Sorted(maps.Keys(lacking))}
	}
	var news *totals.Record
	var traffic *client.Traffic
	err = k.whenIdle(ctx, func(ctx context.Context) (bytes float64, err error) {
		news, traffic, err = k.questions.FetchTotals(ctx, totalsAsker, where, p)
		return totalsBytes, err
	})
	switch {
	case errors.Is(err, schedule.ErrWindow): // they do not keep it. Each month is asked about, since those are few
		maps.DeleteFunc(older, func(name string, _ bool) bool { return lacking[name] && p.Kind != totals.Month })
		return nil
	case errors.Is(err, answer.ErrWhere): // they have left the roster, or are closed
	case err != nil:
		return err
	case traffic.Unverified != nil:
		return errors.New(traffic.Unverified.Reason)
	}
	err = k.totals.Add(news)
	k.noteTotals(err)
	if err == nil {
		k.totals.Judge(news)
		take(news)
	}
	maps.Copy(owing, lacking)
	return nil
}

// fetchTops asks for the objects of the days and months that branches keep. Each is followed by a long rest,
// so it leaves some to the next pass. A fleet with a retention is to forget its keys, so it has none stored.
func (k *totalsKeeper) fetchTops(ctx context.Context) error {
	c, now, began := k.questions.Calendar(), k.config.Now().Unix(), time.Now()
	tried := map[totals.Period]uint64{}
	var wanted []totals.Period
	for kind, kept := range map[totals.Kind]int{totals.Month: window.KeptMonths, totals.Day: window.KeptDays} {
		p := totals.PeriodOf(c, kind, now)
		for i := 0; i < kept && k.config.Retention == 0; i++ {
			p = totals.PeriodOf(c, kind, p.Since-1)
			tried[p] = k.topsTried[p]
			if tried[p] != k.totals.Checksum(p) {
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
		}
		checksum := k.totals.Checksum(p)
		if err := k.fetchTop(ctx, p); err != nil {
			return err
		}
		tried[p] = checksum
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
		err = k.totals.Add(&totals.Record{Period: p, Top: question.TopOf(a, counter, record)})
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
