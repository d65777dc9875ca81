//go:build !linux

package setup

func asKeeper(func()) error { return nil }
