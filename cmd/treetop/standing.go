package main

import (
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/core/window"
)

func newStandingCommand() *cobra.Command {
	var (
		f        askingFlags
		coverage minCoverage
	)
	cmd := &cobra.Command{
		Use:   "standing [NAME]",
		Short: "List a coordinator's standing questions, or show the newest answer to one",
		Long: `List the questions that a coordinator asks by itself for Prometheus, or show the newest answer to one.
No branch is asked anything. With a name, the command exits as 'treetop top' does.

The questions are in the file that 'treetop coordinator --standing' names.`,
		Example: `  treetop standing
  treetop standing hot --output json`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := f.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			list, err := c.StandingQuestions(cmd.Context())
			if err != nil {
				return err
			} else if len(args) == 0 {
				return printStandingQuestions(cmd.OutOrStdout(), f.output, list)
			}
			i := slices.IndexFunc(list, func(q client.StandingQuestion) bool { return q.Name == args[0] })
			if i < 0 {
				return usagef("there is no standing question %q: 'treetop standing' lists them", args[0])
			}
			if query, isTraffic := strings.CutPrefix(list[i].Query, "traffic?"); isTraffic {
				traffic, err := c.StandingTraffic(cmd.Context(), args[0])
				if err != nil {
					return err
				}
				t := trafficCommand{askingFlags: f, coverage: coverage, rows: len(traffic.Groups)}
				return t.finish(cmd, describeQuery(query), traffic)
			}
			answer, err := c.StandingAnswer(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			top := topCommand{askingFlags: f, coverage: coverage}
			return top.finish(cmd, describeQuery(list[i].Query), answer, time.Now())
		},
	}
	coverage.register(cmd)
	f.registerDetails(cmd)
	f.registerOutput(cmd)
	return cmd
}

func printStandingQuestions(out io.Writer, output outputFormat, list []client.StandingQuestion) error {
	switch output {
	case outputJSON:
		return display.JSON(out, map[string]any{"questions": list}, true)
	case outputCSV:
		return display.CSV(out, display.StandingRows(list))
	}
	_, err := io.WriteString(out, pageFor(out).StandingQuestions(list))
	return err
}

// describeQuery returns as much of a question as a table's title and columns need. The coordinator has checked the query.
func describeQuery(query string) client.Question {
	v, _ := url.ParseQuery(query)
	q := client.Question{Also: v["also"], Prefix: v.Get("prefix"), Contains: v["contains"], Exclude: v["exclude"], Suffix: v["suffix"], Where: v["where"]}
	q.Depth, _ = strconv.Atoi(v.Get("depth"))
	q.ByPath = v.Get("group") == "path"
	q.Last, _ = window.ParseLast(v.Get("last"))
	q.Since, _ = time.Parse(time.RFC3339, v.Get("since"))
	return q
}
