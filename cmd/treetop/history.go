package main

import (
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/display"
)

type historyCommand struct {
	askingFlags
	question client.HistoryQuestion
	by       string
}

func newHistoryCommand() *cobra.Command {
	var h historyCommand
	cmd := &cobra.Command{
		Use:   "history KEY",
		Short: "Show one key's counters hour by hour, or day by day",
		Long: `Show one key's counters in each of the last hours, or in each of the last days from midnight UTC.

When branches are missing from a period its totals are only lower bounds, and the command exits with 3.`,
		Example: `  treetop history /video/fall.mp4
  treetop history /video/fall.mp4 --period day --points 30 --by requests
  treetop history /video/fall.mp4 --where region=r07 --output csv`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return h.run(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.StringVar((*string)(&h.question.Period), "period", string(client.Hour), "`hour` or day")
	flags.IntVar(&h.question.Points, "points", 0, "how many periods: up to 48 hours or 35 days (default 24 or 7)")
	flags.StringVar(&h.by, "by", "", "the `counter` that the bars show (default bytes_saved)")
	// client.Question.Wait says what this gains, why it is off, and when to use it.
	flags.DurationVar(&h.question.Wait, "wait", 0, "wait up to this long for slow branches")
	h.register(cmd)
	completeFlag(cmd, "by", h.completeCounters())
	completeFlag(cmd, "period", cobra.FixedCompletions([]string{string(client.Hour), string(client.Day)}, cobra.ShellCompDirectiveNoFileComp))
	return cmd
}

func (h *historyCommand) run(cmd *cobra.Command, key string) error {
	c, err := h.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	q, out := h.question, cmd.OutOrStdout()
	q.Key, q.Where, q.NoSnapshots = key, h.where, h.output != outputJSON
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
		_, err = io.WriteString(out, pageFor(out).History(q.Where, by, history))
	case outputJSON:
		err = display.JSON(out, history, true)
	case outputCSV:
		err = display.CSV(out, display.HistoryRows(history))
	}
	if h.output != outputTable {
		printCoverage(cmd, history.Points[len(history.Points)-1].Coverage, history.Branches)
	}
	if err != nil || history.Status == client.Exact {
		return err
	}
	if h.output != outputTable {
		cmd.PrintErrln(display.Safe(display.HistoryVerdict(history, time.Now())))
	}
	return errIncomplete
}
