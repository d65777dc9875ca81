package proof

import (
	"math"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/item"
)

// An Outline bounds a branch's items at one snapshot, directory by directory. So
// it can bound the keys under any prefix without the far larger items outside it. It never changes.
type Outline struct {
	Directories item.Directories
	// Thresholds, Small and Ends have an entry for each directory. Its ceilings are those
	// from the end of the one before, and rise. Each stands for exactly one item, and
	// each item above its directory's threshold has one. So fingerprints may repeat.
	// Small bounds the directory's residual, unless it is Unbounded. Saved catalogues have the field by that name.
	Thresholds, Small []item.Level
	Ends              []uint16
	Ceilings          []Ceiling
	Bits              int
}

// MaxOutlined is the most ceilings that an outline can have.
const MaxOutlined = 1<<16 - 1

// Unbounded is the level of a sum that is not known, or is too large for any other.
const Unbounded = item.Levels - 1

func (o *Outline) span(dir int) (first, end int) {
	if dir > 0 {
		first = int(o.Ends[dir-1])
	}
	return first, int(o.Ends[dir])
}

// Without returns an outline of all items but some, which differ and have their keys and values.
func (o *Outline) Without(entries []Entry) *Outline {
	gone := make([]bool, len(o.Ceilings))
	for _, e := range entries {
		first, end := o.span(o.Directories.Of(e.Key))
		own := NewCeiling(e.ID.Fingerprint(o.Bits), item.LevelOf(e.Value))
		i, _ := slices.BinarySearch(o.Ceilings[first:end], own)
		for i += first; i < end && gone[i]; {
			i++
		}
		if i < end && o.Ceilings[i] == own {
			gone[i] = true
		}
	}
	rest := &Outline{Directories: o.Directories, Thresholds: o.Thresholds, Small: o.Small, Ends: make([]uint16, len(o.Ends)), Bits: o.Bits}
	var kept []Ceiling
	for dir := range o.Ends {
		for i, end := o.span(dir); i < end; i++ {
			if !gone[i] {
				kept = append(kept, o.Ceilings[i])
			}
		}
		rest.Ends[dir] = uint16(len(kept))
	}
	rest.Ceilings = slices.Clone(kept)
	return rest
}

// Under returns bounds, with no names, on the outline's items whose keys start with prefix.
func (o *Outline) Under(prefix string) Bounds {
	// Such a key is in the directory that the prefix itself would be in, or in one that starts with the prefix.
	dirs := []int{o.Directories.Of(prefix)}
	for dir := o.Directories.After(prefix); dir < len(o.Directories) && strings.HasPrefix(o.Directories[dir], prefix); dir++ {
		dirs = append(dirs, dir)
	}
	var threshold item.Level
	var all []Ceiling
	var residual uint64
	for _, dir := range dirs {
		first, end := o.span(dir)
		threshold, all = max(threshold, o.Thresholds[dir]), append(all, o.Ceilings[first:end]...)
		residual = saturate(residual, o.Small[dir].Ceiling())
		if o.Small[dir] == Unbounded {
			residual = math.MaxUint64
		}
	}
	all = slices.DeleteFunc(all, func(c Ceiling) bool {
		if c.Level() <= threshold {
			residual = saturate(residual, c.Level().Ceiling())
		}
		return c.Level() <= threshold
	})
	slices.Sort(all)
	if residual == math.MaxUint64 {
		residual = 0
	}
	return Bounds{Names: NoNames, Cover: Cover{threshold.Ceiling(), PackCeilings(Merge(nil, all))}, Singles: alone(all), Residual: residual, Bits: o.Bits}
}

// alone returns those of some rising ceilings that share their fingerprint with no other.
func alone(ceilings []Ceiling) Ceilings {
	var singles []Ceiling
	for i, c := range ceilings {
		fp := c.Fingerprint()
		if (i == 0 || ceilings[i-1].Fingerprint() != fp) && (i == len(ceilings)-1 || ceilings[i+1].Fingerprint() != fp) {
			singles = append(singles, c)
		}
	}
	return PackCeilings(singles)
}
