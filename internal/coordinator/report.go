package coordinator

// A month's report asks the branches, and fills in from the stored totals what they no longer have or cannot tell.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/safetext"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	usualReportObjects = 20
	// reportRowBytes is about what a branch's row takes, in memory and in JSON.
	reportRowBytes = 1500
)

type reportQuestion struct {
	// question has the branches, and the counter and number of the objects.
	*question
	calendar window.Calendar
	label    string
	// month and earlier are first days. Earlier is 0 unless there is a month to compare with.
	month, earlier window.Date
}

func (n *Node) serveReport(w http.ResponseWriter, r *http.Request) error {
	query := httpapi.ParseQuery(r)
	q, format := n.readReport(query), query.Text("format")
	if query.Has("format") && format != "csv" && format != "json" {
		query.Failf("format must be json or csv, not %q", format)
	}
	if err := query.Err(); err != nil {
		return err
	}
	q.Asker = n.http.Asker(r)
	report, err := n.report(r.Context(), q)
	if err != nil {
		n.engine.CountFailure(err)
		return err
	}
	n.engine.CountAnswer(map[bool]client.Status{true: client.Exact, false: client.Incomplete}[report.Status == client.Exact])
	if err := engine.Reserve(r.Context(), 2*reportRowBytes*len(report.Branches)); err != nil {
		return err
	}
	if format != "csv" {
		return httpapi.WriteJSON(w, report)
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	return safetext.CSV(w, report.Rows())
}

func (n *Node) readReport(query *httpapi.Query) reportQuestion {
	q := reportQuestion{question: readWhereAndWait(query), calendar: n.calendar()}
	q.read = n.config.Now()
	q.Selection.Counter, q.K = n.readCounter(query), int(query.Uint("k", usualReportObjects, 1, storedObjects))
	if labels, given := n.ledger.Roster().Values(), query.Text("group"); given != "" {
		q.label = n.readLabel(query, "group", given)
	} else if names := slices.Sorted(maps.Keys(labels)); len(names) > 0 {
		q.label = names[max(0, slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, "region") }))]
	}
	present := q.calendar.DateOf(q.read.Unix()).Month()
	text := cmp.Or(query.Text("month"), present.AddMonths(-1).MonthName())
	var err error
	q.month, err = window.ParseDate(text + "-01")
	if err != nil || q.month > present {
		query.Failf("month must be one that has begun, such as %s, not %q", present.AddMonths(-1).MonthName(), text)
	}
	if text := query.Text("compare"); query.Has("compare") {
		shift, _ := window.ParseShift(text)
		q.earlier = q.month.AddMonths(-shift.Months)
		if shift.Months == 0 || q.earlier <= 0 {
			query.Failf("compare must be months or years, such as 1mo or 1y, not %q", text)
		}
	}
	return q
}

func (q reportQuestion) period(month window.Date) totals.Period {
	return totals.PeriodOf(q.calendar, totals.Month, q.calendar.Start(month))
}

