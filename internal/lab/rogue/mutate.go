package rogue

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/link"
)

// A Mutator changes one field of a message at random. It finds the fields by
// reflection, so a field that is added to the protocol is covered at once.
type Mutator struct {
	// chance is the part of replies that Tamper changes. It is higher in a question's later rounds.
	chance float64

	mu      sync.Mutex
	rng     *rand.Rand
	changed map[string]int
}

// NewMutator returns a mutator whose choices follow from the seed, and from the messages in their order.
func NewMutator(seed uint64, chance float64) *Mutator {
	return &Mutator{chance: chance, rng: rand.New(rand.NewPCG(seed, 0)), changed: map[string]int{}}
}

// Tamper is a Tamper that mutates some of the replies.
func (m *Mutator) Tamper(_ context.Context, request *wire.Request, reply *wire.Reply) {
	m.mu.Lock()
	defer m.mu.Unlock()
	chance := m.chance
	if reads := request.GetReads(); reads != nil && !reads.Take {
		chance *= 4 // few questions come this far
	}
	if m.rng.Float64() < chance {
		m.mutate(reply)
	}
}

// Changed counts the mutations so far, by the field's full name.
func (m *Mutator) Changed() map[string]int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.changed)
}

// A place is one field of one message, set or not.
type place struct {
	message protoreflect.Message
	field   protoreflect.FieldDescriptor
}

// places lists the fields of a message and of those that it holds. Fields that
// are set come three times, since changing them does more than adding others.
func places(message protoreflect.Message) (all []place) {
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		p := place{message, fields.Get(i)}
		all = append(all, p)
		if !message.Has(p.field) {
			continue
		}
		all = append(all, p, p)
		switch {
		case p.field.Message() == nil, p.field.IsMap():
		case p.field.IsList():
			list := message.Get(p.field).List()
			all = append(all, places(list.Get(0).Message())...)
			all = append(all, places(list.Get(list.Len()-1).Message())...)
		default:
			all = append(all, places(message.Get(p.field).Message())...)
		}
	}
	return all
}

func (m *Mutator) mutate(message proto.Message) {
	if m.rng.IntN(30) == 0 {
		// Unknown fields are encoded as they are, so this can make any bytes follow the message.
		message.ProtoReflect().SetUnknown(m.noise(1 + m.rng.IntN(20)))
		m.changed["the encoding"]++
		return
	}
	// Of a few fields the one least changed so far is taken, or those of every reply would crowd out the rare ones.
	all := places(message.ProtoReflect())
	m.change(slices.MinFunc([]place{oneOf(m.rng, all...), oneOf(m.rng, all...), oneOf(m.rng, all...), oneOf(m.rng, all...)}, func(a, b place) int {
		return m.changed[string(a.field.FullName())] - m.changed[string(b.field.FullName())]
	}))
}

func (m *Mutator) change(p place) {
	m.changed[string(p.field.FullName())]++
	switch {
	case p.message.Has(p.field) && m.rng.IntN(5) == 0:
		p.message.Clear(p.field)
	case p.field.IsMap():
		m.changeMap(p.message.Mutable(p.field).Map(), p.field)
	case p.field.IsList():
		m.changeList(p.message.Mutable(p.field).List(), p.field)
	case p.field.Message() != nil:
		m.value(p.field, p.message.Mutable(p.field))
	default:
		p.message.Set(p.field, m.value(p.field, p.message.Get(p.field)))
	}
}

// many is how many elements to add: mostly few, and at times more than any limit.
func (m *Mutator) many() int { return oneOf(m.rng, 1, 1, 1, 2, 10, 10, 300, 2500, 20_000, 150_000) }

func (m *Mutator) changeMap(entries protoreflect.Map, field protoreflect.FieldDescriptor) {
	key := field.MapKey().Default().MapKey()
	entries.Range(func(k protoreflect.MapKey, _ protoreflect.Value) bool {
		if k.String() > key.String() { // the order of Range is not seeded
			key = k
		}
		return true
	})
	value := entries.NewValue()
	if entries.Has(key) {
		value = entries.Get(key)
	}
	switch m.rng.IntN(3) {
	case 0:
		entries.Set(key, m.value(field.MapValue(), value))
	case 1:
		entries.Set(m.value(field.MapKey(), key.Value()).MapKey(), value)
	default:
		for range m.many() {
			if field.MapKey().Kind() == protoreflect.StringKind {
				entries.Set(protoreflect.ValueOfString(fmt.Sprint(m.rng.Uint32())).MapKey(), value)
			} else {
				entries.Set(m.value(field.MapKey(), key.Value()).MapKey(), value)
			}
		}
	}
}

