package display

import (
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func TestABranchThatIsLeftOutIsNotSaidToCount(t *testing.T) {
	for _, m := range []client.Missing{{Gap: true, Detail: "its rises are unknown"}, {Lost: &client.Loss{}}} {
		for _, m.Silent = range []bool{false, true} {
			m.Branch, m.Reason = "b", client.Behind
			got := Verdict(&client.Answer{Status: client.Incomplete, Branches: 2, Missing: []client.Missing{m}}, time.Now())
			if strings.Contains(got, "counts with") == m.Silent || !strings.Contains(got, "(b: "+m.Detail) {
				t.Errorf("with silent %t: %s", m.Silent, got)
			}
		}
	}
}
