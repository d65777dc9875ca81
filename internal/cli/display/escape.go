// Package display writes answers for people and for their tools: as tables,
// JSON and CSV. Outsiders choose the keys, so nothing that a node sends leaves
// this package able to act on a terminal or a spreadsheet.
package display

import (
	"encoding/json"
	"io"
	"strings"

	"github.com/fernway/treetop/internal/sys/safetext"
)

// Safe spells out every character that would not simply show as itself.
func Safe(text string) string { return safetext.Safe(text) }

// SafeLines is Safe for text whose line breaks are our own.
func SafeLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = Safe(line)
	}
	return strings.Join(lines, "\n")
}

// JSON writes v, on one line unless indent is set. Safe's escapes are also
// JSON's, so this is the one format from which every key comes back unchanged.
func JSON(w io.Writer, v any, indent bool) error {
	var b strings.Builder
	encoder := json.NewEncoder(&b)
	encoder.SetEscapeHTML(false)
	if indent {
		encoder.SetIndent("", "  ")
	}
	if err := encoder.Encode(v); err != nil {
		return err
	}
	_, err := io.WriteString(w, SafeLines(b.String()))
	return err
}

// CSV writes rows that no spreadsheet takes for formulas.
func CSV(w io.Writer, rows [][]string) error { return safetext.CSV(w, rows) }
