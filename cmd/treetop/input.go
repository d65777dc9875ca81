package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"
)

// input returns a command's standard input. Main turns Ctrl-C into the end of the context, so a read must end with that too.
func input(cmd *cobra.Command) io.Reader { return interruptible{cmd} }

type interruptible struct{ cmd *cobra.Command }

func (in interruptible) Read(p []byte) (int, error) {
	ctx := in.cmd.Context()
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	var n int
	// A read that is abandoned goes on, so it cannot be given p.
	buffer, done := make([]byte, len(p)), make(chan error, 1)
	go func() {
		var err error
		n, err = in.cmd.InOrStdin().Read(buffer)
		done <- err
	}()
	select {
	case err := <-done:
		return copy(p, buffer[:n]), err
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}
