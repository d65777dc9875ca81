//go:build !linux

package setup

func isClosedDuring(_ string, steps func() error) (bool, error) { return true, steps() }
