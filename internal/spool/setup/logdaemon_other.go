//go:build !linux

package setup

import "context"

func sparingLogDaemons(context.Context, string, func() error) error { return errCannotSpare }
