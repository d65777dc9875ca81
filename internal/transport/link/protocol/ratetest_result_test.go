package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
)

// A fleet that starts all at once keeps its hosts busy just while its links are tested.
// With -v, this prints how near the results are.
func TestEveryReferenceLinkIsRatedWellByBusyHosts(t *testing.T) {
	t.Parallel()
	spec := launch.Spec{Branches: *referenceLinks, Coordinators: 1, Seed: *referenceSeed, Loss: launch.ReferenceLoss}
	const lasts = 10 * time.Second
	for name, run := range map[string]func(*rig, *rand.Rand){
		"idle hosts":       func(r *rig, _ *rand.Rand) { r.run(lasts) },
		"hosts that stall": func(r *rig, random *rand.Rand) { r.runBusy(lasts, 100*time.Millisecond, random) },
		"three coordinators": func(r *rig, _ *rand.Rand) {
			r.connect()
			r.connect()
			r.run(lasts)
		},
		"a coordinator that catches up": func(r *rig, random *rand.Rand) { r.runCatchingUp(lasts, random) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var ratios []float64
			for i, site := range must(spec.Sites()) {
				r := newRig(t, site.Shape, site.NominalKbps, 1)
				run(r, rand.New(rand.NewPCG(*referenceSeed, uint64(i))))
				kbps := r.site.up.rate / BytesPerKbit
				if kbps > 1.03*float64(site.Shape.UpRate()) || r.site.up.rate < slowestRate {
					t.Errorf("%s, with %d Kb/s in the roster, is rated at %.0f", site.Shape.Describe(), site.NominalKbps, kbps)
				}
				ratios = append(ratios, kbps/float64(min(site.Shape.UpRate(), site.NominalKbps)))
			}
			slices.Sort(ratios)
			at := func(part float64) float64 { return ratios[int(part*float64(len(ratios)-1))] }
			t.Logf("believed over real: least %.2f, 1%% %.2f, 10%% %.2f, median %.2f, most %.2f", at(0), at(0.01), at(0.1), at(0.5), at(1))
			if at(0.01) < 0.65 || at(0.1) < 0.85 {
				t.Error("too many links are rated too low")
			}
		})
	}
}

// runCatchingUp gives the coordinator a backlog of half a second. That shrinks from some moment on, so packets seem to come faster.
func (r *rig) runCatchingUp(lasts time.Duration, random *rand.Rand) {
	from := r.shape.RTT + time.Duration(random.Int64N(int64(time.Second)))
	r.ends[1].config.Send = func(p Packet) {
		if due, ok := r.link.Up.Enter(r.shape, r.now, len(p.Body)+SealBytes); ok {
			p.Body = slices.Clone(p.Body)
			r.deliver(due+max(500*time.Millisecond-max(due-from, 0)/2, 0), p, r.ends[0])
		}
	}
	r.run(lasts)
}

func TestALongQueueIsNotOverratedByBusyHosts(t *testing.T) {
	t.Parallel()
	const lasts = 15 * time.Second
	for i := range 100 {
		random := rand.New(rand.NewPCG(*referenceSeed, uint64(i)))
		shape := netmodel.Shape{
			Kbps: 200 + random.IntN(2000), RTT: 400 * time.Millisecond, Bucket: random.IntN(largestBucket), Queue: 10 * time.Second,
		}
		r := newRig(t, shape, shape.Kbps*5/4, 1)
		if i%2 == 0 {
			r.runCatchingUp(lasts, random)
		} else {
			r.runBusy(lasts, 100*time.Millisecond, random)
		}
		if kbps := r.site.up.rate / BytesPerKbit; kbps > float64(shape.Kbps) {
			t.Errorf("%s is rated at %.0f Kb/s", shape.Describe(), kbps)
		}
	}
}

// Such a link drops nothing, so its rate can only be told from how long its queue takes to drain.
func TestALinkWithAVeryLongQueueIsRated(t *testing.T) {
	t.Parallel()
	for _, kbps := range []int{256, 512, 2000} {
		for _, bucket := range []int{0, largestBucket} {
			shape := netmodel.Shape{Kbps: kbps, RTT: 400 * time.Millisecond, Bucket: bucket, Queue: 10 * time.Second}
			r := newRig(t, shape, kbps, 1)
			r.run(15 * time.Second)
			if got := r.site.up.rate / BytesPerKbit; got < 0.8*float64(kbps) {
				t.Errorf("%s is rated at %.0f Kb/s", shape.Describe(), got)
			}
		}
	}
}

// A roster often gives the rate that was bought, of which the provider's own headers take a little.
func TestALinkJustShortOfItsRosterKeepsItsShare(t *testing.T) {
	t.Parallel()
	for _, roster := range []int{300, 512, 1000} {
		for percent := 90; percent < 100; percent++ {
			shape := netmodel.Shape{Kbps: roster * percent / 100, RTT: 400 * time.Millisecond, Bucket: 16 << 10, Policed: percent%2 == 0}
			r := newRig(t, shape, roster, 1)
			r.run(25 * time.Second)
			for r.now < 70*time.Second {
				for len(r.callers[0].calls) < 200 {
					r.call(r.callers[0], Urgent, 80, 900)
				}
				r.run(500 * time.Millisecond)
			}
			if used := r.busiest(); used > 0.5 {
				t.Errorf("%.1f%% of %s was used, with %d Kb/s in the roster", 100*used, shape.Describe(), roster)
			}
		}
	}
}
