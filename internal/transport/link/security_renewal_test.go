package link

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// applyPast makes ten applications while a stranger sends copies of all their packets ahead, from so many ports. It returns how many got their reply.
func applyPast(t *testing.T, bed *testbed, ports int, joins bool) (answered int) {
	return applyPastAs(t, bed, must(pki.Load(must(bed.authority.Issue("b0", time.Hour)))), noise(1, 4<<10), ports, joins)
}

func applyPastAs(t *testing.T, bed *testbed, identity *pki.Identity, grant []byte, ports int, joins bool) (answered int) {
	invitation := noise(2, 32)
	coordinator, short := bed.open(1, nil), &line{shape: lan, random: rand.New(rand.NewPCG(4, 4))}
	coordinator.line = func(to int) *line { return map[bool]*line{true: short, false: &bed.down}[to >= 2000] }
	l := must(listen(udp.Plain{PacketConn: coordinator}, ListenConfig{
		Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))), Admit: bed.admit,
		Invitations: func() [][]byte { return [][]byte{noise(3, 32), invitation, nil} },
		Applications: func(context.Context, string, []*x509.Certificate, []byte) ([]byte, bool) {
			time.Sleep(time.Second)
			return grant, true
		},
	}))
	defer l.Close()
	var thieves []*socket
	for i := range ports {
		thieves = append(thieves, bed.open(2000+i, short))
	}
	for i := range 10 {
		own := bed.open(branchPort+i, &bed.up)
		own.watch(func(packet []byte) {
			after(0, func() {
				for _, thief := range thieves {
					must(thief.WriteTo(packet, &net.UDPAddr{Port: 1}))
				}
			})
		})
		a := applicant{openSocket: fixed(own), keys: fleetKeys(identity)}
		if joins {
			a.keys = joinKeys(invitation)
		}
		reply, err := a.apply(t.Context(), "127.0.0.1:1", identity.Renewal().TLS, []byte("{}"))
		if err == nil && bytes.Equal(reply, grant) {
			answered++
		}
		time.Sleep(time.Second)
	}
	return answered
}

func TestAStrangerCannotSpoilEveryRenewal(t *testing.T) {
	t.Parallel()
	for _, ports := range []int{0, 1, 10} {
		t.Run(fmt.Sprint(ports, " ports"), func(t *testing.T) {
			simulate(t, slowest.losing(0.01), func(t *testing.T, bed *testbed) {
				if answered := applyPast(t, bed, ports, false); answered < 8 {
					t.Errorf("the link is sound, and %d of 10 applications were answered", answered)
				}
			})
		})
	}
}

// wantRenewedPast has the fleet rotate, and a branch that has missed the last of those rotations apply past a stranger.
func wantRenewedPast(t *testing.T, met, missed int) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		rotate := func(times int) {
			for range times {
				bed.authority = must(pki.Rotate(filepath.Dir(bed.authority.Path("b0")), false))
			}
		}
		rotate(met)
		own := filepath.Join(t.TempDir(), "b0.pem")
		must(0, os.Link(must(bed.authority.Issue("b0", time.Hour)), own))
		rotate(missed)
		const usualGrant = 1400
		if answered := applyPastAs(t, bed, must(pki.Load(own)), noise(1, usualGrant), 1, false); answered < 8 {
			t.Errorf("the link is sound, and %d of 10 applications were answered", answered)
		}
	})
}

// The authorities that a branch is sent to keep must not make its handshake too long.
func TestAStrangerCannotSpoilEveryRenewalOfAnOldFleet(t *testing.T) {
	t.Parallel()
	wantRenewedPast(t, 20, 1)
}

func TestAStrangerCannotSpoilEveryRenewalAfterMissedRotations(t *testing.T) {
	t.Parallel()
	wantRenewedPast(t, 0, 6)
}

// The chain takes many round trips if each envelope draws the same reply.
func TestAStrangerCannotSpoilEveryRenewalAfterManyRotations(t *testing.T) {
	t.Parallel()
	wantRenewedPast(t, 0, 16)
	wantRenewedPast(t, 0, 60)
}

