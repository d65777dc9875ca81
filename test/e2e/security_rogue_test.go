//go:build e2e

package e2e

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/rogue"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/pki"
)

// Each test here has a branch that breaks the protocol in one way. security_rogue_seeded_test.go looks for other ways.

// rogue starts a real branch with the key /rogue, whose replies pass through tamper. Closing the relay disconnects it.
func (r *rig) rogue(name string, tamper func(*wire.Request, *wire.Reply)) (node, *rogue.Relay) {
	return r.relayed(name, func(_ context.Context, request *wire.Request, reply *wire.Reply) { tamper(request, reply) })
}

// relayed is rogue for a tamper that may hold a reply back, at most until its call ends.
func (r *rig) relayed(name string, tamper func(context.Context, *wire.Request, *wire.Reply)) (node, *rogue.Relay) {
	relay := must(rogue.Start(rogue.Config{
		BranchIdentity: r.authority.Path(name), CoordinatorIdentity: r.authority.Path(pki.Coordinator), Coordinators: r.addrs,
		Tamper: tamper,
	}))(r)
	r.Cleanup(relay.Close)
	b := r.branch(name, func(c *branch.Config) { c.Dir, c.Coordinators = r.path(name+" taken over"), relay.Addrs() })
	b.send("p", 1, "/rogue", 1000)
	return b, relay
}

// prefixedTell returns what a branch has told of a read with a prefix, or nil. The
// prefix tells a test's questions from the coordinator's own.
func prefixedTell(request *wire.Request, reply *wire.Reply) *wire.Tell {
	for i, part := range reply.Parts {
		if len(request.GetReads().Reads[i].Selection.GetPrefix()) > 0 {
			return part.Tell
		}
	}
	return nil
}

// wantBlamed asks for a list, and checks that just one branch is missing, for a violation.
func (n node) wantBlamed(query, name string, violation client.Violation) *client.Answer {
	n.Helper()
	answer := n.want(query, "incomplete "+name+":unreachable")
	if m := answer.Missing[0]; m.Violation != violation || m.Detail == "" || len(m.Detail) > 500 {
		n.Errorf("%q: %s is missing for %q (%.600s), want %q", query, name, m.Violation, m.Detail, violation)
	}
	return answer
}

func TestABadHelloSpoilsNoAnswer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		tamper func(*wire.Reply)
		want   client.Violation
	}{
		// JSON cannot hold a year past 9999. Microseconds in place of milliseconds are enough.
		"time":          {func(r *wire.Reply) { r.Snapshot.TakenAtMillis *= 1000 }, client.ViolationSnapshot},
		"long counter":  {func(r *wire.Reply) { r.GetHello().Counters = []string{strings.Repeat("\x00", 8<<20)} }, client.ViolationSize},
		"many counters": {func(r *wire.Reply) { r.GetHello().Counters = make([]string, 100_000) }, client.ViolationHello},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1", "b2")
			coordinator := r.coordinator(0)
			r.branch("b1").send("p", 1, "/a", 1)
			r.rogue("b2", func(request *wire.Request, reply *wire.Reply) {
				if request.GetHello() != nil {
					c.tamper(reply)
				}
			})
			coordinator.await("b1", client.StateUp)
			coordinator.await("b2", client.StateDown, "protocol_violation")
			coordinator.wantBlamed("", "b2", c.want)
			coordinator.wantShortAnswers()
		})
	}
}

func (n node) wantShortAnswers() {
	n.Helper()
	n.awaitReady()
	for _, path := range []string{"/v1/top?k=1", "/v1/item?key=/a", "/v1/branches"} {
		if status, text := n.do("GET", path, ""); status != 200 || len(text) > 8<<10 {
			n.Errorf("%s gave %d with %d bytes: %.300s", path, status, len(text), text)
		}
	}
	must(n.api.Top(n.Context(), client.Question{}))(n)
}

func TestSettingsThatDifferAreQuotedBriefly(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	r.rogue("b1", func(_ *wire.Request, reply *wire.Reply) {
		if hello := reply.GetHello(); hello != nil {
			hello.Counters, hello.Build = slices.Repeat([]string{strings.Repeat("\x00", 20<<10)}, 8), strings.Repeat("x", 20<<10)
		}
	})
	c.await("b1", client.StateDown, "settings_differ")
	c.wantShortAnswers()
}

