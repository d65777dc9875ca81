package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// MaxImportRuns is how many runs an ImportPlan may have.
const MaxImportRuns = 100

// An ImportPlan says from which bytes 'treetop import' has made the batches of one producer, so that
// it can make just those again after its files have grown. A branch keeps it beside its identity.
type ImportPlan struct {
	// Name is that of the producer and of its feed.
	Name string `json:"name"`
	// Runs are in order. An import that an earlier release began has none.
	Runs []ImportRun `json:"runs,omitempty"`
}

// An ImportRun has the text that one run of the command added to an import. It ends a batch.
type ImportRun struct {
	FirstBatch uint64        `json:"first_batch"`
	Files      []PlannedFile `json:"files"`
	// Newest is the Unix time of its newest line. Batches end at the edges that a branch in these Zones kept then.
	// With 0 they end as in earlier releases, at every step since its last file began.
	Newest int64 `json:"newest,omitzero"`
	Zones  Zones `json:"zones,omitzero"`
	// CountedUntil is the Unix time of the branch's newest counts before the run, or 1 if it had none. Lines that are
	// out of order count at their own times, as far back as that. With 0 they count where they stand, as in earlier releases.
	CountedUntil int64 `json:"counted_until,omitzero"`
}

// A PlannedFile is the part of a file's text, as it is when unpacked, that belongs to an ImportRun.
type PlannedFile struct {
	// ID is that of its ImportedFile.
	ID uint64 `json:"id,string"`
	// The file is known, under any name, by a digest of its text up to the first line with a time,
	// and by the XXH3 of its first HeadBytes.
	Start     uint64 `json:"start,string"`
	Head      uint64 `json:"head,string"`
	HeadBytes int64  `json:"head_bytes"`
	// The run has the lines that start at From or later, as far as they go before To.
	From int64 `json:"from,omitzero"`
	To   int64 `json:"to,string"`
	// Written is the Unix time at which the file had last been changed.
	Written int64 `json:"written"`
	// Follows is the Unix time at which the file before it of the same log starts, or 0 if there is none.
	Follows int64 `json:"follows,omitzero"`
}

// Imports is what a branch knows of its imports, even if it has lost their batches.
type Imports struct {
	// Plans has only the runs of which the branch has acknowledged a batch.
	Plans []ImportPlan `json:"plans,omitempty"`
	// Acknowledged has the number of the last such batch of each plan.
	Acknowledged map[string]uint64 `json:"acknowledged,omitempty"`
	// Shipped means that it has acknowledged a shipper's batch too.
	Shipped bool `json:"shipped,omitzero"`
}

// Imports asks a branch about its imports. It makes one attempt.
func (c *Client) Imports(ctx context.Context) (found Imports, _ error) {
	err := c.callBranch(ctx, http.MethodGet, "/v1/imports", http.Header{}, nil, &found)
	return found, err
}

// SaveImportPlan returns once a branch has saved a plan, which must keep the runs that Imports gives.
// The branch forgets any plan of the same files that has no such run, and retires its feed.
func (c *Client) SaveImportPlan(ctx context.Context, plan ImportPlan) error {
	body, _ := json.Marshal(plan.Runs) // numbers cannot fail
	header := http.Header{"Content-Type": {"application/json"}}
	return c.callBranch(ctx, http.MethodPut, "/v1/imports/"+segment(plan.Name), header, body, new(struct{}))
}
