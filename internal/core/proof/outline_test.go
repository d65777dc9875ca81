package proof_test

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// Keys and directories have few letters, so that they are often prefixes of one another.
func TestAnOutlineBoundsEveryPrefixAsItsTwinDoes(t *testing.T) {
	for seed := range *trials / 4 {
		r := rand.New(rand.NewPCG(seed, 1))
		word := func(longest int) (w string) {
			for range r.IntN(longest + 1) {
				w += pick(r, "a", "b", "/")
			}
			return w
		}
		counts, o := map[string]uint64{}, &proof.Outline{Directories: item.Directories{""}, Bits: pick(r, 1, 3, 24)}
		for range r.IntN(30) {
			counts[word(5)] = 1 + r.Uint64N(12)
		}
		for range r.IntN(8) {
			o.Directories = append(o.Directories, word(3))
		}
		o.Directories = slices.Compact(slices.Sorted(slices.Values(o.Directories)))
		// Of the prefixes of one key, the longest sorts last.
		home := func(key string) (dir int) {
			for i, name := range o.Directories {
				if strings.HasPrefix(key, name) {
					dir = i
				}
			}
			return dir
		}
		ceiling := func(key string) proof.Ceiling {
			return proof.NewCeiling(idOf(key).Fingerprint(o.Bits), item.LevelOf(counts[key]))
		}
		keys := slices.Sorted(maps.Keys(counts))
		for dir := range o.Directories {
			threshold, first := item.Level(r.IntN(2)*r.IntN(10)), len(o.Ceilings)
			var small uint64
			for _, key := range keys {
				if home(key) == dir && counts[key] > threshold.Ceiling() {
					o.Ceilings = append(o.Ceilings, ceiling(key))
				} else if home(key) == dir {
					small += counts[key]
				}
			}
			slices.Sort(o.Ceilings[first:])
			o.Small = append(o.Small, item.LevelOf(small))
			if r.IntN(10) == 0 {
				o.Small[dir] = proof.Unbounded
			}
			o.Thresholds, o.Ends = append(o.Thresholds, threshold), append(o.Ends, uint16(len(o.Ceilings)))
		}
		var named []proof.Entry
		keys = slices.DeleteFunc(keys, func(key string) bool {
			if r.IntN(3) > 0 {
				return false
			}
			named = append(named, proof.Entry{ID: idOf(key), Value: counts[key], Key: key})
			return true
		})

		prefix := word(3)
		want := proof.Bounds{Names: proof.NoNames, Bits: o.Bits}
		reached := func(dir int) bool { return dir == home(prefix) || strings.HasPrefix(o.Directories[dir], prefix) }
		for dir, threshold := range o.Thresholds {
			if reached(dir) {
				want.Threshold, want.Residual = max(want.Threshold, threshold.Ceiling()), want.Residual+o.Small[dir].Ceiling()
			}
		}
		under := map[item.Fingerprint][]proof.Ceiling{}
		for _, key := range keys {
			if c := ceiling(key); reached(home(key)) && counts[key] > want.Threshold {
				under[c.Fingerprint()] = append(under[c.Fingerprint()], c)
			} else if reached(home(key)) && c.Level() > o.Thresholds[home(key)] {
				want.Residual += c.Level().Ceiling()
			}
		}
		if want.Residual >= item.MaxValue {
			want.Residual = 0
		}
		var ceilings, singles []proof.Ceiling
		for _, fp := range slices.Sorted(maps.Keys(under)) {
			ceilings = append(ceilings, slices.Max(under[fp]))
			if len(under[fp]) == 1 {
				singles = append(singles, under[fp][0])
			}
		}
		want.Ceilings, want.Singles = packed(ceilings...), packed(singles...)
		got := without(o, named).Under(prefix)
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: under %q, got %+v, want %+v", seed, prefix, got, want)
		}
		for _, key := range keys {
			if _, upper := got.Of(idOf(key)); strings.HasPrefix(key, prefix) && counts[key] > upper {
				t.Fatalf("seed %d: %q is %d, but under %q it is bounded by %d", seed, key, counts[key], prefix, upper)
			}
		}
	}
}

// fiveItems returns the bounds of a branch that has a to e, at 50 down to 10, and their keys.
func fiveItems() (*proof.Bounds, proof.Evidence) {
	keys := map[item.ID]string{}
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		keys[idOf(key)] = key
	}
	b := &proof.Bounds{Names: proof.NewNames(slices.Collect(maps.Keys(keys))), Bits: 24}
	for _, id := range b.Names.IDs() {
		b.Values = values(append(b.Values.Unpack(), 50-10*uint64(keys[id][0]-'a'))...)
	}
	return b, proof.Evidence{Key: func(id item.ID) string { return keys[id] }, GivenUp: []int{1}}
}

func certainKeys(v proof.Verdict) (keys string) {
	for _, row := range v.Rows() {
		if v.Certain(row) {
			keys += row.Key
		}
	}
	return keys
}

