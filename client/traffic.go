package client

import (
	"context"
	"time"
)

// A TrafficQuestion asks for every counter's total at each branch, or for each value of a label.
type TrafficQuestion struct {
	// Of Question it uses only Of, Prefix, the filters, Where, the window, the comparison and Wait.
	// Without a prefix or a filter, the window may have any midnight of the last 13 months.
	Question
	// Group is a label, such as "region". The default is "name", which gives each branch.
	Group string
	// Sort is a counter or "link_share", for the largest first; "hit_ratio" or "byte_hit_ratio", for the
	// lowest first; or "name". The default is "link_share".
	Sort string
}

// Traffic is the reply to GET /v1/traffic.
type Traffic struct {
	Status Status `json:"status"`
	// Group is the label, as the roster spells it.
	Group  string  `json:"group"`
	Groups []Group `json:"groups"`
	// Total is the group of all the branches that the question covers. It has no name.
	Total Group `json:"total"`
	// Seconds is how much of the window had passed when the question was asked. It is 0 if the window has no start.
	Seconds float64 `json:"seconds,omitempty"`
	// AgeSeconds is 0 unless this is the kept answer to a standing question.
	AgeSeconds float64             `json:"age_seconds,omitempty"`
	Rounds     int                 `json:"rounds"`
	Snapshots  map[string]Snapshot `json:"snapshots"`
	Missing    []Missing           `json:"missing"`
	Unverified *Unverified         `json:"unverified,omitempty"`
	Since      *time.Time          `json:"since,omitempty"`
	Until      *time.Time          `json:"until,omitempty"`
	Coverage
	// Before is the answer for the earlier window of a comparison, from snapshots of its own. Its Groups are in the same order.
	// A branch that it lacks is in both answers' Missing.
	Before *Traffic `json:"before,omitempty"`
}

// A Group is the traffic of the branches that have one value of a label.
type Group struct {
	Name string `json:"name"`
	// Labels are the branch's, if the groups are branches.
	Labels   map[string]string `json:"labels,omitempty"`
	Branches int               `json:"branches"`
	// Missing is how many of them the answer lists as missing, and Answered how many count in Counters, in full or with what they have.
	Missing  int `json:"missing"`
	Answered int `json:"answered"`
	// Counters have no upper bounds if a branch did not answer, is full, or lacks lines of its log.
	Counters map[string]Bounds `json:"counters"`
	// PartlyCounted names the counters that some batch of these branches left out. No ratio rests on one.
	PartlyCounted []string `json:"partly_counted,omitempty"`
	// NothingCounted means that none of them had begun to count, so their zeros say nothing of their traffic.
	NothingCounted bool `json:"nothing_counted,omitempty"`
	// LateStart is how many of them were not counting yet when the window began. Their links took more than LinkShare says.
	LateStart int `json:"late_start,omitempty"`
	// WrittenOff is how many of them are in Coverage.WrittenOff. Counters then lack what those have lost.
	WrittenOff int `json:"written_off,omitempty"`

	// The rest are over the branches that answered.
	HitRatio     *float64 `json:"hit_ratio,omitempty"`
	ByteHitRatio *float64 `json:"byte_hit_ratio,omitempty"`
	// LinkKbps is the sum of their links' rates on the roster.
	LinkKbps int `json:"link_kbps"`
	// LinkShare is the part of that which bytes_missed took, on average over the window. It needs a window with a start.
	// It is above 1 if a link is faster than the roster says, or a download began before the window.
	LinkShare *float64 `json:"link_share,omitempty"`
	// FetchingNow needs a question about all objects, whose window has no end. It is nil where nothing was seen, which does not prove a link idle.
	FetchingNow *Fetching `json:"fetching_now,omitempty"`
}

// Fetching is a sample of what caches were receiving within the last minute. It shows downloads and tunnels
// that are still open, and so in no log. It is in no sum, and nothing proves it.
type Fetching struct {
	Kbps float64 `json:"kbps"`
	// LinkShare is the part of the group's LinkKbps that this is.
	LinkShare float64 `json:"link_share"`
	// Peers are the MostPeers servers from which the most came.
	Peers []Peer `json:"peers,omitempty"`
}

// MostPeers is how many servers a sample names.
const MostPeers = 3

// A Peer is a server from which a cache is fetching.
type Peer struct {
	Address string  `json:"address"`
	Kbps    float64 `json:"kbps"`
}

// Traffic returns the totals of each branch, or of each value of a label, in one round.
func (c *Client) Traffic(ctx context.Context, q TrafficQuestion) (*Traffic, error) {
	v := q.scope()
	q.setKeysAndComparison(v)
	set(v, "group", q.Group, q.Group != "")
	set(v, "sort", q.Sort, q.Sort != "")
	return getBest[Traffic](ctx, c, "/v1/traffic", v)
}

func (t Traffic) flaws() flaws { return flawsOf(t.Missing, t.Total.Branches, t.Unverified) }
