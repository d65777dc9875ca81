package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/core/item"
)

const (
	largestK = 10000
	// A terminal's progress line is redrawn in place. A log gets one now and then.
	progressEvery      = time.Second
	progressEveryInLog = 10 * time.Second

	eraseLine   = "\r\x1b[K"
	eraseScreen = "\x1b[H\x1b[J"
)

type topCommand struct {
	askingFlags
	window   windowFlags
	coverage minCoverage
	question client.Question
	// These are as the operator wrote them.
	group, compare, sort string
	watch                bool
	every                time.Duration
	// printed is whether some answer has been written already.
	printed bool
}

func newTopCommand() *cobra.Command {
	var t topCommand
	cmd := &cobra.Command{
		Use:   "top",
		Short: "List the top k keys across the fleet",
		Long: `List the top k keys by one counter, summed over all branches or some of them.

An exact answer is the true top k, and exits with 0. When branches are missing the answer is
incomplete: it has the top k of those that answered with their totals, bounds over all branches,
and who is missing. It exits with 3, unless it meets --min-coverage, which a fleet can set for
all commands with 'treetop settings'.
A list by rise is incomplete too unless all its rows stand out enough to be proven.

Days and months go by the fleet's zone, and other times by yours. They are widened to five minutes
within the last two hours, then to whole hours, beyond 48 hours to days, and beyond 35 days to months.`,
		Example: `  treetop top -k 10
  treetop top --by requests --prefix /video/ --where region=r07 --since today
  treetop top --since yesterday --until today --output csv > yesterday.csv
  treetop top --since 2026-12 --until 2027-01 --compare 1y
  treetop top --last 7d --where 'name!=truro' --min-coverage 99% --output csv > week.csv
  treetop top --by bytes_missed --also requests,misses,bytes_saved
  treetop top -k 10 --prefix /video/ --sources region,name
  treetop top --depth 2 --suffix .mp4 --suffix .ts --exclude /preview/
  treetop top --group path --last 10m --compare 1h --sort rise -k 10
  treetop top --of status --by errors_5xx --prefix 502/ --last 1h
  treetop top --of client --depth 1 --by bytes_missed --where name=truro --last 15m
  treetop top -k 20 --last 15m --watch
  treetop top --server https://a.example:7070 --server https://b.example:7070 --explain`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return t.run(cmd) },
	}
	flags, q := cmd.Flags(), &t.question
	flags.IntVarP(&q.K, "k", "k", 100, "how many keys, 1 to 10,000")
	flags.StringVar(&q.By, "by", "", "the `counter` to rank by (default bytes_saved)")
	registerOf(cmd, &q.Of)
	flags.StringSliceVar(&q.Also, "also", nil, "more `counters` to show for each key, with the hit ratios that they give")
	flags.StringSliceVar(&q.Sources, "sources", nil, "also show which values of these `labels` carry the most, such as region, or name for branches")
	flags.StringVar(&q.Prefix, "prefix", "", "only keys that start with this `text`")
	registerFilters(cmd, &q.Contains, &q.Exclude, &q.Suffix)
	flags.IntVar(&q.Depth, "depth", 0, "rank hosts or directories: group keys up to the `N`th / after the prefix, 1 to 16")
	flags.StringVar(&t.group, "group", "", "with `path`, add up the keys that differ only after the first ?, such as signed URLs")
	completeFlag(cmd, "group", cobra.FixedCompletions([]string{"path"}, cobra.ShellCompDirectiveNoFileComp))
	t.window.register(cmd)
	flags.StringVar(&t.compare, "compare", "", "also show each key's count in the same window this `long` earlier, such as 1h, 1d, 1mo or 1y")
	flags.StringVar(&t.sort, "sort", "total", "the `order`: total, or with --compare, rise")
	completeFlag(cmd, "compare", cobra.FixedCompletions([]string{"1h", "1d", "7d"}, cobra.ShellCompDirectiveNoFileComp))
	completeFlag(cmd, "sort", cobra.FixedCompletions([]string{"total", client.ByRise}, cobra.ShellCompDirectiveNoFileComp))
	// client.Question says what each of the next three gains, why it is off, and when to use it.
	flags.DurationVar(&q.Wait, "wait", 0, "wait up to this long for slow branches and large transfers; later rounds can add 40s")
	flags.DurationVar(&q.MaxAge, "max-age", 0, "accept snapshots up to this old")
	flags.BoolVar(&q.Explain, "explain", false, "show what each round cost and whom it waited for")
	// Watching keeps the table fresh. It is off because a script needs the command to end, and each question loads the links. Turn it on to follow
	// an incident. The gain was not measured (journal 51).
	flags.BoolVar(&t.watch, "watch", false, "keep asking until interrupted")
	flags.DurationVar(&t.every, "every", 10*time.Second, "the pause between the questions of --watch")
	t.coverage.register(cmd)
	t.registerDetails(cmd)
	t.register(cmd)
	completeFlag(cmd, "by", t.completeCounters())
	completeFlag(cmd, "also", t.completeCounters())
	completeFlag(cmd, "sources", t.fromFleet(func(fleet *client.Fleet) []string { return append(slices.Collect(maps.Keys(fleet.Labels)), "name") }))
	return cmd
}

