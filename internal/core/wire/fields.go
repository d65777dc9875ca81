package wire

// This file takes a message's fields from its struct, and puts them there. It finds their places by
// reflection, once, so a field can be added without a change here. Numbers and bytes, which are nearly all that
// a usual call has, are read and written in place. All others go through protobuf, as records.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"reflect"
	"slices"
	"strings"
	"unsafe"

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

// noField comes after every field.
const noField fieldID = math.MaxUint32

// A short id has at most shortBits.
const shortBits = 19

func newFieldID(in int, number protowire.Number, kind protowire.Type) fieldID {
	return fieldID(in)<<29 | fieldID(number)<<3 | fieldID(kind)
}

func (id fieldID) in() int                  { return int(id >> 29) }
func (id fieldID) kind() protowire.Type     { return protowire.Type(id & 7) }
func (id fieldID) number() protowire.Number { return protowire.Number(id << 3 >> 6) }
func (id fieldID) hasData() bool            { return id.kind() == protowire.BytesType || id.kind() == records }

// as returns the id of the same field with another type.
func (id fieldID) as(kind protowire.Type) fieldID { return id&^7 | fieldID(kind) }

// short returns the id with its message in the lowest three bits, which makes a varint of one or two bytes.
func (id fieldID) short() uint64 { return uint64(bits.RotateLeft32(uint32(id), 3)) }

func fromShort(short uint64) fieldID { return fieldID(bits.RotateLeft32(uint32(short), -3)) }

// A form is how a struct holds a field.
type form uint8

const (
	asRecords form = iota
	// A packed list of varints is written without protobuf.
	asNumbers
	as64Bits
	as32Bits
	asBool
	asBytes
	// A list of bytes travels as records too, but is read without protobuf.
	asList
	// An inner message is taken apart, and its own field is empty bytes.
	asInner
	// Items are messages that are coded one by one. Their own field is a varint: their count.
	asItems
)

var plainKinds = map[protoreflect.Kind]struct {
	form
	protowire.Type
}{
	protoreflect.Uint64Kind:  {as64Bits, protowire.VarintType},
	protoreflect.Uint32Kind:  {as32Bits, protowire.VarintType},
	protoreflect.Fixed64Kind: {as64Bits, protowire.Fixed64Type},
	protoreflect.Fixed32Kind: {as32Bits, protowire.Fixed32Type},
	protoreflect.Int64Kind:   {as64Bits, protowire.VarintType},
	protoreflect.BoolKind:    {asBool, protowire.VarintType},
	protoreflect.FloatKind:   {as32Bits, protowire.Fixed32Type},
	protoreflect.BytesKind:   {asBytes, protowire.BytesType},
}

// A place is where a struct holds a field.
type place struct {
	// The field is absent if the word at offset has none of the bits of mask.
	mask   uint64
	id     fieldID
	offset uint16
	form   form
	// index is that of the struct's field, and inner the number of the message in it, if that is taken apart.
	index, inner uint8
	// wrapper is nil unless the field is one of a oneof.
	wrapper reflect.Type
}

// mostMessages is how many a layout may have.
const mostMessages = 8

// A layout has the places of a message, and of those of its inner messages that are taken apart. Message 0 is the outermost.
type layout struct {
	// structs and places are by message. Places are in order of id, and the last is that of the unknown fields.
	structs []reflect.Type
	places  [][]place
	ids     map[string]fieldID
	// From message bulk on, bytes are seldom the same twice.
	bulk int
	// A reply's echoed field is a template's echo, and a request's is expected to repeat that.
	echoed fieldID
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
			case f.IsList() && f.Kind() == protoreflect.BytesKind:
				p.form = asList
			case f.IsPacked() && f.Kind() == protoreflect.Uint64Kind:
				p.form = asNumbers
			}
			p.id = newFieldID(in, f.Number(), kind)
			l.ids[path], places = p.id, append(places, p)
		}
		slices.SortFunc(places, func(a, b place) int { return cmp.Compare(a.id, b.id) })
		holder := reflect.TypeOf(message.Interface()).Elem()
		unknown, _ := holder.FieldByName("unknownFields")
		if !unknown.Type.ConvertibleTo(reflect.TypeFor[[]byte]()) {
			panic("protobuf no longer keeps unknown fields as bytes")
		}
		last := place{id: newFieldID(in, lastNumber, records), form: asBytes}
		last.aim(holder, unknown)
		l.structs, l.places = append(l.structs, holder), append(l.places, append(places, last))
	}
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
	p.aim(holder.Type(), holder.Type().Field(int(p.index)))
	return p
}

func (p *place) aim(holder reflect.Type, f reflect.StructField) {
	if f.Offset+8 > holder.Size() {
		panic("the word of " + f.Name + " runs past its struct")
	}
	var mask [8]byte
	for i := range min(f.Type.Size(), 8) {
		mask[i] = 0xff
	}
	p.offset, p.mask = uint16(f.Offset), binary.NativeEndian.Uint64(mask[:])
}

func (l *layout) holder(in int, at unsafe.Pointer) reflect.Value {
	return reflect.NewAt(l.structs[in], at).Elem()
}

func messageOf(holder reflect.Value) proto.Message { return holder.Addr().Interface().(proto.Message) }

