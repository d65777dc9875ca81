package manifest

// A log of format 5 or earlier is read as the events of format 6 that leave a branch as far behind.

import (
	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/anonymous"
)

// A refused5 is a batch that showed a skip. Repeat means that it is owed too.
type refused5 struct {
	Producer string `json:"producer"`
	Number   uint64 `json:"batch"`
	Repeat   bool   `json:"repeat,omitempty"`
}

// manifest5 holds the fields that only the manifests of format 5 have.
type manifest5 struct {
	Refused5 map[string]refused5 `json:"refused,omitempty"`
}

// event5 holds the events that only those formats have.
type event5 struct {
	Refused5  *refused5 `json:"refused,omitempty"`
	Restored5 bool      `json:"restored,omitempty"`
}

// Upgrade5 converts a manifest that has just been read.
func (l *Manifest) Upgrade5() {
	for _, r := range l.Refused5 {
		l.oweRefused5(r)
	}
	l.Refused5 = nil
}

func (l *Manifest) oweRefused5(r refused5) {
	if owed := l.Owed[r.Producer]; r.Repeat && owed > 0 && r.Number == owed+1 {
		l.Owed[r.Producer] = r.Number
	}
}

// addEvent5 converts an event that is about to take effect.
func (l *Manifest) addEvent5(e *Event) {
	switch {
	case e.Refused5 != nil:
		l.oweRefused5(*e.Refused5)
	case e.Adopt != nil && e.Adopt.Due5 != nil:
		e.Due = e.Adopt.Due5
	case e.Restored5:
		var awaited []string
		for producer := range l.Producers {
			if !anonymous.Is(producer) {
				awaited = append(awaited, producer)
			}
		}
		if len(awaited)+len(l.Unheard) == 0 {
			awaited = append(awaited, repair.Nameless)
		}
		e.Doubt = append(append(e.Doubt, awaited...), repair.Unvouched)
	}
}

// addBatch5 ends the wait for a producer. Before format 5 any batch did that, with no event.
func (l *Manifest) addBatch5(h BatchHeader) {
	if !h.Digested {
		delete(l.Unheard, h.Producer)
	}
}
