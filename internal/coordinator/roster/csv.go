package roster

// Reading a roster from CSV: as people save it, and as it is stored.

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/textfile"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A dialect is a separator of cells, and the marks that group digits in the locales that use it.
// Any other mark might be a decimal point, so a number that has it is refused.
type dialect struct {
	separator rune
	grouping  string
}

// anyGrouping has the marks that are a decimal point nowhere.
const anyGrouping = " '’\u00a0\u202f"

var dialects = []dialect{{',', "," + anyGrouping}, {';', "." + anyGrouping}, {'\t', anyGrouping}, {'|', anyGrouping}}

var (
	// versionLine matches what WithVersion adds, also after a spreadsheet has quoted and padded it.
	versionLine = regexp.MustCompile(`(?m)^[",;|\t ]*# edited from roster version ([0-9]{1,18})[",;|\t ]*$`)
	wholeNumber = regexp.MustCompile(`^([0-9]+|[0-9]{1,3}(?:[^0-9][0-9]{3})+)(?:[.,]00?)?$`)
)

// WithVersion adds a line to a roster's CSV that says which version it is, so
// that an edited copy can be stored on the condition that it is still current.
func WithVersion(text []byte, version int64) []byte {
	return fmt.Appendf(text, "# edited from roster version %d\n", version)
}

// CutVersion returns a file in UTF-8 with that line blanked out, and its version or 0.
func CutVersion(text []byte) (csv []byte, version int64) {
	text = textfile.Decode(text)
	if match := versionLine.FindSubmatch(text); match != nil {
		version, _ = strconv.ParseInt(string(match[1]), 10, 64) // 18 digits fit
		text = versionLine.ReplaceAll(text, nil)
	}
	return text, version
}

// Parse reads a roster that a person or a spreadsheet has saved: a header row of name, kbps and
// any labels, and then a row for each branch.
func Parse(text []byte) (*Roster, error) {
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("a roster is at most %d bytes", MaxBytes)
	}
	text, _ = CutVersion(text)
	if bytes.IndexByte(text, 0) >= 0 {
		return nil, errors.New("this is a workbook, or UTF-16 with no byte-order mark: save it as CSV in UTF-8")
	}
	roster, err := parse(text)
	if err != nil {
		return nil, err
	}
	for _, label := range roster.Labels {
		unifySpelling(roster.Entries, label)
	}
	if err := roster.takeClosures(); err != nil {
		return nil, err
	}
	return roster, nil
}

// unifySpelling gives the values of a label that look alike their commonest spelling.
func unifySpelling(entries []Entry, label string) {
	uses, commonest := map[string]int{}, map[string]string{}
	for _, entry := range entries {
		value := entry.Labels[label]
		uses[value]++
		if best, ok := commonest[textfile.Fold(value)]; !ok || uses[value] > uses[best] {
			commonest[textfile.Fold(value)] = value
		}
	}
	for _, entry := range entries {
		entry.Labels[label] = commonest[textfile.Fold(entry.Labels[label])]
	}
}

