package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
)

func newAcceptRosterCommand() *cobra.Command {
	server := serverFlags{patience: time.Minute}
	var reason string
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "accept-roster",
		Short: "Go on after the fleet's store was lost or has gone back",
		Long: `Go on after the fleet's store, fleet.db or etcd, was lost or has gone back.

Branches and coordinators remember the last change that they saw. While the store lacks one,
no question is answered. If you have a newer store or backup, put that back instead.

This command takes the newest roster, and all revocations and joins, that the store or any running
coordinator has. So start every coordinator first. It says what is lost all the same, asks if it
is run in a terminal, and writes that off. Then make the lost changes again: until you do, branches
that were added are left out of exact answers, and certificates that were revoked are admitted.

It is also the last step in leaving etcd, or in moving to another etcd.`,
		Example: `  treetop accept-roster --dry-run
  treetop accept-roster --reason "the disk died, and there is no backup"`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			return acceptRoster(cmd, c, reason, dryRun)
		},
	}
	cmd.Flags().StringVar(&reason, "reason", "", "`TEXT` for the log: why the newer state cannot be put back")
	// This shows what would be lost, so that a person can look for a newer copy first. It is off because a terminal is asked anyway. Give it in a script (journal 301).
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only say what would be kept and written off")
	server.register(cmd, defaultCoordinator)
	return cmd
}

// askInTerminal returns a function that asks whether to write something off, or nil if there is nobody to ask.
func askInTerminal(cmd *cobra.Command) func() bool {
	in, ok := cmd.InOrStdin().(*os.File)
	if !ok || !term.IsTerminal(int(in.Fd())) {
		return nil
	}
	return func() bool {
		var reply string
		cmd.PrintErr("Write that off? [y/N] ")
		_, _ = fmt.Fscanln(input(cmd), &reply)
		return strings.HasPrefix(strings.ToLower(reply), "y")
	}
}

// showRecovery prints the plan and returns its text. More can come to light while a person thinks, so it looks again after each yes.
func showRecovery(cmd *cobra.Command, c *client.Client, agrees func() bool) (shown string, _ error) {
	for {
		plan, err := c.PreviewAcceptRoster(cmd.Context())
		if err != nil || describeRecovery(plan) == shown {
			return shown, err
		}
		shown = describeRecovery(plan)
		if _, err := fmt.Fprint(cmd.OutOrStdout(), shown); err != nil || agrees == nil || len(plan.WrittenOff) == 0 {
			return shown, err
		}
		if !agrees() {
			return shown, errors.New("nothing was changed")
		}
	}
}

func acceptRoster(cmd *cobra.Command, c *client.Client, reason string, dryRun bool) error {
	if dryRun {
		_, err := showRecovery(cmd, c, nil)
		return err
	}
	planned, err := showRecovery(cmd, c, askInTerminal(cmd))
	if err != nil {
		return err
	}
	done, err := c.AcceptRoster(cmd.Context(), reason)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("Roster version %d is in force.\n", done.Version)
	if now := describeRecovery(done); now != planned {
		text = "More came to light meanwhile.\n" + now + text
	}
	if len(done.WrittenOff) > 0 {
		text += "Make the lost changes again. If the coordinators have an --audit-log, it lists them.\n"
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), text)
	return err
}

func describeRecovery(r *client.AcceptedRoster) string {
	source := "the fleet's store"
	if r.FromCopy {
		source = "a coordinator's copy"
	}
	lines := []string{fmt.Sprintf("Keep:      the roster from %s, with %s, and %s", source,
		counted(r.Branches, "branch", "branches"), counted(r.Revocations, "revocation", "revocations"))}
	if s := r.Settings; s != nil {
		lines = append(lines, fmt.Sprintf("Keep:      the settings from a branch: coordinators %q, drop-param %q, keep-param %q, min-coverage %q", s.Coordinators, s.DropParams, s.KeepParams, s.MinCoverage))
	}
	for _, loss := range r.WrittenOff {
		lines = append(lines, "Write off: "+loss)
	}
	if len(r.WrittenOff) == 0 {
		lines = append(lines, "Write off: nothing that a connected branch or a running coordinator has seen")
	}
	if len(r.EndedInvitations) > 0 {
		lines = append(lines, "End:       the open invitations of "+roster.SomeNames(r.EndedInvitations))
	}
	return strings.Join(lines, "\n") + "\n"
}
