package client

import "time"

// A RemovedBranch has counted, and has since been taken off the roster. No answer has its counts.
type RemovedBranch struct {
	Branch string `json:"branch"`
	// LastSeen is when a coordinator last heard from it.
	LastSeen time.Time `json:"last_seen"`
}
