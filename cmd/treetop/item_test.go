package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestItemAndHistoryLookUpAPath(t *testing.T) {
	// The path has 1,000 requests, and no branch has the key without a query.
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		byPath, counts, holders := r.FormValue("group") == "path", `{"requests": "0"}`, ""
		if byPath {
			counts = `{"requests": "1000"}`
			holders = `{"branch": "hull", "labels": {"region": "north", "size": "big"}, "values": ` + counts + `}`
		}
		fmt.Fprintf(w, `{"status": "exact", "key": "/a", "by_path": %t, "lower": %s, "holders": [%s],
			"period": "hour", "points": [{"status": "exact", "lower": %[2]s}]}`, byPath, counts, holders)
	}))
	defer server.Close()
	for line, wants := range map[string][]string{
		"item /a --group path":              {"/a, by path", "1,000", "north (1 branch)"},
		"item /a --group path --group size": {"1,000", "big (1 branch)"},
		"item /a":                           {"--group path"},
		"history /a --group path":           {"by hour, by path", "1,000"},
		"history /a --group size":           {"--group must be path"},
	} {
		_, stdout, stderr := runAsking(t.Context(), append(strings.Fields(line), "--server", server.URL)...)
		for _, want := range wants {
			if !strings.Contains(strings.Join(strings.Fields(stdout+stderr), " "), want) {
				t.Errorf("treetop %s lacks %q:\n%s%s", line, want, stdout, stderr)
			}
		}
	}
}
