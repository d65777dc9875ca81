package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// A RosterChange is the reply to PUT /v1/roster.
type RosterChange struct {
	// Version stays the same if the roster did.
	Version  int64    `json:"roster_version"`
	Branches int      `json:"branches"`
	Added    []string `json:"added"`
	Removed  []string `json:"removed"`
	// Changed lists the branches that have a new rate or new labels.
	Changed []string `json:"changed"`
	// Unwitnessed means that no branch has heard of the change. Until one does, it would be lost with the fleet's store, unnoticed.
	Unwitnessed bool `json:"unwitnessed,omitempty"`
}

// A RosterEdit says what a new roster may do to the one in force. The zero value may only add branches.
type RosterEdit struct {
	// IfVersion is the version that the new roster was made from, or 0. If another
	// is in force by now, the edit is refused with 412.
	IfVersion int64
	// Remove allows branches to be left out. Otherwise that is refused with 409.
	// It is off because a file of one row once removed all the other branches. Set it when a branch has closed. There is no gain to measure
	// (journal 36).
	Remove bool
	// Overwrite allows rates and labels to change without IfVersion, at the risk of
	// undoing someone else's edit. Otherwise that is refused with 428.
	// That risk is why it is off. Set it if the roster is made elsewhere, and nobody edits it here. There is no gain to measure (journal 36).
	Overwrite bool
}

// An AcceptedLoss is the reply to POST /v1/branches/{name}/accept-loss.
type AcceptedLoss struct {
	Branch string `json:"branch"`
	// LastBatches holds, for each producer that the coordinator knew to have
	// lost batches, the last that the branch once had.
	LastBatches map[string]uint64 `json:"last_batches"`
	// State is the branch's afterwards. It counts in exact answers only if that is up.
	State State `json:"state"`
}

// A Revocation bars one branch certificate for good.
type Revocation struct {
	// Serial is the certificate's serial number in hexadecimal.
	Serial string `json:"serial"`
	// Branch is whose certificate it is, or empty if that is not known.
	Branch string    `json:"branch,omitempty"`
	Reason string    `json:"reason,omitempty"`
	At     time.Time `json:"revoked_at,omitzero"`
	// Unwitnessed is as in a RosterChange. Only Revoke sets it.
	Unwitnessed bool `json:"unwitnessed,omitempty"`
}

// A RevocationRequest is the body of POST /v1/revocations.
type RevocationRequest struct {
	// Serial is the certificate's serial number in hexadecimal.
	Serial string `json:"serial"`
	Reason string `json:"reason,omitempty"`
	// Certificate is the certificate itself, in DER. A coordinator needs it unless
	// that is the certificate with which it last saw some branch connect.
	Certificate []byte `json:"certificate,omitempty"`
	// Force stores a serial number that nothing vouches for.
	// It is off because a mistyped number would seem revoked. Set it if the certificate is lost. There is no gain to measure (journal 36).
	Force bool `json:"force,omitempty"`
}

// Roster returns the roster in force, as CSV, and its version.
func (c *Client) Roster(ctx context.Context) (csv []byte, version int64, err error) {
	csv, header, err := c.offer(ctx, http.MethodGet, "/v1/roster", nil, nil)
	if err != nil {
		return nil, 0, err
	}
	// A proxy that compresses the reply marks its tag as weak.
	version, err = strconv.ParseInt(strings.Trim(header.Get("ETag"), `W/"`), 10, 64)
	if err != nil {
		return nil, 0, errors.New("the reply has no roster version in its ETag: upgrade the coordinator, or let the header through")
	}
	return csv, version, nil
}

// SetRoster replaces the roster with one in CSV. It needs the right to administer.
func (c *Client) SetRoster(ctx context.Context, csv []byte, edit RosterEdit) (*RosterChange, error) {
	header := http.Header{"Content-Type": {"text/csv"}}
	if edit.IfVersion != 0 {
		header.Set("If-Match", fmt.Sprintf(`"%d"`, edit.IfVersion))
	}
	// Both are always sent, so that a coordinator too old to check them refuses the request.
	path := fmt.Sprintf("/v1/roster?remove=%t&overwrite=%t", edit.Remove, edit.Overwrite)
	return decode[RosterChange](c.offer(ctx, http.MethodPut, path, header, csv))
}

// AcceptLoss writes off what a branch that is behind has lost, so that it counts
// in exact answers again. The reason is logged. It needs the right to administer.
func (c *Client) AcceptLoss(ctx context.Context, branch, reason string) (*AcceptedLoss, error) {
	return decode[AcceptedLoss](c.postJSON(ctx, "/v1/branches/"+url.PathEscape(branch)+"/accept-loss", map[string]string{"reason": reason}))
}

// Revoke bars a branch's certificate. It needs the right to administer.
func (c *Client) Revoke(ctx context.Context, request RevocationRequest) (*Revocation, error) {
	return decode[Revocation](c.postJSON(ctx, "/v1/revocations", request))
}

func (c *Client) postJSON(ctx context.Context, path string, request any) ([]byte, http.Header, error) {
	body, _ := json.Marshal(request) // strings and bytes cannot fail
	return c.offer(ctx, http.MethodPost, path, http.Header{"Content-Type": {"application/json"}}, body)
}

// offer sends a request that is safe to repeat to one server after another.
func (c *Client) offer(ctx context.Context, method, path string, header http.Header, body []byte) ([]byte, http.Header, error) {
	return c.offerWithin(ctx, c.patience, method, path, header, body)
}

func (c *Client) offerWithin(ctx context.Context, patience time.Duration, method, path string, header http.Header, body []byte) ([]byte, http.Header, error) {
	var failures []error
	var live time.Time
	for _, server := range c.hungLast(ctx) {
		select {
		case <-time.After(time.Until(live)):
		case <-ctx.Done():
		}
		attempt, cancel := context.WithTimeout(ctx, patience)
		var content []byte
		reply, until, err := c.openOnce(attempt, method, server, path, header, body)
		live = until
		if err == nil {
			content, err = readBody(reply)
		}
		cancel()
		if err == nil {
			return content, reply.Header, nil
		}
		if p, refused := errors.AsType[*Problem](err); refused && !p.Temporary() {
			// A server that failed earlier may have acted, and so be the cause of this refusal.
			return nil, nil, errors.Join(append([]error{p}, failures...)...)
		}
		failures = append(failures, fmt.Errorf("%s: %w", server, err))
	}
	return nil, nil, errors.Join(failures...)
}

func decode[T any](body []byte, _ http.Header, err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	result := new(T)
	if err := json.Unmarshal(body, result); err != nil {
		return nil, fmt.Errorf("the reply is not from a Treetop coordinator: %w", err)
	}
	return result, nil
}
