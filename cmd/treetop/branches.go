package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/display"
)

var branchStates = []string{string(client.StateUp), string(client.StateDown), string(client.StateBehind)}

type branchesCommand struct {
	askingFlags
	states []string
}

func newBranchesCommand() *cobra.Command {
	var b branchesCommand
	cmd := &cobra.Command{
		Use:   "branches",
		Short: "Show each branch's state, last contact, link and version",
		Long: `Show what a coordinator knows of each branch on its roster. No branch is asked anything.

A branch is up, down (not connected), or behind (it came back with less than it once had).`,
		Example: `  treetop branches
  treetop branches --state down,behind
  treetop branches --where region=r07 --output csv`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return b.run(cmd) },
	}
	cmd.Flags().StringSliceVar(&b.states, "state", nil, "only branches in these `states`: up, down, behind")
	b.register(cmd)
	completeFlag(cmd, "state", cobra.FixedCompletions(branchStates, cobra.ShellCompDirectiveNoFileComp))
	return cmd
}

func (b *branchesCommand) run(cmd *cobra.Command) error {
	for _, state := range b.states {
		if !slices.Contains(branchStates, state) {
			return usagef("--state takes up, down or behind, not %q", state)
		}
	}
	c, err := b.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	list, err := c.Branches(cmd.Context())
	if err != nil {
		return err
	}
	list.Branches = slices.DeleteFunc(list.Branches, b.outOfScope)
	if len(list.Branches) == 0 && len(b.where) > 0 {
		return usagef("no branch matches --where %s", strings.Join(b.where, " --where "))
	}
	inScope := len(list.Branches)
	list.Branches = slices.DeleteFunc(list.Branches, func(branch client.Branch) bool {
		return len(b.states) > 0 && !slices.Contains(b.states, string(branch.State))
	})

	switch out := cmd.OutOrStdout(); b.output {
	case outputJSON:
		return display.JSON(out, list, true)
	case outputCSV:
		return display.CSV(out, display.BranchRows(list))
	default:
		if len(list.Branches) == 0 && inScope > 0 {
			_, err := fmt.Fprintf(out, "No branch is %s, of %d.\n", strings.Join(b.states, " or "), inScope)
			return err
		}
		_, err := io.WriteString(out, pageFor(out).Branches(list))
		return err
	}
}

// outOfScope reads --where as a question does: values of one label are
// alternatives, different labels must all match, and the name is a label too.
func (b *branchesCommand) outOfScope(branch client.Branch) bool {
	return slices.ContainsFunc(b.where, func(where string) bool {
		label, _, _ := strings.Cut(where, "=")
		value := branch.Labels[label]
		if label == "name" {
			value = branch.Name
		}
		return !slices.Contains(b.where, label+"="+value)
	})
}
