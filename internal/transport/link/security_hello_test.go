package link

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// raceHello has a stranger send copies of all a branch's packets ahead of them, from its hello on, and pass on what comes back.
// Once it has the connection it passes on only short packets, so probes are answered and a long request never arrives.
// It returns how such a call ends. The stranger also sends its copies from so many decoys.
func raceHello(t *testing.T, bed *testbed, forges bool, decoys int) error {
	own, short := bed.open(branchPort, &bed.up), &line{shape: lan, random: rand.New(rand.NewPCG(4, 4))}
	thief, coordinator := bed.open(2000, short), bed.open(1, &bed.down)
	coordinator.line = func(to int) *line {
		if to >= thief.addr.Port {
			return short
		}
		return &bed.down
	}
	l := must(listen(udp.Plain{PacketConn: coordinator}, ListenConfig{Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))), Admit: bed.admit}))
	defer l.Close()

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	var withholds atomic.Bool
	sockets := []*socket{thief}
	for i := range decoys {
		sockets = append(sockets, bed.open(2001+i, short))
	}
	for _, s := range sockets {
		running.Go(func() {
			for {
				select {
				case p := <-s.inbox:
					from := net.Addr(s.addr)
					if forges {
						from = coordinator.addr
					}
					if !withholds.Load() || len(p.data) < 200 {
						own.inbox <- packet{p.data, from}
					}
				case <-ctx.Done():
					return
				}
			}
		})
	}
	own.watch(func(packet []byte) {
		copiers := sockets[:1]
		if packet[0] >= protocol.Untracked && packet[0] <= protocol.Awaited {
			copiers = sockets
		}
		after(0, func() {
			for _, s := range copiers {
				must(s.WriteTo(packet, coordinator.addr))
			}
		})
	})
	defer own.watch(nil)
	must(bed.newTarget(must(pki.Load(must(bed.authority.Issue("b0", time.Hour)))), own, supply).connect(ctx, nil))
	c := bed.accept(l)
	if c.RemoteAddr().String() != thief.addr.String() {
		t.Fatalf("the stranger has lost the race to %v", c.RemoteAddr())
	}
	withholds.Store(true)
	patience, giveUp := context.WithTimeout(ctx, 15*time.Second)
	defer giveUp()
	_, err := c.Call(patience, Request{Body: order(1000, 1, 100)}).Next(patience)
	return err
}

// A coordinator answers a hello at the address that it first came from. This stranger forges nothing, and passes nothing on.
func TestAStrangerWhoRacesEveryHelloCannotKeepABranchOut(t *testing.T) {
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		l, own, thief := bed.listen(1), bed.open(branchPort, &bed.up), bed.victim()
		own.watch(func(packet []byte) { after(0, func() { must(thief.WriteTo(packet, l.Addr())) }) })
		defer own.watch(nil)
		target := bed.newTarget(must(pki.Load(must(bed.authority.Issue("b0", time.Hour)))), own, supply)
		var err error
		for range 10 {
			_, err = target.connect(t.Context(), nil)
			if err == nil {
				return
			}
		}
		t.Errorf("the link is sound, and the last of ten dials ends with: %v", err)
	})
}

func TestAStrangerWhoRacesAHelloCannotWithholdCalls(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		forges bool
		decoys int
	}{
		"from one address":                  {},
		"from many addresses":               {decoys: 50},
		"forging the coordinator's address": {forges: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, fastest, func(t *testing.T, bed *testbed) {
				if err := raceHello(t, bed, test.forges, test.decoys); err != nil {
					t.Errorf("the link is sound, and a call ends with: %v", err)
				}
			})
		})
	}
}

// A revoked branch still has the fleet's secret. It opens each envelope, and sends the content ahead.
func TestAHolderOfTheSecretCannotKeepABranchOut(t *testing.T) {
	if knownbug.Open(t, 120, "ten dials have failed") {
		return
	}
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		l, own, thief := bed.listen(1), bed.open(branchPort, &bed.up), bed.victim()
		own.watch(func(packet []byte) {
			if _, datagram, genuine := l.mux.envelopes.open(packet, nil); genuine {
				packet = datagram
			}
			after(0, func() { must(thief.WriteTo(packet, l.Addr())) })
		})
		defer own.watch(nil)
		target := bed.newTarget(must(pki.Load(must(bed.authority.Issue("b0", time.Hour)))), own, supply)
		for range 10 {
			if _, err := target.connect(t.Context(), nil); err == nil {
				return
			}
		}
		t.Error("the link is sound, and ten dials have failed")
	})
}

// A copy in the branch's own name overtakes other packets, which then seem lost.
func TestAForgerWhoHastensSomePacketsDoesNotSlowALink(t *testing.T) {
	if knownbug.Open(t, 120, "a reply of 0.8 s of the link took") {
		return
	}
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		c, n := bed.connect(supply), 0
		coordinator, from := c.mux.socket.(*carrier).Socket.(udp.Plain).PacketConn.(*socket), bed.branch.LocalAddr()
		bed.branch.watch(func(data []byte) {
			n++
			if n%8 == 0 {
				coordinator.inbox <- packet{data, from}
			}
		})
		defer bed.branch.watch(nil)
		for range 10 {
			time.Sleep(5 * time.Second)
			if took := fetch(t, c, Request{Body: order(80, 1, 200e3)}); took > 3*time.Second {
				t.Fatalf("a reply of 0.8 s of the link took %v", took)
			}
		}
	})
}
