package fleet

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/link"
)

const first = "b0000"

// single runs a fleet of one puppet, which has said hello at seq 5.
func single(t *testing.T) (*rig, *puppet) {
	t.Parallel()
	r := newRig(t, 1)
	return r, r.connect(first, 5, r.config.Hello)
}

func (r *rig) poll() error {
	_, err := r.judgement().session.poll(r.t.Context(), link.Background)
	return err
}

func (r *rig) wantMark(generation uint64, progress branchmark.Progress) {
	r.t.Helper()
	if mark := r.ledger.Mark(first); mark.Generation != generation || !maps.Equal(mark.Progress, progress) {
		r.t.Errorf("the mark is %+v, want %v in generation %d", mark, progress, generation)
	}
}

func (r *rig) wantState(state client.State) {
	r.t.Helper()
	if m := r.judgement(); m.state != state {
		r.t.Errorf("the branch is %s (%s), want %s", m.state, m.detail, state)
	}
}

func (p *puppet) editReplies(edit func(*wire.Request, *wire.Reply)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.edit = edit
}

func (p *puppet) requests() []*wire.Request {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.asked)
}

func (p *puppet) awaitDebt(t testing.TB, want *wire.Debt) {
	t.Helper()
	eventually(t, "the branch is told "+want.String(), func() bool {
		return slices.ContainsFunc(p.requests(), func(r *wire.Request) bool { return proto.Equal(r.GetOwe(), want) })
	})
}

func with(seq uint64, standing *wire.Standing) *wire.Reply {
	reply := at(seq)
	reply.Standing = standing
	return reply
}

func TestWhatCoversTheMark(t *testing.T) {
	t.Parallel()
	type progress = branchmark.Progress
	type forgiven = map[uint64]uint64
	// The branch has said, in epoch 7, that it has p's batch 5. Another coordinator has since stored a mark.
	for name, c := range map[string]struct {
		mark   branchmark.Mark
		reply  *wire.Standing
		reason client.Reason
		then   branchmark.Mark
		debt   *wire.Debt
	}{
		"an idle producer is not repeated": {
			reply: &wire.Standing{Progress: progress{"q": 1}}, then: branchmark.Mark{Progress: progress{"p": 5, "q": 1}},
		},
		"one batch short, and ahead on another producer": {
			mark: branchmark.Mark{Progress: progress{"p": 6, "q": 1}}, reply: &wire.Standing{Progress: progress{"q": 9}}, reason: client.Behind,
			then: branchmark.Mark{Progress: progress{"p": 6, "q": 9}}, debt: &wire.Debt{Progress: progress{"p": 6}},
		},
		"its own word": {
			reply: &wire.Standing{Behind: true}, reason: client.Behind, then: branchmark.Mark{Progress: progress{"p": 5}},
		},
		"a loss that was accepted elsewhere": {
			mark: branchmark.Mark{Progress: progress{"p": 9}}, reply: &wire.Standing{Generation: 1, Forgiven: forgiven{7: 1}},
			then: branchmark.Mark{Generation: 1, Progress: progress{"p": 5}},
		},
		"a loss that was accepted in a history that the mark has no part in": {
			mark: branchmark.Mark{Progress: progress{"p": 9}}, reply: &wire.Standing{Generation: 1, Forgiven: forgiven{3: 1}}, reason: client.Behind,
			then: branchmark.Mark{Generation: 1, Progress: progress{"p": 9}}, debt: &wire.Debt{Generation: 1, Forgiven: forgiven{3: 1}, Progress: progress{"p": 9}},
		},
		"two acceptances that know nothing of each other": {
			mark: branchmark.Mark{Generation: 1, Forgiven: forgiven{2: 1}}, reply: &wire.Standing{Generation: 1, Forgiven: forgiven{3: 1}},
			then: branchmark.Mark{Generation: 2, Progress: progress{"p": 5}}, debt: &wire.Debt{Generation: 2, Forgiven: forgiven{2: 1, 3: 1}},
		},
		"a disk from before an accepted loss, that lacks nothing": {
			mark: branchmark.Mark{Generation: 2, Progress: progress{"p": 5}}, reply: &wire.Standing{},
			then: branchmark.Mark{Generation: 2, Progress: progress{"p": 5}}, debt: &wire.Debt{Generation: 2},
		},
		"a disk from before an accepted loss, that lacks a batch": {
			mark: branchmark.Mark{Generation: 2, Progress: progress{"q": 1}}, reply: &wire.Standing{Generation: 1}, reason: client.Behind,
			then: branchmark.Mark{Generation: 2, Progress: progress{"p": 5, "q": 1}}, debt: &wire.Debt{Generation: 2, Progress: progress{"q": 1}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, p := single(t)
			r.ledger.Raise(first, c.mark)
			_, answer := p.read(t, r.member())
			if _, err := answer(with(14, c.reply)); reason(err) != c.reason {
				t.Errorf("got %v, want %q", err, c.reason)
			}
			r.wantMark(c.then.Generation, c.then.Progress)
			if c.debt != nil {
				p.advance(14)
				p.awaitDebt(t, c.debt)
			}
		})
	}
}

