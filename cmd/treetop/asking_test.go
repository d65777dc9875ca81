package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

// pretendCoordinator answers in full, except about the region that it has lost.
// It repeats a question's window and refuses an unknown counter, as a real one does.
func pretendCoordinator(t *testing.T, onTop func() (fail bool)) string {
	mux := http.NewServeMux()
	status := func(r *http.Request) string {
		if r.FormValue("where") == "region=lost" {
			return `"status": "incomplete", "missing": [{"branch": "b1", "reason": "late"}]`
		}
		return `"status": "exact"`
	}
	mux.HandleFunc("/v1/top", func(w http.ResponseWriter, r *http.Request) {
		if onTop() {
			http.Error(w, "", http.StatusInternalServerError)
			return
		}
		if by := r.FormValue("by"); by != "" {
			http.Error(w, fmt.Sprintf(`{"detail": "no counter \u001b[2J%s"}`, by), http.StatusBadRequest)
			return
		}
		window := ""
		if since := r.FormValue("since"); since != "" {
			if r.FormValue("widen") == "true" { // a coordinator widens old times
				since = strings.Replace(since, "T09:17", "T08:00", 1)
			}
			window = fmt.Sprintf(`"since": %q,`, since)
		}
		fmt.Fprintf(w, `{%s, %s "by": "bytes_saved", "k": %s, "items": [{"rank": 1, "key": "/a", "lower": "5"}]}`, status(r), window, r.FormValue("k"))
	})
	mux.HandleFunc("/v1/item", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{%s, "key": %q, "lower": {"requests": "1234"}}`, status(r), r.FormValue("key"))
	})
	mux.HandleFunc("/v1/history", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{%s, "period": %q, "points": [{%[1]s, "lower": {"requests": "1234"}}]}`, status(r), r.FormValue("period"))
	})
	mux.HandleFunc("/v1/standing", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"questions": [{"name": "hot", "query": "prefix=/v/", "status": "exact", "age_seconds": 12}]}`)
	})
	mux.HandleFunc("/v1/standing/hot", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"status": "exact", "by": "requests", "k": 3}`)
	})
	mux.HandleFunc("/v1/fleet", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"counters": ["requests", "bytes_saved"], "hour_seconds": 600, "labels": {"region": ["north", "\u202e"]}}`)
	})
	mux.HandleFunc("/v1/branches", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"branches": [{"name": "b0", "state": "up", "labels": {"region": "north"}},
			{"name": "b1", "state": "down", "labels": {"region": "north"}}, {"name": "b2", "state": "down", "labels": {"region": "south"}}]}`)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func runAsking(ctx context.Context, args ...string) (code int, stdout, stderr string) {
	var out, errs strings.Builder
	root := newRootCommand()
	root.SetOut(&out)
	root.SetErr(&errs)
	root.SetArgs(args)
	return execute(ctx, root), out.String(), errs.String()
}

func TestAskingCommands(t *testing.T) {
	const dead = "http://127.0.0.1:1"
	t.Setenv("TREETOP_SERVER", dead+","+pretendCoordinator(t, func() bool { return false }))
	for _, test := range []struct {
		args           string
		code           int
		stdout, stderr string
	}{
		{"top -k 7", 0, "Top 7 by bytes_saved", ""},
		{"top --since 2020-01-04T09:17:00Z -o json", 0, `"since": "2020-01-04T08:00:00Z"`, ""},
		{"top --since 2020-01-04T09:17:00Z --widen -o json", 0, `"since": "2020-01-04T08:00:00Z"`, ""},
		{"top --since 2020-01-04T09:17:00Z --widen=false -o json", 0, `"since": "2020-01-04T09:17:00Z"`, ""},
		{"top --where region=lost", exitIncomplete, "INCOMPLETE", ""},
		{"top --where region=lost --output json", exitIncomplete, `"status": "incomplete"`, "b1 (late)"},
		{"top --where region=lost --output csv", exitIncomplete, "1,/a,,5,,false,incomplete", "b1 (late)"},
		{"top --by hits", exitUsage, "", `no counter \u001b[2Jhits`},
		{"top --by hits --watch", exitUsage, "", "no counter"},
		{"top -k 0", exitUsage, "", "from 1 to 10000"},
		{"top --output xml", exitUsage, "", "table, json or csv"},
		{"top --where north", exitUsage, "", "LABEL=VALUE"},
		{"top --since soon --server " + dead, exitUsage, "", "not a time"},
		{"top --server localhost:7070", exitUsage, "", "must be a URL"},
		{"top --server " + dead, exitFailure, "", "connection refused"},
		{"item /a", 0, "1,234", ""},
		{"item /a --where region=lost -o csv", exitIncomplete, "b1,,incomplete,late", "may be higher"},
		{"item /a --by hits", exitUsage, "", "counters: requests"},
		{"item", exitUsage, "", "1 arg"},
		{"top --depth 2 --contains a --contains b --exclude c --suffix .js --suffix .css", 0, "containing a and b, without c, ending in .js or .css, grouped at depth 2", ""},
		{"top --depth 0", exitUsage, "", "from 1 to 16"},
		{"top --last 7d", 0, "Top 100", ""},
		{"top --last 0s", exitUsage, "", "more than 0"},
		{"top --sources region -o csv", exitUsage, "", "choose table or json"},
		{"history /a --period day", 0, "requests by day", ""},
		{"history /a --where region=lost -o csv", exitIncomplete, "1234,incomplete,1", "may be higher"},
		{"standing", 0, "hot   exact   12 s  prefix=/v/", ""},
		{"standing hot", 0, "Top 3 by requests, keys under /v/", ""},
		{"standing cold", exitUsage, "", "no standing question"},
		{"branches --state down", 0, "2 branches: 0 up, 2 down", ""},
		{"branches --where region=north --where name=b1 --where name=b2", 0, "1 branch: 0 up, 1 down", ""},
		{"branches --state behind", 0, "No branch is behind, of 3.", ""},
		{"branches --where region=west", exitUsage, "", `no branch on the roster has the region "west"`},
		{"__complete top --by=", 0, "bytes_saved\nrequests\n:", "Completion ended"},
		{"__complete item --where=", 0, "region=north\n:", "Completion ended"},
	} {
		code, stdout, stderr := runAsking(t.Context(), strings.Fields(test.args)...)
		holds := func(got, want string) bool { return strings.Contains(got, want) && (want != "" || got == "") }
		if code != test.code || !holds(stdout, test.stdout) || !holds(stderr, test.stderr) {
			t.Errorf("%+v: exit %d\n%s\n%s", test, code, stdout, stderr)
		}
	}
}

func TestWatchOutlastsAFailure(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	var questions atomic.Int32
	server := pretendCoordinator(t, func() bool {
		n := questions.Add(1)
		if n == 4 {
			interrupt()
		}
		return n%2 == 0
	})
	code, stdout, stderr := runAsking(ctx, "top", "--server", server, "--watch", "--every", "1ms", "-o", "csv")
	if code != 0 || strings.Count(stdout, "rank,") != 1 || strings.Count(stdout, "1,/a") != 2 || !strings.Contains(stderr, "no new answer") {
		t.Errorf("exit %d\n%s\n%s", code, stdout, stderr)
	}
}
