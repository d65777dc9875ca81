package main

import (
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
)

type trafficCommand struct {
	askingFlags
	coverage minCoverage
	window   windowFlags
	question client.TrafficQuestion
	rows     int
	compare  string
}

func newTrafficCommand() *cobra.Command {
	var t trafficCommand
	cmd := &cobra.Command{
		Use:   "traffic",
		Short: "Show each branch's or region's totals, and how full its link is",
		Long: `Show every counter's total at each branch, or for each value of a label, with the hit ratios.
With a window, LINK_SHARE is the part of the roster's rate that bytes_missed took.

When branches are missing their groups have only lower bounds, and the command exits with 3.`,
		Example: `  treetop traffic --last 10m --where region=north
  treetop traffic --since today --group region --sort hit_ratio
  treetop traffic --since 2026-12 --until 2027-01 --group region --compare 1mo
  treetop traffic --last 1h --prefix shop.example/video/ --output csv`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return t.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&t.question.Group, "group", "name", "the `label` by which to add up branches")
	flags.StringVar(&t.question.Sort, "sort", "link_share", "the `figure` to sort by, worst first: link_share, hit_ratio, byte_hit_ratio, a counter, or name")
	flags.StringVar(&t.question.Prefix, "prefix", "", "only keys that start with this `text`")
	registerFilters(cmd, &t.question.Contains, &t.question.Exclude, &t.question.Suffix)
	flags.StringVar(&t.compare, "compare", "", "also show each total's change since the same window this `long` earlier, such as 1d, 1mo or 1y")
	flags.IntVar(&t.rows, "rows", 20, "how many groups the table shows")
	registerOf(cmd, &t.question.Of)
	t.window.register(cmd)
	// client.Question.Wait says what this gains, why it is off, and when to use it.
	flags.DurationVar(&t.question.Wait, "wait", 0, "wait up to this long for slow branches")
	t.coverage.register(cmd)
	t.registerDetails(cmd)
	t.register(cmd)
	completeFlag(cmd, "group", t.fromFleet(func(fleet *client.Fleet) []string { return slices.Collect(maps.Keys(fleet.Labels)) }))
	completeFlag(cmd, "sort", t.fromFleet(func(fleet *client.Fleet) []string {
		return append(fleet.Counters, "link_share", "hit_ratio", "byte_hit_ratio", "name")
	}))
	return cmd
}

func (t *trafficCommand) run(cmd *cobra.Command) error {
	if t.rows < 1 {
		return usagef("--rows must be at least 1")
	}
	if err := t.window.applyComparison(&t.question.Question, t.compare); err != nil {
		return err
	}
	c, err := t.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	q := t.question
	q.Where = t.where
	if err := t.window.apply(cmd.Context(), c, &q.Question, time.Now()); err != nil {
		return err
	}
	traffic, err := c.Traffic(cmd.Context(), q)
	if err != nil {
		return blameUsage(err)
	}
	return t.finish(cmd, q.Question, traffic)
}

// finish prints an answer, and returns the error that gives the exit code.
func (t *trafficCommand) finish(cmd *cobra.Command, q client.Question, traffic *client.Traffic) (err error) {
	switch out := cmd.OutOrStdout(); t.output {
	case outputTable:
		_, err = io.WriteString(out, t.page(out).Traffic(q, traffic, t.rows))
	case outputJSON:
		err = display.JSON(out, traffic, true)
	case outputCSV:
		err = display.CSV(out, display.TrafficRows(traffic))
	}
	if t.output != outputTable {
		printCoverage(cmd, traffic.Coverage, traffic.Total.Branches)
	}
	if err != nil || traffic.Status == client.Exact {
		return err
	}
	if t.output != outputTable {
		cmd.PrintErrln(display.Safe(display.TrafficVerdict(traffic, time.Now())))
		cmd.PrintErr(t.page(cmd.ErrOrStderr()).MissingBranches(traffic.Missing))
	}
	return t.coverage.judge(traffic.MinCoverage, traffic.Status, traffic.Unverified, len(traffic.Missing), traffic.Total.Branches)
}
