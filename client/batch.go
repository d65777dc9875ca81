package client

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// maxBatchBytes is the largest body that a branch takes.
const maxBatchBytes = 32 << 20

// ErrBatchFull means that a batch must be sent before more can be added.
var ErrBatchFull = errors.New("the batch is as large as a branch allows: send it first")

// ErrSumTooLarge is wrapped by the error of an increment that would fit by itself, but not with what the batch has for its key.
var ErrSumTooLarge = errors.New("must stay below 2^50")

// A Batch is a set of increments that a branch applies whole or not at all.
// Increments of one key are summed, so a popular key is sent once.
type Batch struct {
	counters []string
	partial  []string
	keys     []string
	rows     map[string]int // keys[rows[k]] == k. Only Add needs it, and makes it if it is nil.
	values   []uint64       // len(counters) for each key
	size     int            // ≥ len(encode())
	// hasSpaces means that some row is not of an object: see spaceOf.
	hasSpaces bool
	scratch   []byte

	// ofLog means that the batch was made from a log, which lines describes. calendar is the fleet's, and has no Hour if that is not known.
	ofLog    bool
	lines    window.Lines
	calendar window.Calendar

	mayOverflow, lacksKeys bool
	id                     uint64 // see SetID
	reportedLoss           uint64 // see LossHeader
	goneThrough            uint64 // see GoneHeader
	// history is that of a Producer's receipt from a disk that was known to have all of its earlier batches, or "".
	history string
}

// NewBatch returns an empty batch for some or all of the fleet's counters.
func NewBatch(counters ...string) *Batch {
	b := &Batch{counters: slices.Clone(counters)}
	b.size = len(b.encode())
	return b
}

// Add adds one increment for each counter to key. After an error the batch is unchanged.
func (b *Batch) Add(key string, values ...uint64) error {
	if of, _ := spaceOf(key); of != item.Objects {
		return item.CheckKey([]byte(key))
	}
	return b.addRow(key, values)
}

// addRow takes a key of any space, as spaceOf reads it.
func (b *Batch) addRow(key string, values []uint64) error {
	if b.rows == nil {
		b.rows = make(map[string]int, cap(b.keys))
		for row, key := range b.keys {
			b.rows[key] = row
		}
	}
	row, known := b.rows[key]
	return b.addAt(row, known, key, values)
}

// addAt is addRow for a key that has been looked up.
func (b *Batch) addAt(row int, known bool, key string, values []uint64) error {
	n := len(b.counters)
	if len(values) != n {
		return fmt.Errorf("give one value for each of %s, not %d values", strings.Join(b.counters, ", "), len(values))
	}
	for i, value := range values {
		if value > item.MaxValue {
			return fmt.Errorf("%s must stay below 2^50", b.counters[i])
		} else if known && b.values[row*n+i]+value > item.MaxValue {
			return fmt.Errorf("%s %w", b.counters[i], ErrSumTooLarge)
		}
	}
	if known {
		for i, value := range values {
			b.values[row*n+i] += value
		}
		return nil
	}
	of, text := spaceOf(key)
	if err := item.CheckKey([]byte(text)); err != nil {
		return err
	}
	size, hasSpaces := b.size+b.rowSize(key), b.hasSpaces || of != item.Objects
	if hasSpaces && !b.hasSpaces { // every line gains a column
		size += len("\tof") + len(b.keys)
	}
	if size > maxBatchBytes {
		return ErrBatchFull
	}
	b.rows[key], b.size, b.hasSpaces = len(b.keys), size, hasSpaces
	b.keys = append(b.keys, key)
	b.values = append(b.values, values...)
	return nil
}

// rowSize returns the most that a key's row can take.
func (b *Batch) rowSize(key string) int {
	const valueBytes = 17 // a tab, and the 16 digits of 2^50
	size := len(key) + len(b.counters)*valueBytes + 1
	if of, _ := spaceOf(key); of != item.Objects || b.hasSpaces {
		size += 1 + len(of.Name())
	}
	return size
}

// Room returns about how many more bytes the batch can take. A row takes those of its key and space, and 17 for each counter.
func (b *Batch) Room() int { return maxBatchBytes - b.size }

