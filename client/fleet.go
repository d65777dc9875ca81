package client

import (
	"fmt"
	"time"

	"github.com/fernway/treetop/internal/core/window"
)

// State says whether a branch can take part in exact answers.
type State string

// The states of a branch.
const (
	StateUp     State = "up"
	StateDown   State = "down"
	StateBehind State = "behind"
)

// A Fleet is the reply to GET /v1/fleet: what every node of the fleet agrees on.
type Fleet struct {
	Counters []string `json:"counters"`
	// Windows start and end on multiples of HourSeconds, and within the last two hours of StepSeconds.
	HourSeconds int64 `json:"hour_seconds"`
	StepSeconds int64 `json:"step_seconds"`
	Zones
	// RetentionSeconds is 0 when branches forget nothing.
	RetentionSeconds int64 `json:"retention_seconds"`
	// Spaces names the key spaces that can be asked about, beside that of objects. PersonalSeconds is as in Settings.
	Spaces          []string `json:"spaces,omitempty"`
	PersonalSeconds int64    `json:"personal_seconds,omitempty"`
	// Labels maps each label of the roster to its values, sorted.
	Labels  map[string][]string `json:"labels"`
	Version string              `json:"version"`
}

// Month returns the window of a month such as "2026-12", by the fleet's zone.
func (f *Fleet) Month(name string) (since, until time.Time, _ error) {
	first, err := window.ParseDate(name + "-01")
	if err != nil {
		return since, until, fmt.Errorf("%q is not a month such as 2026-12", name)
	}
	c := f.Calendar(max(f.HourSeconds, 1))
	return time.Unix(c.Start(first), 0).UTC(), time.Unix(c.Start(first.AddMonths(1)), 0).UTC(), nil
}

// Branches is the reply to GET /v1/branches.
type Branches struct {
	RosterVersion int64    `json:"roster_version"`
	Branches      []Branch `json:"branches"`
	// Unverified is set if the coordinator cannot tell whether the roster has changed.
	Unverified *Unverified `json:"unverified,omitempty"`
}

// A Branch is what a coordinator knows of one entry of the roster.
type Branch struct {
	Name   string            `json:"name"`
	State  State             `json:"state"`
	Labels map[string]string `json:"labels"`
	// Closed is the closure that the branch is in now, if any.
	Closed *Closure `json:"closed,omitempty"`
	// Kbps is the roster's nominal rate; the measured figures are 0 until known.
	Kbps         int        `json:"kbps"`
	MeasuredKbps float64    `json:"measured_kbps"`
	RTTMillis    float64    `json:"rtt_ms"`
	Loss         float64    `json:"loss"`
	LastContact  *time.Time `json:"last_contact,omitempty"`
	Version      string     `json:"version,omitempty"`
	Epoch        string     `json:"epoch,omitempty"`
	Seq          uint64     `json:"seq"`
	// Transport is how a connected branch's packets travel: "udp", "udp-split" or "tcp".
	Transport string `json:"transport,omitempty"`
	// Serial is that of the certificate with which the branch last connected.
	Serial   string    `json:"certificate_serial,omitempty"`
	Warnings []Warning `json:"warnings,omitempty"`
	// Feeds are as the branch last told of them, which it does about every 15 seconds.
	Feeds []Feed `json:"feeds,omitempty"`
	// Gaps counts the gaps in its logs that have not been accepted, and NewestGaps describes the last few.
	Gaps       int   `json:"gaps,omitempty"`
	NewestGaps []Gap `json:"newest_gaps,omitempty"`
}

// A Warning is something about a branch that a person should look at.
type Warning struct {
	// Code is stable, such as "clock_skew". Advice says what to do.
	Code   string `json:"code"`
	Advice string `json:"advice"`
}
