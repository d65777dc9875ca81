package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/window"
)

// windowFlags are --since and --until, as the operator wrote them.
type windowFlags struct{ since, until string }

func (f *windowFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.since, "since", "", "count from this `time`: today, yesterday, 3h, 7d, 09:00, 2027-01-04 or '2027-01-04 09:00'")
	cmd.Flags().StringVar(&f.until, "until", "", "count up to this `time`; a day means the midnight at which it begins")
	for _, name := range []string{"since", "until"} {
		completeFlag(cmd, name, cobra.FixedCompletions([]string{"today", "yesterday", "3h", "24h", "7d"}, cobra.ShellCompDirectiveNoFileComp))
	}
}

// apply sets the question's window as of now. It asks for the fleet's hour only if there is a window to round.
func (f *windowFlags) apply(ctx context.Context, c *client.Client, q *client.Question, now time.Time) error {
	if f.since == "" && f.until == "" {
		return nil
	}
	if _, _, err := window.Resolve(f.since, f.until, now, 1); err != nil {
		return usageError{err} // A mistake is a mistake even when no server answers.
	}
	fleet, err := c.Fleet(ctx)
	if err != nil {
		return err
	}
	if q.Since, q.Until, err = window.Resolve(f.since, f.until, now, max(1, fleet.HourSeconds)); err != nil {
		return usageError{err}
	}
	return nil
}