// The missing branches know of large items that nobody has named.
func TestAnItemThatCanBeCountedCostsOneRow(t *testing.T) {
	ceilings := func(single bool, value uint64, fps ...item.Fingerprint) *proof.Bounds {
		b := &proof.Bounds{Names: proof.NoNames, Bits: 24}
		for _, fp := range fps {
			b.Ceilings = packed(append(b.Ceilings.Unpack(), proof.NewCeiling(fp, item.LevelOf(value)))...)
		}
		if single {
			b.Singles = b.Ceilings
		}
		return b
	}
	leader := &proof.Bounds{Names: proof.NewNames([]item.ID{idOf("z")}), Values: values(64), Bits: 24}
	// The others under its single ceiling's fingerprint may each have 12.
	raised := ceilings(true, 64, 1)
	raised.Threshold = 12
	for name, c := range map[string]struct {
		missing []*proof.Bounds
		certain string
	}{
		"a ceiling may stand for any number": {[]*proof.Bounds{ceilings(false, 64, 1)}, ""},
		"a single ceiling":                   {[]*proof.Bounds{ceilings(true, 64, 1)}, "abc"},
		"two of them":                        {[]*proof.Bounds{ceilings(true, 64, 1, 2)}, "ab"},
		"one of each kind":                   {[]*proof.Bounds{ceilings(true, 64, 1), ceilings(false, 32, 1)}, "ab"},
		"two that may be two large items":    {[]*proof.Bounds{ceilings(true, 64, 1), ceilings(true, 64, 1)}, "ab"},
		"two that may be one large item":     {[]*proof.Bounds{ceilings(true, 28, 1), ceilings(true, 28, 1)}, "abc"},
		"a single ceiling above a threshold": {[]*proof.Bounds{raised, ceilings(false, 28, 1)}, "a"},
		"a name of its own":                  {[]*proof.Bounds{leader}, "abc"},
	} {
		for _, open := range [][]item.Fingerprint{nil, {1, idOf("z").Fingerprint(24)}} {
			present, e := fiveItems()
			l := newLister(1+len(c.missing), len(c.missing), 24, nil, proof.NewOpening(open), nil)
			if open != nil {
				e.List = l.List
				if err := l.Page(0, nil, false); err != nil {
					t.Fatal(err)
				}
			}
			certain := certainKeys(proof.Add(l.q, present.Names, append([]*proof.Bounds{present}, c.missing...)).Judge(4, e))
			if certain != c.certain {
				t.Errorf("%s, with %v open: %q are certain, want %q", name, open, certain, c.certain)
			}
		}
	}
}

// A missing branch's threshold of 100 could lift any item above all of a to e, which have 50 down to 10.
func TestSmallValuesCanLiftOnlySoManyRivals(t *testing.T) {
	present, e := fiveItems()
	e.Thorough = true
	// To push c out of the top 4, d needs 10 and e needs 20. For b it takes 10 + 20 + 30.
	for small, want := range map[uint64]string{0: "", 9: "abcd", 10: "abc", 29: "abc", 30: "ab", 59: "ab", 60: "a", 100: ""} {
		missing := &proof.Bounds{Names: proof.NoNames, Cover: proof.Cover{Threshold: 100}, Residual: small, Bits: 24}
		sum := add(present.Names, []*proof.Bounds{present, missing}, 24)
		if got, deep := certainKeys(sum.Judge(4, e)), certainKeys(sum.Judge(5, e).Top(4)); got != want || deep != want {
			t.Errorf("with %d in all, %q are certain, or %q of a deeper verdict; want %q", small, got, deep, want)
		}
	}
	missing := func(threshold, small uint64) *proof.Bounds {
		return &proof.Bounds{Names: proof.NoNames, Cover: proof.Cover{Threshold: threshold}, Residual: small, Bits: 24}
	}
	for want, second := range map[string]*proof.Bounds{"ab": missing(100, 21), "abc": missing(10, 0), "": missing(100, 0)} {
		if got := certainKeys(add(present.Names, []*proof.Bounds{present, missing(100, 9), second}, 24).Judge(4, e)); got != want {
			t.Errorf("beside %+v, %q are certain, want %q", second, got, want)
		}
	}
}

// What a branch has listed replaces its ceiling, so that cannot account for a part of another's.
func TestTheSingleCeilingOfAFinishedBranchIsNotCounted(t *testing.T) {
	present, e := fiveItems()
	present.Ceilings = packed(proof.NewCeiling(1, item.LevelOf(64)))
	present.Singles = present.Ceilings
	l := newLister(2, 1, 24, nil, open(1), nil)
	e.List = l.List
	if err := l.Page(0, nil, false); err != nil {
		t.Fatal(err)
	}
	missing := &proof.Bounds{Names: proof.NoNames, Cover: present.Cover, Bits: 24}
	// A branch that has answered on the question's own names is left out anyway, so the second names are only a copy.
	for i, names := range []*proof.Names{present.Names, proof.NewNames(slices.Clone(present.Names.IDs()))} {
		if got := certainKeys(proof.Add(l.q, names, []*proof.Bounds{present, missing}).Judge(4, e)); got != "" {
			t.Errorf("with names %d, %q are certain", i, got)
		}
	}
}

func without(o *proof.Outline, entries []proof.Entry) *proof.Outline {
	var dirs []uint16
	for _, e := range entries {
		dirs = append(dirs, uint16(o.Directories.Of(e.Key)))
	}
	return o.Without(entries, dirs)
}
