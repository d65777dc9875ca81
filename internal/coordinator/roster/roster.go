// Package roster holds what coordinators must remember: which branches there
// are, how far each had got, which certificates are revoked, and hints about the
// views in use. All of it is in one store: fleet.db for a lone coordinator, or
// etcd for several. A Ledger reads and writes that by the rules of package fleetstate.
package roster

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strconv"
	"strings"

	"github.com/fernway/treetop/client"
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
	// closures has, by branch and in order, those of the column closedColumn, which is no label.
	closures map[string][]client.Closure
}

// An Entry is one branch.
type Entry struct {
	Name string
	// Kbps is the link's nominal rate.
	Kbps   int
	Labels map[string]string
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
	if len(r.closures) > 0 {
		rows[0] = append(rows[0], closedColumn)
	}
	for _, entry := range r.Entries {
		row := []string{entry.Name, strconv.Itoa(entry.Kbps)}
		for _, label := range r.Labels {
			row = append(row, entry.Labels[label])
		}
		if len(r.closures) > 0 {
			row = append(row, formatClosures(r.closures[entry.Name]))
		}
		rows = append(rows, row)
	}
	var text bytes.Buffer
	_ = csv.NewWriter(&text).WriteAll(rows) // a Buffer cannot fail
	return text.Bytes()
}
