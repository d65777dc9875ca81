// Package shipping checks the shipper's promises from outside, with only the built program and HTTP.
//
// Numbered lines are written to spools and to rotated logs. Meanwhile shippers, branches and the
// coordinator are killed and paused, and branches are restored from backups. Every write, fault and
// answer is recorded, and the record is judged afterwards.
//
//	go test -tags e2e -v ./test/shipping -args -seed 7 -faults-for 4m -dir /tmp/shipping
//
// The seed fixes the choices, but not their timing. A line may count up to a minute late, so only
// a run of two minutes or more has outages that are long enough to put a line in the wrong window.
package shipping
