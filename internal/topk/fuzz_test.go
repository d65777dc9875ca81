package topk

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/wire"
)

func fuzzSites() (sites []*site) {
	for b := range 3 {
		counts := map[string]uint64{"all": 600}
		for i := range 40 {
			counts[fmt.Sprint(b, "/", i)] = uint64(1000 / (i + 1))
		}
		sites = append(sites, newSite(fmt.Sprint(b), counts))
	}
	return sites
}

// converse runs a TPUT question and two adaptive ones, and lets tamper replace each message from or to branch 0.
func converse(t failer, tamper func(proto.Message) proto.Message) {
	sites := fuzzSites()
	v := &view{reports: make([]*Report, len(sites))}
	for n := range 3 {
		branches := v.branches(sites, plainLink)
		adaptive := NewAdaptive(2, testSecret, branches, Options{Memory: v.memory, Budget: math.Inf(1), Bits: 8, Thorough: true})
		q := adaptive.Question
		if n == 0 {
			q = NewTPUT(2, testSecret, branches, .5)
		}
		for round := q.Next(); round != nil; round = q.Next() {
			for b, ask := range round.Asks {
				if ask == nil {
					continue
				}
				if b == 0 {
					_ = sites[0].reporter.Answer(newTable(sites[0].history[0]), tamper(ask).(*wire.Ask), func(*wire.Tell) error { return nil })
				}
				for _, page := range sites[b].answer(t, 0, ask) {
					if b == 0 {
						page = tamper(page).(*wire.Reply)
					}
					if q.Receive(b, page) != nil {
						break
					}
				}
				if q.branches[b].ask != nil {
					q.Lose(b)
				}
			}
		}
		if _, err := q.Result(); err == nil && n > 0 {
			v.learn(adaptive.Lesson())
		}
	}
}

// FuzzPeer replaces one message of a real conversation. A peer that lies can
// make the answer wrong, but must not make either end panic.
func FuzzPeer(f *testing.F) {
	n := 0
	converse(f, func(m proto.Message) proto.Message {
		data, _ := proto.Marshal(m)
		f.Add(n, data)
		n++
		return m
	})
	f.Fuzz(func(t *testing.T, target int, data []byte) {
		converse(t, func(m proto.Message) proto.Message {
			forged := m.ProtoReflect().New().Interface()
			if target--; target == -1 && proto.Unmarshal(data, forged) == nil {
				return forged
			}
			return m
		})
	})
}

func TestADifferenceThatMissesItsDigestIsRefused(t *testing.T) {
	before, after := newTable(map[string]uint64{"a": 100, "b": 7}), newTable(map[string]uint64{"a": 200, "b": 7})
	base, other := makeReport(before, emptyRoll, 3, 24, 0, 10), makeReport(before[:1], emptyRoll, 3, 24, 0, 10)
	d := difference(base, makeReport(after, emptyRoll, 3, 24, 0, 10))
	if _, err := applyDifference(base, d, emptyRoll, 3, 24); err != nil {
		t.Fatal(err)
	}
	if _, err := applyDifference(other, d, emptyRoll, 3, 24); err == nil {
		t.Fatal("a difference was applied to the wrong base")
	}
}

func TestAReplyIsRefusedTwiceOrFromAnotherSnapshot(t *testing.T) {
	sites := fuzzSites()[:1]
	sites[0].add(map[string]uint64{"all": 1})
	q := NewAdaptive(2, testSecret, []Branch{{Link: plainLink()}}, Options{Budget: 20})
	first := sites[0].answer(t, 0, q.Next().Asks[0])[0]
	if err := q.Receive(0, first); err != nil || q.Receive(0, first) == nil {
		t.Fatalf("the first reply got %v, or its repeat was taken", err)
	}
	if err := q.Receive(0, sites[0].answer(t, 1, q.Next().Asks[0])[0]); err != ErrRepinned {
		t.Fatalf("a reply from another snapshot got %v", err)
	}
}

func TestArchivedReportsStillBoundTheirBranches(t *testing.T) {
	counts := map[string]uint64{}
	for i := range 4 * archivedCeilings {
		counts[fmt.Sprint(i)] = uint64(1e6 / (i + 1))
	}
	all := newTable(counts)
	var file bytes.Buffer
	if err := Archive(&file, nil, map[string]*Report{"b": makeReport(all, newRoll(slices.Clone(leadersReport(all[:9], 0, 24).roll.ids)), 3, 24, 0, maxCeilings)}); err != nil {
		t.Fatal(err)
	}
	_, reports, err := Unarchive(&file)
	if err != nil || len(reports["b"].ceilings) > archivedCeilings || (Branch{Last: reports["b"]}).HasBase() {
		t.Fatalf("got %v, %v", reports, err)
	}
	for i, e := range all {
		if lower, upper := reports["b"].bounds(e.id); lower > e.value || upper < e.value || i < 9 && lower != upper {
			t.Fatalf("%v is bounded by %d and %d", e, lower, upper)
		}
	}
}

// Without skew no cheap proof exists. The question says so, and says what would be enough.
func TestFlatDataIsOverBudgetUntilGivenTheTimeThatItAsksFor(t *testing.T) {
	for name, value := range map[string]func(i, b int) uint64{
		"noisy": func(i, b int) uint64 { return uint64(1000 + (i*i+b*i)%37) },
		"tied":  func(int, int) uint64 { return 1 },
	} {
		t.Run(name, func(t *testing.T) {
			var sites []*site
			for b := range 4 {
				counts := map[string]uint64{}
				for i := range 20_000 {
					counts[fmt.Sprintf("/k/%06d", i)] = value(i, b)
				}
				sites = append(sites, newSite(fmt.Sprint(b), counts))
				sites[b].reporter.pageBytes = 4096
			}
			ask := func(budget float64) (Result, float64) {
				v := &view{reports: make([]*Report, len(sites))}
				q := NewAdaptive(10, testSecret, v.branches(sites, func() Link { return Link{RTT: .6, Up: 16e3, Down: 16e3, Share: .5} }), Options{Budget: budget})
				return newRun(q.Question, sites, 1, 0).finish(t), q.Needed()
			}
			result, needed := ask(20)
			if len(result.OverBudget) == 0 || len(result.Rows) != 10 || result.Unbounded {
				t.Fatalf("within 20 s: %+v", result)
			}
			if result, _ := ask(needed); !result.Exact {
				t.Fatalf("%v s were not enough", needed)
			}
		})
	}
}
