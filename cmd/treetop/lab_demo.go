package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/demo"
	"github.com/fernway/treetop/internal/lab/launch"
)

func newLabDemoCommand() *cobra.Command {
	spec := launch.Spec{Seed: 1, Loss: launch.ReferenceLoss}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a small chain of shops with a past, live traffic and an incident",
		Long: `Start 24 shops in four regions, as real processes on emulated links. They have two days of traffic
behind them, and one link has been nearly full for a while. They stay up for questions until Ctrl-C.`,
		Example: "  treetop lab demo --coordinators-at 127.0.0.1:7070",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := runDemo(cmd.Context(), cmd.OutOrStdout(), spec); cmd.Context().Err() == nil {
				return err
			}
			return nil // Ctrl-C is the ordinary way out
		},
	}
	cmd.Flags().StringSliceVar(&spec.CoordinatorsAt, "coordinators-at", nil, "the coordinator's `HOST:PORT`, for both TCP and UDP (default: picked, on loopback)")
	cmd.Flags().StringVar(&spec.Dir, "dir", "", "the folder for data and logs, kept for the next start (default: a temporary one)")
	return cmd
}

func runDemo(ctx context.Context, out io.Writer, spec launch.Spec) error {
	spec.Names, spec.Regions = demo.Shops()
	sites, err := spec.Sites()
	if err != nil {
		return usageError{err}
	}
	fmt.Fprintf(out, "Starting %d shops, and loading two days of their traffic.\n", len(sites))
	fleet, err := launch.Start(ctx, spec)
	if err != nil {
		return err
	}
	defer fleet.Stop()

	start, shops := time.Now().Truncate(time.Second), make([]demo.Shop, len(sites))
	for i, site := range sites {
		branch, err := client.New(client.Config{Servers: []string{fleet.Branches[i].URL}})
		if err != nil {
			return err
		}
		defer branch.Close()
		shops[i] = demo.Shop{Name: site.Name, Region: site.Region, Kbps: site.NominalKbps, Branch: branch, Start: start}
	}
	coordinator, err := fleet.Client()
	if err != nil {
		return err
	}
	defer coordinator.Close()
	if err := demo.CountPersonal(ctx, coordinator, shops); err != nil {
		return err
	}
	var group errgroup.Group
	for i := range shops {
		group.Go(func() error { return shops[i].Load(ctx) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("loading the past: %w", err)
	}
	for _, shop := range shops {
		go func() {
			if err := shop.Run(ctx); ctx.Err() == nil {
				fmt.Fprintf(out, "%s gets no more traffic: %v\n", shop.Name, err)
			}
		}()
	}
	if err := printLabTop(ctx, out, fleet); err != nil {
		return err
	}
	printLabAddresses(out, fleet)
	fmt.Fprintln(out, "\nA link in the north is nearly full. To see why, start with: treetop traffic --last 10m --where region=north")
	fmt.Fprintln(out, "Then add --where name=hull to: treetop top --by bytes_missed --last 10m --of client (or status, or origin)")
	new(labUpCommand).watch(ctx, out, fleet)
	return nil
}
