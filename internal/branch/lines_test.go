package branch

import (
	"net/http"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestABadAccountOfLinesIsRefused(t *testing.T) {
	for _, texts := range [][]string{
		{""}, {"{}", "{}"}, {"{} {}"}, {`{"gap":[]}`}, {`{"ended":[2,1]}`}, {`{"ended":[-1,1]}`}, {`{"ended":[1]}`}, {`{"strays":[1,1]}`},
		{`{"ended":"2027-01-01T00:00:00Z"}`}, {`{"gaps":[{"since":2,"until":1}]}`}, {`{"gaps":[{},{},{},{},{},{},{},{},{}]}`},
	} {
		if lines, err := readLines(http.Header{client.LinesHeader: texts}); err == nil {
			t.Errorf("%q is read as %v", texts, lines)
		}
	}
}

func TestOnlyAnOldShipperIsRefusedForGivingNoTimes(t *testing.T) {
	n := start(t)
	const tsv, goAgent = "key\trequests\n", "Go-http-client/1.1"
	want(t, post(t, n, "?producer=announced&batch=1", tsv), "200", "")
	for _, c := range []struct {
		producer, agent, lines string
		seen                   bool
		status                 int
	}{
		{"nginx.aaaaaaaa", goAgent, "", true, 426},
		{"announced.aaaaaaaa", goAgent, "", false, 426},
		{"nginx.bbbbbbbb", goAgent, "{}", true, 200},
		{"nginx.cccccccc", "curl/8", "", true, 200},
		{"billing.frontend", goAgent, "", false, 200},
	} {
		request, err := http.NewRequest("POST", n.URL()+"/v1/updates?batch=1&producer="+c.producer, strings.NewReader(tsv))
		check(t, err)
		request.Header = http.Header{"Content-Type": {typeTSV}, "User-Agent": {c.agent}}
		if c.lines != "" {
			request.Header.Set(client.LinesHeader, c.lines)
		}
		if c.seen {
			request.Header.Set(client.NamesakesHeader, client.Namesakes{}.Seen(c.producer))
		}
		reply, err := http.DefaultClient.Do(request)
		check(t, err)
		reply.Body.Close()
		if applied := n.store.NextBatch(c.producer) == 2; reply.StatusCode != c.status || applied != (c.status == 200) {
			t.Errorf("%+v got %d; applied: %t", c, reply.StatusCode, applied)
		}
	}
}
