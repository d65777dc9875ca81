package question

// A month's report asks the branches, and fills in from the stored totals what they no longer have or cannot tell.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	usualReportObjects = 20
	// StoredObjects is how many are kept of each day and month.
	StoredObjects = 100
	// reportRowBytes is about what a branch's row takes, in memory and in JSON.
	reportRowBytes = 1500
)

// A reportQuestion's Request has the branches, and the counter and number of the objects.
type reportQuestion struct {
	*Request
	calendar window.Calendar
}

func (svc *Service) answerReport(ctx context.Context, request *Request) (*Reply, error) {
	report, err := svc.report(ctx, reportQuestion{request, svc.Calendar()})
	return &Reply{Report: report}, err
}

// reportParts counts the totals of each month, and the objects.
func reportParts(q *Request) int { return len(q.Windows) + 1 }

func (svc *Service) reportBytes(q *Request, branches int) int {
	// Each month keeps an entry of each of its branches for each day. While a record is being read, it has one of every branch.
	const entryBytes, records, recordsAtOnce = 400, 34, 4
	month := branches*(2*reportRowBytes+records*entryBytes) + len(svc.Ledger.Roster().Entries)*recordsAtOnce*entryBytes
	return lookupBytes(svc, q, branches) + len(q.Windows)*month
}

func (svc *Service) readReport(query *httpapi.Query, request *Request) {
	q := reportQuestion{Request: request, calendar: svc.Calendar()}
	readWhereAndWait(query, request)
	q.Selection.Counter, q.K = svc.readCounter(query), int(query.Uint("k", usualReportObjects, 1, StoredObjects))
	if labels, given := svc.Ledger.Roster().Values(), query.Text("group"); given != "" {
		q.Label = svc.readLabel(query, "group", given)
	} else if names := slices.Sorted(maps.Keys(labels)); len(names) > 0 {
		q.Label = names[max(0, slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, "region") }))]
	}
	present := q.calendar.DateOf(q.Read.Unix()).Month()
	text := cmp.Or(query.Text("month"), present.AddMonths(-1).MonthName())
	var err error
	q.Month, err = window.ParseDate(text + "-01")
	if err != nil || q.Month > present {
		query.Failf("month must be one that has begun, such as %s, not %q", present.AddMonths(-1).MonthName(), text)
	}
	if text := query.Text("compare"); query.Has("compare") {
		shift, _ := window.ParseShift(text)
		q.Earlier = q.Month.AddMonths(-shift.Months)
		if shift.Months == 0 || q.Earlier <= 0 {
			query.Failf("compare must be months or years, such as 1mo or 1y, not %q", text)
		}
	}
	format := query.Text("format")
	q.asCSV = format == "csv"
	if query.Has("format") && !q.asCSV && format != "json" {
		query.Failf("format must be json or csv, not %q", format)
	}
	for _, month := range []window.Date{q.Month, q.Earlier} {
		if month > 0 {
			q.Windows = append(q.Windows, item.Window{Since: q.period(month).Since, Until: q.period(month).Until})
		}
	}
}

func (q reportQuestion) period(month window.Date) totals.Period {
	return totals.PeriodOf(q.calendar, totals.Month, q.calendar.Start(month))
}

