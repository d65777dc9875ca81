package proof_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// A shop is a tiny branch's counts in two windows, with any that it had no room to name.
type shop struct {
	now, before map[string]uint64
	missing     bool
	// unlike means that it answers, but has not counted all of the earlier window.
	unlike bool
}

var shopKeys = []string{"a", "b", "c", "d", "e", "f", "g"}

// drawShop returns true bounds on a shop's excesses, unless it is missing. Those may be on another earlier window.
func drawShop(r *rand.Rand, q *proof.Question, names *proof.Names, keyOf map[item.ID]string) (shop, *proof.Bounds) {
	s := shop{map[string]uint64{}, map[string]uint64{}, r.IntN(8) == 0, false}
	e := &proof.Earlier{Window: q.Before, Floor: pick[uint64](r, 0, 0, 0, 1, 4)}
	b := &proof.Bounds{Source: proof.Source{Before: e, Selection: q.Selection}, Names: names, Bits: q.Bits}
	excess := func(key string) uint64 { return s.now[key] - min(s.now[key], s.before[key]+e.Floor) }
	for _, key := range shopKeys {
		s.now[key], s.before[key] = pick[uint64](r, 0, 1, 2, 5, 6, 40), pick[uint64](r, 0, 0, 1, 5, 38)
		if _, named := names.Index(idOf(key)); !named {
			b.Threshold = max(b.Threshold, excess(key))
		}
	}
	var excesses, now, before []uint64
	for _, id := range names.IDs() {
		excesses, now, before = append(excesses, excess(keyOf[id])), append(now, s.now[keyOf[id]]), append(before, s.before[keyOf[id]])
	}
	b.Values, b.Also = values(excesses...), make([]proof.Values, item.MaxColumns)
	b.Also[item.Now], b.Also[item.Before] = values(now...), values(before...)
	fault := r.IntN(32)
	switch fault {
	case 0:
		b.Unnamed.Set(0, 3, 0)
		s.now[pick(r, shopKeys...)] += 3
	case 1:
		e.Unnamed.Set(0, 3, 0)
		s.before[pick(r, shopKeys...)] += 3
	case 2:
		e.Lost = item.Loss{Until: 1}
	case 3:
		e.Unnamed.Set(0, e.Unnamed.Amount(0), item.LinesLost)
	case 4:
		b.Snapshot.Seq = 1 // its first batch
	case 5:
		e.SinceSeq, e.Seq, b.Coverage = 1, 2, &item.Coverage{Counters: 1}
		b.Coverage.AddOmission(0, item.Omission{LeftOut: item.Span{2, 2}})
	}
	s.unlike = 2 <= fault && fault <= 5
	if s.unlike {
		s.before[pick(r, shopKeys...)] += 30
	}
	if s.missing && r.IntN(2) == 0 {
		e.Until, b.Also[item.Before] = e.Until+1, values(now...)
	}
	return s, b
}

// risesAt returns the rises at some shops, the k highest, and the earlier counts.
func risesAt(shops []shop, k int) (rises map[string]uint64, top []string, before map[string]uint64) {
	rises, before = map[string]uint64{}, map[string]uint64{}
	for _, key := range shopKeys {
		var now uint64
		for _, s := range shops {
			now, before[key] = now+s.now[key], before[key]+s.before[key]
		}
		if now > before[key] {
			rises[key], top = now-before[key], append(top, key)
		}
	}
	slices.SortStableFunc(top, func(a, b string) int { return cmp.Compare(rises[b], rises[a]) })
	return rises, top[:min(k, len(top))], before
}

// refuteRises returns the first claim of a verdict that the shops' counts refute, or nil.
func refuteRises(v proof.Verdict, shops []shop) error {
	rises, top, before := risesAt(shops, v.K())
	answered, topAnswered, _ := risesAt(slices.DeleteFunc(slices.Clone(shops), func(s shop) bool { return s.missing || s.unlike }), v.K())
	whole, among := v.WithUnnamed(), v.CertainAmongAnswered(v.Question().Also)
	rest, bounded := whole.Rest()
	var listed []string
	for i, row := range whole.Rows() {
		listed = append(listed, row.Key)
		share, earlier := v.Share(row), whole.Also(item.Before, i)
		switch {
		case row.Lower > rises[row.Key] || bounded && row.Upper < rises[row.Key] || whole.Certain(row) && !slices.Contains(top, row.Key):
			return fmt.Errorf("%+v is wrong, or is not in %v: %v", row, top, rises)
		case share.Lower > answered[row.Key] || share.Upper < answered[row.Key] || among[i] && !slices.Contains(topAnswered, row.Key):
			return fmt.Errorf("the share %+v is wrong, or is not in %v: %v", share, topAnswered, answered)
		case earlier.Lower > before[row.Key] || earlier.Bounded && earlier.Upper < before[row.Key]:
			return fmt.Errorf("%s had %d, not %+v", row.Key, before[row.Key], earlier)
		}
	}
	for _, key := range shopKeys {
		if !slices.Contains(listed, key) && (bounded && rises[key] > rest || answered[key] > v.AnsweredRest()) {
			return fmt.Errorf("the unlisted %s is above %d or %d: %v, %v", key, rest, v.AnsweredRest(), rises, answered)
		}
	}
	if whole.Exact() && !slices.Equal(listed, top) || v.AnsweredIsProven() && !slices.Equal(listed, topAnswered) {
		return fmt.Errorf("%v is called proven, and is neither %v nor %v", listed, top, topAnswered)
	}
	return nil
}

func TestRisesAgreeWithBruteForce(t *testing.T) {
	t.Parallel()
	keyOf, exact := map[item.ID]string{}, 0
	for _, key := range shopKeys {
		keyOf[idOf(key)] = key
	}
	for seed := range *trials {
		r := rand.New(rand.NewPCG(seed, 50))
		q := anonymous(1+r.IntN(3), 24)
		q.Also, q.Before = item.CounterSet(0).With(item.Before).With(item.Now), item.Window{Since: 1, Until: 2}
		q.Selection.Depth = item.ByRise
		var ids []item.ID
		for _, key := range shopKeys[r.IntN(2)*r.IntN(4):] {
			ids = append(ids, idOf(key))
		}
		names, e := proof.NewNames(ids), proof.Evidence{Key: func(id item.ID) string { return keyOf[id] }}
		shops, all := make([]shop, len(q.Branches)), make([]*proof.Bounds, len(q.Branches))
		candidates := pick(r, 1, 3, len(shopKeys))
		told := names.Len() == len(shopKeys) && candidates == len(shopKeys)
		for b := range shops {
			shops[b], all[b] = drawShop(r, q, names, keyOf)
			if shops[b].missing {
				e.GivenUp = append(e.GivenUp, b)
			}
			told = told && !shops[b].missing && !shops[b].unlike && *all[b].Before == proof.Earlier{Window: q.Before} && all[b].Unnamed.Level(0) == 0
		}
		v := proof.Add(q, names, all).Judge(candidates, e).ByRise(1 + r.IntN(4))
		if err := refuteRises(v, shops); err != nil || told && !v.Exact() {
			t.Fatalf("seed %d: %v; all was told: %t", seed, err, told)
		}
		if v.Exact() && !told {
			exact++
		}
	}
	if exact < int(*trials)/20 {
		t.Errorf("only %d of %d were proven by bounds", exact, *trials)
	}
}