func (t *topCommand) run(cmd *cobra.Command) error {
	switch q := t.question; {
	case q.K < 1 || q.K > largestK:
		return usagef("-k must be from 1 to %d, not %d", largestK, q.K)
	case cmd.Flags().Changed("depth") && (q.Depth < 1 || q.Depth > item.MaxDepth):
		return usagef("--depth must be from 1 to %d, not %d", item.MaxDepth, q.Depth)
	case t.group != "" && t.group != "path":
		return usagef("--group must be path, not %q; --depth ranks directories, and 'treetop traffic --group' groups branches", t.group)
	case t.sort != "total" && t.sort != client.ByRise:
		return usagef("--sort must be total or rise, not %q", t.sort)
	case t.sort == client.ByRise && t.compare == "":
		return usagef("--sort rise needs --compare, such as --compare 1h")
	case len(q.Sources) > 0 && t.output == outputCSV:
		return usagef("--sources does not fit in the rows of CSV: choose table or json")
	case q.Wait < 0 || q.MaxAge < 0 || t.every <= 0:
		return usagef("--wait and --max-age must not be negative, and --every must be positive")
	}
	if err := t.window.applyComparison(&t.question, t.compare); err != nil {
		return err
	}
	t.question.ByRise = t.sort == client.ByRise
	c, err := t.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	t.question.Where, t.question.ByPath = t.where, t.group != ""
	last := t.ask(cmd, c)
	if !t.watch || !t.printed {
		return last
	}
	// Once a question has worked, a failure is news to show, not a reason to stop watching.
	for ctx := cmd.Context(); ; {
		select {
		case <-time.After(t.every):
		case <-ctx.Done():
			return last
		}
		err := t.ask(cmd, c)
		if ctx.Err() != nil {
			return last
		}
		last = err
		if err != nil && !errors.Is(err, errIncomplete) {
			cmd.PrintErrf("%s: no new answer: %s\n", time.Now().Format(time.TimeOnly), display.SafeLines(err.Error()))
		}
	}
}

// ask asks once and prints the answer.
func (t *topCommand) ask(cmd *cobra.Command, c *client.Client) error {
	ctx, q, askedAt := cmd.Context(), t.question, time.Now()
	if err := t.window.apply(ctx, c, &q, askedAt); err != nil {
		return err
	}
	q.Tag = rand.Text()
	stop := showProgress(ctx, cmd.ErrOrStderr(), c, q.Tag)
	answer, err := c.Top(ctx, q)
	stop()
	if err != nil {
		return blameUsage(err)
	}
	return t.finish(cmd, q, answer, askedAt)
}

// finish prints an answer, and returns errIncomplete unless it is exact or covers enough.
func (t *topCommand) finish(cmd *cobra.Command, q client.Question, answer *client.Answer, askedAt time.Time) error {
	if err := t.print(cmd, q, answer, askedAt); err != nil {
		return err
	}
	t.printed = true
	return t.coverage.judge(answer.MinCoverage, answer.Status, answer.Unverified, len(answer.Missing), answer.Branches)
}

func (t *topCommand) print(cmd *cobra.Command, q client.Question, answer *client.Answer, askedAt time.Time) (err error) {
	out := cmd.OutOrStdout()
	switch t.output {
	case outputTable:
		_, err = io.WriteString(out, t.table(out, q, answer))
		return err
	case outputJSON:
		err = display.JSON(out, answer, !t.watch)
	case outputCSV:
		rows := display.TopRows(answer, askedAt, q.Also...)
		if t.printed {
			rows = rows[1:]
		}
		err = display.CSV(out, rows)
		if answer.Explain != nil {
			cmd.PrintErr(pageFor(cmd.ErrOrStderr()).Explanation(answer.By, answer.Explain))
		}
	}
	printCoverage(cmd, answer.Coverage, answer.Branches)
	if note := display.EarlierCaveats(answer, time.Now()); note != "" {
		cmd.PrintErrln(display.Safe("In the earlier window: " + note))
	}
	if answer.Status != client.Exact {
		cmd.PrintErr(t.page(cmd.ErrOrStderr()).Doubts(answer))
		if t.output == outputCSV {
			cmd.PrintErrln("The column total is empty. The column counted has what the branches that answered have.")
		}
	}
	return err
}

// table returns the answer as text. Watched on a terminal, it replaces the
// last one and drops rows from the end until the verdict fits on the screen.
func (t *topCommand) table(out io.Writer, q client.Question, answer *client.Answer) string {
	page, rows := t.page(out), len(answer.Items)
	text := page.Top(q, answer, rows)
	if !t.watch {
		return text
	}
	footer := fmt.Sprintf("Answered at %s. Asking again in %v; Ctrl-C stops.\n", page.Now.Format(time.TimeOnly), t.every)
	_, height := terminalSize(out)
	if height == 0 {
		return text + footer + "\n"
	}
	const spare = 3 // the footer, the progress line, and "… and N more"
	if over := strings.Count(text, "\n") + spare - height; over > 0 {
		text = page.Top(q, answer, max(1, rows-over))
	}
	return eraseScreen + text + footer
}

// showProgress reports on the question with this tag until stop is called.
func showProgress(ctx context.Context, w io.Writer, c *client.Client, tag string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	page := pageFor(w)
	every, format := progressEveryInLog, "%s\n"
	if page.Width > 0 {
		every, format = progressEvery, eraseLine+"%s"
	}
	var wg sync.WaitGroup
	wg.Go(func() {
		for {
			select {
			case <-time.After(every):
			case <-ctx.Done():
				return
			}
			// The question itself will report any failure.
			underway, _ := c.Underway(ctx)
			if i := slices.IndexFunc(underway, func(p client.Progress) bool { return p.Tag == tag }); i >= 0 {
				fmt.Fprintf(w, format, page.Progress(underway[i]))
			}
		}
	})
	return func() {
		cancel()
		wg.Wait()
		if page.Width > 0 {
			fmt.Fprint(w, eraseLine)
		}
	}
}