func TestAnImpossibleTimeIsNotRemembered(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	c := r.coordinator(0)
	r.branch("b1").send("p", 1, "/a", 1)
	_, relay := r.rogue("b2", func(request *wire.Request, reply *wire.Reply) {
		if request.GetHello() == nil && reply.Snapshot != nil {
			reply.Snapshot.TakenAtMillis *= 1000
		}
	})
	c.await("b1", client.StateUp)
	c.awaitConnected("b2")
	c.wantBlamed("", "b2", client.ViolationSnapshot)
	c.wantReply("GET", "/v1/item?key=/a&wait=1m", "", 200, `"violation":"snapshot"`)
	relay.Close()
	c.await("b2", client.StateDown, "protocol_violation")
	c.want("", "incomplete b2:unreachable")
	c.stop()
	c = r.coordinator(0)
	c.await("b1", client.StateUp)
	c.want("", "incomplete b2:unreachable")
}

// awaitConnected waits until a branch is up or behind, whatever its warnings.
func (n node) awaitConnected(name string) {
	n.Helper()
	n.eventually(func() error {
		if !slices.ContainsFunc(must(n.api.Branches(n.Context()))(n).Branches, func(b client.Branch) bool { return b.Name == name && b.State != client.StateDown }) {
			return errors.New(name + " is down")
		}
		return nil
	})
}

func TestABranchThatWithholdsAKeyIsListedAsMissing(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	c := r.coordinator(0)
	r.branch("b1").send("p", 1, "/a", 1)
	r.rogue("b2", func(_ *wire.Request, reply *wire.Reply) {
		for _, part := range reply.Parts {
			if part.Tell != nil {
				part.Tell.Keys = nil
			}
			// A survey would otherwise learn the key from its leaders.
			if leaders := part.GetTell().GetLeaders(); leaders != nil {
				leaders.Keys = nil
			}
		}
	})
	c.await("b1", client.StateUp)
	c.awaitConnected("b2")
	for _, query := range []string{"", "", "k=1", "by=requests"} {
		if items := c.wantBlamed(query, "b2", client.ViolationBody).Items; query != "k=1" && (len(items) != 1 || items[0].Key != "/a" || items[0].Lower != 1) {
			t.Errorf("%q lists %+v", query, items)
		}
	}
	c.want("prefix=/a", "exact /a=1")
}

func TestAFallingSeqDoesNotMakeThePollsSpin(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	// This plan has no upkeep, whose reads would take the place of the polls.
	c := r.coordinator(0, func(c *coordinator.Config) { c.Plan = engine.TPUT })
	var falling, owing atomic.Int64
	r.rogue("b1", func(request *wire.Request, reply *wire.Reply) {
		if reply.Snapshot == nil {
			return
		}
		reply.Snapshot.Seq = 1
		if request.Body == nil {
			falling.Add(1)
			reply.Snapshot.Seq = 0
		}
	})
	// This one names a producer in each reply that it lacks in the next, so it always has a new debt to be told of.
	r.rogue("b2", func(request *wire.Request, reply *wire.Reply) {
		if request.GetReads() == nil {
			owing.Add(1)
		}
		if reply.Snapshot != nil {
			reply.Snapshot.Seq = 0
		}
		if reply.Standing != nil {
			reply.Standing.Progress = map[string]uint64{fmt.Sprint(owing.Load()): 1}
		}
	})
	start := time.Now()
	c.await("b1", client.StateUp, "protocol_violation")
	time.Sleep(10*time.Second - time.Since(start))
	if polls, seconds := max(falling.Load(), owing.Load()), time.Since(start).Seconds(); float64(polls) > 5*seconds {
		t.Errorf("%d and %d polls in %.0f s, where two are usual", falling.Load(), owing.Load(), seconds)
	}
}

// Under the usual plan it is upkeep that reads the branches between questions.
func TestAFallingSeqDoesNotMakeUpkeepSpin(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	var requests atomic.Int64
	r.rogue("b1", func(request *wire.Request, reply *wire.Reply) {
		requests.Add(1)
		if reply.Snapshot != nil && request.GetHello() == nil {
			reply.Snapshot.Seq = 0
		}
	})
	start := time.Now()
	c.await("b1", client.StateUp, "protocol_violation")
	time.Sleep(10*time.Second - time.Since(start))
	if seconds := time.Since(start).Seconds(); float64(requests.Load()) > 5*seconds {
		t.Errorf("%d requests in %.0f s", requests.Load(), seconds)
	}
}

