package main

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/receive"
)

const receiveHelp = `With --receive there is no LOG. Vector, Fluent Bit or any program posts lines or JSON records to
/v1/lines at --listen, and OpenTelemetry to /v1/logs. The reply comes once they are in the outbox. A
retry counts once if its records have their offsets, as in the examples in /usr/share/treetop/examples,
or if it has the same Idempotency-Key. Without either, a repeated body is a gap, and repeated lines in
a different body count twice.

`

// chooseShipInput has the shipper read the log that args name, or else take requests at an address.
func chooseShipInput(config *ship.Config, args []string, receives bool, address string) error {
	switch {
	case receives == (len(args) == 1):
		return usagef("give either a LOG or --receive")
	case !receives:
		config.Log = args[0]
	case address == "":
		return usagef("--receive needs --listen, such as 127.0.0.1:4318")
	default:
		// No such file exists. Its path tells this shipper from others, and gives it its name.
		config.Log, config.Inbox = filepath.Join(config.Dir, "received"), receive.NewInbox()
	}
	return nil
}

func registerReceive(cmd *cobra.Command, receives *bool) {
	// This serves shops whose lines a collector already carries. It is off because a shipper that reads the log itself sees more of what is
	// lost, and is about twice as fast. Give it where the shipper cannot reach the log (journal 3791).
	cmd.Flags().BoolVar(receives, "receive", false, "take records over HTTP at --listen, in place of LOG")
	for _, other := range []string{"rotated", "moved-from", "from-end", "once"} {
		cmd.MarkFlagsMutuallyExclusive("receive", other)
	}
}
