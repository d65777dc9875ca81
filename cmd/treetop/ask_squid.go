package main

import (
	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/ship/cache/squid"
	"github.com/fernway/treetop/internal/ship/spool"
)

func newAskSquidCommand() *cobra.Command {
	var address string
	var last bool
	cmd := &cobra.Command{
		Use:   "ask-squid SPOOL",
		Short: "Compare a spool once with Squid's count of requests",
		Long: `Compare a spool once with Squid's count of requests.

The keeper does this each second, and too few lines are a gap. The package also does it as Squid starts
and stops. It notes where Squid answers, so run it as root if the keeper may not read Squid's settings.`,
		Example: "  sudo treetop spool ask-squid /var/spool/treetop/squid.spool",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !spool.Is(args[0]) {
				return usagef("the name of a spool ends in %s", spool.Suffix)
			}
			return squid.Ask(cmd.Context(), args[0], address, last)
		},
	}
	cmd.Flags().StringVar(&address, "squid", "", "Squid's `HOST:PORT`, if its processes or settings are out of sight")
	cmd.Flags().BoolVar(&last, "stopping", false, "Squid is about to be stopped, and this is run at each of its starts too")
	return cmd
}