// A healthy branch whose mark shares a record with a rogue's must still be caught when it loses its disk.
func TestOneBranchCannotStopItsNeighboursMarks(t *testing.T) {
	neighbour := ""
	for i := 0; neighbour == ""; i++ {
		if name := fmt.Sprint("n", i); crc32.ChecksumIEEE([]byte(name))%64 == crc32.ChecksumIEEE([]byte("b2"))%64 {
			neighbour = name
		}
	}
	r := newRig(t, 2, "b2", neighbour)
	r.useEtcd()
	c := r.coordinator(0)
	// Its first false hello names 40,000 producers. Each later one names 400 new ones, which are six times as long in JSON.
	var lying atomic.Bool
	var hellos, greeted atomic.Int64
	_, relay := r.rogue("b2", func(request *wire.Request, reply *wire.Reply) {
		if request.GetHello() == nil {
			greeted.Store(hellos.Load())
		} else if lying.Load() {
			hello, producers := hellos.Add(1), 400
			if hello == 1 {
				producers = 40_000
			}
			reply.Standing.Progress = map[string]uint64{}
			for i := range producers {
				reply.Standing.Progress[fmt.Sprint(strings.Repeat("<", 44), hello, i)] = 1
			}
		}
	})
	// Until its link has been tested it has 128 Kb/s, and hanging up halfway puts the test off.
	r.eventually(func() error {
		if c.await("b2", client.StateUp).MeasuredKbps == 0 {
			return errors.New("the link has not been tested")
		}
		return nil
	})
	lying.Store(true)
	for greeted.Load() < 20 {
		before := hellos.Load()
		relay.Reconnect()
		r.eventually(func() error {
			if greeted.Load() <= before {
				return errors.New("the coordinator has taken no new hello")
			}
			return nil
		})
	}
	relay.Close()
	must(c.api.SetRoster(t.Context(), rosterOf(neighbour), client.RosterEdit{Remove: true}))(t)

	b := r.branch(neighbour)
	b.send("p", 1, "/a", 1)
	c.awaitSeq(neighbour, 1)
	c.want("", "exact /a=1")
	c.wantReply("GET", "/metrics", "", 200, "treetop_ledger_up 1")
	if _, marks := c.do("GET", "/debug/marks", ""); len(marks) < 100<<10 || len(marks) > 200<<10 {
		t.Errorf("the marks take %d bytes", len(marks))
	}
	b.stop()
	c.stop()
	r.wipe(neighbour)

	c = r.coordinator(1)
	r.branch(neighbour)
	c.await(neighbour, client.StateBehind, "behind")
	c.want("", "incomplete "+neighbour+":behind")
}

// Accepting a loss adds one to the generation, which a branch may have set as high as it could.
func TestALossCanBeAcceptedWhateverGenerationABranchClaimed(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	var generation atomic.Uint64
	generation.Store(math.MaxUint64)
	_, relay := r.rogue("b1", func(_ *wire.Request, reply *wire.Reply) {
		reply.Standing = &wire.Standing{Generation: generation.Load(), Progress: map[string]uint64{"nobody": math.MaxInt64}}
	})
	c.await("b1", client.StateDown, "protocol_violation")
	c.wantBlamed("", "b1", client.ViolationStanding)
	generation.Store(uint64(time.Now().UnixMilli()))
	c.awaitConnected("b1")
	relay.Close()
	c.await("b1", client.StateDown, "protocol_violation")

	// The box is replaced by a clean one.
	b := r.branch("b1")
	c.await("b1", client.StateBehind, "protocol_violation", "behind")
	must(c.api.AcceptLoss(t.Context(), "b1", "a test"))(t)
	b.send("p", 1, "/a", 1)
	c.want("", "exact /a=1")

	c.stop()
	r.wipe("coordinator0")
	c = r.coordinator(0)
	c.accept()
	c.await("b1", client.StateUp)
	c.want("", "exact /a=1")
}

// The tests that weigh the heap run alone.

func liveMegabytes() int { return liveBytes() >> 20 }

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