func (m *Mutator) changeList(list protoreflect.List, field protoreflect.FieldDescriptor) {
	if list.Len() == 0 {
		list.Append(list.NewElement())
	}
	i, j := m.rng.IntN(list.Len()), m.rng.IntN(list.Len())
	switch a, b := list.Get(i), list.Get(j); m.rng.IntN(6) {
	case 0:
		list.Truncate(i)
	case 1:
		list.Set(i, b)
		list.Set(j, a)
	case 2:
		if m.rng.IntN(2) == 0 {
			a = list.NewElement()
		}
		// A relay may share its heap with the coordinator that is measured, so it goes only a little past the longest message.
		copies := m.many()
		if field.Message() != nil {
			copies = min(copies, 1+link.MaxMessage/max(proto.Size(a.Message().Interface()), 1))
		}
		for range copies {
			list.Append(a)
		}
	default:
		list.Set(i, m.value(field, a))
	}
}

// value returns something near old, or at the edge of its type's range. It changes a message in place.
func (m *Mutator) value(field protoreflect.FieldDescriptor, old protoreflect.Value) protoreflect.Value {
	switch v := old.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!v)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(m.rng.IntN(field.Enum().Values().Len() + 1)))
	case int32:
		return protoreflect.ValueOf(int32(m.number(uint64(v))))
	case int64:
		return protoreflect.ValueOf(int64(m.number(uint64(v))))
	case uint32:
		return protoreflect.ValueOf(uint32(m.number(uint64(v))))
	case uint64:
		return protoreflect.ValueOf(m.number(v))
	case float32:
		return protoreflect.ValueOf(float32(m.fraction(float64(v))))
	case float64:
		return protoreflect.ValueOf(m.fraction(v))
	case string:
		return protoreflect.ValueOf(string(m.text([]byte(v))))
	case []byte:
		return protoreflect.ValueOf(m.text(bytes.Clone(v)))
	case protoreflect.Message:
		if all := places(v); len(all) > 0 {
			// A field that holds a message or was never changed is favoured, or the deepest fields would hardly ever be reached.
			p := oneOf(m.rng, all...)
			if other := oneOf(m.rng, all...); other.field.Message() != nil && !other.field.IsMap() {
				p = other
			}
			if i := slices.IndexFunc(all, func(p place) bool { return m.hasUnchanged(p.field) }); i >= 0 {
				p = all[i]
			}
			m.change(p)
		}
	}
	return old
}

// hasUnchanged reports whether a field, or any below it, was never changed. No message holds its own type.
func (m *Mutator) hasUnchanged(field protoreflect.FieldDescriptor) bool {
	found := m.changed[string(field.FullName())] == 0
	for i := 0; !found && field.Message() != nil && !field.IsMap() && i < field.Message().Fields().Len(); i++ {
		found = m.hasUnchanged(field.Message().Fields().Get(i))
	}
	return found
}

func (m *Mutator) number(old uint64) uint64 {
	edge := uint64(1) << oneOf(m.rng, 24, 31, 32, 50, 53, 63)
	return oneOf(m.rng, 0, 1, old+1, old-1, old/2, old*2, old*1000, -old, edge, edge-1, math.MaxUint64, m.rng.Uint64()>>m.rng.IntN(64))
}

func (m *Mutator) fraction(old float64) float64 {
	return oneOf(m.rng, 0, -old, old*1000, math.NaN(), math.Inf(1), math.MaxFloat32, math.SmallestNonzeroFloat32, math.MaxFloat64)
}

func (m *Mutator) text(old []byte) []byte {
	switch how := m.rng.IntN(8); {
	case how < 3 && len(old) > 0:
		old[m.rng.IntN(len(old))] ^= 1 << m.rng.IntN(8)
		return old
	case how == 3:
		return old[:m.rng.IntN(len(old)+1)]
	case how == 4:
		return append(old, old...)
	case how == 5:
		return bytes.Repeat([]byte(oneOf(m.rng, "x", "\x00", "\xff", "<", "\x1b[2J")), m.many())
	}
	return m.noise(m.many())
}

func (m *Mutator) noise(size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(m.rng.Uint32())
	}
	return b
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }
