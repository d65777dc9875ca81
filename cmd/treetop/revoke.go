package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/transport/pki"
)

func newRevokeCommand() *cobra.Command {
	server := serverFlags{patience: time.Minute}
	var common client.RevocationRequest
	var dir string
	cmd := &cobra.Command{
		Use:   "revoke SERIAL...",
		Short: "Bar branches' certificates for good",
		Long: `Bar branches' certificates for good, without a restart. That holds at the coordinator that
is asked, and at all that share its etcd. A serial number stays the same through renewals. For a
coordinator's certificate, see 'treetop pki rotate'.

'treetop invite' shows the serial numbers of the branches that have joined, and 'treetop pki list'
those that were issued by hand. For one of the latter, give --dir.`,
		Example: `  treetop revoke --dir pki 5d1f0c9a7be2460183aa90cc21e7f3b4 --reason "the machine was stolen"`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, serials []string) error {
			requests, err := revocationRequests(common, serials, dir)
			if err != nil {
				return err
			}
			c, err := server.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			var failures []error
			for _, request := range requests {
				revocation, err := c.Revoke(cmd.Context(), request)
				// One that is in force but not confirmed must not hold back the next.
				if p, ok := errors.AsType[*client.Problem](err); ok && p.Temporary() {
					failures = append(failures, fmt.Errorf("%s: %w", request.Serial, err))
					continue
				} else if err != nil {
					return errors.Join(append(failures, err)...)
				}
				warnIfUnwitnessed(cmd, revocation.Unwitnessed)
				text := fmt.Sprintf("Certificate %s of %s is revoked.", revocation.Serial, revocation.Branch)
				if revocation.Branch == "" {
					text = fmt.Sprintf("The serial number %s is stored as revoked, but no certificate is known to have it. That has an effect only if it is a branch's.", revocation.Serial)
				}
				if _, err := fmt.Fprintln(cmd.OutOrStdout(), display.Safe(text)); err != nil {
					return err
				}
			}
			return errors.Join(failures...)
		},
	}
	cmd.Flags().StringVar(&common.Reason, "reason", "", "`TEXT` to keep with the revocation")
	cmd.Flags().StringVar(&dir, "dir", "", "the `FOLDER` of the fleet's authority, in which to look the certificates up")
	// This revokes a certificate of which only the number is left. It is off because a mistyped number would seem revoked while the real one still
	// works. Give it if the certificate is not in the authority's folder. There is no gain to measure (journal 36).
	cmd.Flags().BoolVar(&common.Force, "force", false, "store a serial number even if no certificate is known to have it")
	server.register(cmd, defaultCoordinator)
	return cmd
}

// revocationRequests makes a request for each serial number, with its certificate if dir has that.
func revocationRequests(request client.RevocationRequest, serials []string, dir string) (requests []client.RevocationRequest, err error) {
	var issued []pki.Issued
	if dir != "" {
		// One damaged bundle must not hold up the revocation of another.
		issued, err = pki.List(dir)
		if len(issued) == 0 {
			return nil, err
		}
	}
	for _, serial := range serials {
		request.Serial, err = pki.ParseSerial(serial)
		if err != nil {
			return nil, usageError{err}
		}
		request.Certificate = nil
		if i := slices.IndexFunc(issued, func(cert pki.Issued) bool { return pki.Serial(cert.Certificate) == request.Serial }); i >= 0 {
			request.Certificate = issued[i].Original
		}
		requests = append(requests, request)
	}
	return requests, nil
}
