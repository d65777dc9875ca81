package display

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// Top writes an answer as a table of at most limit rows. An incomplete answer
// says so above and below, and has a pair of bounds in place of the totals. It has no shares:
// its rows may hold a missing branch's counts where its sum over all keys does not.
func (p Page) Top(q client.Question, a *client.Answer, limit int) string {
	title := fmt.Sprintf("Top %s by %s%s", grouped(a.K), a.By, p.scope(q, cmp.Or(a.Since, a.KeptSince), a.Until))
	align, header, style := "rrr", []string{"RANK", strings.ToUpper(a.By), "SHARE", "KEY"}, good
	if a.Status != client.Exact {
		title = "INCOMPLETE: " + title
		align, header, style = "rrrl", []string{"RANK", "AT LEAST", "AT MOST", "CERTAIN", "KEY"}, warning
	}
	all := allCounted(a.By, a.Status, a.Coverage)
	var rows [][]string
	for _, item := range a.Items[:min(limit, len(a.Items))] {
		rank := strconv.Itoa(item.Rank)
		if a.Status == client.Exact {
			part := shareOf(float64(item.Lower), a.AllTraffic, all)
			rows = append(rows, []string{rank, figure(a.By, exactly(item.Lower), a.Coverage), part, item.Key})
			continue
		}
		upper, certain := "unbounded", "no"
		if _, partly := a.PartlyCounted[a.By]; partly {
			upper = unknown // the bound holds only for what was counted
		} else if item.Upper != nil {
			upper = amount(a.By, *item.Upper, up)
		}
		if item.Certain {
			certain = "yes"
		}
		rows = append(rows, []string{rank, amount(a.By, item.Lower, down), upper, certain, item.Key})
	}

	marked := false
	for _, c := range alsoColumns(q, a) {
		align, header = align+"r", slices.Insert(header, len(header)-1, c.title)
		for i, row := range rows {
			cell := c.cell(a.Items[i])
			rows[i], marked = slices.Insert(row, len(row)-1, cell), marked || strings.HasPrefix(cell, about)
		}
	}

	s := p.paragraph(bold, title) + "\n"
	if len(a.Items) == 0 {
		s += p.paragraph(plain, WhyEmpty(q, a))
	} else {
		s += p.table(align, header, rows)
	}
	if len(rows) < len(a.Items) {
		s += fmt.Sprintf("… and %s more\n", grouped(len(a.Items)-len(rows)))
	}
	s += p.sources(a, max(limit, sourcesShown))
	if a.Explain != nil {
		s += "\n" + p.Explanation(a.By, a.Explain)
	}
	s += "\n"
	if a.UnlistedUpper != nil && *a.UnlistedUpper > 0 && len(rows) == len(a.Items) {
		kind := "key"
		if q.Depth > 0 {
			kind = "group"
		}
		most := amount(a.By, *a.UnlistedUpper, up)
		// Rounded up, a near tie would seem to be above the last row.
		if last := len(a.Items) - 1; a.Status == client.Exact && last >= 0 && most == amount(a.By, a.Items[last].Lower, up) {
			most = "the last row"
		}
		has := "has"
		if a.PartlyCounted[a.By].Branches > 0 {
			has = "is known to have"
		}
		s += fmt.Sprintf("No other %s %s more than %s.\n", kind, has, most)
	}
	if marked {
		s += p.paragraph(plain, aboutNote)
	}
	if !all && (len(a.Sources) > 0 || a.Status == client.Exact && len(rows) > 0) {
		s += p.paragraph(plain, shareNote)
	}
	return s + p.coverageNotes(a.Coverage, a.Branches) + p.paragraph(style, Verdict(a, p.Now))
}

// Explanation writes one line for each round of a question about counter.
func (p Page) Explanation(counter string, e *client.Explanation) string {
	kind := "first-time"
	if e.Familiar {
		kind = "familiar"
	}
	summary := fmt.Sprintf("A %s question on the %s plan: %.2f s, of which the coordinator's own work took %.0f ms.", kind, e.Plan, e.Seconds, 1000*e.OwnSeconds)
	if e.SharedBy > 1 {
		summary += fmt.Sprintf(" Its rounds served %d questions.", e.SharedBy)
	}
	var rows [][]string
	for i, r := range e.Rounds {
		alpha := "-"
		if r.Alpha > 0 {
			alpha = fmt.Sprintf("%.2f", r.Alpha)
		}
		rows = append(rows, []string{
			fmt.Sprintf("%d %s", i+1, r.Purpose), fmt.Sprintf("%.2f s", r.Seconds), amount(counter, r.Tau, nearest), alpha,
			grouped(r.Candidates), grouped(r.Survivors), fmt.Sprintf("%d/%d", r.Answered, r.Asked),
			size(uint64(r.BytesSent), nearest), size(uint64(r.BytesReceived), nearest), r.WaitedFor,
		})
	}
	header := []string{"ROUND", "TIME", "τ", "α", "CANDIDATES", "SURVIVORS", "REPLIES", "SENT", "RECEIVED", "WAITED FOR"}
	return p.paragraph(plain, summary) + p.table("lrrrrrrrr", header, rows)
}

// Progress writes one line about a question that is under way.
func (p Page) Progress(q client.Progress) string {
	s := Safe(fmt.Sprintf("%v: round %d (%s), %s of %s branches have answered, %s received",
		time.Duration(q.Seconds)*time.Second, q.Round, q.Purpose, grouped(q.Answered), grouped(q.Asked), size(uint64(q.BytesReceived), nearest)))
	if p.Width > 1 {
		s = shorten(s, p.Width-1)
	}
	return s
}

// TopRows returns an answer for CSV, header first. Every row carries the
// status, so that it survives sorting and pasting, and an incomplete answer
// without items is one row of nothing else. The counters of also follow, then the ratios, and then the caveats.
// An answer that max_age or a standing question has kept is dated by when it was first asked.
func TopRows(a *client.Answer, askedAt time.Time, also ...string) [][]string {
	askedAt = askedAt.Add(-time.Duration(a.AgeSeconds * float64(time.Second)))
	rows := [][]string{append([]string{"rank", "key", "total", "lower", "upper", "certain", "status", "by", "since", "until", "asked_at"}, coverageHeader...)}
	common := append([]string{string(a.Status), a.By, stamp(cmp.Or(a.Since, a.KeptSince)), stamp(a.Until), stamp(&askedAt)}, coverageCells(a.Coverage)...)
	for _, item := range a.Items {
		row := []string{strconv.Itoa(item.Rank), item.Key, decimal(item.Total), decimal(&item.Lower), decimal(item.Upper), strconv.FormatBool(item.Certain)}
		rows = append(rows, append(row, common...))
	}
	if len(a.Items) == 0 && a.Status != client.Exact {
		rows = append(rows, append(make([]string, 6), common...))
	}
	return withCaveats(withAlso(rows, a.Items, also), caveatCells(a.Unverified, a.Missing, a.Coverage))
}
