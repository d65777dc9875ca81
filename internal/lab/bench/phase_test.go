package bench

import (
	"fmt"
	"math"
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
		"lode":                "no phase",
		"idle,speed=2":        "no setting",
		"load,for=soon":       "takes a duration",
		"load,questions=-1":   "takes a",
		"load,speed=0":        "above 0",
		"load,faults=2":       "a share",
		"load,window=3h":      "today",
		"first,scope=all/one": "scope takes",
		"tput,alpha=0.5/2":    "alpha takes",
	} {
		if _, err := ParsePhase(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want an error with %q", text, err, want)
		}
	}
}

func TestTheDefaultLoadIsTheReference(t *testing.T) {
	var prefixes []string
	for i := range 85 {
		prefixes = append(prefixes, fmt.Sprint("/", i))
	}
	schedule := mustParse(t, "load,for=10h")[0].schedule(newRepertoire(1, 2, prefixes, sites(t, 2400)))
	familiar, firstTime := map[string]float64{}, map[string]bool{}
	var firstTimes, early float64
	for _, a := range schedule {
		name := viewName(a.question)
		if a.at.Minutes() < 10 {
			early++
		}
		if a.class == classFamiliar {
			familiar[name]++
			continue
		}
		if !a.question.Cold && (firstTime[name] || familiar[name] > 0) {
			t.Errorf("%s passes for first-time, but was asked before", name)
		}
		firstTime[name] = true
		firstTimes++
	}
	asked := float64(len(schedule))
	for _, figure := range []struct {
		name             string
		got, want, slack float64
	}{
		{"questions", asked, 40 * 600 / 3, .02},
		{"questions in the first ten minutes", early, 40 * 10 / 3, .15},
		{"the share first-time", firstTimes / asked, .1, .1},
		{"familiar views", float64(len(familiar)), 20, 0},
		{"the first view over the second", familiar["bytes_saved"] / familiar["requests"], 2, .1},
	} {
		if math.Abs(figure.got/figure.want-1) > figure.slack {
			t.Errorf("%s: %.3g, want %.3g", figure.name, figure.got, figure.want)
		}
	}
}