// parse reads UTF-8 and changes no label, so that a stored roster comes back as it was.
func parse(text []byte) (*Roster, error) {
	sheet, err := findHeader(text)
	if err != nil {
		return nil, err
	}
	roster := &Roster{}
	roster.Labels, err = sheet.labels()
	if err != nil {
		return nil, err
	}
	lines := map[string]int{}
	for {
		row, err := sheet.next()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		line, _ := sheet.reader.FieldPos(0)
		entry, err := sheet.entry(row)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if first, ok := lines[entry.Name]; ok {
			return nil, fmt.Errorf("line %d: %q is already on line %d", line, entry.Name, first)
		}
		lines[entry.Name] = line
		roster.Entries = append(roster.Entries, entry)
	}
	if n := len(roster.Entries); n == 0 || n > item.MaxBranches {
		return nil, fmt.Errorf("a roster must list 1 to %d branches, not %d", item.MaxBranches, n)
	}
	slices.SortFunc(roster.Entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return roster, nil
}

// A sheet is a roster's text, read as far as its header.
type sheet struct {
	dialect
	reader *csv.Reader
	header []string
	// cells counts those of the entries so far, with the ones that short rows leave out.
	cells int
}

// findHeader tries each dialect. Before the header there may be rows of one cell, such as a title,
// Excel's "sep=;" or PowerShell's "#TYPE". No branch fits in one cell, so none is passed over.
func findHeader(text []byte) (*sheet, error) {
	for _, d := range dialects {
		s := &sheet{dialect: d, reader: csv.NewReader(bytes.NewReader(text))}
		s.reader.Comma, s.reader.FieldsPerRecord, s.reader.TrimLeadingSpace = d.separator, -1, d.separator != '\t'
		row, err := s.next()
		for err == nil && filled(row) == 1 {
			row, err = s.next()
		}
		if err == nil && findColumn(row, "name") && findColumn(row, "kbps") {
			s.header = row
			return s, nil
		}
	}
	first, _, _ := bytes.Cut(bytes.TrimSpace(text), []byte("\n"))
	return nil, fmt.Errorf("the first row must be a header with the columns name and kbps, separated by commas, semicolons or tabs, such as name,kbps,region; it is %.80q", first)
}

// findColumn reports whether a header has a column in any case, and gives it its usual spelling.
func findColumn(header []string, column string) bool {
	i := slices.IndexFunc(header, func(cell string) bool { return strings.EqualFold(cell, column) })
	if i >= 0 && !slices.Contains(header, column) {
		header[i] = column
	}
	return i >= 0
}

// next returns the next row that is not empty, with its cells trimmed.
func (s *sheet) next() ([]string, error) {
	for {
		row, err := s.reader.Read()
		for i := range row {
			row[i] = strings.TrimSpace(row[i])
		}
		if err != nil || filled(row) > 0 {
			return row, err
		}
	}
}

func filled(row []string) (cells int) {
	for _, cell := range row {
		if cell != "" {
			cells++
		}
	}
	return cells
}

func (s *sheet) labels() (labels []string, _ error) {
	seen := map[string]bool{}
	for _, column := range s.header {
		switch {
		case column == "":
		case seen[column]:
			return nil, fmt.Errorf("the header names the column %q twice", column)
		case len(column) > 64 || item.CheckKey([]byte(column)) != nil || strings.Contains(column, "="):
			return nil, fmt.Errorf("%.80q cannot name a label: use 1 to 64 bytes of UTF-8 without =", column)
		case column != "name" && column != "kbps":
			labels = append(labels, column)
		}
		seen[column] = true
	}
	return labels, nil
}

// entry takes the cells that a short row leaves out for empty ones, as Excel means them.
func (s *sheet) entry(row []string) (entry Entry, err error) {
	s.cells += len(s.header)
	if s.cells > MaxBytes {
		return entry, fmt.Errorf("a roster has at most %d cells", MaxBytes)
	}
	entry.Labels = make(map[string]string, len(s.header)-2)
	for i := range max(len(s.header), len(row)) {
		switch column, cell := cellAt(s.header, i), cellAt(row, i); {
		case column == "" && cell == "":
		case column == "":
			err = fmt.Errorf("%.40q is in column %d, which has no header: name the column, or quote a cell that has a %q in it", cell, i+1, s.separator)
		case !utf8.ValidString(cell):
			err = fmt.Errorf("the %s %.40q is not UTF-8: save the file as CSV in UTF-8", column, cell)
		case cell != "" && item.CheckKey([]byte(cell)) != nil:
			// Labels reach terminals and pages, so they obey the rule for keys.
			err = fmt.Errorf("%s must be up to %d bytes with no control characters", column, item.MaxKeyBytes)
		case column == "name":
			entry.Name, err = cell, pki.CheckName(cell)
		case column == "kbps":
			entry.Kbps, err = s.kbps(cell)
		default:
			entry.Labels[column] = cell
		}
		if err != nil {
			return entry, err
		}
	}
	return entry, nil
}

func cellAt(row []string, i int) string {
	if i < len(row) {
		return row[i]
	}
	return ""
}

// kbps reads a rate as a cell may show it: 2000, 2,000 or 2000.00.
func (d dialect) kbps(cell string) (int, error) {
	var groups []string
	if match := wholeNumber.FindStringSubmatch(cell); match != nil {
		groups = strings.FieldsFunc(match[1], func(r rune) bool { return strings.ContainsRune(d.grouping, r) })
	}
	kbps, err := strconv.Atoi(strings.Join(groups, ""))
	if err != nil || kbps < 1 || kbps > maxKbps {
		return 0, fmt.Errorf("kbps must be a whole number from 1 to %d, with no unit, decimal point or thousands separator, not %.40q", maxKbps, cell)
	}
	return kbps, nil
}
