package fleet

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/link"
)

func producers(prefix string, n int) branchmark.Progress {
	progress := branchmark.Progress{}
	for i := range n {
		progress[fmt.Sprintf("%s%016x", prefix, i)] = 1
	}
	return progress
}

func TestTheBorder(t *testing.T) {
	r, p := single(t)
	const snapshot, standing = client.ViolationSnapshot, client.ViolationStanding
	gap := func(g *wire.Gap) func(*wire.Reply) {
		return func(r *wire.Reply) { r.Standing.Coverage = &wire.Coverage{Counters: 2, Gaps: []*wire.Gap{g}} }
	}
	// The cases that pass come last, since they change what the next is held against.
	for _, c := range []struct {
		name string
		edit func(*wire.Reply)
		want client.Violation
	}{
		{"not protobuf", func(r *wire.Reply) { r.ProtoReflect().SetUnknown([]byte{0xff}) }, client.ViolationEncoding},
		{"too many fields", func(r *wire.Reply) { r.ProtoReflect().SetUnknown([]byte(strings.Repeat("\x78\x00", wire.MaxFields))) }, client.ViolationSize},
		{"no snapshot", func(r *wire.Reply) { r.Snapshot = nil }, snapshot},
		{"a seq that fell", func(r *wire.Reply) { r.Snapshot.Seq-- }, snapshot},
		{"a seq past the last", func(r *wire.Reply) { r.Snapshot.Seq = math.MaxInt64 + 1 }, snapshot},
		{"a seq that wraps around", func(r *wire.Reply) { r.Snapshot.Seq, r.Parts[0].Ahead = 10, math.MaxUint64 }, snapshot},
		{"no part", func(r *wire.Reply) { r.Parts = nil }, client.ViolationBody},
		{"a part too many", func(r *wire.Reply) { r.Parts = append(r.Parts, &wire.Part{}) }, client.ViolationBody},
		{"a window that runs backwards", func(r *wire.Reply) { r.Parts[0].SinceSeq = 6 }, snapshot},
		{"a first round from an older snapshot", func(r *wire.Reply) { r.Parts[0].Snapshot = &wire.Snapshot{Seq: 4} }, snapshot},
		{"the year 10000", func(r *wire.Reply) { r.Snapshot.TakenAtMillis = latestMillis + 1 }, snapshot},
		{"the year 0", func(r *wire.Reply) { r.Snapshot.TakenAtMillis = earliestMillis - 1 }, snapshot},
		{"the last generation", func(r *wire.Reply) { r.Standing.Generation = math.MaxUint64 }, standing},
		{"a forgiveness from a later generation", func(r *wire.Reply) { r.Standing.Forgiven = map[uint64]uint64{7: 1} }, standing},
		{"too many forgiven epochs", func(r *wire.Reply) {
			r.Standing.Generation, r.Standing.Forgiven = 1, map[uint64]uint64{}
			for epoch := range uint64(branchmark.MaxForgiven + 1) {
				r.Standing.Forgiven[epoch] = 1
			}
		}, standing},
		{"batch 0", func(r *wire.Reply) { r.Standing.Progress["q"] = 0 }, standing},
		{"a batch past the last", func(r *wire.Reply) { r.Standing.Progress["q"] = math.MaxInt64 + 1 }, standing},
		{"a long producer", func(r *wire.Reply) { r.Standing.Progress[strings.Repeat("q", 257)] = 1 }, standing},
		{"a producer that clears the screen", func(r *wire.Reply) { r.Standing.Progress["\x1b[2J"] = 1 }, standing},
		{"4,000 producers", func(r *wire.Reply) { r.Standing.Progress = producers("~", 4000) }, standing},
		{"nine counters", func(r *wire.Reply) { r.Standing.Coverage = &wire.Coverage{Counters: 9} }, standing},
		{"a gap in no counter", gap(&wire.Gap{Counters: 0b100}), standing},
		{"a gap after the snapshot", gap(&wire.Gap{FirstLeftOut: 6}), standing},
		{"a gap that ended in the year 10000", gap(&wire.Gap{Since: latestMillis/1000 + 1}), standing},

		{"a clock in 1970", func(r *wire.Reply) { r.Snapshot.TakenAtMillis = 0 }, ""},
		{"a clock in 9999", func(r *wire.Reply) { r.Snapshot.TakenAtMillis = latestMillis }, ""},
		{"a generation that this coordinator has not seen", func(r *wire.Reply) { r.Standing.Generation = 1000 }, ""},
		{"2,000 producers", func(r *wire.Reply) {
			r.Snapshot.Seq, r.Standing.Generation, r.Standing.Progress = 6, 1000, producers("~", 2000)
		}, ""},
		{"2,000 more", func(r *wire.Reply) { r.Snapshot.Seq, r.Standing.Progress = 7, producers("x", 2000) }, standing},
	} {
		reply, before := at(5), r.ledger.Mark(first)
		c.edit(reply)
		_, answer := p.read(t, r.member())
		_, err := answer(reply)
		if absence, _ := errors.AsType[*Absence](err); (err == nil) != (c.want == "") || err != nil && absence.Violation != c.want {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		} else if err != nil {
			r.wantMark(before.Generation, before.Progress)
		}
	}
	if warnings := r.Branches().Branches[0].Warnings; len(warnings) == 0 || warnings[0].Code != warnViolation {
		t.Errorf("the warnings are %v", warnings)
	}
}

func TestALaterRoundBesideAFirstHasItsOwnSnapshotAndIsNotFresh(t *testing.T) {
	r, p := single(t)
	for year, valid := range map[int64]bool{0: true, latestMillis + 1: false} {
		replies := make(chan Reply, 1)
		r.member().Call(&wire.Reads{Take: true, Reads: []*wire.Read{{Again: true}, {}}}, link.Request{}, func(r Reply) { replies <- r })
		reply, pages := at(5), <-p.reads
		reply.Parts = []*wire.Part{{Snapshot: &wire.Snapshot{Seq: 3, TakenAtMillis: year}, Ahead: 1}, {}}
		pages <- reply
		close(pages)
		parts, absence := (<-replies).Parts(new(Room))
		if !valid && (absence == nil || absence.Violation != client.ViolationSnapshot) {
			t.Errorf("a part in the year 10000 gave %v", absence)
		} else if valid && (absence != nil || parts[0].Snapshot.Seq != 2 || !parts[0].Asked.IsZero() || parts[1].Snapshot.Seq != 5 || parts[1].Asked.IsZero()) {
			t.Errorf("got %+v, %v", parts, absence)
		}
	}
}

func TestAHelloWithoutAnEpochIsAViolation(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.dial(first, &puppet{hello: r.config.Hello, seq: 1, edit: func(_ *wire.Request, reply *wire.Reply) { reply.Snapshot.Epoch = 0 }})
	eventually(t, "its hello is read", func() bool { return r.member().Status().Absence.Detail != detailNotConnected })
	if state, m := r.judgement().state, r.member().Status().Absence; state != client.StateDown || m.Violation != client.ViolationHello {
		t.Errorf("the branch is %s, for %q", state, m.Violation)
	}
}

func TestANameThatKeepsConnectingArrivesOnce(t *testing.T) {
	r, p := single(t)
	for range 3 {
		p.stop()
		since := time.Now()
		p = r.dial(first, &puppet{hello: r.config.Hello, seq: 5})
		eventually(t, "it has connected again", func() bool { return r.branch(first).answeredSince(since) })
	}
	if n := r.arrivals.Load(); n != 1 {
		t.Errorf("it has put off the coordinator's readiness %d times", n)
	}
}
