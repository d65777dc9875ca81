package report

import (
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// Three rounds rest on both: a runner-up has an item of its own, and the leaders and runners-up together bound every item.
func TestRunnersUpAreRealAndLeaveRoomForEveryItem(t *testing.T) {
	inWorlds(t, func(t *testing.T, w *world) {
		r := &Request{Ask: w.ask()}
		r.Ask.Leaders, r.Ask.Runners = pick[uint32](w.Rand, 1, 5, 40), pick[uint32](w.Rand, 1, 8, 1000)
		reply := exchange(t, NewReporter(secret, PageBytes), w.table, r)[0]
		wantTrue(t, "the leaders", reply.Report.Bounds, w.counts)
		l, largest := reply.Leaders, map[item.Fingerprint]uint64{}
		for _, e := range w.table {
			fp := e.ID.Fingerprint(w.bits)
			if e.Value > l.Most(fp, w.bits) {
				t.Fatalf("%v is above %d", e, l.Most(fp, w.bits))
			}
			if _, leads := slices.BinarySearchFunc(l.Entries, proof.Entry{ID: e.ID}, byID); !leads {
				largest[fp] = max(largest[fp], e.Value)
			}
		}
		for _, runner := range l.Runners {
			if value := largest[runner.Fingerprint()]; value < runner.Least() || value-value/32 > runner.Least() {
				t.Fatalf("%d stands for %d", runner.Least(), value)
			}
		}
		if w.bits == item.FingerprintBits && len(l.Runners) != min(int(r.Ask.Runners), len(largest)) {
			t.Fatalf("%d runners-up of %d, for %v", len(l.Runners), len(largest), r.Ask)
		}
	})
}
