// Package desk is a coordinator's side of package enrol: it invites branches, and answers their applications for certificates.
package desk

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/transport/enrol"
	"github.com/fernway/treetop/internal/transport/pki"
)

// An Auditor records events, as httpapi.Server does.
type Auditor interface {
	Audit(event string, details ...any)
	AuditStranger(from, request, why string)
}

// A Desk is a coordinator's side of enrolment. Every exported field is required.
type Desk struct {
	Identity *pki.Identity
	Ledger   *roster.Ledger
	// Ready reports whether the ledger has been loaded. Until then it lacks the revocations.
	Ready func() bool
	// AwaitWitnesses returns nil once the branches have had their chance to show that the ledger has lost a join.
	AwaitWitnesses func(context.Context) error
	Audit          Auditor
	// Lifetime is that of the certificates that it signs.
	Lifetime time.Duration
	Settings enrol.Settings
	// Retention, if set, gives that of the Settings.
	Retention func() time.Duration

	// granted has a *rate.Sometimes for each serial number and kind of application that has been granted.
	granted sync.Map
}

// repeatsWithin is how long after a grant the same application counts as a repeat.
const repeatsWithin = time.Minute

// Invite makes an invitation for a branch, in place of any that has not been used.
func (d *Desk) Invite(ctx context.Context, branch string, expires time.Time) (enrol.Invitation, error) {
	in := enrol.Invitation{Branch: branch, Secret: rand.Text(), Pin: d.Identity.Pin()}
	return in, d.Ledger.Invite(ctx, branch, enrol.HashSecret(in.Secret), expires)
}

// Answer is a link.ApplicationHandler. An application that repeats a recent one is answered, but is neither
// audited nor reported as granted, so the link's limits on strangers apply to it. Otherwise one branch could fill the disk, and take the processor.
func (d *Desk) Answer(ctx context.Context, from string, chain []*x509.Certificate, body []byte) (_ []byte, granted bool) {
	var asked enrol.Request
	_ = json.Unmarshal(body, &asked) // a malformed request is taken for a renewal, which rests on the chain alone
	event, name, serial := "renewal", chain[0].Subject.CommonName, pki.Serial(chain[0])
	if asked.Secret != "" {
		event, name, serial = "join", asked.Branch, pki.KeySerial(chain[0])
	}
	var answer enrol.Reply
	// The signature comes first. If the authority is rotated in between, the checks are then the stricter ones.
	grant, err := d.Identity.Certify(chain[0], name, serial, d.Lifetime)
	if err == nil {
		err = d.check(ctx, chain, asked, name, serial)
	}
	switch {
	case err == nil:
		if stamp, current := d.Ledger.Stamp(); current && asked.Secret != "" {
			grant.Stamp = d.Identity.Seal(stamp)
		}
		answer.Grant, answer.Settings = grant, d.Settings
		if d.Retention != nil {
			answer.Settings.Retention = d.Retention()
		}
		sometimes, _ := d.granted.LoadOrStore(event+serial, &rate.Sometimes{Interval: repeatsWithin})
		sometimes.(*rate.Sometimes).Do(func() {
			granted = true
			d.Audit.Audit(event, "who", name, "from", from, "serial", serial)
		})
	case errors.As(err, new(refusal)):
		answer.Refused = err.Error()
		d.Audit.AuditStranger(from, event+" of "+name, err.Error())
	default:
		answer.Later = err.Error()
	}
	encoded, _ := json.Marshal(answer) // it holds only strings, bytes and numbers
	return encoded, granted
}

// A refusal is an error that the branch cannot mend by trying again.
type refusal struct{ error }

var errNotReady = errors.New("the coordinator has not caught up with its store")

func (d *Desk) check(ctx context.Context, chain []*x509.Certificate, asked enrol.Request, name, serial string) error {
	switch {
	case !d.Ready():
		return errNotReady
	case d.Ledger.Revoked(serial):
		return refusal{errors.New("its certificate is revoked")}
	case asked.Fleet != "" && asked.Fleet != pki.FleetDigest(d.Identity.Secret()):
		return refusal{enrol.ErrOtherFleet}
	case asked.Secret != "":
		return d.redeem(ctx, name, asked.Secret, serial)
	}
	joined := d.Ledger.Invitation(name)
	if err := d.Identity.CheckRenewal(chain, joined.Serial); err != nil {
		return refusal{err}
	}
	if pki.IsOtherJoin(chain[0], joined.Serial) || pki.PredatesJoin(chain[0], joined.JoinedAt()) {
		return refusal{errors.New("another machine's join is on record for it")}
	}
	if _, listed := d.Ledger.Roster().Find(name); !listed {
		return fmt.Errorf("%s is not on the roster: add it with 'treetop roster'", name)
	}
	return nil
}

func (d *Desk) redeem(ctx context.Context, name, secret, serial string) error {
	if d.AwaitWitnesses(ctx) != nil {
		return errors.New("the coordinator has only just started")
	}
	// A newer store would open the invitation again, and lift the revocation of the identity that this one replaces.
	if d.Ledger.Outdated() != nil {
		return roster.ErrOutdated
	}
	err := d.Ledger.Redeem(ctx, name, enrol.HashSecret(secret), serial)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fleetstate.ErrNotInvited), errors.Is(err, fleetstate.ErrInvitationUsed), errors.Is(err, fleetstate.ErrInvitationExpired):
		return refusal{err}
	}
	// The store's own error is not for strangers.
	return errors.New("the coordinator cannot write to its store: mend etcd or its disk")
}
