package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/cache/nginx"
	"github.com/fernway/treetop/internal/ship/cache/varnish"
	"github.com/fernway/treetop/internal/ship/setup"
	"github.com/fernway/treetop/internal/ship/spool"
)

func newSpoolCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "spool",
		Short: "Give a cache a log that only its shipper frees",
		Long: `Give a cache a log that only its shipper frees.

A spool is never rotated, so no line can slip past the shipper, and the cache never waits for it.
'treetop join --ship CACHE' sets one up. The cache goes on writing its own log too.`,
		Example: "  sudo treetop spool setup nginx",
	}
	cmd.AddCommand(newSpoolSetupCommand(), newSpoolRemoveCommand(), newSpoolKeepCommand(), newSpoolVarnishCommand(), newSpoolTuneCommand())
	cmd.AddCommand(newAskSquidCommand(), newVarnishStepCommand(), newSpoolUpgradeCommand())
	return cmd
}

// forEachCache makes a command do work for each cache that it is given.
func forEachCache(cmd *cobra.Command, work func(setup.Machine, context.Context, string) error, done string) *cobra.Command {
	cmd.ValidArgs, cmd.Args = setup.Caches, cobra.MatchAll(cobra.MinimumNArgs(1), cobra.OnlyValidArgs)
	cmd.RunE = func(cmd *cobra.Command, names []string) (failures error) {
		for _, name := range names {
			err := work(setup.Machine{Notes: cmd.ErrOrStderr()}, cmd.Context(), name)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), name, done)
			}
			failures = errors.Join(failures, err)
		}
		return failures
	}
	return cmd
}

func newSpoolSetupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "setup CACHE...",
		Short: "Have nginx, varnish or squid write to a spool, and start its shipper",
		Long: `Have nginx, varnish or squid write to a spool, and start its shipper.

It needs root and the package. It reloads the cache, and does not restart it. A shipper that has
followed the cache's own log moves to the spool, and each request still counts once.
If it fails or is cut short, run it again.`,
		Example: "  sudo treetop spool setup nginx",
	}
	// It shows which client fills a link. It is off because addresses and agents are personal data.
	// Turn it on where the fleet has the setting personal (journal 3660).
	personal := cmd.Flags().Bool("personal", false, "write clients and agents too, for 'treetop settings personal=', until --personal=false")
	return forEachCache(cmd, func(m setup.Machine, ctx context.Context, name string) error {
		if cmd.Flags().Changed("personal") {
			if err := m.SetPersonal(name, *personal); err != nil {
				return err
			}
		}
		return m.Setup(ctx, name)
	}, "has a spool, and its shipper is started. 'treetop doctor' checks them.")
}

func newSpoolRemoveCommand() *cobra.Command {
	return forEachCache(&cobra.Command{
		Use:   "remove CACHE...",
		Short: "Stop a cache writing to its spool, and stop its shipper",
		Long: `Stop a cache writing to its spool, and stop its shipper.

Removing the package does this too. The file stays, with any lines that were not yet shipped.`,
		Example: "  sudo treetop spool remove nginx",
	}, setup.Machine.Remove, "writes to no spool.")
}

