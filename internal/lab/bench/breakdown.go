package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/fernway/treetop/client"
)

// This file says where the questions' time went, from the explanations in their answers.

// The parts of a wait, in the order in which they pass. A round's are those of the call that ended it.
const (
	partQueue       = "queue"
	partPlanning    = "planning"
	partHeld        = "port or headway"
	partShare       = "the share"
	partRoundTrip   = "round trips"
	partSending     = "sending"
	partRepair      = "a repair"
	partBranch      = "the branch"
	partCoordinator = "cores"
	partUntimed     = "a missing branch, or pages"
	partProof       = "proof"
)

var waitParts = []string{
	partQueue, partPlanning, partHeld, partShare, partRoundTrip, partSending, partRepair, partBranch, partCoordinator, partUntimed, partProof,
}

// Parts are seconds, by the part of a wait.
type Parts map[string]float64

func (p Parts) add(other Parts, weight float64) {
	for part, seconds := range other {
		p[part] += weight * seconds
	}
}

// A Breakdown says where the time of a phase's answered questions went.
type Breakdown struct {
	// Typical is the fifth of them round the median wait, and Slowest the slowest 1%.
	Typical Group `json:"typical"`
	Slowest Group `json:"slowest"`
}

// A Group has the means of some questions.
type Group struct {
	Questions int   `json:"questions"`
	Parts     Parts `json:"parts"`
	// ToNinety is the same if each round had ended when nine tenths of its branches had answered.
	ToNinety Parts `json:"to_ninety"`
	// Rounds has the first rounds, then the second, and so on.
	Rounds []RoundTimes `json:"rounds"`
	// Causes counts the rounds by why their last branch was last, and Branches by that branch.
	Causes   map[string]int `json:"causes"`
	Branches map[string]int `json:"branches"`
}

// RoundTimes are the mean seconds until half, nine tenths and all of the branches had answered.
type RoundTimes struct {
	Rounds int     `json:"rounds"`
	Half   float64 `json:"half"`
	Ninety float64 `json:"ninety"`
	Last   float64 `json:"last"`
}

// breakDown returns nil if no question has an explanation.
func breakDown(questions []Record) *Breakdown {
	questions = slices.DeleteFunc(slices.Clone(questions), func(q Record) bool { return q.Explain == nil })
	n := len(questions)
	if n == 0 {
		return nil
	}
	slices.SortStableFunc(questions, func(a, b Record) int { return cmp.Compare(a.Took, b.Took) })
	return &Breakdown{Typical: groupOf(questions[n*2/5 : n*3/5+1]), Slowest: groupOf(questions[n*99/100:])}
}

func groupOf(questions []Record) Group {
	g := Group{Questions: len(questions), Parts: Parts{}, ToNinety: Parts{}, Causes: map[string]int{}, Branches: map[string]int{}}
	weight := 1 / float64(len(questions))
	for _, q := range questions {
		// A question that joined a job under way has waited for only the end of that.
		own, scale := Parts{partQueue: max(q.Took-q.Explain.Seconds, 0)}, min(q.Took/max(q.Explain.Seconds, 1e-9), 1)
		ended := 0.0
		for i, round := range q.Explain.Rounds {
			own[partPlanning] += scale * (round.StartSeconds - ended)
			ended = round.StartSeconds + round.Seconds
			last := partsOfRound(round)
			g.Parts.add(last, scale*weight)
			g.ToNinety.add(partsOf(round.Ninetieth, round.NinetySeconds), scale*weight)
			g.Causes[last.cause()]++
			g.Branches[round.WaitedFor]++
			if i == len(g.Rounds) {
				g.Rounds = append(g.Rounds, RoundTimes{})
			}
			t := g.Rounds[i]
			g.Rounds[i] = RoundTimes{t.Rounds + 1, t.Half + round.HalfSeconds, t.Ninety + round.NinetySeconds, t.Last + round.Seconds}
		}
		own[partProof] = scale * (q.Explain.Seconds - ended)
		g.Parts.add(own, weight)
		g.ToNinety.add(own, weight)
	}
	for i, t := range g.Rounds {
		n := float64(t.Rounds)
		g.Rounds[i] = RoundTimes{t.Rounds, t.Half / n, t.Ninety / n, t.Last / n}
	}
	return g
}

