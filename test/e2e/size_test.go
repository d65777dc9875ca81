//go:build e2e

package e2e

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/lab/workload"
	"github.com/fernway/treetop/internal/lineage"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/outline"
	"github.com/fernway/treetop/internal/pki"
	"github.com/fernway/treetop/internal/report"
	windows "github.com/fernway/treetop/internal/window"
	"github.com/fernway/treetop/internal/wire"
)

// The largest fleets do not fit one machine as real processes. Here a real coordinator has
// stand-ins on the reference links: the real link and reports, over counts that each region shares, and no store.

var (
	fleetSize  = flag.Int("fleet", 0, "measure a coordinator with so many `branches`, such as 10000; each takes two ephemeral ports")
	fleetSeed  = flag.Uint64("fleet-seed", 1, "the `seed` of the links, counts and questions of -fleet")
	fleetCores = flag.String("fleet-cores", "", "keep the coordinator of -fleet on this `list` of cores, such as 30,31")
	fleetLoads = flag.String("fleet-loads", "", "put only the loads that match this `pattern` on the coordinator of -fleet")
	profileDir = flag.String("profiles", "", "save the logs and the coordinator's profiles from -fleet in this `folder`")
)

// standInsPerProcess need two sockets each.
const standInsPerProcess = 4096

func largeFleet() launch.Spec {
	return launch.Spec{Branches: *fleetSize, Seed: *fleetSeed, Loss: launch.ReferenceLoss}
}

// A standIn takes one batch a second.
type standIn struct {
	hello    *wire.Hello
	epoch    uint64
	region   int
	counts   *regionalCounts
	began    time.Time
	reporter *report.Reporter
	pinned   sync.Map
	callee   wire.Callee
	recaps   outline.Teller
}

func (*standIn) Close() {}

