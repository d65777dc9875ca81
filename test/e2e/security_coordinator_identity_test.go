//go:build e2e

package e2e

import (
	"context"
	"crypto/x509"
	"fmt"
	"math"
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

// docs/reference/security.md says what a stolen coordinator.pem is worth: reading a branch that dials the thief, and marking it
// as behind. It says that rotating loses no counts, and the guide that accept-loss undoes what the thief has marked.

// survivesACoordinatorsThief has b1 count /a=7 and, an hour later, dial a thief, who makes some requests. The administrator then takes
// the guide's steps, and nobody goes to the branch. Its counts must be back in exact answers.
func survivesACoordinatorsThief(r *rig, attack func(ask func(*wire.Request) *wire.Reply)) {
	afterACoordinatorsThief(r, func(_ node, ask func(*wire.Request) *wire.Reply) { attack(ask) })
}

// afterACoordinatorsThief also gives the attack the branch, and returns the real coordinator.
func afterACoordinatorsThief(r *rig, attack func(b node, ask func(*wire.Request) *wire.Reply)) node {
	r.check(os.WriteFile(r.path("stolen.pem"), must(os.ReadFile(r.authority.Path(pki.Coordinator)))(r), 0o600))
	r.clock.Store(time.Now().Add(-time.Hour).Unix())
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	b.send("p", 1, "/a", 7)
	r.clock.Add(3600)
	c.want("", "exact /a=7")
	b.stop()

	thief := must(link.Listen("127.0.0.1:0", link.ListenConfig{
		Identity: must(pki.Load(r.path("stolen.pem")))(r), Admit: func(string, *x509.Certificate) (int, error) { return 100_000, nil },
	}))(r)
	b = r.branch("b1", func(c *branch.Config) { c.Coordinators = []string{thief.Addr().String()} })
	ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
	defer cancel()
	conn := must(thief.Accept(ctx))(r)
	attack(b, func(request *wire.Request) *wire.Reply {
		// The branch is free to refuse, or to hang up.
		reply := &wire.Reply{}
		body, exchange, err := wire.NewCaller(0).Ask(request)
		r.check(err)
		body, _ = conn.Call(ctx, link.Request{Body: body}).Next(ctx)
		_ = exchange.Read(body, reply)
		return reply
	})
	b.stop()
	r.check(thief.Close())

	must(pki.Rotate(r.path("pki"), true))(r)
	r.branch("b1")
	var got string
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		_, accepted := c.api.AcceptLoss(r.Context(), "b1", "a thief had coordinator.pem")
		answer := c.top("")
		if summary(answer) == "exact /a=7" {
			return c
		}
		got = fmt.Sprintf("%q, missing %+v; accept-loss says: %v", summary(answer), answer.Missing, accepted)
	}
	r.Errorf("after the rotation, want \"exact /a=7\", got %s", got)
	return c
}

// The thief says that it is next year, and then that it is two days later still.
func TestAThiefOfTheCoordinatorsIdentityCannotEraseABranchsCounts(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.retention = 840 * time.Hour
	survivesACoordinatorsThief(r, func(ask func(*wire.Request) *wire.Reply) {
		tellThiefsTime(ask, time.Now().AddDate(1, 0, 0))
		tellThiefsTime(ask, time.Now().AddDate(1, 0, 2))
	})
}

// The thief says that more losses have been accepted than any real coordinator will believe.
func TestAThiefOfTheCoordinatorsIdentityCannotShutABranchOutForGood(t *testing.T) {
	survivesACoordinatorsThief(newRig(t, 1, "b1"), func(ask func(*wire.Request) *wire.Reply) {
		ask(&wire.Request{SentAtMillis: time.Now().UnixMilli(), Body: &wire.Request_Owe{Owe: &wire.Debt{Generation: math.MaxInt64}}})
	})
}

// The thief says that it is a year which no real coordinator will believe, and so none gets as far as correcting it.
func TestAThiefOfTheCoordinatorsIdentityCannotSendABranchPastTheLastYear(t *testing.T) {
	survivesACoordinatorsThief(newRig(t, 1, "b1"), func(ask func(*wire.Request) *wire.Reply) {
		tellThiefsTime(ask, time.Now().AddDate(10_000, 0, 0))
	})
}

func tellThiefsTime(ask func(*wire.Request) *wire.Reply, then time.Time) {
	uptime := ask(&wire.Request{SentAtMillis: then.UnixMilli()}).GetStanding().GetClocks().GetUptimeMillis()
	ask(&wire.Request{SentAtMillis: then.UnixMilli(), Correction: &wire.Clocks{UptimeMillis: uptime, TimeMillis: then.UnixMilli()}})
}

func TestAThiefOfTheCoordinatorsIdentityCannotSpoilWindows(t *testing.T) {
	if knownbug.Open(t, 1370, "during the theft is incomplete b1:behind") {
		return
	}
	r := newRig(t, 1, "b1")
	c := afterACoordinatorsThief(r, func(b node, ask func(*wire.Request) *wire.Reply) {
		tellThiefsTime(ask, time.Now().AddDate(1, 0, 0))
		tellThiefsTime(ask, time.Now().AddDate(1, 0, 2))
		b.send("p", 2, "/a", 0)
		r.clock.Add(3 * 3600)
	})
	since := r.now().Add(-time.Hour).Truncate(time.Hour).UTC().Format(time.RFC3339)
	// A doubt that only awaits the real coordinator's time ends within a second or two.
	var got string
	for deadline := time.Now().Add(10 * time.Second); got != "exact" && time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		got = summary(c.top("since=" + since))
	}
	if got != "exact" {
		t.Errorf("a window that begins during the theft is %s", got)
	}
}