func TestHellosAndPollsAreHeldAgainstTheMark(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.ledger.Raise(first, branchmark.Mark{Progress: branchmark.Progress{"p": 6}})
	p := r.dial(first, &puppet{hello: r.config.Hello, seq: 5, edit: func(request *wire.Request, reply *wire.Reply) {
		if request.GetHello() == nil {
			reply.Snapshot, reply.Refusal = nil, &wire.Refusal{}
		}
	}})
	eventually(t, "it has connected", func() bool { return r.judgement().state != client.StateDown })
	r.wantState(client.StateBehind)
	p.editReplies(nil)
	must(0, r.poll())
	r.wantState(client.StateBehind)
	p.advance(6)
	must(0, r.poll())
	r.wantState(client.StateUp)
}

func TestRequestsNameTheSeqWhoseProgressIsKnown(t *testing.T) {
	r, p := single(t)
	early := r.member()
	// A window that has ended names an old snapshot, and the progress of a new one.
	_, answer := p.read(t, early)
	p.advance(8)
	reply := at(8)
	reply.Parts[0].Ahead = 6
	if seq := must(answer(reply)).Snapshot.Seq; seq != 2 {
		t.Errorf("the window ends at seq %d", seq)
	}
	p.read(t, early)
	// A later round's snapshot may be older than any seq that is known.
	p.round(t, early, false)
	must(0, r.poll())
	var reads []uint64
	requests := p.requests()
	for _, request := range requests {
		if request.GetReads() != nil {
			reads = append(reads, request.KnownSeq)
		}
	}
	if polled := requests[len(requests)-1].KnownSeq; !slices.Equal(reads, []uint64{5, 8, 0}) || polled != 8 {
		t.Errorf("the reads knew seq %v, and the poll %d", reads, polled)
	}
}

func TestAnOldSnapshotIsJudgedByItselfAndChangesNothing(t *testing.T) {
	r, p := single(t)
	r.ledger.Raise(first, branchmark.Mark{Progress: branchmark.Progress{"p": 7}})
	_, slow := p.read(t, r.member())
	p.advance(9)
	must(0, r.poll())
	if _, err := slow(at(6)); reason(err) != client.Behind {
		t.Errorf("a snapshot from before the replay gave %v", err)
	}
	if b := r.Branches().Branches[0]; b.State != client.StateUp || b.Seq != 9 {
		t.Errorf("the branch is %s at seq %d", b.State, b.Seq)
	}
}

