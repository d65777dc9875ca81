package store

// Wide directories. The first read of a prefix takes time in proportion to its keys, and a dashboard asks about many
// of the widest at once, in one window. So upkeep finds the directories that have many keys, and keeps their
// filters ready. One scan of a window can then serve them all (shared.go).

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// A wide directory has at least one key in wideOneIn, by a sample of about wideSample.
	wideOneIn, wideSample = 50, 2000
	// It has at most mostWideDepth slashes. Together they have each key at most mostWideLevels times on average, which bounds their heads.
	mostWideDepth, mostWideLevels = 8, 3
	// They are looked for again after wideLife, or once the slots have grown by an eighth.
	wideLife = 10 * time.Minute
)

// wideDirectories are the last that were found, in a store of so many slots.
type wideDirectories struct {
	prefixes []string
	slots    uint32
	foundAt  time.Duration
}

// findWide returns the wide directories, the widest first.
func (s *Store) findWide() []string {
	s.mu.RLock()
	known, slots, keys := s.tallies.prefixes.wide, s.rows.Slots(), s.rows.Keys
	s.mu.RUnlock()
	if slots <= known.slots+known.slots/8 && s.uptime()-known.foundAt < wideLife {
		return known.prefixes
	}
	found := wideDirectories{widest(s.sampleKeys(1+keys/wideSample), s.opts.limits.wideDirectories), slots, s.uptime()}
	_ = s.whileOpen(func() { s.tallies.prefixes.wide = found })
	return found.prefixes
}

// sampleKeys returns one in so many of the keys in files. It may lack some, or have some that are forgotten.
func (s *Store) sampleKeys(oneIn int) (sample []string) {
	rank := 0
	_ = s.eachKeyFile(func(file *keyFile) func() (bool, error) {
		keys := keyCursor{file: file}
		return func() (bool, error) {
			if rank >= file.Keys {
				rank -= file.Keys
				return false, nil
			}
			key, err := keys.at(rank)
			sample, rank = append(sample, string(key)), rank+oneIn
			return true, err
		}
	}, s.pace.idle)
	return sample
}

// widest returns at most so many directories that are wide in a sample of keys. One that has nearly
// all of them is left out, since full URLs begin with several of those.
func widest(sample []string, most int) (wide []string) {
	counts := map[string]int{}
	for _, key := range sample {
		for end, depth := 0, 0; depth < mostWideDepth; depth++ {
			slash := strings.IndexByte(key[end:], '/')
			if slash < 0 {
				break
			}
			end += slash + 1
			counts[key[:end]]++
		}
	}
	maps.DeleteFunc(counts, func(_ string, n int) bool { return n*wideOneIn < len(sample) || 10*n > 9*len(sample) })
	room := mostWideLevels * len(sample)
	for _, dir := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], strings.Compare(a, b)) }) {
		room -= counts[dir]
		if room >= 0 && len(wide) < most {
			wide = append(wide, strings.Clone(dir))
		}
	}
	return wide
}
