package main

import "fmt"

// counted writes "1 branch" or "2400 branches". Scripts read these numbers, so their digits are not grouped.
func counted[N ~int | ~int64 | ~uint64](n N, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprintf("%d %s", n, many)
}
