package client

import (
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
)

// The key spaces beside that of objects, whose name is empty. The same requests count once in each. A shipper
// makes the keys that are shown here, so that Prefix and Depth lead from one part to the next.
const (
	OfStatus = "status" // 200/HOST/, or for an error 502/HOST/PATH
	OfType   = "type"   // image/png
	OfOrigin = "origin" // ADDRESS/200/HOST/, or for a server's error ADDRESS/502/HOST/PATH
	// These two are personal data: see Settings.PersonalSeconds.
	OfClient = "client" // ADDRESS/HOST/
	OfAgent  = "agent"  // the User-Agent header
)

// PartialSpace comes before the name of a space in PartialHeader.
const PartialSpace = "of="

// AddOf is Add for a key of some space. Increments that are all 0 still show that the batch counts in that space.
func (b *Batch) AddOf(of, key string, values ...uint64) error {
	space, err := item.ParseSpace(of)
	if err != nil {
		return err
	} else if space == item.Objects {
		return b.Add(key, values...)
	}
	b.scratch = append(append(b.scratch[:0], byte(space)), key...)
	if row, known := b.rows[string(b.scratch)]; known {
		return b.addAt(row, true, b.keys[row], values)
	}
	return b.addRow(string(b.scratch), values)
}

// MarkPartialOf says that the batch has only part of its traffic in a space, as when some lines of a log do not give its key.
func (b *Batch) MarkPartialOf(of string) {
	if !slices.ContainsFunc(b.partial, func(name string) bool {
		space, isSpace := strings.CutPrefix(name, PartialSpace)
		return isSpace && space == of
	}) {
		b.partial = append(b.partial, PartialSpace+of)
	}
}

// HasPersonal reports whether the batch has any client or agent.
func (b *Batch) HasPersonal() bool { return b.hasSpaces && slices.ContainsFunc(b.keys, isPersonal) }

// WithoutPersonal returns a copy of the batch that has none. If it is of a log, a branch takes the two for the same batch.
func (b *Batch) WithoutPersonal() *Batch { return b.without(isPersonal) }

func isPersonal(row string) bool {
	of, _ := spaceOf(row)
	return of.Personal()
}

// spaceOf splits the name of a row. That of an object is its key, and any other starts with the number of its space, which no key can.
func spaceOf(row string) (of item.Space, key string) {
	if row != "" && row[0] > 0 && row[0] < byte(item.Spaces) {
		return item.Space(row[0]), row[1:]
	}
	return item.Objects, row
}