// report asks about both months and the objects at once, so that they share their calls to each branch.
func (n *Node) report(ctx context.Context, q reportQuestion) (*client.Report, error) {
	var report, before *client.Report
	var live *engine.Answer
	group, ctx := errgroup.WithContext(ctx)
	askObjects := sync.OnceValue(func() (err error) {
		live, err = n.askTop(ctx, q.question, q.period(q.month))
		return err
	})
	if err := n.awaitStoredTotals(ctx); err != nil {
		return nil, err
	}
	records := n.readMonth(group, q, q.month)
	stored := n.storedTops(q, records)
	// The branches are spared the objects if the stored ones are of the same traffic. Mostly the store shows whether they can be.
	group.Go(func() error {
		if stored.mayCover() {
			return nil
		}
		return askObjects()
	})
	group.Go(func() (err error) {
		report, err = n.monthsTotals(ctx, q, q.month, records)
		if err == nil && !stored.cover(report) {
			err = askObjects()
		}
		return err
	})
	if q.earlier != 0 {
		records := n.readMonth(group, q, q.earlier)
		group.Go(func() (err error) {
			before, err = n.monthsTotals(ctx, q, q.earlier, records)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	report.Top, report.Before = stored.with(live, report, q.K), before
	if before != nil && before.Status != client.Exact && report.Status != client.Incomplete {
		report.Status = before.Status
	}
	return report, nil
}

// A storedMonth has the records of a month. Days waits for those of its days, and of the day before it.
type storedMonth struct {
	month *totals.Record
	days  func() (days []*totals.Record, before *totals.Record)
}

// readMonth reads the days in a group, so that the branches are asked meanwhile.
func (n *Node) readMonth(group *errgroup.Group, q reportQuestion, month window.Date) storedMonth {
	p := q.period(month)
	days := sync.OnceValues(func() ([]*totals.Record, *totals.Record) {
		return n.storedRecords(p.Parts(q.calendar)...), n.storedRecords(totals.PeriodOf(q.calendar, totals.Day, p.Since-1))[0]
	})
	group.Go(func() error {
		days()
		return nil
	})
	return storedMonth{n.storedRecords(p)[0], days}
}

// A monthsBranch is a branch of a report, with the most that is known of it.
type monthsBranch struct {
	answer.Entry
	totals.Sum
	stored, removed bool
	// revisions include those that came with its answer, after the days were read.
	revisions window.Revisions
}

// monthsTotals returns a report without its objects.
func (n *Node) monthsTotals(ctx context.Context, q reportQuestion, month window.Date, stored storedMonth) (*client.Report, error) {
	p := q.period(month)
	fresh, traffic, refusal := n.askTotals(ctx, q.question, p)
	if refusal != nil && !errors.Is(refusal, schedule.ErrWindow) && !errors.Is(refusal, answer.ErrWhere) {
		return nil, refusal
	}
	days, dayBefore := stored.days()
	// The day before has the labels of a branch that left on the first.
	branches, err := n.branchesOfMonth(q, p, slices.Concat([]*totals.Record{dayBefore}, days, []*totals.Record{stored.month}), traffic)
	if err != nil {
		return nil, err
	} else if errors.Is(refusal, answer.ErrWhere) && !slices.ContainsFunc(branches, func(b *monthsBranch) bool { return b.removed }) {
		return nil, refusal
	}
	report := &client.Report{
		Month: month.MonthName(), Zone: q.calendar.ZoneOf(month).String(), Since: *windowEnd(p.Since), Until: *windowEnd(p.Until), UnderWay: p.Until > q.read.Unix(),
		Counters: n.config.Counters, Group: q.label, Groups: []client.ReportRow{}, Branches: []client.ReportRow{}, Days: []client.ReportRow{}, Missing: []client.Missing{},
		Top:        client.ReportTop{Status: client.Incomplete, By: n.config.Counters[q.Selection.Counter], Objects: []client.ReportObject{}},
		Unverified: cmp.Or(traffic.Unverified, n.ledger.Unverified()), NotFed: traffic.NotFed, MinCoverage: n.ledger.Settings().MinCoverage,
	}
	branches = n.fillIn(q.calendar, p, branches, fresh)
	if refusal == nil && report.Unverified == nil && !report.UnderWay {
		n.keepSoon(fresh)
	}

	byValue, reasons := map[string][]*monthsBranch{}, map[string]client.Missing{}
	for _, m := range traffic.Missing {
		reasons[m.Branch] = m
	}
	for _, b := range branches {
		b.revisions = n.revisionsOf(b.Name)
		row := n.reportRow(b.Name, p, b)
		row.Labels = b.Labels
		if e := b.Sum.Entry; e != nil {
			row.Snapshot = snapshotOf(e)
		}
		if b.BytesServed {
			report.BytesServed = withServed(report.BytesServed, b.Name)
		}
		if row.Missing > 0 {
			report.Missing = append(report.Missing, b.whyMissing(reasons[b.Name], refusal, p))
			if w := writeOffOf(traffic.WrittenOff, b.Name); w != nil {
				report.WrittenOff = append(report.WrittenOff, *w)
			}
		}
		report.Branches, byValue[b.Labels[q.label]] = append(report.Branches, row), append(byValue[b.Labels[q.label]], b)
	}
	for value, members := range byValue {
		if q.label != "" && q.label != nameLabel {
			report.Groups = append(report.Groups, n.reportRow(value, p, members...))
		}
	}
	for _, rows := range [][]client.ReportRow{report.Groups, report.Branches} {
		slices.SortFunc(rows, func(a, b client.ReportRow) int {
			return cmp.Or(cmp.Compare(b.Counts[report.Top.By], a.Counts[report.Top.By]), cmp.Compare(a.Name, b.Name))
		})
	}
	for _, day := range days {
		if day.Until <= q.read.Unix() {
			report.Days = append(report.Days, n.dayRow(q.calendar, day, branches))
		}
	}
	report.Total = n.reportRow("", p, branches...)
	report.Status = report.Total.Status()
	if report.Unverified != nil {
		report.Status = client.Incomplete
	}
	return report, nil
}

// storedRecords returns one for each period. A report goes on without those that cannot be read, and so lists their branches as missing.
func (n *Node) storedRecords(periods ...totals.Period) (records []*totals.Record) {
	var failure error
	for _, p := range periods {
		r, err := n.totals.Get(p, nil)
		records, failure = append(records, r), cmp.Or(failure, err)
	}
	n.noteTotals(failure)
	return records
}

func (b *monthsBranch) whyMissing(m client.Missing, refusal error, p totals.Period) client.Missing {
	switch {
	case m.Branch != "":
	case b.removed:
		m = client.Missing{Branch: b.Name, Reason: client.Unreachable, Detail: "it is off the roster"}
	case refusal != nil:
		m = client.Missing{Branch: b.Name, Reason: client.Behind, Detail: "the branches do not keep the month"}
	default:
		m = client.Missing{Branch: b.Name, Reason: client.Behind, Detail: "a loss in the month was written off"}
	}
	if e := b.Sum.Entry; b.stored && e != nil && e.Flaws&(totals.Revised|totals.Refilled) != 0 {
		m.Detail += "; its month has changed since headquarters read it"
	}
	if b.stored {
		m.Detail = strings.TrimPrefix(fmt.Sprintf("%s; headquarters has %d%% of its month in full", m.Detail, 100*b.Whole/(p.Until-p.Since)), "; ")
	}
	return m
}

// reportRow adds up some branches.
func (n *Node) reportRow(name string, p totals.Period, members ...*monthsBranch) client.ReportRow {
	row := client.ReportRow{Name: name, Branches: len(members), Counts: map[string]client.Count{}}
	var sum totals.Sum
	count := func(n *int, is bool) { *n += int(oneIf(is)) }
	for _, b := range members {
		count(&row.Stored, b.stored)
		count(&row.Missing, b.Whole < p.Until-p.Since)
		count(&row.LateStart, b.Began && b.Whole > 0)
		count(&row.Removed, b.removed)
		sum.Partly |= b.Partly
		for counter, value := range b.Values {
			sum.Values[counter] += value
		}
	}
	whole := map[string]uint64{}
	for counter, name := range n.config.Counters {
		row.Counts[name] = client.Count(sum.Values[counter])
		if sum.Partly.Has(counter) {
			row.PartlyCounted = append(row.PartlyCounted, name)
		} else {
			whole[name] = sum.Values[counter]
		}
	}
	row.HitRatio, row.ByteHitRatio = item.HitRatio.Of(whole), item.ByteHitRatio.Of(whole)
	return row
}

// dayRow adds up what a day's record has of some branches.
func (n *Node) dayRow(c window.Calendar, day *totals.Record, branches []*monthsBranch) client.ReportRow {
	members := make([]*monthsBranch, len(branches))
	for i, b := range branches {
		members[i] = &monthsBranch{removed: b.removed}
		if e := day.Of(b.Name); e != nil {
			e := *e
			e.Heed(day.Period, b.revisions)
			members[i].Sum, members[i].stored = totals.SumOf(&e, day.Period), true
		}
	}
	return n.reportRow(c.DateOf(day.Since).String(), day.Period, members...)
}
