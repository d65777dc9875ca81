package rogue

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fernway/treetop/internal/core/wire"
)

func TestEveryFieldOfAReplyIsMutated(t *testing.T) {
	m := NewMutator(1, 1)
	var unreached func(protoreflect.MessageDescriptor) protoreflect.FullName
	unreached = func(message protoreflect.MessageDescriptor) protoreflect.FullName {
		for i := range message.Fields().Len() {
			field := message.Fields().Get(i)
			if m.changed[string(field.FullName())] == 0 {
				return field.FullName()
			} else if field.Message() == nil || field.IsMap() {
				continue
			} else if name := unreached(field.Message()); name != "" {
				return name
			}
		}
		return ""
	}
	for i := 0; ; i++ {
		reply := &wire.Reply{}
		if name := unreached(reply.ProtoReflect().Descriptor()); name == "" {
			return
		} else if i == 20_000 {
			t.Fatalf("%s was never changed", name)
		}
		m.mutate(reply)
	}
}

func TestMutationsFollowFromTheSeed(t *testing.T) {
	one, other := NewMutator(7, 1), NewMutator(7, 1)
	for range 50 {
		a := &wire.Reply{Snapshot: &wire.Snapshot{Seq: 3}, Standing: &wire.Standing{Progress: map[string]uint64{"p": 1, "q": 2}}}
		b := proto.CloneOf(a)
		one.mutate(a)
		other.mutate(b)
		if !proto.Equal(a, b) {
			t.Fatalf("got %.200s and %.200s", a.String(), b.String())
		}
	}
}
