package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestPrewarmListsEachRegionsURLs(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/top" {
			fmt.Fprint(w, `{"counters": ["bytes_saved"], "branches": [{"name": "a", "labels": {"Region": "north"}}, {"name": "b", "labels": {"Region": "north"}}, {"name": "c", "labels": {"Region": "../south"}}]}`)
			return
		}
		// The first key shows which branches were asked for.
		where := strings.Join(r.URL.Query()["where"], "&")
		a := client.Answer{Status: client.Exact, Branches: 1}
		for _, key := range []string{"shop.example/?" + where, "/bare", "(no URL)", "shop.example/cut…12ab", "user@other.example/"} {
			a.Items = append(a.Items, client.Item{Key: key, Also: map[string]client.Bounds{"bytes_saved": {Lower: 1}}})
		}
		if strings.Contains(where, "south") {
			a.Status, a.Missing = client.Incomplete, []client.Missing{{Branch: "c", Reason: client.Late}}
		}
		json.NewEncoder(w).Encode(a)
	}))
	defer server.Close()
	t.Setenv("TREETOP_SERVER", server.URL)
	for _, c := range []struct {
		args, out, errs string
		code            int
	}{
		{"", "../south\thttps://shop.example/?Region=../south\nnorth\thttps://shop.example/?Region=north\n", "../south: INCOMPLETE", 3},
		{"--where region=North --where name!=b --host h --scheme http", "north\thttp://shop.example/?name!=b&Region=north\nnorth\thttp://h/bare\n", "left out 3 keys", 0},
		{"--each name --where name=a --where name=b", "a\thttps://shop.example/?name=a\nb\thttps://shop.example/?name=b\n", "left out 4 keys", 0},
		{"--each town", "", "labels (Region)", 2},
		{"--where region=east", "", "no branch", 2},
	} {
		code, out, errs := runAsking(t.Context(), append([]string{"prewarm"}, strings.Fields(c.args)...)...)
		if code != c.code || out != c.out || !strings.Contains(errs, c.errs) {
			t.Errorf("%q gave %d, %q and %q", c.args, code, out, errs)
		}
	}
	dir := filepath.Join(t.TempDir(), "lists")
	runAsking(t.Context(), "prewarm", "--dir", dir)
	if list, err := os.ReadFile(filepath.Join(dir, "..%2Fsouth.txt")); string(list) != "https://shop.example/?Region=../south\n" {
		t.Errorf("the file has %q: %v", list, err)
	}
}

func TestPrewarmListsOnlyWhatAGETHasFoundInACache(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, map[string]string{
			"/v1/branches": `{"branches": [{"name": "truro", "labels": {"region": "west"}}]}`,
			"/v1/fleet":    `{"counters": ["bytes_saved"], "spaces": ["status"]}`,
			"/v1/top": `{"status": "exact", "by": "bytes_saved", "items": [{"key": "h/search?q=1", "lower": "9"}, {"key": "h/font", "lower": "8"},
				{"key": "h/long/form", "lower": "7"}, {"key": "/", "lower": "6"}]}`,
			"/v1/topstatus": `{"status": "exact", "items": [{"key": "200/h/search (not GET)", "lower": "9"}, {"key": "200/h/long/…12ab (not GET)", "lower": "7"},
				{"key": "200/ (not GET)", "lower": "6"}, {"key": "204/h/font (not GET)", "lower": "1"}]}`,
		}[r.URL.Path+r.FormValue("of")])
	}))
	defer server.Close()
	if code, out, errs := runAsking(t.Context(), "prewarm", "--by", "bytes_saved", "--host", "h", "--server", server.URL); code != 0 || out != "west\thttps://h/font\n" {
		t.Errorf("it gave %d, %q and %q", code, out, errs)
	}
}

func TestNoShellOrCurlExpandsAListedURL(t *testing.T) {
	for key, want := range map[string]string{
		"shop.example/a?b=1&c=%20":     "https://shop.example/a?b=1&c=%20",
		"shop.example/$(id)`id`":       "https://shop.example/%24(id)%60id%60",
		"shop.example/{a,b}?n=[1-9]":   "https://shop.example/%7Ba,b%7D?n=%5B1-9%5D",
		`shop.example/'"\`:             "https://shop.example/%27%22%5C",
		"[2001:db8::1]:8080/a":         "https://[2001:db8::1]:8080/a",
		"$(id).shop.example/a":         "",
		"shop.example;reboot;true/a/b": "",
	} {
		if got, ok := urlOf(key, "https", ""); ok != (want != "") || ok && got != want {
			t.Errorf("%s gives %s, %t", key, got, ok)
		}
	}
}

func TestPrewarmSaysWhatItsCountsLack(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, map[string]string{
			"/v1/branches": `{"branches": [{"name": "truro", "labels": {"region": "west"}}]}`,
			"/v1/fleet":    `{"counters": ["requests", "bytes_saved"]}`,
			"/v1/top": `{"status": "exact", "branches": 1, "removed": [{"branch": "ryde"}],
				"written_off": [{"branch": "truro", "until": "2027-01-04T09:00:00Z"}]}`,
		}[r.URL.Path])
	}))
	defer server.Close()
	code, out, errs := runAsking(t.Context(), "prewarm", "--server", server.URL)
	if code != 0 || out != "" || !strings.Contains(errs, "west: Counts were lost and written off at 1 of 1 branch (truro") || !strings.Contains(errs, "(ryde)") {
		t.Errorf("it gave %d, %q and %q", code, out, errs)
	}
}

func TestPrewarmNamesItsFlagInAFleetThatDoesNotCountSavedBytes(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, map[string]string{
			"/v1/branches": `{"branches": [{"name": "truro", "labels": {"region": "west"}}]}`,
			"/v1/fleet":    `{"counters": ["requests", "views"]}`,
			"/v1/top":      `{"status": "exact", "branches": 1, "items": [{"key": "shop.example/a"}]}`,
		}[r.URL.Path])
	}))
	defer server.Close()
	if code, _, errs := runAsking(t.Context(), "prewarm", "--server", server.URL); code != 2 || !strings.Contains(errs, "give --uncached") {
		t.Errorf("it gave %d and %q", code, errs)
	}
	if code, out, errs := runAsking(t.Context(), "prewarm", "--uncached", "--server", server.URL); code != 0 || out != "west\thttps://shop.example/a\n" {
		t.Errorf("with --uncached it gave %d, %q and %q", code, out, errs)
	}
}
