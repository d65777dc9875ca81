package item

import (
	"slices"
	"strings"
	"testing"
)

func TestFiltersWithTheSameTextsAreEqual(t *testing.T) {
	a, errA := NewFilter([]string{"b", "a", "b"}, nil, []string{".mp4"})
	b, errB := NewFilter([]string{"a", "b"}, []string{}, []string{".mp4"})
	if a != b || errA != nil || errB != nil || !slices.Equal(a.Contains.List(), []string{"a", "b"}) {
		t.Errorf("got %q (%v) and %q (%v)", a, errA, b, errB)
	}
	for _, texts := range [][]string{{""}, {"a\tb"}, {"\xff"}, {strings.Repeat("a", MaxFilterBytes+1)}, slices.Repeat([]string{"a"}, MaxFilterTexts+1)} {
		if _, err := NewFilter(nil, texts, nil); err == nil {
			t.Errorf("%.20q is taken", texts)
		}
	}
}

func TestMatcher(t *testing.T) {
	filter := Filter{NewTexts("video", "/"), NewTexts("ad", "test"), NewTexts(".ts", "/")}
	m := Selection{Prefix: "/v", Filter: filter, Depth: 2}.Matcher()
	for key, want := range map[string]string{
		"/video/fall/1.ts": "/video/fall/", "/video/fall/": "/video/fall/", "/video/1.ts": "", "/v//video.ts": "/v//",
		"/video/fall/1.mp4": "dropped", "/video/ad/1.ts": "dropped", "/vid/fall/1.ts": "dropped", "/a/video/1.ts": "dropped",
	} {
		got := "dropped"
		if m.Keeps([]byte(key)) {
			got = string(m.Group([]byte(key)))
		}
		if got != want {
			t.Errorf("%s: got %q, want %q", key, got, want)
		}
	}
}
