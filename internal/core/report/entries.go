package report

import (
	"errors"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// EntryBytes is about the size of an id and its value on the wire, and KeyOverhead that of a key's framing and value.
const (
	EntryBytes  = item.IDBytes + 4
	KeyOverhead = 6
	// alsoBytes is about what each other counter adds to either.
	alsoBytes = 4
)

func byID(a, b proof.Entry) int { return a.ID.Compare(b.ID) }

// errMalformed is the fault of a peer whose message breaks the protocol.
var errMalformed = errors.New("malformed message")

var errNoKey = errors.New("an item's key could not be read")

// appendEntry adds an item to a message, by its key or by its id, and returns about how many bytes that took.
func appendEntry(to *wire.Entries, t Table, id item.ID, value uint64, wholeKeys bool) (int, error) {
	to.Values = append(to.Values, value)
	if !wholeKeys {
		to.Ids = id.Append(to.Ids)
		return EntryBytes, nil
	}
	key, ok := t.Key(id)
	if !ok {
		return 0, errNoKey
	}
	to.Keys = append(to.Keys, []byte(key))
	return len(key) + KeyOverhead, nil
}

// readRows decodes entries that have some other counters beside them. With any, an entry's own value may be 0.
func readRows(from *wire.Entries, secret item.Secret, wholeKeys bool, counters item.CounterSet) (entries []proof.Entry, also proof.Columns, err error) {
	least := uint64(1)
	if counters != 0 {
		also, err = readAlso(from, counters)
		if err != nil {
			return nil, nil, err
		}
		least = 0
	}
	entries, err = readEntries(from, secret, wholeKeys, least)
	return entries, also, err
}

// readEntries decodes a message, and checks that its ids rise and that its values are in range: from least up.
func readEntries(from *wire.Entries, secret item.Secret, wholeKeys bool, least uint64) ([]proof.Entry, error) {
	values, ids, keys := from.GetValues(), from.GetIds(), from.GetKeys()
	if wholeKeys && len(keys) != len(values) || !wholeKeys && len(ids) != len(values)*item.IDBytes {
		return nil, errMalformed
	}
	entries := make([]proof.Entry, len(values))
	for i := range entries {
		e := &entries[i]
		if !wholeKeys {
			e.ID = item.ReadID(ids[i*item.IDBytes:])
		} else if item.CheckKey(keys[i]) == nil {
			e.ID, e.Key = secret.ID(keys[i]), string(keys[i])
		} else {
			return nil, errMalformed
		}
	}
	// Keys travel in any order.
	if wholeKeys {
		slices.SortFunc(entries, byID)
	}
	for i, value := range values {
		if value < least || value > item.MaxValue || i > 0 && byID(entries[i-1], entries[i]) >= 0 {
			return nil, errMalformed
		}
		entries[i].Value = value
	}
	return entries, nil
}
