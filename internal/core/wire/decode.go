package wire

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fernway/treetop/internal/core/coding"
)

// A message's length says little about its memory: an empty string takes 2 bytes
// on the wire and 24 in a slice, and a small number 1 and 8. So Decode also
// limits how many of each there are.
const (
	// MaxFields counts every occurrence of a field, at any depth.
	MaxFields = 1 << 17
	// MaxNumbers counts the elements of packed lists of varints.
	MaxNumbers = 1 << 21
)

// ErrTooMany is wrapped by the error of a message that is beyond MaxFields or MaxNumbers.
var ErrTooMany = errors.New("too many elements")

var errBeyondLimits = fmt.Errorf("%w: a message may have %d fields and %d numbers", ErrTooMany, MaxFields, MaxNumbers)

// Decode is proto.Unmarshal for a peer's message. It allocates nothing for one
// that is beyond the limits, and drops the fields that this build does not know.
func Decode(data []byte, into proto.Message) error {
	// Every field and number takes a byte at least, so a short message is within the limits.
	if len(data) > min(MaxFields, MaxNumbers) {
		if err := new(census).count(data, into.ProtoReflect().Descriptor()); err != nil {
			return err
		}
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, into)
}

// A decoder merges fields into the parts of one message, within the limits for the whole.
type decoder struct {
	census
	// ofRequest means that unknown fields are kept. Unless limited, the message need not be held to the limits.
	ofRequest, limited bool
	plain              []byte
}

// begin starts on a request, or on a reply of so many bytes. Every field and number takes a byte
// at least, there or in a template, so a short reply is within the limits.
func (d *decoder) begin(ofRequest bool, bytes int) {
	const fromTemplates = (1 + mostItems) * (mostKnown + mostKept)
	d.census, d.ofRequest, d.limited = census{}, ofRequest, !ofRequest && bytes+fromTemplates > min(MaxFields, MaxNumbers)
}

func (d *decoder) merge(into proto.Message, id fieldID, n uint64, data []byte) error {
	d.plain = appendRecords(d.plain[:0], id, n, data)
	if d.limited {
		if err := d.count(d.plain, into.ProtoReflect().Descriptor()); err != nil {
			return err
		}
	}
	return proto.UnmarshalOptions{Merge: true, DiscardUnknown: !d.ofRequest}.Unmarshal(d.plain, into)
}

// split returns the contents of some records, which must all be bytes with one number.
func (d *decoder) split(data []byte, number protowire.Number) ([][]byte, error) {
	n := 0
	for r := (coding.Decoder{Rest: data}); len(r.Rest) > 0; n++ {
		if tag, _ := r.Uvarint(), r.Bytes(); r.Bad || tag != protowire.EncodeTag(number, protowire.BytesType) {
			return nil, errMalformed
		}
	}
	d.fields += n
	if d.limited && d.fields > MaxFields {
		return nil, errBeyondLimits
	}
	list, r := make([][]byte, n), coding.Decoder{Rest: data}
	for i := range list {
		r.Uvarint()
		list[i] = slices.Clip(r.Bytes())
	}
	return list, nil
}

type census struct{ fields, numbers int }

func (c *census) count(data []byte, message protoreflect.MessageDescriptor) error {
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if field := message.Fields().ByNumber(number); field != nil && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			content, _ := protowire.ConsumeBytes(data[tag:])
			if err := c.countContent(content, field); err != nil {
				return err
			}
		}
		c.fields++
		if c.fields > MaxFields || c.numbers > MaxNumbers {
			return errBeyondLimits
		}
		data = data[size:]
	}
	return nil
}

func (c *census) countContent(content []byte, field protoreflect.FieldDescriptor) error {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return c.count(content, field.Message())
	case protoreflect.BoolKind, protoreflect.EnumKind, protoreflect.Int32Kind, protoreflect.Int64Kind,
		protoreflect.Uint32Kind, protoreflect.Uint64Kind, protoreflect.Sint32Kind, protoreflect.Sint64Kind:
		for _, b := range content {
			if b < 0x80 { // the last byte of a varint
				c.numbers++
			}
		}
	}
	return nil
}
