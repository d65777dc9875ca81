package main

import (
	"cmp"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
)

type historyCommand struct {
	askingFlags
	question client.HistoryQuestion
	coverage minCoverage
	by       string
	group    string
}

func newHistoryCommand() *cobra.Command {
	var h historyCommand
	cmd := &cobra.Command{
		Use:   "history [KEY]",
		Short: "Show the counters of one key or path, a prefix or all traffic over time",
		Long: `Show the counters of one key or path, of all keys under a prefix, or of all traffic: in each of the
last periods of five minutes, hours, or the fleet's days or months.

When branches are missing from a period its totals are only lower bounds, and the command exits with 3,
unless every period meets --min-coverage.`,
		Example: `  treetop history /video/fall.mp4
  treetop history /video/fall.mp4 --group path
  treetop history --prefix /video/ --period 5m --by bytes_missed
  treetop history /video/fall.mp4 --period day --points 30 --by requests
  treetop history /video/fall.mp4 --where region=r07 --output csv`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return h.run(cmd, args) },
	}
	flags := cmd.Flags()
	flags.StringVar((*string)(&h.question.Period), "period", string(client.Hour), "5m, `hour`, day or month")
	flags.StringVar(&h.question.Prefix, "prefix", "", "add up the keys that start with this `text`")
	registerFilters(cmd, &h.question.Contains, &h.question.Exclude, &h.question.Suffix)
	flags.StringVar(&h.group, "group", "", "with `path`, add up the keys that differ from KEY only after the first ?")
	flags.IntVar(&h.question.Points, "points", 0, "how many periods: up to 24 of 5m, 48 hours, 35 days or 14 months (default 12, 24, 7 or 13)")
	flags.StringVar(&h.by, "by", "", "the `counter` that the bars show (default bytes_saved); without a key only that is read, which is faster")
	// client.Question.Wait says what this gains, why it is off, and when to use it.
	flags.DurationVar(&h.question.Wait, "wait", 0, "wait up to this long for slow branches")
	registerOf(cmd, &h.question.Of)
	h.coverage.register(cmd)
	h.register(cmd)
	completeFlag(cmd, "by", h.completeCounters())
	completeFlag(cmd, "group", cobra.FixedCompletions([]string{"path"}, cobra.ShellCompDirectiveNoFileComp))
	completeFlag(cmd, "period", cobra.FixedCompletions([]string{string(client.FiveMinutes), string(client.Hour), string(client.Day), string(client.Month)}, cobra.ShellCompDirectiveNoFileComp))
	return cmd
}

func (h *historyCommand) run(cmd *cobra.Command, args []string) error {
	if len(args) > 0 {
		h.question.Key = args[0]
		if args[0] == "" || h.question.Prefix != "" {
			return usagef("give a key, --prefix, or neither for all traffic")
		}
	}
	if h.group != "" && h.group != "path" {
		return usagef("--group must be path, not %q; --where picks branches", h.group)
	}
	h.question.ByPath = h.group != ""
	c, err := h.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	q, out := h.question, cmd.OutOrStdout()
	q.Where, q.NoSnapshots = h.where, h.output != outputJSON
	if q.Key == "" {
		q.By = h.by
	} else {
		q.Also = h.by
	}
	history, err := c.History(cmd.Context(), q)
	if err != nil {
		return blameUsage(err)
	}
	by, err := chooseCounter(h.by, display.HistoryCounters(history))
	if err != nil {
		return err
	}

	switch h.output {
	case outputTable:
		_, err = io.WriteString(out, pageFor(out).History(q, by, history))
	case outputJSON:
		err = display.JSON(out, history, true)
	case outputCSV:
		err = display.CSV(out, display.HistoryRows(history))
	}
	if h.output != outputTable {
		printCoverage(cmd, display.HistoryCoverage(history), history.Branches)
	}
	if h.output != outputTable && (history.Status != client.Exact || history.NotKept > 0) {
		cmd.PrintErrln(display.Safe(display.HistoryVerdict(history, time.Now())))
	}
	if err != nil || history.Status == client.Exact {
		return err
	}
	for _, p := range history.Points {
		err = cmp.Or(err, h.coverage.judge(p.MinCoverage, p.Status, p.Unverified, len(p.Missing), history.Branches))
	}
	return err
}
