package coordinator

// Traffic is a lookup of item.AllKeys, which gives each branch's sums. They are grouped and sorted here.

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	// fetchedCounter is the counter of what crosses a branch's link.
	fetchedCounter = "bytes_missed"
	byLinkShare    = "link_share"
)

type trafficQuestion struct {
	*question
	label, order string
	// earlier is the window to compare with, if any.
	earlier item.Window
}

func (n *Node) serveTraffic(w http.ResponseWriter, r *http.Request) error {
	q, err := n.readTraffic(httpapi.ParseQuery(r))
	if err != nil {
		return err
	}
	q.Asker = n.http.Asker(r)
	traffic, err := n.traffic(r.Context(), q)
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, traffic)
}

func (n *Node) readTraffic(query *httpapi.Query) (trafficQuestion, error) {
	q := trafficQuestion{question: n.readBranches(query), order: cmp.Or(query.Text("sort"), byLinkShare)}
	q.Key, q.Selection.Prefix, q.Selection.Filter = item.AllKeys, readPrefix(query), readFilter(query)
	n.readWindow(query, q.question)
	q.earlier, _ = n.readEarlier(query, q.question, false)
	q.label = n.readLabel(query, "group", cmp.Or(query.Text("group"), nameLabel))
	orders := append([]string{byLinkShare, "hit_ratio", "byte_hit_ratio", nameLabel}, n.config.Counters...)
	if !slices.Contains(orders, q.order) {
		query.Failf("sort must be one of %s, not %q", strings.Join(orders, ", "), q.order)
	}
	return q, query.Err()
}

