package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/coordinator/answer"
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

A branch is up, down (not connected), or behind (it has lost batches, or its log has a gap).`,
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
	list.Branches, err = selectBranches(list.Branches, b.where)
	if err != nil {
		return err
	}
	inScope := len(list.Branches)
	list.Branches = slices.DeleteFunc(list.Branches, func(branch client.Branch) bool {
		return len(b.states) > 0 && !slices.Contains(b.states, string(branch.State))
	})

	// The table says this itself.
	if doubt := display.RosterDoubt(list, time.Now()); doubt != "" && (b.output == outputCSV || len(list.Branches) == 0) {
		cmd.PrintErrln(display.Safe(doubt))
	}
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

// selectBranches reads --where as a coordinator does for a question.
func selectBranches(all []client.Branch, terms []string) (chosen []client.Branch, _ error) {
	if len(terms) == 0 || len(all) == 0 {
		return all, nil
	}
	where := map[string][]string{}
	for _, term := range terms {
		label, value, _ := strings.Cut(term, "=")
		where[label] = append(where[label], value)
	}
	roster := answer.Roster{Labels: slices.Sorted(maps.Keys(all[0].Labels))}
	for _, branch := range all {
		roster.Entries = append(roster.Entries, answer.Entry{Name: branch.Name, Labels: branch.Labels})
	}
	places, err := roster.Select(where)
	if err := cmp.Or(roster.CheckValues(where), err); err != nil {
		return nil, usagef("--%v", err)
	}
	for _, place := range places {
		chosen = append(chosen, all[place])
	}
	return chosen, nil
}
