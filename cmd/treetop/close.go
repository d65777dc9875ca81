package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/core/window"
)

func newCloseCommand() *cobra.Command {
	return withClosureFlags(false, &cobra.Command{
		Use:   "close BRANCH...",
		Short: "Mark branches as closed, so that answers can be exact without them",
		Long: `Mark branches as closed on the roster, from a time and until one. A closure that has begun
takes the new end.

A question whose whole window is within the closure leaves such a branch out, names it, and can be
exact. That is so only if the branch has not been heard from since the window began. One that is
connected is counted as ever, and the answer says so if it has any counts.

A question about all time, or about a window from before the closure, still covers the branch.
With --where open=now it covers just the branches that are open.`,
		Example: `  treetop close truro --until 2027-02-01
  treetop close hull york --since '2027-12-24 18:00' --until 2027-12-27`,
	})
}

func newReopenCommand() *cobra.Command {
	return withClosureFlags(true, &cobra.Command{
		Use:   "reopen BRANCH...",
		Short: "End the closures of branches",
		Long:  "Mark branches as open again. That ends a present closure, and cancels those to come unless --until is given.",
		Example: `  treetop reopen truro
  treetop reopen truro --since 2027-01-04    # it was closed by mistake`,
	})
}

func withClosureFlags(reopen bool, cmd *cobra.Command) *cobra.Command {
	server := serverFlags{patience: time.Minute}
	since := cmd.Flags().String("since", "now", "from this `time`, in your time zone")
	until := cmd.Flags().String("until", "", "until this `time` (default: until further notice)")
	server.register(cmd, defaultCoordinator)
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.RunE = func(cmd *cobra.Command, branches []string) (err error) {
		request, now := client.ClosureChange{Branches: branches, Reopen: reopen}, time.Now()
		request.Since, err = window.Parse(*since, now)
		if err == nil && *until != "" {
			request.Until, err = window.Parse(*until, now)
		}
		if err != nil {
			return usageError{err}
		}
		c, err := server.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		change, err := c.ChangeClosures(cmd.Context(), request)
		if err != nil {
			return blameUsage(err)
		}
		warnIfUnwitnessed(cmd, change.Unwitnessed)
		state := "Closed"
		if reopen {
			state = "Open"
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), display.Safe(fmt.Sprintf("%s %s: %s. Roster version %d.",
			state, display.During(request.Closure, now), roster.SomeNames(branches), change.Version)))
		return err
	}
	return cmd
}