// flatten gives w the fields of a message, which must have the layout's type.
func (l *layout) flatten(w *deltaWriter, message unsafe.Pointer) error {
	holders := [mostMessages]unsafe.Pointer{message}
	for in, places := range l.places {
		holder := holders[in]
		if holder == nil {
			continue
		}
		for i := range places {
			p := &places[i]
			at := unsafe.Add(holder, p.offset)
			if binary.NativeEndian.Uint64((*[8]byte)(at)[:])&p.mask == 0 {
				continue
			}
			if p.wrapper != nil {
				chosen := l.holder(in, holder).Field(int(p.index)).Elem()
				if chosen.Type() != p.wrapper {
					continue
				}
				at = chosen.UnsafePointer()
			}
			switch p.form {
			case as64Bits:
				w.put(p.id, *(*uint64)(at), nil)
			case as32Bits:
				w.put(p.id, uint64(*(*uint32)(at)), nil)
			case asBool:
				w.put(p.id, 1, nil)
			case asBytes:
				if data := *(*[]byte)(at); len(data) > 0 {
					w.put(p.id, 0, data)
				}
			case asNumbers:
				w.putNumbers(p.id, *(*[]uint64)(at))
			case asItems:
				if n := len(*(*[]unsafe.Pointer)(at)); n > 0 {
					w.put(p.id, uint64(n), nil)
				}
			case asInner:
				w.put(p.id, 0, nil)
				holders[p.inner] = *(*unsafe.Pointer)(at)
			default:
				if err := p.marshal(w, l.holder(in, holder)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// marshal gives w a field as its records or, if that is one of bytes, as those bytes.
func (p *place) marshal(w *deltaWriter, holder reflect.Value) error {
	alone := reflect.New(holder.Type()).Elem()
	alone.Field(int(p.index)).Set(holder.Field(int(p.index)))
	// Only maps in order can be patched.
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(messageOf(alone))
	if _, kind, tag := protowire.ConsumeTag(data); kind == protowire.BytesType {
		if content, size := protowire.ConsumeBytes(data[tag:]); tag+size == len(data) {
			w.put(p.id, 0, content)
			return err
		}
	}
	if len(data) > 0 {
		w.put(p.id.as(records), 0, data)
	}
	return err
}

// Spares are the inner messages of one message, kept to be filled again.
type spares struct {
	messages [mostMessages]struct {
		holder reflect.Value
		at     unsafe.Pointer
	}
	producer
}

// take returns an empty message. If s is nil, that is a new one.
func (s *spares) take(l *layout, in uint8) unsafe.Pointer {
	if s == nil {
		return reflect.New(l.structs[in]).UnsafePointer()
	}
	spare := &s.messages[in]
	if spare.at == nil {
		made := reflect.New(l.structs[in])
		spare.holder, spare.at = made.Elem(), made.UnsafePointer()
	} else {
		spare.holder.SetZero()
	}
	return spare.at
}

// fill gives the fields of a delta to an empty message, which must have the layout's type. It shares the delta's bytes.
// It leaves out the items, and returns how many there are. It reads the whole delta even if it fails.
func (l *layout) fill(message unsafe.Pointer, r *deltaReader, d *decoder, spare *spares) (items uint64, err error) {
	holders := [mostMessages]unsafe.Pointer{message}
	in, places := 0, l.places[0]
	for r.begin(); ; {
		id, n, data, lent := r.field()
		if id == noField {
			return items, err
		}
		holder := holders[id.in()]
		if holder == nil || err != nil {
			continue
		}
		if id.in() != in {
			in, places = id.in(), l.places[id.in()]
		}
		for places[0].id < id.as(0) {
			places = places[1:]
		}
		p := &places[0]
		isList := p.form == asList && p.id.as(records) == id
		if p.id != id && !isList || p.form == asRecords || p.form == asNumbers || len(places) == 1 {
			if l != replyLayout || !spare.mergeProducer(holder, id, data) {
				err = d.merge(messageOf(l.holder(in, holder)), id, n, data)
			}
			continue
		}
		d.fields++
		if lent && len(data) > 0 {
			data = bytes.Clone(data)
		}
		switch at := unsafe.Add(holder, p.offset); p.form {
		case as64Bits:
			*(*uint64)(at) = n
		case as32Bits:
			*(*uint32)(at) = uint32(n)
		case asBool:
			*(*bool)(at) = n != 0
		case asBytes:
			if len(data) > 0 {
				*(*[]byte)(at) = slices.Clip(data)
			}
		case asList:
			if list := (*[][]byte)(at); isList {
				*list, err = d.split(data, id.number())
			} else {
				*list = [][]byte{slices.Clip(data)}
			}
		case asItems:
			items = n
		case asInner:
			if p.wrapper != nil {
				chosen := reflect.New(p.wrapper.Elem())
				l.holder(in, holder).Field(int(p.index)).Set(chosen)
				at = chosen.UnsafePointer()
			}
			holders[p.inner] = spare.take(l, p.inner)
			*(*unsafe.Pointer)(at) = holders[p.inner]
		}
	}
}

// appendRecords appends a field as protobuf.
func appendRecords(to []byte, id fieldID, n uint64, data []byte) []byte {
	if id.kind() == records {
		return append(to, data...)
	}
	to = protowire.AppendTag(to, id.number(), id.kind())
	switch id.kind() {
	case protowire.VarintType:
		return protowire.AppendVarint(to, n)
	case protowire.Fixed64Type:
		return protowire.AppendFixed64(to, n)
	case protowire.Fixed32Type:
		return protowire.AppendFixed32(to, uint32(n))
	}
	return protowire.AppendBytes(to, data)
}