// traffic asks about both windows of a comparison at once, so that they share their calls to each branch.
func (n *Node) traffic(ctx context.Context, q trafficQuestion) (*client.Traffic, error) {
	if q.earlier == (item.Window{}) {
		return n.trafficIn(ctx, q)
	}
	earlier := q
	earlier.question = new(*q.question)
	earlier.Selection = q.Selection.In(q.earlier)
	var t, before *client.Traffic
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		t, err = n.trafficIn(ctx, q)
		return err
	})
	group.Go(func() (err error) {
		before, err = n.trafficIn(ctx, earlier)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	// A closure, or a change of the roster, may leave a group out of one window.
	byName, listed := map[string]client.Group{}, namesOf(t.Missing)
	for _, g := range before.Groups {
		byName[g.Name] = g
	}
	before.Groups = before.Groups[:0]
	for _, g := range t.Groups {
		old, found := byName[g.Name]
		if !found {
			old = client.Group{Name: g.Name, Counters: map[string]client.Bounds{}}
		}
		before.Groups = append(before.Groups, old)
	}
	for _, m := range before.Missing {
		if !listed[m.Branch] {
			m.Detail = strings.TrimSuffix("in the earlier window: "+m.Detail, ": ")
			t.Missing = append(t.Missing, m)
		}
	}
	if before.Status != client.Exact {
		t.Status, t.Unverified = client.Incomplete, cmp.Or(t.Unverified, before.Unverified)
	}
	t.Before = before
	return t, nil
}

func (n *Node) trafficIn(ctx context.Context, q trafficQuestion) (*client.Traffic, error) {
	asked := n.config.Now()
	found, err := n.lookUpOne(ctx, q.question)
	if err != nil {
		return nil, explain(err)
	}
	return n.trafficOf(q, found, asked), nil
}

// trafficOf groups and sorts what a lookup has found.
func (n *Node) trafficOf(q trafficQuestion, found answer.Lookup, asked time.Time) *client.Traffic {
	t := &client.Traffic{
		Status: found.Status, Group: q.label, Groups: []client.Group{}, Rounds: 1, Snapshots: found.Snapshots, Missing: found.Missing,
		Unverified: found.Unverified, Since: found.Since, Until: found.Until, Coverage: found.Coverage,
	}
	t.Seconds = lengthSoFar(q.Selection, partsOf(found.Named, absent(found.Missing)), asked)
	all, byValue := sharesOf(found), map[string][]*share{}
	for _, s := range all {
		value := s.Name
		if q.label != nameLabel {
			value = s.Labels[q.label]
		}
		byValue[value] = append(byValue[value], s)
	}
	t.Total = n.group(q.Selection, t.Seconds, all)
	for value, members := range byValue {
		g := n.group(q.Selection, t.Seconds, members)
		g.Name = value
		if q.label == nameLabel {
			g.Labels = members[0].Labels
		}
		t.Groups = append(t.Groups, g)
	}
	for _, counter := range unusedCounters(q.order, found) {
		leaveOut(counter, &t.Coverage)
		leaveOutOfGroup(counter, &t.Total)
		for i := range t.Groups {
			leaveOutOfGroup(counter, &t.Groups[i])
		}
	}
	sortGroups(t.Groups, q.order)
	return t
}

// A share is all that a lookup has found of one branch.
type share struct {
	answer.Entry
	values map[string]client.Count
	// part is nil if it did not answer, and missing is nil unless the answer lists it.
	part    *answerPart
	missing *client.Missing
	// writtenOff means that the answer names a loss of the branch.
	writtenOff bool
	fetching   *wire.Fetching
}

func sharesOf(found answer.Lookup) []*share {
	shares := make([]*share, len(found.Entries))
	byName := make(map[string]*share, len(shares))
	for i, entry := range found.Entries {
		shares[i] = &share{Entry: entry, writtenOff: writeOffOf(found.WrittenOff, entry.Name) != nil, fetching: found.Fetching[entry.Name]}
		byName[entry.Name] = shares[i]
	}
	for _, h := range found.Holders {
		byName[h.Branch].values = h.Values
	}
	for _, p := range partsOf(found.Named, nil) {
		byName[p.branch].part = &p
	}
	for _, m := range found.Missing {
		byName[m.Branch].missing = &m
	}
	return shares
}

// group adds up some branches, over a window of so many seconds. The sums cannot overflow: see answer.Outcome.Look.
func (n *Node) group(selection item.Selection, seconds float64, members []*share) client.Group {
	g := client.Group{Branches: len(members), Counters: map[string]client.Bounds{}}
	sums, bounded := map[string]client.Count{}, true
	var parts []answerPart
	for _, s := range members {
		if s.writtenOff {
			g.WrittenOff++
		}
		if m := s.missing; m != nil {
			g.Missing++
			// What a branch has lost is in no snapshot, so the sums of the rest are still their own bounds.
			bounded = bounded && s.part != nil && !m.Gap && !m.Full
		}
		if s.part == nil {
			continue
		}
		g.Answered, g.LinkKbps, parts = g.Answered+1, g.LinkKbps+s.Kbps, append(parts, *s.part)
		for _, counter := range n.config.Counters {
			sums[counter] += s.values[counter]
		}
	}
	for _, counter := range n.config.Counters {
		bounds := client.Bounds{Lower: sums[counter]}
		if bounded {
			bounds.Upper = new(bounds.Lower)
		}
		g.Counters[counter] = bounds
	}
	coverage := n.coverage(selection, everyCounter, parts)
	g.PartlyCounted = slices.Sorted(maps.Keys(coverage.PartlyCounted))
	g.HitRatio, g.ByteHitRatio = ratios(sums, coverage)
	if late := coverage.LateStart; late != nil {
		g.LateStart, g.NothingCounted = late.Branches, late.NothingCounted
	}
	if fetched, counted := sums[fetchedCounter]; counted && !g.NothingCounted && seconds > 0 && g.LinkKbps > 0 && !slices.Contains(g.PartlyCounted, fetchedCounter) {
		g.LinkShare = new(8 * float64(fetched) / seconds / (1000 * float64(g.LinkKbps)))
	}
	g.FetchingNow = fetchingOf(members, g.LinkKbps)
	return g
}

// sortGroups puts first what needs attention most, and last the groups of which the figure is not known.
func sortGroups(groups []client.Group, order string) {
	rising := func(figure *float64, sign float64) float64 {
		if figure == nil {
			return math.Inf(1)
		}
		return sign * *figure
	}
	slices.SortFunc(groups, func(a, b client.Group) (c int) {
		falling := func(counter string) int { return cmp.Compare(b.Counters[counter].Lower, a.Counters[counter].Lower) }
		switch order {
		case nameLabel:
		case byLinkShare:
			c = cmp.Or(cmp.Compare(rising(fullest(a), -1), rising(fullest(b), -1)), falling(fetchedCounter), falling("requests"))
		case "hit_ratio":
			c = cmp.Compare(rising(a.HitRatio, 1), rising(b.HitRatio, 1))
		case "byte_hit_ratio":
			c = cmp.Compare(rising(a.ByteHitRatio, 1), rising(b.ByteHitRatio, 1))
		default:
			c = falling(order)
		}
		return cmp.Or(c, cmp.Compare(a.Name, b.Name))
	})
}
