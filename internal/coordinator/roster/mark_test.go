package roster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/item"
)

// This file holds marks against a model that has what they lack: one true clock,
// and a record of every snapshot that each holder of a mark has ever heard of.

// A sighting is a snapshot's progress, and when it was pinned.
type sighting struct {
	at       int
	progress branchmark.Progress
	// generation is that of the reports that were made from it.
	generation uint64
	counted    bool
}

// A memory is a mark, beside all that went into it. It is a coordinator's, etcd's, or a copy of either.
type memory struct {
	mark      branchmark.Mark
	sightings map[*sighting]bool
	// accepted is the time of the latest acceptance that it has heard of.
	accepted int
}

func (m memory) merge(other memory) memory {
	sightings := map[*sighting]bool{}
	maps.Copy(sightings, m.sightings)
	maps.Copy(sightings, other.sightings)
	return memory{m.mark.Merge(other.mark), sightings, max(m.accepted, other.accepted)}
}

// A disk is a branch's. Its memory has no progress and no sightings.
type disk struct {
	memory
	progress, owed branchmark.Progress
	// unvouched is set from a restore until a mark vouches for it, or a loss is accepted.
	unvouched bool
}

// A reply is a snapshot on its way to a coordinator, with what that knew when it asked.
type reply struct {
	coordinator int
	before      memory
	epoch       uint64
	disk        disk
	at          int
}

type history struct {
	t     *testing.T
	rng   *rand.Rand
	now   int
	story []string

	disk  disk
	epoch uint64
	// The last of memories is etcd's.
	memories    [4]memory
	replies     []reply
	oldDisks    []disk
	oldMemories []memory
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{t: t, rng: rand.New(rand.NewPCG(seed, 0)), story: []string{fmt.Sprint("seed ", seed)}}
	h.start("start", disk{})
	return h
}

func (h *history) tell(format string, args ...any) {
	h.now++
	h.story = append(h.story, fmt.Sprintf("%d: ", h.now)+fmt.Sprintf(format, args...))
}

func (h *history) fail(format string, args ...any) {
	h.t.Helper()
	h.t.Fatalf("%s\n%s", strings.Join(h.story, "\n"), fmt.Sprintf(format, args...))
}

func (h *history) start(why string, d disk) {
	h.disk, h.epoch = d, h.rng.Uint64()
	h.tell("%s, as epoch %d with %v in generation %d", why, h.epoch, d.progress, d.mark.Generation)
}

// feed uses the numbers of lost batches again, as producers do.
func (h *history) feed(producer string) {
	h.disk.progress = h.disk.progress.Join(branchmark.Progress{producer: h.disk.progress[producer] + 1})
	h.tell("the branch has %v", h.disk.progress)
}

func (h *history) ask(c int) reply {
	h.tell("coordinator %d asks", c)
	return reply{c, h.memories[c], h.epoch, h.disk, h.now}
}

// owe does what a branch does with a debt.
func (h *history) owe(debt memory, vouches bool) {
	if debt.mark.Generation >= h.disk.mark.Generation {
		h.disk.unvouched = h.disk.unvouched && !vouches
		h.disk.owed = h.disk.owed.Join(debt.mark.Progress)
		h.disk.memory = h.disk.merge(memory{mark: branchmark.Mark{Generation: debt.mark.Generation, Forgiven: debt.mark.Forgiven}, accepted: debt.accepted})
	}
}

// receive does what a coordinator does with a reply, and checks it. It reports whether the snapshot counts.
func (h *history) receive(r reply) bool {
	got := r.disk.mark
	got.Progress = r.disk.progress
	lacking := got.Lacks(r.before.mark)
	h.tell("coordinator %d has its reply from %d, which lacks %v", r.coordinator, r.at, lacking)
	accepted := max(r.before.accepted, r.disk.accepted)
	var most branchmark.Progress
	for s := range r.before.sightings {
		most = most.Join(s.progress)
		if len(lacking) == 0 && s.at > accepted && !got.Progress.Covers(s.progress) {
			h.fail("it counts, but lacks %v from %d", s.progress, s.at)
		}
	}
	if !most.Covers(lacking) {
		h.fail("no snapshot ever had that")
	}
	counts := len(lacking) == 0 && r.disk.progress.Covers(r.disk.owed) && !r.disk.unvouched
	if counts {
		got.Coverage = &item.Coverage{Seq: got.Progress["p"] + got.Progress["q"]}
	}
	vouches := r.disk.unvouched && h.checkVouching(r, got, accepted)
	raise, held := r.before.mark.Observe(r.epoch, got), &h.memories[r.coordinator]
	*held = held.merge(memory{raise, map[*sighting]bool{{r.at, got.Progress, max(r.before.mark.Generation, got.Generation), counts}: true}, accepted})
	h.checkReports(*held)
	raise.Progress = lacking
	if r.epoch == h.epoch && h.rng.IntN(4) > 0 {
		h.owe(memory{mark: raise, accepted: accepted}, vouches)
	}
	return counts
}

