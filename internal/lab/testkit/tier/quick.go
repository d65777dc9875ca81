//go:build !e2e

package tier

const full = false
