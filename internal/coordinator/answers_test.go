package coordinator

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
)

func TestAnUnverifiedAnswerHasNoCertainRowOfEitherKind(t *testing.T) {
	shared := []client.Item{{Key: "/a", Certain: true, CertainAmongAnswered: true}}
	a := &client.Answer{Status: client.Exact, Items: shared}
	markUnverified(a, &client.Unverified{})
	if it := a.Items[0]; it.Certain || it.CertainAmongAnswered || !shared[0].CertainAmongAnswered {
		t.Errorf("got %+v, and the shared row is %+v", it, shared[0])
	}
}

// The roster may change while a question is under way.
func TestTrafficTakesALinksRateFromTheRosterThatItWasAskedUnder(t *testing.T) {
	found := answer.Lookup{ItemAnswer: &client.ItemAnswer{}, Named: func(func(string, answer.Snapshot) bool) {}, Entries: []answer.Entry{{Name: "removed", Kbps: 512}}}
	if shares := sharesOf(found); len(shares) != 1 || shares[0].Kbps != 512 {
		t.Errorf("got %+v", shares)
	}
}
