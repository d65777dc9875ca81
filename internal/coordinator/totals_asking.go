package coordinator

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

// askTotals asks the branches of a question for their totals. With an error, the record and the answer are empty.
func (n *Node) askTotals(ctx context.Context, branches *question, p totals.Period) (*totals.Record, *client.Traffic, error) {
	q := trafficQuestion{question: &question{read: branches.read}, label: nameLabel, order: nameLabel}
	q.Key, q.Where, q.Wait, q.Asker = item.AllKeys, branches.Where, branches.Wait, branches.Asker
	q.Selection = item.Selection{Since: p.Since, Until: p.Until}
	record, asked := &totals.Record{Period: p}, n.config.Now()
	if p.Since < n.oldestKept() {
		return record, new(client.Traffic), schedule.ErrWindow
	}
	// An answer has every revision that was known before it was asked for, or else says that its disk has lost that time.
	revisions := map[string]uint64{}
	for _, entry := range n.ledger.Roster().Entries {
		revisions[entry.Name] = n.revisionsOf(entry.Name).Latest()
	}
	found, err := n.lookUp(ctx, q.question)
	if err != nil {
		return record, new(client.Traffic), err
	}
	traffic, flaws := n.trafficOf(q, found, asked), map[string]totals.Flaws{}
	for _, m := range traffic.Missing {
		if m.Gap || m.Full {
			flaws[m.Branch] = totals.Gap
		}
		if m.Detail == answer.DetailAwaited {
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
	counters := strings.Join(n.config.Counters, ",")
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
		for counter, name := range n.config.Counters {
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

func (n *Node) revisionsOf(branch string) window.Revisions { return n.ledger.Mark(branch).Revisions }

func snapshotOf(e *totals.Entry) *client.Snapshot {
	return &client.Snapshot{Epoch: e.Epoch, SinceSeq: new(e.SinceSeq), Seq: e.Seq, TakenAt: time.UnixMilli(e.TakenAtMillis).UTC()}
}

// askTop asks a question about a period. The answer is nil if no branch that it names keeps that.
func (n *Node) askTop(ctx context.Context, q *question, p totals.Period) (*engine.Answer, error) {
	if p.Since < n.oldestKept() {
		return nil, nil
	}
	q = new(*q)
	q.Selection = item.Selection{Counter: q.Selection.Counter, Since: p.Since, Until: p.Until}
	top, err := n.top(ctx, q)
	if problem, ok := errors.AsType[*client.Problem](err); ok && problem.Status == http.StatusBadRequest {
		return nil, nil
	}
	return top, err
}

// topOf returns what to store of an answer about a record's period.
func topOf(a *engine.Answer, counter int, record *totals.Record) *totals.Top {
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
