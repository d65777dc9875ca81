package protocol

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

var hostileSeeds = flag.Int("hostile", 20, "how many seeds the tests of hostile branches and links try")

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// lie returns a frame that is well formed, and aimed at a call that is open.
func lie(random *rand.Rand, c *Caller) frame {
	number := func() int {
		return pick(random, 0, 1, 2, minRate, slowestRate, maxRate, math.MaxInt32, random.IntN(1e6))
	}
	call := c.calls[random.IntN(len(c.calls))]
	h := header{call.id, flags(random.IntN(16) << priorityShift), call.taken + bit(call.paged)*random.IntN(3)}
	switch random.IntN(6) {
	case 0:
		return report{float64(number()), float64(number()), float64(number()) / shareParts, float64(number()) / shareParts, number(), [slots]int{number(), number(), slots - 1: number()}, random.IntN(2) == 0, random.IntN(2) == 0}
	case 1:
		return status{call.id}
	case 2:
		return piece{h, 3 * minShard, random.IntN(3 + maxParity), make([]byte, minShard), delay{}}
	case 3:
		return piece{header: h}
	}
	return pick[frame](random, padding(0), padding(1), padding(maxShard), response{}, Challenge{}, grant{}, beat{})
}

// The branch lies in every frame and acknowledgement, but keeps its connection.
func TestNoLieBreaksACallerOrHasItSendBeyondTheRoster(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*hostileSeeds) {
		random, sent, now := rand.New(rand.NewPCG(seed, 1)), 0, time.Duration(0)
		kbps, fleet := pick(random, 128, 2000, 64_000), NewFleet(0.5, 0, 0)
		c := NewCaller(0, Config{RTT: pick(random, 0, time.Second), Send: func(p Packet) { sent += len(p.Body) + SealBytes }}, fleet, "b", kbps)
		pause, number := pick(random, time.Millisecond, 30*time.Millisecond, time.Second), uint32(0)
		for step := 0; step < 3000 && c.err == nil; step++ {
			for len(c.calls) < 4 {
				c.Call(now, Request{Body: make([]byte, pick(random, 0, 80, 30_000)), Priority: Priority(random.IntN(4)), Paged: random.IntN(2) == 0, Deliver: func([]byte, error) {}})
			}
			c.calls[0].Resume(now)
			for end := now + time.Duration(random.Int64N(int64(pause))); now < end; {
				now = min(c.Advance(now), end)
			}
			if len(c.calls) == 0 {
				continue
			}
			a := ack{
				newest: c.tracked - min(uint32(random.IntN(3)), c.tracked), missing: pick(random, 0, 0, random.Uint64()>>1, math.MaxInt64),
				arrived: pick(random, 0, uint16(now/timeUnit), uint16(random.Uint32())), delay: pick(random, 0, pause, maxDelay), slowed: random.IntN(2) == 0,
			}
			number += pick[uint32](random, 1, 1, 100)
			c.Receive(now, Packet{Type: byte(Untracked + random.IntN(3)), Number: number, Body: lie(random, c).appendTo(a.appendTo(nil))})
			s := c.Stats(now)
			for _, figure := range []float64{s.Up, s.Down, s.UpCredit, s.DownCredit, s.Share, s.RTT.Seconds()} {
				if !(figure >= 0 && figure < 1e10) || min(s.Up, s.Down) == 0 || max(s.Up, s.Down) > float64(kbps)*BytesPerKbit {
					t.Fatalf("seed %d: the link has %+v", seed, s)
				}
			}
		}
		if most := now.Seconds()*float64(kbps)*BytesPerKbit + 50e3; float64(sent) > most || c.err != nil {
			t.Errorf("seed %d: %d bytes were sent where the link carries %.0f, and the connection has the error %v", seed, sent, most, c.err)
		}
		c.Stop(io.EOF)
		if c.unread != 0 || fleet.links.Load() != 0 || fleet.Troubled() != 0 {
			t.Errorf("seed %d: it has left %d bytes unread, and %d of %d links in trouble", seed, c.unread, fleet.Troubled(), fleet.links.Load())
		}
	}
}

