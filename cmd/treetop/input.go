package main

import (
	"cmp"
	"context"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
)

// Ctrl-C also ends the program that writes to a pipe, and the end of its output may come first.
// So the input is whole only if no interrupt follows within interruptLag.
const interruptLag = 250 * time.Millisecond

// input returns a command's standard input. Main turns Ctrl-C into the end of the context, so a read must end with that too.
func input(cmd *cobra.Command) io.Reader { return interruptible{cmd.Context(), cmd.InOrStdin()} }

// readInput returns all of a file, or of standard input for "-". A name can be that of a pipe too, as /dev/stdin is.
func readInput(cmd *cobra.Command, path string) ([]byte, error) {
	if path == "-" {
		return io.ReadAll(input(cmd))
	} else if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		return os.ReadFile(path)
	}
	pipe, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer pipe.Close()
	return io.ReadAll(interruptible{cmd.Context(), pipe})
}

type interruptible struct {
	ctx  context.Context
	from io.Reader
}

func (in interruptible) Read(p []byte) (int, error) {
	ctx := in.ctx
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	var n int
	// A read that is abandoned goes on, so it cannot be given p.
	buffer, done := make([]byte, len(p)), make(chan error, 1)
	go func() {
		var err error
		n, err = in.from.Read(buffer)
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
