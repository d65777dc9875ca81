package shops

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/fernway/treetop/client"
)

// A row is one of a report, whether that came as JSON or as CSV.
type row struct {
	// kind is total, group, branch, day or object.
	month, kind, name string
	status            client.Status
	// counts lacks those of which the row says nothing.
	counts map[string]uint64
	// group is a branch's.
	group string
}

func rowsOfJSON(body string) (rows []row, err error) {
	var first client.Report
	err = json.Unmarshal([]byte(body), &first)
	for r := &first; r != nil; r = r.Before {
		for _, part := range []struct {
			kind string
			rows []client.ReportRow
		}{{"total", []client.ReportRow{r.Total}}, {"group", r.Groups}, {"branch", r.Branches}, {"day", r.Days}} {
			for _, given := range part.rows {
				one := row{r.Month, part.kind, given.Name, client.Exact, map[string]uint64{}, given.Labels[r.Group]}
				if given.Missing > 0 || r.Unverified != nil {
					one.status = client.Incomplete
				} else if given.Stored > 0 {
					one.status = client.Stored
				}
				for name, count := range given.Counts {
					one.counts[name] = uint64(count)
				}
				rows = append(rows, one)
			}
		}
		// The report's own status is a claim on its total too.
		rows = append(rows, row{r.Month, "total", "", r.Status, rows[slices.IndexFunc(rows, func(one row) bool { return one.month == r.Month })].counts, ""})
		for _, object := range r.Top.Objects {
			rows = append(rows, row{r.Month, "object", object.Key, r.Top.Status, map[string]uint64{r.Top.By: uint64(object.Value)}, ""})
		}
	}
	return rows, err
}

// readCSV returns the cells of each line but the first, by their headings.
func readCSV(body string) (rows []map[string]string, _ error) {
	lines, err := csv.NewReader(strings.NewReader(body)).ReadAll()
	if err != nil || len(lines) == 0 {
		return nil, cmp.Or(err, errors.New("it is empty"))
	}
	for _, line := range lines[1:] {
		cells := map[string]string{}
		for i, heading := range lines[0] {
			cells[heading] = line[i]
		}
		rows = append(rows, cells)
	}
	return rows, nil
}

func rowsOfCSV(body string) (rows []row, _ error) {
	lines, err := readCSV(body)
	if err != nil || len(lines) == 0 {
		return nil, cmp.Or(err, errors.New("it has no rows"))
	}
	for _, cells := range lines {
		one := row{cells["month"], cells["row"], cells["name"], client.Status(cells["status"]), map[string]uint64{}, cells["group"]}
		for _, name := range counters {
			if count, err := strconv.ParseUint(cells[name], 10, 64); err == nil {
				one.counts[name] = count
			} else if cells[name] != "" {
				return nil, err
			}
		}
		rows = append(rows, one)
	}
	return rows, nil
}

// report holds every row of a report to what its shops had acknowledged.
func (j *judge) report(x *Reply) {
	read := rowsOfJSON
	if x.query().Get("format") == "csv" {
		read = rowsOfCSV
	}
	rows, err := read(x.Body)
	if !j.ofReply(x, Reports, err == nil, "it cannot be read: %v", err) {
		return
	}
	byMonth := map[string][]row{}
	for _, one := range rows {
		byMonth[one.month] = append(byMonth[one.month], one)
	}
	if asked := x.query().Get("month"); asked != "" {
		j.ofReply(x, Reports, rows[0].month == asked, "it is about %s", rows[0].month)
	}
	for _, month := range slices.Sorted(maps.Keys(byMonth)) {
		j.month(x, j.named(month), byMonth[month])
	}
}

func (j *judge) month(x *Reply, p period, rows []row) {
	statuses, unlabelled, chosen := map[string]client.Status{}, map[string]bool{}, j.chosen(x)
	for _, one := range rows {
		if one.kind == "branch" {
			// A removed shop whose labels are not known may be in any part of the fleet.
			fair := statuses[one.name] == "" && (slices.Contains(chosen, one.name) || j.did(remove, one.name, x.Received))
			j.ofReply(x, Reports, fair, "it has %s twice, or was not asked about it", one.name)
			statuses[one.name], unlabelled[one.name] = one.status, one.group == "" && j.did(remove, one.name, x.Received)
		}
	}
	for _, shop := range chosen {
		if statuses[shop] == "" {
			j.leftOut(x, shop, p, strings.Contains(x.Body, shop))
		}
	}
	// sum adds up the report's shops that pass a test. What headquarters has stored may lack what it has never heard of.
	sum := func(p period, stored bool, passes func(shop string) bool) (t truth) {
		for shop, status := range statuses {
			known := x.Sent
			if stored || status != client.Exact {
				known = j.heardUntil(x, shop)
			}
			if passes(shop) {
				j.add(&t, x, shop, p, known)
			}
		}
		return t
	}
	all := func(string) bool { return true }
	groups, objects, top := map[string]bool{}, map[string]uint64{}, row{}
	for _, one := range rows {
		switch name := strings.ToLower(one.name); one.kind {
		case "total":
			j.row(x, Reports, one, sum(p, false, all))
		case "branch":
			j.row(x, Reports, one, sum(p, false, func(shop string) bool { return shop == one.name }))
		case "day":
			j.row(x, Reports, one, sum(j.named(one.name), true, all))
		case "group":
			j.ofReply(x, Reports, !groups[name], "it has two rows for the region %s", name)
			groups[name] = true
			// Removed shops whose labels are not known have a row without a name. Their own regions' rows must then not claim to be whole.
			j.row(x, Reports, one, sum(p, false, func(shop string) bool { return j.regionOf(x, shop) == name || name == "" && unlabelled[shop] }))
		case "object":
			top = one
			objects[one.name] = one.counts[cmp.Or(x.query().Get("by"), "bytes_saved")]
		}
	}
	if len(objects) > 0 {
		k, _ := strconv.Atoi(cmp.Or(x.query().Get("k"), "20"))
		counter := slices.Index(counters[:], cmp.Or(x.query().Get("by"), "bytes_saved"))
		j.objects(x, Reports, objects, k, counter, sum(p, top.status != client.Exact, all), top.status != client.Incomplete)
	}
}

func (j *judge) row(x *Reply, promise string, one row, t truth) {
	whole := one.status != client.Incomplete
	j.ofReply(x, promise, !whole || !t.gap, "%s the %s %s is %s, though a log has a gap then", one.month, one.kind, one.name, one.status)
	for counter, name := range counters {
		count, least, most := one.counts[name], t.total.least[counter], t.total.most[counter]
		if !j.ofReply(x, promise, count <= most && (!whole || count >= least),
			"%s the %s %s is %s with %d %s, of which %d were acknowledged and %d sent", one.month, one.kind, one.name, one.status, count, name, least, most) {
			return
		}
	}
}