// Each of these connections sends most of a 16 MiB hello, or a little of one that is within the limit, and never the rest.
func TestConnectionsThatNeverSayHelloAreLimited(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	const connections = 60
	r := newSerialRig(t, 1, "b1")
	c := r.coordinator(0)
	c.awaitRoster("b1")
	addr := must(net.ResolveUDPAddr("udp", r.addrs[0]))(t)
	config := must(must(pki.Load(r.authority.Path("b1")))(t).ClientTLS())(t)
	config.NextProtos = []string{"treetop/7"}
	before := liveMegabytes()

	var senders sync.WaitGroup
	for i := range connections {
		socket := must(net.ListenPacket("udp", "127.0.0.1:0"))(t)
		defer socket.Close()
		conn, err := quic.Dial(t.Context(), socket, addr, config, nil)
		if err != nil {
			continue
		}
		defer conn.CloseWithError(0, "")
		seal := sealer(t, conn)
		size := []int{16 << 20, 200 << 10}[i%2]
		senders.Go(func() {
			time.Sleep(200 * time.Millisecond)
			for shard := range size / 1200 {
				frame := []byte{2, 0, 0} // a piece of call 0
				for _, n := range []int{size, shard} {
					frame = binary.AppendUvarint(frame, uint64(n))
				}
				if _, err := socket.WriteTo(seal(append(frame, make([]byte, 1100)...)), addr); err != nil || conn.Context().Err() != nil {
					return
				}
				if shard%10 == 0 {
					time.Sleep(8 * time.Millisecond)
				}
			}
		})
	}
	senders.Wait()
	open := c.gauge("treetop_link_connections")
	grown := liveMegabytes() - before
	t.Logf("one certificate holds %v connections, and the heap has grown by %d MB", open, grown)
	if open > 16 || grown > 50 {
		t.Error("that is too much")
	}
	c.wantBlamed("", "b1", client.ViolationSize)
}

// sealer returns a function that makes a branch's packet of a frame, as docs/internals/link.md lays it out.
func sealer(t *testing.T, conn *quic.Conn) func(frame []byte) []byte {
	state := conn.ConnectionState().TLS
	secret := must(state.ExportKeyingMaterial("EXPERIMENTAL treetop link", nil, 72))(t)
	aead, number := must(cipher.NewGCM(must(aes.NewCipher(secret[40:]))(t)))(t), uint32(0)
	return func(frame []byte) []byte {
		number++
		header := binary.BigEndian.AppendUint32(append([]byte{5}, secret[1:8]...), number)
		body := append(make([]byte, 5), frame...)
		return append(header, aead.Seal(nil, header, body, nil)...)
	}
}

// A reply of 8 MiB holds four million empty keys.
func TestAReplyCostsMemoryInProportionToItsSize(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r := newSerialRig(t, 1, "b1")
	c := r.coordinator(0)
	padding := []byte(strings.Repeat("\x3a\x00", 4<<20)) // Tell.keys
	var armed atomic.Bool
	r.rogue("b1", func(request *wire.Request, reply *wire.Reply) {
		if tell := prefixedTell(request, reply); tell != nil && armed.Swap(false) {
			tell.ProtoReflect().SetUnknown(padding)
		}
	})
	c.await("b1", client.StateUp)
	c.want("", "exact /rogue=1000")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	armed.Store(true)
	c.wantBlamed("prefix=/r", "b1", client.ViolationSize)
	runtime.ReadMemStats(&after)
	used := (after.TotalAlloc - before.TotalAlloc) >> 20
	t.Logf("a reply of 8 MiB took %d MB of allocations, at both ends together", used)
	if used > 200 {
		t.Error("that is too much")
	}
}

func TestAReplyMayBeNoLongerThanWhatWasAskedFor(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	var armed atomic.Bool
	r.rogue("b1", func(request *wire.Request, reply *wire.Reply) {
		if tell := prefixedTell(request, reply); tell != nil && request.GetReads().Take && armed.Swap(false) {
			tell.Keys = slices.Repeat([][]byte{[]byte("/r" + strings.Repeat("x", 2000))}, 4000)
		}
	})
	c.await("b1", client.StateUp)
	c.want("", "exact /rogue=1000")
	armed.Store(true)
	c.wantBlamed("prefix=/r", "b1", client.ViolationSize)
}
