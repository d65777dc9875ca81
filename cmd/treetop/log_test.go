package main

import (
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
)

func TestADaemonGoesOnWhileNobodyReadsItsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unread, stderr := io.Pipe()
		defer unread.Close()
		cmd, began := new(cobra.Command), time.Now()
		cmd.SetErr(stderr)
		log := daemonLog(cmd, slog.LevelInfo)
		for range 100 {
			log.Error("a branch broke the protocol")
		}
		if took := time.Since(began); took > time.Second {
			t.Errorf("logging took %v", took)
		}
	})
}
