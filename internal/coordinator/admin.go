package coordinator

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleet"
	"github.com/fernway/treetop/internal/coordinator/question"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

// maxAdminBody bounds the JSON of an administrator's request.
const maxAdminBody = 4 << 10

func (n *Node) serveRoster(w http.ResponseWriter, _ *http.Request) error {
	current := n.ledger.Roster()
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("ETag", fmt.Sprintf(`"%d"`, current.Version))
	_, err := w.Write(current.CSV())
	return err
}

func (n *Node) changeRoster(w http.ResponseWriter, r *http.Request) error {
	ticket := n.tickets.Add(1)
	edit, err := parseRosterEdit(r)
	if err != nil {
		return err
	}
	if !n.caughtUp.Load() {
		return question.ErrNotCaughtUp
	}
	text, err := io.ReadAll(io.LimitReader(r.Body, roster.MaxBytes+1))
	if err != nil {
		return httpapi.Problemf(http.StatusBadRequest, "the body was cut short: %v", err)
	}
	next, err := roster.Parse(text)
	if err != nil {
		return httpapi.Problemf(http.StatusBadRequest, "the roster is not valid: %v", err)
	}
	// The branches may yet show a later roster, and putting that back would undo this edit.
	if err := n.questions.AwaitReady(r.Context(), question.StartPatience); err != nil {
		return err
	}
	n.putting.RLock()
	change, err := n.ledger.SetRoster(r.Context(), next, edit)
	for last := n.lastPut.Load(); err == nil && last < ticket && !n.lastPut.CompareAndSwap(last, ticket); {
		last = n.lastPut.Load()
	}
	n.putting.RUnlock()
	switch {
	case errors.Is(err, roster.ErrStale):
		return httpapi.Problemf(http.StatusPreconditionFailed, "%v; nothing was stored: take a new copy with 'treetop roster', and make the edit again", err)
	case errors.Is(err, roster.ErrRemoves):
		return httpapi.Problemf(http.StatusConflict, "%v; nothing was stored: to remove them, add --remove (over HTTP, remove=true)", err)
	case errors.Is(err, roster.ErrTooLarge):
		return httpapi.Problemf(http.StatusRequestEntityTooLarge, "%v; nothing was stored: drop or shorten the labels that differ at every branch", err)
	case errors.Is(err, roster.ErrOverwrites):
		return httpapi.Problemf(http.StatusPreconditionRequired,
			"%v; nothing was stored: edit the copy that 'treetop roster' prints, or add --overwrite (over HTTP, If-Match or overwrite=true)", err)
	case err != nil:
		return n.unsaved(err)
	}
	n.recordRoster(change, n.http.Caller(r), r.RemoteAddr)
	change.Unwitnessed = n.publish(r.Context())
	return httpapi.WriteJSON(w, change)
}

func parseRosterEdit(r *http.Request) (client.RosterEdit, error) {
	query := httpapi.ParseQuery(r)
	// client.RosterEdit says why these are off unless asked for, and when to ask.
	edit := client.RosterEdit{Remove: query.Bool("remove"), Overwrite: query.Bool("overwrite")}
	if tag := r.Header.Get("If-Match"); tag != "" && tag != "*" {
		var err error
		edit.IfVersion, err = strconv.ParseInt(strings.Trim(tag, `"`), 10, 64)
		if err != nil || edit.IfVersion < 1 {
			query.Failf(`If-Match must be the ETag of GET /v1/roster, such as "7"`)
		}
	}
	return edit, query.Err()
}

func (n *Node) recordRoster(change client.RosterChange, source, from string) {
	n.http.Audit("roster", "who", source, "from", from, "version", change.Version, "added", change.Added, "changed", change.Changed, "removed", change.Removed)
	n.log.Info("the roster is set", "by", source, "roster_version", change.Version, "branches", change.Branches,
		"added", len(change.Added), "changed", len(change.Changed), "removed", change.Removed)
}

func (n *Node) acceptLoss(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Reason   string `json:"reason"`
		OnlyGaps bool   `json:"only_gaps"`
	}
	if err := readJSON(r, &request); err != nil {
		return err
	}
	name := r.PathValue("name")
	// The branch may act on the request even if its reply is lost, so the log must not wait for that.
	n.log.Warn("an administrator asks to accept a loss of data", "branch", name, "by", n.http.Caller(r), "reason", request.Reason)
	accept := n.fleet.AcceptLoss
	if request.OnlyGaps {
		accept = n.fleet.AcceptGaps
	}
	// A large debt takes minutes. All of it goes to the process that is connected now, so no later loss is accepted.
	ctx := httpapi.UntilHangUp(r)
	lost, err := accept(ctx, name)
	switch {
	case errors.Is(err, fleet.ErrUnknownBranch):
		return httpapi.Problemf(http.StatusNotFound, "%v", err)
	case errors.Is(err, fleet.ErrNotBehind):
		return httpapi.Problemf(http.StatusConflict, "%v", err)
	case err != nil:
		return httpapi.Problemf(http.StatusBadGateway, "%v; the branch may have acted all the same: see 'treetop branches'", err)
	}
	n.log.Warn("a loss of data is accepted", "branch", name, "by", n.http.Caller(r), "reason", request.Reason, "last_batches_lost", anonymous.InWords(lost))
	// The branch itself records the acceptance, so a store that fails only learns of it later.
	stored := n.ledger.Save(ctx) == nil && n.ledger.Outdated() == nil
	if err := n.saveAccepted(); err != nil {
		n.log.Error("cannot save an accepted loss", "error", err)
		return httpapi.Problemf(http.StatusInternalServerError,
			"%s has accepted the loss, but this coordinator cannot save that: mend its disk, and if it restarts first, empty its folder views", name)
	}
	if !request.OnlyGaps {
		n.fleet.Publish(ctx)
	}
	if !stored {
		return httpapi.Laterf(http.StatusServiceUnavailable,
			"%s has accepted the loss, but the fleet's store does not have that yet, so other coordinators may still use its old reports: mend the store, and it is saved by itself", name)
	}
	after, _ := n.findBranch(func(b client.Branch) bool { return b.Name == name })
	return httpapi.WriteJSON(w, client.AcceptedLoss{Branch: name, LastBatches: lost, State: cmp.Or(after.State, client.StateDown)})
}