// checkVouching reports whether the coordinator vouches for a restored disk. It may if the disk
// would then have to cover a snapshot that once counted, and must if no acceptance came after such a one.
func (h *history) checkVouching(r reply, got branchmark.Mark, accepted int) bool {
	may, must, due := false, false, got.Progress.Join(got.Lacks(r.before.mark))
	for s := range r.before.sightings {
		if s.counted && len(s.progress) > 0 {
			may, must = may || due.Covers(s.progress), must || s.at > accepted
		}
	}
	vouches := r.before.mark.VouchesFor(got)
	if vouches && !may || !vouches && must {
		h.fail("that %+v vouches is %t", r.before.mark, vouches)
	}
	return vouches
}

func (h *history) accept(c int) {
	if h.receive(h.ask(c)) {
		return
	}
	h.tell("coordinator %d accepts the loss", c)
	held := h.memories[c]
	h.owe(held, false)
	h.disk.mark, h.disk.accepted, h.disk.owed, h.disk.unvouched = h.disk.mark.Accept(held.mark.EpochIDs()), h.now, nil, false
	if !h.receive(h.ask(c)) {
		h.fail("the branch is still behind")
	}
	for s := range held.sightings {
		if s.generation >= h.memories[c].mark.Since {
			h.fail("the reports from %d still hold", s.at)
		}
	}
}

func (h *history) checkReports(m memory) {
	for s := range m.sightings {
		if s.generation >= m.mark.Since && !m.mark.Progress.Covers(s.progress) || m.mark.Since > m.mark.Generation {
			h.fail("the reports from %d, in generation %d, hold beside %+v", s.at, s.generation, m.mark)
		}
	}
}

