// Package uptime reads the one clock that nobody can set: the time since the
// machine started.
package uptime

import (
	"crypto/rand"
	"time"
)

// A Reading can be compared only with others of the same Boot.
type Reading struct {
	Boot    string
	Elapsed time.Duration
}

var processID, processStart = rand.Text(), time.Now()

// ofProcess stands in where the system has no such clock: each run of the program is then a boot.
func ofProcess() Reading { return Reading{processID, time.Since(processStart)} }