func (n *Node) findBranch(match func(client.Branch) bool) (client.Branch, bool) {
	all := n.fleet.Branches().Branches
	if i := slices.IndexFunc(all, match); i >= 0 {
		return all[i], true
	}
	return client.Branch{}, false
}

func (n *Node) serveRevocations(w http.ResponseWriter, _ *http.Request) error {
	return httpapi.WriteJSON(w, map[string]any{"revocations": append([]client.Revocation{}, n.ledger.Revocations()...)})
}

func (n *Node) revoke(w http.ResponseWriter, r *http.Request) (err error) {
	var request client.RevocationRequest
	if err := readJSON(r, &request); err != nil {
		return err
	}
	request.Serial, err = pki.ParseSerial(request.Serial)
	if err != nil {
		return httpapi.Problemf(http.StatusBadRequest, "%v", err)
	}
	// The certificate may have just joined at another coordinator.
	if err := n.ledger.Refresh(r.Context()); err != nil {
		return n.unsaved(err)
	}
	holder, err := n.holder(request)
	switch {
	case err != nil:
		return httpapi.Problemf(http.StatusBadRequest, "nothing was revoked: %v", err)
	case holder == pki.Coordinator:
		return httpapi.Problemf(http.StatusConflict,
			"nothing was revoked: %s is a coordinator's certificate, which only the authority can revoke: run 'treetop pki rotate --stolen'", request.Serial)
	case holder == "" && !request.Force && !n.ledger.Revoked(request.Serial):
		return httpapi.Problemf(http.StatusNotFound,
			"nothing was revoked: this coordinator knows of no branch with the certificate %s. Check the number, or give the authority's folder as --dir (over HTTP, the certificate)", request.Serial)
	}
	revocation, err := n.ledger.Revoke(r.Context(), client.Revocation{Serial: request.Serial, Branch: holder, Reason: request.Reason, At: n.config.Now().UTC()})
	if errors.Is(err, roster.ErrOutdated) && n.ledger.Revoked(request.Serial) {
		n.questions.Enforce()
		return question.Outdated(fmt.Errorf("the certificate is barred from now on, but that is not confirmed, so send it again once this is mended: %w", err))
	} else if errors.Is(err, roster.ErrOutdated) {
		return question.Outdated(fmt.Errorf("the revocation is not in force, so send it again once this is mended: %w", err))
	} else if err != nil {
		return n.unsaved(err)
	}
	n.log.Warn("a certificate is revoked", "serial", request.Serial, "branch", holder, "by", n.http.Caller(r), "reason", request.Reason)
	revocation.Unwitnessed = n.publish(r.Context())
	// It is in force at once. But the branches may yet show a later state, and putting that back would lift it.
	if revocation.Unwitnessed && n.fleet.AwaitsWitnesses() {
		if _, err := n.questions.Confirm(r.Context()); err != nil {
			return err
		}
		revocation.Unwitnessed = n.publish(r.Context())
	}
	revocation.Branch = cmp.Or(revocation.Branch, holder)
	return httpapi.WriteJSON(w, revocation)
}

// holder returns the name in the certificate that a request is about, or "" if that is not known.
func (n *Node) holder(request client.RevocationRequest) (string, error) {
	switch {
	case request.Certificate != nil:
		return n.config.Identity.Holder(request.Certificate, request.Serial)
	case request.Serial == pki.Serial(n.config.Identity.Certificate()):
		return pki.Coordinator, nil
	}
	for name, invitation := range n.ledger.Invitations() {
		if invitation.Serial == request.Serial {
			return name, nil
		}
	}
	branch, _ := n.findBranch(func(b client.Branch) bool { return b.Serial == request.Serial })
	return branch.Name, nil
}

// readJSON leaves value as it is if the body is empty.
func readJSON(r *http.Request, value any) error { return readJSONUpTo(r, value, maxAdminBody) }

func readJSONUpTo(r *http.Request, value any, most int64) error {
	decoder := json.NewDecoder(io.LimitReader(r.Body, most))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil && err != io.EOF {
		return httpapi.Problemf(http.StatusBadRequest, "the body must be JSON of up to %d bytes: %v", most, err)
	}
	return nil
}
