package wire

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// vary changes a few of a message's fields, at any depth. It finds them by reflection, so new ones are covered too.
func vary(rng *rand.Rand, m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for range rng.IntN(4) {
		f := fields.Get(rng.IntN(fields.Len()))
		switch {
		case rng.IntN(5) == 0:
			m.Clear(f)
		case f.IsMap():
			entries := m.Mutable(f).Map()
			entries.Set(anyValue(rng, f.MapKey(), protoreflect.Value{}).MapKey(), anyValue(rng, f.MapValue(), entries.NewValue()))
		case f.IsList():
			if list := m.Mutable(f).List(); list.Len() < 4 {
				list.Append(anyValue(rng, f, list.NewElement()))
			}
		case f.Message() != nil:
			vary(rng, m.Mutable(f).Message())
		default:
			m.Set(f, anyValue(rng, f, protoreflect.Value{}))
		}
	}
}

// anyValue often gives the same few values, so that fields come back to what a template has.
func anyValue(rng *rand.Rand, f protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	n := [...]uint64{0, 1, 2, rng.Uint64N(1000), rng.Uint64(), 1<<64 - 1}[rng.IntN(6)]
	text := []byte(strings.Repeat("a", [...]int{0, 1, 8, 9, 40, 600}[rng.IntN(6)]))
	for i := range text {
		text[i] += byte(rng.IntN(8) / 7)
	}
	switch f.Kind() {
	case protoreflect.MessageKind:
		vary(rng, empty.Message())
		return empty
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(n&1 == 1)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(n))
	case protoreflect.StringKind:
		return protoreflect.ValueOf(string(text))
	case protoreflect.BytesKind:
		return protoreflect.ValueOf(text)
	case protoreflect.FloatKind:
		return protoreflect.ValueOf(float32(n))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOf(float64(n))
	case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind:
		return protoreflect.ValueOf(int32(n))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOf(uint32(n))
	case protoreflect.Int64Kind, protoreflect.Sint64Kind, protoreflect.Sfixed64Kind:
		return protoreflect.ValueOf(int64(n))
	}
	return protoreflect.ValueOf(n)
}

// A testCall goes through its steps at any pace, beside others.
type testCall struct {
	request   *Request
	body      []byte
	exchange  *Exchange
	answering *Answering
	replies   []*Reply
	pages     [][]byte
	givenUp   bool
}

