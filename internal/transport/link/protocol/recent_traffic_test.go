package protocol

import (
	"io"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// restartBoth kills the branch and its coordinator. Only the branch's note is left, which may be changed on its way.
func (r *rig) restartBoth(change func(*RecentTraffic)) {
	recent := r.site.RecentTraffic(r.now)
	change(&recent)
	for _, e := range r.ends {
		e.Stop(io.EOF)
	}
	r.site, r.callers, r.ends = new(Site), nil, nil
	r.run(r.site.Recall(r.now, 0, recent, 1) + 2*r.shape.RTT)
	r.connect()
}

// A new coordinator has no linkPast with which to put the test off.
func TestARestartTogetherWithTheCoordinatorKeepsToTheShare(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*RecentTraffic){"with": func(*RecentTraffic) {}, "without": func(l *RecentTraffic) { l.Tested = TestResult{} }} {
		for _, rate := range []struct{ real, roster int }{{128, 256}, {192, 192}, {256, 256}} {
			for life := 2 * time.Second; life < 40*time.Second; life += 4 * time.Second {
				r := newRig(t, netmodel.Shape{Kbps: rate.real, RTT: 300 * time.Millisecond, Bucket: largestBucket}, rate.roster, 1)
				r.saturate(900, life)
				r.restartBoth(change)
				r.saturate(900, 45*time.Second)
				if used := r.busiest(); used > 0.5 {
					t.Errorf("%s a test's result, a restart after %v took %.1f%% of %d Kb/s", name, life, 100*used, rate.real)
				}
			}
		}
	}
}

// Merely putting the test off would leave a fast link 128 Kb/s for 20 s, and book most of that.
func TestALinkKeepsItsRateWhenBothEndsRestart(t *testing.T) {
	for roster, want := range map[int]float64{2000: 2000 * BytesPerKbit, 1000: slowestRate} {
		r := newRig(t, netmodel.Shape{Kbps: 2000, RTT: 300 * time.Millisecond}, 2000, 1)
		r.run(10 * time.Second)
		r.rosterKbps = roster
		r.restartBoth(func(*RecentTraffic) {})
		r.run(time.Second)
		if got := r.site.up.rate; got != want {
			t.Errorf("with %d Kb/s in the roster, the new process has %.0f bytes a second, want %.0f", roster, got, want)
		}
	}
}

// The link has taken a bucketful or a queueful of the test by then, and nothing has yet said how much.
func TestARestartInTheMiddleOfTheFirstTestKeepsToTheShare(t *testing.T) {
	t.Parallel()
	for _, shape := range []netmodel.Shape{{Queue: 3 * time.Second}, {Bucket: largestBucket}} {
		shape.Kbps, shape.RTT = 128, 600*time.Millisecond
		for life := 400 * time.Millisecond; life < 2*time.Second; life += 200 * time.Millisecond {
			r := newRig(t, shape, 256, 1)
			r.run(life)
			r.restartBoth(func(*RecentTraffic) {})
			r.saturate(900, 45*time.Second)
			if used := r.busiest(); used > 0.5 {
				t.Errorf("a restart after %v took %.1f%% of %+v", life, 100*used, shape)
			}
		}
	}
}
