package manifest

// The manifest's part of ../sources.go.

import (
	"slices"

	"github.com/fernway/treetop/internal/core/window"
)

// A Source has what the shippers of one name have claimed, in Unix seconds by the wall clock, which dates a log's lines too.
type Source struct {
	Name      string        `json:"name"`
	ApartFrom []string      `json:"apart_from,omitempty"`
	Spooled   window.Period `json:"spooled,omitzero"`
	Followed  window.Period `json:"followed,omitzero"`
	// NeedsApart is that of the batch that first claimed Followed, so a lost outbox does not change it.
	NeedsApart bool `json:"needs_apart,omitempty"`
	// LastLine is the time of the newest line that was counted.
	LastLine int64 `json:"last_line,omitempty"`
	// Counted spans the lines of those batches that gave a SkipsImport, which like ImportBytes is that of the last.
	Counted     window.Period `json:"counted,omitzero"`
	SkipsImport int64         `json:"skips_import,omitempty"`
	ImportBytes int64         `json:"import_bytes,omitempty"`
}

func (s Source) IsRival(other Source) bool {
	return s.Name != other.Name && !slices.Contains(s.ApartFrom, other.Name) && !slices.Contains(other.ApartFrom, s.Name)
}

func (s *Source) Claimed(ofSpool bool) *window.Period {
	if ofSpool {
		return &s.Spooled
	}
	return &s.Followed
}

// withSource returns a copy of a list, in which s takes the place of any that has its name.
func withSource(list []Source, s Source) []Source {
	return append(slices.DeleteFunc(slices.Clone(list), func(old Source) bool { return old.Name == s.Name }), s)
}

func (l *Manifest) PossibleShippers(yield func(string, uint64) bool) {
	for producer, last := range l.Producers {
		if !last.Plain && !yield(producer, last.Batch) {
			return
		}
	}
}
