package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
)

func TestAcceptLossOfManyBranches(t *testing.T) {
	var mu sync.Mutex
	var accepted []string
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/branches", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"branches": [
			{"name": "away", "state": "down", "labels": {"region": "south"}, "gaps": 1},
			{"name": "bath", "state": "behind", "labels": {"region": "south"}, "gaps": 1},
			{"name": "gone", "state": "down", "labels": {"region": "south"}},
			{"name": "hull", "state": "behind", "labels": {"region": "north"}, "gaps": 3, "newest_gaps": [{"until": "2027-01-04T09:00:00Z", "reason": "truncated"}]},
			{"name": "york", "state": "behind", "labels": {"region": "north"}}]}`)
	})
	mux.HandleFunc("POST /v1/branches/{name}/accept-loss", func(w http.ResponseWriter, r *http.Request) {
		name, what := r.PathValue("name"), "all"
		if name == "away" {
			http.Error(w, `{"detail": "it is down"}`, http.StatusConflict)
			return
		}
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), `"only_gaps":true`) {
			what = "gaps"
		}
		mu.Lock()
		defer mu.Unlock()
		accepted = append(accepted, name+":"+what)
		fmt.Fprintf(w, `{"branch": %q, "state": "up"}`, name)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	for _, c := range []struct {
		args           string
		code           int
		accepted, says string
	}{
		{"--gaps", exitFailure, "bath:gaps hull:gaps", "failed at 1 of 3 branches\naway: it is down"},
		{"--gaps --where region=North", 0, "hull:gaps", "truncated"},
		{"--gaps bath york", 0, "bath:gaps", "bath is accepted"},
		{"--gaps york", 0, "", "No such branch"},
		{"--gaps bath gone", 0, "bath:gaps", "may have gaps that this coordinator has not seen: gone"},
		{"--gaps --dry-run", 0, "", "and 2 earlier"},
		{"--gaps bath bth", exitUsage, "", `"bth"`},
		{"york hull york", 0, "hull:all york:all", "york is accepted"},
		{"york --dry-run", exitUsage, "", "need --gaps"},
		{"", exitUsage, "", "name the branches"},
	} {
		code, stdout, stderr := runAsking(t.Context(), strings.Fields("accept-loss --server "+server.URL+" "+c.args)...)
		mu.Lock()
		slices.Sort(accepted)
		if code != c.code || strings.Join(accepted, " ") != c.accepted || !strings.Contains(stdout+stderr, c.says) {
			t.Errorf("%q: exit code %d, accepted %q, and said:\n%s%s", c.args, code, accepted, stdout, stderr)
		}
		accepted = nil
		mu.Unlock()
	}
}

func TestAcceptLossHasWordsForAnonymousBatches(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprint(w, `{"branches": [{"name": "york", "state": "behind"}]}`)
			return
		}
		fmt.Fprint(w, `{"branch": "york", "state": "up", "last_batches": {"p": 2, "~": 4}}`)
	}))
	defer server.Close()
	_, stdout, stderr := runAsking(t.Context(), "accept-loss", "--server", server.URL, "york")
	if !strings.Contains(stdout, "  p had reached batch 2\n  updates without a producer had reached batch 4\n") {
		t.Errorf("it said:\n%s%s", stdout, stderr)
	}
}
