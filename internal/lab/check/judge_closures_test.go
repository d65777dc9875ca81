package check

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestJudgeOfClosures(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	// unseen leaves no answer that has shown b0's batch of 11, and has the window start before that.
	unseen := func(s story, x *Exchange) {
		since(x, at(10))
		s.Exchanges = []*Exchange{s.Exchanges[0], x}
	}
	for _, test := range []struct {
		lie    string
		breaks Promise // "" if the promises allow it
		tell   func(story, *Exchange)
	}{
		{"none", "", func(story, *Exchange) {}},
		{"the branch is not named", MissingListed, func(_ story, x *Exchange) { x.Answer.Closed = nil }},
		{"another branch was closed", Closures, func(s story, _ *Exchange) { s.Edits[0].Closures.Branches[0] = "b1" }},
		{"the closure starts within the window", Closures, func(s story, _ *Exchange) { s.Edits[0].Closures.Since = at(17) }},
		{"an answer has shown batches of the window", Closures, func(_ story, x *Exchange) { since(x, at(10)) }},
		{"it has acknowledged a batch, and was then killed", "", func(s story, x *Exchange) { unseen(s, x) }},
		{"it has acknowledged a batch, and was left alone", Closures, func(s story, x *Exchange) { unseen(s, x); s.Faults = nil }},
		{"the branch has been reopened", Closures, func(s story, x *Exchange) {
			reopen := &client.ClosureChange{Branches: []string{"b0"}, Reopen: true}
			s.Edits, x.Answer.RosterVersion = append(s.Edits, &Edit{Closures: reopen, Sent: at(17.8), Received: at(17.9), Version: 3}), 3
		}},
	} {
		// b0 has been dead since 15, and its closure is backdated to 8. The last answer leaves it out.
		s, first := newStory(), Progress{1, 1}
		closure := &client.ClosureChange{Branches: []string{"b0"}, Closure: client.Closure{Since: at(8)}}
		s.Edits = []*Edit{{Closures: closure, Sent: at(17.6), Received: at(17.7), Version: 2}}
		x := answered(18, "a", first, first, "b", first, first)
		since(x, at(16))
		delete(x.Answer.Snapshots, "b0")
		x.Answer.RosterVersion, x.Answer.Closed, s.Exchanges[4] = 2, []client.ClosedBranch{{Branch: "b0"}}, x
		test.tell(s, x)
		if v := Judge(s.Record); test.breaks == "" && len(v.Violations) > 0 || test.breaks != "" && v.Broken()[test.breaks] == 0 {
			t.Errorf("%s: want %q broken, got\n%s", test.lie, test.breaks, report(v))
		}
	}
}
