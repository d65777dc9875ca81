package link

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A wave calls every link of a fleet at once, and waits for the slowest.
var (
	// These two, and -heavy, give figures for a change to the link layer: turn one on before and after such a change. They are off because they
	// measure, and assert nothing about speed. They have no gain of their own; journal 20 and 22 have what they showed.
	emulateWaves  = flag.Bool("emulate", false, "measure waves in real time, through the lab's emulator")
	simulateWaves = flag.Bool("simulate", false, "measure waves on a simulated clock, as if work took no time")

	waveCount  = flag.Int("waves", 100, "how many waves")
	waveHeavy  = flag.Bool("heavy", false, "send 3 KB and get 0.4 s of each link back, not 80 B and 100 to 900 B")
	waveLinks  = flag.Int("links", 2400, "how many links; every 20th is 128 Kb/s and 600 ms")
	waveLoss   = flag.Float64("loss", 0.001, "loss each way")
	waveBurst  = flag.Float64("burst", 0, "mean losses in a row; 0 for independent loss")
	waveUplink = flag.Float64("uplink", 1, "each link's rate from the branch, as a part of the nominal one")
	waveStall  = flag.Duration("stall", 0, "with -simulate: hosts freeze half of the time, for up to this long")
	waveEvery  = flag.Duration("every", 4500*time.Millisecond, "time between waves, which may overlap")
	waveWarm   = flag.Duration("warm", 30*time.Second, "idle time before the first wave")
	wavePort   = flag.String("port", "", "with -simulate: the coordinator's own port, as in the lab")
	waveSeed   = flag.Uint64("seed", 1, "seed of the links, their losses and the sizes")
)

// A waveLink is one branch of the fleet, on either kind of network.
type waveLink struct {
	shape    netmodel.Shape
	socket   net.PacketConn
	addr     string // the coordinator's, as the branch sees it
	counts   func() emulator.Counts
	conn     *Conn
	listener *Listener
	// up and down are set on a simulated network.
	up, down *line
}

// open returns the link's socket for a dial. One that has been closed works again on a simulated network.
func (l waveLink) open() (net.PacketConn, error) {
	if l.socket == nil {
		return net.ListenPacket("udp", "127.0.0.1:0")
	}
	return l.socket, nil
}

func referenceLink(i int, random *rand.Rand) netmodel.Shape {
	shape := netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond, Loss: *waveLoss, Burst: *waveBurst}
	if i%20 != 0 {
		shape.Kbps = int(128 * math.Pow(2000.0/128, random.Float64()))
		shape.RTT = time.Duration(200+random.IntN(401)) * time.Millisecond
	}
	shape.UpKbps = int(*waveUplink * float64(shape.Kbps))
	return shape
}

// TestWaves is a measurement, and runs only when asked:
//
//	go test ./internal/transport/link -v -run Waves -timeout 0 -simulate -loss 0.01
func TestWaves(t *testing.T) {
	random := rand.New(rand.NewPCG(*waveSeed, 0))
	links := make([]waveLink, *waveLinks)
	for i := range links {
		links[i].shape = referenceLink(i, random)
	}
	switch {
	case *emulateWaves:
		network, socket := emulator.New(*waveSeed), must(udp.Open("127.0.0.1:0"))
		defer network.Close()
		for i := range links {
			line := must(network.Add(links[i].shape, []string{socket.LocalAddr().String()}))
			links[i].addr, links[i].counts = line.Addrs()[0], line.Counts
		}
		waves(t, socket, links, random)
		t.Log("the emulator", network.Lateness())
	case *simulateWaves:
		simulate(t, lan, func(t *testing.T, bed *testbed) {
			socket := bed.openFleet(links, random)
			if *wavePort != "" {
				socket.limit(must(netmodel.ParsePort(*wavePort)))
				defer func() { t.Logf("the port dropped %.2f%%", 100*socket.dropped()) }()
			}
			waves(t, udp.Plain{PacketConn: socket}, links, random)
			var up, down float64
			for _, l := range links {
				up, down = max(up, l.up.fullest()), max(down, l.down.fullest())
			}
			t.Logf("the most of any link in %v: %.1f%% up and %.1f%% down", shareWindow, 100*up, 100*down)
		})
	default:
		t.Skip("give -simulate or -emulate to measure waves")
	}
}

