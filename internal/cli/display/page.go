package display

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/jedib0t/go-pretty/v6/text"

	"github.com/fernway/treetop/client"
)

// A Page says where and when a table is read.
type Page struct {
	// Now is the reader's present, in the reader's time zone.
	Now time.Time
	// Width is the terminal's. With 0 no key is shortened and no sentence wrapped.
	Width int
	Color bool
	// Details has an incomplete answer say all that is known of the missing branches.
	Details bool
}

// The SGR codes that a Page uses.
const (
	plain   = ""
	bold    = "1"
	good    = "1;32"
	warning = "1;33"
)

func (p Page) paint(style, s string) string {
	if !p.Color || style == plain {
		return s
	}
	return "\x1b[" + style + "m" + s + "\x1b[0m"
}

// paragraph writes s, wrapped to the page.
func (p Page) paragraph(style, s string) string {
	lines := []string{Safe(s)}
	if p.Width > 0 {
		lines = strings.Split(text.WrapSoft(lines[0], p.Width), "\n")
	}
	var b strings.Builder
	for _, line := range lines {
		b.WriteString(p.paint(style, strings.TrimRight(line, " ")) + "\n")
	}
	return b.String()
}

// table lays out rows under a header. align has an 'l' or an 'r' for each
// column but the last. The last holds whatever may be long or hostile, where it
// can neither push the figures aside nor, written right to left, reorder them.
func (p Page) table(align string, header []string, rows [][]string) string {
	rows = slices.Insert(rows, 0, header)
	w := table.NewWriter()
	w.SetStyle(table.Style{Box: table.BoxStyle{PaddingRight: "  "}})
	var columns []table.ColumnConfig
	for i, a := range align {
		if a == 'r' {
			columns = append(columns, table.ColumnConfig{Number: i + 1, Align: text.AlignRight})
		}
	}
	w.SetColumnConfigs(columns)
	for _, row := range rows {
		var cells table.Row
		for _, cell := range row[:len(align)] {
			cells = append(cells, Safe(cell))
		}
		w.AppendRow(cells)
	}
	var b strings.Builder
	for i, line := range strings.Split(w.Render(), "\n") {
		last := Safe(rows[i][len(align)])
		if p.Width > 0 {
			last = shorten(last, max(24, p.Width-text.StringWidth(line)))
		}
		line = strings.TrimRight(line+last, " ")
		if i == 0 {
			line = p.paint(bold, line)
		}
		b.WriteString(line + "\n")
	}
	return b.String()
}

// shorten cuts the middle out of s, since both ends of a URL tell more.
func shorten(s string, width int) string {
	if text.StringWidth(s) <= width {
		return s
	}
	runes := []rune(s)
	head, tail := 0, len(runes)
	for used := 1; used+text.RuneWidth(runes[head]) <= width/2; head++ {
		used += text.RuneWidth(runes[head])
	}
	for used := 0; used+text.RuneWidth(runes[tail-1]) <= width-width/2; tail-- {
		used += text.RuneWidth(runes[tail-1])
	}
	return string(runes[:head]) + "…" + string(runes[tail:])
}

// scope describes what a question covered, with the window that the answer says it used.
func (p Page) scope(q client.Question, since, until *time.Time) string {
	var s string
	if q.Of != "" {
		s += ", of " + q.Of
	}
	if q.Prefix != "" {
		s += fmt.Sprintf(", keys under %s", q.Prefix)
	}
	for _, part := range []struct {
		start, between string
		texts          []string
	}{{", containing ", " and ", q.Contains}, {", without ", " or ", q.Exclude}, {", ending in ", " or ", q.Suffix}} {
		if len(part.texts) > 0 {
			s += part.start + strings.Join(part.texts, part.between)
		}
	}
	if q.ByPath {
		s += ", by path"
	}
	if q.Depth > 0 {
		s += fmt.Sprintf(", grouped at depth %d", q.Depth)
	}
	if len(q.Where) > 0 {
		s += ", where " + strings.Join(q.Where, ", ")
	}
	switch {
	case since != nil && until != nil:
		s += fmt.Sprintf(", from %s to %s", moment(*since, p.Now), moment(*until, p.Now))
	case since != nil:
		s += ", since " + moment(*since, p.Now)
	case until != nil:
		s += ", until " + moment(*until, p.Now)
	}
	if until != nil && until.After(p.Now) {
		s += " so far"
	}
	if since != nil && q.Since.IsZero() && q.Last == 0 {
		s += " (all that is kept)"
	}
	return s
}
