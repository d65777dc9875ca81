package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// A RosterChange is the reply to PUT /v1/roster.
type RosterChange struct {
	// Version stays the same if the roster did.
	Version  int64    `json:"roster_version"`
	Branches int      `json:"branches"`
	Added    []string `json:"added"`
	Removed  []string `json:"removed"`
}

// An AcceptedLoss is the reply to POST /v1/branches/{name}/accept-loss.
type AcceptedLoss struct {
	Branch string `json:"branch"`
	// LastBatches holds, for each producer that the coordinator knew to have
	// lost batches, the last that the branch once had.
	LastBatches map[string]uint64 `json:"last_batches"`
}

// A Revocation bars one branch certificate for good.
type Revocation struct {
	// Serial is the certificate's serial number in hexadecimal.
	Serial string `json:"serial"`
	Reason string `json:"reason,omitempty"`
	// At is set by the coordinator.
	At time.Time `json:"revoked_at,omitzero"`
}

// Roster returns the roster in force, as CSV.
func (c *Client) Roster(ctx context.Context) ([]byte, error) {
	body, failures := c.tryEach(ctx, "/v1/roster")
	return body, errors.Join(failures...)
}

// SetRoster replaces the roster with one in CSV. It needs the right to administer.
func (c *Client) SetRoster(ctx context.Context, csv []byte) (*RosterChange, error) {
	return change[RosterChange](ctx, c, http.MethodPut, "/v1/roster", "text/csv", csv)
}

// AcceptLoss writes off what a branch that is behind has lost, so that it counts
// in exact answers again. The reason is logged. It needs the right to administer.
func (c *Client) AcceptLoss(ctx context.Context, branch, reason string) (*AcceptedLoss, error) {
	body, _ := json.Marshal(map[string]string{"reason": reason}) // strings cannot fail
	return change[AcceptedLoss](ctx, c, http.MethodPost, "/v1/branches/"+url.PathEscape(branch)+"/accept-loss", "application/json", body)
}

// Revoke bars a branch's certificate. It needs the right to administer.
func (c *Client) Revoke(ctx context.Context, serial, reason string) (*Revocation, error) {
	body, _ := json.Marshal(Revocation{Serial: serial, Reason: reason}) // strings cannot fail
	return change[Revocation](ctx, c, http.MethodPost, "/v1/revocations", "application/json", body)
}

// change offers a request that is safe to repeat to one server after another.
func change[T any](ctx context.Context, c *Client, method, path, contentType string, body []byte) (*T, error) {
	var failures []error
	for _, server := range c.servers {
		attempt, cancel := context.WithTimeout(ctx, c.patience)
		reply, err := c.send(attempt, method, server+path, contentType, body)
		cancel()
		if err == nil {
			result := new(T)
			return result, json.Unmarshal(reply, result)
		}
		if p, refused := errors.AsType[*Problem](err); refused && !p.Temporary() {
			return nil, p
		}
		failures = append(failures, fmt.Errorf("%s: %w", server, err))
	}
	return nil, errors.Join(failures...)
}
