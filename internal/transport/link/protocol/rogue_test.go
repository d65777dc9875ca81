package protocol

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// These tests have a branch that says whatever it likes.

// unconnected returns a caller on a link of 128 Kb/s, which counts what it sends if sent is not nil.
func unconnected(sent *int) *Caller {
	return NewCaller(0, Config{RTT: time.Second, HeaderBytes: IPv4Bytes, Send: func(p Packet) {
		if sent != nil {
			*sent += len(p.Body) + SealBytes + IPv4Bytes
		}
	}}, NewFleet(0.5, 0, 0), "b", 128)
}

func packetOf(packetType byte, number uint32, f frame) Packet {
	return Packet{Type: packetType, Number: number, Body: f.appendTo(ack{}.appendTo(nil))}
}

// What the coordinator sends takes its port and its processor, and memory until it is acknowledged.
func TestABranchCannotDrawAFloodOfAnswers(t *testing.T) {
	for name, frame := range map[string]func(i int) frame{
		"acknowledgements": func(int) frame { return padding(1) },
		"grants":           func(i int) frame { return piece{header: header{page: i}, size: 1, data: []byte{0}} },
		"repairs":          func(int) frame { return status{} },
		"tests": func(i int) frame {
			return report{rate: minRate + float64(i%2)*maxRate, usual: minRate + float64(i%2)*slowestRate, part: 1, due: 1}
		},
	} {
		var sent int
		c := unconnected(&sent)
		call := c.Call(0, Request{Body: make([]byte, 100e3), Paged: true, Deliver: func([]byte, error) {}})
		const packets, lasts = 10_000, 10 * time.Second
		for i := range packets {
			now := time.Duration(i) * lasts / packets
			body := frame(i).appendTo(ack{newest: c.tracked, missing: 1<<windowPackets - 1, slowed: i%2 == 0}.appendTo(nil))
			c.Receive(now, Packet{Type: Awaited, Number: uint32(2*i + 2), Body: body})
			call.Resume(now)
			c.Advance(now)
		}
		if sent > int(lasts.Seconds()*slowestRate)+paceBurst || c.err != nil {
			t.Errorf("%s: %d packets drew %d bytes, more than the link carries, or an end: %v", name, packets, sent, c.err)
		}
	}
}

// A fast link carries a great many packets, so they are counted too. The branch says that it has lost all that it is sent.
func TestABranchOnAFastLinkCannotDrawAFloodOfPackets(t *testing.T) {
	for name, frame := range map[string]func(i int) frame{
		"grants":  func(i int) frame { return piece{header: header{page: i % 50}, size: 1, data: []byte{0}} },
		"repairs": func(int) frame { return status{} },
		"tests": func(i int) frame {
			return report{rate: minRate + float64(i%2)*maxRate, usual: minRate + float64(i%2)*slowestRate, part: 1, due: 1}
		},
	} {
		drawn := 0
		c := NewCaller(0, Config{RTT: time.Second, HeaderBytes: IPv4Bytes, Send: func(Packet) { drawn++ }}, NewFleet(0.5, 0, 0), "b", 64_000)
		c.Call(0, Request{Body: make([]byte, 80), Paged: true, Deliver: func([]byte, error) {}})
		for i := range 1000 {
			now := time.Duration(i) * time.Millisecond
			body := frame(i).appendTo(ack{newest: c.tracked, missing: 1<<windowPackets - 1, slowed: i%2 == 0}.appendTo(nil))
			c.Receive(now, Packet{Type: Tracked, Number: uint32(i + 1), Body: body})
			c.Advance(now)
		}
		if drawn > 300 || c.err != nil {
			t.Errorf("%s: 1,000 packets in a second drew %d, or an end: %v", name, drawn, c.err)
		}
	}
}

// Loss is learned for each link alone, and not while it may be the port's.
func TestOnlyALinksOwnLossBringsItMoreParity(t *testing.T) {
	for troubled, wantMore := range map[int64]bool{0: true, 50: false} {
		r := newRig(t, netmodel.Shape{Kbps: 512, RTT: 200 * time.Millisecond, Loss: 0.03}, 512, 1)
		c := r.callers[0]
		c.fleet.links.Add(100)
		c.fleet.troubled.Add(troubled)
		for range 500 {
			r.fetch(Urgent, 80, 500)
		}
		for _, e := range r.ends {
			if more := parityFor(1, e.way.loss()) > 1; more != wantMore {
				t.Errorf("with %d of 100 links in trouble, the loss is thought to be %v", troubled, e.way.loss())
			}
		}
	}
}

func TestUnfinishedRepliesHoldBoundedMemory(t *testing.T) {
	t.Parallel()
	c, shard, failed := unconnected(nil), make([]byte, minShard), 0
	for range 100 {
		call := c.Call(0, Request{Deliver: func([]byte, error) {}})
		for index := range 1_000_000 / minShard {
			must(0, c.gather(0, piece{header: header{call: call.id}, size: MaxMessage, index: index, data: shard}, 0))
		}
		failed += bit(errors.Is(call.err, ErrTooLong))
	}
	if failed < 45 || failed > 60 {
		t.Errorf("%d of 100 calls of about 1 MB failed, within a limit of %d MB", failed, maxUnread>>20)
	}
	for len(c.calls) > 0 {
		c.calls[0].Cancel(io.EOF)
	}
	if c.unread != 0 {
		t.Errorf("%d bytes are still counted as unread", c.unread)
	}
}

func TestASecondReplyToAnUnpagedCallIsIgnored(t *testing.T) {
	var got []string
	c := unconnected(nil)
	c.Call(0, Request{Deliver: func(reply []byte, err error) { got = append(got, fmt.Sprint(string(reply), err)) }})
	for _, reply := range []string{"first", "first", "other"} {
		must(0, c.gather(0, piece{size: len(reply), data: []byte(reply)}, 0))
	}
	if !slices.Equal(got, []string{"first<nil>"}) {
		t.Errorf("the deliveries are %q", got)
	}
}

func TestRepliesThatAreReadOrRefusedHoldNoMemory(t *testing.T) {
	for _, paged := range []bool{false, true} {
		for limit, want := range map[int]error{5: nil, 4: ErrTooLong} {
			var got []error
			c := unconnected(nil)
			c.Call(0, Request{Paged: paged, MaxReply: limit, Deliver: func(_ []byte, err error) { got = append(got, err) }})
			must(0, c.gather(0, piece{size: 5, data: []byte("hello")}, 0))
			if len(got) != 1 || !errors.Is(got[0], want) || c.unread != 0 {
				t.Errorf("paged %v, with a limit of %d: got %v, and %d bytes are still counted as unread", paged, limit, got, c.unread)
			}
		}
	}
}