// In each history, requests and replies are lost, repeated, overtaken and very late, and calls are given up at any step.
//
//test:heavy
func TestShorthandGivesTheVeryMessagesInAnyHistory(t *testing.T) {
	var stopped, read int
	for seed := range uint64(tier.Size(30, 300)) {
		rng := rand.New(rand.NewPCG(seed, 0))
		caller, callee := NewCaller([...]int{0, 1, 3, 8, MaxSlots}[seed%5]), new(Callee)
		request, reply := &Request{}, &Reply{}
		reads, parts := make([]Read, 6), make([]Part, 6)
		var open []*testCall
		var room Room
		// A call that has been given up is heard of again at a later step, or never.
		late := map[int]*testCall{}
		for step := range 1000 {
			failf := func(format string, args ...any) {
				t.Helper()
				t.Fatalf("seed %d, step %d: %s", seed, step, fmt.Sprintf(format, args...))
			}
			if c := late[step]; c != nil {
				open = append(open, c)
			}
			if len(open) == 0 || rng.IntN(3+len(open)) == 0 {
				vary(rng, request.ProtoReflect())
				c := &testCall{request: proto.CloneOf(request)}
				if rng.IntN(4) > 0 {
					body := &Reads{Take: rng.IntN(4) > 0, OldestPin: rng.Uint64N(3)}
					for range rng.IntN(4) {
						read := &reads[rng.IntN(len(reads))]
						vary(rng, read.ProtoReflect())
						body.Reads = append(body.Reads, proto.CloneOf(read))
					}
					c.request.Body = &Request_Reads{body}
				}
				c.body, c.exchange, _ = caller.Ask(c.request)
				open = append(open, c)
				continue
			}
			// The oldest calls are chosen least often.
			i := len(open) - 1 - rng.IntN(1+rng.IntN(len(open)))
			switch c := open[i]; {
			case rng.IntN(10) == 0:
				c.exchange.Drop()
				c.givenUp, late[step+1+rng.IntN(200)], open = true, c, slices.Delete(open, i, i+1)
			case c.answering == nil:
				got := &Request{}
				answering, err := callee.Hear(c.body, got)
				if errors.Is(err, ErrGivenUp) && c.givenUp {
					open, stopped = slices.Delete(open, i, i+1), stopped+1
				} else if err != nil || !proto.Equal(got, c.request) {
					failf("the branch heard %v, %v, not %v", got, err, c.request)
				}
				c.answering = answering
			case c.pages == nil:
				if rng.IntN(8) == 0 {
					_, _ = callee.Hear(c.body, &Request{})
				}
				for range 1 + rng.IntN(4)/3 {
					vary(rng, reply.ProtoReflect())
					page := proto.CloneOf(reply)
					page.Parts = nil
					for range max(0, len(c.request.GetReads().GetReads())+[...]int{0, 0, 0, 1, -1}[rng.IntN(5)]) {
						part := &parts[rng.IntN(len(parts))]
						vary(rng, part.ProtoReflect())
						page.Parts = append(page.Parts, proto.CloneOf(part))
					}
					c.replies, c.pages = append(c.replies, page), append(c.pages, must(c.answering.Write(page)))
				}
			default:
				for n, page := range c.pages {
					got, err := &Reply{}, error(nil)
					if step%4 == 0 {
						err = c.exchange.Read(page, got)
					} else {
						got, err = c.exchange.ReadInto(page, &room)
					}
					if err != nil || !proto.Equal(got, c.replies[n]) {
						failf("the coordinator read %v, %v, not %v", got, err, c.replies[n])
					}
					c.exchange.Confirm()
				}
				open, read = slices.Delete(open, i, i+1), read+1
			}
		}
		for _, c := range open {
			c.exchange.Drop()
		}
		if len(caller.free)+len(bytes.ReplaceAll(caller.tags[:], []byte{0}, nil)) != len(caller.slots)-1 || slices.ContainsFunc(caller.slots, func(s slot) bool { return s.held != 0 }) {
			t.Fatalf("seed %d: a slot has leaked", seed)
		}
	}
	if stopped < 50 || read < 2500 {
		t.Errorf("only %d late requests were stopped, and %d replies read", stopped, read)
	}
}

// A dialogue is a coordinator and a healthy branch, which takes a batch each second.
type dialogue struct {
	caller              *Caller
	callee              Callee
	millis              int64
	pin, known, digests uint64
	bases               map[string]uint64
}

func newDialogue() *dialogue {
	return &dialogue{caller: NewCaller(MaxSlots), millis: 1_800_000_000_000, pin: 1000, bases: map[string]uint64{}}
}

// next returns a call after a pause: a read of a prefix, or a poll if that is empty. It has no names, values or ceilings.
func (d *dialogue) next(pause int64, prefix string) (*Request, *Reply) {
	d.millis, d.pin, d.digests = d.millis+pause, d.pin+1, d.digests+1
	seq := uint64(d.millis/1000) % 1e7
	random := rand.New(rand.NewPCG(seq, 0))
	request := &Request{KnownSeq: d.known, SentAtMillis: d.millis, KnownStamp: 0xfedcba99}
	reply := &Reply{Snapshot: &Snapshot{Seq: seq, TakenAtMillis: d.millis + 300}, Standing: &Standing{
		Coverage: &Coverage{Counters: 4, FirstBytesServed: 1}, Tip: &Tip{Digest: random.Uint64()},
	}}
	if seq > d.known {
		later := fmt.Appendf(nil, "\x01%04x\x01%04x", random.Uint32()>>16, random.Uint32()>>16)
		reply.Standing.Progress = map[string]uint64{"nginx.k3v9x2ab": seq}
		reply.Standing.Tip.Claims = map[string]*Claim{"nginx.k3v9x2ab": {Batch: seq, Sum: random.Uint64(), Later: later}}
	}
	d.known = seq
	if prefix != "" {
		ask := &Ask{SpareBits: 3, Report: &ReportAsk{View: 200 + uint32(len(prefix)), Base: d.bases[prefix], Threshold: 40, MostCeilings: 4000, FallbackLeaders: 30}}
		read := &Read{Pin: d.pin, LeaseSeconds: 35, Selection: &Selection{Counter: 1, Prefix: []byte(prefix)}, Ask: ask}
		request.Body = &Request_Reads{&Reads{Take: true, OldestPin: d.pin - 2, Reads: []*Read{read}}}
		d.bases[prefix] = d.digests * 0x9e3779b97f4a7c15
		reply.Parts = []*Part{{Tell: &Tell{Total: float32(1e9 + 100*seq), Report: &Difference{Digest: d.bases[prefix]}}}}
	}
	return request, reply
}