// partsOfRound divides a round's seconds. If its last branch was given up, the time until nine tenths had answered was still not spent on that one.
func partsOfRound(round client.Round) Parts {
	if round.Last != nil || round.Ninetieth == nil {
		return partsOf(round.Last, round.Seconds)
	}
	parts := partsOf(round.Ninetieth, round.NinetySeconds)
	parts[partUntimed] = max(round.Seconds-round.NinetySeconds, 0)
	return parts
}

// partsOf divides the seconds until one branch had answered.
func partsOf(c *client.CallTimes, seconds float64) Parts {
	if c == nil {
		return Parts{partUntimed: seconds}
	}
	// A repair takes a round trip, and the little more that it may take counts as sending.
	repair := 0.0
	if c.Repaired {
		repair = min(c.SendingSeconds, c.RoundTripSeconds)
	}
	return Parts{
		partHeld: c.HeldSeconds, partShare: c.ShareSeconds, partRoundTrip: c.RoundTripSeconds, partSending: c.SendingSeconds - repair,
		partRepair: repair, partBranch: c.BranchSeconds, partCoordinator: c.CoordinatorSeconds,
	}
}

// cause returns the part of a call that made it late. Every call takes a round trip, so that counts for only a third.
func (p Parts) cause() string {
	weighed := maps.Clone(p)
	weighed[partRoundTrip] /= 3
	return slices.MaxFunc(waitParts, func(a, b string) int { return cmp.Compare(weighed[a], weighed[b]) })
}

func (b *Breakdown) print(w io.Writer) {
	typical, slowest := b.Typical, b.Slowest
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Where the time went, s\ttypical (%d)\tto 90%% of branches\tslowest 1%% (%d)\tto 90%% of branches\n", typical.Questions, slowest.Questions)
	var sums [4]float64
	for _, part := range waitParts {
		cells := [4]float64{typical.Parts[part], typical.ToNinety[part], slowest.Parts[part], slowest.ToNinety[part]}
		for i, seconds := range cells {
			sums[i] += seconds
		}
		if slices.Max(cells[:]) >= 0.0005 {
			fmt.Fprintf(table, "  %s\t%.3f\t%.3f\t%.3f\t%.3f\n", part, cells[0], cells[1], cells[2], cells[3])
		}
	}
	fmt.Fprintf(table, "  all\t%.3f\t%.3f\t%.3f\t%.3f\n", sums[0], sums[1], sums[2], sums[3])
	table.Flush()
	typical.print(w, "Typical")
	slowest.print(w, "The slowest")
}

func (g Group) print(w io.Writer, title string) {
	var rounds []string
	for i, t := range g.Rounds {
		rounds = append(rounds, fmt.Sprintf("round %d (%d) %.2f/%.2f/%.2f", i+1, t.Rounds, t.Half, t.Ninety, t.Last))
	}
	fmt.Fprintf(w, "%s questions, s until half/90%%/all of the branches had answered: %s.\n", title, strings.Join(rounds, "; "))
	fmt.Fprintf(w, "  The last was last for: %s. Most often it was %s.\n", commonest(g.Causes, len(waitParts)), commonest(g.Branches, 3))
}

// commonest lists some of the names with the highest counts.
func commonest(counts map[string]int, most int) string {
	names := largestFirst(counts)
	names = names[:min(len(names), most)]
	for i, name := range names {
		names[i] = fmt.Sprintf("%s (%d)", name, counts[name])
	}
	return strings.Join(names, ", ")
}

// whyLate says what held up a round's last branch, and for how long.
func whyLate(round client.Round) string {
	parts := partsOfRound(round)
	return fmt.Sprintf("%s %.2f s", parts.cause(), parts[parts.cause()])
}
