package client

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// storedVersion is the first byte of a stored batch. A storedHead follows, as a line of JSON.
// Then each object has its key's length, its bytes, and a value for each counter. Numbers are uvarints.
const storedVersion = 1

type storedHead struct {
	Counters    []string      `json:"counters"`
	Keys        int           `json:"keys"`
	Partial     []string      `json:"partial,omitempty"`
	MayOverflow bool          `json:"may_overflow,omitempty"`
	LacksKeys   bool          `json:"lacks_keys,omitempty"`
	Lines       *window.Lines `json:"lines,omitempty"`
	ID          uint64        `json:"id,omitempty"`
	Others      storedOthers  `json:"others,omitzero"`
}

// storedOthers is all that a batch has in the other key spaces. It is in the head so that a release
// without those passes over it, and can still replay the objects once a shop has gone back.
type storedOthers struct {
	// Each key starts with a byte for its space, and has a value for each counter.
	Keys    []string `json:"keys,omitempty"`
	Values  []uint64 `json:"values,omitempty"`
	Partial []string `json:"partial,omitempty"`
}

var errNotBatch = errors.New("the bytes are not a stored batch, or are one of a newer release")

// MarshalBinary returns the batch and all that has been said of it, in a form that every later release reads.
// It never fails. The form has no checksum, and is not compressed.
func (b *Batch) MarshalBinary() ([]byte, error) {
	head := storedHead{Counters: b.counters, MayOverflow: b.mayOverflow, LacksKeys: b.lacksKeys, ID: b.id}
	for _, name := range b.partial {
		if strings.HasPrefix(name, PartialSpace) {
			head.Others.Partial = append(head.Others.Partial, name)
		} else {
			head.Partial = append(head.Partial, name)
		}
	}
	if b.ofLog {
		head.Lines = &b.lines
	}
	objects, n := make([]byte, 0, b.size/2), len(b.counters)
	for row, key := range b.keys {
		values := b.values[row*n : (row+1)*n]
		if of, _ := spaceOf(key); of != item.Objects {
			head.Others.Keys, head.Others.Values = append(head.Others.Keys, key), append(head.Others.Values, values...)
			continue
		}
		head.Keys++
		objects = append(binary.AppendUvarint(objects, uint64(len(key))), key...)
		for _, value := range values {
			objects = binary.AppendUvarint(objects, value)
		}
	}
	text, err := json.Marshal(head)
	return slices.Concat([]byte{storedVersion}, text, []byte{'\n'}, objects), err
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
	for _, counter := range slices.Concat(head.Partial, head.Others.Partial) {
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
		if err := read.Add(key, values...); err != nil {
			return fmt.Errorf("%w: %w", errNotBatch, err)
		}
	}
	others, n := head.Others, len(head.Counters)
	if read.Len() != head.Keys || len(others.Values) != n*len(others.Keys) {
		return errNotBatch
	}
	for row, key := range others.Keys {
		if err := read.addRow(key, others.Values[row*n:(row+1)*n]); err != nil {
			return fmt.Errorf("%w: %w", errNotBatch, err)
		}
	}
	*b = *read
	return nil
}
