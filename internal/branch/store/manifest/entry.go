package manifest

// The manifest's part of ../entry.go.

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/fernway/treetop/internal/core/coding"
)

// The first byte of an entry of the log.
const (
	plainBatchEntry = 1 // without a digest, as before format 5
	EventEntry      = 2
	batchEntry      = 3
	wideBatchEntry  = 4  // with a digest for each counter after the leading ones
	trimmedEntry    = 8  // added to one of those two, since format 8: updates leave out the zeros at their ends
	placedEntry     = 16 // a placement, and then a batch's entry
	originEntry     = 17 // an origin and an id, and then a batch's entry or its placement
	spacesEntry     = 18 // what the batch has in the other spaces, and then the rest of its entry
)

type BatchHeader struct {
	Seq               uint64
	At                int64
	Producer          string
	Number            uint64
	Digests           Digests
	Digested, Trimmed bool
	// LaterCounters is how many of digests.later it has.
	LaterCounters int
	// Placement is nil unless the batch is of a log.
	Placement  *Placement
	Origin, ID uint32 // see origins.go
	// Spaces has its parts in the spaces other than that of objects: see package spaces.
	Spaces []byte
}

func (h BatchHeader) Append(b []byte) []byte {
	kind := byte(batchEntry)
	if h.LaterCounters > 0 {
		kind = wideBatchEntry
	}
	if len(h.Spaces) > 0 {
		b = coding.AppendBytes(append(b, spacesEntry), h.Spaces)
	}
	if both := uint64(h.ID)<<32 | uint64(h.Origin); both != 0 {
		b = binary.AppendUvarint(append(b, originEntry), both)
	}
	b = binary.AppendUvarint(append(h.Placement.append(b), kind+trimmedEntry), h.Seq)
	b = binary.AppendUvarint(b, uint64(h.At))
	b = coding.AppendBytes(b, []byte(h.Producer))
	b = binary.AppendUvarint(b, h.Number)
	b = binary.AppendUvarint(b, h.Digests.Leading)
	if kind == batchEntry {
		return binary.AppendUvarint(b, h.Digests.Rest)
	}
	b = binary.AppendUvarint(b, uint64(h.LaterCounters))
	for _, digest := range h.Digests.later[:h.LaterCounters] {
		b = binary.AppendUvarint(b, digest)
	}
	return b
}

func (e *Event) Encode() []byte {
	text, _ := json.Marshal(e) // numbers and strings cannot fail
	return append([]byte{EventEntry}, text...)
}

// ReadBatchHeader reads an entry that is no event, up to its updates.
func ReadBatchHeader(d *coding.Decoder, first byte) (BatchHeader, error) {
	var both uint64
	var spaces []byte
	if first == spacesEntry {
		spaces, first = d.Bytes(), byte(d.Uvarint())
	}
	if first == originEntry {
		both, first = d.Uvarint(), byte(d.Uvarint())
	}
	placement, kind := readPlacement(d, first)
	h := BatchHeader{
		Seq: d.Uvarint(), At: int64(d.Uvarint()), Producer: string(d.Bytes()), Number: d.Uvarint(),
		Digested: kind != plainBatchEntry, Trimmed: kind > trimmedEntry, Placement: placement, Origin: uint32(both), ID: uint32(both >> 32),
		Spaces: spaces,
	}
	switch kind {
	case plainBatchEntry:
	case batchEntry, batchEntry + trimmedEntry:
		h.Digests = Digests{Leading: d.Uvarint(), Rest: d.Uvarint()}
	case wideBatchEntry, wideBatchEntry + trimmedEntry:
		h.Digests.Leading = d.Uvarint()
		h.LaterCounters = int(min(d.Uvarint(), uint64(len(h.Digests.later))))
		for i := range h.LaterCounters {
			h.Digests.later[i] = d.Uvarint()
			h.Digests.Rest += h.Digests.later[i]
		}
	default:
		return h, fmt.Errorf("unknown kind of entry %d", first)
	}
	return h, nil
}
