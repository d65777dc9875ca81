package schedule

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/wire"
)

// tiedWorld has two branches. Each has counted so many keys of its own once, which end in so many random bytes.
func tiedWorld(kbps, keys, randomBytes int) *world {
	w, dice := newWorld(Config{NoUpkeep: true, Memory: LeastMemory}), rand.NewChaCha8([32]byte{})
	for b := range 2 {
		w.add(100*time.Millisecond, kbps, "west", 0)
		for i := range keys {
			token := make([]byte, randomBytes)
			_, _ = dice.Read(token)
			w.sites[b].counts[fmt.Sprint("/", b, "/", i, hex.EncodeToString(token))] = 1
		}
	}
	return w
}

func (w *world) answerTo(q Question) got {
	all := w.record()
	asked := w.put(q)
	for len(all) == 0 {
		w.run(time.Second)
	}
	return all[asked]
}

func TestAListThatIsFarLongerThanExpectedEndsAtItsFirstPages(t *testing.T) {
	t.Parallel()
	w := tiedWorld(16, 30_000, 0)
	for _, s := range w.sites {
		s.lie = func(_ *wire.Ask, tell *wire.Tell) time.Duration {
			if tell.Leaders != nil {
				tell.Leaders.Histogram = wire.Pack([]wire.Pair{{At: 1, N: 300}})
			}
			return 0
		}
	}
	g := w.answerTo(Question{K: 10})
	if g.wait > 10*time.Second || len(g.Missing) != 2 || g.Missing[0].Reason != client.OverBudget {
		t.Fatalf("after %v it lacks %+v", g.wait, g.Missing)
	}
	if !w.answerTo(Question{K: 10, Wait: seconds(g.WaitNeededSeconds)}).exact() {
		t.Errorf("%v s were not enough", g.WaitNeededSeconds)
	}
}

func TestANamedWaitIsEnoughForLongRandomKeys(t *testing.T) {
	t.Parallel()
	for _, first := range []time.Duration{0, 100 * time.Second} {
		w := tiedWorld(128, 6500, 400)
		g := w.answerTo(Question{K: 100, Wait: first})
		if g.exact() || !w.answerTo(Question{K: 100, Wait: seconds(g.WaitNeededSeconds)}).exact() {
			t.Errorf("with a wait of %v it is %s, and names %v s", first, g.Status, g.WaitNeededSeconds)
		}
	}
}

// The winners' keys come in one reply, and not in pages. Its first piece tells its size.
func TestAWaitThatIsTooShortForALongReplyNamesALongerOne(t *testing.T) {
	t.Parallel()
	const keys, keyBytes = 3000, 400
	for _, slowed := range []bool{false, true} {
		w := tiedWorld(64, keys, keyBytes)
		w.sites[0].Slowed = slowed
		w.observe()
		w.config.Progress = func(c *Call) Progress {
			if w.flowing[c] && w.now.Sub(c.sent) > 10*time.Second {
				return Progress{Needs: seconds(keys * keyBytes / w.sites[c.Place].Link.Up)}
			}
			return w.progress(c)
		}
		g := w.answerTo(Question{K: 10_000, Wait: time.Minute})
		if len(g.Missing) != 2 || (g.Missing[0].Reason == client.Late) != slowed || g.Missing[1].Reason != client.OverBudget || g.wait < time.Minute {
			t.Fatalf("after %v it lacks %+v", g.wait, g.Missing)
		}
		if !w.answerTo(Question{K: 10_000, Wait: seconds(g.WaitNeededSeconds)}).exact() {
			t.Errorf("%v s were not enough", g.WaitNeededSeconds)
		}
	}
}

// The plan expects short keys, and their reply is not long enough to be over budget by itself. But the first round has used up the time.
func TestAReplyThatTheEndCutsOffNamesAWait(t *testing.T) {
	t.Parallel()
	const keys, keyBytes = 300, 400
	w := tiedWorld(64, keys, keyBytes)
	w.config.Progress = func(c *Call) Progress {
		if w.flowing[c] && c.Reads.Reads[0].Ask.Keys != nil {
			return Progress{Needs: seconds(keys * keyBytes / w.sites[c.Place].Link.Up)}
		}
		return w.progress(c)
	}
	ask := func(wait time.Duration) got {
		for _, s := range w.sites {
			s.queued, s.delay = true, 58*time.Second
			w.after(time.Second, func() { s.delay = 0 })
		}
		return w.answerTo(Question{K: 10_000, Wait: wait})
	}
	g := ask(0)
	if len(g.Missing) != 2 || g.Missing[0].Reason != client.OverBudget || g.Missing[1].Reason != client.OverBudget {
		t.Fatalf("after %v it lacks %+v, and names %v s", g.wait, g.Missing, g.WaitNeededSeconds)
	}
	if !ask(seconds(g.WaitNeededSeconds)).exact() {
		t.Errorf("%v s were not enough", g.WaitNeededSeconds)
	}
}

func TestListsOfTiesTakeTurnsInTheMemory(t *testing.T) {
	t.Parallel()
	w, most := tiedWorld(32, 70_000, 0), 0
	for i := range 5 {
		w.put(Question{K: 10, Cold: true, Asker: fmt.Sprint(i), Wait: time.Hour})
	}
	for range 100 {
		w.run(100 * time.Millisecond)
		lists := 0
		for _, j := range w.jobs {
			if j.round != nil && j.round.paged {
				lists++
			}
		}
		most = max(most, lists)
	}
	// Each keeps 140,000 subtotals, which is over half of the memory.
	if most != 1 {
		t.Errorf("%d lists were merged at once", most)
	}
}

// The other list waits for the slow one, so most of the round seems to stand still.
func TestAListThatWillEndInTimeIsNotCutAtItsDeadline(t *testing.T) {
	t.Parallel()
	w := tiedWorld(10_000, 10_000, 12)
	slow := w.sites[0]
	slow.Link.Up, slow.Nominal, slow.Link.UpCredit, slow.Link.Share = 5000, 5000, 0, 1
	w.observe()
	if g := w.answerTo(Question{K: 10}); !g.exact() || g.wait <= 30*time.Second {
		t.Errorf("after %v it is %s", g.wait, g.Status)
	}
}

func TestABranchThatFallsSilentInALongRoundIsNotOverBudget(t *testing.T) {
	t.Parallel()
	w := tiedWorld(64, 5000, 0)
	w.planned = func(r *plan.Round) { w.sites[0].silent = w.sites[0].silent || r != nil && r.Paged }
	if g := w.answerTo(Question{K: 10}); g.Missing[0].Branch != "b00" || g.Missing[0].Reason != client.Late {
		t.Errorf("it lacks %+v", g.Missing)
	}
}
