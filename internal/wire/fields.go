package wire

// This file turns protobuf's bytes into a flat list of fields, and back. It knows no message's
// fields but those that hold other messages, so a field can be added without a change here.

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

var errMalformed = errors.New("its fields are malformed")

// A fieldID is the message that a field is in << 29 | its number << 3 | its protobuf wire type.
type fieldID uint32

// several is the type of a field that occurs more than once. Its data is all those records, with their tags.
const several = protowire.StartGroupType

func newFieldID(in int, number protowire.Number, kind protowire.Type) fieldID {
	return fieldID(in)<<29 | fieldID(number)<<6>>3 | fieldID(kind)
}

func (id fieldID) in() int                  { return int(id >> 29) }
func (id fieldID) kind() protowire.Type     { return protowire.Type(id & 7) }
func (id fieldID) number() protowire.Number { return protowire.Number(id << 3 >> 6) }

// short returns the id with its message in the lowest three bits, which makes a varint of one or two bytes.
func (id fieldID) short() uint64 { return uint64(bits.RotateLeft32(uint32(id), 3)) }

func fromShort(short uint64) fieldID { return fieldID(bits.RotateLeft32(uint32(short), -3)) }

// A field has n or data, by its type. One that is not present keeps the value that it last had.
type field struct {
	id      fieldID
	present bool
	n       uint64
	data    []byte
}

func byFieldID(f field, id fieldID) int { return cmp.Compare(f.id, id) }

// A layout says which of a message's inner messages are taken apart. Any other is one field of bytes.
type layout struct {
	// inner[i] is the field that holds message i+1. Message 0 is the outermost.
	inner []fieldID
	paths []string
	// items is the repeated field whose messages are coded one by one, or 0. Among the fields it is a varint: their count.
	items fieldID
	// From message bulk on, bytes are seldom the same twice.
	bulk int

	message protoreflect.MessageDescriptor
}

// newLayout takes the paths of at most seven inner messages, each after the one that holds it.
func newLayout(m proto.Message, paths ...string) *layout {
	l := &layout{message: m.ProtoReflect().Descriptor(), paths: paths, bulk: len(paths) + 1}
	for _, path := range paths {
		l.inner = append(l.inner, l.id(path, protowire.BytesType))
	}
	return l
}

func (l *layout) withItems(path string) *layout {
	l.items = l.id(path, protowire.VarintType)
	return l
}

func (l *layout) withBulkFrom(path string) *layout {
	l.bulk = slices.Index(l.paths, path) + 1
	return l
}

// id returns that of the field with a path such as "ask.report.base".
func (l *layout) id(path string, kind protowire.Type) fieldID {
	var found protoreflect.FieldDescriptor
	message := l.message
	for name := range strings.SplitSeq(path, ".") {
		found = message.Fields().ByName(protoreflect.Name(name))
		message = found.Message()
	}
	holder := path[:max(strings.LastIndexByte(path, '.'), 0)]
	return newFieldID(slices.Index(l.paths, holder)+1, found.Number(), kind)
}

// flatten puts a marshalled message's fields in s.message, in order of id, and appends its items to s.items.
func (s *scratch) flatten(l *layout, message []byte) error {
	s.message = s.message[:0]
	inner := [8][]byte{message}
	for in := range 1 + len(l.inner) {
		if err := s.walk(l, in, &inner); err != nil {
			return err
		}
	}
	if len(s.items) > 0 && l.items != 0 {
		s.message = append(s.message, field{id: l.items, present: true, n: uint64(len(s.items))})
	}
	// They are nearly in order.
	for fields, i := s.message, 1; i < len(fields); i++ {
		for j := i; j > 0 && fields[j].id < fields[j-1].id; j-- {
			fields[j], fields[j-1] = fields[j-1], fields[j]
		}
	}
	return nil
}

