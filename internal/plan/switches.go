package plan

import (
	"os"
	"slices"
	"strconv"
	"strings"
)

var switchedOff = strings.Split(os.Getenv("TREETOP_PLAN_OFF"), ",")

// off reports whether a rule is switched off, to measure what it is worth.
func off(rule string) bool { return slices.Contains(switchedOff, rule) }

func par(name string, usual float64) float64 {
	for _, s := range switchedOff {
		if v, ok := strings.CutPrefix(s, name+"="); ok {
			usual, _ = strconv.ParseFloat(v, 64)
		}
	}
	return usual
}

// Switch replaces the switches.
func Switch(s string) {
	switchedOff = strings.Split(s, ",")
	lowAlpha, highAlpha, midSeconds, capQ = par("lo", 0.2), par("hi", 0.6), par("mid", 0.3), par("capq", 0.5)
}
