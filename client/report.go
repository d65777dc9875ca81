package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A ReportQuestion asks for a month's totals and top objects.
type ReportQuestion struct {
	// Month is such as "2026-12", by the fleet's zone. The default is the last that has ended.
	Month string
	// CompareMonths adds the report of so many months earlier: 12 for a year.
	CompareMonths int
	// Group is the label by which to add up branches. The default is "region", or else the roster's first.
	Group string
	// By ranks the objects, of which there are K: up to 100, and 20 by default.
	By string
	K  int
	// Where and Wait are as in a Question.
	Where []string
	Wait  time.Duration
}

// Stored is the Status of a Report that lacks nothing, but has some figures from what headquarters has stored.
const Stored Status = "stored"

// A Report is the reply to GET /v1/report.
type Report struct {
	// Status is that of the totals, with those of Before: Exact if all are from the branches just now, and else Stored or Incomplete.
	Status Status    `json:"status"`
	Month  string    `json:"month"`
	Zone   string    `json:"zone"`
	Since  time.Time `json:"since"`
	Until  time.Time `json:"until"`
	// UnderWay means that the month has not ended.
	UnderWay bool     `json:"under_way,omitempty"`
	Counters []string `json:"counters"`
	// Groups has a row for each value of the label Group, and Branches one for each branch. The largest by Top.By come first.
	Group    string      `json:"group,omitempty"`
	Total    ReportRow   `json:"total"`
	Groups   []ReportRow `json:"groups"`
	Branches []ReportRow `json:"branches"`
	// Days has a row for each day that has ended, from what headquarters has stored.
	Days []ReportRow `json:"days"`
	Top  ReportTop   `json:"top"`
	// Missing has the branches of which neither they nor headquarters have the whole month.
	Missing    []Missing   `json:"missing"`
	Unverified *Unverified `json:"unverified,omitempty"`
	// Closed has the branches that are left out as closed, and Removed those off the roster that are left out but might belong.
	Closed  []ClosedBranch  `json:"closed,omitempty"`
	Removed []RemovedBranch `json:"removed,omitempty"`
	// WrittenOff names the losses that headquarters could not make up for. It and the next two are as in a Coverage.
	WrittenOff  []WriteOff   `json:"written_off,omitempty"`
	NotFed      []string     `json:"not_fed,omitempty"`
	BytesServed *BytesServed `json:"bytes_served,omitempty"`
	MinCoverage MinCoverage  `json:"min_coverage,omitempty"`
	// Before is the month to compare with. It has no objects.
	Before *Report `json:"before,omitempty"`
}

// A ReportRow has the totals of a branch, or of several.
type ReportRow struct {
	Name   string            `json:"name"`
	Labels map[string]string `json:"labels,omitempty"`
	// Of the Branches, so many have their figures from what headquarters has Stored, lack some of the time (Missing),
	// were not counting yet at its start (LateStart), and are off the roster (Removed).
	Branches  int `json:"branches"`
	Stored    int `json:"stored,omitempty"`
	Missing   int `json:"missing,omitempty"`
	LateStart int `json:"late_start,omitempty"`
	Removed   int `json:"removed,omitempty"`
	// Counts are lower bounds if a branch is Missing or has a LateStart, and so is each that is PartlyCounted. Report.Figure says so.
	Counts        map[string]Count `json:"counts"`
	PartlyCounted []string         `json:"partly_counted,omitempty"`
	HitRatio      *float64         `json:"hit_ratio,omitempty"`
	ByteHitRatio  *float64         `json:"byte_hit_ratio,omitempty"`
	// Snapshot is what a branch's counts are from, unless they are added up from stored days and hours.
	Snapshot *Snapshot `json:"snapshot,omitempty"`
}

// Status says how far the row can be trusted.
func (r ReportRow) Status() Status {
	if r.Missing > 0 {
		return Incomplete
	} else if r.Stored > 0 {
		return Stored
	}
	return Exact
}

// A ReportTop has the largest objects of a month.
type ReportTop struct {
	// Only if Status is Exact are they proven to be the top, with these values. Otherwise the values are lower bounds.
	// They are of what was counted: Report.ObjectFigure also allows for what the report's Total lacks.
	Status  Status         `json:"status"`
	By      string         `json:"by"`
	Objects []ReportObject `json:"objects"`
}

