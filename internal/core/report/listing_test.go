package report

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

func TestADictionaryHasTheKeptKeysAndTheNewOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys, secret := rapid.SliceOf(rapid.StringMatching(`[ab/]{1,3}`)), item.Secret{}
		old, more := NewDictionary(secret, keys.Draw(t, "old")), keys.Draw(t, "more")
		kept, want := rapid.SliceOfN(rapid.Bool(), old.Len(), old.Len()).Draw(t, "kept"), slices.Clone(more)
		for at, key := range old.Keys() {
			if kept[at] {
				want = append(want, key)
			}
		}
		slices.Sort(want)
		d := old.With(secret, kept, more)
		if !slices.Equal(d.Keys(), slices.Compact(want)) {
			t.Fatalf("it has %q", d.Keys())
		}
		for place, key := range d.Keys() {
			if at, _ := d.Find(secret.ID([]byte(key))); int(at) != place {
				t.Fatalf("%q is found at %d", key, at)
			}
		}
	})
}

func TestAListingBoundsEveryLeaderWhateverPlacesItIsGiven(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys, secret := []string{"a", "b", "c", "d"}, item.Secret{}
		d, leaders := NewDictionary(secret, slices.Clone(keys[:3])), &Leaders{Rest: rapid.Uint64Range(0, 10).Draw(t, "rest")}
		for _, key := range keys {
			leaders.Entries = append(leaders.Entries, proof.Entry{ID: secret.ID([]byte(key)), Value: rapid.Uint64Range(10, 99).Draw(t, key)})
		}
		slices.SortFunc(leaders.Entries, byID)
		leaders.Histogram = new(item.Histogram)
		places := rapid.SliceOfN(rapid.Int32Range(-1, 2), 4, 4).Draw(t, "places")
		r := NewLister(d).List(&Reply{Leaders: leaders, bits: item.FingerprintBits}, places).Report("")
		for _, e := range leaders.Entries {
			if lower, upper := r.Of(e.ID); e.Value < lower || e.Value > upper {
				t.Fatalf("%d is bounded by %d and %d", e.Value, lower, upper)
			}
		}
	})
}
