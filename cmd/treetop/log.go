package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/sys/logqueue"
)

// daemonLog returns the log of a command that runs until it is stopped. It may be used under any lock.
func daemonLog(cmd *cobra.Command, level slog.Level) *slog.Logger {
	return slog.New(slog.NewTextHandler(logqueue.New(cmd.ErrOrStderr()), &slog.HandlerOptions{Level: level}))
}
