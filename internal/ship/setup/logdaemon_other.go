//go:build !linux

package setup

import "context"

func sparingLogDaemons(context.Context, []int, func() error) error { return errCannotSpare }

func logDaemons(string) []int { return nil }
func identify([]int) string   { return "" }

func varnishLoggers(string) []int { return nil }
