// Package missing has the words in which an answer says why a branch is missing. Package client has their values.
package missing

import "time"

// A Reason says why a branch is missing from an answer.
type Reason string

// A Violation names the kind of check that a branch's message failed.
type Violation string

// A Loss says when the batches that a branch has lost may have arrived. It spans all such losses in a window.
type Loss struct {
	// Since is nil if they may be from any earlier time, as when the branch began again with an empty disk.
	Since *time.Time `json:"since,omitempty"`
	Until time.Time  `json:"until"`
}
