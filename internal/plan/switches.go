package plan

import (
	"os"
	"slices"
	"strings"
)

var switchedOff = strings.Split(os.Getenv("TREETOP_PLAN_OFF"), ",")

// off reports whether a rule is switched off, to measure what it is worth.
func off(rule string) bool { return slices.Contains(switchedOff, rule) }