func (d *dialogue) carry(request *Request, reply *Reply) (down, up int) {
	body, exchange, _ := d.caller.Ask(request)
	page := must(must(d.callee.Hear(body, &Request{})).Write(reply))
	must(0, exchange.Read(page, &Reply{}))
	exchange.Confirm()
	return len(body), len(page)
}

func TestUsualCallsAreShort(t *testing.T) {
	d := newDialogue()
	for range 200 {
		d.carry(d.next(1000, "/img/autumn/"))
	}
	for _, c := range []struct {
		name, prefix string
		pause        int64
		down, up     int
	}{
		{"a familiar read, with no new batch", "/img/autumn/", 100, 15, 16},
		{"a familiar read, after a batch", "/img/autumn/", 1000, 14, 55},
		{"a first-time read", "/video/7/", 100, 28, 18},
		{"a poll", "", 5000, 8, 44},
	} {
		request, reply := d.next(c.pause, c.prefix)
		down, up := d.carry(request, reply)
		t.Logf("%s: %d bytes down and %d up, for protobuf's %d and %d", c.name, down, up, proto.Size(request), proto.Size(reply))
		if down > c.down || up > c.up {
			t.Errorf("%s should take at most %d and %d", c.name, c.down, c.up)
		}
	}
}

func TestAFieldOfALaterBuildPassesThrough(t *testing.T) {
	d := newDialogue()
	for range 3 {
		request, _ := d.next(1000, "/")
		request.GetReads().Reads[0].Ask.ProtoReflect().SetUnknown([]byte{0xf8, 0x7f, 5})
		body, exchange, _ := d.caller.Ask(request)
		got := &Request{}
		must(0, exchange.Read(must(must(d.callee.Hear(body, got)).Write(&Reply{})), &Reply{}))
		exchange.Confirm()
		if !proto.Equal(got, request) {
			t.Errorf("the branch heard %v", got)
		}
	}
}

func TestAReplysBytesOutliveItsRoomAndTemplates(t *testing.T) {
	d, room := newDialogue(), new(Room)
	var sent, kept [][]byte
	for i := range 30 {
		request, reply := d.next(1000, "/")
		// These are by turns new, the same as the template's, and a patch.
		text := []byte{1, 2, 3, 4, 5, byte(i / 2)}
		reply.Parts[0].Tell.Unnamed, reply.Parts[0].Tell.Keys = text, [][]byte{text[5:], text[5:]}
		body, exchange, _ := d.caller.Ask(request)
		got := must(exchange.ReadInto(must(must(d.callee.Hear(body, &Request{})).Write(reply)), room)).Parts[0].Tell
		exchange.Confirm()
		sent, kept = append(sent, text, text[5:]), append(kept, got.Unnamed, got.Keys[1])
	}
	if !slices.EqualFunc(sent, kept, bytes.Equal) {
		t.Errorf("they have become %v", kept)
	}
}

