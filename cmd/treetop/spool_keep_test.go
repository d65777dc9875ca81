package main

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"testing"
	"time"
)

func TestAKeeperCanExitOnceItsSpoolIsGone(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	cmd := newSpoolKeepCommand()
	cmd.SetArgs([]string{"--every", "1s", "--exit-if-gone", t.TempDir() + "/gone/squid.spool"})
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	if err := cmd.ExecuteContext(ctx); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the keeper ended with %v", err)
	}
}