func newSpoolKeepCommand() *cobra.Command {
	var every time.Duration
	var exitIfGone bool
	cmd := &cobra.Command{
		Use:   "keep SPOOL",
		Short: "Make a spool, and look after its room while its shipper is stopped",
		Long: `Make a spool, and look after its room while its shipper is stopped.

It reserves room beyond the spool's end, which takes about ten minutes of lines on a full disk. If the
disk is nearly full, it drops the oldest unread lines, and answers then say so. The package runs it as a service.`,
		Example: "  treetop spool keep /var/spool/treetop/nginx.spool\n  treetop spool keep --every 10s /var/spool/treetop/nginx.spool",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			logger := daemonLog(cmd, slog.LevelInfo)
			keeper := spool.Keeper{Path: args[0], Reserve: spool.DefaultReserve}
			// The package's keeper may not, and leaves this to the set-up.
			if err := spool.MakeSquidsFolder(keeper.Path); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrNotExist) {
				logger.Warn("cannot give Squid's spool a folder of its own", "error", err)
			}
			if every > 0 && spool.Is(keeper.Path) {
				setup.StartWitnesses(cmd.Context(), keeper.Path, every, logger)
			} else if err := nginx.CheckWorkers(keeper.Path); err != nil {
				logger.Error("requests may not reach the spool", "error", err)
			}
			for said := ""; ; {
				dropped, err := keeper.Keep()
				if dropped > 0 {
					logger.Error("dropped unread lines, as the disk is nearly full: start the shipper", "bytes", dropped)
				}
				_, absent := os.Lstat(spool.Locate(keeper.Path))
				// A spool that the cache has made again is closed to the keeper until its unit mends that.
				if every <= 0 || !spool.Is(keeper.Path) || exitIfGone && (absent != nil || errors.Is(err, fs.ErrPermission)) {
					return err
				} else if err != nil && err.Error() != said {
					logger.Error("cannot look after the spool, and will keep trying", "error", err)
				}
				said = fmt.Sprint(err)
				keeper.Pause(cmd.Context(), every)
				if cmd.Context().Err() != nil {
					return nil
				}
			}
		},
	}
	cmd.Flags().DurationVar(&every, "every", 0, "go on, with this long between looks (default: look once)")
	cmd.Flags().BoolVar(&exitIfGone, "exit-if-gone", false, "exit if the spool is deleted and cannot be made, for a service that makes it at each start")
	return cmd
}

func newSpoolVarnishCommand() *cobra.Command {
	var config varnish.Config
	var format string
	cmd := &cobra.Command{
		Use:   "varnishncsa",
		Short: "Copy Varnish's log to a spool, from where the last run stopped",
		Long: `Copy Varnish's log to a spool, from where the last run stopped.

It takes the place of varnishncsa, which it runs to make the lines, and has the same flags. Unlike
varnishncsa it also copies what was served while it was stopped. If Varnish no longer has that,
answers say so. After SIGUSR1 it holds back no line of a download that is under way.`,
		Example: `  treetop spool varnishncsa -w /var/spool/treetop/varnish.spool -b -c -E -F "$FORMAT"`,
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVarP(&config.Spool, "spool", "w", "", "the spool's `FILE` (required)")
	flags.StringVarP(&config.Name, "workdir", "n", "", "varnishd's -n `DIR`, if it has one")
	flags.StringVarP(&format, "line", "F", "", "the `FORMAT` of a line (required)")
	flags.BoolP("append", "a", true, "a spool is always appended to")
	chosen := map[string]*bool{
		"-b": flags.BoolP("fetches", "b", false, "log fetches"),
		"-c": flags.BoolP("requests", "c", false, "log clients' requests"),
		"-E": flags.BoolP("parts", "E", false, "log the parts of ESI pages"),
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !spool.Is(config.Spool) {
			return usagef("the name of a spool ends in %s", spool.Suffix)
		}
		config.Format = []string{"-F", format}
		for flag, on := range chosen {
			if *on {
				config.Format = append(config.Format, flag)
			}
		}
		slices.Sort(config.Format[2:])
		config.Logger = daemonLog(cmd, slog.LevelInfo)
		flush := make(chan os.Signal, 1)
		signal.Notify(flush, syscall.SIGUSR1)
		config.Flush = flush
		return varnish.Run(cmd.Context(), config)
	}
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("spool"), cmd.MarkFlagRequired("line")))
	return cmd
}

func newSpoolTuneCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "tune-varnish",
		Short:   "Give the running Varnish the parameters that its spool needs",
		Example: "  treetop spool tune-varnish",
		Hidden:  true, // Varnish's unit runs it at each start
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return varnish.Tune(cmd.Context(), cache.Machine{}) },
	}
}

func newSpoolUpgradeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "upgrade",
		Short:   "Take an earlier release's harmful settings out of nginx",
		Example: "  treetop spool upgrade",
		Hidden:  true, // the package runs it at each upgrade
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return nginx.StopLoggingSubrequests(cmd.Context(), cache.Machine{})
		},
	}
}