// A ReportObject is one row of a ReportTop. Stored means that its value is from what headquarters has stored.
type ReportObject struct {
	Key    string `json:"key"`
	Value  Count  `json:"value"`
	Stored bool   `json:"stored,omitempty"`
}

// Report returns a month's report. Branches that are away, or have lost their disks, count with what headquarters has stored of them.
func (c *Client) Report(ctx context.Context, q ReportQuestion) (*Report, error) {
	v := Question{Where: q.Where, Wait: q.Wait}.scope()
	Question{CompareMonths: q.CompareMonths}.setKeysAndComparison(v)
	set(v, "month", q.Month, q.Month != "")
	set(v, "group", q.Group, q.Group != "")
	set(v, "by", q.By, q.By != "")
	set(v, "k", strconv.Itoa(q.K), q.K != 0)
	return getBest[Report](ctx, c, "/v1/report", v)
}

func (r Report) flaws() flaws { return flawsOf(r.Missing, r.Total.Branches, r.Unverified) }

// Rows returns a report as one table, header first. The column "row" is total, group, branch, day or object,
// or else closed or removed for a branch that is left out.
// Those of the month to compare with follow. A count is empty if nothing is known of it.
func (r *Report) Rows() [][]string {
	rows := [][]string{slices.Concat([]string{"month", "row", "name", "group", "status"}, r.Counters,
		[]string{"hit_ratio", "byte_hit_ratio", "branches", "stored", "missing", "late_start", "removed", "partly_counted"})}
	add := func(kind string, list ...ReportRow) {
		for _, row := range list {
			status := row.Status()
			if r.Unverified != nil {
				status = Incomplete
			}
			cells := []string{r.Month, kind, row.Name, row.Labels[r.Group], string(status)}
			for _, counter := range r.Counters {
				cell := ""
				if f := r.Figure(row, counter); f.Kind() != UnknownFigure {
					cell = strconv.FormatUint(uint64(f.Value()), 10)
				}
				cells = append(cells, cell)
			}
			for _, ratio := range []*float64{row.HitRatio, row.ByteHitRatio} {
				cell := ""
				if ratio != nil {
					cell = strconv.FormatFloat(*ratio, 'f', 6, 64)
				}
				cells = append(cells, cell)
			}
			for _, n := range []int{row.Branches, row.Stored, row.Missing, row.LateStart, row.Removed} {
				cells = append(cells, strconv.Itoa(n))
			}
			rows = append(rows, append(cells, strings.Join(row.PartlyCounted, " ")))
		}
	}
	add("total", r.Total)
	add("group", r.Groups...)
	add("branch", r.Branches...)
	add("day", r.Days...)
	for _, object := range r.Top.Objects {
		cells := make([]string, len(rows[0]))
		first := copy(cells, []string{r.Month, "object", object.Key, "", string(r.Top.Status)})
		cells[first+max(0, slices.Index(r.Counters, r.Top.By))] = strconv.FormatUint(uint64(object.Value), 10)
		// An object may lack all that the total lacks.
		cells[len(cells)-3] = strconv.Itoa(r.Total.LateStart)
		if slices.Contains(r.Total.PartlyCounted, r.Top.By) {
			cells[len(cells)-1] = r.Top.By
		}
		rows = append(rows, cells)
	}
	leftOut := func(why, branch string) {
		rows = append(rows, append([]string{r.Month, why, branch}, make([]string, len(rows[0])-3)...))
	}
	for _, c := range r.Closed {
		leftOut("closed", c.Branch)
	}
	for _, b := range r.Removed {
		leftOut("removed", b.Branch)
	}
	if r.Before != nil {
		rows = append(rows, r.Before.Rows()[1:]...)
	}
	return rows
}

// BackupTotals starts to download a copy of the totals that the first coordinator to answer has stored, which is
// empty if it has none. The caller reads and closes it. It needs the admin right.
func (c *Client) BackupTotals(ctx context.Context) (io.ReadCloser, error) {
	var failure error
	for _, server := range c.servers {
		reply, err := c.open(ctx, http.MethodGet, server+"/v1/totals/backup", nil, nil)
		if err == nil {
			return reply.Body, nil
		}
		failure = fmt.Errorf("%s: %w", server, err)
	}
	return nil, failure
}
