package display

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// stateClosed is what a table shows for a branch that is down while it is closed.
const stateClosed client.State = "closed"

// Branches writes a line for each branch, then the advice for their warnings, and a count of each state.
func (p Page) Branches(list *client.Branches) string {
	labels := labelNames(list.Branches, func(b client.Branch) map[string]string { return b.Labels })
	states := map[client.State]int{}
	advice := map[string]string{} // by code, from the first branch that has it
	var rows [][]string
	for _, b := range list.Branches {
		state := b.State
		if b.Closed != nil && state == client.StateDown {
			state = stateClosed
		}
		states[state]++
		contact, measured, rtt, loss := "never", "-", "-", "-"
		if b.LastContact != nil {
			contact = age(p.Now.Sub(*b.LastContact).Seconds()) + " ago"
		}
		if b.MeasuredKbps > 0 {
			measured = rate(b.MeasuredKbps)
		}
		if b.RTTMillis > 0 {
			rtt, loss = fmt.Sprintf("%.0f ms", b.RTTMillis), fmt.Sprintf("%.1f%%", 100*b.Loss)
		}
		for _, w := range b.Warnings {
			advice[w.Code] = cmp.Or(advice[w.Code], fmt.Sprintf("%s, as at %s: %s", w.Code, b.Name, w.Advice))
		}
		rows = append(rows, slices.Concat(
			[]string{b.Name, string(state), contact, rate(float64(b.Kbps)), measured, rtt, loss, cmp.Or(b.Transport, "-"), cmp.Or(b.Version, "-")},
			labelValues(b.Labels, labels), []string{warningCodes(b)}))
	}
	header := []string{"NAME", "STATE", "LAST CONTACT", "LINK", "MEASURED", "RTT", "LOSS", "TRANSPORT", "VERSION"}
	for _, label := range labels {
		header = append(header, strings.ToUpper(label))
	}
	s := p.table("llrrrrrll"+strings.Repeat("l", len(labels)), append(header, "WARNINGS"), rows) + "\n"
	for _, code := range slices.Sorted(maps.Keys(advice)) {
		s += p.paragraph(plain, advice[code])
	}
	style := good
	if states[client.StateUp]+states[stateClosed] < len(rows) {
		style = warning
	}
	if doubt := RosterDoubt(list, p.Now); doubt != "" {
		s, style = s+p.paragraph(warning, doubt), warning
	}
	var closed string
	if n := states[stateClosed]; n > 0 {
		closed = ", " + grouped(n) + " closed"
	}
	return s + p.paragraph(style, fmt.Sprintf("%s: %s up, %s down, %s behind%s. Roster version %d.", counted(len(rows), "branch", "branches"),
		grouped(states[client.StateUp]), grouped(states[client.StateDown]), grouped(states[client.StateBehind]), closed, list.RosterVersion))
}

// RosterDoubt says why a list may not be the fleet's newest roster, or is empty.
func RosterDoubt(list *client.Branches, now time.Time) string {
	return strings.TrimSpace(unverifiedNote(list.Unverified, now))
}

// BranchRows returns the branches for CSV, header first. The transport is last, so that the older columns keep their places.
func BranchRows(list *client.Branches) [][]string {
	labels := labelNames(list.Branches, func(b client.Branch) map[string]string { return b.Labels })
	rows := [][]string{slices.Concat([]string{"name", "state", "last_contact", "kbps", "measured_kbps", "rtt_ms", "loss", "version", "warnings"}, labels, []string{"transport"})}
	for _, b := range list.Branches {
		rows = append(rows, slices.Concat([]string{
			b.Name, string(b.State), stamp(b.LastContact), strconv.Itoa(b.Kbps), fmt.Sprintf("%.0f", b.MeasuredKbps),
			fmt.Sprintf("%.0f", b.RTTMillis), fmt.Sprintf("%.4f", b.Loss), b.Version, warningCodes(b),
		}, labelValues(b.Labels, labels), []string{b.Transport}))
	}
	return rows
}

func rate(kbps float64) string {
	if kbps < 1000 {
		return fmt.Sprintf("%.0f Kb/s", kbps)
	}
	return fmt.Sprintf("%.1f Mb/s", kbps/1000)
}

func warningCodes(b client.Branch) string {
	var codes []string
	for _, w := range b.Warnings {
		codes = append(codes, w.Code)
	}
	return strings.Join(codes, " ")
}

// labelNames returns, in order, every label in use but the name, which has a column of its own.
func labelNames[T any](list []T, labels func(T) map[string]string) []string {
	all := map[string]string{}
	for _, entry := range list {
		maps.Copy(all, labels(entry))
	}
	delete(all, "name")
	return slices.Sorted(maps.Keys(all))
}

func labelValues(labels map[string]string, names []string) []string {
	values := make([]string, len(names))
	for i, name := range names {
		values[i] = labels[name]
	}
	return values
}
