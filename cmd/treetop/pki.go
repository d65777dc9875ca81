package main

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/transport/pki"
)

func newPKICommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pki",
		Short: "Create a fleet's authority, and issue and renew its nodes' identities",
		Long: `Create a fleet's authority, and issue and renew its nodes' identities.

Each node needs one .pem file, its bundle. Keep bundles private. Keep ` + pki.AuthorityFile + ` off every
node, and back it up: without it the coordinators' certificate can be neither renewed nor revoked.`,
		Example: "  treetop pki init --dir pki\n  treetop pki issue --dir pki b0000 b0001",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newPKIInitCommand(), newPKIIssueCommand(), newPKIRenewCommand(), newPKIRotateCommand(), newPKIListCommand())
	return cmd
}

func pkiDirFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "dir", "", "the folder of the fleet's authority and bundles (required)")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagDirname("dir")))
}

func newPKIInitCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:     "init",
		Short:   "Create the fleet's authority and the coordinators' bundle",
		Example: "  treetop pki init --dir pki",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			authority, err := pki.Init(dir)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n%s\n", filepath.Join(dir, pki.AuthorityFile), authority.Path(pki.Coordinator))
			return err
		},
	}
	pkiDirFlag(cmd, &dir)
	return cmd
}

// An issuance writes bundles, for both issue and renew.
type issuance struct {
	dir  string
	days int
}

func (is *issuance) flags(cmd *cobra.Command) {
	pkiDirFlag(cmd, &is.dir)
	cmd.Flags().IntVar(&is.days, "days", int(pki.DefaultLifetime/(24*time.Hour)), "how many days the certificates are valid")
}

// run checks every name before it writes any bundle.
func (is *issuance) run(cmd *cobra.Command, names []string, check func(authority *pki.Authority, name string) error) error {
	if is.days < 1 || is.days > 36500 {
		return usagef("--days must be from 1 to 36500, not %d", is.days)
	}
	authority, err := pki.Open(is.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := check(authority, name); err != nil {
			return usageError{err}
		}
	}
	lifetime := time.Duration(is.days) * 24 * time.Hour
	if end := authority.NotAfter(); time.Until(end) < lifetime {
		cmd.PrintErrf("The certificates expire with the authority, on %s: sooner than --days asks.\n", end.Format(time.DateOnly))
	}
	for _, name := range names {
		var replaced *x509.Certificate
		if old, err := pki.Load(authority.Path(name)); err == nil {
			replaced = old.Certificate()
		}
		var path string
		if name == pki.Coordinator {
			path, err = authority.IssueCoordinator(lifetime)
		} else {
			path, err = authority.Issue(name, lifetime)
		}
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), path)
		if replaced != nil {
			cmd.PrintErrf("The earlier certificate of %s, %s, has not been revoked by this.\n", name, pki.Serial(replaced))
		}
	}
	return authority.Sync(names...)
}

func newPKIIssueCommand() *cobra.Command {
	var is issuance
	cmd := &cobra.Command{
		Use:     "issue NAME...",
		Short:   "Write NAME.pem, all that branch NAME needs to join",
		Example: "  treetop pki issue --dir pki b0000 b0001",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, names []string) error {
			return is.run(cmd, names, func(_ *pki.Authority, name string) error { return pki.CheckName(name) })
		},
	}
	is.flags(cmd)
	return cmd
}

func newPKIRenewCommand() *cobra.Command {
	var is issuance
	cmd := &cobra.Command{
		Use:   "renew NAME...",
		Short: "Replace the bundles of branches, or of the coordinators, with fresh ones",
		Long: `Replace the bundles of branches, or of the coordinators, with fresh ones.

Branches renew their own certificates, so this is routine only for the coordinators.

Copy each new bundle over the node's old one. The node uses it from its next handshake on, with no
restart. This does not revoke the old certificate, which stays in 'treetop pki list' as "replaced".`,
		Example: "  treetop pki renew --dir pki coordinator b0000",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, names []string) error {
			return is.run(cmd, names, func(authority *pki.Authority, name string) error {
				if name == pki.Coordinator {
					return nil
				}
				if err := pki.CheckName(name); err != nil {
					return err
				}
				if _, err := os.Stat(authority.Path(name)); err != nil {
					return fmt.Errorf("%w: for a new branch use 'treetop pki issue'", err)
				}
				return nil
			})
		},
	}
	is.flags(cmd)
	return cmd
}

func newPKIRotateCommand() *cobra.Command {
	var dir string
	var stolen bool
	cmd := &cobra.Command{
		Use:   "rotate",
		Short: "Replace the authority, and revoke the coordinators' certificate",
		Long: `Replace the authority, and revoke the coordinators' certificate. No counts are lost.

Copy the new coordinator.pem over the old one at every coordinator, all at once. They need no restart.
Each branch then renews its certificate, at once or when it is next online, and from there on
refuses every earlier coordinator.pem. Back up the new ` + pki.AuthorityFile + `: the old one is of no more use.

If coordinator.pem or ` + pki.AuthorityFile + ` was stolen, the thief can have made certificates for branches.
With --stolen, only those are renewed that this folder or a used invitation has on record.`,
		Example: "  treetop pki rotate --dir pki\n  treetop pki rotate --dir pki --stolen",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			authority, err := pki.Rotate(dir, stolen)
			if err != nil {
				return err
			}
			cmd.PrintErrf("Nothing changes until the coordinators have this file. Copy it to all of them, and back up the new %s.\n", pki.AuthorityFile)
			_, err = fmt.Fprintln(cmd.OutOrStdout(), authority.Path(pki.Coordinator))
			return err
		},
	}
	pkiDirFlag(cmd, &dir)
	// This keeps a thief from renewing forged certificates under the new authority. It is off because only keys on record are then let in, so
	// coordinators that had lost their store would turn away the whole fleet. Give it if coordinator.pem or authority.key may have been stolen.
	// There is no figure for the gain (journal 131).
	cmd.Flags().BoolVar(&stolen, "stolen", false, "shut out the certificates that a thief may have made")
	return cmd
}

func newPKIListCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "list",
		Short: "Show the serial number and expiry of each certificate, soonest first",
		Long: `Show the serial number and expiry of each certificate, soonest first.

A certificate is "current" if its bundle is in the folder. One whose bundle has been replaced or
deleted is "replaced", and stays listed, since a copy of it may have renewed itself. Renewals and
revocations do not show here, nor do the branches that 'treetop invite' lists.`,
		Example: "  treetop pki list --dir pki",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			all, unreadable := pki.List(dir)
			if len(all) == 0 {
				return unreadable
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tSERIAL\tEXPIRES\tDAYS LEFT\tBUNDLE")
			for _, cert := range all {
				left, bundle := time.Until(cert.NotAfter), "current"
				if !cert.Current {
					bundle = "replaced"
				}
				fmt.Fprintf(table, "%s\t%s\t%s\t%.0f\t%s\n", cert.Subject.CommonName, pki.Serial(cert.Certificate), cert.NotAfter.Format(time.DateOnly), left.Hours()/24, bundle)
			}
			return errors.Join(table.Flush(), unreadable)
		},
	}
	pkiDirFlag(cmd, &dir)
	return cmd
}
