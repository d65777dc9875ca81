package question

// Traffic is a lookup of item.AllKeys, which gives each branch's sums. They are grouped and sorted here.

import (
	"cmp"
	"context"
	"maps"
	"math"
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
	// FetchedCounter is the counter of what crosses a branch's link.
	FetchedCounter = "bytes_missed"
	byLinkShare    = "link_share"
)

func (svc *Service) readTraffic(query *httpapi.Query, q *Request) {
	readBranches(query, q)
	q.Order = cmp.Or(query.Text("sort"), byLinkShare)
	q.Key, q.Selection.Prefix, q.Selection.Filter = item.AllKeys, readPrefix(query), readFilter(query)
	svc.readWindow(query, q)
	if earlier, given := svc.readEarlier(query, q, false); given {
		q.Windows = append(q.Windows, earlier)
	}
	q.Label = svc.readLabel(query, "group", cmp.Or(query.Text("group"), NameLabel))
	orders := append([]string{byLinkShare, "hit_ratio", "byte_hit_ratio", NameLabel}, svc.Counters...)
	if !slices.Contains(orders, q.Order) {
		query.Failf("sort must be one of %s, not %q", strings.Join(orders, ", "), q.Order)
	}
}

// answerTraffic asks about both windows of a comparison at once, so that they share their calls to each branch.
func (svc *Service) answerTraffic(ctx context.Context, q *Request) (*Reply, error) {
	asked, each := svc.Now(), make([]*client.Traffic, len(q.Windows))
	group, ctx := errgroup.WithContext(ctx)
	for i, w := range q.Windows {
		group.Go(func() error {
			part := q.in(w)
			found, err := svc.lookUp(ctx, part)
			if err == nil {
				each[i] = svc.trafficOf(part, found, asked)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if len(each) > 1 {
		addEarlier(each[0], each[1])
	}
	return &Reply{Traffic: each[0]}, nil
}

// addEarlier gives traffic that of the window to compare with.
func addEarlier(t, before *client.Traffic) {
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
	t.Before, t.Rounds = before, max(t.Rounds, before.Rounds)
}

// trafficOf groups and sorts what a lookup has found.
func (svc *Service) trafficOf(q *Request, found answer.Lookup, asked time.Time) *client.Traffic {
	t := &client.Traffic{
		Status: found.Status, Group: q.Label, Groups: []client.Group{}, Rounds: q.rounds + q.lookups, Snapshots: found.Snapshots, Missing: found.Missing,
		Unverified: found.Unverified, Since: found.Since, Until: found.Until, Coverage: found.Coverage,
	}
	t.Seconds = lengthSoFar(q.Selection, partsOf(found.Named, absent(found.Missing)), asked)
	all, byValue := sharesOf(found), map[string][]*share{}
	for _, s := range all {
		value := s.Name
		if q.Label != NameLabel {
			value = s.Labels[q.Label]
		}
		byValue[value] = append(byValue[value], s)
	}
	t.Total = svc.group(q.Selection, t.Seconds, all)
	for value, members := range byValue {
		g := svc.group(q.Selection, t.Seconds, members)
		g.Name = value
		if q.Label == NameLabel {
			g.Labels = members[0].Labels
		}
		t.Groups = append(t.Groups, g)
	}
	for _, counter := range unusedCounters(q.Order, usesOf(found)) {
		leaveOut(counter, &t.Coverage)
		leaveOutOfGroup(counter, &t.Total)
		for i := range t.Groups {
			leaveOutOfGroup(counter, &t.Groups[i])
		}
	}
	sortGroups(t.Groups, q.Order)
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
func (svc *Service) group(selection item.Selection, seconds float64, members []*share) client.Group {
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
		for _, counter := range svc.Counters {
			sums[counter] += s.values[counter]
		}
	}
	for _, counter := range svc.Counters {
		bounds := client.Bounds{Lower: sums[counter]}
		if bounded {
			bounds.Upper = new(bounds.Lower)
		}
		g.Counters[counter] = bounds
	}
	coverage := svc.coverage(selection, everyCounter, parts)
	g.PartlyCounted = slices.Sorted(maps.Keys(coverage.PartlyCounted))
	g.HitRatio, g.ByteHitRatio = ratios(sums, coverage)
	if late := coverage.LateStart; late != nil {
		g.LateStart, g.NothingCounted = late.Branches, late.NothingCounted
	}
	if fetched, counted := sums[FetchedCounter]; counted && !g.NothingCounted && seconds > 0 && g.LinkKbps > 0 && !slices.Contains(g.PartlyCounted, FetchedCounter) {
		g.LinkShare = new(LinkShare(float64(fetched), seconds, g.LinkKbps))
	}
	g.FetchingNow = fetchingOf(members, g.LinkKbps)
	return g
}

// LinkShare returns the part of a link that so many bytes take in so many seconds.
func LinkShare(bytes, seconds float64, kbps int) float64 {
	return 8 * bytes / seconds / (1000 * float64(kbps))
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
		case NameLabel:
		case byLinkShare:
			c = cmp.Or(cmp.Compare(rising(fullest(a), -1), rising(fullest(b), -1)), falling(FetchedCounter), falling("requests"))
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