func TestACallMayBeDroppedWhileItsReplyIsRead(t *testing.T) {
	d := newDialogue()
	d.caller = NewCaller(4)
	for range 500 {
		request, reply := d.next(1000, "/")
		body, exchange, _ := d.caller.Ask(request)
		page := must(must(d.callee.Hear(body, &Request{})).Write(reply))
		var reading sync.WaitGroup
		reading.Go(func() {
			if got, err := exchange.ReadInto(page, new(Room)); err != nil || !proto.Equal(got, reply) {
				t.Errorf("the coordinator read %v, %v, not %v", got, err, reply)
			}
			exchange.Confirm()
		})
		runtime.Gosched()
		exchange.Drop()
		d.carry(d.next(1000, "/a/"))
		d.carry(d.next(1000, "/b/"))
		reading.Wait()
	}
	if slices.ContainsFunc(d.caller.slots, func(s slot) bool { return s.held != 0 }) {
		t.Error("a slot has leaked")
	}
}

// Whatever one end sends, the other neither panics nor keeps much.
func FuzzShorthand(f *testing.F) {
	d := newDialogue()
	for range 3 {
		request, reply := d.next(1000, "/")
		body, exchange, _ := d.caller.Ask(request)
		page := must(must(d.callee.Hear(body, &Request{})).Write(reply))
		must(0, exchange.Read(page, &Reply{}))
		exchange.Confirm()
		f.Add(body)
		f.Add(page)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		d := newDialogue()
		d.carry(d.next(1000, "/"))
		for range 2 {
			request, reply := d.next(1000, "/")
			if answering, err := d.callee.Hear(data, &Request{}); err == nil {
				must(answering.Write(reply))
			}
			_, exchange, _ := d.caller.Ask(request)
			_ = exchange.Read(data, &Reply{})
			exchange.Confirm()
		}
		if slices.ContainsFunc(d.caller.slots, func(s slot) bool { return len(s.template.fields) > 4<<10 }) {
			t.Error("a template is over 4 KiB")
		}
	})
}

func BenchmarkShorthand(b *testing.B) {
	d := newDialogue()
	for range 3 {
		d.carry(d.next(1000, "/img/"))
	}
	request, reply := d.next(1000, "/img/")
	request.GetReads().LingeringPins = []uint64{900, 950}
	body, exchange, _ := d.caller.Ask(request)
	page := must(must(d.callee.Hear(body, &Request{})).Write(reply))
	exchange.Drop()
	b.Run("coordinator", func(b *testing.B) {
		room := new(Room)
		for b.Loop() {
			_, exchange, _ := d.caller.Ask(request)
			must(exchange.ReadInto(page, room))
			exchange.Drop()
		}
	})
	b.Run("branch", func(b *testing.B) {
		for b.Loop() {
			must(must(d.callee.Hear(body, &Request{})).Write(reply))
		}
	})
	plain := must(proto.Marshal(reply))
	b.Run("coordinator with plain protobuf", func(b *testing.B) {
		for b.Loop() {
			must(proto.Marshal(request))
			must(0, Decode(plain, &Reply{}))
		}
	})
}

// In a large fleet each connection's slots have left the processor's cache by its next call.
func BenchmarkShorthandAcrossAFleet(b *testing.B) {
	const branches, views = 2400, 100
	dialogues := make([]*dialogue, branches)
	for i := range dialogues {
		dialogues[i] = newDialogue()
	}
	var requests [views]*Request
	var pages [views][]byte
	for view := range views {
		for _, d := range dialogues {
			d.carry(d.next(10, fmt.Sprint("/", view)))
		}
	}
	for view, d := 0, dialogues[0]; view < views; view++ {
		request, reply := d.next(0, fmt.Sprint("/", view))
		body, exchange, _ := d.caller.Ask(request)
		requests[view], pages[view] = request, must(must(d.callee.Hear(body, &Request{})).Write(reply))
		exchange.Drop()
	}
	for b.Loop() {
		view := rand.N(views)
		_, exchange, _ := dialogues[rand.N(branches)].caller.Ask(requests[view])
		must(0, exchange.Read(pages[view], &Reply{}))
		exchange.Drop()
	}
}
