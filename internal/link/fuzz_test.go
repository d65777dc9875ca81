package link

import (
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
		beat{ledger{3, []uint64{0, 2}}, 16000, 0.5, time.Second, odds{0.01, 0.5}, report{128, 2, 7}, true, noise(1, tokenBytes), 2400}.encode(),
		need{0, []span{{0, 1}, {5, 9}}}.encode(), need{call: 2}.encode(), working{0, 1}.encode(), queued{2}.encode(), report{2000, 2, 40}.encode(),
		chunk{1, 0, 1, 0, []byte("ge")}.encode(), chunk{1, 0, 0, 2, []byte("pa")}.encode(), chunk{1, flagLast, 2, 0, nil}.encode(),
		trainPart{1, 7}.encode(), timing{1, time.Second, time.Second, true}.encode(), grant{1, 100}.encode(), challenge{1, 2}.encode(), response{1, 2}.encode(), closeFrame{code: codeReplaced, reason: "bye"}.encode(),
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

// A deadSocket sends nothing.
type deadSocket struct{ plainSocket }

func (deadSocket) write([]byte, route)            {}
func (deadSocket) read(func([]byte, route)) error { return nil }

// unopened returns a listener without a network.
func unopened() *Listener {
	return &Listener{
		config: ListenConfig{Share: DefaultShare}, mux: newMux(deadSocket{}, newBlock(make([]byte, 32))), metrics: newMetrics(nil),
		port: newPort(time.Now(), nil), asks: rate.NewLimiter(1, 1), probes: rate.NewLimiter(1, 1),
	}
}

func (e *endpoint) initUnconnected(t testing.TB, l *Listener, r role) {
	e.metrics, e.codec.ours = l.metrics, newAEAD(make([]byte, 32))
	e.init(l.mux, route{}, r, newPath(assumedRate, time.Second), DefaultShare)
	t.Cleanup(func() { e.close(codeClosed, "") })
}

func unconnected(t testing.TB, l *Listener) *Conn {
	c := &Conn{listener: l, retries: rate.NewLimiter(retriesPerSecond, retriesAtOnce), reported: report{128, 1, 0}, expiry: time.NewTimer(time.Hour)}
	l.loss.join()
	c.port = l.port
	c.initUnconnected(t, l, c)
	c.upMeter = c.pacer.all
	return c
}

// FuzzRoles plays any run of packet bodies, each after a byte of length, to both ends of a connection.
func FuzzRoles(f *testing.F) {
	var script []byte
	for i, frame := range sampleFrames() {
		body := append(appendNumbers(nil, min(i, 3), i%2, 100, 0, i, len(frame)), frame...)
		script = append(append(script, byte(len(body))), body...)
	}
	f.Add(script)
	f.Fuzz(func(t *testing.T, script []byte) {
		l := unopened()
		s := &server{handler: serveFunc(echo), admitted: make(chan struct{}), jobs: map[uint64]*job{}, handshake: func() traffic { return traffic{} }}
		t.Cleanup(s.wait)
		s.uplink = new(uplink)
		s.user = s.uplink.user(time.Now(), "")
		s.initUnconnected(t, l, s)
		c := unconnected(t, l)
		for i := range 3 {
			c.Call(context.Background(), Request{Body: make([]byte, 2000*i), Paged: i == 1})
		}

		for now := time.Now(); len(script) > 0; now = now.Add(400 * time.Millisecond) {
			end := min(1+int(script[0]), len(script))
			body := script[1:end]
			script = script[end:]
			for _, e := range []*endpoint{&s.endpoint, &c.endpoint} {
				e.mu.Lock()
				if e.ctx.Err() == nil {
					_ = e.read(now, body, true)
				}
				if e.ctx.Err() == nil {
					e.step(now)
				}
				spins := e.ctx.Err() == nil && !e.alarm.After(now)
				if e.mu.Unlock(); spins {
					t.Fatal("the next step is due at once")
				}
			}
		}
	})
}

// FuzzPages plays any chunks, of three bytes each, to a paged call.
func FuzzPages(f *testing.F) {
	f.Add([]byte{1, 0, 2, 0, 2, 2, 2, 0, byte(flagLast)})
	f.Fuzz(func(t *testing.T, script []byte) {
		c, delivered, ended := unconnected(t, unopened()), 0, false
		var firstSent [256][]byte // by index
		call := c.Call(context.Background(), Request{Paged: true, MaxReply: 100, Deliver: func(page []byte, err error) {
			if ended || len(page) > 100 || !bytes.HasPrefix(bytes.Join(firstSent[:], nil)[delivered:], page) {
				t.Errorf("got %q and error %v; the call had ended: %v", page, err, ended)
			}
			delivered, ended = delivered+len(page), err != nil
		}})
		for sent := 0; len(script) >= 3; script = script[3:] {
			k := chunk{call.id, flags(script[2] &^ kindMask), int(script[0]), int(script[1]), noise(uint64(len(script)), int(script[2]&kindMask))}
			if firstSent[k.index] == nil && k.index < firstWindow {
				firstSent[k.index] = append([]byte{}, k.data...)
			} else if k.index >= firstWindow {
				k.data = nil // whether it is within the window depends on the grants
			}
			now := c.enter()
			_ = c.receive(now, k)
			if sent += len(k.data); delivered > sent || c.unread < 0 || c.unread > sent {
				t.Errorf("of %d bytes, %d are delivered and %d unread", sent, delivered, c.unread)
			}
			c.leave(now)
			call.Resume()
		}
	})
}
