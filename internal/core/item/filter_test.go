package item

import (
	"math/rand/v2"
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
	filter := Filter{Contains: NewTexts("video", "/"), Exclude: NewTexts("ad", "test"), Suffix: NewTexts(".ts", "/")}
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

// With so few letters, texts overlap, and start and end with each other.
func TestAGroupIsTheSameAsBySplitting(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		key, depth := make([]byte, rng.IntN(60)), 1+rng.IntN(MaxDepth)
		for i := range key {
			key[i] = "/.0\xafa"[rng.IntN(5)] // the others differ from a slash in few bits
		}
		var want string
		if parts := strings.SplitAfter(string(key), "/"); len(parts) > depth {
			want = "/p" + strings.Join(parts[:depth], "")
		}
		got := Selection{Prefix: "/p", Depth: depth}.Matcher().Group(append([]byte("/p"), key...))
		if string(got) != want {
			t.Fatalf("at depth %d after /p, %q is in %q, want %q", depth, key, got, want)
		}
	}
}

func TestAFinderAgreesWithContains(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	someText := func(most int) string {
		text := make([]byte, 1+rng.IntN(most))
		for i := range text {
			text[i] = "aab\xff"[rng.IntN(4)]
		}
		return string(text)
	}
	for range 500 {
		texts := make([]string, rng.IntN(MaxFilterTexts+1))
		for i := range texts {
			texts[i] = someText(7)
		}
		f := newFinder(texts)
		for range 50 {
			key := someText(30)
			found := f.in([]byte(key))
			for i, text := range texts {
				if got := found>>i&1 == 1; got != strings.Contains(key, text) {
					t.Fatalf("of %q, finding %q in %q gives %v", texts, text, key, got)
				}
			}
		}
	}
}
