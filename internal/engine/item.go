package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/topk"
	"github.com/fernway/treetop/internal/wire"
)

// Item returns every counter of one key, in one round. Of q it reads the
// branches, the window and the wait.
func (e *Engine) Item(ctx context.Context, key string, q Question) (*client.ItemAnswer, error) {
	roster, leave, err := e.admit(ctx, light, q)
	if err != nil {
		return nil, err
	}
	defer leave()

	in := newInquiry(q, roster, defaultBudget)
	found := &lookups{counters: len(e.config.Counters), replies: make([]*wire.Reply, len(roster.Members))}
	w := in.newWave("lookup", found)
	request := &wire.Request{Body: &wire.Request_Lookup{Lookup: &wire.Lookup{Key: []byte(key), Since: q.Selection.Since, Until: q.Selection.Until}}}
	for b, absence := range in.absences {
		if absence == nil {
			w.requests[b] = request
		}
	}
	if w.run(ctx); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err := in.windowError(); err != nil {
		return nil, err
	}

	a := &client.ItemAnswer{
		Status: client.Incomplete, Key: key, Lower: map[string]client.Count{}, Holders: []client.Holder{},
		Snapshots: map[string]client.Snapshot{}, Missing: in.missing(nil), Since: moment(q.Selection.Since), Until: moment(q.Selection.Until),
	}
	for _, counter := range e.config.Counters {
		a.Lower[counter] = 0
	}
	for b, reply := range found.replies {
		if reply == nil {
			continue
		}
		member, values := roster.Members[b], reply.GetFound().Values
		a.Snapshots[member.Name] = in.name(topk.SnapshotOf(reply))
		if slices.Max(values) == 0 {
			continue
		}
		holder := client.Holder{Branch: member.Name, Labels: member.Labels, Values: map[string]client.Count{}}
		for i, counter := range e.config.Counters {
			holder.Values[counter] = client.Count(values[i])
			a.Lower[counter] += client.Count(values[i])
		}
		a.Holders = append(a.Holders, holder)
	}
	if len(a.Missing) == 0 {
		a.Status, a.Totals = client.Exact, a.Lower
	}
	return a, nil
}

// lookups is the listener that collects the replies to a lookup.
type lookups struct {
	counters int
	replies  []*wire.Reply
}

func (l *lookups) Receive(b int, reply *wire.Reply) error {
	if values := reply.GetFound().GetValues(); len(values) != l.counters || slices.Max(values) > item.MaxValue {
		return errors.New("its reply is malformed")
	}
	l.replies[b] = reply
	return nil
}

func (*lookups) Lose(int)                   {}
func (*lookups) Paused(int) <-chan struct{} { return nil }
