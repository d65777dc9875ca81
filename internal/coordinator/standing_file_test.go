package coordinator

import (
	"testing"
	"time"
)

func TestAStandingComparisonIsCheckedOnlyForItsForm(t *testing.T) {
	for query, want := range map[string]string{
		"last=1h&compare=60h":                       "last=1s&compare=300s",
		"k=3&since=2026-01-01T00:00:00Z&compare=1h": "k=3&compare=300s&last=1s",
		"last=1h&compare=7s":                        "last=1s&compare=7s",
		"compare=1h":                                "compare=300s",
	} {
		if got := timeless(query, 5*time.Minute); got != want {
			t.Errorf("%s is checked as %s, want %s", query, got, want)
		}
	}
}
