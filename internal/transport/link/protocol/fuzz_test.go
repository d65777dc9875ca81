package protocol

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"testing"
	"time"
)

func sampleFrames() []frame {
	frames := []frame{
		piece{size: 5, data: []byte("hello"), delay: delay{time.Second, time.Minute, true}},
		piece{header: header{1, 0, 1}, size: 2, data: []byte("ge")}, piece{header: header{call: 1}, size: 2, data: []byte("pa")},
		piece{header: header{1, flagLast, 2}, data: []byte{}}, piece{header: header{3, flagFailed, 0}, size: 2, data: []byte("no")},
		beat{openCalls{3, []uint64{0, 2}}, 16000, 0.5, time.Second, time.Second, true, 80, time.Second / 4, &traffic{[slots]int{700}, [slots]int{900}}, 4000}, status{0, 1}, report{2000, 4000, 0.1, 0.5, 40, [slots]int{900}, true, true},
		grant{1, 100}, padding(3), Challenge{1, 2}, response{1, 2}, knock{},
		bundle{{header: header{call: 4}, size: 2, data: []byte("hi")}, {header: header{call: 5}, data: []byte{}}},
	}
	for _, p := range pieces(new(outgoing).reset(header{call: 2}, noise(1, maxShard+1), 0.01))[1:] {
		frames = append(frames, p)
	}
	return append(frames, Closed{Code: CodeReplaced, Reason: "bye"})
}

func FuzzDecode(f *testing.F) {
	for _, frame := range sampleFrames() {
		f.Add(frame.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		frame, err := decode(datagram)
		if err != nil || frame == nil {
			return
		}
		again, err := decode(frame.appendTo(nil))
		if err != nil || !reflect.DeepEqual(frame, again) {
			t.Errorf("%+v came back as %+v, with error %v", frame, again, err)
		}
	})
}

// FuzzRoles plays any run of packet bodies, each after two bytes of length, to both ends of a connection.
// Run it with -fuzzminimizetime 1x, or most of the time goes to shortening inputs.
func FuzzRoles(f *testing.F) {
	var script []byte
	for i, frame := range sampleFrames() {
		body := frame.appendTo(ack{newest: uint32(i / 6), missing: uint64(i % 2), arrived: uint16(1000 * i)}.appendTo(nil))
		script = append(binary.BigEndian.AppendUint16(script, uint16(len(body))), body...)
	}
	f.Add(script)
	f.Fuzz(func(t *testing.T, script []byte) {
		var now time.Duration
		c := unconnected(nil)
		s := NewServer(0, c.config, new(Site), func(j *Job) {
			j.Finish(now, j.Send(now, j.Request))
		})
		for i := range 4 {
			c.Call(0, Request{Body: make([]byte, 20_000*i), Paged: i == 1, Deliver: func([]byte, error) {}})
		}
		for number := uint32(1); len(script) >= 2; number, now = number+1, now+400*time.Millisecond {
			end := min(2+int(binary.BigEndian.Uint16(script)), len(script))
			for _, e := range []*End{&s.End, &c.End} {
				e.Receive(now, Packet{Type: Awaited, Number: number, Body: script[2:end]})
				if e.Advance(now) <= now {
					t.Fatal("the next step is due at once")
				}
			}
			script = script[end:]
		}
	})
}

// FuzzPages plays any pages, of two bytes each, to a paged call.
func FuzzPages(f *testing.F) {
	f.Add([]byte{1, 2, 0, 2, 2, byte(flagLast)})
	f.Fuzz(func(t *testing.T, script []byte) {
		c, delivered, ended := unconnected(nil), 0, false
		var firstSent [256][]byte // by page
		call := c.Call(0, Request{Paged: true, MaxReply: 10, Deliver: func(page []byte, err error) {
			if ended || len(page) > 10 || err == nil && !bytes.Equal(page, firstSent[delivered]) {
				t.Errorf("got %q and error %v; the call had ended: %v", page, err, ended)
			}
			delivered, ended = delivered+1, err != nil
		}})
		for sent := 0; len(script) >= 2; script = script[2:] {
			data := noise(uint64(len(script)), int(script[1]&kindMask))
			p := piece{header: header{call.id, flags(script[1] &^ kindMask), int(script[0])}, size: len(data), data: data}
			if firstSent[p.page] == nil {
				firstSent[p.page] = data
			}
			must(0, c.gather(0, p, 0))
			sent += len(data)
			if c.unread < 0 || c.unread > sent {
				t.Errorf("of %d bytes, %d are unread", sent, c.unread)
			}
			call.Resume(0)
		}
	})
}
