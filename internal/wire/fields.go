package wire

// This file turns a message into a flat list of fields, and back. It finds the fields by reflection,
// so one can be added without a change here. Numbers and bytes, which are nearly all that a usual call
// has, go straight from and to the message's struct. All others go through protobuf, as records.

import (
	"cmp"
	"errors"
	"math"
	"math/bits"
	"reflect"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

var errMalformed = errors.New("its fields are malformed")

// A fieldID is the message that a field is in << 29 | its number << 3 | its protobuf wire type.
type fieldID uint32

// records is the type of a field whose data is any protobuf records, with their tags.
const records = protowire.StartGroupType

// lastNumber is the highest that a field can have. It stands for all that the writer does not know.
const lastNumber = 1<<13 - 1

func newFieldID(in int, number protowire.Number, kind protowire.Type) fieldID {
	return fieldID(in)<<29 | fieldID(number)<<3 | fieldID(kind)
}

func (id fieldID) in() int                  { return int(id >> 29) }
func (id fieldID) kind() protowire.Type     { return protowire.Type(id & 7) }
func (id fieldID) number() protowire.Number { return protowire.Number(id << 3 >> 6) }
func (id fieldID) hasData() bool            { return id.kind() == protowire.BytesType || id.kind() == records }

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

// A form is how a struct holds a field.
type form uint8

const (
	asRecords form = iota
	asUint
	asInt
	asBool
	asFloat
	asBytes
	// An inner message is taken apart, and its own field is empty bytes.
	asInner
	// Items are messages that are coded one by one. Their own field is a varint: their count.
	asItems
)

var plainKinds = map[protoreflect.Kind]struct {
	form
	protowire.Type
}{
	protoreflect.Uint64Kind:  {asUint, protowire.VarintType},
	protoreflect.Uint32Kind:  {asUint, protowire.VarintType},
	protoreflect.Fixed64Kind: {asUint, protowire.Fixed64Type},
	protoreflect.Fixed32Kind: {asUint, protowire.Fixed32Type},
	protoreflect.Int64Kind:   {asInt, protowire.VarintType},
	protoreflect.BoolKind:    {asBool, protowire.VarintType},
	protoreflect.FloatKind:   {asFloat, protowire.Fixed32Type},
	protoreflect.BytesKind:   {asBytes, protowire.BytesType},
}

// A place is where a struct holds a field.
type place struct {
	id   fieldID
	form form
	// index is that of the struct's field, and inner the number of the message in it, if that is taken apart.
	index, inner uint8
	// wrapper is nil unless the field is one of a oneof.
	wrapper reflect.Type
}

// A layout has the places of a message, and of those of its inner messages that are taken apart. Message 0 is the outermost.
type layout struct {
	// places is by message, and then in order of id.
	places [][]place
	ids    map[string]fieldID
	// items is that of the field that is asItems, or 0.
	items fieldID
	// From message bulk on, bytes are seldom the same twice.
	bulk int
}

// newLayout takes the path of the items and that of the first bulky message, either of which may be
// empty, and the paths of at most seven inner messages, each after the one that holds it.
func newLayout(m proto.Message, items, bulk string, inner ...string) *layout {
	l := &layout{ids: map[string]fieldID{}, bulk: cmp.Or(slices.Index(inner, bulk)+1, len(inner)+1)}
	messages := map[string]protoreflect.Message{"": m.ProtoReflect()}
	for in, holder := range append([]string{""}, inner...) {
		var places []place
		message := messages[holder]
		for i := range message.Descriptor().Fields().Len() {
			f := message.Descriptor().Fields().Get(i)
			p, kind, path := locate(message, f), protowire.BytesType, strings.TrimPrefix(holder+"."+string(f.Name()), ".")
			switch plain, isPlain := plainKinds[f.Kind()]; {
			case path == items:
				p.form, kind = asItems, protowire.VarintType
			case slices.Contains(inner, path):
				p.form, p.inner, messages[path] = asInner, uint8(slices.Index(inner, path)+1), message.NewField(f).Message()
			case isPlain && !f.HasPresence() && !f.IsList():
				p.form, kind = plain.form, plain.Type
			}
			p.id = newFieldID(in, f.Number(), kind)
			l.ids[path], places = p.id, append(places, p)
		}
		slices.SortFunc(places, func(a, b place) int { return cmp.Compare(a.id, b.id) })
		l.places = append(l.places, places)
	}
	l.items = l.ids[items]
	return l
}

// locate finds a field in its message's struct.
func locate(message protoreflect.Message, f protoreflect.FieldDescriptor) (p place) {
	message = message.New()
	holder, tag := reflect.ValueOf(message.Interface()).Elem(), ",name="+string(f.Name())+","
	if oneof := f.ContainingOneof(); oneof != nil && !oneof.IsSynthetic() {
		tag = `protobuf_oneof:"` + string(oneof.Name()) + `"`
		message.Set(f, message.NewField(f))
	}
	for !strings.Contains(string(holder.Type().Field(int(p.index)).Tag), tag) {
		p.index++
	}
	if value := holder.Field(int(p.index)); value.Kind() == reflect.Interface {
		p.wrapper = value.Elem().Type()
	}
	return p
}

func messageOf(holder reflect.Value) proto.Message { return holder.Addr().Interface().(proto.Message) }

// flatten appends a message's fields, in order of id. They share its bytes.
func (l *layout) flatten(to []field, m proto.Message) (_ []field, err error) {
	holders := [8]reflect.Value{reflect.ValueOf(m).Elem()}
	for in, places := range l.places {
		holder := holders[in]
		if !holder.IsValid() {
			continue
		}
		for i := range places {
			p := &places[i]
			value, f := holder.Field(int(p.index)), field{id: p.id}
			if p.wrapper != nil && (value.IsNil() || value.Elem().Type() != p.wrapper) {
				continue
			}
			switch p.form {
			case asUint:
				f.n = value.Uint()
			case asInt:
				f.n = uint64(value.Int())
			case asBool:
				if value.Bool() {
					f.n = 1
				}
			case asFloat:
				f.n = uint64(math.Float32bits(float32(value.Float())))
			case asBytes:
				f.data = value.Bytes()
			case asItems:
				f.n = uint64(value.Len())
			case asInner:
				f.present = !value.IsNil()
				if p.wrapper != nil {
					value = value.Elem().Elem().Field(0)
				}
				holders[p.inner] = value.Elem()
			case asRecords:
				if value.IsZero() {
					continue
				}
				f, err = p.marshal(holder)
				if err != nil {
					return nil, err
				}
			}
			if f.present || f.n != 0 || len(f.data) > 0 {
				f.present = true
				to = append(to, f)
			}
		}
		if unknown := messageOf(holder).ProtoReflect().GetUnknown(); len(unknown) > 0 {
			to = append(to, field{id: newFieldID(in, lastNumber, records), present: true, data: unknown})
		}
	}
	return to, nil
}

// marshal returns a field as its records or, if that is one of bytes, as those bytes.
func (p *place) marshal(holder reflect.Value) (field, error) {
	alone := reflect.New(holder.Type()).Elem()
	alone.Field(int(p.index)).Set(holder.Field(int(p.index)))
	// Only maps in order can be patched.
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(messageOf(alone))
	if _, kind, tag := protowire.ConsumeTag(data); kind == protowire.BytesType {
		if content, size := protowire.ConsumeBytes(data[tag:]); tag+size == len(data) {
			return field{id: p.id, present: true, data: content}, err
		}
	}
	return field{id: newFieldID(p.id.in(), p.id.number(), records), present: len(data) > 0, data: data}, err
}

// fill gives an empty message its fields, but for the items. It shares their bytes.
func (l *layout) fill(m proto.Message, fields []field, d *decoder) error {
	holders := [8]reflect.Value{reflect.ValueOf(m).Elem()}
	in, places := 0, l.places[0]
	for i := range fields {
		f := &fields[i]
		holder := holders[f.id.in()]
		if !f.present || !holder.IsValid() {
			continue
		}
		if f.id.in() != in {
			in, places = f.id.in(), l.places[f.id.in()]
		}
		for len(places) > 1 && places[0].id < f.id {
			places = places[1:]
		}
		p := &places[0]
		if p.id != f.id || p.form == asRecords {
			if err := d.merge(messageOf(holder), f); err != nil {
				return err
			}
			continue
		}
		d.fields++
		switch value := holder.Field(int(p.index)); p.form {
		case asUint:
			value.SetUint(f.n)
		case asInt:
			value.SetInt(int64(f.n))
		case asBool:
			value.SetBool(f.n != 0)
		case asFloat:
			value.SetFloat(float64(math.Float32frombits(uint32(f.n))))
		case asBytes:
			if len(f.data) > 0 {
				value.SetBytes(slices.Clip(f.data))
			}
		case asInner:
			if p.wrapper != nil {
				value.Set(reflect.New(p.wrapper.Elem()))
				value = value.Elem().Elem().Field(0)
			}
			value.Set(reflect.New(value.Type().Elem()))
			holders[p.inner] = value.Elem()
		}
	}
	return nil
}

// appendRecords appends a field as protobuf.
func (f *field) appendRecords(to []byte) []byte {
	if f.id.kind() == records {
		return append(to, f.data...)
	}
	to = protowire.AppendTag(to, f.id.number(), f.id.kind())
	switch f.id.kind() {
	case protowire.VarintType:
		return protowire.AppendVarint(to, f.n)
	case protowire.Fixed64Type:
		return protowire.AppendFixed64(to, f.n)
	case protowire.Fixed32Type:
		return protowire.AppendFixed32(to, uint32(f.n))
	}
	return protowire.AppendBytes(to, f.data)
}

// search returns where a field is, or belongs. The lists are short.
func search(fields []field, id fieldID) (i int, found bool) {
	for i < len(fields) && fields[i].id < id {
		i++
	}
	return i, i < len(fields) && fields[i].id == id
}

// valueOf returns the number in a field that is present.
func valueOf(fields []field, id fieldID) (n uint64, present bool) {
	if i, found := search(fields, id); found && fields[i].present {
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
	i, found := search(fields, id)
	if !found {
		fields = slices.Insert(fields, i, field{})
	}
	fields[i] = field{id: id, present: true, n: n}
	return fields
}
