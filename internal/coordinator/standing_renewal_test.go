package coordinator

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
)

func TestAReaderWaitsForTheAskingThatReplacesAWithdrawnAnswer(t *testing.T) {
	before, after := standingRules{}, standingRules{accepted: 1}
	answer, failure := new(client.Traffic), errors.New("no room")
	withdrawn, renewed := standingState{traffic: answer, rules: before, tried: before}, standingState{traffic: answer, rules: after, tried: after}
	const longestQuestion = 70 * time.Second
	for name, c := range map[string]struct {
		kept, next standingState
		waits      time.Duration
	}{
		"the asking takes all its time":  {withdrawn, renewed, longestQuestion},
		"an earlier asking had failed":   {standingState{traffic: answer, failure: failure}, renewed, longestQuestion},
		"the asking fails":               {withdrawn, standingState{traffic: answer, rules: before, tried: after, failure: failure}, longestQuestion},
		"the question is no longer kept": {withdrawn, withdrawn, renewalPatience},
		"the answer stands":              {renewed, renewed, 0},
		"there has been no answer":       {standingState{}, renewed, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, began := new(standingQuestion), time.Now()
				s.state.Store(&c.kept)
				defer time.AfterFunc(longestQuestion, func() { s.state.Store(&c.next) }).Stop()
				s.awaitRenewal(t.Context(), func() standingRules { return after })
				if waited := time.Since(began); waited.Truncate(time.Second) != c.waits {
					t.Errorf("the reader waited %v, want %v", waited, c.waits)
				}
			})
		})
	}
}

func TestAnAskingEndsOnceItsAnswerCouldNotBeGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var accepted atomic.Uint64
		asking, stop := standingRules{}.whileTheyHold(t.Context(), func() standingRules { return standingRules{accepted: accepted.Load()} })
		defer stop()
		time.Sleep(time.Minute)
		if asking.Err() != nil {
			t.Fatal("it ended while the rules stood")
		}
		accepted.Add(1)
		time.Sleep(2 * rulesEvery)
		if asking.Err() == nil {
			t.Error("it goes on after a loss was accepted")
		}
	})
}
