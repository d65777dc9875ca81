//go:build e2e

package e2e

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/rogue"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var (
	rogueSeed      = flag.Uint64("rogue-seed", 1, "the seed of the rogue branches' mutations, and of the traffic beside them")
	rogueQuestions = flag.Int("rogue-questions", 250, "how many questions to ask beside the rogue branches")
)

// A shop is a branch, and what it has been sent.
type shop struct {
	node
	name    string
	batches int
	counts  map[string]client.Count
}

// feed sends a batch with some skew, some ties, and keys that only this branch has.
func (s *shop) feed(rng *rand.Rand, updates int) {
	body := []byte("key\trequests\tbytes_saved\n")
	for range updates {
		n := min(rng.IntN(2000), rng.IntN(2000))
		key, value := fmt.Sprintf("/%d/%d", n%7, n), 1+rng.IntN(20+400/(1+n))
		if rng.IntN(4) == 0 {
			key += s.name
		}
		body = fmt.Appendf(body, "%s\t1\t%d\n", key, value)
		s.counts[key] += client.Count(value)
	}
	// A new leader's key can be had only from this branch.
	s.batches++
	leader, value := fmt.Sprintf("/1/%s/%d", s.name, s.batches), 1000+20*s.batches
	body, s.counts[leader] = fmt.Appendf(body, "%s\t1\t%d\n", leader, value), client.Count(value)
	s.wantReply("POST", fmt.Sprintf("/v1/updates?producer=p&batch=%d", s.batches), string(body), 200, `"duplicate":false`)
}

