package topk

import (
	"errors"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

// An entry is one item's exact value at one branch. Its key may be unknown.
type entry struct {
	id    item.ID
	value uint64
	key   string
}

func byID(a, b entry) int { return a.id.Compare(b.id) }

// errMalformed is the fault of a peer whose message breaks the protocol.
var errMalformed = errors.New("malformed message")

var (
	errContradiction = errors.New("it gave values that cannot be of one snapshot")
	errKeyWithheld   = errors.New("it withheld the key of an item that it holds")
)

var errNoKey = errors.New("an item's key could not be read")

// appendEntry adds an item to a message, by its key or by its id, and returns about how many bytes that took.
func appendEntry(to *wire.Entries, t Table, id item.ID, value uint64, wholeKeys bool) (int, error) {
	to.Values = append(to.Values, value)
	if !wholeKeys {
		to.Ids = id.Append(to.Ids)
		return entryBytes, nil
	}
	key, ok := t.Key(id)
	if !ok {
		return 0, errNoKey
	}
	to.Keys = append(to.Keys, []byte(key))
	return len(key) + keyOverhead, nil
}

// readEntries decodes a message, and checks that its ids rise and that its values are in range.
func readEntries(from *wire.Entries, secret item.Secret, wholeKeys bool) ([]entry, error) {
	values, ids, keys := from.GetValues(), from.GetIds(), from.GetKeys()
	if wholeKeys && len(keys) != len(values) || !wholeKeys && len(ids) != len(values)*item.IDBytes {
		return nil, errMalformed
	}
	entries := make([]entry, len(values))
	for i, value := range values {
		e := entry{value: value}
		if !wholeKeys {
			e.id = item.ReadID(ids[i*item.IDBytes:])
		} else if item.CheckKey(keys[i]) == nil {
			e.id, e.key = secret.ID(keys[i]), string(keys[i])
		} else {
			return nil, errMalformed
		}
		if value == 0 || value > item.MaxValue || i > 0 && byID(entries[i-1], e) >= 0 {
			return nil, errMalformed
		}
		entries[i] = e
	}
	return entries, nil
}
