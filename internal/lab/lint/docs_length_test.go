package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// words counts as wc -w does, in the files that match patterns from the repository's root.
func words(t *testing.T, patterns []string) (n int) {
	for _, pattern := range patterns {
		names, err := filepath.Glob("../../../" + pattern)
		if err != nil || len(names) == 0 {
			t.Fatalf("%s matches %d files: %v", pattern, len(names), err)
		}
		for _, name := range names {
			text, err := os.ReadFile(name)
			if err != nil {
				t.Fatal(err)
			}
			n += len(strings.Fields(string(text)))
		}
	}
	return n
}

func TestTheDocsAreShort(t *testing.T) {
	for _, budget := range []struct {
		patterns []string
		most     int
	}{
		{[]string{"README.md"}, 680},
		{[]string{"docs/guide/*.md"}, 9_000},
		{[]string{"*.md", "docs/*/*.md"}, 49_999},
	} {
		if n := words(t, budget.patterns); n > budget.most {
			t.Errorf("%v have %d words, and may have %d: cut what is repeated, or what --help says", budget.patterns, n, budget.most)
		}
	}
}

func TestTheGuideHasAtMostTwentyTerms(t *testing.T) {
	_, table, _ := strings.Cut(pages(t)["docs/guide/start.md"], "\n| Term | Means |\n| --- | --- |\n")
	var terms []string
	for _, row := range regexp.MustCompile(`(?m)^\| (.+?) \|`).FindAllStringSubmatch(table, -1) {
		terms = append(terms, strings.Split(row[1], ", ")...)
	}
	if len(terms) == 0 || len(terms) > 20 {
		t.Errorf("docs/guide/start.md lists %d terms: %q", len(terms), terms)
	}
}
