package item

import (
	"sort"
	"strings"
)

// MaxDirectories is the most that a coordinator may name at once.
const MaxDirectories = 1 << 12

// Directories are prefixes that divide all keys among them: a key is in the
// longest one that it starts with. They strictly rise, and the first is "".
type Directories []string

// Of returns the place of a key's directory.
func (d Directories) Of(key string) int {
	for {
		i := d.After(key) - 1
		if strings.HasPrefix(key, d[i]) {
			return i
		}
		// Any prefix of the key that is a directory comes before d[i], and so is a prefix of that too.
		shared := 0
		for key[shared] == d[i][shared] {
			shared++
		}
		d, key = d[:i], key[:shared]
	}
}

// After returns the place of the first directory that sorts after a key, or len(d).
func (d Directories) After(key string) int {
	return sort.Search(len(d), func(i int) bool { return d[i] > key })
}

// A Rest bounds what a branch has in a directory beyond the values that it has listed.
type Rest struct {
	// Most bounds what any one item has, listed or not. Sum bounds what all have together, unless it is MaxValue.
	Most, Sum uint64
}
