//go:build e2e

package e2e

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
)

// standingOnce starts a fleet whose standing question has had its turn, and returns once that answer is kept.
func standingOnce(t *testing.T) node {
	r := newRig(t, 1, "b1", "b2")
	r.branch("b1").send("", 0, "/forged", 9)
	r.branch("b2").send("", 0, "/a", 1)
	c := r.coordinator(0, r.standing("hot k=2&wait=1m"), func(c *coordinator.Config) { c.StandingEvery = time.Hour })
	c.awaitStanding("exact /forged=9 /a=1")
	return c
}

func (n node) awaitStanding(want string) {
	n.Helper()
	n.eventually(func() error {
		answer, err := n.api.StandingAnswer(n.Context(), "hot")
		if err == nil && summary(answer) != want {
			return errors.New(summary(answer))
		}
		return err
	})
}

func TestAStandingAnswerEndsWithARevocation(t *testing.T) {
	c := standingOnce(t)
	must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: c.await("b1", client.StateUp).Serial, Reason: "stolen"}))(t)
	// A new answer may have come already. It lists b1 as missing, and bounds it by its last reports.
	for path, exact := range map[string]string{"/v1/standing/hot": `"status":"exact"`, "/metrics/standing": `treetop_standing_exact{question="hot"} 1`} {
		if _, text := c.do("GET", path, ""); strings.Contains(text, exact) {
			t.Errorf("%s still has the exact answer from before the revocation", path)
		}
	}
	c.awaitStanding("incomplete b1:unreachable")
}

func TestAStandingQuestionIsAskedAgainAfterARosterChange(t *testing.T) {
	c := standingOnce(t)
	must(c.api.SetRoster(t.Context(), rosterOf("b2"), client.RosterEdit{Remove: true}))(t)
	c.awaitStanding("exact /a=1")
}

// After a rotation too, the branches are away just when the question is asked out of turn.
func TestAStandingQuestionThatWasAskedTooSoonAfterAChangeIsAskedAgain(t *testing.T) {
	r := newRig(t, 1, "b1", "b2", "b3")
	r.writeRoster("b1", "b2")
	r.branch("b1").send("", 0, "/a", 1)
	r.branch("b2")
	c := r.coordinator(0, r.standing("hot k=1"), func(c *coordinator.Config) { c.StandingEvery = time.Hour })
	c.awaitTop("", "exact /a=1")
	// The first asking may have come before the branches.
	must(c.api.SetRoster(t.Context(), rosterOf("b1"), client.RosterEdit{Remove: true}))(t)
	c.awaitStanding("exact /a=1")

	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b3"), client.RosterEdit{}))(t)
	c.awaitStanding("incomplete b3:unreachable")
	r.branch("b3")
	c.awaitStanding("exact /a=1")
}