// openFleet gives each link a socket and its lines, and returns the coordinator's socket.
func (bed *testbed) openFleet(links []waveLink, random *rand.Rand) *socket {
	down := make([]line, len(links))
	for i, l := range links {
		s := shape{kbps: l.shape.Kbps, delay: l.shape.RTT / 2, loss: l.shape.Loss, again: 1 - 1/max(l.shape.Burst, 1), stall: *waveStall}
		up := &line{shape: s, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		up.shape.kbps, links[i].up, links[i].down = l.shape.UpRate(), up, &down[i]
		down[i].shape, down[i].random = s, rand.New(rand.NewPCG(random.Uint64(), 0))
		links[i].socket, links[i].addr = bed.open(branchPort+i, up), "127.0.0.1:1"
		links[i].counts = func() emulator.Counts { return emulator.Counts{Up: up.flow(), Down: down[i].flow()} }
	}
	socket := bed.open(1, nil)
	socket.line = func(port int) *line { return &down[port-branchPort] }
	return socket
}

func (l *line) flow() netmodel.Flow {
	l.mu.Lock()
	defer l.mu.Unlock()
	return netmodel.Flow{Packets: int64(l.packets), Bytes: int64(l.bytes)}
}

// fullest returns the greatest part of the line that was used in any shareWindow.
func (l *line) fullest() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return float64(l.mostRecent) / (float64(l.shape.kbps) * bytesPerKbit * shareWindow.Seconds())
}

// warm waits, and reports on how many links the way up is misjudged after so long.
func warm(t *testing.T, links []waveLink) {
	start, misjudged := time.Now(), ""
	for after := time.Second; after < *waveWarm; after *= 2 {
		time.Sleep(time.Until(start.Add(after)))
		wrong := 0
		for _, l := range links {
			if ratio := l.conn.Stats().Up / bytesPerKbit / float64(l.shape.UpRate()); ratio < 0.7 || ratio > 1 {
				wrong++
			}
		}
		misjudged += fmt.Sprintf(" %d after %v;", wrong, after)
	}
	time.Sleep(time.Until(start.Add(*waveWarm)))
	t.Log("uplinks misjudged since the last link connected:" + misjudged)
}

