package question

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/fleet"
	"github.com/fernway/treetop/internal/core/item"
)

// The roster may change while a question is under way.
func TestTrafficTakesALinksRateFromTheRosterThatItWasAskedUnder(t *testing.T) {
	found := answer.Lookup{ItemAnswer: &client.ItemAnswer{}, Named: func(func(string, answer.Snapshot) bool) {}, Entries: []answer.Entry{{Name: "removed", Kbps: 512}}}
	if shares := sharesOf(found); len(shares) != 1 || shares[0].Kbps != 512 {
		t.Errorf("got %+v", shares)
	}
}

func TestAShareOfLinksThatWereNotAllCountedIsMarked(t *testing.T) {
	svc := New(Config{Fleet: &fleet.Fleet{}, Counters: []string{FetchedCounter}})
	counting := &share{values: map[string]client.Count{FetchedCounter: 900}, part: &answerPart{sinceSeq: 1, seq: 2, counted: &item.Coverage{}}}
	idle := &share{part: &answerPart{}}
	counting.Kbps, idle.Kbps = 8, 8
	g := svc.group(item.Selection{Since: 1}, 1, []*share{counting, idle})
	table := display.Page{Width: 100}.Traffic(client.Question{}, &client.Traffic{Group: "region", Groups: []client.Group{g}, Total: g}, 10)
	if !strings.Contains(table, "≈ 45.0%") || g.LateStart != 1 {
		t.Errorf("got %s\n%+v", table, g)
	}
}
