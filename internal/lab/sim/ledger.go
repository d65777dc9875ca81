package sim

import (
	"cmp"
	"maps"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// A Ledger says what the bytes on one way of some links were for. Its keys are kinds,
// and for the fields of asks and tells a kind, a space and the field, such as "names ReportAsk.add".
type Ledger map[string]int64

// The kinds that are no field of an ask or a tell.
const (
	// Headers are those of the packets that carry messages.
	Headers = "headers"
	// Spare bytes were sent for a message beyond its length: parity, copies, repairs, and messages that never arrived whole.
	Spare = "parity and copies"
	// Tests are padding, and Signals all other packets: acknowledgements, beats and the like.
	Tests, Signals = "tests", "signals"
	// The Envelope is all of a message but the bytes and lists in its asks or tells.
	Envelope = "envelope"
	// Upkeep is the messages that no question waits for.
	Upkeep = "upkeep"
)

// fieldKinds gives the kind of a field and of all within it. The innermost entry
// holds. A field with no entry, such as a new one, is of the kind otherAsks or otherTells.
var fieldKinds = map[string]string{
	"ReportAsk.add": "names", "ReportAsk.drop": "names", "ReportAsk.keep": "names", "Difference.syndromes": "names", "Difference.twins": "names", "Ask.values_of": "names", "Ask.values_of_ids": "names",
	"Ask.list": "lists", "Ask.keys": "keys", "Ask.outline": "outlines",
	"Tell.values": "values", "Difference.increments": "values", "Difference.also": "values",
	"Difference.multiples": "values", "Difference.predicted": "values", "ReportAsk.units": "values", "ReportAsk.priorities": "values",
	"Difference.changed": "ceilings", "Difference.added": "ceilings", "Difference.added_cells": "ceilings",
	"Tell.leaders": "leaders", "Tell.listed": "lists", "Tell.outline": "outlines",
	"Tell.keys": "keys", "Tell.squeezed": "keys", "Leaders.keys": "keys", "Entries.keys": "keys",
}

const otherAsks, otherTells = "rest of asks", "rest of tells"

// Kinds sums the ledger's fields by kind.
func (l Ledger) Kinds() map[string]int64 {
	kinds := map[string]int64{}
	for entry, n := range l {
		if strings.Contains(entry, ".") {
			entry = entry[:strings.LastIndexByte(entry, ' ')]
		}
		kinds[entry] += n
	}
	return kinds
}

// Since returns what was entered after an earlier copy.
func (l Ledger) Since(earlier Ledger) Ledger {
	since := maps.Clone(l)
	for entry, n := range earlier {
		since[entry] -= n
	}
	return since
}

// Total returns the sum of all entries.
func (l Ledger) Total() (total int64) {
	for _, n := range l {
		total += n
	}
	return total
}

// An account takes the entries of one way of a slow link. A nil account takes none.
type account struct {
	keeper  *bookkeeper
	slowest bool
	own     recentEntries
}

func (a *account) enter(e entry, n int) {
	a.own.enter(e, int64(n))
	a.keeper.all.enter(e, int64(n))
	if a.slowest {
		a.keeper.ledger[e.key] += int64(n)
	}
}

// packet enters a packet that took so many bytes of its line. What it has of a message is Spare until that has arrived.
func (a *account) packet(p protocol.Packet, wire int64) {
	if a == nil || wire == 0 {
		return
	}
	switch message, padded := p.Contents(); {
	case padded:
		a.enter(entry{key: Tests}, int(wire))
	case message == 0:
		a.enter(entry{key: Signals}, int(wire))
	default:
		a.enter(entry{key: Spare}, message)
		a.enter(entry{key: Headers}, int(wire)-message)
	}
}

// arrived enters one of a call's messages, of some size, with an ask or a tell for each read. Those are
// of a kind unless fieldKinds gives another. A read that was refused has nil.
func (a *account) arrived(c *call, size int, kind string, contents []proto.Message) {
	a.enter(entry{key: Spare}, -size)
	if c.upkeep {
		a.enter(entry{key: Upkeep}, size)
		return
	}
	for i, m := range contents {
		if m == nil {
			continue
		}
		fields := Ledger{}
		size -= fields.fields(m.ProtoReflect(), kind)
		for key, n := range fields {
			a.enter(entry{c.causes[i], key}, int(n))
		}
	}
	a.enter(entry{key: Envelope}, size)
}

// fields enters the bytes and lists of a message, and returns their size. Single numbers travel in shorthand, and are of the Envelope.
func (l Ledger) fields(m protoreflect.Message, kind string) (size int) {
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		name := string(m.Descriptor().Name() + "." + field.Name())
		kind, n := cmp.Or(fieldKinds[name], kind), 0
		switch {
		case field.Cardinality() == protoreflect.Repeated:
			alone := m.New()
			alone.Set(field, value)
			n = proto.Size(alone.Interface())
		case field.Kind() == protoreflect.BytesKind:
			n = len(value.Bytes())
		case field.Message() != nil:
			size += l.fields(value.Message(), kind)
		}
		size += n
		if n > 0 {
			l[kind+" "+name] += int64(n)
		}
		return true
	})
	return size
}

// Ledgers returns what the fleet's slowest links have carried so far, all together, and how many they are.
func (f *Fleet) Ledgers() (up, down Ledger, links int) {
	for _, b := range f.branches {
		if b.down != nil {
			links++
		}
	}
	return maps.Clone(f.up.ledger), maps.Clone(f.down.ledger), links
}
