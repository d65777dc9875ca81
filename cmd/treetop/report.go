package main

import (
	"cmp"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/core/window"
)

type reportCommand struct {
	askingFlags
	coverage minCoverage
	question client.ReportQuestion
	compare  string
	rows     int
}

func newReportCommand() *cobra.Command {
	var r reportCommand
	cmd := &cobra.Command{
		Use:   "report",
		Short: "Show a month's savings, hit ratios and errors, and its top objects",
		Long: `Show a month's totals by region and by branch, and its top objects. Months go by the fleet's zone.

A branch that is away, has lost its disk or has left the roster counts with the totals that
headquarters has stored of it, and is marked so. If some of a branch's month is known to
neither, the command exits with 3, unless the report meets --min-coverage.`,
		Example: `  treetop report
  treetop report --month 2026-12 --compare 1y
  treetop report --month 2026-12 --where region=north --output csv > december.csv`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return r.run(cmd) },
	}
	flags, q := cmd.Flags(), &r.question
	flags.StringVar(&q.Month, "month", "", "the `month`, such as 2026-12 (default: the last that has ended)")
	flags.StringVar(&r.compare, "compare", "", "also show the change since the month this `long` earlier, such as 1mo or 1y")
	flags.StringVar(&q.Group, "group", "", "the `label` by which to add up branches (default region)")
	flags.StringVar(&q.By, "by", "", "the `counter` to rank by (default bytes_saved)")
	flags.IntVarP(&q.K, "k", "k", 20, "how many objects, 1 to 100")
	flags.IntVar(&r.rows, "rows", 20, "how many groups and branches the tables show")
	// client.Question.Wait says what this gains, why it is off, and when to use it.
	flags.DurationVar(&q.Wait, "wait", 0, "wait up to this long for slow branches")
	r.coverage.register(cmd)
	r.registerDetails(cmd)
	r.register(cmd)
	completeFlag(cmd, "by", r.completeCounters())
	completeFlag(cmd, "compare", cobra.FixedCompletions([]string{"1mo", "1y"}, cobra.ShellCompDirectiveNoFileComp))
	return cmd
}

func (r *reportCommand) run(cmd *cobra.Command) error {
	q := r.question
	shift, _ := window.ParseShift(r.compare)
	if r.compare != "" && shift.Months == 0 {
		return usagef("--compare must be months or years, such as 1mo or 1y, not %q", r.compare)
	} else if r.rows < 1 || q.K < 1 {
		return usagef("--rows and -k must be at least 1")
	}
	c, err := r.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	q.Where, q.CompareMonths = r.where, shift.Months
	report, err := c.Report(cmd.Context(), q)
	if err != nil {
		return blameUsage(err)
	}
	switch out := cmd.OutOrStdout(); r.output {
	case outputTable:
		_, err = io.WriteString(out, r.page(out).Report(q.Where, report, r.rows))
	case outputJSON:
		err = display.JSON(out, report, true)
	case outputCSV:
		err = display.CSV(out, report.Rows())
	}
	for month := report; month != nil; month = month.Before {
		if r.output != outputTable && (month.Total.Status() != client.Exact || month.Total.LateStart > 0) {
			cmd.PrintErrln(display.Safe(display.ReportVerdict(month, time.Now())))
		}
		if r.output != outputTable {
			printCoverage(cmd, display.ReportCoverage(month), month.Total.Branches)
		}
		if len(month.Missing) > 0 || month.Unverified != nil {
			err = cmp.Or(err, r.coverage.judge(month.MinCoverage, client.Incomplete, month.Unverified, len(month.Missing), month.Total.Branches))
		}
	}
	return err
}
