//go:build !linux

package store

func useHugePages[T word]([]T) {}
