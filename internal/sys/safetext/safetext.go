// Package safetext writes text that outsiders chose, so that it cannot act on a terminal or a spreadsheet.
package safetext

import (
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf16"
)

// blankBraille is a symbol to Unicode, and a space to a reader.
const blankBraille = '\u2800'

// Safe spells out, as \uXXXX, every character that would not simply show as
// itself: controls, bidirectional overrides, and the invisible.
func Safe(text string) string {
	var b strings.Builder
	for _, r := range text {
		if unicode.IsPrint(r) && r != blankBraille && !unicode.In(r, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector) {
			b.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&b, `\u%04x`, unit)
		}
	}
	return b.String()
}

// formula matches where a spreadsheet might start to calculate. Where the
// comma is the decimal mark, spreadsheets also begin a cell after a semicolon.
var formula = regexp.MustCompile(`(^|;)([ "]*[=+\-@＝＋－＠])`)

// CSV writes rows, with an apostrophe before anything that looks like a formula.
func CSV(w io.Writer, rows [][]string) error {
	out := csv.NewWriter(w)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = formula.ReplaceAllString(Safe(cell), "$1'$2")
		}
		if err := out.Write(cells); err != nil {
			return err
		}
	}
	out.Flush()
	return out.Error()
}
