package link

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// These are as long as real stamps.
var oldStamp, newStamp = bytes.Repeat([]byte("old"), 200), bytes.Repeat([]byte("new"), 200)

// witnessPatience is how long a coordinator on an old disk awaits witnesses.
const witnessPatience = 25 * time.Second

type keptStamp struct{ atomic.Pointer[[]byte] }

func keep(stamp []byte) *keptStamp {
	k := &keptStamp{}
	k.Store(&stamp)
	return k
}

func (k *keptStamp) Stamp() []byte           { return *k.Load() }
func (k *keptStamp) Replace(_, newer []byte) { k.Store(&newer) }

// A refuser is a coordinator that admits nobody, and offers newStamp for any stamp.
type refuser struct {
	*Listener
	// heard is how long after its start it was first shown a whole stamp, or 0.
	heard atomic.Int64
}

func (bed *testbed) refuseAt(port int) *refuser {
	r, began := &refuser{}, time.Now()
	r.Listener = must(listen(udp.Plain{PacketConn: bed.open(port, &bed.down)}, ListenConfig{
		Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))),
		Admit:    func(string, *x509.Certificate) (int, error) { return 0, errors.New("not on the roster") },
		Witness: func(stamp []byte, _ string) []byte {
			if bytes.Equal(stamp, oldStamp) || bytes.Equal(stamp, newStamp) {
				r.heard.CompareAndSwap(0, int64(time.Since(began))+1)
			}
			return newStamp
		},
	}))
	bed.t.Cleanup(func() { r.Close() })
	return r
}

func (r *refuser) wantHeardWithin(t *testing.T, limit time.Duration) {
	t.Helper()
	if took := time.Duration(r.heard.Load()); took == 0 || took > limit {
		t.Errorf("the stamp was shown after %v (0 is never), want at most %v", took, limit)
	}
}

func (bed *testbed) newBranch() *pki.Identity {
	return must(pki.Load(must(bed.authority.Issue("b0", time.Hour))))
}

func (bed *testbed) rotate(times int) {
	for range times {
		bed.authority = must(pki.Rotate(filepath.Dir(bed.authority.Path("b0")), false))
	}
}

// dialAsWitness starts a branch with oldStamp, for coordinators at ports 1 to n.
func (bed *testbed) dialAsWitness(identity *pki.Identity, n int, opened ...func(*socket)) *keptStamp {
	kept := keep(oldStamp)
	config := DialConfig{Identity: identity, Witness: kept, NewHandler: func() Handler { return serveFunc(echo) }}
	for port := 1; port <= n; port++ {
		config.Coordinators = append(config.Coordinators, fmt.Sprint("127.0.0.1:", port))
	}
	var sockets atomic.Int32
	open := func() (net.PacketConn, error) {
		s := bed.open(branchPort+int(sockets.Add(1)), &bed.up)
		for _, f := range opened {
			f(s)
		}
		return s, nil
	}
	var running sync.WaitGroup
	running.Go(func() { must(0, dial(bed.t.Context(), open, config)) })
	bed.t.Cleanup(running.Wait)
	return kept
}

func TestEveryProcessIsShownTheStampHoweverItsHandshakesEnd(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		estrange func(*testbed)
		// Only a coordinator that the branch has verified may replace its stamp.
		keeps []byte
	}{
		"the branch is off the roster":         {func(*testbed) {}, newStamp},
		"the certificate has expired":          {func(*testbed) { time.Sleep(3 * time.Hour) }, oldStamp},
		"the branch has missed a rotation":     {func(bed *testbed) { bed.rotate(1) }, oldStamp},
		"the branch has missed many rotations": {func(bed *testbed) { bed.rotate(tier.Size(10, 160)) }, oldStamp},
		"the coordinator has missed a rotation": {func(bed *testbed) {
			path := bed.authority.Path(pki.Coordinator)
			old := must(os.ReadFile(path))
			bed.rotate(1)
			must(bed.authority.Issue("b0", time.Hour))
			must(0, os.WriteFile(path, old, 0o600))
		}, oldStamp},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, slowest, func(t *testing.T, bed *testbed) {
				identity := bed.newBranch()
				c.estrange(bed)
				first, kept := bed.refuseAt(1), bed.dialAsWitness(identity, 1)
				time.Sleep(time.Minute)
				first.wantHeardWithin(t, time.Second)
				first.Close()
				next := bed.refuseAt(1)
				time.Sleep(witnessPatience)
				next.wantHeardWithin(t, witnessPatience)
				if got := kept.Stamp(); !bytes.Equal(got, c.keeps) {
					t.Errorf("the branch keeps the %.3s stamp", got)
				}
			})
		})
	}
}

func TestABranchThatSeveralCoordinatorsRefuseKeepsToTheShareAndIsHeardInTime(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, s := range []shape{{kbps: 128, delay: 10 * time.Millisecond}, slowest} {
		for _, coordinators := range []int{2, 3, 4, 6} {
			for _, restart := range []time.Duration{6 * time.Second, 8 * time.Second, 14 * time.Second, 45 * time.Second} {
				simulate(t, s, func(t *testing.T, bed *testbed) {
					began, first := time.Now(), bed.refuseAt(1)
					for port := 2; port <= coordinators; port++ {
						bed.refuseAt(port)
					}
					bed.dialAsWitness(bed.newBranch(), coordinators)
					time.Sleep(restart)
					first.Close()
					next := bed.refuseAt(1)
					time.Sleep(time.Minute)
					next.wantHeardWithin(t, witnessPatience)
					most := max(bed.up.busiest(began, shareWindow), bed.down.busiest(began, shareWindow))
					if used := float64(most) / (128 * bytesPerKbit * shareWindow.Seconds()); used > DefaultShare {
						t.Errorf("refused by %d at a delay of %v, it took %.0f%% of its link", coordinators, s.delay, 100*used)
					}
				})
			}
		}
	}
}

