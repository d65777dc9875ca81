package coordinator

import (
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/question"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

// An invitation lasts a day unless its request says otherwise.
const defaultInvitationLife, maxInvitationLife = 24 * time.Hour, 90 * 24 * time.Hour

func (n *Node) invite(w http.ResponseWriter, r *http.Request) error {
	request := struct {
		Branch    string `json:"branch"`
		ExpiresIn string `json:"expires_in"`
	}{ExpiresIn: defaultInvitationLife.String()}
	if err := readJSON(r, &request); err != nil {
		return err
	}
	if err := pki.CheckName(request.Branch); err != nil {
		return httpapi.Problemf(http.StatusBadRequest, "%v", err)
	}
	life, err := time.ParseDuration(request.ExpiresIn)
	if err != nil || life <= 0 || life > maxInvitationLife {
		return httpapi.Problemf(http.StatusBadRequest, "an invitation must expire in a duration such as 24h, of at most %.0fh", maxInvitationLife.Hours())
	}
	if err := n.config.Identity.CanIssue(); err != nil {
		return httpapi.Problemf(http.StatusConflict, "%v", err)
	}
	// A newer fleet.db would bring back the invitation that this one replaces.
	if n.fleet.AwaitsWitnesses() {
		if err := n.questions.AwaitReady(r.Context(), question.StartPatience); err != nil {
			return err
		}
	}
	before := n.questions.Rules()
	invitation, err := n.desk.Invite(r.Context(), request.Branch, time.Now().Add(life).UTC())
	if err != nil {
		return n.unsaved(err)
	}
	made := n.describeInvitation(request.Branch)
	made.Unwitnessed = n.questions.Rules() != before && n.publish(r.Context())
	made.Text = invitation.String()
	_, made.Port, _ = net.SplitHostPort(n.BranchAddr())
	return httpapi.WriteJSON(w, made)
}

func (n *Node) serveInvitations(w http.ResponseWriter, _ *http.Request) error {
	list := client.Invitations{Invitations: []client.Invitation{}}
	for _, branch := range slices.Sorted(maps.Keys(n.ledger.Invitations())) {
		list.Invitations = append(list.Invitations, n.describeInvitation(branch))
	}
	return httpapi.WriteJSON(w, list)
}

func (n *Node) hasOpenInvitations() bool {
	for _, in := range n.ledger.Invitations() {
		if in.OpenAt(time.Now()) {
			return true
		}
	}
	return false
}

// awaitWitnessesOfJoins holds a join after a start, if the store may be from before one of its invitations was used, or may have to give way to a newer one.
func (n *Node) awaitWitnessesOfJoins(ctx context.Context) error {
	if !n.foundOpen.Load() && !n.fleet.AwaitsWitnesses() {
		return nil
	}
	return n.questions.AwaitReady(ctx, joinPatience)
}

func (n *Node) describeInvitation(branch string) client.Invitation {
	stored := n.ledger.Invitation(branch)
	described := client.Invitation{Branch: branch, State: "open", Expires: stored.Expires, Serial: stored.Serial}
	_, described.OnRoster = n.ledger.Roster().Find(branch)
	if stored.Used {
		described.State = "used"
	} else if time.Now().After(stored.Expires) {
		described.State = "expired"
	}
	return described
}