func (s *standIn) Serve(_ context.Context, body []byte, send func([]byte) error) error {
	request, now := &wire.Request{}, time.Now()
	answering, err := s.callee.Hear(body, request)
	if err != nil {
		return err
	}
	snapshot := &wire.Snapshot{Seq: 1 + uint64(now.Sub(s.began)/time.Second), TakenAtMillis: now.UnixMilli()}
	reply := &wire.Reply{Snapshot: snapshot, Standing: standingAt(snapshot.Seq, request)}
	if request.GetHello() != nil {
		snapshot.Epoch, reply.Hello = s.epoch, s.hello
	}
	if reads := request.GetReads(); reads != nil && !reads.Take {
		reply.Standing = nil
	}
	write := func() error {
		body, err := answering.Write(reply)
		if err != nil {
			return err
		}
		reply = &wire.Reply{}
		return send(body)
	}
	for i, read := range request.GetReads().GetReads() {
		pinned, _ := s.pinned.LoadOrStore(read.Pin, snapshot)
		selection := read.Selection.Item()
		table := s.counts.at(s.region, selection.Counter, selection.Prefix, pinned.(*wire.Snapshot).Seq)
		if err := s.reporter.Answer(table, read.Ask, func(tell *wire.Tell) error {
			part := &wire.Part{Tell: tell}
			if request.GetReads().Takes(i) {
				tell.Recap = s.recaps.Tell(recapped{snapshot}, read.Ask.Recap, s.hello.HourSeconds)
			} else {
				part.Snapshot = pinned.(*wire.Snapshot)
			}
			reply.Parts = append(reply.Parts, part)
			if tell.More {
				return write()
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return write()
}

// A recapped is an outline.Snapshot, all of whose batches are from the present step.
type recapped struct{ *wire.Snapshot }

func (p recapped) Recap() item.Recap {
	const hour = 3600
	r := item.Recap{Step: p.TakenAtMillis / 1000 / windows.Step(hour) * windows.Step(hour), Edges: item.Edges{{Time: item.NoWindow}, {Time: item.NoStart}}}
	for _, edge := range windows.Edges(r.Step, hour) {
		r.Edges = append(r.Edges, item.Edge{Time: edge})
	}
	return r
}

func (p recapped) End() lineage.Tip { return lineage.Tip{Point: lineage.Point{Run: 2, Seq: p.Seq}} }

func (p recapped) LeadsThrough(end lineage.Tip) bool { return end.Seq <= p.Seq }

// standingAt returns what a healthy branch with one shipper says of a snapshot.
func standingAt(seq uint64, request *wire.Request) *wire.Standing {
	const producer = "nginx.k3v9x2ab"
	digest := seq * 0x9e3779b97f4a7c15
	s := &wire.Standing{Coverage: &wire.Coverage{Counters: uint32(len(item.DefaultCounters()))}, Tip: &wire.Tip{Digest: digest}, Held: 1<<len(request.Tips) - 1}
	if request.KnownSeq == 0 {
		s.Tip.Run = 2
	}
	if seq > request.KnownSeq {
		later := binary.LittleEndian.AppendUint64([]byte{1, 1}, digest*digest)
		s.Progress, s.Tip.Claims = map[string]uint64{producer: seq}, map[string]*wire.Claim{producer: {Batch: seq, Sum: ^digest, Later: later}}
	}
	return s
}

// TestStandIns is a child process of startLargeFleet. One in a hundred stops at the first byte of its standard input, and the rest at the end.
func TestStandIns(t *testing.T) {
	if flag.NArg() != 3 {
		t.Skip("startLargeFleet runs it")
	}
	runtime.MemProfileRate = 0
	authority, addr, first := must(pki.Open(flag.Arg(0)))(t), flag.Arg(1), must(strconv.Atoi(flag.Arg(2)))(t)
	secret := must(pki.Load(authority.Path(pki.Coordinator)))(t).Secret()
	log := slog.New(slog.DiscardHandler)
	if *profileDir != "" {
		log = slog.New(slog.NewTextHandler(must(os.Create(filepath.Join(*profileDir, fmt.Sprint("stand-ins-", first))))(t), nil))
	}
	links, counts, hello := emulator.New(uint64(first)), newRegionalCounts(t, secret), wire.NewHello("test", secret, item.DefaultCounters(), time.Hour, 0)
	leaving, leave := context.WithCancel(t.Context())
	for _, site := range must(largeFleet().Sites())(t)[first:min(first+standInsPerProcess, *fleetSize)] {
		epoch, began, reporter := rand.Uint64(), time.Now().Add(-rand.N(time.Second)), report.NewReporter(secret, report.PageBytes)
		ctx := t.Context()
		if site.Index%100 == 99 {
			ctx = leaving
		}
		go link.Dial(ctx, link.DialConfig{
			Identity:     must(pki.Load(must(authority.Issue(site.Name, pki.DefaultLifetime))(t)))(t),
			Coordinators: must(links.Add(site.Shape, []string{addr}))(t).Addrs(),
			Logger:       log,
			NewHandler: func() link.Handler {
				return &standIn{hello: hello, epoch: epoch, region: site.Index % workload.Regions, counts: counts, began: began, reporter: reporter}
			},
		})
	}
	_, _ = os.Stdin.Read([]byte{0})
	leave()
	_, _ = io.Copy(io.Discard, os.Stdin)
}

type largeRig struct {
	*testing.T
	node   *launch.Coordinator
	api    *client.Client
	secret item.Secret
	// inputs are those of the stand-ins' processes.
	inputs []io.Writer
}

// startLargeFleet returns once a coordinator with so many cores has given an exact answer.
func startLargeFleet(t *testing.T, cores int) largeRig {
	if *fleetSize == 0 {
		t.Skip("it needs -fleet")
	}
	spec := largeFleet()
	spec.PKI, spec.Run, spec.NoWait = t.TempDir(), []string{"coordinator:0"}, true
	spec.CoordinatorsAt = []string{fmt.Sprintf("127.%d.%d.2:7070", 1+rand.N(250), rand.N(250))}
	spec.Env = []string{fmt.Sprint("GOMAXPROCS=", cores)}
	authority := must(pki.Init(spec.PKI))(t)
	fleet := launchtest.Start(t, spec)
	r := largeRig{t, fleet.Coordinators[0], must(fleet.Client())(t), must(pki.Load(authority.Path(pki.Coordinator)))(t).Secret(), nil}
	if *fleetCores != "" {
		must(exec.Command("taskset", "-apc", *fleetCores, fmt.Sprint(r.node.PID())).Output())(t)
	}
	for first := 0; first < spec.Branches; first += standInsPerProcess {
		child := exec.Command(os.Args[0], "-test.run=^TestStandIns$", fmt.Sprint("-fleet=", spec.Branches), fmt.Sprint("-fleet-seed=", *fleetSeed),
			"-profiles="+*profileDir, spec.PKI, r.node.Addr, fmt.Sprint(first))
		child.Env, child.Stdout, child.Stderr = append(os.Environ(), "GOMAXPROCS=12"), os.Stdout, os.Stderr
		input := must(child.StdinPipe())(t)
		must(0, child.Start())(t)
		r.inputs = append(r.inputs, input)
		t.Cleanup(func() { _, _ = input.Close(), child.Wait() })
	}
	if *profileDir != "" {
		t.Cleanup(func() { _ = os.WriteFile(filepath.Join(*profileDir, "log"), must(os.ReadFile(r.node.Log()))(t), 0o644) })
	}
	r.awaitExact("the first start")
	return r
}

func TestALargeFleet(t *testing.T) {
	r := startLargeFleet(t, 8)
	time.Sleep(20 * time.Second)
	r.weigh("idle", func() { r.profile("idle", 20) })
	r.weigh("a familiar question a second", func() {
		var all sync.WaitGroup
		defer all.Wait()
		all.Go(func() { r.profile("asking", 20) })
		for range 20 {
			all.Go(func() { r.awaitExact("asking") })
			time.Sleep(time.Second)
		}
	})
	for _, path := range []string{"/v1/branches", "/metrics", "/v1/fleet", "/v1/roster"} {
		began := time.Now()
		t.Logf("%s: %d KB in %v", path, len(r.get(path))>>10, time.Since(began).Round(time.Millisecond))
	}
	t.Run("Restarts", func(t *testing.T) { largeRig{t, r.node, r.api, r.secret, r.inputs}.restart() })
}

func (r largeRig) restart() {
	for _, outage := range []time.Duration{0, time.Minute} {
		r.node.Kill()
		time.Sleep(outage)
		must(0, r.node.Start())(r)
		time.AfterFunc(time.Second, func() { r.profile(fmt.Sprint("start-", outage), 10) })
		r.weigh("starting", func() { r.awaitExact(fmt.Sprint("a start after being killed for ", outage)) })
		r.Logf("%s", regexp.MustCompile(`(?m)^treetop_link_(handshakes_|.*failures|port).*`).FindAll(r.get("/metrics"), -1))
		time.Sleep(10 * time.Second)
	}
	r.node.Pause()
	time.Sleep(8 * time.Second)
	r.node.Resume()
	r.weigh("waking", func() { r.awaitExact("a pause of 8 s") })
}

// get returns nil if the coordinator is not listening.
func (r largeRig) get(path string) []byte {
	reply, err := localAdmin.Get(r.node.URL + path)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	return must(io.ReadAll(reply.Body))(r)
}

func (r largeRig) profile(name string, seconds int) {
	if profile := r.get(fmt.Sprint("/debug/pprof/profile?seconds=", seconds)); *profileDir != "" {
		must(0, os.WriteFile(filepath.Join(*profileDir, name+".prof"), profile, 0o644))(r)
	}
}

// weigh tells what the coordinator takes during f.
func (r largeRig) weigh(what string, f func()) {
	began, before := time.Now(), r.node.Usage()
	f()
	after := r.node.Usage()
	r.Logf("%s: %.2f cores for %.0f s, at most %d MB", what, float64(after.CPU-before.CPU)/float64(time.Since(began)), time.Since(began).Seconds(), after.PeakRSS>>20)
}

// awaitExact asks until an answer is exact, and tells how long that took.
func (r largeRig) awaitExact(after string) {
	began := time.Now()
	var story []string
	for time.Since(began) < 5*time.Minute {
		answer, err := r.api.Top(r.Context(), client.Question{Explain: true})
		if err != nil {
			time.Sleep(200 * time.Millisecond)
			continue
		}
		text := fmt.Sprintf("%.1f s: %d missing; the job took %.1f s", time.Since(began).Seconds(), len(answer.Missing), answer.Explain.Seconds)
		for _, round := range answer.Explain.Rounds {
			text += fmt.Sprintf("; %s %.1f s, %d MB (%s)", round.Purpose, round.Seconds, (round.BytesSent+round.BytesReceived)>>20, round.WaitedFor)
		}
		story = append(story, text)
		if answer.Status == client.Exact {
			r.Logf("exact %.2f s after %s %q", time.Since(began).Seconds(), after, slices.Delete(story, min(3, len(story)-1), len(story)-1))
			return
		}
		time.Sleep(time.Second)
	}
	r.Fatalf("no answer was exact after %s: %q", after, story)
}
