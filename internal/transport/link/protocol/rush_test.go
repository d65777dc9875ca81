package protocol

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
)

// These give figures for a change to the quotas or to parity, in seconds where the simulation takes minutes. Journal 461 has what they showed.
var (
	rushes    = flag.Int("rushes", 0, "how many rushes to measure")
	rushBytes = flag.Float64("bytes", 1, "a factor on the sizes of first-time questions")
	rushLoss  = flag.Float64("loss", launch.ReferenceLoss, "loss each way")
	rushBurst = flag.Float64("burst", 0, "mean losses in a row; 0 for independent loss")
)

// A rushClass is a kind of question: its part of all, its median bytes, and its chance of each further round.
type rushClass struct {
	name                  string
	part, down, up, again float64
	priority              Priority
}

var rushClasses = []rushClass{
	{"familiar", 0.75, 20, 80, 0, Urgent}, {"first-time small", 0.22, 450, 700, 0.4, Ordinary}, {"first-time large", 0.03, 4000, 6000, 0.7, Ordinary},
	{"first-time panel", 0, 1000, 4000, 0.3, Ordinary},
}

type rushQuestion struct {
	class, rounds int
	began         time.Duration
	calls         []*Call
}

// TestRushes is a measurement, and runs only when asked. It has the fleet's links of up to 160 Kb/s, which decide the waits, and no scheduler.
//
//	go test ./internal/transport/link/protocol -v -run Rushes -rushes 10 -links 2400
func TestRushes(t *testing.T) {
	if *rushes == 0 {
		t.Skip("give -rushes to measure waits")
	}
	waits, all := make([][]time.Duration, len(rushClasses)), []time.Duration{}
	var bytes, packets, busiest float64
	for seed := range uint64(*rushes) {
		spec := launch.Spec{Branches: *referenceLinks, Coordinators: 1, Seed: *referenceSeed + seed, Loss: *rushLoss, Burst: *rushBurst}
		var rigs []*rig
		for i, site := range must(spec.Sites()) {
			if site.Shape.UpRate() <= 160 {
				r := newRig(t, site.Shape, site.NominalKbps, 1)
				r.link = netmodel.NewLink(spec.Seed, i)
				r.callers[0].fleet.links.Store(int64(*referenceLinks))
				r.run(25 * time.Second)
				rigs = append(rigs, r)
			}
		}
		before := rigs[0].link.Up.Flow
		rush(rigs, rand.New(rand.NewPCG(spec.Seed, 0)), func(class int, wait time.Duration) {
			waits[class], all = append(waits[class], wait), append(all, wait)
		})
		used := rigs[0].link.Up.Flow.Since(before)
		bytes, packets, busiest = bytes+float64(used.Bytes), packets+float64(used.Packets), max(busiest, rigs[0].busiest())
	}
	for i, class := range append(rushClasses, rushClass{name: "all"}) {
		w := append(waits, all)[i]
		slices.Sort(w)
		t.Logf("%s: p50 %.2f s, p90 %.2f, p99 %.2f", class.name, w[len(w)/2].Seconds(), w[len(w)*9/10].Seconds(), w[len(w)*99/100].Seconds())
	}
	t.Logf("a slowest way up: %.0f KB, %.0f packets, at most %.1f%%", bytes/1e3/float64(*rushes), packets/float64(*rushes), 100*busiest)
}

// rush asks two questions a second for two minutes, 140 more within 15 s, and a dashboard's first poll. That is what the lab's operators ask of one branch.
func rush(rigs []*rig, random *rand.Rand, answered func(class int, wait time.Duration)) {
	const step = 10 * time.Millisecond
	var open []*rushQuestion
	ask := func(q *rushQuestion) {
		class, scale := rushClasses[q.class], math.Exp(0.8*random.NormFloat64())
		if q.class > 0 {
			scale *= *rushBytes
		}
		q.rounds, q.calls = q.rounds+1, nil
		for _, r := range rigs {
			q.calls = append(q.calls, r.call(r.callers[0], class.priority, int(scale*class.down), int(scale*class.up)))
		}
	}
	panel := len(rushClasses) - 1
	begin := func(now time.Duration, class int) {
		again := rushClasses[class].again
		q := &rushQuestion{class: class, began: now, rounds: -bit(random.Float64() < again) - bit(random.Float64() < again/5)}
		open = append(open, q)
		ask(q)
	}
	for now := time.Duration(0); now < 2*time.Minute || len(open) > 0; now += step {
		perSecond := 2*float64(bit(now < 2*time.Minute)) + 140.0/15*float64(bit(now > 40*time.Second && now < 55*time.Second))
		if random.Float64() < perSecond*step.Seconds() {
			class := 0
			for u := random.Float64(); u > rushClasses[class].part && class < panel; class++ {
				u -= rushClasses[class].part
			}
			begin(now, class)
		}
		for range 14 * bit(now == 5*time.Second) {
			begin(now, panel)
		}
		for _, r := range rigs {
			r.run(step)
		}
		open = slices.DeleteFunc(open, func(q *rushQuestion) bool {
			q.calls = slices.DeleteFunc(q.calls, func(call *Call) bool { return call.err != nil })
			switch {
			case len(q.calls) > 0:
				return false
			case q.rounds < 1:
				ask(q)
				return false
			}
			answered(q.class, now+step-q.began)
			return true
		})
	}
}
