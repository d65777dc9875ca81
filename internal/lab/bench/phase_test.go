package bench

import (
	"strings"
	"testing"
)

func mustParse(t *testing.T, texts ...string) (phases []*Phase) {
	for _, text := range texts {
		p, err := ParsePhase(text)
		if err != nil {
			t.Fatal(err)
		}
		phases = append(phases, p)
	}
	return phases
}

func TestBadPhases(t *testing.T) {
	for text, want := range map[string]string{
		"lode":                   "no phase",
		"idle,speed=2":           "no setting",
		"load,for=soon":          "takes a duration",
		"load,questions=-1":      "takes a",
		"load,speed=0":           "above 0",
		"load,overload=5,for=2m": "must end before",
		"load,faults=2":          "a share",
		"load,window=3h":         "today",
		"first,scope=all/one":    "scope takes",
		"tput,alpha=0.5/2":       "alpha takes",
	} {
		if _, err := ParsePhase(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want an error with %q", text, err, want)
		}
	}
}
