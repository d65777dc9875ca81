package varnish

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"time"
)

// toolPatience is hundreds of times what one of Varnish's tools needs for a chunk.
const toolPatience = 30 * time.Second

// runTool returns all that a program prints for an input, or kills it when patience ends.
func runTool(patience time.Duration, input []byte, name string, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stdin, cmd.Stderr, cmd.WaitDelay = bytes.NewReader(input), &complaint, patience
	output, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", cmp.Or(ctx.Err(), err), bytes.TrimSpace(complaint.Bytes()))
	}
	return output, nil
}
