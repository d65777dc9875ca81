package answer

import (
	"cmp"
	"fmt"
	"net/url"
	"strings"
	"testing"
)

func TestSelectIgnoresCaseAndRefusesUnknownValues(t *testing.T) {
	r := &Roster{Labels: []string{"Region"}}
	for _, row := range [][2]string{{"Hull", "North"}, {"bath", "süd"}, {"hull", "north"}, {"york", ""}} {
		r.Entries = append(r.Entries, Entry{Name: row[0], Labels: map[string]string{"Region": row[1]}})
	}
	for query, want := range map[string]string{
		"region=north":              "[0 2]",
		"Region=NORTH&Region=SÜD":   "[0 1 2]",
		"Region=north&region=süd":   "[0 1 2]",
		"region=":                   "[3]",
		"name=hull":                 "[2]",
		"Name=York&Name=bath":       "[1 3]",
		"region=north&region=nroth": `the Region "nroth"`,
		"name=york&name=leeds":      `the name "leeds"`,
		"name=york&region=north":    "such a name and region",
		"name!=hull&name!=york":     "[0 1]",
		"region=north&Name!=hull":   "[0]",
		"region!=NORTH":             "[1 3]",
		"name!=leeds":               `the name "leeds"`,
		"name=york&name!=york":      "leaves out every branch",
		"town!=york":                `no label "town"`,
		"town=york":                 `no label "town"`,
	} {
		where, _ := url.ParseQuery(query)
		places, err := r.Select(where)
		if got := fmt.Sprint(cmp.Or[any](r.CheckValues(where), err, fmt.Sprint(places))); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", query, got, want)
		}
	}
}
