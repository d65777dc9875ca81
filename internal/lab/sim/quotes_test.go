package sim

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/report"
)

// BenchmarkQuotes asks questions that may have no cheap proof, with the usual budget. Of each
// that is over budget it gives the seconds until it says so, the wait that it quotes, and the seconds
// that it takes when a coordinator that remembers nothing of it is given that wait. Rounds are timed
// by their real bytes on the reference links. It fails if the quote is not enough.
//
//	go test ./internal/lab/sim -run - -bench Quotes -benchtime 1x
func BenchmarkQuotes(b *testing.B) {
	const branches, keys, budget = 24, 200_000, 20
	for _, shape := range []string{
		"flat", "flat,age=30m", "shared,skew=0.2,sizes=0.3", "mixed,skew=0.3,sizes=0.5", "mixed,crowd=10000", "mixed,crowd=30000",
		"shared,crowd=20000,taste=0.2", "buried,crowd=20000,age=2h", "disjoint,skew=0.3,sizes=0.3", "shallow,age=10m,sizes=0.3",
		"compound", "scattered", "shallow-buried", "crowded", "crowded-churning", "crowded-buried", "crowded-disjoint", "crowded-shallow",
	} {
		b.Run(shape, func(b *testing.B) {
			r := newRecorder(b, shape, branches, keys)
			catalogue := record(b, r, "", func(branches []plan.Branch) *plan.Survey {
				return plan.NewSurvey(r.Fleet, branches, 0, []*plan.Catalogue{nil}, nil)
			}).Catalogue()
			for i := range r.branches {
				r.branches[i].Last = nil
			}
			for _, k := range []int{10, 100, 1000} {
				for _, options := range []plan.Options{{Budget: budget}, {Budget: budget, Catalogue: catalogue}} {
					first, said := r.timeQuery(b, k, options)
					line := fmt.Sprintf("%-30s k=%-4d catalogue=%-5v %s", shape, k, options.Catalogue != nil, said)
					options.Budget = first.Needed
					if !first.Exact() {
						again, took := r.timeQuery(b, k, options)
						line += fmt.Sprintf(", quotes %.0f s, then %s: %.1f times", first.Needed, took, first.Needed/took.seconds)
						if !again.Exact() || took.seconds > first.Needed {
							b.Errorf("not enough: %s", line)
						}
					}
					fmt.Println(line)
				}
			}
		})
	}
}

// A timing is how long a query's rounds would have taken.
type timing struct {
	seconds float64
	rounds  []string
}

func (t timing) String() string { return fmt.Sprintf("%.1f s %v", t.seconds, t.rounds) }

func (r *recorder) timeQuery(b *testing.B, k int, options plan.Options) (plan.Result, timing) {
	var replies recording
	job := &noted{Query: plan.NewQuery(r.Fleet, k, r.branches, options)}
	r.run(b, job, &replies, func(int, *report.Reply) {})
	var t timing
	for n, round := range job.rounds {
		slowest := 0.0
		for i, pages := range replies[n] {
			up := 0
			for _, page := range pages {
				up += len(page)
			}
			if read := round.Reads[i]; read != nil {
				slowest = max(slowest, r.branches[i].Link.Seconds(float64(proto.Size(read.Ask)), float64(up)))
			}
		}
		t.seconds, t.rounds = t.seconds+slowest, append(t.rounds, fmt.Sprintf("%s %.1f", round.Purpose, slowest))
	}
	return job.Result(), t
}

// A noted query keeps its rounds.
type noted struct {
	*plan.Query
	rounds []*plan.Round
}

func (n *noted) Next() *plan.Round {
	round := n.Query.Next()
	if round != nil {
		n.rounds = append(n.rounds, round)
	}
	return round
}
