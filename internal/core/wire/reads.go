package wire

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/item"
)

const (
	// MaxPins is how many snapshots a branch keeps for one coordinator, and so how many questions that may have under way.
	MaxPins = 256
	// MaxReads is how many reads one request may carry.
	MaxReads = 32
	// MaxOwedBytes bounds one Owed, by item.ProducersBytes.
	MaxOwedBytes = 8 << 10
)

// Takes reports whether the i-th read pins a new snapshot.
func (r *Reads) Takes(i int) bool { return r.Take && !r.Reads[i].Again }

// Leader returns the read whose snapshot is the reply's: the first that pins, or without Take the first whose pin is held. It returns -1 if there is none.
func (r *Reads) Leader(held func(i int) bool) int {
	for i := range r.Reads {
		if r.Takes(i) == r.Take && held(i) {
			return i
		}
	}
	return -1
}

// NewSelection returns a selection as it travels.
func NewSelection(s item.Selection) *Selection {
	return &Selection{
		Space: uint32(s.Space), Counter: uint32(s.Counter), Prefix: []byte(s.Prefix), Since: s.Since, Until: s.Until,
		Contains: []byte(s.Filter.Contains), Exclude: []byte(s.Filter.Exclude), Suffix: []byte(s.Filter.Suffix), Depth: uint32(s.Depth),
	}
}

// Item is the inverse of NewSelection.
func (s *Selection) Item() item.Selection {
	return item.Selection{
		Space:   item.Space(min(s.GetSpace(), uint32(item.Spaces))),
		Counter: int(s.GetCounter()), Prefix: shared(s.GetPrefix()), Since: s.GetSince(), Until: s.GetUntil(), Depth: int(s.GetDepth()),
		Filter: item.Filter{Contains: item.Texts(shared(s.GetContains())), Exclude: item.Texts(shared(s.GetExclude())), Suffix: item.Texts(shared(s.GetSuffix()))},
	}
}

// recentTexts has a text for each hash. Package unique would take several times as long, and forget them at each collection.
var recentTexts [512]atomic.Pointer[string]

// shared mostly returns one copy of a text for all the replies of a round. They are then compared without reading it.
func shared(text []byte) string {
	if len(text) == 0 {
		return ""
	}
	recent := &recentTexts[xxh3.Hash(text)%uint64(len(recentTexts))]
	if known := recent.Load(); known != nil && *known == string(text) {
		return *known
	}
	made := string(text)
	if len(made) <= item.MaxKeyBytes {
		recent.Store(&made)
	}
	return made
}
