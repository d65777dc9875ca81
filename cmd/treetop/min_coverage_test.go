package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestMinCoverage(t *testing.T) {
	for _, test := range []struct {
		flag              string
		missing, branches int
		unverified        *client.Unverified
		taken             bool
	}{
		{"99%", 24, 2400, nil, true},
		{"99%", 25, 2400, nil, false},
		{"99.9 %", 1, 1000, nil, true},
		{"57%", 43, 100, nil, true}, // 0.57 × 100 is under 57 in floating point
		{"100%", 1, 2400, nil, false},
		{"0%", 3, 3, nil, false},
		{"50%", 0, 3, &client.Unverified{}, false},
	} {
		var m minCoverage
		if err := m.Set(test.flag); err != nil {
			t.Fatal(err)
		}
		if err := m.judge("1%", client.Incomplete, test.unverified, test.missing, test.branches); (err == nil) != test.taken {
			t.Errorf("%+v: got %v", test, err)
		}
	}
	for _, flag := range []string{"", "99", "0.99", "101%", "-1%", "1e9%", "NaN%"} {
		if new(minCoverage).Set(flag) == nil {
			t.Errorf("%q is taken", flag)
		}
	}
}

func TestTheFleetsMinCoverageHoldsUnlessTheFlagIsGiven(t *testing.T) {
	t.Parallel()
	const away = `"status": "incomplete", "min_coverage": "50%", "missing": [{"branch": "b1", "reason": "unreachable"}],
		"lower": {"requests": "5"}, "snapshots": {"b0": {}}`
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{%s, "branches": 2, "total": {"branches": 2}, "points": [{%[1]s}]}`, away)
	}))
	defer server.Close()
	for _, command := range []string{"top", "item /a", "traffic", "history"} {
		for flag, want := range map[string]int{"": 0, "--min-coverage 100%": exitIncomplete} {
			args := strings.Fields(command + " --server " + server.URL + " " + flag)
			if code, out, errs := runAsking(t.Context(), args...); code != want || !strings.HasPrefix(out, "INCOMPLETE") {
				t.Errorf("%s exits with %d, want %d: %s%s", args, code, want, out, errs)
			}
		}
	}
}
