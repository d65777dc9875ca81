//go:build !linux

package store

func discard[T word]([]T) {}

func useHugePages[T word]([]T) {}
