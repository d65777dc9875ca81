package branch

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestARefusedStandInRecordsNoLoss(t *testing.T) {
	t.Parallel()
	n := start(t)
	want(t, post(t, n, "", "key\trequests\n/full\t1125899906842623\n"), "200", `"seq":1`)
	for _, c := range []struct {
		body, isNew  string
		status, owed int
	}{
		{"key\trequests\n/a\tmany\n", "", 400, 0},
		{"key\trequests\n/full\t1\n", "", 400, 0},
		{"key\trequests\n", "true", 400, 0},
		{"key\trequests\n", "", 200, 1},
	} {
		request, err := http.NewRequest("POST", n.URL()+"/v1/updates?producer=p&batch=1", strings.NewReader(c.body))
		check(t, err)
		request.Header = http.Header{"Content-Type": {typeTSV}, client.LossHeader: {"1"}, client.NewBatchHeader: {c.isNew}}
		reply, err := http.DefaultClient.Do(request)
		check(t, err)
		check(t, reply.Body.Close())
		if owed := n.store.Health().Owed; reply.StatusCode != c.status || len(owed) != c.owed {
			t.Fatalf("%+v got %d, and the branch is owed %v", c, reply.StatusCode, owed)
		}
	}
}

func TestNoProducerBeginsUnderTheNameOfAReport(t *testing.T) {
	t.Parallel()
	n := start(t)
	want(t, post(t, n, "?producer=p.lost-7&batch=2", "key\trequests\n"), "409", "")
	want(t, post(t, n, "?producer=p.lost-7&batch=1", oneUpdate), "400", "another name")
	if !n.store.Health().Behind {
		t.Error("a batch has undone the report of a loss")
	}
}

func TestACopyWaitsForProducersThatAreNamedLikeReports(t *testing.T) {
	m := newMachine(t)
	b := m.send("shop.lost-and-found")
	_, err := b.store.Apply(t.Context(), b.store.NewBatch("shop.lost-1", 1)) // as an earlier release allowed
	check(t, err)
	b.stop()
	m.ProgressFile += ".lost"
	b = m.send()
	check(t, b.store.Owe(map[string]uint64{"p": 4}))
	if unheard := b.store.Health().Unheard; !slices.Equal(unheard, []string{"p", "q", "shop.lost-1", "shop.lost-and-found"}) {
		t.Errorf("it waits for %v", unheard)
	}
}
