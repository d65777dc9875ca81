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
	cmd.Flags().StringVar(&f.since, "since", "", "count from this `time`: today, yesterday, 3h, 7d, 09:00, 2027-01-04 or '2027-01-04 09:00'")
	cmd.Flags().StringVar(&f.until, "until", "", "count up to this `time`; a day means the midnight at which it begins")
	cmd.Flags().StringVar(&f.last, "last", "", "count at least this `long` up to now, such as 15m or 7d, by the coordinator's clock")
	cmd.Flags().BoolVar(&f.widen, "widen", true, "move --since and --until outwards to times that branches keep; with --widen=false, other times are refused")
	completeFlag(cmd, "last", cobra.FixedCompletions([]string{"5m", "15m", "1h", "24h", "7d"}, cobra.ShellCompDirectiveNoFileComp))
	for _, name := range []string{"since", "until"} {
		completeFlag(cmd, name, cobra.FixedCompletions([]string{"today", "yesterday", "3h", "24h", "7d"}, cobra.ShellCompDirectiveNoFileComp))
	}
}

// apply sets the question's window as of now. It asks for the fleet's hour only if there is a window to round.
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
	if _, _, err := window.Resolve(f.since, f.until, now, 1); err != nil {
		return usageError{err} // A mistake is a mistake even when no server answers.
	}
	if !f.widen {
		// An open end is no time, and so stays zero.
		q.Since, _ = window.Parse(f.since, now)
		q.Until, _ = window.Parse(f.until, now)
		return nil
	}
	// By the coordinator's clock, a step that is nearly two hours old may already be older.
	q.Widen = true
	fleet, err := c.Fleet(ctx)
	if err != nil {
		return err
	}
	q.Since, q.Until, err = window.Resolve(f.since, f.until, now, max(1, fleet.HourSeconds))
	if err != nil {
		return usageError{err}
	}
	return nil
}
