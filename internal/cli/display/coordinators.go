package display

import (
	"fmt"
	"strconv"

	"github.com/fernway/treetop/client"
)

// Coordinators returns a table with a row for each.
func (p Page) Coordinators(list *client.Coordinators) string {
	var rows [][]string
	for _, c := range list.Coordinators {
		reached, mirror := grouped(c.Reached), "none"
		if c.Role == client.RoleUnreachable {
			reached = "-"
		}
		if c.Self {
			mirror = "(this one)"
		} else if c.MirrorAgeSeconds != nil {
			mirror = fmt.Sprintf("%.1f s", *c.MirrorAgeSeconds)
		}
		rows = append(rows, []string{Safe(c.URL), Safe(string(c.Role)), reached, mirror})
	}
	return p.table("llr", []string{"COORDINATOR", "ROLE", "BRANCHES", "MIRROR'S AGE"}, rows)
}

// CoordinatorRows returns the same for CSV.
func CoordinatorRows(list *client.Coordinators) [][]string {
	rows := [][]string{{"url", "role", "self", "branches_reached", "mirror_age_seconds"}}
	for _, c := range list.Coordinators {
		var age string
		if c.MirrorAgeSeconds != nil {
			age = strconv.FormatFloat(*c.MirrorAgeSeconds, 'f', 3, 64)
		}
		rows = append(rows, []string{c.URL, string(c.Role), strconv.FormatBool(c.Self), strconv.Itoa(c.Reached), age})
	}
	return rows
}
