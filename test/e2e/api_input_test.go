//go:build e2e

package e2e

import (
	"net/url"
	"strings"
	"testing"
)

func TestProbesAndScrapesRefuseUnknownParameters(t *testing.T) {
	r := newRig(t, 1, "a")
	c, a := r.coordinator(0), r.branch("a")
	for _, path := range []string{"/healthz", "/readyz", "/metrics", "/openapi.yaml"} {
		c.wantReply("GET", path+"?x=1", "", 400, "unknown parameter")
		a.wantReply("GET", path+"?x=1", "", 400, "unknown parameter")
	}
	c.wantReply("GET", "/metrics/branches?x=1", "", 400, "unknown parameter")
	c.wantReply("GET", "/metrics/standing?key=whole", "", 400, "unknown parameter")
	c.wantReply("GET", "/metrics/standing?keys=Whole", "", 400, "keys must be whole")
}

func TestAProducerMayBeNamedLikePartOfAPath(t *testing.T) {
	a := newRig(t, 1, "a").branch("a")
	for _, name := range []string{".", "..", "/", "a/b"} {
		a.wantReply("POST", "/v1/updates?batch=1&producer="+url.QueryEscape(name), "key\trequests\n/a\t1\n", 200, "")
		a.wantReply("GET", "/v1/producers/"+strings.ReplaceAll(url.PathEscape(name), ".", "%2E"), "", 200, `"expected_batch":2`)
		if next := must(a.api.ExpectedBatch(t.Context(), name))(t); next != 2 {
			t.Errorf("the next batch of %q is %d", name, next)
		}
	}
}
