package plan

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
)

// A missing branch leaves rows in doubt by its threshold, and under a narrow prefix
// that must be far lower than a list of all keys can afford. So a survey also asks
// for an outline: the ceilings of the largest few items in each directory.

const (
	// A full outline has so many bytes, or what its link can send in outlineSeconds. A short one takes at most listSeconds.
	fullOutline, shortOutline, outlineSeconds = 56 << 10, 3 << 10, 2
	// Full outlines together take at most portSeconds of the coordinator's port, and half of its memory for replies.
	portSeconds = 5
	// An outline has a directory for each bytesPerDirectory, and none is over deepestDirectory deep.
	bytesPerDirectory, deepestDirectory = 12, 5
)

// A directory has so many of the catalogue's keys under it.
type directory struct {
	name string
	keys int
}

// directoryAt returns a key's text through the slash at some depth, or "". If it
// has no slash, the questions that narrow it are by its first letters instead.
func directoryAt(key string, depth int) string {
	plain, end := !strings.Contains(key, "/"), 0
	for ; depth > 0; depth-- {
		_, size := utf8.DecodeRuneInString(key[end:])
		if !plain {
			size = strings.IndexByte(key[end:], '/') + 1
		}
		end += size
		if size == 0 {
			return ""
		}
	}
	return key[:end]
}

// directories returns those of the catalogue's keys, the widest first.
func (c *Catalogue) directories() []directory {
	counts := map[string]int{"": c.Len() + 1}
	for depth := 1; depth <= deepestDirectory; depth++ {
		for at := 0; at < c.Len(); at++ {
			key := c.Key(int32(at))
			if name := directoryAt(key, depth); name != "" && counts[name] == 0 {
				first, end := c.Under(name)
				counts[name] = int(end - first)
				// All keys under a directory that ends with a slash have it at this depth.
				if strings.HasSuffix(name, "/") {
					at = int(end) - 1
				}
			}
		}
	}
	var all []directory
	for name, keys := range counts {
		all = append(all, directory{name, keys})
	}
	slices.SortFunc(all, func(a, b directory) int { return cmp.Or(b.keys-a.keys, strings.Compare(a.name, b.name)) })
	return all[:min(len(all), item.MaxDirectories)]
}

// newOutlineAsk divides some bytes among the widest directories, by the keys that are in no deeper one. Even
// parts would leave wide prefixes with high thresholds, and proportional ones narrow prefixes. So it takes a power between.
func newOutlineAsk(widest []directory, bytes int) *report.OutlineAsk {
	// The names go down every link, where sharing their beginnings about halves them.
	var chosen []directory
	text := 0
	for _, d := range widest[:min(len(widest), bytes/bytesPerDirectory)] {
		if text+len(d.name) <= 2*bytes {
			chosen, text = append(chosen, d), text+len(d.name)
		}
	}
	slices.SortFunc(chosen, func(a, b directory) int { return strings.Compare(a.name, b.name) })
	names, own := make(item.Directories, len(chosen)), make([]int, len(chosen))
	for i, d := range chosen {
		names[i], own[i] = strings.Clone(d.name), d.keys
		if i > 0 {
			own[names[:i].Of(d.name)] -= d.keys
		}
	}
	weight := func(keys int) float64 { return math.Pow(float64(keys+1), 2.0/3) }
	var weights float64
	for _, keys := range own {
		weights += weight(keys)
	}
	// Each directory has one ceiling at least.
	room, depths := float64(bytes-len(names)*(report.DirectoryBytes+report.OutlinedBytes))/report.OutlinedBytes, make([]int, len(names))
	for i, keys := range own {
		depths[i] = 1 + int(math.Round(room*weight(keys)/weights))
	}
	return report.NewOutlineAsk(names, depths)
}

// askForOutlines adds an outline to each read of the survey's first round, unless
// the leaders go as deep. Slow links get a half, a quarter and so on, so that few sets of directories need be kept.
func (s *Survey) askForOutlines(round *Round) {
	full := float64(fullOutline)
	for _, all := range []float64{s.Port * portSeconds, s.Replies / 2} {
		if all > 0 {
			full = max(min(full, all/float64(len(s.members))), shortOutline)
		}
	}
	widest, asks := s.old.directories(), map[int]*report.OutlineAsk{}
	for _, b := range s.present() {
		read, bytes, seconds := round.Reads[b], shortOutline, listSeconds
		if s.isFull(b) {
			bytes, seconds = int(full), outlineSeconds
		}
		for float64(bytes) > seconds*s.members[b].Link.Up {
			bytes /= 2
		}
		if bytes < bytesPerDirectory || bytes <= shortOutline && bytes/report.OutlinedBytes <= int(read.Ask.Leaders) {
			continue
		}
		if asks[bytes] == nil {
			asks[bytes] = newOutlineAsk(widest, bytes)
		}
		read.AskForOutline(asks[bytes])
		read.Down, read.Up = read.Down+float64(asks[bytes].Down), read.Up+float64(asks[bytes].Up)
	}
}