func waves(t *testing.T, socket udp.Socket, links []waveLink, random *rand.Rand) {
	defer connectFleet(t, socket, links)()
	warm(t, links)
	var (
		before   = fleetUse(links)
		wg       sync.WaitGroup
		mu       sync.Mutex
		waits    []float64
		signless int // calls with no sign of life in two round trips and 200 ms
	)
	for range *waveCount {
		var calls sync.WaitGroup
		start := time.Now()
		for _, l := range links {
			requestSize, replySize := 80, 100+random.IntN(801)
			if *waveHeavy {
				requestSize, replySize = 3000, l.shape.UpRate()*bytesPerKbit*4/10
			}
			request := Request{Body: order(requestSize, 1, replySize)}
			call := l.conn.Call(t.Context(), request)
			calls.Go(func() {
				patience, cancel := context.WithTimeout(t.Context(), 2*l.shape.RTT+200*time.Millisecond+2*airtime(requestSize, float64(l.shape.Kbps)*bytesPerKbit))
				defer cancel()
				reply, err := call.Next(patience)
				if err != nil {
					if call.Progress().Silence > 2*l.shape.RTT+200*time.Millisecond {
						mu.Lock()
						signless++
						mu.Unlock()
					}
					reply, err = call.Next(t.Context())
				}
				if err != nil || len(reply) != replySize {
					t.Errorf("link %s: got %d bytes and error %v, want %d bytes", l.conn.Name(), len(reply), err, replySize)
				}
			})
		}
		wg.Go(func() {
			calls.Wait()
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(start).Seconds())
		})
		time.Sleep(time.Until(start.Add(*waveEvery)))
	}
	wg.Wait()

	slices.Sort(waits)
	n, after := float64(len(waits)), fleetUse(links)
	summary := fmt.Sprintf("wait: median %.3f s, p90 %.3f s", waits[len(waits)/2], waits[len(waits)*9/10])
	if len(waits) >= 1000 {
		summary += fmt.Sprintf(", p99 %.3f s", waits[len(waits)*99/100])
	}
	for _, limit := range []float64{0.8, 2} {
		within, _ := slices.BinarySearch(waits, limit)
		summary += fmt.Sprintf(", %d over %v s", len(waits)-within, limit)
	}
	t.Logf("%s, worst %.3f s; %d of %d calls showed no sign in time", summary, waits[len(waits)-1], signless, len(waits)*len(links))
	t.Logf("each wave, heartbeats included: %.0f B up and %.0f B down on a slowest link, %.1f packets on a mean link",
		(after.up-before.up)/n, (after.down-before.down)/n, (after.packets-before.packets)/n)
	var under, over, loss float64
	for _, l := range links {
		stats := l.conn.Stats()
		up, down := stats.Up/bytesPerKbit/float64(l.shape.UpRate()), stats.Down/bytesPerKbit/float64(l.shape.Kbps)
		_, lost := l.conn.Measured()
		loss += lost / float64(len(links))
		if min(up, down) < 0.55 {
			under++
		} else if max(up, down) > 1.1 {
			over++
		}
	}
	t.Logf("learned: a loss of %.2f%%; %.0f links underrated and %.0f overrated", 100*loss, under, over)
}

// A use is the mean bytes so far on a slowest link, and the mean packets on any.
type use struct{ up, down, packets float64 }

func fleetUse(links []waveLink) (u use) {
	for i, l := range links {
		counts, slow := l.counts(), float64((len(links)+19)/20)
		u.packets += float64(counts.Up.Packets+counts.Down.Packets) / float64(len(links))
		if i%20 == 0 {
			u.up, u.down = u.up+float64(counts.Up.Bytes)/slow, u.down+float64(counts.Down.Bytes)/slow
		}
	}
	return u
}

func connectFleet(t *testing.T, socket udp.Socket, links []waveLink) (stop func()) {
	return connectFleetUnder(t, must(pki.Init(t.TempDir())), socket, links)
}

func connectFleetUnder(t *testing.T, authority *pki.Authority, socket udp.Socket, links []waveLink) (stop func()) {
	zeros := make([]byte, 1<<20)
	listener := must(listen(socket, ListenConfig{
		Identity: must(pki.Load(authority.Path(pki.Coordinator))),
		Admit: func(name string, _ *x509.Certificate) (int, error) {
			i, _ := strconv.Atoi(name) // a rogue has the first link's rate
			return links[i].shape.Kbps, nil
		},
	}))
	handler := serveFunc(func(_ context.Context, request []byte, send func([]byte) error) error {
		return send(zeros[:binary.BigEndian.Uint32(request[4:])])
	})
	ctx, cancel := context.WithCancel(t.Context())
	var branches sync.WaitGroup
	for i, l := range links {
		config := DialConfig{
			Identity:     must(pki.Load(must(authority.Issue(strconv.Itoa(i), pki.DefaultLifetime)))),
			Coordinators: []string{l.addr}, NewHandler: func() Handler { return handler },
		}
		branches.Go(func() {
			time.Sleep(time.Duration(i) * time.Millisecond)
			if err := dial(ctx, l.open, config); err != nil {
				t.Error(err)
			}
		})
	}
	for waiting := len(links); waiting > 0; {
		conn := must(listener.Accept(ctx))
		l := &links[must(strconv.Atoi(conn.Name()))]
		if l.conn == nil {
			waiting--
		}
		l.conn, l.listener = conn, listener
	}
	return func() {
		cancel()
		branches.Wait()
		listener.Close()
	}
}
