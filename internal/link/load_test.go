package link

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/pki"
)

var (
	// This shows what a wave costs a coordinator. It is off because it needs a quiet machine and thousands of sockets. Turn it on after a change
	// to the socket or the sealing. It has no gain of its own; journal 26 has what it showed.
	measureLoad = flag.Bool("load", false, "measure what waves cost a coordinator, over real sockets")
	loadTarget  = flag.String("load-target", "", "set by TestLoad for the process that plays its branches")
)

// linksInAProcess keeps within the usual limit on open files.
const linksInAProcess = 8000

func cpuSeconds() float64 {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// TestLoad is a measurement, and runs only when asked. This process is the
// coordinator alone; others have the branches and the emulated links.
//
//	go test ./internal/link -v -run 'Load$' -cpu 8 -load -links 16000 -every 500ms -waves 40
func TestLoad(t *testing.T) {
	if *loadTarget != "" {
		playBranches(t)
		return
	} else if !*measureLoad {
		t.Skip("needs -load")
	}
	authority := must(pki.Init(t.TempDir()))
	listener := must(Listen("127.0.0.1:0", ListenConfig{
		Identity: must(pki.Load(authority.Path(pki.Coordinator))), Admit: func(string, *x509.Certificate) (int, error) { return 512, nil },
	}))
	defer listener.Close()
	args := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(arg string) bool { return strings.Contains(arg, "profile=") })
	identity := must(authority.Issue("b0", pki.DefaultLifetime))
	for left := *waveLinks; left > 0; left -= linksInAProcess {
		branches := exec.Command(os.Args[0], append(args, "-links", strconv.Itoa(min(left, linksInAProcess)), "-load-target", listener.Addr().String()+" "+identity)...)
		branches.Stderr = os.Stderr
		stop := must(branches.StdinPipe())
		must(0, branches.Start())
		defer branches.Wait()
		defer stop.Close()
	}

	var conns []*Conn
	phase := func(name string, run func()) {
		packets := func() (n uint64) {
			for _, c := range conns {
				c.mu.Lock()
				n += uint64(c.end.Packets())
				c.mu.Unlock()
			}
			return n
		}
		start, cpu, before := time.Now(), cpuSeconds(), packets()
		run()
		took := time.Since(start).Seconds()
		t.Logf("%s: %.1f s at %.3f cores and %.0f packets a second, the busier way", name, took, (cpuSeconds()-cpu)/took, float64(packets()-before)/took)
	}
	conns = append(conns, must(listener.Accept(t.Context())))
	phase("connecting", func() {
		for len(conns) < *waveLinks {
			conns = append(conns, must(listener.Accept(t.Context())))
		}
	})
	time.Sleep(*waveWarm)
	phase("idle", func() { time.Sleep(10 * time.Second) })
	var waits []time.Duration
	phase("waves", func() {
		var waves sync.WaitGroup
		waits = make([]time.Duration, *waveCount)
		for i := range waits {
			var calls sync.WaitGroup
			start := time.Now()
			for _, c := range conns {
				calls.Add(1)
				c.Call(context.Background(), Request{Body: order(100, 1, 100+rand.N(601)), Deliver: func(reply []byte, err error) {
					must(reply, err)
					calls.Done()
				}})
			}
			waves.Go(func() { calls.Wait(); waits[i] = time.Since(start).Round(time.Millisecond) })
			time.Sleep(time.Until(start.Add(*waveEvery)))
		}
		waves.Wait()
	})
	slices.Sort(waits)
	t.Logf("wait: median %v, worst %v; %d goroutines and %d MB live",
		waits[len(waits)/2], waits[len(waits)-1], runtime.NumGoroutine(), liveMegabytes())
	t.Log("the port, in packets and bytes a second:", fmt.Sprint(listener.Port()))
}

// playBranches serves until its standard input ends.
func playBranches(t *testing.T) {
	target, identity, _ := strings.Cut(*loadTarget, " ")
	network, random, zeros := emulator.New(*waveSeed), rand.New(rand.NewPCG(*waveSeed, 0)), make([]byte, maxShard)
	handler := serveFunc(func(_ context.Context, request []byte, send func([]byte) error) error {
		return send(zeros[:binary.BigEndian.Uint32(request[4:])])
	})
	var configs []DialConfig
	for i, id := 0, must(pki.Load(identity)); i < *waveLinks; i++ {
		shape := referenceLink(i, random)
		shape.Kbps, shape.UpKbps = 512, 0
		configs = append(configs, DialConfig{Identity: id, Coordinators: must(network.Add(shape, []string{target})).Addrs(), NewHandler: func() Handler { return handler }})
	}
	for _, config := range configs {
		open := func() (net.PacketConn, error) { return net.ListenPacket("udp", "127.0.0.2:0") } // 127.0.0.1 would run out of ports
		go func() { _ = dial(t.Context(), open, config) }()
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Stderr.WriteString("the emulator " + network.Lateness().String() + "\n")
	syscall.Exit(0)
}