// Three coordinators make all kinds of calls, and cancel some. The link loses, repeats, reorders and replays packets, and is cut now and then.
func TestEveryCallEndsWithItsOwnReplyOnAHostileLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*hostileSeeds) {
		random := rand.New(rand.NewPCG(seed, 2))
		kbps := pick(random, 128, 2000)
		r := newRig(t, netmodel.Shape{Kbps: kbps, RTT: pick(random, time.Millisecond, 600*time.Millisecond), Loss: pick(random, 0, 0.01, 0.15)}, kbps, 3)
		// A request has a number, how many pages it wants and their size. Each page is noise from those.
		page := func(request []byte, i int) []byte {
			return noise(uint64(binary.BigEndian.Uint32(request))<<8+uint64(i), int(binary.BigEndian.Uint16(request[5:])))
		}
		var cutUntil [2]time.Duration
		hostile, open, requests, served := true, 0, [][]byte{}, map[uint32]bool{}
		later := func(d time.Duration, run func()) {
			i := sort.Search(len(r.events), func(i int) bool { return r.events[i].at > r.now+d })
			r.events = slices.Insert(r.events, i, event{r.now + d, run})
		}
		for i, e := range r.ends {
			send := e.config.Send
			e.config.Send = func(p Packet) {
				p.Body = slices.Clone(p.Body)
				luck := random.IntN(20)
				if hostile && luck < 2 {
					later(pick(random, 20*time.Millisecond, time.Second, 30*time.Second), func() { send(p) })
				}
				if r.now >= cutUntil[i%2] && (!hostile || luck > 0) {
					send(p)
				}
			}
			if s, ok := e.role.(*Server); ok {
				s.serve = func(j *Job) {
					id, request, sent := binary.BigEndian.Uint32(j.Request), j.Request, 0
					if served[id] || !bytes.Equal(request, requests[id]) {
						t.Fatalf("seed %d: request %d is damaged, or served twice", seed, id)
					}
					served[id] = true
					var work func()
					work = func() {
						for ; sent < int(request[4]) && j.HasRoom(); sent++ {
							must(0, j.Send(r.now, page(request, sent)))
						}
						if sent == int(request[4]) || j.Over() {
							j.Finish(r.now, nil)
						} else {
							later(time.Second, work)
						}
					}
					later(pick(random, 0, 2*time.Second), work)
				}
			}
		}
		for id := range 60 {
			paged, got := random.IntN(3) == 0, 0
			request := noise(uint64(id), pick(random, 7, 80, maxShard, maxShard+1, 9000))
			binary.BigEndian.PutUint32(request, uint32(id))
			binary.BigEndian.PutUint16(request[5:], pick[uint16](random, 0, 500, maxShard, maxShard+1, 5000))
			request[4] = 1
			if paged {
				request[4] = pick[byte](random, 0, 2, 30)
			}
			requests, open = append(requests, request), open+1
			var call *Call
			call = pick(random, r.callers...).Call(r.now, Request{Body: request, Priority: Priority(random.IntN(4)), Paged: paged, Deliver: func(m []byte, err error) {
				if err == nil && !bytes.Equal(m, page(request, got)) || err == io.EOF && got != int(request[4]) || err != nil && err != io.EOF && err != errCancelled {
					t.Fatalf("seed %d: after %d pages call %d got %d wrong bytes, or the error %v", seed, got, id, len(m), err)
				}
				got, open = got+1, open-bit(err != nil || !paged)
				later(pick(random, 0, time.Second), func() { call.Resume(r.now) })
			}})
			if random.IntN(5) == 0 {
				later(pick(random, 0, time.Second), func() { call.Cancel(errCancelled) })
			}
			if id%20 == 10 {
				cutUntil[random.IntN(2)] = r.now + 4*time.Second
			}
			r.run(pick(random, time.Millisecond, 3*time.Second))
		}
		hostile = false
		for end := r.now + time.Hour; open > 0 && r.now < end; {
			r.run(time.Second)
		}
		r.run(ShareWindow)
		for _, e := range r.ends {
			if s, ok := e.role.(*Server); ok && (open != 0 || len(s.jobs)+s.serving+s.held+len(s.queue) > 0) {
				t.Errorf("seed %d: %d calls are open, and the branch has %d jobs, serves %d and holds %d bytes", seed, open, len(s.jobs), s.serving, s.held)
			}
		}
	}
}

var errCancelled = errors.New("cancelled")