func (h *history) share(to, from int) {
	h.tell("%d hears from %d", to, from)
	old := h.memories[to].mark
	h.memories[to] = h.memories[to].merge(h.memories[from])
	if now := h.memories[to].mark; !maps.Equal(old.Forgiven, now.Forgiven) && now.Generation <= old.Generation {
		h.fail("it has heard of an acceptance, and is still in generation %d", old.Generation)
	}
	h.checkReports(h.memories[to])
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func (h *history) step() {
	const etcd = len(h.memories) - 1
	c, holder := h.rng.IntN(etcd), h.rng.IntN(etcd+1)
	h.oldDisks, h.oldMemories = append(h.oldDisks, h.disk), append(h.oldMemories, h.memories[holder])
	switch n := h.rng.IntN(32); {
	case n < 8:
		h.feed(pick(h.rng, []string{"p", "p", "q"}))
	case n < 13:
		h.receive(h.ask(c))
	case n < 14:
		h.replies = append(h.replies, h.ask(c))
	case n < 15 && len(h.replies) > 0:
		i := h.rng.IntN(len(h.replies))
		h.receive(h.replies[i])
		h.replies = slices.Delete(h.replies, i, i+1)
	case n < 18:
		h.share(etcd, c)
	case n < 21:
		h.share(c, etcd)
	case n < 24:
		h.accept(c)
	case n < 25:
		h.start("restart", h.disk)
	case n < 26:
		h.start("wipe", disk{})
	case n < 27:
		backup := pick(h.rng, h.oldDisks)
		h.start("restore", disk{progress: backup.progress, owed: backup.owed, unvouched: true})
	case n < 29:
		h.start("an old disk", pick(h.rng, h.oldDisks))
	case n < 30:
		h.tell("every mark is lost")
		clear(h.memories[:])
	case n < 31:
		h.tell("%d is wiped", holder)
		h.memories[holder] = memory{}
	default:
		h.memories[holder] = pick(h.rng, h.oldMemories)
		h.tell("%d comes back old, with %+v", holder, h.memories[holder].mark)
	}
}

// settle has every coordinator poll, and exchange marks through etcd, until all agree.
func (h *history) settle() {
	const etcd = len(h.memories) - 1
	for range 10 {
		before := h.memories
		for c := range etcd {
			h.receive(h.ask(c))
			h.share(etcd, c)
			h.share(c, etcd)
		}
		differs := func(m memory) bool { return !reflect.DeepEqual(m.mark, before[0].mark) }
		if !slices.ContainsFunc(before[:], differs) && !slices.ContainsFunc(h.memories[:], differs) {
			return
		}
	}
	h.fail("the marks never agree: %+v", h.memories)
}

func TestNoHistoryHidesALossAndOneAcceptanceEndsAny(t *testing.T) {
	t.Parallel()
	for range 2000 {
		h := newHistory(t, rand.Uint64())
		for range h.rng.IntN(150) {
			h.step()
		}
		h.settle()
		h.accept(0)
		for c := range len(h.memories) - 1 {
			if !h.receive(h.ask(c)) {
				h.fail("the loss was accepted in vain")
			}
		}
	}
}

func TestAnOldMarkIsForgivenUnlessItHasMissedManyRestarts(t *testing.T) {
	for restarts := range branchmark.KeptEndedEpochs + 1 {
		h := newHistory(t, 1)
		// The old mark has ended epochs that the acceptance will not name.
		for range 10 {
			h.start("restart", h.disk)
			h.feed("p")
			h.receive(h.ask(0))
		}
		h.share(1, 0)
		for range restarts + 1 {
			h.start("wipe", disk{})
			h.receive(h.ask(0))
		}
		h.accept(0)
		if counts := h.receive(h.ask(1)); counts != (restarts < branchmark.KeptEndedEpochs) {
			h.fail("at a coordinator that has missed all that, it counts: %t", counts)
		}
	}
}

func TestMarksStaySmall(t *testing.T) {
	h := newHistory(t, 1)
	for range 100 {
		h.feed("p")
		h.receive(h.ask(0))
		h.start("wipe", disk{})
		h.accept(0)
	}
	if m := h.memories[0].mark; len(m.Epochs) != 1+branchmark.KeptEndedEpochs || len(m.Forgiven) != branchmark.MaxForgiven || m.Bytes() < 40*branchmark.MaxForgiven {
		t.Errorf("the mark is %+v", m)
	}
}

func TestReportsHoldUntilTheirOwnHistoryHasALossAccepted(t *testing.T) {
	mark := branchmark.Mark{}.Observe(1, branchmark.Mark{}).Observe(2, branchmark.Mark{})
	for epoch, want := range map[uint64]uint64{1: 1, 2: 1, 3: 0} {
		if got := mark.Merge(mark.Observe(4, branchmark.Mark{}.Accept([]uint64{epoch}))); got.Since != want {
			t.Errorf("after an acceptance that names epoch %d, the mark is %+v", epoch, got)
		}
	}
}

func TestAnEpochBindsHoweverManyHaveEndedElsewhere(t *testing.T) {
	var elsewhere branchmark.Mark
	merged := branchmark.Mark{}.Observe(77, branchmark.Mark{Progress: branchmark.Progress{"p": 1}})
	for epoch := range uint64(10) {
		elsewhere = elsewhere.Observe(epoch, branchmark.Mark{})
		merged = merged.Merge(elsewhere)
	}
	first := branchmark.Mark{}.Accept(elsewhere.EpochIDs())
	if first.Covers(merged) || !first.Accept([]uint64{77}).Covers(merged) {
		t.Errorf("the epochs are %+v", merged.Epochs)
	}
}

// Each of two coordinators has seen one twin answer after the other.
func TestTwinsCannotEndEachOther(t *testing.T) {
	snapshot := branchmark.Mark{Progress: branchmark.Progress{"p": 1}}
	both := branchmark.Mark{}.Observe(1, snapshot).Observe(2, snapshot).Merge(branchmark.Mark{}.Observe(2, snapshot).Observe(1, snapshot))
	if (branchmark.Mark{}).Accept([]uint64{1}).Covers(both) || !(branchmark.Mark{}).Accept([]uint64{1, 2}).Covers(both) {
		t.Errorf("the epochs are %+v", both.Epochs)
	}
}

// Otherwise the branch's reports would not hold even in its present generation.
func TestAnAcceptanceTooOldToRememberVoidsNoReports(t *testing.T) {
	full := branchmark.Mark{}.Accept(nil)
	for epoch := range uint64(branchmark.MaxForgiven) {
		full = full.Accept([]uint64{100 + epoch})
	}
	full = full.Observe(1, branchmark.Mark{})
	if merged := full.Merge(branchmark.Mark{}.Accept([]uint64{1})); merged.Since > merged.Generation {
		t.Errorf("the mark is %+v", merged)
	}
}

func TestAnAcceptanceForgivesAMarkThatHasMissedAnyNumberOfRestarts(t *testing.T) {
	const start = 1_800_000_000
	old := branchmark.Mark{}.Observe(1, branchmark.Mark{Progress: branchmark.Progress{"p": 1}, Seen: start})
	current := old
	for epoch := uint64(2); epoch < 100; epoch++ {
		current = current.Merge(current.Observe(epoch, branchmark.Mark{Seen: start + int64(epoch)}))
		accepted := current.Merge(current.Accept(current.ToForgive(time.Unix(current.Seen, 0))))
		if lacks := accepted.Merge(old).Progress.Join(old.Merge(accepted).Progress); len(lacks) > 0 {
			t.Fatalf("after %d epochs, %v is owed again", epoch, lacks)
		}
		// The coordinator that has the old mark meets the lost disk after the acceptance.
		later := old.Merge(old.Observe(1000, branchmark.Mark{Progress: branchmark.Progress{"p": 2}, Seen: current.Seen}))
		if accepted.Merge(later).Progress["p"] != 2 {
			t.Fatalf("after %d epochs, a later batch is forgiven", epoch)
		}
	}
}
