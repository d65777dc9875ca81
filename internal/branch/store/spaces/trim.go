package spaces

// Trimming. A visitor can invent any number of paths and agents, so each space has a fixed room. Beyond
// that the smallest keys lose their names. Their counts go to a remainder under their first directory,
// such as "404/", or if those are too many as well, to one for the whole space. So a scanner's million
// 404s leave the sum of each status exact, and every answer about the 502s too.

import (
	"bytes"
	"cmp"
	"slices"
)

// remainderMark follows the directory in the key of a remainder. No other key has such a byte.
const remainderMark = "\x00"

// fit returns some slices, which it may change, within so many bytes. It trims the largest to one size, and to
// three quarters of the room, so that this is seldom needed and a flood costs only its own windows.
func fit(all []slice, room int) []slice {
	if (&space{slices: all}).bytes() <= room {
		return all
	}
	sizes := make([]int, len(all))
	for i, s := range all {
		sizes[i] = len(s.rows)
	}
	slices.Sort(sizes)
	left := room * 3 / 4
	for ; sizes[0] <= left/len(sizes); sizes = sizes[1:] {
		left -= sizes[0]
	}
	for i := range all {
		all[i].rows = all[i].rows.trim(left / len(sizes))
	}
	return all
}

// trim returns the rows in about so many bytes.
func (r rows) trim(most int) rows {
	// A key that loses its neighbours shares fewer bytes with the next, so one pass may not be enough.
	for aim := most; len(r) > most && aim > 0; aim = aim * 3 / 4 {
		r = r.fold(aim*7/8, false).fold(aim/8, true)
	}
	return r
}

// fold keeps so many bytes of the named keys, or of the remainders, and adds the others to remainders.
// A row is worth its largest share of any counter, so a rare 502 outlasts a common 404.
func (r rows) fold(most int, remainders bool) rows {
	type rated struct {
		worth        float32
		number, size int32
	}
	var total values
	for c := r.cursor(); c.next(); {
		total.add(&c.values)
	}
	var list []rated
	c, count := r.cursor(), int32(0)
	for ; c.next(); count++ {
		if bytes.HasSuffix(c.key, []byte(remainderMark)) != remainders {
			continue
		}
		one := rated{number: count, size: int32(c.size)}
		for counter, value := range c.values {
			one.worth = max(one.worth, float32(value)/float32(total[counter]+1))
		}
		list = append(list, one)
	}
	slices.SortFunc(list, func(a, b rated) int { return cmp.Or(cmp.Compare(b.worth, a.worth), cmp.Compare(a.number, b.number)) })
	folds := make([]bool, count)
	for _, one := range list {
		most -= int(one.size)
		folds[one.number] = most < 0
	}

	// The keys of a directory are neighbours, so their remainders come in order too.
	var kept, folded, whole writer
	var directory []byte
	var inDirectory, inSpace values
	flush := func() {
		if inDirectory != (values{}) {
			folded.add(append(directory, remainderMark...), &inDirectory)
		}
	}
	c = r.cursor()
	for number := 0; c.next(); number++ {
		switch first := firstDirectory(c.key); {
		case !folds[number]:
			kept.add(c.key, &c.values)
		case remainders || first == nil:
			inSpace.add(&c.values)
		case bytes.Equal(first, directory):
			inDirectory.add(&c.values)
		default:
			flush()
			directory, inDirectory = append(directory[:0], first...), c.values
		}
	}
	flush()
	if inSpace != (values{}) {
		whole.add([]byte(remainderMark), &inSpace)
	}
	return whole.rows.plus(folded.rows).plus(kept.rows)
}

// firstDirectory returns a key up to and including its first slash, or nil if its path has none.
func firstDirectory(key []byte) []byte {
	if i := bytes.IndexAny(key, "/?"); i >= 0 && key[i] == '/' {
		return key[:i+1]
	}
	return nil
}