// QUIC gets the later packets from the branch's own address, and must not move there.
// The link is long, since on synctest's clock QUIC loops for ever if it repeats a packet within a second of an unanswered probe.
func TestAStrangerWhoCopiesOnlyTheHelloCannotSpoilARenewal(t *testing.T) {
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		identity := missRotations(t, bed, 16)
		bed.listenForApplications(1)
		own, thief := bed.open(branchPort, &bed.up), bed.victim()
		var first sync.Once
		own.watch(func(packet []byte) {
			first.Do(func() { after(0, func() { must(thief.WriteTo(packet, &net.UDPAddr{Port: 1})) }) })
		})
		a := applicant{openSocket: fixed(own), keys: fleetKeys(identity)}
		if reply, err := a.apply(t.Context(), "127.0.0.1:1", identity.Renewal().TLS, make([]byte, maxRequest)); err != nil || len(reply) != 1 {
			t.Errorf("the reply is %v, %v", reply, err)
		}
	})
}

// It is a dial that tells a branch to renew.
func TestABranchLearnsOfManyRotationsPastAStranger(t *testing.T) {
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		identity := missRotations(t, bed, 60)
		l, own, thief := bed.listen(1), bed.open(branchPort, &bed.up), bed.victim()
		own.watch(func(packet []byte) { after(0, func() { must(thief.WriteTo(packet, l.Addr())) }) })
		defer own.watch(nil)
		target := bed.newTarget(identity, own, supply)
		target.spoilt = envelopeEvery - 1
		if _, err := target.connect(t.Context(), nil); !errors.Is(err, pki.ErrSuperseded) {
			t.Errorf("a dial in envelopes ends with: %v", err)
		}
	})
}

// missRotations returns a branch from before so many rotations.
func missRotations(t *testing.T, bed *testbed, rotations int) *pki.Identity {
	own := filepath.Join(t.TempDir(), "b0.pem")
	must(0, os.Link(must(bed.authority.Issue("b0", time.Hour)), own))
	for range rotations {
		bed.authority = must(pki.Rotate(filepath.Dir(bed.authority.Path("b0")), false))
	}
	return must(pki.Load(own))
}

// The grant of a join may bring eleven authorities.
func TestAStrangerCannotSpoilEveryJoinOfAnOldFleet(t *testing.T) {
	t.Parallel()
	simulate(t, slowest.losing(0.01), func(t *testing.T, bed *testbed) {
		if answered := applyPastAs(t, bed, missRotations(t, bed, 4), noise(1, maxApplication), 1, true); answered < 8 {
			t.Errorf("the link is sound, and %d of 10 applications were answered", answered)
		}
	})
}

// A branch that joins has only its invitation to seal envelopes with.
func TestAStrangerCannotSpoilEveryJoin(t *testing.T) {
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		if answered := applyPast(t, bed, 1, true); answered < 8 {
			t.Errorf("the link is sound, and %d of 10 applications were answered", answered)
		}
	})
}

// Copies that come before the handshake's end wait for their keys. They must not use up its budget.
func TestAStrangerWhoRepeatsOneEnvelopeCannotSpoilARenewal(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		identity := missRotations(t, bed, 1)
		bed.listenForApplications(1)
		own, thief := bed.open(branchPort, &bed.up), bed.victim()
		var sent atomic.Int64
		own.watch(func(packet []byte) {
			n := sent.Add(1)
			after(20*time.Millisecond, func() {
				for i := 0; i < 40 && sent.Load() == n; i++ {
					must(thief.WriteTo(packet, &net.UDPAddr{Port: 1}))
					time.Sleep(100 * time.Microsecond)
				}
			})
		})
		defer own.watch(nil)
		a := applicant{openSocket: fixed(own), keys: fleetKeys(identity)}
		if reply, err := a.apply(t.Context(), "127.0.0.1:1", identity.Renewal().TLS, make([]byte, maxRequest)); err != nil || len(reply) != 1 {
			t.Errorf("the reply is %v, %v", reply, err)
		}
		time.Sleep(time.Second)
	})
}

// listenForApplications starts a coordinator that replies with its port to a whole request.
func (bed *testbed) listenForApplications(port int) {
	l := must(listen(udp.Plain{PacketConn: bed.open(port, &bed.down)}, ListenConfig{
		Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))), Admit: bed.admit,
		Applications: func(_ context.Context, _ string, _ []*x509.Certificate, request []byte) ([]byte, bool) {
			if len(request) != maxRequest {
				return nil, false
			}
			return []byte{byte(port)}, false
		},
	}))
	bed.t.Cleanup(func() { l.Close() })
}