// report asks about both months and the objects at once, so that they share their calls to each branch.
func (svc *Service) report(ctx context.Context, q reportQuestion) (*client.Report, error) {
	var report, before *client.Report
	var live *engine.Answer
	group, ctx := errgroup.WithContext(ctx)
	askObjects := sync.OnceValue(func() (err error) {
		live, err = svc.askTop(ctx, q.Request, q.period(q.Month))
		return err
	})
	if err := svc.AwaitTotals(ctx); err != nil {
		return nil, err
	}
	records := svc.readMonth(group, q, q.Month)
	stored := svc.storedTops(q, records)
	// The branches are spared the objects if the stored ones are of the same traffic. Mostly the store shows whether they can be.
	group.Go(func() error {
		if stored.mayCover() {
			return nil
		}
		return askObjects()
	})
	group.Go(func() (err error) {
		report, err = svc.monthsTotals(ctx, q, q.Month, records)
		if err == nil && !stored.cover(report) {
			err = askObjects()
		}
		return err
	})
	if q.Earlier != 0 {
		records := svc.readMonth(group, q, q.Earlier)
		group.Go(func() (err error) {
			before, err = svc.monthsTotals(ctx, q, q.Earlier, records)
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

// A storedMonth has the records of a month. Days waits for those of its days, and of the month and the day before it.
type storedMonth struct {
	month *totals.Record
	days  func() (days, before []*totals.Record)
}

// readMonth reads the days in a group, so that the branches are asked meanwhile.
func (svc *Service) readMonth(group *errgroup.Group, q reportQuestion, month window.Date) storedMonth {
	p, wanted := q.period(month), svc.mayCover(q.Request)
	days := sync.OnceValues(func() (days, before []*totals.Record) {
		before = svc.storedRecords(wanted, totals.PeriodOf(q.calendar, totals.Month, p.Since-1), totals.PeriodOf(q.calendar, totals.Day, p.Since-1))
		return svc.storedRecords(wanted, p.Parts(q.calendar)...), before
	})
	group.Go(func() error {
		days()
		return nil
	})
	return storedMonth{svc.storedRecords(wanted, p)[0], days}
}

// A monthsBranch is a branch of a report, with the most that is known of it.
type monthsBranch struct {
	answer.Entry
	totals.Sum
	stored, removed bool
	// inDoubt means that it is removed, and lacks a label by which the report chooses its branches. None of its counts are then added.
	inDoubt bool
	// revisions include those that came with its answer, after the days were read.
	revisions window.Revisions
}

// monthsTotals returns a report without its objects.
func (svc *Service) monthsTotals(ctx context.Context, q reportQuestion, month window.Date, stored storedMonth) (*client.Report, error) {
	p := q.period(month)
	var fresh *totals.Record
	var traffic *client.Traffic
	refusal := svc.askOnRoster(q.Request, func(q *Request) (err error) {
		fresh, traffic, err = svc.askTotals(ctx, q, p)
		return err
	})
	if refusal != nil && !errors.Is(refusal, schedule.ErrWindow) && !errors.Is(refusal, answer.ErrWhere) {
		return nil, refusal
	}
	days, before := stored.days()
	// The earlier records have the labels of a branch that left before any of these days was stored.
	records, closed := slices.Concat(before, days, []*totals.Record{stored.month}), traffic.Closed
	if refusal != nil {
		closed = svc.openScope(q.in(item.Window{Since: p.Since, Until: p.Until}), svc.Now(), true).leftOut
	}
	scope, err := svc.scopeOfMonth(q.Request, p, records, closed)
	branches := scope.branches
	if err != nil {
		return nil, err
	} else if errors.Is(refusal, answer.ErrWhere) && !slices.ContainsFunc(branches, func(b *monthsBranch) bool { return b.removed }) {
		return nil, refusal
	}
	report := &client.Report{
		Month: month.MonthName(), Zone: q.calendar.ZoneOf(month).String(), Since: *windowEnd(p.Since), Until: *windowEnd(p.Until), UnderWay: p.Until > q.Read.Unix(),
		Counters: svc.Counters, Group: q.Label, Groups: []client.ReportRow{}, Branches: []client.ReportRow{}, Days: []client.ReportRow{}, Missing: []client.Missing{},
		Top:        client.ReportTop{Status: client.Incomplete, By: svc.Counters[q.Selection.Counter], Objects: []client.ReportObject{}},
		Unverified: cmp.Or(traffic.Unverified, svc.Ledger.Unverified()), NotFed: traffic.NotFed, MinCoverage: svc.Ledger.Settings().MinCoverage,
		Closed: scope.closed, Removed: scope.removed,
	}
	hindsight := svc.hindsight(q.calendar, fresh, errors.Is(refusal, schedule.ErrWindow))
	branches = svc.fillIn(hindsight, p, branches, fresh)
	if refusal == nil && report.Unverified == nil && !report.UnderWay {
		svc.KeepTotals(fresh)
	}

	reasons := map[string]client.Missing{}
	for _, m := range traffic.Missing {
		reasons[m.Branch] = m
	}
	for _, b := range branches {
		b.revisions = svc.revisionsOf(b.Name)
		row := svc.reportRow(b.Name, p, b)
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
		report.Branches = append(report.Branches, row)
	}
	if q.Label != "" && q.Label != NameLabel {
		report.Groups = svc.groupRows(q.Label, p, branches)
	}
	for _, rows := range [][]client.ReportRow{report.Groups, report.Branches} {
		slices.SortFunc(rows, func(a, b client.ReportRow) int {
			return cmp.Or(cmp.Compare(b.Counts[report.Top.By], a.Counts[report.Top.By]), cmp.Compare(a.Name, b.Name))
		})
	}
	for _, day := range days {
		if day.Until <= q.Read.Unix() {
			day = &totals.Record{Period: day.Period, Entries: slices.Clone(day.Entries)} // the report's objects read the original meanwhile
			svc.NoteTotals(hindsight.Confirm(day))
			report.Days = append(report.Days, svc.dayRow(q.calendar, day, branches))
		}
	}
	report.Total = svc.reportRow("", p, branches...)
	report.Status = report.Total.Status()
	if report.Unverified != nil {
		report.Status = client.Incomplete
	}
	return report, nil
}

// storedRecords returns one for each period, with the entries of some branches.
// A report goes on without those that cannot be read, and so lists their branches as missing.
func (svc *Service) storedRecords(wanted func(branch string) bool, periods ...totals.Period) (records []*totals.Record) {
	var failure error
	for _, p := range periods {
		r, err := svc.Totals.Get(p, nil)
		r.Entries = slices.Clone(slices.DeleteFunc(r.Entries, func(e totals.Entry) bool { return !wanted(e.Branch) }))
		records, failure = append(records, r), cmp.Or(failure, err)
	}
	svc.NoteTotals(failure)
	return records
}

func (b *monthsBranch) whyMissing(m client.Missing, refusal error, p totals.Period) client.Missing {
	switch {
	case m.Branch != "":
	case b.inDoubt:
		m = client.Missing{Branch: b.Name, Reason: client.Unreachable, Detail: "it is off the roster, and headquarters has not stored a label by which this report chooses its branches"}
	case b.removed:
		m = client.Missing{Branch: b.Name, Reason: client.Unreachable, Detail: "it is off the roster"}
	case refusal != nil:
		m = client.Missing{Branch: b.Name, Reason: client.Behind, Detail: "the branches do not keep the month"}
	default:
		m = client.Missing{Branch: b.Name, Reason: client.Behind, Detail: "a loss in the month was written off"}
	}
	if e := b.Sum.Entry; b.stored && e != nil && e.Flaws&(totals.Revised|totals.Refilled) != 0 {
		m.Detail += "; its month has changed since headquarters read it"
	} else if b.stored && e != nil && e.Flaws&totals.Unconfirmed != 0 {
		m.Detail += "; its month may have changed since an earlier release read it"
	}
	if b.stored {
		m.Detail = strings.TrimPrefix(fmt.Sprintf("%s; headquarters has %d%% of its month in full", m.Detail, 100*b.Whole/(p.Until-p.Since)), "; ")
	}
	return m
}

// reportRow adds up some branches.
func (svc *Service) reportRow(name string, p totals.Period, members ...*monthsBranch) client.ReportRow {
	row := client.ReportRow{Name: name, Branches: len(members), Counts: map[string]client.Count{}}
	var sum totals.Sum
	count := func(n *int, is bool) {
		if is {
			*n++
		}
	}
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
	for counter, name := range svc.Counters {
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

// groupRows adds up the branches by a label. A removed one whose label was not stored counts in the
// row with no name. It may belong in any other, so each of those has it as missing.
func (svc *Service) groupRows(label string, p totals.Period, branches []*monthsBranch) []client.ReportRow {
	byValue, rows := map[string][]*monthsBranch{}, []client.ReportRow{}
	var unplaced []*monthsBranch
	for _, b := range branches {
		value, has := b.Labels[label]
		byValue[value] = append(byValue[value], b)
		if b.removed && !has {
			unplaced = append(unplaced, &monthsBranch{removed: true})
		}
	}
	for value, members := range byValue {
		if value != "" {
			members = append(members, unplaced...)
		}
		rows = append(rows, svc.reportRow(value, p, members...))
	}
	return rows
}

// dayRow adds up what a day's record has of some branches.
func (svc *Service) dayRow(c window.Calendar, day *totals.Record, branches []*monthsBranch) client.ReportRow {
	members := make([]*monthsBranch, len(branches))
	for i, b := range branches {
		members[i] = &monthsBranch{removed: b.removed}
		if e := day.Of(b.Name); e != nil && !b.inDoubt {
			e := *e
			e.Heed(day.Period, b.revisions)
			members[i].Sum, members[i].stored = totals.SumOf(&e, day.Period), true
		}
	}
	return svc.reportRow(c.DateOf(day.Since).String(), day.Period, members...)
}
