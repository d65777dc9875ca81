//test:sequential
package spaces

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/core/item"
)

const counters = 2

var secret = item.Secret{7}

type sent struct {
	of     item.Space
	key    string
	values [counters]uint64
}

// A world is a history beside a plain list of all its batches.
type world struct {
	*History
	room    int
	batches [][]sent
	edges   []uint64
}

func newWorld(room int) *world { return &world{History: Begin(0), room: room, edges: []uint64{0}} }

func (w *world) seq() uint64 { return uint64(len(w.batches)) }

func (w *world) add(ofLog bool, updates ...sent) {
	b := Builder{Room: w.room}
	for _, u := range updates {
		b.Add(u.of, []byte(u.key), u.values[:])
		b.Name(u.of, 1<<counters-1, 0)
	}
	parts, _ := b.Finish(true)
	w.batches = append(w.batches, updates)
	w.History = w.With(Batch{Seq: w.seq(), Arrived: 1000 + int64(w.seq()), Oldest: 1000 + int64(w.seq()), HasObjects: true, OfLog: ofLog, Counters: item.DefaultCounters()[:counters], Parts: parts})
	w.tidy(0)
}

// tidy lets the personal counts of the batches up to a seq expire.
func (w *world) tidy(expired int64) (deleted bool) {
	w.History, deleted = w.Expire(1000 + expired)
	w.History, _ = w.Tidy(Rules{Room: w.room, Hour: 3, HasEdge: func(first, last uint64) bool {
		return slices.ContainsFunc(w.edges, func(edge uint64) bool { return first <= edge && edge <= last })
	}})
	return deleted
}

func (w *world) cut() { w.edges = append(w.edges, w.seq()) }

func (w *world) sum(keys item.Selection, since, until uint64) *Sum {
	return w.Sum(Query{keys, since, until}, secret, func() {})
}

// truth adds up one counter of a query with no help from the package.
func (w *world) truth(keys item.Selection, since, until uint64, counter int) (items map[string]uint64, total uint64) {
	items, matcher := map[string]uint64{}, keys.Matcher()
	for _, u := range slices.Concat(w.batches[since:until]...) {
		if value := u.values[counter]; u.of == keys.Space && value > 0 && matcher.Keeps([]byte(u.key)) {
			name := u.key
			if group := matcher.Group([]byte(u.key)); group != nil {
				name = string(group)
			}
			items[name], total = items[name]+value, total+value
		}
	}
	return items, total
}

func itemsOf(sum *Sum, counter int) map[string]uint64 {
	table, _ := sum.Table(counter)
	items := map[string]uint64{}
	for id, value := range table.Above(0) {
		key, _ := table.Key(id)
		items[key] = value
	}
	return items
}

// With room for all keys every sum is the true one. With less, each lies within the bounds that it gives.
func TestSumsAgreeWithAPlainListOfBatches(t *testing.T) {
	text := rapid.StringOfN(rapid.SampledFrom([]rune("ab/?")), 1, 6, -1)
	space := rapid.SampledFrom([]item.Space{item.Statuses, item.Clients})
	update := rapid.Custom(func(t *rapid.T) sent {
		return sent{space.Draw(t, "of"), text.Draw(t, "key"), [counters]uint64{rapid.Uint64Range(0, 9).Draw(t, "a"), rapid.Uint64Range(1, 1e6).Draw(t, "b")}}
	})
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(rapid.SampledFrom([]int{200, 600, 1 << 20}).Draw(t, "room"))
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				w.add(rapid.Bool().Draw(t, "of log"), rapid.SliceOfN(update, 0, 40).Draw(t, "updates")...)
			},
			"cut": func(*rapid.T) { w.cut() },
			"retire": func(t *rapid.T) {
				if i := rapid.IntRange(0, len(w.edges)-1).Draw(t, "edge"); i > 0 {
					w.edges = slices.Delete(w.edges, i, i+1)
				}
			},
			"reload": func(*rapid.T) { w.History = Load(w.Blocks(), w.seq()) },
			"ask": func(t *rapid.T) {
				keys := item.Selection{Space: space.Draw(t, "of"), Depth: rapid.SampledFrom([]int{0, 1, 2, item.ByPath, item.ByPath + 1}).Draw(t, "depth")}
				keys.Prefix = rapid.SampledFrom([]string{"", "", "a", "a/", "/", "a/b"}).Draw(t, "prefix")
				keys.Filter.Exclude = item.Texts(rapid.SampledFrom([]string{"", "", "b"}).Draw(t, "exclude"))
				edge := rapid.SampledFrom(append(slices.Clone(w.edges), w.seq()))
				a, b := edge.Draw(t, "since"), edge.Draw(t, "until")
				w.check(t, keys, min(a, b), max(a, b))
			},
		})
	})
}

