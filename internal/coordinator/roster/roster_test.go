package roster

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/branchmark"
)

func mustParse(t testing.TB, text string) *Roster {
	t.Helper()
	r, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestMarksMergeInAnyOrder(t *testing.T) {
	marks := rapid.Custom(func(t *rapid.T) branchmark.Mark {
		progress := rapid.MapOf(rapid.SampledFrom([]string{"a", "b", "c", "~1", "~2.1", "~3.8", "~4.9", "~5.9", "~6.17"}), rapid.Uint64Range(1, 4)).Draw(t, "progress")
		anonymous.DropExpired(progress)
		return branchmark.Mark{
			Generation: rapid.Uint64Max(2).Draw(t, "generation"),
			Progress:   progress,
			Seen:       rapid.Int64Range(0, 3).Draw(t, "seen"),
		}
	})
	same := func(a, b branchmark.Mark) bool {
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
