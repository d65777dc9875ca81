package tail

import (
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
)

// Rests bounds what the selection has in each of some directories. It reads no key: a chunk counts in every
// directory that may have one of its keys, which the run's index tells.
func (s *Selection) Rests(dirs item.Directories) ([]item.Rest, error) {
	rests := make([]item.Rest, len(dirs))
	if s.Depth > 0 { // a group's text may lie before all its keys
		sum, err := s.summarize(0)
		for i := 0; i < len(rests) && err == nil; i++ {
			rests[i] = item.Rest{Most: sum.largest, Sum: uint64(min(sum.total*(1+1e-6), item.MaxValue))}
		}
		return rests, err
	}
	chunks, err := s.unfiltered().chunkRests()
	if err != nil {
		return nil, err
	}
	var found []int
	for i, p := range s.tail.parts {
		for chunk, rest := range chunks[i] {
			if rest.Most == 0 {
				continue
			}
			// A key's directory is one of those that the chunk's first key starts with, or else starts within the chunk.
			first, end := p.firstKeys[chunk], len(dirs)
			var next string
			if chunk+1 < p.chunks() {
				next = p.firstKeys[chunk+1]
				end = dirs.After(next)
			}
			found = found[:0]
			for dir := dirs.Of(first); ; dir = dirs.Of(dirs[dir][:len(dirs[dir])-1]) {
				found = append(found, dir)
				if dir == 0 || strings.HasPrefix(next, dirs[dir]) { // then no key of the chunk lies outside it
					break
				}
			}
			for dir := dirs.After(first); dir < end; dir++ {
				found = append(found, dir)
			}
			for _, dir := range found {
				rests[dir] = item.Rest{Most: max(rests[dir].Most, rest.Most), Sum: min(rests[dir].Sum+rest.Sum, item.MaxValue)}
			}
		}
	}
	return rests, nil
}

// chunkRests returns the largest value and the sum of each chunk, by part.
func (s *Selection) chunkRests() ([][]item.Rest, error) {
	s.mu.Lock()
	chunks := s.rests
	s.mu.Unlock()
	if chunks != nil {
		return chunks, nil
	}
	chunks, size := make([][]item.Rest, len(s.tail.parts)), 0
	err := s.pass(func(first place, values []uint64) {
		p := s.tail.parts[first.part]
		if chunks[first.part] == nil {
			chunks[first.part], size = make([]item.Rest, p.chunks()), size+16*p.chunks()
		}
		chunks[first.part][int(first.rank)/p.chunkKeys()] = item.Rest{Most: slices.Max(values), Sum: sumOf(values)}
	}, nil)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rests = chunks
	s.bytes.Add(int64(size))
	return chunks, nil
}