func TestALaterRoundDoesNotSayHowABranchStandsNow(t *testing.T) {
	r, p := single(t)
	m := r.member()
	_, answer := p.read(t, m)
	must(answer(with(5, &wire.Standing{Troubles: uint32(wire.Trouble_TROUBLE_DISK)})))
	p.editReplies(func(_ *wire.Request, reply *wire.Reply) { reply.Standing.Troubles = uint32(wire.Trouble_TROUBLE_DISK) })
	_, answer = p.round(t, m, false)
	must(answer(at(5)))
	if warnings := r.Branches().Branches[0].Warnings; len(warnings) != 1 {
		t.Errorf("the warnings are %v", warnings)
	}
}

func TestADebtIsToldUntilItIsConfirmed(t *testing.T) {
	r, p := single(t)
	debts := func() int {
		return len(slices.DeleteFunc(p.requests(), func(r *wire.Request) bool { return r.GetOwe() == nil }))
	}
	p.editReplies(func(request *wire.Request, reply *wire.Reply) {
		if request.GetOwe() != nil {
			reply.Refusal = &wire.Refusal{Detail: "the disk is full"}
		}
	})
	r.ledger.Raise(first, branchmark.Mark{Progress: branchmark.Progress{"p": 6}})
	_ = r.poll() // this finds the debt, unless the session's own poll has
	for range 2 {
		if err := r.poll(); err == nil {
			t.Fatal("a debt that was refused is not told again")
		}
	}
	p.editReplies(nil)
	eventually(t, "the debt is no longer told", func() bool {
		before := debts()
		return r.poll() == nil && debts() == before
	})
	r.ledger.Raise(first, branchmark.Mark{Progress: branchmark.Progress{"p": 7}})
	must(0, r.poll())
	p.awaitDebt(t, &wire.Debt{Progress: branchmark.Progress{"p": 7}})
}

func TestABranchWithAnotherSecretDoesNotRaiseTheMark(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	other := proto.CloneOf(r.config.Hello)
	other.SecretCheck++
	r.connect(first, 5, other)
	r.wantMark(0, nil)
}

func TestABranchWithOtherSettingsRaisesTheMarkAndIsToldItsDebt(t *testing.T) {
	t.Parallel()
	for _, change := range []func(*wire.Hello){
		func(h *wire.Hello) { h.HourSeconds++ }, func(h *wire.Hello) { h.RetentionSeconds++ }, func(h *wire.Hello) { h.Counters = []string{"other"} },
	} {
		r := newRig(t, 1)
		other := proto.CloneOf(r.config.Hello)
		change(other)
		r.ledger.Raise(first, branchmark.Mark{Progress: branchmark.Progress{"q": 2}})
		p := r.connect(first, 5, other)
		r.wantMark(0, branchmark.Progress{"p": 5, "q": 2})
		if t.Failed() {
			return
		}
		p.awaitDebt(t, &wire.Debt{Progress: branchmark.Progress{"q": 2}})
		r.wantState(client.StateDown)
	}
}

// Neither branch is behind, so only the settings can keep its coverage out.
func TestTheCoverageOfABranchWithOtherSettingsStaysOutOfTheMark(t *testing.T) {
	t.Parallel()
	for _, differs := range []bool{false, true} {
		r := newRig(t, 1)
		hello := proto.CloneOf(r.config.Hello)
		if differs {
			hello.RetentionSeconds++
		}
		r.dial(first, &puppet{hello: hello, seq: 5, edit: func(_ *wire.Request, reply *wire.Reply) { reply.Standing.Coverage = &wire.Coverage{Counters: 1} }})
		eventually(t, "the mark is raised", func() bool { return r.ledger.Mark(first).Progress["p"] == 5 })
		if got := r.ledger.Mark(first).Coverage; (got == nil) != differs {
			t.Errorf("the settings differ: %t, and the mark has the coverage %+v", differs, got)
		}
	}
}

