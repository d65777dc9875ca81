package protocol

import (
	"io"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

func TestTheFirstTestKeepsToASmallShare(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.02, 0.05, 0.1, 0.25} {
		for _, kbps := range []int{128, 192, 512, 2000} {
			for _, bucket := range []int{0, 16 << 10, largestBucket} {
				r := newRig(t, netmodel.Shape{Kbps: kbps, RTT: 300 * time.Millisecond, Bucket: bucket}, kbps, 0)
				r.connectTo(NewFleet(share, 0, 0))
				r.run(3 * time.Minute)
				if used, rate := r.busiest(), r.site.up.rate/BytesPerKbit; used > share || rate < 0.6*float64(kbps) {
					t.Errorf("a share of %v, on %d Kb/s with a bucket of %d: %.3f was used, and the rate is %.0f", share, kbps, bucket, used, rate)
				}
			}
		}
	}
}

func TestASmallShareStillFindsAWrongRoster(t *testing.T) {
	t.Parallel()
	for _, bucket := range []int{0, 16 << 10, largestBucket} {
		r := newRig(t, netmodel.Shape{Kbps: 256, RTT: 300 * time.Millisecond, Bucket: bucket}, 2000, 0)
		r.connectTo(NewFleet(0.05, 0, 0))
		r.run(time.Minute)
		if rate := r.site.up.rate / BytesPerKbit; rate > 256 {
			t.Errorf("with a bucket of %d, 256 Kb/s are taken for %.0f", bucket, rate)
		}
	}
}

func TestARosterBelowTheSlowestLinkIsObeyed(t *testing.T) {
	t.Parallel()
	for _, kbps := range []int{16, 32, 64, 100} {
		r := newRig(t, netmodel.Shape{Kbps: 2000, RTT: 200 * time.Millisecond}, kbps, 1)
		r.run(30 * time.Second)
		r.fetch(Ordinary, 80, 300_000)
		if used := 2000 * r.busiest(); used > float64(kbps)/2 {
			t.Errorf("%.0f Kb/s were used, with %d in the roster", used, kbps)
		}
	}
}

func TestAMendedLinkIsSoonBackHoweverLongItsFault(t *testing.T) {
	t.Parallel()
	r := newRig(t, netmodel.Shape{Kbps: 2000, RTT: 200 * time.Millisecond}, 2000, 1)
	r.run(30 * time.Second)
	r.shape.UpKbps = 128
	r.fetch(Ordinary, 80, 200_000)
	r.run(2 * time.Hour)
	r.run(r.site.up.shortTestAt - r.now + 3*time.Second)
	if !r.callers[0].Stats(r.now).Slowed {
		t.Fatal("the fault has not slowed the link")
	}
	r.shape.UpKbps = 0
	r.run(90 * time.Second)
	if r.callers[0].Stats(r.now).Slowed {
		t.Error("it is still slowed")
	}
}

// The lab's rule of healthy branches rests on these times.
func TestALinkIsSoonBackAfterAShortFault(t *testing.T) {
	t.Parallel()
	for kbps, most := range map[int]int{32: 30, 128: 10, 2000: 10} {
		for _, loss := range []float64{0, 0.05, 0.3} {
			r := newRig(t, netmodel.Shape{Kbps: 20000, RTT: 100 * time.Millisecond}, 20000, 1)
			r.connect()
			r.run(30 * time.Second)
			r.shape.Kbps, r.shape.Loss = kbps, loss
			for range 4 {
				r.fetch(Ordinary, 80, 100_000)
			}
			r.run(7 * time.Second)
			r.shape.Kbps, r.shape.Loss = 20000, 0
			for second := 1; second <= 40; second++ {
				r.fetch(Urgent, 80, 1500)
				r.run(time.Second)
				if second >= most && r.callers[0].Stats(r.now).Slowed {
					t.Fatalf("%d s after %d Kb/s and a loss of %g, it is still slowed", second, kbps, loss)
				}
			}
		}
	}
}

func TestAStaleRateDoesNotOutlastItsCoordinator(t *testing.T) {
	r := newRig(t, netmodel.Shape{Kbps: 1000, RTT: 400 * time.Millisecond}, 200, 1)
	r.run(time.Minute)
	r.rosterKbps = 512
	r.connect()
	r.run(time.Minute)
	for _, e := range r.ends[2:] {
		e.Stop(io.EOF)
	}
	r.callers, r.ends = r.callers[:1], r.ends[:2]
	r.run(time.Minute)
	if kbps := int(r.site.up.rate / BytesPerKbit); kbps != 200 {
		t.Errorf("the way up has %d Kb/s, though the only coordinator says 200", kbps)
	}
}
