//go:build e2e

package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/pki"
)

// loseAnEdit has b1 and b2 witness the addition of b2, and then empties the only coordinator's disk. Its file has only b1.
func loseAnEdit(r *rig) (b1 node) {
	r.writeRoster("b1")
	c, b1 := r.coordinator(0), r.branch("b1")
	b1.send("p", 1, "/a", 1)
	r.branch("b2").send("p", 1, "/b", 1000)
	c.await("b1", client.StateUp)
	must(c.api.SetRoster(r.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(r)
	c.awaitTop("", "exact /b=1000 /a=1")
	c.stop()
	r.wipe("coordinator0")
	return b1
}

func TestAnOutdatedCoordinatorSaysSoUntilTheLossIsAccepted(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	loseAnEdit(r).stop()
	r.branch("b1")
	c := r.coordinator(0)
	c.await("b1", client.StateUp)
	for _, path := range []string{"/v1/top", "/v1/item?key=/a", "/v1/history?key=/a", "/v1/roster"} {
		c.wantReply("GET", path, "", 503, "accept-roster")
	}
	c.awaitReady()
	c.wantReply("GET", "/readyz", "", 200, "outdated")
	c.wantReply("PUT", "/v1/roster", string(rosterOf("b1", "b3")), 503, "out of date")

	// A restart does not make it forget, since it has left the branch's stamp alone.
	c.stop()
	c = r.coordinator(0)
	c.await("b1", client.StateUp)
	if accepted := must(c.api.AcceptRoster(t.Context(), "a test"))(t); accepted.Version != 3 {
		t.Errorf("got %+v", accepted)
	}
	c.want("", "exact /a=1")

	// b2 still has a stamp from the lost time.
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2", "b3"), client.RosterEdit{}))(t)
	c.await("b2", client.StateUp)
	c.want("", "incomplete b3:unreachable")
}

func TestACoordinatorThatIsGivenTheLostRosterNeedsNoAcceptance(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"in its file", "over HTTP"} {
		t.Run(how, func(t *testing.T) {
			r := newRig(t, 1, "b1", "b2")
			loseAnEdit(r)
			if how == "in its file" {
				r.writeRoster("b1", "b2")
			}
			c := r.coordinator(0)
			c.await("b1", client.StateUp)
			if how == "over HTTP" {
				must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
			}
			c.await("b2", client.StateUp)
			if got := c.want("", "exact /b=1000 /a=1").RosterVersion; got != 2 {
				t.Errorf("the answer is of version %d", got)
			}
		})
	}
}

func TestABranchCannotStopAnswersWithAStampOfItsOwn(t *testing.T) {
	r := newRig(t, 1, "changed", "signed")
	c := r.coordinator(0)
	forge := map[string]func(stamp []byte) []byte{
		"changed": func(stamp []byte) []byte { return stamp },
		"signed":  func(stamp []byte) []byte { return must(pki.Load(r.authority.Path("signed")))(t).Seal(stamp[:88]) },
	}
	for name, forge := range forge {
		b, path := r.branch(name), r.path(name+"/stamp")
		var stamp []byte
		r.eventually(func() (err error) {
			stamp, err = os.ReadFile(path)
			return err
		})
		b.stop()
		c.await(name, client.StateDown)
		stamp[0] += 5 // the roster's version
		stamp[8]++    // its digest
		r.check(os.WriteFile(path, forge(stamp), 0o600))
		r.branch(name).send("p", 1, "/a", 1)
		r.eventually(func() error {
			if must(os.ReadFile(path))(t)[0] != 1 {
				return errors.New("the forged stamp has not been replaced")
			}
			return nil
		})
	}
	c.awaitTop("", "exact /a=2")
}
