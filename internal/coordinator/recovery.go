package coordinator

import (
	"errors"
	"net/http"
	"time"

	"github.com/fernway/treetop/internal/coordinator/question"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// checkEvery is how often a recovery looks whether its wait is over.
const checkEvery = 50 * time.Millisecond

func (n *Node) acceptRoster(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Reason string `json:"reason"`
	}
	if err := readJSON(r, &request); err != nil {
		return err
	}
	if err := n.questions.AwaitReady(r.Context(), question.StartPatience); err != nil {
		return err
	}
	dryRun := r.Method != http.MethodPost
	// Otherwise a slower branch could show a later change, and the command would be needed again.
	for n.fleet.AwaitsWitnesses() && r.Context().Err() == nil {
		time.Sleep(checkEvery)
	}
	report, err := n.ledger.Recover(r.Context(), n.config.Identity.StolenAuthorities(), dryRun)
	if err != nil {
		return n.unsaved(err)
	}
	if !dryRun {
		n.log.Warn("an administrator has accepted the fleet's state as it is", "by", n.http.Caller(r), "reason", request.Reason,
			"roster_version", report.Version, "written_off", report.WrittenOff, "ended_invitations", report.EndedInvitations)
		if err := n.fleet.SaveLostZones(); err != nil {
			n.log.Error("cannot save the zones that the store has lost: set the fleet's zone before this coordinator restarts", "error", err)
		}
		if report.Branches == 0 {
			if err := n.ReloadEditedRoster(r.Context()); err != nil {
				n.log.Error("no roster is left: give one with 'treetop roster'", "error", err)
			}
		}
		// Whoever makes the lost changes again may edit the roster file at once.
		n.matchRosterFile(r.Context(), n.ledger.Roster())
		n.publish(r.Context())
	}
	return httpapi.WriteJSON(w, report)
}

// unsaved explains why the ledger has not confirmed a change. A write that timed out may still have happened.
func (n *Node) unsaved(err error) error {
	switch {
	case errors.Is(err, roster.ErrOutdated):
		return question.Outdated(err)
	case errors.Is(err, roster.ErrNothingToAccept):
		return httpapi.Problemf(http.StatusConflict, "%v", err)
	}
	n.log.Error("cannot store a change", "error", err)
	return httpapi.Laterf(http.StatusServiceUnavailable,
		"the fleet's store refused the change or did not confirm it in time, so it may or may not be stored: mend etcd or this coordinator's disk, and send it again")
}

func (n *Node) serveBackup(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "application/octet-stream")
	_, err := w.Write(n.ledger.Backup(n.fleetID()))
	return err
}
