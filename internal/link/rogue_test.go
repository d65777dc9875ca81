package link

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/pki"
)

// These tests have a branch that takes more than its share.

// dialRogue returns a branch's end of a connection to port 1, which serves no call to its end.
func (bed *testbed) dialRogue(socket *socket) session {
	identity := must(pki.Load(must(bed.authority.Issue("rogue", pki.DefaultLifetime))))
	mute := serveFunc(func(ctx context.Context, _ []byte, _ func([]byte) error) error { <-ctx.Done(); return nil })
	d := &dialer{
		config: DialConfig{Identity: identity, NewHandler: func() Handler { return mute }},
		tls:    must(identity.ClientTLS()), mux: newMux(plainSocket{socket}, nil), metrics: newMetrics(nil),
	}
	d.tls.NextProtos, d.transport = protocols, newTransport(d.mux)
	bed.t.Cleanup(func() {
		d.mux.close("")
		d.transport.Close()
		d.running.Wait()
	})
	return must(d.connect(bed.t.Context(), "127.0.0.1:1"))
}

// One branch on a 2 Mb/s link asks for a request again and again, and
// acknowledges one packet in eight. Every other link loses nothing.
func TestOneLinkCannotSetTheFleetsLoss(t *testing.T) {
	const healthy = 300
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		newLine := func(s shape) *line { return &line{shape: s, random: rand.New(rand.NewPCG(1, 1))} }
		identity := func(name string) *pki.Identity {
			return must(pki.Load(must(bed.authority.Issue(name, pki.DefaultLifetime))))
		}
		good, seen := shape{kbps: 2000, delay: 100 * time.Millisecond}, 0
		bad := good
		bad.drop = func(int) bool { seen++; return seen > 40 && seen%8 != 0 }
		down := []*line{healthy: newLine(bad)}
		for i := range healthy {
			down[i] = newLine(good)
		}
		socket := bed.open(1, nil)
		socket.line = func(port int) *line { return down[port-branchPort] }
		l := must(listen(plainSocket{socket}, ListenConfig{
			Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))), Admit: func(string, *x509.Certificate) (int, error) { return good.kbps, nil },
		}))
		defer l.Close()
		var conns []*Conn
		for i := range healthy {
			config := DialConfig{Identity: identity(fmt.Sprint("b", i)), Coordinators: []string{"127.0.0.1:1"}, NewHandler: func() Handler { return serveFunc(supply) }}
			socket := bed.open(branchPort+i, newLine(good))
			running.Go(func() { _ = dial(t.Context(), socket, config) })
			time.Sleep(time.Millisecond)
		}
		for range healthy {
			conns = append(conns, bed.accept(l))
		}
		// cost is what one question takes on a healthy link, towards the branch.
		cost := func() int64 {
			before := down[0].flow().Bytes
			for _, c := range conns {
				c.Call(t.Context(), Request{Body: order(3000, 1, 500)})
			}
			time.Sleep(time.Second)
			return down[0].flow().Bytes - before
		}
		time.Sleep(20 * time.Second)
		oddsBefore, costBefore := l.loss.odds(), cost()

		rogue := bed.dialRogue(bed.open(branchPort+healthy, newLine(good)))
		conn := bed.accept(l)
		for call := range uint64(2) { // two polls, each given up after 30 s
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			conn.Call(ctx, Request{Body: make([]byte, 4)})
			for ctx.Err() == nil {
				rogue.inject(need{call: call}.encode())
				rogue.inject(chunk{call: 99}.encode())
				time.Sleep(time.Millisecond)
			}
			cancel()
		}
		oddsAfter, costAfter := l.loss.odds(), cost()
		t.Logf("the fleet's odds went from %.4f to %.4f, and a request of 3,000 bytes on a healthy link from %d to %d bytes", oddsBefore, oddsAfter, costBefore, costAfter)
		if oddsAfter.loss > 0.01 || oddsAfter.again > 0.5 || costAfter > costBefore*5/4 {
			t.Error("one link has set the odds of all")
		}
	})
}

// What the coordinator sends takes its port and its processor, and memory until it is acknowledged.
func TestABranchCannotDrawAFloodOfAnswers(t *testing.T) {
	for name, frame := range map[string]func(i int) []byte{
		"grants":  func(int) []byte { return make(working, maxWorking).encode() },
		"timings": func(i int) []byte { return trainPart{1 + i/3, trainPackets - 3 + i%3}.encode() },
		"beats":   func(int) []byte { return report{16, 1, 0}.encode() },
	} {
		c, start := unconnected(t, unopened()), time.Now()
		c.Call(t.Context(), Request{Paged: true, Deliver: func([]byte, error) {}})
		c.mu.Lock()
		c.port.overflowAt = start
		for i := range firstWindow {
			must(0, c.receive(start, chunk{index: i, left: 100 - i, data: []byte{0}}))
		}
		before := c.codec.tracked
		for i := range 1000 {
			now, f := start.Add(time.Duration(i)*time.Millisecond), frame(i)
			must(0, c.read(now, append(appendNumbers(nil, 0, 0, 0, 0, 0, len(f)), f...), false))
			c.step(now)
		}
		drawn := c.codec.tracked - before
		if c.mu.Unlock(); drawn > 2*(retriesAtOnce+retriesPerSecond)+allProbes {
			t.Errorf("1,000 packets in a second drew %d %s", drawn, name)
		}
	}
}

