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

const sampleNote = "Shares and sources are estimates: a branch has put the filter to only a sample of its smallest keys. The rows' own figures do not rest on that."

// Top writes an answer as a table of at most limit rows. An incomplete answer says so above and below. It leads
// with the branches that answered, and its totals and shares are theirs. Beside them are bounds over all branches.
func (p Page) Top(q client.Question, a *client.Answer, limit int) string {
	verdict, brief := p.verdict(a), p.isBrief(a)
	subject := measure(a) + p.scope(q, cmp.Or(a.Since, a.KeptSince), a.Until)
	title := fmt.Sprintf("Top %s by %s", grouped(a.K), subject)
	s := p.paragraph(bold, title)
	whole, style := a.TrafficFigure(), good
	columns := []column{
		{strings.ToUpper(a.By), func(it client.Item) string { return figure(a.By, a.RankedFigure(it)) }},
		{"SHARE", func(it client.Item) string { return percentage(client.Share(a.RankedFigure(it), whole)) }},
	}
	if a.Sort == client.ByRise {
		columns = []column{{"RISE", func(it client.Item) string { return figure(a.By, a.RankedFigure(it)) }}}
	}
	align := strings.Repeat("r", 1+len(columns))
	if a.Status != client.Exact {
		if a.Sort != client.ByRise {
			columns = incompleteColumns(a)
		} else if a.Answered != nil && !a.Unproven() {
			columns = []column{{"ANSWERED", func(it client.Item) string { return figure(a.By, a.AnsweredFigure(it)) }}}
		}
		lead := Lead(a)
		if lead != "" {
			title = "By " + subject
		}
		s, style, align = p.heading(lead, title), warning, strings.Repeat("r", 1+len(columns))
		// The lead has said it already if every row is certain among those that answered, and no more.
		if !brief || slices.ContainsFunc(a.Items, func(it client.Item) bool { return it.Certain || !it.CertainAmongAnswered }) {
			columns, align = append(columns, column{"CERTAIN", certainty}), align+"l"
		}
	}
	hasShares, others := len(columns) > 1 && columns[1].title == "SHARE", append(compareColumns(a), alsoColumns(q, a)...)
	align, columns = align+strings.Repeat("r", len(others)), append(columns, others...)
	header, rows, hasEstimate := []string{"RANK"}, make([][]string, min(limit, len(a.Items))), false
	for _, c := range columns {
		header = append(header, c.title)
	}
	header = append(header, "KEY")
	for i, item := range a.Items[:len(rows)] {
		rows[i] = []string{strconv.Itoa(item.Rank)}
		for _, c := range columns {
			rows[i] = append(rows[i], c.cell(item))
		}
		rows[i] = append(rows[i], item.Key)
		hasEstimate = hasEstimate || slices.ContainsFunc(others, func(c column) bool { return strings.HasPrefix(c.cell(item), about) })
	}

	if turnout := Turnout(a); turnout != "" && !brief {
		s += p.paragraph(plain, turnout)
	}
	s += "\n"
	if len(a.Items) == 0 {
		s += p.paragraph(plain, WhyEmpty(q, a))
	} else {
		s += p.table(align, header, rows)
	}
	if len(rows) < len(a.Items) {
		s += fmt.Sprintf("… and %s more\n", grouped(len(a.Items)-len(rows)))
	}
	s += p.sources(a, max(limit, sourcesShown))
	if a.TrafficIsEstimate {
		s += "\n" + p.paragraph(plain, sampleNote)
	}
	if a.Explain != nil {
		s += "\n" + p.Explanation(a.By, a.Explain)
	}
	s += "\n"
	for _, note := range CompareNotes(a, p.Now) {
		s += p.paragraph(plain, note)
	}
	if outsiders := Outsiders(a); outsiders != "" {
		s += p.paragraph(plain, outsiders)
	}
	if a.UnlistedUpper != nil && *a.UnlistedUpper > 0 && len(rows) == len(a.Items) && (a.Sort == "" || a.Status == client.Exact) {
		kind := "key"
		if q.Depth > 0 {
			kind = "group"
		} else if q.ByPath {
			kind = "path"
		}
		most := amount(a.By, *a.UnlistedUpper, up)
		// Rounded up, a near tie would seem to be above the last row.
		if last := len(a.Items) - 1; a.Status == client.Exact && last >= 0 && most == amount(a.By, a.Items[last].Lower, up) {
			most = "the last row"
		}
		has := "has"
		if a.Sort == client.ByRise {
			has = "has risen by"
		} else if a.Figure(a.By, client.Bounds{Upper: a.UnlistedUpper}).Upper() == nil {
			has = "is known to have"
		}
		s += fmt.Sprintf("No other %s %s more than %s.\n", kind, has, most)
	}
	if hasEstimate && len(a.Missing) > 0 && !brief {
		s += p.paragraph(plain, aboutNote)
	}
	if whole.Kind() != client.ExactFigure && !brief && (len(a.Sources) > 0 || hasShares && len(rows) > 0) {
		s += p.paragraph(plain, shareNote)
	}
	return s + p.coverageNotes(a.Coverage, a.Branches) + p.paragraph(style, verdict) + p.MissingBranches(a.Missing)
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
// status, so that it survives sorting and pasting, and an answer without items
// that is incomplete or has a loss is one row of nothing else. The counters of also follow, then the ratios, the caveats, the turnout, and any comparison.
// An answer that max_age or a standing question has kept is dated by when it was first asked.
func TopRows(a *client.Answer, askedAt time.Time, also ...string) [][]string {
	askedAt = askedAt.Add(-time.Duration(a.AgeSeconds * float64(time.Second)))
	rows := [][]string{append([]string{"rank", "key", "total", "lower", "upper", "certain", "status", "by", "since", "until", "asked_at"}, coverageHeader...)}
	common := append([]string{string(a.Status), measure(a), stamp(cmp.Or(a.Since, a.KeptSince)), stamp(a.Until), stamp(&askedAt)}, coverageCells(a.Coverage)...)
	for _, item := range a.Items {
		row := []string{strconv.Itoa(item.Rank), item.Key, decimal(item.Total), decimal(&item.Lower), decimal(item.Upper), strconv.FormatBool(item.Certain)}
		rows = append(rows, append(row, common...))
	}
	if len(a.Items) == 0 && (a.Status != client.Exact || len(a.WrittenOff) > 0) {
		rows = append(rows, append(make([]string, 6), common...))
	}
	rows = withCaveats(withAlso(rows, a, also), caveatCells(a.Unverified, a.Missing, a.Coverage))
	rows = withLastColumns(withComparison(withTurnout(rows, a), a), func(int) client.Coverage { return a.Coverage })
	return withClosures(withCounted(withEarlierLosses(rows, a.Before), a), func(int) client.Coverage { return a.Coverage })
}
