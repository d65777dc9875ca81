package main

import (
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/transport/pki"
)

func newInviteCommand() *cobra.Command {
	server := serverFlags{patience: time.Minute}
	var coordinators []string
	var life time.Duration
	cmd := &cobra.Command{
		Use:   "invite [NAME...]",
		Short: "Print the command with which a machine joins as branch NAME",
		Long: `Print the command with which a machine joins as branch NAME. With no name, list the invitations.

An invitation works once, at any coordinator. Keep it secret until it is used or has expired.
Inviting a branch again withdraws its open invitation. If it has joined before, its earlier
identity is revoked when the new invitation is used.`,
		Example: "  treetop invite leeds york\n  treetop invite --expires-in 168h --coordinator hq1.example:7070,hq2.example:7070 truro\n  treetop invite",
		RunE: func(cmd *cobra.Command, names []string) error {
			if err := checkCoordinators(coordinators); err != nil {
				return err
			}
			for _, name := range names {
				if err := pki.CheckName(name); err != nil {
					return usageError{err}
				}
			}
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			if len(names) == 0 {
				return listInvitations(cmd, c)
			}
			for _, name := range names {
				invitation, err := c.Invite(cmd.Context(), name, life)
				if err != nil {
					return err
				}
				warnIfUnwitnessed(cmd, invitation.Unwitnessed)
				if !invitation.OnRoster {
					cmd.PrintErrf("%s is not on the roster. It can join, but is not counted until 'treetop roster' adds it.\n", name)
				}
				if len(coordinators) == 0 {
					coordinators = atPort(server.servers, invitation.Port)
				}
				if _, err := fmt.Fprintf(cmd.OutOrStdout(), "treetop join --coordinator %s %s\n", strings.Join(coordinators, ","), invitation.Text); err != nil {
					return err
				}
			}
			return nil
		},
	}
	cmd.Flags().DurationVar(&life, "expires-in", 24*time.Hour, "how long the invitations can be used")
	cmd.Flags().StringSliceVar(&coordinators, "coordinator", nil, "the `HOST:PORT` at which branches reach each coordinator (default: the hosts of --server)")
	server.register(cmd, defaultCoordinator)
	return cmd
}

// atPort returns the hosts of some URLs, each with the port.
func atPort(servers []string, port string) (addrs []string) {
	for _, server := range servers {
		parsed, err := url.Parse(server)
		if err == nil {
			addrs = append(addrs, net.JoinHostPort(parsed.Hostname(), port))
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

func listInvitations(cmd *cobra.Command, c *client.Client) error {
	list, err := c.Invitations(cmd.Context())
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tINVITATION\tEXPIRES\tSERIAL")
	for _, in := range list.Invitations {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", in.Branch, in.State, in.Expires.Format(time.RFC3339), in.Serial)
	}
	return table.Flush()
}