func (w *world) check(t *rapid.T, keys item.Selection, since, until uint64) {
	sum := w.sum(keys, since, until)
	named := slices.ContainsFunc(slices.Concat(w.batches[since:until]...), func(u sent) bool { return u.of == keys.Space })
	if sum.Straddled || named && sum.Uncounted {
		t.Fatalf("got %+v for a window that is kept, and counted: %v", sum, named)
	}
	for counter := range counters {
		want, wantTotal := w.truth(keys, since, until, counter)
		got, slack := itemsOf(sum, counter), sum.Unnamed(counter).Ceiling()
		if w.room == 1<<20 && slack > 0 {
			t.Fatalf("%d are unnamed, with room for all", slack)
		}
		for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(want)), maps.Keys(got)) {
			if got[key] > want[key] || got[key]+slack < want[key] {
				t.Fatalf("%q has %d and up to %d more, but truly %d", key, got[key], slack, want[key])
			}
		}
		if total, lacks, _ := sum.Total(counter); total > wantTotal || total+lacks.Ceiling() < wantTotal || lacks > 0 && keys.Prefix == "" && keys.Filter.Exclude == "" {
			t.Fatalf("the total is %d and up to %d more, but truly %d", total, lacks.Ceiling(), wantTotal)
		}
	}
}

func TestAFloodOfInventedKeysCostsOnlyItsOwnDirectoryAndWindow(t *testing.T) {
	const room, invented = 64 << 10, 100_000
	w := newWorld(room)
	w.add(true, sent{item.Statuses, "404/shop/old", [counters]uint64{3, 0}})
	w.cut()
	for batch := range 10 {
		flood := []sent{{item.Statuses, "502/shop/api", [counters]uint64{0, 1}}, {item.Statuses, "404/shop/gone", [counters]uint64{50, 0}}}
		for i := range invented / 10 {
			name := fmt.Sprintf("%x", secret.ID(fmt.Append(nil, batch, i)).Lo)
			flood = append(flood, sent{item.Statuses, "404/shop/" + name, [counters]uint64{1, 0}}, sent{item.Agents, name + "/1.0", [counters]uint64{1, 0}})
		}
		w.add(true, flood...)
		if most := max(w.Bytes(item.Statuses), w.Bytes(item.Agents)); most > room {
			t.Fatalf("a space takes %d bytes of its %d", most, room)
		}
	}
	for _, c := range []struct {
		keys    item.Selection
		until   uint64
		counter int
		want    string
	}{
		{item.Selection{Depth: 1}, w.seq(), 0, "map[404/:100503]"},
		{item.Selection{Prefix: "502/"}, w.seq(), 1, "map[502/shop/api:10]"},
		{item.Selection{}, 1, 0, "map[404/shop/old:3]"},
	} {
		c.keys.Space = item.Statuses
		sum := w.sum(c.keys, 0, c.until)
		if got := fmt.Sprint(itemsOf(sum, c.counter)); got != c.want || sum.Unnamed(0)+sum.Unnamed(1) != 0 {
			t.Errorf("%+v: got %.200s with %d unnamed, want just %s", c.keys, got, sum.Unnamed(0).Ceiling(), c.want)
		}
	}
	if all := w.sum(item.Selection{Space: item.Statuses}, 0, w.seq()); itemsOf(all, 0)["404/shop/gone"] != 500 || all.Unnamed(0) == 0 {
		t.Errorf("the largest key has %d of its 500, and %d are unnamed", itemsOf(all, 0)["404/shop/gone"], all.Unnamed(0).Ceiling())
	}
}

