//go:build e2e

package e2e

import (
	"os"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestEveryKindOfQuestionProvesTheTopOfThoseThatAnswered(t *testing.T) {
	r := newRig(t, 1, "b1", "b2", "never")
	r.setHour(0)
	c := r.coordinator(0)
	for _, name := range []string{"b1", "b2"} {
		b := r.branch(name)
		c.await(name, client.StateUp)
		b.send("p", 1, "/d/a.js", 10)
		b.send("p", 2, "/"+name+"/own.js", 15)
	}
	for query, first := range map[string]string{"": "/d/a.js", window(0, 1): "/d/a.js", "depth=2": "/d/", "suffix=.js&also=bytes_saved": "/d/a.js"} {
		a := c.top("k=2&" + query)
		if a.Status != client.Incomplete || a.UnlistedUpper != nil || a.Answered.Branches != 2 || !a.Answered.Proven || len(a.Items) != 2 {
			t.Fatalf("%q: %s, with %+v", query, summary(a), a.Answered)
		}
		if it := a.Items[0]; it.Key != first || it.Certain || !it.CertainAmongAnswered || *it.AnsweredTotal() != 20 || *it.NeededToDisplace != 5 || !a.Items[1].CertainAmongAnswered {
			t.Errorf("%q: %+v", query, a.Items)
		}
	}
	c.want("k=1&where=name!=never", "exact /d/a.js=20")
}

func TestAReportSurvivesADeadMachine(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.setHour(0)
	c, b1, b2 := r.coordinator(0), r.branch("b1"), r.branch("b2")
	c.await("b1", client.StateUp)
	c.await("b2", client.StateUp)
	b1.send("p", 1, "/a", 1)
	b2.send("p", 1, "/gone", 100)
	c.want("", "exact /gone=100 /a=1")
	b2.stop()
	c.await("b2", client.StateDown)
	r.check(os.RemoveAll(r.path("b2")))

	r.setHour(2)
	b2 = r.branch("b2")
	c.await("b2", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b2", "the machine died"))(t)
	r.setHour(3)
	b2.send("q", 1, "/new", 7)
	a := c.top("k=1&" + window(0, 4))
	if len(a.Missing) != 1 || a.Missing[0].Reason != client.Behind || a.Missing[0].Lost == nil || a.Missing[0].Lost.Since != nil || a.UnlistedUpper == nil {
		t.Fatalf("%s, with %+v", summary(a), a.Missing)
	}
	// Without b2, which is listed as missing, the top is /a.
	if it := a.Items[0]; it.Key != "/new" || it.Lower != 7 || *it.Upper != 7 || it.Total != nil || !it.Certain || it.CertainAmongAnswered {
		t.Errorf("%+v", it)
	}
	c.want(window(3, 4), "exact /new=7")

	// The report that stands in for it still tells of the loss.
	b2.stop()
	c.await("b2", client.StateDown)
	a = c.top("k=1&" + window(0, 4))
	if m := a.Missing[0]; m.Why() != "unreachable" || m.Lost == nil || m.Answered() || a.Answered.Branches != 1 || a.UnlistedUpper == nil {
		t.Errorf("%s, with %+v", summary(a), m)
	}
}
