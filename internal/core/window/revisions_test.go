package window

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestAListOfRevisionsCoversAllThatItWasGivenInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		given := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Revision {
			since := rapid.Int64Range(0, 500).Draw(t, "since")
			return Revision{rapid.Uint64Range(1, 300).Draw(t, "number"), Period{since, since + rapid.Int64Range(0, 3).Draw(t, "length")}, false}
		}), 0, 4*MaxRevisions).Draw(t, "revisions")
		var list Revisions
		for some := range slices.Chunk(given, 3) {
			list = list.With(some, 0)
		}
		for _, r := range given {
			if later := list.After(r.Number - 1); !later.Touch(r.Touched[0], r.Touched[0]+1) || !later.Touch(r.Touched[1], r.Touched[1]+1) {
				t.Fatalf("%v has lost %v", list, r)
			}
		}
		for _, r := range list {
			if len(given) <= MaxRevisions && !slices.Contains(given, r) {
				t.Fatalf("%v was joined without need", r)
			}
		}
		if len(list) > MaxRevisions || !slices.Equal(list.With(given, 0), list) {
			t.Fatalf("%v is too long, or changes when it is told the same again", list)
		}
	})
}

func TestDailyRevisionsAreDroppedOnceDispensableAndNotJoined(t *testing.T) {
	var list Revisions
	for day := range int64(100) {
		list = list.With(Revisions{{uint64(day + 100), Period{day, day}, false}}, uint64(day+100-30))
	}
	if len(list) != MaxRevisions || slices.ContainsFunc(list, func(r Revision) bool { return r.Touched[0] != r.Touched[1] }) {
		t.Errorf("got %v", list)
	}
}

func TestSmallRevisionsPutNoEarlierImportInDoubtAgain(t *testing.T) {
	const month = 30 * 86400
	list := Revisions{{Number: 100, Touched: Period{1, month}}}
	for n := range int64(3 * MaxRevisions) {
		backlog := Period{month + 3600*(n+1), month + 3600*(n+1) + 600}
		list = list.With(Revisions{{Number: uint64(101 + 10*n), Touched: backlog}}, 0)
	}
	if list.After(100).Touch(1, month) {
		t.Errorf("got %v", list)
	}
}
