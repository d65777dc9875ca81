package wire

import (
	"errors"
	"fmt"
	"unicode/utf8"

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

// A decoder merges fields into the parts of one message, within the limits for the whole.
type decoder struct {
	census
	// ofRequest means that there are no limits, and that unknown fields are kept.
	ofRequest bool
	plain     []byte
}

func (d *decoder) begin(ofRequest bool) { d.census, d.ofRequest = census{}, ofRequest }

func (d *decoder) merge(into proto.Message, f *field) error {
	if mergeProducer(into, f) {
		return nil
	}
	d.plain = f.appendRecords(d.plain[:0])
	if !d.ofRequest {
		if err := d.count(d.plain, into.ProtoReflect().Descriptor()); err != nil {
			return err
		}
	}
	return proto.UnmarshalOptions{Merge: true, DiscardUnknown: !d.ofRequest}.Unmarshal(d.plain, into)
}

// mergeProducer reports whether it has merged the progress or the claim of one producer.
// Most replies have those, and protobuf takes as long for a map as for all the rest.
func mergeProducer(into proto.Message, f *field) bool {
	const key, batch, claim = 1<<3 | protowire.BytesType, 2<<3 | protowire.VarintType, 2<<3 | protowire.BytesType
	if f.id != progressField && f.id != claimsField {
		return false
	}
	r := reader{rest: f.data}
	first, producer, second, n := protowire.Type(r.byte()), r.take(r.uvarint()), protowire.Type(r.byte()), r.uvarint()
	if r.failed || first != key || !utf8.Valid(producer) {
		return false
	}
	if s, ok := into.(*Standing); ok && s.Progress == nil && second == batch && len(r.rest) == 0 {
		s.Progress = map[string]uint64{string(producer): n}
		return true
	}
	if t, ok := into.(*Tip); ok && t.Claims == nil && second == claim && uint64(len(r.rest)) == n {
		if c := (&Claim{}); Decode(r.rest, c) == nil {
			t.Claims = map[string]*Claim{string(producer): c}
			return true
		}
	}
	return false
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
