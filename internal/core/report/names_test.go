package report

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

// namesOf returns the names of every step-th of the keys from /1 to /n.
func namesOf(n, step int) *proof.Names {
	var ids []item.ID
	for i := step; i <= n; i += step {
		ids = append(ids, idOf(fmt.Sprint("/", i)))
	}
	return proof.NewNames(ids)
}

// checkedReport has a reporter answer for some counts, and holds the report against them.
func checkedReport(t *testing.T, branch *Reporter, counts map[string]uint64, ask *wire.ReportAsk, base *Report, renaming *Renaming) *Report {
	t.Helper()
	r := &Request{Ask: &wire.Ask{}}
	ask.View, ask.MostCeilings = 1, 100
	r.AskForReport(ask, base, renaming)
	reply := exchange(t, branch, reporttest.NewTable(counts), r)[0]
	if !reply.Reported {
		t.Fatalf("got %+v", reply)
	}
	wantTrue(t, "the report", reply.Report.Bounds, counts)
	return reply.Report
}

func TestAnyPartOfABasesNamesTakesFewBitsEach(t *testing.T) {
	t.Parallel()
	counts, all := harmonic(3000, 1_000_000), namesOf(3000, 1)
	for step, bits := range map[int]int{2: 3, 10: 6, 100: 10} {
		branch, some := NewReporter(secret, PageBytes), namesOf(3000, step)
		base := checkedReport(t, branch, counts, &wire.ReportAsk{}, nil, NewRenamer(all).Whole(NewForm(3000, 1e6, false, false)))
		renaming := NewRenamer(some).From(base)
		if got := checkedReport(t, branch, counts, &wire.ReportAsk{}, base, renaming); got.Names != some || 8*renaming.Bytes() > bits*some.Len() {
			t.Errorf("%d of the names took %d bytes", some.Len(), renaming.Bytes())
		}
	}
}

func TestASlotThatTheBaseLacksCannotBeKept(t *testing.T) {
	t.Parallel()
	base := &Report{names: Shorten(namesOf(10, 1), Form{Prefix: 20, Hash: 20})}
	if _, err := rename(base, &wire.ReportAsk{Keep: wire.PackSet([]uint64{10})}); err != errMalformed {
		t.Errorf("got %v", err)
	}
}

// The branch cannot know how many pairs of a name and another item there are, since strangers hide among its own items.
func TestTheMissesLeaveRoomForTheStrangersAmongAnyPairs(t *testing.T) {
	t.Parallel()
	for hash := leastHash; hash <= 16; hash += 2 {
		f, p := Form{Hash: hash}, math.Ldexp(1, -hash)
		for pairs := 1; float64(pairs)*p <= tolerableStrangers; pairs += 1 + pairs/3 {
			for sure, bits := range map[bool]int{false: guessBits, true: sureBits} {
				garbled, chance := 0.0, math.Pow(1-p, float64(pairs))
				for n := range min(pairs, 200) + 1 {
					if n > min(f.roomFor(float64(pairs-n), sure), mostStrangers) {
						garbled += chance
					}
					chance *= float64(pairs-n) / float64(n+1) * p / (1 - p)
				}
				if garbled > math.Ldexp(1, -bits) {
					t.Errorf("with %d pairs and %d bits of hash, one report in 2^%.1f is garbled", pairs, hash, -math.Log2(garbled))
				}
			}
		}
	}
}

func TestADictionaryFindsTheItemsThatShareAFingerprint(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	keys := make([]string, 20_000)
	for i := range keys {
		keys[i] = fmt.Sprint("/", r.Uint64())
	}
	d, under, shared := NewDictionary(secret, keys), map[item.Fingerprint][]int32{}, 0
	for at := range int32(d.Len()) {
		fp := d.ID(at).Fingerprint(item.FingerprintBits)
		under[fp] = append(under[fp], at)
	}
	for _, places := range under {
		for i, at := range places {
			want := slices.Delete(slices.Clone(places), i, i+1)
			if got := slices.Sorted(d.Alike(d.ID(at))); !slices.Equal(got, want) {
				t.Fatalf("%s has %v, not %v", d.Key(at), got, want)
			}
			shared += len(want)
		}
	}
	if shared == 0 {
		t.Error("no keys share a fingerprint")
	}
}
