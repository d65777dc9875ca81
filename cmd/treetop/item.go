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

type itemCommand struct {
	askingFlags
	coverage minCoverage
	window   windowFlags
	question client.Question
	groups   []string
	rows     int
}

func newItemCommand() *cobra.Command {
	var it itemCommand
	cmd := &cobra.Command{
		Use:   "item KEY",
		Short: "Show one key's totals, and where they come from",
		Long: `Show one key's total for every counter, and the regions and branches that it comes from.
With --group path, show those of a row of 'treetop top --group path': the key with any query or none.

When branches are missing the totals are only lower bounds, and the command exits with 3.`,
		Example: `  treetop item /video/fall.mp4
  treetop item /video/fall.mp4 --group path
  treetop item /video/fall.mp4 --since today --by requests --rows 25
  treetop item /video/fall.mp4 --where region=r07 --output csv`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return it.run(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.StringVar(&it.question.By, "by", "", "the `counter` to rank regions and branches by (default bytes_saved)")
	flags.StringArrayVar(&it.groups, "group", nil, "path, to add up the keys that differ only after the first ?; or the `label` by which the table groups branches (default region); repeat it for both")
	flags.IntVar(&it.rows, "rows", 10, "how many groups and branches the table shows")
	registerOf(cmd, &it.question.Of)
	it.window.register(cmd)
	// client.Question.Wait says what this gains, why it is off, and when to use it.
	flags.DurationVar(&it.question.Wait, "wait", 0, "wait up to this long for slow branches")
	it.coverage.register(cmd)
	it.registerDetails(cmd)
	it.register(cmd)
	completeFlag(cmd, "by", it.completeCounters())
	completeFlag(cmd, "group", it.fromFleet(func(fleet *client.Fleet) []string { return slices.AppendSeq([]string{"path"}, maps.Keys(fleet.Labels)) }))
	return cmd
}

func (it *itemCommand) run(cmd *cobra.Command, key string) error {
	if it.rows < 1 {
		return usagef("--rows must be at least 1")
	}
	c, err := it.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	q, out := it.question, cmd.OutOrStdout()
	q.Where = it.where
	label := "region"
	for _, group := range it.groups {
		if group == "path" {
			q.ByPath = true
		} else {
			label = group
		}
	}
	if err := it.window.apply(cmd.Context(), c, &q, time.Now()); err != nil {
		return err
	}
	answer, err := c.Item(cmd.Context(), key, q)
	if err != nil {
		return blameUsage(err)
	}
	q.By, err = chooseCounter(q.By, slices.Sorted(maps.Keys(answer.Lower)))
	if err != nil {
		return err
	}

	switch it.output {
	case outputTable:
		_, err = io.WriteString(out, it.page(out).Item(q, answer, label, it.rows))
	case outputJSON:
		err = display.JSON(out, answer, true)
	case outputCSV:
		err = display.CSV(out, display.ItemRows(answer))
	}
	if it.output != outputTable {
		printCoverage(cmd, answer.Coverage, answer.Branches())
	}
	if err != nil || answer.Status == client.Exact {
		return err
	}
	if it.output != outputTable {
		cmd.PrintErrln(display.Safe(display.ItemVerdict(answer, time.Now())))
		cmd.PrintErr(it.page(cmd.ErrOrStderr()).MissingBranches(answer.Missing))
	}
	return it.coverage.judge(answer.MinCoverage, answer.Status, answer.Unverified, len(answer.Missing), answer.Branches())
}
