package manifest

// Texts. Answers rest on more than counts: on which shippers the branch waits for, and on the fleet's settings.
// The store keeps such texts without reading them, so that they are checksummed, verified and backed up as the counts are.
// The note has them too, which gives a restored or emptied folder the newest. A text replaces only those that it was
// made from. Any other is kept beside it, since a folder that began empty or old knows nothing of what it lacks.

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// keptAncestors is how many of the texts that it was made from a text remembers.
const keptAncestors = 32

// A Text is what the store keeps under one name.
type Text struct {
	Value string `json:"value"`
	// Version rises with each change. It is at least the time of that, so a note from a former machine loses.
	Version int64 `json:"version"`
	// From has the ids of the texts that it was made from, oldest first.
	From []uint32 `json:"from,omitempty"`
	// Beside has the values of older texts that Value was not made from.
	Beside []string `json:"beside,omitempty"`
}

func (t Text) id() uint32 { return uint32(xxh3.HashStringSeed(t.Value, uint64(t.Version))) }

func (t Text) Covers(other Text) bool {
	return other.Version == 0 || t.id() == other.id() || slices.Contains(t.From, other.id())
}

// MadeFrom returns t as the successor of another text.
func (t Text) MadeFrom(old Text) Text {
	all := slices.Concat(t.From, old.From, []uint32{old.id()})
	t.From, t.Version = all[max(len(all)-keptAncestors, 0):], max(t.Version, old.Version+1)
	return t
}

// UnknownText is kept beside a text in place of one that the folder may have had outside its store, as before format 9.
const UnknownText = "?"

// TextsOf returns a note's texts. They know nothing of a folder that the note was never beside.
func (l *Manifest) TextsOf(n Note) map[string]Text {
	texts := CloneMap(n.Texts)
	for name, text := range texts {
		if _, kept := l.Texts[name]; !kept && l.Seq > 0 && !l.HasAnyRun(n.Followed) {
			text.Beside = append(slices.Clip(text.Beside), UnknownText)
			texts[name] = text
		}
	}
	return texts
}
