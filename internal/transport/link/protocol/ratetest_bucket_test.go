package protocol

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// A bucket hides that a link is a little slower than its roster from a few seconds at the roster's rate, and small calls never show it.
func TestTheShareHoldsWhereABucketHidesAWrongRoster(t *testing.T) {
	t.Parallel()
	for _, rate := range []struct{ real, roster int }{{360, 512}, {400, 512}, {700, 1000}} {
		r := newRig(t, netmodel.Shape{Kbps: rate.real, RTT: 400 * time.Millisecond, Bucket: largestBucket}, rate.roster, 1)
		r.run(30 * time.Second)
		for c := r.callers[0]; r.now < 70*time.Second; r.run(20 * time.Millisecond) {
			// Calls come evenly, at a little under half of the roster's rate.
			if want := uint64((r.now - 30*time.Second).Seconds() * 0.45 * float64(rate.roster) * BytesPerKbit / 1000); len(c.calls) < 100 {
				for range min(want-c.nextCall, 3) {
					r.call(c, Urgent, 80, 900)
				}
			}
		}
		if used := r.busiest(); used > 0.5 {
			t.Errorf("%.1f%% of %d Kb/s was used, with %d in the roster", 100*used, rate.real, rate.roster)
		}
	}
}

// Small packets pass a policer between a test's long ones.
func TestSmallCallsDoNotMakeATestShowTooMuch(t *testing.T) {
	t.Parallel()
	for _, kbps := range []int{128, 200} {
		for at := 100 * time.Millisecond; at < 600*time.Millisecond; at += 2 * time.Millisecond {
			r := newRig(t, netmodel.Shape{Kbps: kbps, RTT: 200 * time.Millisecond, Bucket: largestBucket, Policed: true}, 512, 1)
			r.run(at)
			r.call(r.callers[0], Urgent, 80, 10)
			r.run(5 * time.Second)
			if shown := r.site.up.usual / BytesPerKbit; shown > 1.1*float64(kbps) {
				t.Errorf("with a call after %v, %d Kb/s are thought to be %.0f", at, kbps, shown)
			}
		}
	}
}
