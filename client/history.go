package client

import (
	"cmp"
	"context"
	"strconv"
	"time"
)

// A Period is the length of each window of a History. Days and months go by the fleet's zone.
type Period string

// The periods of a history.
const (
	FiveMinutes Period = "5m"
	Hour        Period = "hour"
	Day         Period = "day"
	Month       Period = "month"
)

// A HistoryQuestion asks for counters in each of the last periods.
type HistoryQuestion struct {
	// It is about one Key, or else about the sum of all the keys that start with Prefix, which may be empty.
	Key, Prefix string
	// Contains, Exclude and Suffix filter those, as in a Question.
	Contains, Exclude, Suffix []string
	// ByPath, with a Key, adds up all the keys that have its path: its text before the first question mark.
	ByPath bool
	// By keeps only one counter. Without a Key that is so many times less work for every branch.
	By string
	// Also names a counter that the answer has even if no branch counts it.
	Also string
	// Period is Hour if empty.
	Period Period
	// Points is how many periods, the present one included: up to 24 of five minutes, 48 hours, 35 days or 14 months.
	// Zero means 12, 24, 7 or 13.
	Points int
	// Of, Where and Wait are as in a Question.
	Of    string
	Where []string
	Wait  time.Duration
	// NoSnapshots leaves out each point's Snapshots, which in a large fleet are nearly all of the reply.
	// That saves about 6 MB for 24 points of 2,400 branches (journal 106). It is off because an answer is promised to name its snapshots. Set it
	// for a chart, which does not show them.
	NoSnapshots bool
}

// A History is the reply to GET /v1/history.
type History struct {
	// Status is Exact if every point's is.
	Status Status `json:"status"`
	Key    string `json:"key,omitempty"`
	// ByPath is as in an ItemAnswer.
	ByPath bool   `json:"by_path,omitempty"`
	Prefix string `json:"prefix,omitempty"`
	Period Period `json:"period"`
	// Zone is the fleet's, or empty for UTC.
	Zone string `json:"zone,omitempty"`
	// Branches is how many branches the question covers.
	Branches int `json:"branches"`
	// Points go from the oldest to the present period, which is still under way. A period that the fleet does not keep has none.
	Points []Point `json:"points"`
	// NotKept is how many of the periods that were asked for have none.
	NotKept int `json:"not_kept,omitempty"`
}

// A Point is an ItemAnswer for one period, without its holders. It has snapshots of its own.
type Point struct {
	Status     Status              `json:"status"`
	Since      time.Time           `json:"since"`
	Until      time.Time           `json:"until"`
	Lower      map[string]Count    `json:"lower"`
	Totals     map[string]Count    `json:"totals,omitempty"`
	Missing    []Missing           `json:"missing"`
	Unverified *Unverified         `json:"unverified,omitempty"`
	Snapshots  map[string]Snapshot `json:"snapshots,omitempty"`
	Coverage
}

// History returns the counters of one key, of a prefix or of all traffic, period by period.
func (c *Client) History(ctx context.Context, q HistoryQuestion) (*History, error) {
	v := Question{Of: q.Of, Where: q.Where, Wait: q.Wait}.scope()
	set(v, "key", q.Key, q.Key != "")
	set(v, "group", "path", q.ByPath)
	Question{Prefix: q.Prefix, Contains: q.Contains, Exclude: q.Exclude, Suffix: q.Suffix}.setKeysAndComparison(v)
	set(v, "by", q.By, q.By != "")
	need(v, q.Also)
	set(v, "period", string(q.Period), q.Period != "")
	set(v, "points", strconv.Itoa(q.Points), q.Points != 0)
	set(v, "snapshots", "false", q.NoSnapshots)
	return getBest[History](ctx, c, "/v1/history", v)
}

func (h History) flaws() flaws {
	f := flaws{of: h.Branches}
	var unverified *Unverified
	for _, point := range h.Points {
		unverified = cmp.Or(unverified, point.Unverified)
		f = flawsOf(point.Missing, h.Branches, unverified)
	}
	return f
}
