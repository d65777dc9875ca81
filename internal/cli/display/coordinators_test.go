package display

import (
	"testing"

	"github.com/fernway/treetop/client"
)

func TestATableOfCoordinatorsHasEachRoleAndTheMirrorsAge(t *testing.T) {
	got := (Page{}).Coordinators(&client.Coordinators{Coordinators: []client.Coordinator{
		{URL: "http://a", Role: client.RoleStandby, Self: true, Reached: 2400},
		{URL: "http://b", Role: client.RoleActive, Reached: 2399, MirrorAgeSeconds: new(0.25)},
		{URL: "http://c", Role: client.RoleUnreachable},
	}})
	const want = `COORDINATOR  ROLE         BRANCHES  MIRROR'S AGE
http://a     standby         2,400  (this one)
http://b     active          2,399  0.2 s
http://c     unreachable         -  none
`
	if got != want {
		t.Errorf("got\n%s", got)
	}
}
