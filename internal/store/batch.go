package store

import (
	"fmt"
	"strings"

	"github.com/fernway/treetop/internal/item"
)

// maxProducerBytes bounds a producer's name.
const maxProducerBytes = 256

// A Batch is a list of updates that applies whole or not at all. The caller
// fills it from one goroutine; hashing the keys there spares the committer.
type Batch struct {
	secret   item.Secret
	counters int
	producer string
	number   uint64

	updates []update
	keys    []byte
	values  []uint64 // counters for each update
	// sum ≥ what the batch adds to any one counter, or else sum > MaxValue.
	sum uint64
}

type update struct {
	id     item.ID
	keyEnd int // in Batch.keys
}

// A Receipt names the first snapshot that holds a batch, or for a duplicate
// the present one.
type Receipt struct {
	Epoch, Seq uint64
	Duplicate  bool
}

// NewBatch returns an empty batch. A producer numbers its batches from 1. The
// producer "" is anonymous: its batches have no number, and always apply.
func (s *Store) NewBatch(producer string, number uint64) *Batch {
	return &Batch{secret: s.opts.Secret, counters: len(s.opts.Counters), producer: producer, number: number}
}

// Add appends increments for a key, one for each counter. It copies both.
func (b *Batch) Add(key []byte, values []uint64) error {
	if err := item.CheckKey(key); err != nil {
		return err
	}
	if len(values) != b.counters {
		return fmt.Errorf("an update needs %d values, not %d", b.counters, len(values))
	}
	var largest uint64
	for _, v := range values {
		largest = max(largest, v)
	}
	if largest > item.MaxValue {
		return ErrOverflow
	}
	if largest == 0 {
		return nil
	}
	b.sum = min(b.sum+largest, item.MaxValue+1)
	b.keys = append(roomFor(b.keys, len(key)), key...)
	b.values = append(roomFor(b.values, len(values)), values...)
	b.updates = append(roomFor(b.updates, 1), update{b.secret.ID(key), len(b.keys)})
	return nil
}

// roomFor grows a slice by doubling. Append grows a long one by quarters, and so
// copies it five times over.
func roomFor[T any](s []T, more int) []T {
	if len(s)+more <= cap(s) {
		return s
	}
	return append(make([]T, 0, 2*len(s)+more), s...)
}

// Len returns how many updates add something.
func (b *Batch) Len() int { return len(b.updates) }

func (b *Batch) bytes() int { return len(b.keys) + 8*len(b.values) + 24*len(b.updates) }

func (b *Batch) key(i int) []byte {
	if i == 0 {
		return b.keys[:b.updates[0].keyEnd]
	}
	return b.keys[b.updates[i-1].keyEnd:b.updates[i].keyEnd]
}

func (b *Batch) increments(i int) []uint64 { return b.values[i*b.counters:][:b.counters] }

// CheckProducer says why a client may not use a producer's name, or returns nil.
func CheckProducer(name string) error {
	if len(name) > maxProducerBytes || item.CheckKey([]byte(name)) != nil || isAnonymous(name) {
		return fmt.Errorf("a producer's name must be 1 to %d bytes of printable UTF-8, and not start with %q", maxProducerBytes, anonymousPrefix)
	}
	return nil
}

func (b *Batch) check() error {
	if b.producer == "" {
		return nil
	}
	if b.number == 0 {
		return fmt.Errorf("%w: batches are numbered from 1", ErrInvalid)
	}
	if err := CheckProducer(b.producer); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

const anonymousPrefix = "~"

// anonymous names the producer under which an epoch's anonymous batches count.
// No later epoch can add to it, so nothing can disguise their loss.
func anonymous(epoch uint64) string { return fmt.Sprintf("%s%016x", anonymousPrefix, epoch) }

func isAnonymous(producer string) bool { return strings.HasPrefix(producer, anonymousPrefix) }
