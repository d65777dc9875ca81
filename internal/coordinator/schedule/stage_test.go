// These tests only compute, on virtual time, and the race detector makes them ten times as slow.
//test:heavy

package schedule