func TestAStampPassesARelayThatAnswersFromAnotherAddress(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		r := bed.refuseAt(2)
		bed.mu.Lock()
		bed.sockets[1] = bed.sockets[2]
		bed.mu.Unlock()
		bed.dialAsWitness(bed.newBranch(), 1)
		time.Sleep(witnessPatience)
		r.wantHeardWithin(t, time.Second)
	})
}

// The stranger forges nothing. It sends a copy of each packet to another coordinator.
func TestAStrangerCannotCarryOffAStamp(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		r := bed.refuseAt(1)
		bed.refuseAt(2)
		bed.mu.Lock()
		other := bed.sockets[2]
		bed.mu.Unlock()
		bed.dialAsWitness(bed.newBranch(), 1, func(own *socket) {
			own.watch(func(data []byte) { other.inbox <- packet{bytes.Clone(data), own.addr} })
		})
		time.Sleep(witnessPatience)
		r.wantHeardWithin(t, 8*time.Second)
	})
}

func TestAStampFromAnotherFleetIsNotLookedAt(t *testing.T) {
	t.Parallel()
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		r := bed.refuseAt(1)
		bed.authority = must(pki.Init(t.TempDir()))
		bed.dialAsWitness(bed.newBranch(), 1)
		time.Sleep(2 * time.Minute)
		if r.heard.Load() != 0 {
			t.Error("a stranger has had a signature checked")
		}
	})
}

// QUIC draws the lengths of a connection id and of a reserved parameter, so hellos differ by about
// 35 bytes. One that only just fits would often pass by luck, so the test makes many dials.
func TestAStampCostsADialNoPacketAndStaysOutOfItsError(t *testing.T) {
	fullPackets := func(stamp []byte) (packets int) {
		simulate(t, lan, func(t *testing.T, bed *testbed) {
			sealed := must(pki.Load(bed.authority.Path(pki.Coordinator))).Seal(fleetstate.Stamp{}.Bytes())
			if len(sealed) > len(oldStamp) {
				t.Errorf("a real stamp has %d bytes, and this test's only %d", len(sealed), len(oldStamp))
			}
			bed.refuseAt(1)
			target := bed.newTarget(bed.newBranch(), bed.open(branchPort, &bed.up), supply)
			target.config.Witness = keep(stamp)
			if _, err := target.connect(t.Context(), nil); err == nil || !strings.HasSuffix(err.Error(), "not on the roster") {
				t.Errorf("got %v", err)
			}
			time.Sleep(time.Second)
			bed.up.mu.Lock()
			defer bed.up.mu.Unlock()
			for _, p := range bed.up.log {
				packets += p.size / leastPacket
			}
		})
		return packets
	}
	without := fullPackets(nil)
	for range 30 {
		if with := fullPackets(oldStamp); with > without {
			t.Fatalf("a dial has %d full packets, and %d with a stamp", without, with)
		}
	}
}

// A rotation has every coordinator refuse every branch once, and must not cost a pause.
func TestABranchThatWasRefusedConnectsSoonWithANewCertificate(t *testing.T) {
	t.Parallel()
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		var refused atomic.Pointer[x509.Certificate]
		bed.admit = func(_ string, cert *x509.Certificate) (int, error) {
			refused.CompareAndSwap(nil, cert)
			if cert.Equal(refused.Load()) {
				return 0, errors.New("revoked")
			}
			return 128, nil
		}
		first := bed.listen(1)
		bed.dial(4, func() Handler { return serveFunc(echo) })
		time.Sleep(2 * time.Second)
		must(bed.authority.Issue("b0", time.Hour))
		renewed := time.Now()
		bed.accept(first)
		if took := time.Since(renewed); took > 2*time.Second {
			t.Errorf("it connected after %v", took)
		}
	})
}

func TestABranchThatHasMissedManyRotationsRenewsOverASlowLink(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		identity := bed.newBranch()
		bed.rotate(160)
		hq, began := must(pki.Load(bed.authority.Path(pki.Coordinator))), time.Now()
		var grant atomic.Pointer[pki.Grant]
		l := must(listen(udp.Plain{PacketConn: bed.open(1, &bed.down)}, ListenConfig{
			Identity: hq, Admit: bed.admit,
			Applications: func(_ context.Context, _ string, chain []*x509.Certificate, _ []byte) ([]byte, bool) {
				grant.Store(new(must(hq.Certify(chain[0], "b0", pki.Serial(chain[0]), time.Hour))))
				return make([]byte, 2000), true
			},
		}))
		defer l.Close()
		a, renewal := applicant{openSocket: fixed(bed.open(branchPort+1, &bed.up)), keys: fleetKeys(identity)}, identity.Renewal()
		must(a.apply(t.Context(), "127.0.0.1:1", renewal.TLS, nil))
		must(0, renewal.Accept(*grant.Load()))
		must(bed.newTarget(identity, bed.open(branchPort, &bed.up), supply).connect(t.Context(), nil))
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("it connected after %v", took)
		}
	})
}

func (*keptStamp) Successor(string) []byte { return nil }