func TestWhichBatchesLeaveASpaceOut(t *testing.T) {
	w, status := newWorld(1<<20), sent{item.Statuses, "200/", [counters]uint64{1, 1}}
	// Each window is one batch: two before the first to name it, that one, one of another producer, one of a log, and one more.
	for _, batch := range []struct{ ofLog, names bool }{{false, false}, {true, false}, {true, true}, {false, false}, {true, false}, {true, true}} {
		w.add(batch.ofLog, map[bool][]sent{true: {status}}[batch.names]...)
		w.cut()
	}
	var uncounted []uint64
	for until := uint64(1); until <= w.seq(); until++ {
		if w.sum(item.Selection{Space: item.Statuses}, until-1, until).Uncounted {
			uncounted = append(uncounted, until)
		}
	}
	if fmt.Sprint(uncounted) != "[1 2 5]" {
		t.Errorf("the batches %v count as leaving it out", uncounted)
	}
	w.edges = w.edges[:1] // however much is merged, the time since which it has counted stays
	w.cut()
	w.tidy(0)
	if o := w.Coverage(item.Statuses, counters, 0, w.seq()).Omission(0); o.LeftOut != (item.Span{1, 5}) || o.Since != 1006 {
		t.Errorf("got %+v", o)
	}
	if o := w.Coverage(item.Statuses, counters+1, 0, w.seq()).Omission(counters); o.LeftOut != (item.Span{1, 6}) {
		t.Errorf("a counter that is added later has %+v", o)
	}
}

func TestPersonalCountsAreDeletedAndNoOthers(t *testing.T) {
	w := newWorld(1 << 20)
	for _, till := range []string{"early-till", "later-till"} {
		w.add(true, sent{item.Clients, till, [counters]uint64{1, 1}}, sent{item.Types, "text/" + till[:5], [counters]uint64{1, 1}})
		w.cut()
	}
	if !w.tidy(1) || w.tidy(1) || w.Deleted(item.Clients) != 1 || w.Deleted(item.Types) != 0 {
		t.Fatalf("clients are deleted up to %d, and types up to %d", w.Deleted(item.Clients), w.Deleted(item.Types))
	}
	if stored := string(slices.Concat(w.Blocks()...)); strings.Contains(stored, "early-till") || !strings.Contains(stored, "later-till") || !strings.Contains(stored, "text/early") {
		t.Errorf("it stores %q", stored)
	}
}

func TestASumBeyondTheLimitIsRefused(t *testing.T) {
	w := newWorld(1 << 20)
	for range 2 {
		w.add(false, sent{item.Types, "a", [counters]uint64{1, item.MaxValue}})
	}
	sum := w.sum(item.Selection{Space: item.Types}, 0, 2)
	_, small := sum.Table(0)
	_, large := sum.Table(1)
	if _, _, total := sum.Total(1); !small || large || total {
		t.Errorf("got %v for the small counter, and %v and %v for the large one", small, large, total)
	}
}

func FuzzLoad(f *testing.F) {
	w := newWorld(1 << 20)
	w.add(true, sent{item.Statuses, "502/a", [counters]uint64{1, 2}}, sent{item.Statuses, "502/b", [counters]uint64{0, 2}})
	f.Add(w.Blocks()[0])
	f.Fuzz(func(t *testing.T, block []byte) {
		if h := Load([][]byte{block}, 1); h != nil {
			h.Sum(Query{Keys: item.Selection{Space: item.Statuses}, Until: 1}, secret, func() {})
			if Load(h.Blocks(), 1) == nil {
				t.Error("what it has read cannot be written and read again")
			}
		}
	})
}

// BenchmarkSum adds up a space that is as large as a branch lets it be.
func BenchmarkSum(b *testing.B) {
	w := newWorld(4 << 20)
	for slice := range 100 {
		var updates []sent
		for i := range 2000 {
			updates = append(updates, sent{item.Statuses, fmt.Sprintf("404/shop.example/%x", secret.ID(fmt.Append(nil, slice, i)).Lo), [counters]uint64{1, 300}})
		}
		w.add(true, updates...)
		w.cut()
	}
	for b.Loop() {
		w.addUp(Query{Keys: item.Selection{Space: item.Statuses}, Until: w.seq()}, secret, func() {})
	}
}