// walk takes one of the messages apart, and fills in those that it holds.
func (s *scratch) walk(l *layout, in int, messages *[8][]byte) error {
	var last fieldID
	for message, at, first := messages[in], 0, 0; at < len(message); {
		number, kind, tag := protowire.ConsumeTag(message[at:])
		f, size := field{id: newFieldID(in, number, kind), present: true}, 0
		switch value := message[at+max(tag, 0):]; kind {
		case protowire.VarintType:
			f.n, size = protowire.ConsumeVarint(value)
		case protowire.Fixed64Type:
			f.n, size = protowire.ConsumeFixed64(value)
		case protowire.Fixed32Type:
			var n uint32
			n, size = protowire.ConsumeFixed32(value)
			f.n = uint64(n)
		case protowire.BytesType:
			f.data, size = protowire.ConsumeBytes(value)
		}
		if tag < 0 || size <= 0 || f.id.number() != number {
			return errMalformed
		}
		start := at
		at += tag + size
		switch inner := slices.Index(l.inner, f.id); {
		case newFieldID(in, number, protowire.VarintType) == l.items:
			s.items = append(s.items, f.data)
		case inner >= 0:
			s.message, messages[inner+1] = append(s.message, field{id: f.id, present: true}), f.data
		case f.id == last:
			s.message[len(s.message)-1] = field{id: newFieldID(in, number, several), present: true, data: message[first:at]}
		default:
			s.message, first = append(s.message, f), start
		}
		last = f.id
	}
	return nil
}

// build appends message number in, as protobuf. It calls item to append each of the items.
func (l *layout) build(to []byte, in int, fields []field, item func(to []byte, i int) []byte) []byte {
	for i := range fields {
		f := &fields[i]
		if !f.present || f.id.in() != in {
			continue
		}
		if f.id == l.items {
			for i := range int(f.n) {
				to = openMessage(to, f.id)
				to = closeMessage(item(to, i), len(to))
			}
			continue
		}
		if inner := slices.Index(l.inner, f.id); inner >= 0 {
			to = openMessage(to, f.id)
			to = closeMessage(l.build(to, inner+1, fields, item), len(to))
			continue
		}
		if f.id.kind() == several {
			to = append(to, f.data...)
			continue
		}
		to = protowire.AppendTag(to, f.id.number(), f.id.kind())
		switch f.id.kind() {
		case protowire.VarintType:
			to = protowire.AppendVarint(to, f.n)
		case protowire.Fixed64Type:
			to = protowire.AppendFixed64(to, f.n)
		case protowire.Fixed32Type:
			to = protowire.AppendFixed32(to, uint32(f.n))
		default:
			to = protowire.AppendBytes(to, f.data)
		}
	}
	return to
}

// An inner message's length is not known at its start, so it is a varint that is padded to four bytes.
func openMessage(to []byte, id fieldID) []byte {
	return append(protowire.AppendTag(to, id.number(), protowire.BytesType), 0, 0, 0, 0)
}

func closeMessage(to []byte, start int) []byte {
	n := len(to) - start
	to[start-4], to[start-3], to[start-2], to[start-1] = byte(n)|0x80, byte(n>>7)|0x80, byte(n>>14)|0x80, byte(n>>21)
	return to
}

// valueOf returns the number in a field that is present.
func valueOf(fields []field, id fieldID) (n uint64, present bool) {
	if i, found := slices.BinarySearchFunc(fields, id, byFieldID); found && fields[i].present {
		return fields[i].n, true
	}
	return 0, false
}

// predict gives a field the value of another message's field, if that is present.
func predict(fields []field, id fieldID, others []field, other fieldID) []field {
	n, present := valueOf(others, other)
	if !present {
		return fields
	}
	i, found := slices.BinarySearchFunc(fields, id, byFieldID)
	if !found {
		fields = slices.Insert(fields, i, field{})
	}
	fields[i] = field{id: id, present: true, n: n}
	return fields
}
