package uptime

import (
	"context"
	"time"
)

// Sleep waits for so long, and reports false if ctx ends first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// SleepAwake waits until this process has run for so long, and reports false if ctx ends first.
// It counts in short steps, so a pause of the process takes up only one of them.
func SleepAwake(ctx context.Context, d time.Duration) bool {
	const step = 500 * time.Millisecond
	for ; d > 0; d -= step {
		if !Sleep(ctx, min(d, step)) {
			return false
		}
	}
	return true
}
