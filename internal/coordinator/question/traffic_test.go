package question

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
)

// The roster may change while a question is under way.
func TestTrafficTakesALinksRateFromTheRosterThatItWasAskedUnder(t *testing.T) {
	found := answer.Lookup{ItemAnswer: &client.ItemAnswer{}, Named: func(func(string, answer.Snapshot) bool) {}, Entries: []answer.Entry{{Name: "removed", Kbps: 512}}}
	if shares := sharesOf(found); len(shares) != 1 || shares[0].Kbps != 512 {
		t.Errorf("got %+v", shares)
	}
}