func TestTheOlderOfTwinsIsProbedAtOnce(t *testing.T) {
	r, p := single(t)
	old := r.judgement().session
	// Without a probe its next poll would be an hour away.
	r.branch(first).mu.Lock()
	old.answered = time.Now().Add(time.Hour)
	r.branch(first).mu.Unlock()
	asked := len(p.requests())
	r.dial(first, &puppet{hello: r.config.Hello, seq: 5, edit: func(_ *wire.Request, reply *wire.Reply) { reply.Snapshot.Epoch = 8 }})
	eventually(t, "the older is polled", func() bool { return len(p.requests()) > asked })
}

func TestAcceptingALoss(t *testing.T) {
	r, p := single(t)
	if _, err := r.AcceptLoss(t.Context(), first); !errors.Is(err, ErrNotBehind) {
		t.Errorf("with no loss: %v", err)
	}
	// The branch has not been asked since this mark came.
	r.ledger.Raise(first, branchmark.Mark{Generation: 3, Forgiven: map[uint64]uint64{2: 3}, Progress: branchmark.Progress{"p": 9}})
	p.editReplies(func(request *wire.Request, reply *wire.Reply) {
		if request.GetAcceptLoss() != nil {
			reply.Refusal = &wire.Refusal{Detail: "the disk is full"}
		}
	})
	if _, err := r.AcceptLoss(t.Context(), first); err == nil || errors.Is(err, ErrNotBehind) {
		t.Errorf("when the branch refuses: %v", err)
	}
	var accepted branchmark.Mark
	p.editReplies(func(request *wire.Request, reply *wire.Reply) {
		if debt := request.GetAcceptLoss(); debt != nil {
			accepted = branchmark.Mark{Generation: debt.Generation, Forgiven: debt.Forgiven}.Accept(debt.Epochs)
		}
		reply.Standing.Generation, reply.Standing.Forgiven = accepted.Generation, accepted.Forgiven
	})
	member := &r.Members().All[0]
	member.Status()
	changes := r.Changes()
	if lost, err := r.AcceptLoss(t.Context(), first); err != nil || !maps.Equal(lost, map[string]uint64{"p": 9}) {
		t.Errorf("got %v, %v", lost, err)
	}
	r.wantMark(4, branchmark.Progress{"p": 5})
	// The very next question must know that the branch's earlier reports no longer hold.
	if r.Changes() == changes || !member.Changed() {
		t.Error("the new generation is not counted as a change")
	}
}

func TestForgivenEpochsAreToldOnceOnAConnection(t *testing.T) {
	r, p := single(t)
	p.editReplies(func(request *wire.Request, reply *wire.Reply) {
		reply.Standing.Generation = 1
		if request.KnownGeneration != 1 {
			reply.Standing.Forgiven = map[uint64]uint64{7: 1}
		}
	})
	for range 2 {
		must(0, r.poll())
	}
	_, answer := p.read(t, r.member())
	must(answer(with(5, &wire.Standing{Generation: 1})))
	// A standing that was taken to forgive nothing would be another lineage, and raise the generation.
	r.wantMark(1, branchmark.Progress{"p": 5})
	requests := p.requests()
	for _, request := range requests[len(requests)-2:] {
		if request.KnownGeneration != 1 {
			t.Errorf("the branch was asked %v", request)
		}
	}
}

// Another coordinator has accepted the loss, and the branch is away. The very next question must know, without a sweep.
func TestALossAcceptedElsewhereIsCountedAtOnce(t *testing.T) {
	r := newRig(t, 2)
	r.enforcing.Lock()
	defer r.enforcing.Unlock()
	r.ledger.Raise(first, branchmark.Mark{}.Observe(7, branchmark.Mark{Progress: branchmark.Progress{"p": 9}}))
	member, other := r.member(), &r.Members().All[1]
	member.Status()
	other.Status()
	changes := r.Changes()
	r.ledger.Raise(first, r.ledger.Mark(first).Accept([]uint64{7}))
	if r.Changes() == changes || !member.Changed() || other.Changed() {
		t.Error("the new generation is not counted as a change of just that branch")
	}
	if got := member.Status().Generation; got != 1 {
		t.Errorf("reports hold from generation %d, want 1", got)
	}
}
