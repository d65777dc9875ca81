package branch

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/core/item"
)

// decoded returns a body's updates as "key[values]", or its error.
func decoded(decode decoder, body string) (updates []string, err error) {
	_, err = decode(iotest.OneByteReader(strings.NewReader(body)), item.DefaultCounters()[:2], func(of item.Space, key []byte, values []uint64) error {
		updates = append(updates, strings.TrimPrefix(fmt.Sprintf("%s:%s%d", of.Name(), key, values), ":"))
		return item.CheckKey(key)
	})
	return updates, err
}

func testDecoder(t *testing.T, decode decoder, good, bad map[string]string) {
	for body, want := range good {
		if got, err := decoded(decode, body); err != nil || strings.Join(got, " ") != want {
			t.Errorf("%q: got %q, %v; want %q", body, got, err, want)
		}
	}
	for body, want := range bad {
		if _, err := decoded(decode, body); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: got %v, want an error with %q", body, err, want)
		}
	}
}

func TestTSV(t *testing.T) {
	testDecoder(t, decodeTSV, map[string]string{
		"key\trequests\tbytes_saved\n/a\t1\t2\n/a\t3\t4\n":       "/a[1 2] /a[3 4]",
		"bytes_saved\tkey\trequests\n2\t/a\t1":                   "/a[1 2]",
		"\ufeffkey\tbytes_saved\r\n/é \"x\"\t007\r\n\r\n/b\t0\n": `/é "x"[0 7] /b[0 0]`,
		"key\trequests\n/a\t1125899906842623\n":                  "/a[1125899906842623 0]",
		"key\trequests":                                          "",
	}, map[string]string{
		"":                                          "line 1",
		"/a\t1\t2\n":                                "key and any of requests, bytes_saved",
		"key,requests\n":                            "with tabs between",
		"key\n/a\n":                                 "at least one of",
		"requests\tbytes_saved\n1\t2\n":             "must name key",
		"key\trequests\trequests\n":                 "twice",
		"key\trequests\n/a\t1\n/b\n":                "line 3: it must have 2 fields",
		"key\trequests\n/a\t1\t2\n":                 "line 2: it must have 2 fields",
		"key\trequests\n/a\t\n":                     "whole number",
		"key\trequests\n/a\t-1\n":                   "whole number",
		"key\trequests\n/a\t1.0\n":                  "whole number",
		"key\trequests\n/a\t1125899906842624\n":     "whole number",
		"key\trequests\n/a\t18446744073709551617\n": "whole number",
		"key\trequests\n\t1\n":                      "1 to 2048 bytes",
		"key\trequests\n/\xff\t1\n":                 "UTF-8",
		"key\trequests\n" + strings.Repeat("a", 1<<15) + "\t1\n": "line 2 is too long",
	})
}

func TestJSON(t *testing.T) {
	testDecoder(t, decodeJSON, map[string]string{
		`{"updates": [{"key": "/a", "requests": 1, "bytes_saved": 2}, {"bytes_saved": "4", "key": "\/\u00e9"}]}`: "/a[1 2] /é[0 4]",
		` { "updates" : [ ] } `: "",
	}, map[string]string{
		``:                                "must be one object",
		`[]`:                              "must be one object",
		`{}`:                              "must be one object",
		`{"update": []}`:                  "must be one object",
		`{"updates": null}`:               "must be one object",
		`{"updates": [], "updates": []}`:  "must be one object",
		`{"updates": []} {"updates": []}`: "must be one object",
		`{"updates": [{"key": "/a", "requests": 1}`:      "update 2",
		`{"updates": [{"key": "/a"}, {"requests": 1}]}`:  "update 2: a key must be",
		`{"updates": [{"key": 5}]}`:                      "update 1",
		`{"updates": [{"key": "/a", "hits": 1}]}`:        "key and any of requests, bytes_saved",
		`{"updates": [{"key": "/a", "key": "/b"}]}`:      "twice",
		`{"updates": [{"key": "/a", "requests": 1.5}]}`:  "whole number",
		`{"updates": [{"key": "/a", "requests": -1}]}`:   "whole number",
		`{"updates": [{"key": "/a", "requests": null}]}`: "whole number",
		`{"updates": [{"key": "/\ud800"}]}`:              "surrogate",
		"{\"updates\": [{\"key\": \"/\xff\"}]}":          "UTF-8",
	})
}

func TestBothFormatsReadWhatWasWritten(t *testing.T) {
	type update struct {
		Key        string `json:"key"`
		Requests   uint64 `json:"requests"`
		BytesSaved uint64 `json:"bytes_saved"`
	}
	updates := rapid.SliceOf(rapid.Custom(func(t *rapid.T) update {
		key, value := rapid.String().Filter(func(s string) bool { return item.CheckKey([]byte(s)) == nil }), rapid.Uint64Max(item.MaxValue)
		return update{key.Draw(t, "key"), value.Draw(t, "requests"), value.Draw(t, "bytes")}
	}))
	rapid.Check(t, func(t *rapid.T) {
		all, tsv := updates.Draw(t, "updates"), "key\trequests\tbytes_saved\n"
		var want []string
		for _, u := range all {
			tsv += fmt.Sprintf("%s\t%d\t%d\n", u.Key, u.Requests, u.BytesSaved)
			want = append(want, fmt.Sprintf("%s[%d %d]", u.Key, u.Requests, u.BytesSaved))
		}
		if got, err := decoded(decodeTSV, tsv); err != nil || !slices.Equal(got, want) {
			t.Fatalf("TSV gave %q, %v", got, err)
		}
		body, _ := json.Marshal(map[string]any{"updates": append([]update{}, all...)})
		if got, err := decoded(decodeJSON, string(body)); err != nil || !slices.Equal(got, want) {
			t.Fatalf("JSON gave %q, %v", got, err)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("key\trequests\tbytes_saved\n/a\t1\t2\n"))
	f.Add([]byte(`{"updates": [{"key": "/a", "requests": 1, "bytes_saved": "2"}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		add := func(_ item.Space, _ []byte, values []uint64) error {
			if slices.Max(values) > item.MaxValue {
				t.Fatalf("got the values %d", values)
			}
			return nil
		}
		_, _ = decodeTSV(bytes.NewReader(body), item.DefaultCounters(), add)
		if _, err := decodeJSON(bytes.NewReader(body), item.DefaultCounters(), add); err == nil && !json.Valid(body) {
			t.Fatal("took a body that is not JSON")
		}
	})
}
