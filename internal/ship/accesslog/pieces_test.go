package accesslog

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

func TestALineThatARuntimeSplitsAnywhereCountsOnce(t *testing.T) {
	const line, stamp = plainRequest + " cache=HIT host=shop.example", "2026-12-10T10:53:20.5Z stdout "
	for at := range len(line) + 1 {
		first, last := stamp+"P "+line[:at]+"\n", stamp+"F "+line[at:]+"\n"
		if got := countAll(t, Rules{}, first+last); got.requests()["shop.example/a"] != 1 || len(got.keys) != 1 || got.causes != nil {
			t.Errorf("%q gives %+v", first+last, got)
		}
		if got := countAll(t, Rules{}, first); len(got.keys) > 0 || !slices.Contains(got.causes, errPiece) {
			t.Errorf("%q alone gives %+v", first, got)
		}
		if got := string(WithoutOpenPieces([]byte(first + last + first + first))); got != first+last {
			t.Errorf("the whole lines are %q", got)
		}
	}
}

func TestALineThatDockerSplitsCountsOnce(t *testing.T) {
	line := strings.Replace(plainRequest, "curl", strings.Repeat("x", 2*dockerPieceBytes), 1) + " cache=HIT host=shop.example\n"
	var log string
	for text := range slices.Chunk([]byte(line), dockerPieceBytes) {
		quoted, _ := json.Marshal(string(text))
		log += `{"log":` + string(quoted) + `,"stream":"stdout","time":"2026-12-10T10:53:20Z"}` + "\n"
	}
	if got := countAll(t, Rules{}, log); got.requests()["shop.example/a"] != 1 || got.causes != nil {
		t.Errorf("got %+v", got)
	}
}
