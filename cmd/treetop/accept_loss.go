package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/core/anonymous"
)

// acceptAtOnce is how many branches are told at a time. Each takes two round trips of its own link.
const acceptAtOnce = 64

type acceptLossCommand struct {
	serverFlags
	reason       string
	where        []string
	gaps, dryRun bool
}

func newAcceptLossCommand() *cobra.Command {
	// The debt of a branch with thousands of producers takes minutes on a slow link.
	a := &acceptLossCommand{serverFlags: serverFlags{patience: 10 * time.Minute}}
	cmd := &cobra.Command{
		Use:   "accept-loss {BRANCH... | --gaps [BRANCH...]}",
		Short: "Write off the data that branches have lost for good",
		Long: `Write off the data that branches have lost for good.

A branch that comes back with less than it once had is behind, and no answer that covers it is
exact. The cure is for its producers to replay what it lost. If they cannot, this command makes
the branch count again as it now is: its totals will be short for ever, and windows that overlap
the loss will still list it as missing. The branch must be connected. Both nodes log the act.

A branch is also behind if its log has a gap. With --gaps, this accepts the gaps of every branch
that has any, or of those that are named or match --where, and writes off nothing else.`,
		Example: `  treetop accept-loss b0417 --reason "disk died; logs had been rotated away"
  treetop accept-loss --gaps --dry-run
  treetop accept-loss --gaps --where region=north --reason "varnishncsa was down"`,
		RunE: a.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&a.reason, "reason", "", "`TEXT` for the log: why the data cannot be replayed")
	// These two choose what the command does, and neither is a matter of speed (journal 372).
	flags.BoolVar(&a.gaps, "gaps", false, "accept only gaps in logs, at every branch that has any")
	flags.BoolVar(&a.dryRun, "dry-run", false, "with --gaps: list them, and accept none")
	flags.StringArrayVar(&a.where, "where", nil, "with --gaps: only branches with this `LABEL=VALUE`; repeat it for other values or labels")
	a.register(cmd, defaultCoordinator)
	return cmd
}

func (a *acceptLossCommand) run(cmd *cobra.Command, names []string) error {
	switch {
	case !a.gaps && len(names) == 0:
		return usagef("name the branches, or give --gaps")
	case !a.gaps && (a.dryRun || len(a.where) > 0):
		return usagef("--dry-run and --where need --gaps")
	}
	c, err := a.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	branches, unknown, err := a.choose(cmd.Context(), c, names)
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	if len(unknown) > 0 {
		cmd.PrintErrln(display.Safe("These are down, and may have gaps that this coordinator has not seen: " + strings.Join(unknown, ", ")))
	}
	if len(branches) == 0 {
		_, err := fmt.Fprintln(out, "No such branch is known to have a gap.")
		return err
	}
	var group errgroup.Group
	var mu sync.Mutex
	var failures []error
	group.SetLimit(acceptAtOnce)
	if a.dryRun {
		group.SetLimit(1)
	}
	for _, branch := range branches {
		group.Go(func() error {
			text, err := a.accept(cmd.Context(), c, branch)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", branch.Name, err))
			}
			_, err = fmt.Fprint(out, text)
			return err
		})
	}
	err = group.Wait()
	if len(failures) > 0 && len(branches) > 1 {
		failures = slices.Insert(failures, 0, fmt.Errorf("this failed at %d of %d branches", len(failures), len(branches)))
	}
	return errors.Join(append(failures, err)...)
}

// choose returns the branches whose losses are to be accepted, and the names of those that are down with no known gap.
func (a *acceptLossCommand) choose(ctx context.Context, c *client.Client, names []string) (branches []client.Branch, unknown []string, _ error) {
	var named []string
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		branches, named = append(branches, client.Branch{Name: name}), append(named, "name="+name)
	}
	if !a.gaps {
		return branches, nil, nil
	}
	list, err := c.Branches(ctx)
	if err != nil {
		return nil, nil, err
	}
	branches, err = selectBranches(list.Branches, slices.Concat(a.where, named))
	for _, b := range branches {
		if b.Gaps == 0 && b.State == client.StateDown {
			unknown = append(unknown, b.Name)
		}
	}
	return slices.DeleteFunc(branches, func(b client.Branch) bool { return b.Gaps == 0 }), unknown, err
}

// accept writes off one branch's loss, and returns the lines that tell of it.
func (a *acceptLossCommand) accept(ctx context.Context, c *client.Client, branch client.Branch) (text string, _ error) {
	line := func(format string, args ...any) { text += display.Safe(fmt.Sprintf(format, args...)) + "\n" }
	if a.dryRun {
		line("The loss at %s would be accepted.", branch.Name)
	} else {
		accept := c.AcceptLoss
		if a.gaps {
			accept = c.AcceptGaps
		}
		loss, err := accept(ctx, branch.Name, a.reason)
		switch {
		case err != nil:
			return "", err
		case loss.State == client.StateUp:
			line("The loss at %s is accepted, and the branch counts again.", loss.Branch)
		default:
			line("The loss at %s is accepted, but the branch is %s and does not count yet: see 'treetop branches'.", loss.Branch, loss.State)
		}
		lost := anonymous.InWords(loss.LastBatches)
		for _, producer := range slices.Sorted(maps.Keys(lost)) {
			line("  %s had reached batch %d", producer, lost[producer])
		}
	}
	for _, gap := range branch.NewestGaps {
		line("  a gap %s", gap)
	}
	if more := branch.Gaps - len(branch.NewestGaps); more > 0 {
		line("  and %d earlier", more)
	}
	return text, nil
}
