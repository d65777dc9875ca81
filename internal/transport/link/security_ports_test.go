package link

import (
	"context"
	"crypto/x509"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// renewPast makes a renewal that takes a second to decide, while a stranger sends copies ahead. from gives the stranger's port for each packet, or 0.
func renewPast(t *testing.T, link shape, rotations int, from func(packet int) (port int)) {
	simulate(t, link, func(t *testing.T, bed *testbed) {
		identity := missRotations(t, bed, rotations)
		coordinator, short := bed.open(1, nil), &line{shape: lan, random: rand.New(rand.NewPCG(4, 4))}
		coordinator.line = func(to int) *line { return map[bool]*line{true: short, false: &bed.down}[to >= 2000] }
		l := must(listen(udp.Plain{PacketConn: coordinator}, ListenConfig{
			Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))), Admit: bed.admit,
			Applications: func(context.Context, string, []*x509.Certificate, []byte) ([]byte, bool) {
				time.Sleep(time.Second)
				return []byte{1}, true
			},
		}))
		defer l.Close()
		thieves := map[int]*socket{}
		for port := 2000; port < 2030; port++ {
			thieves[port] = bed.open(port, short)
		}
		own, sent := bed.open(branchPort, &bed.up), atomic.Int64{}
		own.watch(func(packet []byte) {
			if thief := thieves[from(int(sent.Add(1)))]; thief != nil {
				after(0, func() { must(thief.WriteTo(packet, &net.UDPAddr{Port: 1})) })
			}
		})
		a := applicant{openSocket: fixed(own), keys: fleetKeys(identity)}
		if reply, err := a.apply(t.Context(), "127.0.0.1:1", identity.Renewal().TLS, []byte("{}")); err != nil || len(reply) != 1 {
			t.Errorf("the reply is %v, %v", reply, err)
		}
		time.Sleep(time.Second)
	})
}

// A copy from a second port must not use up the replies that the branch's own envelope would draw.
func TestAStrangerWithManyPortsCannotMakeABranchSkipReplies(t *testing.T) {
	t.Parallel()
	renewPast(t, slowest, 16, func(packet int) int { return 2000 + packet%30 })
}

// While the coordinator decides, QUIC would move to the branch's own address.
func TestAStrangerWhoCopiesOnlyTheHelloCannotMoveARenewal(t *testing.T) {
	renewPast(t, fastest, 1, func(packet int) int { return map[bool]int{true: 2000}[packet <= 2] })
}
