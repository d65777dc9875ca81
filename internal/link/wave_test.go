package link_test

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/pki"
)

var (
	waveLinks = flag.Int("links", 240, "BenchmarkWave: links; every 20th is 128 Kb/s and 600 ms")
	waveLoss  = flag.Float64("loss", 0.001, "BenchmarkWave: loss each way")
	waveBurst = flag.Float64("burst", 0, "BenchmarkWave: mean losses in a row; 0 for independent loss")
	waveEvery = flag.Duration("every", time.Second, "BenchmarkWave: time between waves, which may overlap")
	waveWarm  = flag.Duration("warm", 10*time.Second, "BenchmarkWave: idle time before the first wave")
	waveSeed  = flag.Uint64("seed", 1, "BenchmarkWave: seed of the links, their losses and the sizes")
)

// BenchmarkWave calls every link of an emulated fleet at once and waits for the
// slowest, once for each iteration:
//
//	go test ./internal/link -run - -bench Wave/familiar -benchtime 1000x -links 2400 -loss 0.01
func BenchmarkWave(b *testing.B) {
	b.Run("familiar", func(b *testing.B) {
		waves(b, func(random *rand.Rand, _ int) (int, int) { return 80, 100 + random.IntN(801) })
	})
	// A first-time question's heaviest round: each reply is 0.4 s of its link.
	b.Run("heavy", func(b *testing.B) {
		waves(b, func(_ *rand.Rand, kbps int) (int, int) { return 3000, kbps * 125 * 4 / 10 })
	})
}

// sized replies with as many bytes as the request's first four say.
type sized struct{}

var zeros = make([]byte, 1<<20)

func (sized) Serve(_ context.Context, request []byte, send func([]byte) error) error {
	return send(zeros[:binary.BigEndian.Uint32(request)])
}

func (sized) Close() {}

type waveLink struct {
	shape emulator.Shape
	line  *emulator.Link
	conn  *link.Conn
}

func waves(b *testing.B, sizes func(random *rand.Rand, kbps int) (request, reply int)) {
	random := rand.New(rand.NewPCG(*waveSeed, 0))
	network := emulator.New(*waveSeed)
	defer network.Close()
	links, stop := startLinks(b, network, random)
	defer stop()
	time.Sleep(*waveWarm)

	// use returns the mean bytes so far on a 128 Kb/s link.
	use := func() (up, down float64) {
		n := float64((len(links) + 19) / 20)
		for i := 0; i < len(links); i += 20 {
			counts := links[i].line.Counts()
			up, down = up+float64(counts.Up.Bytes)/n, down+float64(counts.Down.Bytes)/n
		}
		return up, down
	}
	packets := func() (n float64) {
		for _, l := range links {
			counts := l.line.Counts()
			n += float64(counts.Up.Packets + counts.Down.Packets)
		}
		return n
	}
	up0, down0 := use()
	packets0, lateness := packets(), network.Lateness()

	var (
		wg       sync.WaitGroup
		mu       sync.Mutex
		waits    []float64
		signless int // calls with no sign of life in two round trips and 200 ms
	)
	ticker := time.NewTicker(*waveEvery)
	defer ticker.Stop()
	for b.Loop() {
		<-ticker.C
		var calls sync.WaitGroup
		start := time.Now()
		for _, l := range links {
			requestSize, replySize := sizes(random, l.shape.Kbps)
			body := make([]byte, requestSize)
			binary.BigEndian.PutUint32(body, uint32(replySize))
			call := l.conn.Call(b.Context(), link.Request{Body: body})
			calls.Go(func() {
				patience, cancel := context.WithTimeout(b.Context(), 2*l.shape.RTT+200*time.Millisecond)
				defer cancel()
				reply, err := call.Next(patience)
				if err != nil {
					if call.Progress().Heard.IsZero() {
						mu.Lock()
						signless++
						mu.Unlock()
					}
					reply, err = call.Next(b.Context())
				}
				if err != nil || len(reply) != replySize {
					b.Errorf("%s: got %d bytes and %v, want %d bytes", l.conn.Name(), len(reply), err, replySize)
				}
			})
		}
		wg.Go(func() {
			calls.Wait()
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(start).Seconds())
		})
	}
	wg.Wait()

	slices.Sort(waits)
	n := float64(len(waits))
	up, down := use()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[len(waits)/2], "s-median")
	b.ReportMetric(waits[len(waits)*9/10], "s-p90")
	if len(waits) >= 1000 {
		b.ReportMetric(waits[len(waits)*99/100], "s-p99")
	}
	b.ReportMetric(waits[len(waits)-1], "s-worst")
	b.ReportMetric((up-up0)/n, "B-up/slow-call")
	b.ReportMetric((down-down0)/n, "B-down/slow-call")
	b.ReportMetric((packets()-packets0)/n/float64(len(links)), "packets/call")
	b.ReportMetric(float64(signless), "signless-calls")
	b.Log("emulator:", network.Lateness().Since(lateness))
}

func startLinks(b *testing.B, network *emulator.Emulator, random *rand.Rand) (links []waveLink, stop func()) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	authority, err := pki.Init(b.TempDir())
	check(err)
	identity, err := pki.Load(authority.Path(pki.Coordinator))
	check(err)
	links = make([]waveLink, *waveLinks)
	for i := range links {
		shape := emulator.Shape{Kbps: 128, RTT: 600 * time.Millisecond, Loss: *waveLoss, Burst: *waveBurst}
		if i%20 != 0 {
			shape.Kbps = int(128 * math.Pow(2000.0/128, random.Float64()))
			shape.RTT = time.Duration(200+random.IntN(401)) * time.Millisecond
		}
		links[i].shape = shape
	}
	listener, err := link.Listen("127.0.0.1:0", link.ListenConfig{Identity: identity, Admit: func(name string, _ *x509.Certificate) (int, error) {
		i, err := strconv.Atoi(name)
		return links[i].shape.Kbps, err
	}})
	check(err)

	ctx, cancel := context.WithCancel(context.Background())
	var branches sync.WaitGroup
	for i := range links {
		links[i].line, err = network.Add(links[i].shape, []string{listener.Addr().String()})
		check(err)
		path, err := authority.Issue(fmt.Sprint(i), pki.DefaultLifetime)
		check(err)
		identity, err := pki.Load(path)
		check(err)
		config := link.DialConfig{Identity: identity, Coordinators: links[i].line.Addrs(), NewHandler: func() link.Handler { return sized{} }}
		branches.Go(func() {
			if err := link.Dial(ctx, config); err != nil {
				b.Error(err)
			}
		})
	}
	for waiting := len(links); waiting > 0; {
		conn, err := listener.Accept(ctx)
		check(err)
		i, err := strconv.Atoi(conn.Name())
		check(err)
		if links[i].conn == nil {
			waiting--
		}
		links[i].conn = conn
	}
	return links, func() {
		cancel()
		branches.Wait()
		listener.Close()
	}
}
