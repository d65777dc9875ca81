package roster

import (
	"maps"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/anonymous"
)

func mustParse(t testing.TB, text string) *Roster {
	t.Helper()
	r, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestParseReadsWhatSpreadsheetsWrite(t *testing.T) {
	r := mustParse(t, "\ufeffregion, name,kbps\r\n\"north, far\",b2,128\r\n\r\n,b1, 2000\r\n")
	want := &Roster{Labels: []string{"region"}, Entries: []Entry{
		{"b1", 2000, map[string]string{"region": ""}},
		{"b2", 128, map[string]string{"region": "north, far"}},
	}}
	if !reflect.DeepEqual(r, want) {
		t.Fatalf("got %+v, want %+v", r, want)
	}
	if again := mustParse(t, string(r.CSV())); !reflect.DeepEqual(again, r) {
		t.Errorf("CSV reads back as %+v", again)
	}
}

func TestParseSaysWhatIsWrong(t *testing.T) {
	for text, want := range map[string]string{
		"":                                   "header",
		"b1,128\n":                           "header",
		"name,kbps\n":                        "1 to 16384 branches",
		"name,kbps,kbps\nb1,1,1\n":           "twice",
		"name,kbps,a=b\nb1,1,x\n":            "cannot name a label",
		"name,kbps\nb1,128\nb1,256\n":        `line 3: "b1" is already on line 2`,
		"name,kbps\nb1,fast\n":               "line 2: kbps",
		"name,kbps\nb1,0\n":                  "line 2: kbps",
		"name,kbps\nb1\n":                    "wrong number of fields",
		"name,kbps\n../b1,128\n":             "line 2",
		"name,kbps\ncoordinator,128\n":       "line 2",
		"name,kbps,region\nb1,128,\x1b[2J\n": "control characters",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want an error with %q", text, err, want)
		}
	}
}

func TestMarksMergeInAnyOrder(t *testing.T) {
	marks := rapid.Custom(func(t *rapid.T) Mark {
		progress := rapid.MapOf(rapid.SampledFrom([]string{"a", "b", "c", "~1", "~2.1", "~3.8", "~4.9", "~5.9", "~6.17"}), rapid.Uint64Range(1, 4)).Draw(t, "progress")
		anonymous.DropExpired(progress)
		return Mark{
			Generation: rapid.Uint64Max(2).Draw(t, "generation"),
			Progress:   progress,
			Seen:       rapid.Int64Range(0, 3).Draw(t, "seen"),
		}
	})
	same := func(a, b Mark) bool {
		return a.Generation == b.Generation && a.Seen == b.Seen && maps.Equal(a.Progress, b.Progress)
	}
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := marks.Draw(t, "a"), marks.Draw(t, "b"), marks.Draw(t, "c")
		before := maps.Clone(a.Progress)
		ab := a.Merge(b)
		switch {
		case !same(ab, b.Merge(a)), !same(ab.Merge(c), a.Merge(b.Merge(c))), !same(ab.Merge(b), ab):
			t.Fatal("the order of merging matters")
		case !ab.Covers(a) || !ab.Covers(b):
			t.Fatalf("%+v forgets something", ab)
		case !maps.Equal(before, a.Progress):
			t.Fatal("merging changed a shared map")
		case a.Generation > b.Generation && !maps.Equal(ab.Progress, a.Progress):
			t.Fatal("a stale mark brought back an accepted loss")
		}
	})
}
