package proof

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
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

// Without returns an outline of all items but some, which differ and have their values. Dirs has the directory of each.
func (o *Outline) Without(entries []Entry, dirs []uint16) *Outline {
	gone, left := make([]bool, len(o.Ceilings)), len(o.Ceilings)
	for n, e := range entries {
		first, end := o.span(int(dirs[n]))
		own := NewCeiling(e.ID.Fingerprint(o.Bits), item.LevelOf(e.Value))
		i, _ := slices.BinarySearch(o.Ceilings[first:end], own)
		for i += first; i < end && gone[i]; {
			i++
		}
		if i < end && o.Ceilings[i] == own {
			gone[i], left = true, left-1
		}
	}
	rest := &Outline{Directories: o.Directories, Thresholds: o.Thresholds, Small: o.Small, Ends: make([]uint16, len(o.Ends)), Bits: o.Bits}
	kept := make([]Ceiling, 0, left)
	for dir := range o.Ends {
		for i, end := o.span(dir); i < end; i++ {
			if !gone[i] {
				kept = append(kept, o.Ceilings[i])
			}
		}
		rest.Ends[dir] = uint16(len(kept))
	}
	rest.Ceilings = kept
	return rest
}

// reach returns the directories that can have keys under a prefix: the one that the prefix itself would be in, and those that start with it.
func (o *Outline) reach(prefix string) []int {
	dirs := []int{o.Directories.Of(prefix)}
	for dir := o.Directories.After(prefix); dir < len(o.Directories) && strings.HasPrefix(o.Directories[dir], prefix); dir++ {
		dirs = append(dirs, dir)
	}
	return dirs
}

// sum bounds that of a directory's own items. It is above item.MaxValue if that is not known.
func (o *Outline) sum(dir int) uint64 {
	if o.Small[dir] >= Unbounded {
		return math.MaxUint64
	}
	sum := o.Small[dir].Ceiling()
	for i, end := o.span(dir); i < end; i++ {
		sum = saturate(sum, o.Ceilings[i].Level().Ceiling())
	}
	return sum
}

// Groups returns bounds, with no names or source, on the items of a selection with a depth, or nil if it lacks some sum.
// It adds some keys that the outline is Without. No ceiling of a key bounds a group, so this goes by sums alone.
//
// A directory that is deep enough has keys of only one group. Any other may have any number of items, which share its sum.
// So a group has at most the sums of the directories that start with its text, and of the one that its text would be in.
func (o *Outline) Groups(s item.Selection, secret item.Secret, without []Entry) *Bounds {
	// A part is some of a group's sum. If it is of the directory with the group's own text, no key of the group is in one above that.
	type part struct {
		text  string
		sum   uint64
		isOwn bool
	}
	b, dirs := &Bounds{Names: NoNames, Bits: o.Bits}, o.reach(s.Prefix)
	parts, buffer := make([]part, 0, len(dirs)+len(without)), []byte(nil)
	matcher := item.Selection{Prefix: s.Prefix, Depth: s.Depth}.Matcher()
	groupOf := func(text string) string {
		if !strings.HasPrefix(text, s.Prefix) {
			return ""
		}
		buffer = append(buffer[:0], text...)
		return text[:len(matcher.Group(buffer))]
	}
	for _, dir := range dirs {
		if group, sum := groupOf(o.Directories[dir]), o.sum(dir); group != "" {
			parts = append(parts, part{group, sum, len(group) == len(o.Directories[dir])})
		} else {
			b.Threshold, b.Residual = max(b.Threshold, sum), saturate(b.Residual, sum)
		}
	}
	for _, e := range without {
		parts = append(parts, part{text: cmp.Or(groupOf(e.Key), e.Key), sum: e.Value})
	}
	if len(without) > 0 {
		slices.SortFunc(parts, func(a, b part) int { return strings.Compare(a.text, b.text) })
	}
	var all []Ceiling
	for i := 0; i < len(parts); {
		text, deep, hasOwn := parts[i].text, uint64(0), false
		for ; i < len(parts) && parts[i].text == text; i++ {
			deep, hasOwn = saturate(deep, parts[i].sum), hasOwn || parts[i].isOwn
		}
		sum := deep
		if !hasOwn {
			sum = saturate(sum, o.sum(o.Directories.Of(text)))
		}
		switch {
		case sum > item.MaxValue:
			return nil
		case sum > b.Threshold:
			all = append(all, NewCeiling(secret.ID([]byte(text)).Fingerprint(o.Bits), item.LevelOf(sum)))
		default:
			b.Residual = saturate(b.Residual, deep)
		}
	}
	if b.Threshold > item.MaxValue {
		return nil
	}
	slices.Sort(all)
	b.Ceilings, b.Singles = PackCeilings(Merge(nil, all)), alone(all)
	return b
}

// Under returns bounds, with no names, on the outline's items whose keys start with prefix.
func (o *Outline) Under(prefix string) Bounds {
	dirs := o.reach(prefix)
	var threshold item.Level
	var all []Ceiling
	var residual uint64
	for _, dir := range dirs {
		threshold = max(threshold, o.Thresholds[dir])
		residual = saturate(residual, o.Small[dir].Ceiling())
		if o.Small[dir] == Unbounded {
			residual = math.MaxUint64
		}
	}
	for _, dir := range dirs {
		first, end := o.span(dir)
		for _, c := range o.Ceilings[first:end] {
			if c.Level() > threshold {
				all = append(all, c)
			} else {
				residual = saturate(residual, c.Level().Ceiling())
			}
		}
	}
	slices.Sort(all)
	if residual == math.MaxUint64 {
		residual = 0
	}
	return Bounds{Names: NoNames, Cover: Cover{Threshold: threshold.Ceiling(), Ceilings: PackCeilings(Merge(nil, all))}, Singles: alone(all), Residual: residual, Bits: o.Bits}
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
