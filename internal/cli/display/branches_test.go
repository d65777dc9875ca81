package display

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestAListOfBranchesSaysThatItIsUnverified(t *testing.T) {
	list := &client.Branches{Branches: []client.Branch{{Name: "hull", State: client.StateUp}}, Unverified: &client.Unverified{Reason: "no etcd"}}
	if table := (Page{}).Branches(list); !strings.Contains(table, "no etcd") {
		t.Error(table)
	}
}
