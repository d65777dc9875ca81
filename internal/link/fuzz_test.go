package link

import (
	"bufio"
	"bytes"
	"context"
	"reflect"
	"testing"
	"time"

	"golang.org/x/time/rate"
)

func sampleFrames() [][]byte {
	frames := [][]byte{
		piece{size: 5, data: []byte("hello")}.encode(),
		piece{header: header{1, flagFailed, time.Second}, size: 2, index: 1, data: []byte("no")}.encode(),
		beat{ledger{3, []uint64{0, 2}}, 16000, 0.5, time.Second, odds{0.01, 0.5}, report{128, 2, 7}, true}.encode(),
		need{0, []span{{0, 1}, {5, 9}}}.encode(), need{call: 2}.encode(), working{0, 1}.encode(), report{2000, 2, 40}.encode(),
	}
	for _, p := range pieces(newOutgoing(header{call: 2}, noise(1, 300), code{150, 2}))[1:] {
		frames = append(frames, p.encode())
	}
	return frames
}

func FuzzDecode(f *testing.F) {
	for _, frame := range sampleFrames() {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		frame, err := decode(datagram)
		if err != nil || frame == nil {
			return
		}
		again, err := decode(frame.(interface{ encode() []byte }).encode())
		if err != nil || !reflect.DeepEqual(frame, again) {
			t.Errorf("%+v came back as %+v, with error %v", frame, again, err)
		}
	})
}

func unconnected(e *endpoint, r role) {
	e.role, e.metrics, e.path = r, newMetrics(nil), newPath(assumedRate, time.Second)
	e.pacer = newPacer(time.Now(), DefaultShare)
}

// FuzzRoles plays any run of frames, each after a byte of length, to both ends of a connection.
func FuzzRoles(f *testing.F) {
	var script []byte
	for _, frame := range sampleFrames() {
		script = append(append(script, byte(len(frame))), frame...)
	}
	f.Add(script)
	f.Fuzz(func(t *testing.T, script []byte) {
		ctx, cancel := context.WithCancel(t.Context())
		s := &server{ctx: ctx, handler: serveFunc(echo), endpoint: endpoint{uplink: new(uplink)}, admitted: make(chan struct{}), jobs: map[uint64]*job{}}
		defer s.handlers.Wait()
		defer cancel()
		unconnected(&s.endpoint, s)
		s.user = s.uplink.user(time.Now(), "")
		c := &Conn{listener: &Listener{config: ListenConfig{Share: DefaultShare}, asks: rate.NewLimiter(1, 1), probes: rate.NewLimiter(1, 1)}, calls: map[uint64]*Call{}, retries: rate.NewLimiter(1, 1), reported: report{128, 1, 0}}
		c.listener.loss.join()
		unconnected(&c.endpoint, c)
		c.upMeter, c.port = c.pacer.all, newPort(time.Now(), nil)
		for i := range 3 {
			c.Call(ctx, Request{Body: make([]byte, 2000*i), Paged: i == 1})
		}

		for now := time.Now(); len(script) > 0; now = now.Add(400 * time.Millisecond) {
			end := min(1+int(script[0]), len(script))
			datagram := script[1:end]
			script = script[end:]
			for _, e := range []*endpoint{&s.endpoint, &c.endpoint} {
				frame, err := decode(datagram)
				if p, ok := frame.(piece); ok && e == &s.endpoint {
					p.flags &^= flagPaged // there is no QUIC here to open a stream
					frame = p
				}
				e.mu.Lock()
				if err == nil {
					_ = e.role.receive(now, frame)
				}
				_, alarm := e.step(now, nil)
				if e.mu.Unlock(); !alarm.After(now) {
					t.Fatalf("the sending loop would spin: its next step is %v from now", alarm.Sub(now))
				}
			}
		}
	})
}

func FuzzReadPage(f *testing.F) {
	f.Add([]byte("\x06abc\x00\x05no"))
	f.Add(appendNumbers(nil, 2*MaxMessage))
	f.Fuzz(func(t *testing.T, stream []byte) {
		call, r := &Call{conn: &Conn{}, maxReply: MaxMessage}, bufio.NewReader(bytes.NewReader(stream))
		for {
			page, err := call.readPage(r, Exempt)
			if err != nil {
				return
			}
			if !bytes.Contains(stream, page) {
				t.Fatalf("the page %q is not in the stream", page)
			}
		}
	})
}
