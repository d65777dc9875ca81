package main

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"
)

// Ctrl-C also ends the program that writes to a pipe, and the end of its output may come first.
// So the input is whole only if no interrupt follows within interruptLag.
const interruptLag = 250 * time.Millisecond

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
		if err == io.EOF {
			select {
			case <-time.After(interruptLag):
			case <-ctx.Done():
			}
			err = cmp.Or(context.Cause(ctx), err)
		}
		return copy(p, buffer[:n]), err
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}
