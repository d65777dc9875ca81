package question

// The questions about one period that a report and the stored totals share.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// periodTotals is the keeper's question about the totals of one period.
const periodTotals Kind = "totals"

// FetchTotals asks some branches for the totals to store of a period. With an error, the record and the answer are empty.
func (svc *Service) FetchTotals(ctx context.Context, asker string, where map[string][]string, p totals.Period) (*totals.Record, *client.Traffic, error) {
	q := &Request{Kind: periodTotals, Windows: []item.Window{{Since: p.Since, Until: p.Until}}, Read: svc.Now(), period: p}
	q.Asker, q.Where = asker, where
	reply, err := svc.serve(ctx, q, EveryRight, course{arrived: time.Now(), stays: true})
	if err != nil {
		return &totals.Record{Period: p}, new(client.Traffic), err
	}
	return reply.record, reply.Traffic, nil
}

func (svc *Service) answerTotals(ctx context.Context, q *Request) (*Reply, error) {
	record, traffic, err := svc.askTotals(ctx, q, q.period)
	return &Reply{Traffic: traffic, record: record}, err
}

// FetchTop asks all branches for the objects to store of a period. The answer is nil if none keeps that.
func (svc *Service) FetchTop(ctx context.Context, asker string, counter int, p totals.Period) (*engine.Answer, error) {
	if p.Since < svc.OldestKept() {
		return nil, nil
	}
	q := &Request{Kind: Top, Windows: []item.Window{{Since: p.Since, Until: p.Until}}, Read: svc.Now()}
	// It is cold so that it takes no memory from the views that people use.
	q.Selection, q.K, q.Asker, q.Cold, q.Explain = item.Selection{Counter: counter, Since: p.Since, Until: p.Until}, StoredObjects, asker, true, true
	switch reply, err := svc.serve(ctx, q, EveryRight, course{arrived: time.Now(), stays: true}); {
	case err == nil:
		return reply.Top, nil
	case isAboutNothing(err):
		return nil, nil
	default:
		return nil, err
	}
}

// askTotals asks the branches of a question for their totals. With an error, the record and the answer have no branch.
func (svc *Service) askTotals(ctx context.Context, branches *Request, p totals.Period) (*totals.Record, *client.Traffic, error) {
	q := &Request{Read: branches.Read, Label: NameLabel, Order: NameLabel, course: branches.course}
	q.Key, q.Where, q.Wait, q.Asker, q.Parts = item.AllKeys, branches.Where, branches.Wait, branches.Asker, branches.Parts
	q.Selection = item.Selection{Since: p.Since, Until: p.Until}
	record, asked := &totals.Record{Period: p}, svc.Now()
	if p.Since < svc.OldestKept() {
		// No branch is asked, but the roster that chooses among the stored totals must still be current.
		doubt, err := svc.Confirm(ctx)
		return record, &client.Traffic{Unverified: doubt}, cmp.Or(err, schedule.ErrWindow)
	}
	// An answer has every revision that was known before it was asked for, or else says that its disk has lost that time.
	revisions := map[string]uint64{}
	for _, entry := range svc.Ledger.Roster().Entries {
		revisions[entry.Name] = svc.revisionsOf(entry.Name).Latest()
	}
	found, err := svc.lookUp(ctx, q)
	if err != nil {
		return record, new(client.Traffic), err
	}
	traffic, flaws := svc.trafficOf(q, found, asked), map[string]totals.Flaws{}
	for _, m := range traffic.Missing {
		if m.Gap || m.Full {
			flaws[m.Branch] = totals.Gap
		}
		if strings.HasPrefix(m.Detail, answer.DetailAwaited) { // what its shippers have said may follow
			flaws[m.Branch] |= totals.Unfinished
		}
	}
	served := map[string]bool{}
	for _, p := range partsOf(found.Named, nil) {
		served[p.branch] = traffic.BytesServed != nil && p.hasBytesServed()
		if p.counted != nil {
			revisions[p.branch] = max(revisions[p.branch], p.counted.Revision)
		}
	}
	counters := strings.Join(svc.Counters, ",")
	for _, g := range traffic.Groups {
		s, named := traffic.Snapshots[g.Name]
		if g.Answered == 0 || !named {
			continue
		}
		e := totals.Entry{
			Branch: g.Name, Epoch: s.Epoch, SinceSeq: *cmp.Or(s.SinceSeq, new(uint64)), Seq: s.Seq, TakenAtMillis: s.TakenAt.UnixMilli(),
			Revision: revisions[g.Name], Flaws: flaws[g.Name], BytesServed: served[g.Name], Counters: counters,
		}
		if p.Kind != totals.Hour {
			labels, _ := json.Marshal(g.Labels) // strings cannot fail
			e.Labels = string(labels)
		}
		if g.WrittenOff > 0 {
			e.Flaws |= totals.WrittenOff
		}
		// A loss may leave the stored counts whole, but the lines of a gap were never counted.
		if g.Missing > g.WrittenOff {
			e.Flaws |= totals.Gap
		}
		for counter, name := range svc.Counters {
			bounds, counted := g.Counters[name]
			e.Values[counter] = uint64(bounds.Lower)
			if !counted && e.Seq > e.SinceSeq || slices.Contains(g.PartlyCounted, name) {
				e.Partly = e.Partly.With(counter)
			}
		}
		record.Entries = append(record.Entries, e)
	}
	return record, traffic, nil
}

func (svc *Service) revisionsOf(branch string) window.Revisions {
	return svc.Ledger.Mark(branch).Revisions
}

func snapshotOf(e *totals.Entry) *client.Snapshot {
	return &client.Snapshot{Epoch: e.Epoch, SinceSeq: new(e.SinceSeq), Seq: e.Seq, TakenAt: time.UnixMilli(e.TakenAtMillis).UTC()}
}

// askTop asks a question about a period. The answer is nil if no branch that it names keeps that.
func (svc *Service) askTop(ctx context.Context, q *Request, p totals.Period) (*engine.Answer, error) {
	if p.Since < svc.OldestKept() {
		return nil, nil
	}
	q = new(*q)
	q.Selection = item.Selection{Counter: q.Selection.Counter, Since: p.Since, Until: p.Until}
	var top *engine.Answer
	err := svc.askOnRoster(q, func(q *Request) (err error) {
		top, err = svc.top(ctx, q)
		return err
	})
	if isAboutNothing(err) {
		return nil, nil
	}
	return top, err
}

// isAboutNothing reports whether a question was refused since no branch that it names has its window.
func isAboutNothing(err error) bool {
	problem, ok := errors.AsType[*client.Problem](explain(err))
	return ok && problem.Status == http.StatusBadRequest
}

// TopOf returns what to store of an answer about a record's period.
func TopOf(a *engine.Answer, counter int, record *totals.Record) *totals.Top {
	top := &totals.Top{By: a.By}
	for _, p := range partsOf(a.Snapshots(), absent(a.Missing)) {
		e := record.Of(p.branch)
		if !p.missing && e != nil && e.SinceSeq == p.sinceSeq && e.Seq == p.seq {
			top.Traffic += float64(e.Values[counter])
			top.Snapshots = append(top.Snapshots, fmt.Sprint(e.Branch, " ", e.Epoch, " ", e.SinceSeq, " ", e.Seq))
		}
	}
	// Without a proof, the list may lack an object of those very branches.
	if a.Answered != nil && !a.Answered.Proven {
		top.Traffic = 0
	}
	for _, it := range a.Items {
		top.Objects = append(top.Objects, totals.Object{Key: it.Key, Value: uint64(it.Lower)})
	}
	return top
}
