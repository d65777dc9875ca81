package wire

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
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
			return fmt.Errorf("%w: a message may have %d fields and %d numbers", ErrTooMany, MaxFields, MaxNumbers)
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
