// This package starts no goroutine, so `make test` runs it without the race detector.
//test:sequential

package protocol
