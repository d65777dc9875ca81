package fleetstate

import (
	"maps"
	"slices"
	"strings"
)

// A Txn is applied whole or not at all. In both maps a nil value stands for no record.
type Txn struct {
	// If has the values that some records must have.
	If  Records
	Put Records
}

// By default etcd takes 128 operations and 1.5 MiB in a transaction. These leave room for the head.
const (
	maxPuts     = 100
	MaxPutBytes = 1400 << 10
)

// Batches divides records into batches that each fit one transaction, in order of key.
func Batches(records Records) []Records {
	return BatchGroups(records, slices.Collect(slices.Chunk(slices.Sorted(maps.Keys(records)), 1)), MaxPutBytes)
}

// BatchGroups is Batches for some groups of keys, in their order. It divides no group, even one of over maxBytes.
func BatchGroups(records Records, groups [][]string, maxBytes int) (batches []Records) {
	room := 0
	for _, keys := range groups {
		size := 0
		for _, key := range keys {
			size += len(key) + len(records[key])
		}
		if size > room || len(batches[len(batches)-1])+len(keys) > maxPuts {
			batches, room = append(batches, Records{}), maxBytes
		}
		room -= size
		for _, key := range keys {
			batches[len(batches)-1][key] = records[key]
		}
	}
	return batches
}

// Replace returns the transactions that take a store from s to next, and the state that it then has.
// They must be applied in order, and no further once one has failed.
//
// An ordinary change needs one. A recovery or a hand-over may need several, and only the last has
// the new head. Until then the store stays vetoed or filling, so nobody uses what is half written.
func (s *State) Replace(next *State, random Random) (txns []Txn, stored *State) {
	records, last := next.since(s), Records{}
	if value, changed := records[pastKey]; changed {
		last[pastKey] = value
		delete(records, pastKey)
	}
	condition := s.Condition()
	if s.IsV1() {
		for key, read := range s.v1Unseated {
			condition[key] = read
			if records[key] == nil {
				records[key] = fence(read)
			}
		}
	}
	batches := Batches(records)
	if len(batches) == 0 {
		batches = []Records{{}}
	}
	if s.head == nil {
		condition[seatsKey], batches[0][seatsKey] = s.seats, []byte(noSeats)
	}
	stored = new(*next)
	for i, put := range batches {
		stored.Head = s.Head
		if i == len(batches)-1 {
			stored.Head = next.Head
			maps.Copy(put, last)
		}
		stored.Txn = random()
		stored.head = encode(stored.Head)
		put[HeadKey] = stored.head
		txns, condition = append(txns, Txn{If: condition, Put: put}), stored.Condition()
	}
	return txns, stored
}

// Apply returns records with the transaction applied, and false if its conditions do not hold. It leaves records as they are.
func (t Txn) Apply(records Records) (Records, bool) {
	for key, want := range t.If {
		if got, has := records[key]; has != (want != nil) || string(got) != string(want) {
			return records, false
		}
	}
	next := make(Records, len(records)+len(t.Put))
	maps.Copy(next, records)
	for key, value := range t.Put {
		next[key] = value
		if value == nil {
			delete(next, key)
		}
	}
	return next, true
}

// Under returns the records whose keys start with any of the prefixes.
func Under(records Records, prefixes ...string) Records {
	found := Records{}
	for key, value := range records {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			found[key] = value
		}
	}
	return found
}