// Rogue branches change any field of any reply. The honest ones beside them must be
// counted in full in every answer, their marks must be right, and the heap must not grow.
// A branch cannot be stopped from adding to an item, but must not take from the others' counts.
func TestSeededRoguesSpoilOnlyTheirOwnCounts(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	honestNames, rogueNames := []string{"h1", "h2", "h3"}, []string{"x1", "x2", "x3"}
	r := newSerialRig(t, 1, slices.Concat(honestNames, rogueNames)...)
	rng, mutator := rand.New(rand.NewPCG(*rogueSeed, 1)), rogue.NewMutator(*rogueSeed, 0.15)
	c := r.coordinator(0)
	var honest, all []*shop
	var relays []*rogue.Relay
	for _, name := range honestNames {
		honest = append(honest, &shop{node: r.branch(name), name: name, counts: map[string]client.Count{}})
		c.await(name, client.StateUp)
	}
	for _, name := range rogueNames {
		b, relay := r.rogue(name, func(request *wire.Request, reply *wire.Reply) { mutator.Tamper(t.Context(), request, reply) })
		all, relays = append(all, &shop{node: b, name: name, batches: 1, counts: map[string]client.Count{}}), append(relays, relay)
	}
	all = append(all, honest...)
	for _, s := range all {
		s.feed(rng, 4000)
	}
	c.awaitReady()

	before, most, outcomes := liveMegabytes(), 0, map[string]int{}
	// A rogue whose seq has leapt is stuck: every later one is lower.
	revived, stuck := map[string]time.Time{}, map[string]bool{}
	for i := 0; i < *rogueQuestions && !t.Failed(); i++ {
		all[rng.IntN(len(all))].feed(rng, 30)
		// A rogue that is out can tell no more lies, so it is let back in.
		var up []string
		for j, b := range must(c.api.Branches(t.Context()))(t).Branches[len(honest):] {
			switch {
			case b.State == client.StateBehind:
				c.do("POST", "/v1/branches/"+b.Name+"/accept-loss", "")
			case time.Since(revived[b.Name]) > 600*time.Millisecond && (b.State == client.StateDown || stuck[b.Name] || rng.IntN(30) == 0):
				revived[b.Name], stuck[b.Name] = time.Now(), false
				relays[j].Reconnect()
			case b.State == client.StateUp && !stuck[b.Name]:
				up = append(up, b.Name)
			}
		}
		// Only an answer from which nobody is missing must prove itself, so most questions have one rogue.
		q := client.Question{K: oneOf(rng, 1, 5, 20, 20, 300), Wait: time.Minute, Where: []string{"name=h1", "name=h2", "name=h3"}}
		if kind := rng.IntN(10); kind == 0 {
			q.Where = nil
		} else if kind > 1 && len(up) > 0 {
			q.Where = append(q.Where, "name="+oneOf(rng, up...))
		}
		q.Prefix, q.Plan, q.Cold = oneOf(rng, "", "", "/1/", "/2/2"), oneOf(rng, "", "", "", "tput"), rng.IntN(3) == 0
		q.Alpha = oneOf(rng, 0, 0, 0.95)
		if rng.IntN(10) == 0 {
			checkItem(t, must(c.api.Item(t.Context(), "/1/1", client.Question{Wait: q.Wait, Where: q.Where}))(t), honest)
			continue
		}
		answer, err := c.api.Top(t.Context(), q)
		if err != nil {
			t.Fatalf("question %d, %+v: %v", i, q, err)
		}
		if flaw := judgeAnswer(q, answer, honest); flaw != "" {
			t.Fatalf("question %d, %+v: %s; missing: %+v", i, q, flaw, answer.Missing)
		}
		outcomes[fmt.Sprint(answer.Rounds, " rounds")]++
		outcomes[string(answer.Status)]++
		if i%25 == 0 {
			most = max(most, liveMegabytes()-before)
		}
		for _, m := range answer.Missing {
			stuck[m.Branch] = stuck[m.Branch] || m.Violation == client.ViolationSnapshot
			outcomes[strings.TrimSpace(fmt.Sprint(m.Reason, " ", m.Violation))]++
		}
	}
	mutations := 0
	for _, n := range mutator.Changed() {
		mutations += n
	}
	t.Logf("seed %d: %d mutations of %d fields; %v; the heap grew by at most %d MB", *rogueSeed, mutations, len(mutator.Changed()), outcomes, most)
	if most > 100 || outcomes["unreachable body"] == 0 || outcomes["exact"] == 0 {
		t.Error("the heap has grown too much, or the rogues were not put to the test")
	}

	// What was saved meanwhile holds the honest branches' marks, and bounded ones of the others.
	var stopping sync.WaitGroup
	for _, relay := range relays {
		stopping.Go(relay.Close)
	}
	stopping.Wait()
	c.top("where=region=h")
	for _, s := range all {
		s.stop()
	}
	c.stop()
	c = r.coordinator(0)
	c.awaitRoster(slices.Concat(honestNames, rogueNames)...)
	var marks map[string]branchmark.Mark
	_, text := c.do("GET", "/debug/marks", "")
	r.check(json.Unmarshal([]byte(text), &marks))
	for _, s := range all {
		mark := marks[s.name]
		if mark.Progress.Bytes() > branchmark.MaxProgressBytes || s.name[0] == 'h' && (mark.Generation != 0 || !maps.Equal(mark.Progress, branchmark.Progress{"p": uint64(s.batches)})) {
			t.Errorf("after %d batches the mark of %s is %.300s", s.batches, s.name, fmt.Sprint(mark))
		}
	}
	c.wantShortAnswers()
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// judgeAnswer returns what is wrong with an answer, as far as the honest branches' counts can tell.
func judgeAnswer(q client.Question, a *client.Answer, honest []*shop) (flaw string) {
	totals := map[string]client.Count{}
	for _, s := range honest {
		if slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Branch == s.name }) || a.Snapshots[s.name].Seq != uint64(s.batches) {
			return fmt.Sprintf("%s is not counted at seq %d", s.name, s.batches)
		}
		for key, count := range s.counts {
			if strings.HasPrefix(key, q.Prefix) {
				totals[key] += count
			}
		}
	}
	if (a.Status == client.Exact) != (len(a.Missing) == 0) {
		return "its status does not fit the missing"
	}
	ranking := slices.SortedFunc(maps.Keys(totals), func(a, b string) int { return cmp.Or(cmp.Compare(totals[b], totals[a]), strings.Compare(a, b)) })
	// Without a snapshot of a rogue, nothing that it said is in the figures.
	untouched := len(a.Snapshots) == len(honest)
	if untouched && a.Status == client.Exact && len(a.Items) != min(q.K, len(ranking)) {
		return fmt.Sprintf("it lists %d items", len(a.Items))
	}
	for i, it := range a.Items {
		total := totals[it.Key]
		if it.Upper != nil && *it.Upper < max(total, it.Lower) || untouched && it.Lower > total || untouched && a.Status == client.Exact && it.Key != ranking[i] {
			return fmt.Sprintf("number %d is %q with at least %d, and the honest branches have %d", i+1, it.Key, it.Lower, total)
		}
		delete(totals, it.Key)
	}
	for key, total := range totals {
		if a.UnlistedUpper != nil && *a.UnlistedUpper < total {
			return fmt.Sprintf("unlisted_upper is %d, and the honest branches have %d of %q", *a.UnlistedUpper, total, key)
		}
	}
	return ""
}

