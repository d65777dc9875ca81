package roster

import (
	"maps"
	"strings"

	"github.com/fernway/treetop/internal/anonymous"
	"github.com/fernway/treetop/internal/item"
)

// Progress maps each producer to the number of its last batch. Values of this
// type are shared between goroutines, so they are replaced and never changed.
//
// A branch's seq would not do: new updates can carry a rolled-back branch past
// its old seq while the lost batches are still lost.
type Progress map[string]uint64

const (
	// MaxProducerBytes bounds a producer's name.
	MaxProducerBytes = 256
	// MaxProgressBytes bounds what is remembered of one branch: about 3,000 producers.
	MaxProgressBytes = 128 << 10
)

// Bytes returns the most that p can take in JSON, however far its batches rise.
func (p Progress) Bytes() (n int) {
	for producer := range p {
		n += len(`"":9223372036854775807,`) + len(producer)
		for _, r := range producer {
			if r < ' ' || r > '~' || strings.ContainsRune(`"\<>&`, r) {
				n += len(`\u0000`) - 1
			}
		}
	}
	return n
}

// Covers reports whether p holds every batch that other does, but for anonymous ones that it has forgotten.
func (p Progress) Covers(other Progress) bool {
	// Every reply comes here several times, and few have an anonymous producer that is behind.
	var newest uint32
	found := false
	for producer, batch := range other {
		if !found && anonymous.Is(producer) && p[producer] < batch {
			newest, found = anonymous.Newest(p), true
		}
		if p[producer] < batch && !anonymous.Expired(producer, newest) {
			return false
		}
	}
	return true
}

// Join returns the least progress that covers both.
func (p Progress) Join(other Progress) Progress {
	if p.Covers(other) {
		return p
	}
	if other.Covers(p) {
		return other
	}
	joined := maps.Clone(p)
	for producer, batch := range other {
		joined[producer] = max(joined[producer], batch)
	}
	anonymous.DropExpired(joined)
	return joined
}

// Lacks returns the entries of other that p does not cover.
func (p Progress) Lacks(other Progress) Progress {
	lacking, newest := Progress{}, anonymous.Newest(p)
	for producer, batch := range other {
		if p[producer] < batch && !anonymous.Expired(producer, newest) {
			lacking[producer] = batch
		}
	}
	return lacking
}

// A Mark is how far a branch is known to have got.
type Mark struct {
	// Generation rises when an administrator accepts a loss. That is the only
	// way for Progress to fall.
	Generation uint64   `json:"generation,omitempty"`
	Progress   Progress `json:"progress,omitempty"`
	// Seen is when a coordinator last heard from the branch, roughly, in Unix seconds.
	Seen int64 `json:"seen,omitempty"`
	// Coverage is the newest of this generation from a snapshot that had lost nothing, or nil.
	Coverage *item.Coverage `json:"coverage,omitempty"`
}

// Covers reports whether m has lost nothing of other that was not written off.
func (m Mark) Covers(other Mark) bool {
	return m.Generation > other.Generation || m.Progress.Covers(other.Progress)
}

// Merge combines two marks of one branch. It is commutative, associative and
// idempotent, so coordinators may exchange marks in any order and at any time.
func (m Mark) Merge(other Mark) Mark {
	switch {
	case other.Generation > m.Generation:
		m.Generation, m.Progress, m.Coverage = other.Generation, other.Progress, other.Coverage
	case other.Generation == m.Generation:
		m.Progress = m.Progress.Join(other.Progress)
		if other.Coverage.Compare(m.Coverage) > 0 {
			m.Coverage = other.Coverage
		}
	}
	m.Seen = max(m.Seen, other.Seen)
	return m
}