// An acknowledgement does not wait for its turn at the port, and a branch can ask for any number of them.
func TestABranchCannotCrowdOthersOutOfThePort(t *testing.T) {
	c, start := unconnected(t, unopened()), time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.port.limit = leastCapacity
	for i := range 10_000 {
		now, other := start.Add(time.Duration(i)*time.Second/5000), portTurn{port: c.port}
		if c.transmitUntracked(now, c.route, nil); i%100 == 0 && !other.take(now, 100) && other.at.Sub(now) > portSlot {
			t.Fatalf("after %v another link waits for %v", now.Sub(start), other.at.Sub(now))
		}
	}
}

func TestABranchThatAcknowledgesNothingIsDropped(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		rogue, c := bed.dialRogue(bed.open(branchPort, &bed.up)), bed.accept(l)
		bed.down.set(lan.losing(1))
		for start := time.Now(); c.Err() == nil; time.Sleep(time.Second) {
			now := rogue.enter()
			rogue.transmitUntracked(now, rogue.route, nil)
			if rogue.leave(now); time.Since(start) > idleTimeout+2*beatEvery {
				t.Fatal("the connection is still open")
			}
		}
	})
}

func TestTheFleetsLossFollowsTheLinks(t *testing.T) {
	for _, links := range []int{12, 2400, 16384} {
		var fleet fleetLoss
		parts, random := make([]tally, links), rand.New(rand.NewPCG(1, 1))
		for range links {
			fleet.join()
		}
		for _, loss := range []float64{0.001, 0.05, 0.005} {
			// Each link pools its news ten packets at a time.
			for range max(3*fleetHorizon/links/10, 3) {
				for i := range parts {
					news := tally{packets: 10}
					for range 10 {
						if random.Float64() < loss {
							news.lost++
						}
					}
					parts[i] = fleet.pool(parts[i], news)
				}
			}
			if got := fleet.odds().loss; got < loss*0.7 || got > loss*1.3+0.002 {
				t.Errorf("%d links lose %v, and the estimate is %v", links, loss, got)
			}
		}
		for _, part := range parts {
			fleet.leave(part)
		}
		if fleet.sum.packets > 0.01 {
			t.Errorf("links that have ended still count for %+v", fleet.sum)
		}
	}
}

func TestAReplyBeyondItsLimitFailsOnlyItsCall(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for _, paged := range []bool{false, true} {
			fetch(t, c, Request{Body: order(0, 1, 5000), Paged: paged, MaxReply: 5000})
			if _, err := c.Call(t.Context(), Request{Body: order(0, 1, 5001), Paged: paged, MaxReply: 5000}).Next(t.Context()); !errors.Is(err, ErrTooLong) {
				t.Errorf("paged %t: got %v", paged, err)
			}
		}
		fetch(t, c, Request{Body: order(0, 5, 5000), Paged: true, MaxReply: 5000})
		if c.mu.Lock(); c.unread != 0 {
			t.Errorf("%d bytes are still counted as unread", c.unread)
		}
		c.mu.Unlock()
	})
}

// One small piece for each block of a long reply takes far more memory than it has bytes.
func TestUnfinishedRepliesHoldBoundedMemory(t *testing.T) {
	c := unconnected(t, unopened())
	shard, failed := make([]byte, minShard), 0
	for range 20 {
		call := c.Call(t.Context(), Request{})
		c.mu.Lock()
		for block := range maxShards / blockShards {
			must(0, c.receive(time.Now(), piece{header: header{call: call.id}, size: MaxMessage, block: block, data: shard}))
		}
		if errors.Is(call.err, ErrTooLong) {
			failed++
		}
		c.mu.Unlock()
	}
	if failed < 5 || failed > 12 {
		t.Errorf("%d of 20 calls of about 4 MB failed, within a limit of %d MB", failed, maxUnread>>20)
	}
}

func TestASecondReplyToAnUnpagedCallIsIgnored(t *testing.T) {
	c := unconnected(t, unopened())
	call := c.Call(t.Context(), Request{})
	for _, reply := range []string{"first", "first", "other"} {
		// A second message would block, since the caller has not read the first.
		if len(call.inbox) > 0 && call.err == nil {
			t.Fatal("the call is still open after its reply")
		}
		c.mu.Lock()
		must(0, c.receive(time.Now(), piece{header: header{call: call.id}, size: len(reply), data: []byte(reply)}))
		c.mu.Unlock()
	}
	if got, err := call.Next(t.Context()); string(got) != "first" || err != nil {
		t.Errorf("the reply is %q, with error %v", got, err)
	}
	if got, err := call.Next(t.Context()); err != io.EOF {
		t.Errorf("after the reply came %q, with error %v", got, err)
	}
}
