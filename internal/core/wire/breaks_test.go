package wire

import (
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/mutation"
)

// Each breaks one of the rules by which both ends have the same template.
func TestEachMutationIsCaught(t *testing.T) {
	for _, m := range []mutation.Mutation{
		{Name: "a late request uses a newer template", File: "shorthand.go", Old: "c.slots[p.from].serial >= a.serial", New: "false"},
		{Name: "a late reply fills a slot", File: "shorthand.go", Old: " && c.slots[p.into].serial < serial", New: ""},
		{Name: "a slot in use is taken", File: "slots.go", Old: "c.slots[j].held == 0 && ", New: ""},
		{Name: "a slot in use is freed", File: "slots.go", Old: "c.slots[i].held == 0 && ", New: ""},
		{Name: "a call that was given up leaves its template", File: "slots.go", Old: "if keep && ", New: "if "},
		{Name: "a call that was given up goes on using its slots", File: "slots.go", Old: "if !x.read {", New: "if false {"},
		{Name: "a reply shares a template's bytes", File: "fields.go", Old: "if lent && ", New: "if false && lent && "},
	} {
		m.Check(t, "", ".")
	}
}
