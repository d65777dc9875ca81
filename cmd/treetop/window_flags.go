package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
)

// windowFlags are --since, --until, --last and --widen, as the operator wrote them.
type windowFlags struct {
	since, until, last string
	widen              bool
}

func (f *windowFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.since, "since", "", "count from this `time`: today, yesterday, 3h, 7d, 09:00, 2026-12, 2027-01-04 or '2027-01-04 09:00'")
	cmd.Flags().StringVar(&f.until, "until", "", "count up to this `time`; a day or a month means the fleet's midnight at which it begins")
	cmd.Flags().StringVar(&f.last, "last", "", "count at least this `long` up to now, such as 15m or 7d, by the coordinator's clock")
	cmd.Flags().BoolVar(&f.widen, "widen", true, "move --since and --until outwards to times that branches keep; with --widen=false, other times are refused")
	completeFlag(cmd, "last", cobra.FixedCompletions([]string{"5m", "15m", "1h", "24h", "7d"}, cobra.ShellCompDirectiveNoFileComp))
	for _, name := range []string{"since", "until"} {
		completeFlag(cmd, name, cobra.FixedCompletions([]string{"today", "yesterday", "3h", "24h", "7d"}, cobra.ShellCompDirectiveNoFileComp))
	}
}

// apply sets the question's window as of now. It asks for the fleet's calendar only if there is a time to read.
func (f *windowFlags) apply(ctx context.Context, c *client.Client, q *client.Question, now time.Time) error {
	if f.last != "" {
		last, err := window.ParseLast(f.last)
		if err != nil {
			return usagef("--last: %v", err)
		} else if f.since != "" {
			return usagef("give --last or --since, not both")
		}
		q.Last = last
	}
	if f.since == "" && f.until == "" {
		return nil
	}
	for _, text := range []string{f.since, f.until} {
		if _, err := (window.Calendar{Hour: 1}).Parse(text, now); err != nil && text != "" {
			return usageError{err} // A mistake is a mistake even when no server answers.
		}
	}
	fleet, err := c.Fleet(ctx)
	if err != nil {
		return err
	}
	calendar := fleet.Calendar(max(1, fleet.HourSeconds))
	q.Since, q.Until, err = window.Resolve(f.since, f.until, now, calendar)
	if err != nil {
		return usageError{err}
	}
	// By the coordinator's clock, a step that is nearly two hours old may already be older.
	q.Widen = f.widen
	if !f.widen {
		// An open end is no time, and so stays zero.
		q.Since, _ = calendar.Parse(f.since, now)
		q.Until, _ = calendar.Parse(f.until, now)
	}
	return nil
}

// applyComparison sets the question's comparison from the text of --compare, which may be empty.
func (f *windowFlags) applyComparison(q *client.Question, text string) error {
	if text == "" {
		return nil
	} else if f.since == "" && f.last == "" {
		return usagef("--compare needs a window: give --last or --since")
	}
	shift, err := window.ParseShift(text)
	if err != nil {
		return usagef("--compare: %v", err)
	}
	q.Compare, q.CompareMonths = shift.Length, shift.Months
	return nil
}

// registerFilters adds the flags that choose keys by their text.
func registerFilters(cmd *cobra.Command, contains, exclude, suffix *[]string) {
	cmd.Flags().StringArrayVar(contains, "contains", nil, "only keys that have this `text`; repeat it for more that they must have")
	cmd.Flags().StringArrayVar(exclude, "exclude", nil, "leave out keys that have this `text`; repeatable")
	cmd.Flags().StringArrayVar(suffix, "suffix", nil, "only keys that end with this `text`; repeat it for alternatives")
}
