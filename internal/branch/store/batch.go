package store

import (
	"encoding/binary"
	"fmt"
	"iter"
	"time"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/branch/store/spaces"
	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// maxProducerBytes bounds a producer's name.
const maxProducerBytes = 256

// hashedAhead is how many of a batch's ids the caller keeps, which takes that work off the committer. It is
// bounded because, in a batch of millions of tiny updates, the ids would take four times the memory of the batch.
const hashedAhead = 1 << 16

// maxUpdates is more than fit in the largest body of a request.
const maxUpdates = 1 << 23

// A batch of over pacedUpdates updates is paced (pace.go), so that it does not hold up reads.
const pacedUpdates = 512

// A Batch is a list of updates that applies whole or not at all. The caller
// fills it from one goroutine. It takes about as much memory as its text, until
// it is passed to Apply or discarded.
type Batch struct {
	store     *Store
	counters  int
	producer  string
	number    uint64
	through   uint64 // see RepeatThrough
	came      time.Time
	numbering repair.Numbering
	isNew     bool
	id        uint32 // see Identify
	bookmark  string
	lines     *window.Lines  // nil unless it is of a log
	source    *window.Source // see From
	feeds     []string
	condition func(progress iter.Seq2[string, uint64]) bool

	// others has the updates of the other spaces, and then parts does. otherCount of those add something.
	others       *spaces.Builder
	parts        []byte
	otherCount   int
	otherDigests manifest.Digests
	// impersonal is the part of those that is of no personal space, and spacesDigest is made from it.
	impersonal   manifest.Digests
	spacesDigest manifest.SpacesDigest

	batchBuffers
	outgrown []byte // the last of packed's arrays in the heap
	count    int
	digests  manifest.Digests
	// sum ≥ what the batch adds to any one counter, or else sum > MaxValue.
	sum     uint64
	unnamed item.CounterSet
	partial item.CounterSet
	// overflows is set by the committer if the store has no room for the batch's new keys.
	mayOverflow, overflows bool
	// returning then has those of its ids that are only in the tail, and so are not new.
	returning map[item.ID]bool
	lacksKeys bool
	spent     bool
}

type batchBuffers struct {
	// packed holds each update's key with its length, and then how many increments follow, as varints. It is scratch.
	packed []byte
	ids    []item.ID // of the first updates
}

// usedBuffers recycles the buffers of batches, which would otherwise be most of a busy branch's garbage.
// A sync.Pool would lose them in a bulk load, whose batches each wait for several collections.
var usedBuffers = make(chan batchBuffers, 4)

// A Receipt names the first snapshot that holds a batch, or for a duplicate
// the present one.
type Receipt struct {
	Epoch, Seq uint64
	Duplicate  bool
	// Through is the last number that RepeatThrough has used, or 0.
	Through uint64
	// Withheld has the personal spaces that the batch had, and that the store keeps nothing of.
	Withheld spaces.Set
}

// NewBatch returns an empty batch. A producer numbers its batches from 1. The
// producer "" is anonymous: its batches have no number, and always apply.
func (s *Store) NewBatch(producer string, number uint64) *Batch {
	b := &Batch{store: s, counters: len(s.opts.Counters), producer: producer, number: number, came: time.Now()}
	select {
	case b.batchBuffers = <-usedBuffers:
	default:
	}
	return b
}

// Add appends increments for a key, one for each counter. It copies both.
func (b *Batch) Add(key []byte, values []uint64) error {
	largest, err := b.checkUpdate(key, values)
	if largest == 0 || err != nil {
		return err
	}
	b.sum = min(b.sum+largest, item.MaxValue+1)
	values = withoutLastZeros(values)
	b.makeRoom(len(key) + 3 + 8*len(values))
	b.packed = append(coding.AppendBytes(b.packed, key), byte(len(values)))
	for _, v := range values {
		b.packed = binary.AppendUvarint(b.packed, v)
	}
	b.count++
	if b.count%pacedUpdates == 0 {
		b.store.paceBatch()
	}
	id := b.store.opts.Secret.ID(key)
	b.digests.Add(id, values)
	if b.count <= hashedAhead {
		b.ids = append(roomFor(b.ids, 1), id)
	}
	return nil
}

// checkUpdate returns the largest of an update's values, or says why the batch cannot take it.
func (b *Batch) checkUpdate(key []byte, values []uint64) (largest uint64, _ error) {
	if err := item.CheckKey(key); err != nil {
		return 0, err
	}
	if len(values) != b.counters {
		return 0, fmt.Errorf("an update needs %d values, not %d", b.counters, len(values))
	}
	if b.Len() == maxUpdates {
		return 0, fmt.Errorf("a batch has at most %d updates", maxUpdates)
	}
	for _, v := range values {
		largest = max(largest, v)
	}
	if largest > item.MaxValue {
		return 0, ErrOverflow
	}
	return largest, nil
}

func (b *Batch) makeRoom(more int) {
	need := len(b.packed) + more
	if need > cap(b.packed) {
		size := min(2*need, largeBytes)
		if need > largeBytes {
			size = max(2*need, 64*largeBytes) // pages cost nothing until they are written, and a move costs twice
		}
		old := b.packed
		b.packed = append(scratch[byte](size)[:0], old...)
		if !isLarge[byte](cap(old)) {
			b.outgrown = old
		}
		freeScratch(&old)
	}
}

// Discard frees a batch that will not be passed to Apply.
func (b *Batch) Discard() {
	used := len(b.packed)
	if isLarge[byte](cap(b.packed)) {
		free(&b.packed)
		b.packed, b.outgrown = b.outgrown, nil
	}
	if b.packed != nil && cap(b.packed) <= 4*used+largeBytes/16 { // large ones go once the batches are small
		select {
		case usedBuffers <- batchBuffers{b.packed[:0], b.ids[:0]}:
		default:
		}
	}
	b.batchBuffers, b.spent = batchBuffers{}, true
}

// roomFor grows a slice by doubling. Append grows a long one by quarters, and so
// copies it five times over.
func roomFor[T any](s []T, more int) []T {
	if len(s)+more <= cap(s) {
		return s
	}
	return append(make([]T, 0, 2*len(s)+more), s...)
}

// RepeatThrough has an empty batch, if it is the next, applied under each later number up to last as well.
// They share one sync.
func (b *Batch) RepeatThrough(last uint64) { b.through = last }

// addRepeated is addBatch, for each of the batch's numbers until one is refused.
func (g *group) addRepeated(b *Batch) (Receipt, error) {
	receipt, err := g.addBatch(b)
	for more := err == nil && !receipt.Duplicate && b.Len() == 0; more && b.number < b.through; {
		b.number++
		next, refusal := g.addBatch(b)
		more = refusal == nil
		if more {
			receipt.Seq, receipt.Through = next.Seq, b.number
		}
	}
	return receipt, err
}

// Len returns how many updates add something.
func (b *Batch) Len() int { return b.count + b.otherCount }

func (b *Batch) bytes() int { return len(b.packed) + item.IDBytes*len(b.ids) + len(b.parts) }

// runs yields the updates, PrefetchUpdates at a time. Each run overwrites the last.
func (b *Batch) runs(yield func([]rows.Update) bool) { b.read(false, yield) }

// lastRuns yields the updates as runs does, and frees their memory as it goes. The batch cannot be read again.
func (b *Batch) lastRuns(yield func([]rows.Update) bool) { b.read(true, yield) }

func (b *Batch) read(last bool, yield func([]rows.Update) bool) {
	held := b.packed
	d, buffer := coding.Decoder{Rest: b.packed}, make([]rows.Update, min(b.count, rows.PrefetchUpdates))
	for first := 0; first < b.count; first += rows.PrefetchUpdates {
		run := buffer[:min(rows.PrefetchUpdates, b.count-first)]
		for i := range run {
			u := &run[i]
			u.Key = d.Bytes()
			if first+i < len(b.ids) {
				u.ID = b.ids[first+i]
			} else {
				u.ID = b.store.opts.Secret.ID(u.Key)
			}
			u.Increments = [item.MaxCounters]uint64{}
			for c := range d.Uvarint() {
				u.Increments[c] = d.Uvarint()
			}
		}
		if !yield(run) {
			return
		}
		if last {
			consume(&held, len(d.Rest))
		}
	}
}

// CheckProducer says why a client may not use a producer's name, or returns nil.
func CheckProducer(name string) error {
	if len(name) > maxProducerBytes || item.CheckKey([]byte(name)) != nil || anonymous.Is(name) {
		return fmt.Errorf("a producer's name must be 1 to %d bytes of printable UTF-8, and not start with %q", maxProducerBytes, anonymous.Prefix)
	}
	return nil
}

func (b *Batch) check() error {
	if b.spent {
		return fmt.Errorf("%w: it has been used", ErrInvalid)
	}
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
