// Package roster holds what coordinators must remember: which branches there
// are, how far each had got, which certificates are revoked, and hints about the
// views in use. All of it is in one store: fleet.db for a lone coordinator, or
// etcd for several. A Ledger reads and writes that by the rules of package fleetstate.
package roster

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/pki"
)

// MaxBytes bounds a roster's text.
const MaxBytes = 4 << 20

const maxKbps = 100_000_000

// A Roster defines "all branches". It never changes once made.
type Roster struct {
	// Version rises with each change, and is 0 until the roster is stored.
	Version int64
	// Labels lists the columns other than name and kbps, in the file's order.
	Labels []string
	// Entries is sorted by name.
	Entries []Entry
}

// An Entry is one branch.
type Entry struct {
	Name string
	// Kbps is the link's nominal rate.
	Kbps   int
	Labels map[string]string
}

// Parse reads a roster: CSV with a header row of name, kbps and any labels.
func Parse(text []byte) (*Roster, error) {
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("a roster is at most %d bytes", MaxBytes)
	}
	return parse(text)
}

func parse(text []byte) (*Roster, error) {
	text, _ = CutVersion(text)
	reader := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
	header, err := reader.Read()
	if err != nil && err != io.EOF {
		return nil, err
	}
	roster := &Roster{}
	roster.Labels, err = parseHeader(header)
	if err != nil {
		return nil, err
	}
	lines := map[string]int{}
	for {
		row, err := reader.Read()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		entry, err := parseEntry(header, row)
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

// parseHeader trims the header's cells in place and returns the labels among them.
func parseHeader(header []string) (labels []string, err error) {
	for i := range header {
		column := strings.TrimSpace(header[i])
		if slices.Contains(header[:i], column) {
			return nil, fmt.Errorf("the header names the column %q twice", column)
		}
		header[i] = column
		if column != "name" && column != "kbps" {
			labels = append(labels, column)
		}
	}
	if len(header)-len(labels) != 2 {
		return nil, errors.New("the first row must be a header with the columns name and kbps, such as: name,kbps,region")
	}
	for _, label := range labels {
		if len(label) > 64 || item.CheckKey([]byte(label)) != nil || strings.Contains(label, "=") {
			return nil, fmt.Errorf("%q cannot name a label: use 1 to 64 bytes of text without =", label)
		}
	}
	return labels, nil
}

func parseEntry(header, row []string) (Entry, error) {
	entry := Entry{Labels: make(map[string]string, len(header)-2)}
	for i, column := range header {
		cell := strings.TrimSpace(row[i])
		// Labels reach terminals and pages, so they obey the rule for keys.
		if cell != "" && item.CheckKey([]byte(cell)) != nil {
			return entry, fmt.Errorf("%s must be UTF-8 of up to %d bytes with no control characters", column, item.MaxKeyBytes)
		}
		switch column {
		case "name":
			if err := pki.CheckName(cell); err != nil {
				return entry, err
			}
			entry.Name = cell
		case "kbps":
			kbps, err := strconv.Atoi(cell)
			if err != nil || kbps < 1 || kbps > maxKbps {
				return entry, fmt.Errorf("kbps must be a whole number from 1 to %d, not %q", maxKbps, cell)
			}
			entry.Kbps = kbps
		default:
			entry.Labels[column] = cell
		}
	}
	return entry, nil
}

// Find returns the entry of the named branch.
func (r *Roster) Find(name string) (Entry, bool) {
	i, ok := slices.BinarySearchFunc(r.Entries, name, func(e Entry, name string) int { return strings.Compare(e.Name, name) })
	if !ok {
		return Entry{}, false
	}
	return r.Entries[i], true
}

// Values maps each label to its values, sorted.
func (r *Roster) Values() map[string][]string {
	values := make(map[string][]string, len(r.Labels))
	for _, label := range r.Labels {
		all := make([]string, len(r.Entries))
		for i, entry := range r.Entries {
			all[i] = entry.Labels[label]
		}
		slices.Sort(all)
		values[label] = slices.Compact(all)
	}
	return values
}

// CSV returns the roster in a canonical form that Parse reads back.
func (r *Roster) CSV() []byte {
	rows := [][]string{append([]string{"name", "kbps"}, r.Labels...)}
	for _, entry := range r.Entries {
		row := []string{entry.Name, strconv.Itoa(entry.Kbps)}
		for _, label := range r.Labels {
			row = append(row, entry.Labels[label])
		}
		rows = append(rows, row)
	}
	var text bytes.Buffer
	_ = csv.NewWriter(&text).WriteAll(rows) // a Buffer cannot fail
	return text.Bytes()
}