// empty returns a batch with no keys, and with all else that has been said of b.
func (b *Batch) empty(counters []string) *Batch {
	e := NewBatch(counters...)
	e.partial, e.mayOverflow, e.lacksKeys = slices.Clone(b.partial), b.mayOverflow, b.lacksKeys
	e.ofLog, e.lines, e.calendar, e.id = b.ofLog, b.lines, b.calendar, b.id
	return e
}

// Without returns a copy of the batch that adds nothing to the object key.
func (b *Batch) Without(key string) *Batch {
	return b.without(func(row string) bool { return row == key })
}

func (b *Batch) without(drops func(row string) bool) *Batch {
	rest, n := b.empty(b.counters), len(b.counters)
	for row, other := range b.keys {
		if !drops(other) {
			_ = rest.addRow(other, b.values[row*n:(row+1)*n]) // what fitted b fits rest
		}
	}
	return rest
}

// Only returns a copy of the batch with those of its counters that are listed. Any that was marked as partial stays so, listed or not.
func (b *Batch) Only(counters ...string) *Batch {
	kept := slices.DeleteFunc(slices.Clone(counters), func(counter string) bool { return !slices.Contains(b.counters, counter) })
	rest := b.empty(kept)
	rest.keys, rest.values = slices.Clone(b.keys), make([]uint64, len(b.keys)*len(kept))
	for i, counter := range kept {
		column := slices.Index(b.counters, counter)
		for row := range b.keys {
			rest.values[row*len(kept)+i] = b.values[row*len(b.counters)+column]
		}
	}
	rest.hasSpaces = b.hasSpaces
	if b.hasSpaces {
		rest.size += len("\tof")
	}
	for _, key := range b.keys {
		rest.size += rest.rowSize(key)
	}
	return rest
}

// MarkPartial says that some of the batch's counters were known for only part of its traffic.
// Their increments count, and answers treat them as they do counters that a batch leaves out.
func (b *Batch) MarkPartial(counters ...string) {
	for _, counter := range counters {
		if slices.Contains(b.counters, counter) && !slices.Contains(b.partial, counter) {
			b.partial = append(b.partial, counter)
		}
	}
}

// OtherKey is where a full branch keeps the counts of the keys that it has no room for. Answers give those as a wider upper bound, not as a row.
const OtherKey = item.OtherKey

// AllowOverflow lets a branch that is full count the batch's new keys as OtherKey, where it would otherwise
// refuse the batch until it has room. Answers that hold such a batch are incomplete: see Missing.Full.
func (b *Batch) AllowOverflow() { b.mayOverflow = true }

// MarkKeysLeftOut says that some keys' increments were left out of the batch because their counters are full.
// Answers that hold such a batch are incomplete, and have no upper bounds.
func (b *Batch) MarkKeysLeftOut() { b.lacksKeys = true }

// SetID gives the batch a random number that no other batch of its producer has: see BatchIDHeader.
// Keep it with the batch, and give the same one whenever the batch is made again. 0 is none.
// A Producer does that by itself.
func (b *Batch) SetID(id uint64) { b.id = id }

// Len returns the number of distinct keys, in all spaces.
func (b *Batch) Len() int { return len(b.keys) }

// Largest returns the most that the batch adds to one counter of one key.
func (b *Batch) Largest() (most uint64) {
	for _, value := range b.values {
		most = max(most, value)
	}
	return most
}

// encode returns the batch as tab-separated values.
func (b *Batch) encode() []byte {
	out := make([]byte, 0, b.size)
	if b.hasSpaces {
		out = append(out, "of\t"...)
	}
	out = append(out, "key\t"+strings.Join(b.counters, "\t")+"\n"...)
	n := len(b.counters)
	for row, name := range b.keys {
		of, key := spaceOf(name)
		if b.hasSpaces {
			out = append(append(out, of.Name()...), '\t')
		}
		out = append(out, key...)
		for _, value := range b.values[row*n : (row+1)*n] {
			out = strconv.AppendUint(append(out, '\t'), value, 10)
		}
		out = append(out, '\n')
	}
	return out
}
