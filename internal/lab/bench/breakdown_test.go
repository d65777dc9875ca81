package bench

import (
	"maps"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestABreakdownDividesTypicalAndSlowestWaits(t *testing.T) {
	t.Parallel()
	quick := Record{Took: 0.7, Explain: &client.Explanation{Seconds: 0.7, Rounds: []client.Round{{
		Seconds: 0.7, WaitedFor: "far", Last: &client.CallTimes{RoundTripSeconds: 0.6, SendingSeconds: 0.1},
	}}}}
	slow := Record{Took: 9, Explain: &client.Explanation{Seconds: 8, Rounds: []client.Round{
		{
			StartSeconds: 0.25, Seconds: 4, HalfSeconds: 0.5, NinetySeconds: 0.75, WaitedFor: "full",
			Ninetieth: &client.CallTimes{RoundTripSeconds: 0.5, HeldSeconds: 0.25},
			Last:      &client.CallTimes{RoundTripSeconds: 0.5, ShareSeconds: 2, SendingSeconds: 1.5, Repaired: true},
		},
		{StartSeconds: 4.5, Seconds: 3, WaitedFor: "gone"},
	}}}
	questions := []Record{slow, {Took: 20, Error: "refused"}}
	for range 99 {
		questions = append(questions, quick)
	}
	b := breakDown(questions)
	for _, test := range []struct{ got, want Parts }{
		{b.Typical.Parts, Parts{partRoundTrip: 0.6, partSending: 0.1}},
		{b.Slowest.Parts, Parts{partQueue: 1, partPlanning: 0.5, partRoundTrip: 0.5, partShare: 2, partSending: 1, partRepair: 0.5, partUntimed: 3, partProof: 0.5}},
		{b.Slowest.ToNinety, Parts{partQueue: 1, partPlanning: 0.5, partHeld: 0.25, partRoundTrip: 0.5, partProof: 0.5}},
	} {
		for _, part := range waitParts {
			if !near(test.got[part], test.want[part]) {
				t.Errorf("%s has %v s, want %v", part, test.got[part], test.want[part])
			}
		}
	}
	if got := b.Slowest.Rounds[0]; got != (RoundTimes{1, 0.5, 0.75, 4}) {
		t.Errorf("the slowest's first round is %+v", got)
	}
	if !maps.Equal(b.Slowest.Causes, map[string]int{partShare: 1, partUntimed: 1}) || b.Typical.Causes[partRoundTrip] != b.Typical.Questions {
		t.Errorf("the causes are %v and %v", b.Typical.Causes, b.Slowest.Causes)
	}
}

func TestARoundThatLacksABranchIsNotAllPutDownToThat(t *testing.T) {
	t.Parallel()
	got := partsOfRound(client.Round{Seconds: 3.25, NinetySeconds: 3, Ninetieth: &client.CallTimes{RoundTripSeconds: 0.5, CoordinatorSeconds: 2.5}})
	if got[partUntimed] != 0.25 || got.cause() != partCoordinator {
		t.Errorf("the parts are %v", got)
	}
}
