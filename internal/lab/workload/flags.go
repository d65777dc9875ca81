package workload

import (
	"strings"

	"github.com/spf13/pflag"
)

// RegisterFlags lets a command line fill the spec, but for Seed and Branches,
// which are the fleet's, and Today. Its present values are the defaults.
func (s *Spec) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.Shape, "shape", s.Shape, "the shape of the traffic, and any changes such as ,skew=0.5: "+strings.Join(Shapes(), ", "))
	flags.StringVar(&s.Data, "data", s.Data, "a `FOLDER` of real counts to use instead: for each branch NAME.tsv, with rows of key, requests and bytes")
	flags.IntVar(&s.Counters, "counters", s.Counters, "a branch's keys, on average; those with no request within --age are not loaded")
	flags.DurationVar(&s.Age, "age", s.Age, "how long the branches have been counting when they are loaded (default: the shape's age, mostly 24h)")
	flags.Float64Var(&s.Rate, "rate", s.Rate, "a branch's updates a second, on average")
	flags.DurationVar(&s.Interval, "interval", s.Interval, "the time from one of a branch's batches to the next")
}
