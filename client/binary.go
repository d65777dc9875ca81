package client

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/fernway/treetop/internal/core/window"
)

// storedVersion is the first byte of a stored batch. A storedHead follows, as a line of JSON.
// Then each key has its length, its bytes, and a value for each counter. Numbers are uvarints.
// A key that is not an object's starts with a byte for its space.
const storedVersion = 1

type storedHead struct {
	Counters    []string      `json:"counters"`
	Keys        int           `json:"keys"`
	Partial     []string      `json:"partial,omitempty"`
	MayOverflow bool          `json:"may_overflow,omitempty"`
	LacksKeys   bool          `json:"lacks_keys,omitempty"`
	Lines       *window.Lines `json:"lines,omitempty"`
	ID          uint64        `json:"id,omitempty"`
}

var errNotBatch = errors.New("the bytes are not a stored batch, or are one of a newer release")

// MarshalBinary returns the batch and all that has been said of it, in a form that every later release reads.
// It never fails. The form has no checksum, and is not compressed.
func (b *Batch) MarshalBinary() ([]byte, error) {
	head := storedHead{b.counters, len(b.keys), b.partial, b.mayOverflow, b.lacksKeys, nil, b.id}
	if b.ofLog {
		head.Lines = &b.lines
	}
	text, err := json.Marshal(head)
	out := append(make([]byte, 0, len(text)+b.size/2), storedVersion)
	out = append(append(out, text...), '\n')
	n := len(b.counters)
	for row, key := range b.keys {
		out = append(binary.AppendUvarint(out, uint64(len(key))), key...)
		for _, value := range b.values[row*n : (row+1)*n] {
			out = binary.AppendUvarint(out, value)
		}
	}
	return out, err
}

// UnmarshalBinary replaces b with the batch that MarshalBinary stored. A branch cannot tell the two apart.
func (b *Batch) UnmarshalBinary(data []byte) error {
	var head storedHead
	text, rest, found := bytes.Cut(data, []byte{'\n'})
	if !found || data[0] != storedVersion || json.Unmarshal(text[1:], &head) != nil {
		return errNotBatch
	}
	read := NewBatch(head.Counters...)
	read.mayOverflow, read.lacksKeys, read.id = head.MayOverflow, head.LacksKeys, head.ID
	// Earlier releases stored a name once for each line, which can be more than a header holds.
	for _, counter := range head.Partial {
		if !slices.Contains(read.partial, counter) {
			read.partial = append(read.partial, counter)
		}
	}
	if head.Lines != nil {
		read.ofLog, read.lines = true, *head.Lines
	}
	room := max(min(head.Keys, len(rest)/(2+len(head.Counters))), 0)
	read.keys, read.values = make([]string, 0, room), make([]uint64, 0, room*len(head.Counters))
	rows, values := bytes.NewBuffer(rest), make([]uint64, len(head.Counters))
	for rows.Len() > 0 {
		length, err := binary.ReadUvarint(rows)
		if err != nil || length > uint64(rows.Len()) {
			return errNotBatch
		}
		key := string(rows.Next(int(length)))
		for i := range values {
			values[i], err = binary.ReadUvarint(rows)
			if err != nil {
				return errNotBatch
			}
		}
		if err := read.addRow(key, values); err != nil {
			return fmt.Errorf("%w: %w", errNotBatch, err)
		}
	}
	if read.Len() != head.Keys {
		return errNotBatch
	}
	*b = *read
	return nil
}
