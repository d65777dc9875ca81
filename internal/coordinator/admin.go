package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/fleet"
	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/roster"
)

// maxAdminBody bounds the JSON of an administrator's request.
const maxAdminBody = 4 << 10

var serialPattern = regexp.MustCompile(`^[0-9a-f]+$`)

func (n *Node) serveRoster(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	_, err := w.Write(n.ledger.Roster().CSV())
	return err
}

func (n *Node) changeRoster(w http.ResponseWriter, r *http.Request) error {
	text, err := io.ReadAll(io.LimitReader(r.Body, roster.MaxBytes+1))
	if err != nil {
		return httpapi.Problemf(http.StatusBadRequest, "the body was cut short: %v", err)
	}
	next, err := roster.Parse(text)
	if err != nil {
		return httpapi.Problemf(http.StatusBadRequest, "the roster is not valid: %v", err)
	}
	change, err := n.setRoster(r.Context(), next, n.http.Caller(r))
	if err != nil {
		return n.unsaved(err)
	}
	return httpapi.WriteJSON(w, change)
}

func (n *Node) setRoster(ctx context.Context, next *roster.Roster, source string) (client.RosterChange, error) {
	old := n.ledger.Roster()
	version, err := n.ledger.SetRoster(ctx, next)
	if err != nil {
		return client.RosterChange{}, err
	}
	n.fleet.Enforce()
	change := client.RosterChange{Version: version, Branches: len(next.Entries), Added: next.Without(old), Removed: old.Without(next)}
	n.log.Info("the roster is set", "by", source, "roster_version", version, "branches", change.Branches, "added", len(change.Added), "removed", change.Removed)
	return change, nil
}

// unsaved explains a change that the store did not confirm.
func (n *Node) unsaved(err error) error {
	n.log.Error("cannot store a change", "error", err)
	return httpapi.Laterf(http.StatusServiceUnavailable, "the change is refused because the fleet's store did not confirm it: mend etcd or this coordinator's disk, and send it again")
}

func (n *Node) acceptLoss(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Reason string `json:"reason"`
	}
	if err := readJSON(r, &request); err != nil {
		return err
	}
	name := r.PathValue("name")
	// The branch may act on the request even if its reply is lost, so the log must not wait for that.
	n.log.Warn("an administrator asks to accept a loss of data", "branch", name, "by", n.http.Caller(r), "reason", request.Reason)
	lost, err := n.fleet.AcceptLoss(r.Context(), name)
	switch {
	case errors.Is(err, fleet.ErrUnknownBranch):
		return httpapi.Problemf(http.StatusNotFound, "%v", err)
	case errors.Is(err, fleet.ErrNotBehind):
		return httpapi.Problemf(http.StatusConflict, "%v", err)
	case err != nil:
		return httpapi.Problemf(http.StatusBadGateway, "%v", err)
	}
	n.log.Warn("a loss of data is accepted", "branch", name, "by", n.http.Caller(r), "reason", request.Reason, "last_batches_lost", lost)
	return httpapi.WriteJSON(w, client.AcceptedLoss{Branch: name, LastBatches: lost})
}

func (n *Node) serveRevocations(w http.ResponseWriter, _ *http.Request) error {
	return httpapi.WriteJSON(w, map[string]any{"revocations": append([]client.Revocation{}, n.ledger.Revocations()...)})
}

func (n *Node) revoke(w http.ResponseWriter, r *http.Request) error {
	var revocation client.Revocation
	if err := readJSON(r, &revocation); err != nil {
		return err
	}
	// openssl prints serial numbers in capitals, with colons and leading zeros.
	revocation.Serial = strings.TrimLeft(strings.ToLower(strings.ReplaceAll(revocation.Serial, ":", "")), "0")
	if !serialPattern.MatchString(revocation.Serial) {
		return httpapi.Problemf(http.StatusBadRequest, "serial must be a certificate's serial number in hexadecimal, as 'treetop pki list' prints it")
	}
	revocation.At = n.config.Now().UTC()
	if err := n.ledger.Revoke(r.Context(), revocation); err != nil {
		return n.unsaved(err)
	}
	n.fleet.Enforce()
	n.log.Warn("a certificate is revoked", "serial", revocation.Serial, "by", n.http.Caller(r), "reason", revocation.Reason)
	return httpapi.WriteJSON(w, revocation)
}

// readJSON leaves value as it is if the body is empty.
func readJSON(r *http.Request, value any) error {
	decoder := json.NewDecoder(io.LimitReader(r.Body, maxAdminBody))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil && err != io.EOF {
		return httpapi.Problemf(http.StatusBadRequest, "the body must be JSON of up to %d bytes: %v", maxAdminBody, err)
	}
	return nil
}