// Each of these lies is well formed. Believed, it would leave a question with no proof and nobody to blame.
func TestABranchThatContradictsItselfIsListedAsMissing(t *testing.T) {
	t.Parallel()
	leaders := func(tell *wire.Tell) *wire.Entries { return tell.GetLeaders().GetEntries() }
	for name, c := range map[string]struct {
		query string
		lie   func(*wire.Tell) *wire.Entries
	}{
		"leaders above its report":  {"cold=true", leaders},
		"a list above its ceilings": {"cold=true&alpha=0.95", (*wire.Tell).GetListed},
		"a list above its leaders":  {"plan=tput", (*wire.Tell).GetListed},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "h1", "h2", "x1")
			coordinator, rng := r.coordinator(0), rand.New(rand.NewPCG(1, 1))
			var lied atomic.Bool
			liar, _ := r.rogue("x1", func(request *wire.Request, reply *wire.Reply) {
				if values := c.lie(prefixedTell(request, reply)).GetValues(); len(values) > 0 {
					lied.Store(true)
					copy(values, slices.Repeat([]uint64{1 << 49}, len(values)))
				}
			})
			for _, s := range []*shop{{node: r.branch("h1"), name: "h1"}, {node: r.branch("h2"), name: "h2"}, {node: liar, name: "x1", batches: 1}} {
				s.counts = map[string]client.Count{}
				s.feed(rng, 20_000)
				coordinator.awaitConnected(s.name)
			}
			// Not every question needs a list.
			for k := 50; !lied.Load(); k += 10 {
				missing := coordinator.top(fmt.Sprintf("%s&prefix=/&k=%d", c.query, k)).Missing
				if blamed := len(missing) == 1 && missing[0].Branch == "x1" && missing[0].Violation == client.ViolationBody; blamed != lied.Load() || k > 1000 {
					t.Fatalf("k = %d: it has lied: %t; missing: %+v", k, lied.Load(), missing)
				}
			}
		})
	}
}

func checkItem(t *testing.T, a *client.ItemAnswer, honest []*shop) {
	var sum client.Count
	for _, s := range honest {
		sum += s.counts[a.Key]
		// With some seeds a branch has none of the item, and then it must not be a holder.
		i := slices.IndexFunc(a.Holders, func(h client.Holder) bool { return h.Branch == s.name })
		if (i >= 0) != (s.counts[a.Key] > 0) || i >= 0 && a.Holders[i].Values["bytes_saved"] != s.counts[a.Key] {
			t.Errorf("%s has %d of %s, and the holders are %v", s.name, s.counts[a.Key], a.Key, a.Holders)
		}
	}
	if a.Lower["bytes_saved"] < sum {
		t.Errorf("%s is given as %d, and the honest branches have %d", a.Key, a.Lower["bytes_saved"], sum)
	}
}
