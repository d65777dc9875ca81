package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A Search looks for the traffic and the faults that give the worst waits. Each
// trial is a benchmark of one phase on a fresh fleet, with a seed of its own.
type Search struct {
	// Seed decides the trials' seeds, shapes and faults.
	Seed   uint64
	Trials int
	// Kinds are the kinds of traffic to draw shapes from. With none, the Config's traffic stays.
	Kinds []string
	// Phase is the phase of every trial. One of Faults is added to it, where "" adds none.
	Phase  string
	Faults []string
	// Command returns the command line that repeats a trial.
	Command func(Trial) string
}

// A Trial is one case of a search.
type Trial struct {
	Seed uint64
	// Shape is "" if the search does not vary it.
	Shape, Phase string
	// Badness is the worst ratio of a wait to its class's limit, and Reason says which it was.
	Badness float64
	Reason  string
}

// limitOf returns the wait, in seconds, above which a class makes its trial a bad case.
func limitOf(class string) float64 {
	switch name, _, _ := strings.Cut(class, " ("); {
	case class == operators.FamiliarSmall+InRush:
		return 2
	case strings.HasSuffix(class, InRush):
		return 15
	case name == operators.FirstTimeLarge, name == operators.FirstTimePanel:
		return 10
	case strings.HasPrefix(name, "first-time"), name == operators.KeyHistory, name == operators.FamiliarLarge:
		return 3
	}
	return slowFamiliar
}

const (
	// Infinite waits rank above any finite one, by their share, and a failed run above all.
	infiniteBadness, failedBadness = 1e3, 1e6
	// The first trials are all drawn afresh. Of the rest, half vary one of the worstKept so far.
	freshTrials, worstKept = 6, 5
)

// Validate says what is wrong with the search, if anything.
func (s Search) Validate() error {
	for _, kind := range s.Kinds {
		if kind != workload.Ordinary && kind != workload.Hard {
			return fmt.Errorf("traffic is %s or %s, not %q", workload.Ordinary, workload.Hard, kind)
		}
	}
	if !strings.HasPrefix(s.Phase+",", "load,") || s.Trials < 1 || len(s.Faults) == 0 {
		return errors.New("a search needs a load phase, a trial and an entry in its faults")
	}
	for _, faults := range s.Faults {
		if _, err := ParsePhase(s.withFaults(faults)); err != nil {
			return err
		}
	}
	return nil
}

func (s Search) withFaults(faults string) string { return strings.TrimSuffix(s.Phase+","+faults, ",") }

// Run reports each trial to config.Out as it ends, and the worst when the trials
// are over or ctx ends. It fails if a benchmark did, as on a wrong answer.
func (s Search) Run(ctx context.Context, config Config) error {
	return s.run(ctx, config.Out, func(t Trial) (Report, error) {
		phase, err := ParsePhase(t.Phase)
		if err != nil {
			return Report{}, err
		}
		c := config
		c.Fleet.Seed, c.Traffic.Shape, c.Phases, c.Out = t.Seed, cmp.Or(t.Shape, c.Traffic.Shape), []*Phase{phase}, io.Discard
		return Run(ctx, c)
	})
}

func (s Search) run(ctx context.Context, out io.Writer, measure func(Trial) (Report, error)) (failure error) {
	random := rand.New(rand.NewPCG(s.Seed, 0x5e))
	var bad []Trial // the worst first
	for n := range s.Trials {
		t := s.draw(random, n, bad)
		report, err := measure(t)
		if ctx.Err() != nil {
			break
		}
		t.judge(report, err)
		if err != nil {
			failure = cmp.Or(failure, fmt.Errorf("trial %d: %w", n+1, err))
		}
		if t.Badness <= 1 {
			fmt.Fprintf(out, "%d. fine: %s (%s)\n", n+1, t.Reason, strings.TrimSpace(t.Shape+" "+t.Phase))
			continue
		}
		fmt.Fprintf(out, "%d. BAD: %s\n   %s\n", n+1, t.Reason, s.Command(t))
		bad = append(bad, t)
		slices.SortStableFunc(bad, func(a, b Trial) int { return cmp.Compare(b.Badness, a.Badness) })
	}
	fmt.Fprintf(out, "\nBad cases: %d.\n", len(bad))
	for _, t := range bad[:min(worstKept, len(bad))] {
		fmt.Fprintf(out, "# %s\n%s\n", t.Reason, s.Command(t))
	}
	return failure
}

// draw returns the nth trial. One that varies a bad case keeps its shape or its
// faults, which also shows which of the two was to blame.
func (s Search) draw(r *rand.Rand, n int, bad []Trial) Trial {
	t := Trial{Seed: r.Uint64N(1e9), Phase: s.withFaults(s.Faults[r.IntN(len(s.Faults))])}
	if len(s.Kinds) > 0 {
		t.Shape = workload.DrawShape(r, s.Kinds[r.IntN(len(s.Kinds))])
	}
	if n >= freshTrials && n%2 == 0 && len(bad) > 0 {
		if parent := bad[r.IntN(min(worstKept, len(bad)))]; r.IntN(2) == 0 {
			t.Shape = parent.Shape
		} else {
			t.Phase = parent.Phase
		}
	}
	return t
}

func (t *Trial) judge(report Report, err error) {
	if err != nil {
		t.Badness, t.Reason = failedBadness, "the run failed: "+strings.Join(strings.Fields(err.Error()), " ")
		return
	}
	t.Reason = "nothing was asked"
	r := report.Phases[0]
	for _, c := range r.Classes {
		badness, reason := c.WorstUseful/limitOf(c.Name), fmt.Sprintf("%s waited up to %.2f s", c.Name, c.WorstUseful)
		if lost := c.Questions - c.Useful; lost > 0 {
			badness = infiniteBadness * (1 + float64(lost)/float64(r.All.Questions))
			reason = fmt.Sprintf("%s had %d infinite waits of %d, and others of up to %.2f s", c.Name, lost, c.Questions, c.WorstUseful)
		}
		if badness > t.Badness {
			t.Badness, t.Reason = badness, reason
		}
	}
	if r.ListedOnly > 0 {
		t.Reason += fmt.Sprintf("; for %d answers, only the listed keys were checked", r.ListedOnly)
	}
	if !r.KeptTime {
		t.Reason += "; the emulator ran late"
	}
}
