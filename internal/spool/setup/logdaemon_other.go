//go:build !linux

package setup

import "context"

func sparingLogDaemons(context.Context, string, func() error) error { return errCannotSpare }

// HasLogDaemon reports whether a running Squid writes a log through its daemon. Only Linux shows that.
func HasLogDaemon(string) bool { return false }
