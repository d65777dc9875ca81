package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/pki"
)

// testHosts is a fleet on four hosts in this process. Host 0 has the coordinator, and each of the others two branches.
type testHosts struct {
	t      *testing.T
	config Config
	// notes is where the hosts note their acknowledgements.
	notes string
	// started is closed when the first phase's clock starts, and clocks counts all that have.
	started chan struct{}
	clocks  atomic.Int32
}

var lastTestPort atomic.Int32

func newTestHosts(t *testing.T, phases ...string) *testHosts {
	setup := smallSetup(t)
	setup.Fleet.PKI, setup.Fleet.Dir = t.TempDir(), t.TempDir()
	notes := t.TempDir()
	t.Setenv("TMPDIR", notes)
	if _, err := pki.Init(setup.Fleet.PKI); err != nil {
		t.Fatal(err)
	}
	// The address is this process's own, and the ports are below those that the
	// kernel hands out, which any of the machine's sockets might hold.
	address := func() string {
		pid := os.Getpid()
		return fmt.Sprintf("127.%d.%d.%d:%d", 1+pid>>16, pid>>8&255, pid&255, 17070+lastTestPort.Add(1))
	}
	setup.Fleet.CoordinatorsAt = []string{address()}
	return &testHosts{t: t, notes: notes, started: make(chan struct{}), config: Config{
		Setup: setup, Phases: mustParse(t, phases...), Place: Place{Hosts: 4, Hub: address()}, Patience: time.Minute,
		RecordFile: filepath.Join(t.TempDir(), "record"), Out: t.Output(),
	}}
}

func (h *testHosts) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte("The clock starts")) && h.clocks.Add(1) == 1 {
		close(h.started)
	}
	return h.t.Output().Write(line)
}

// start starts a host. wait returns its error, and kill ends it without a word to the hub.
func (h *testHosts) start(host int) (wait func() error, kill func()) {
	config := h.config
	config.Place.Host, config.Out, config.Fleet.Run = host, h, []string{"coordinator:0"}
	if host > 0 {
		config.Fleet.Run = []string{launch.NoPart, fmt.Sprintf("branches:%d-%d", 2*host-2, 2*host-1)}
	}
	ctx, cancel := context.WithCancel(h.t.Context())
	wait = sync.OnceValue(func() error {
		_, err := Run(ctx, config)
		return err
	})
	go wait()
	kill = func() {
		cancel()
		_ = wait()
	}
	h.t.Cleanup(kill)
	return wait, kill
}

// startAll starts every host, and returns once the clock has started. It returns host 0's wait and host 2's kill.
func (h *testHosts) startAll() (func() error, func()) {
	wait, _ := h.start(0)
	h.start(1)
	_, kill := h.start(2)
	h.start(3)
	<-h.started
	return wait, kill
}

const briskLoad = "load,speed=30,incidents=0s,rushes=0s,dashboards=1,panels=4,poll=2s,for="

//test:alone
func TestARecordIsCheckedAfterAPowerLoss(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	h := newTestHosts(t, briskLoad+"12s", briskLoad+"3s,cut=r03", briskLoad+"3s,wait=1m")
	wait, kill := h.startAll()
	began := time.Now()
	time.Sleep(2 * time.Second)
	kill()
	killed := time.Since(began).Seconds()
	// Only the hub now knows what that host's branches have acknowledged.
	if err := os.RemoveAll(h.notes); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	restarted := time.Since(began).Seconds()
	h.start(2)
	if err := wait(); err != nil {
		t.Fatal(err)
	}
	report, err := CheckRecord(t.Context(), h.config)
	if err != nil {
		t.Fatal(err)
	}
	if a := report.Fleet.Audit; !slices.Equal(a.Restarted, []int{2}) || len(a.Lost) > 0 || a.Unconfirmed > 0 || a.Batches < 6*100 {
		t.Errorf("the audit is %+v", a)
	}
	for _, r := range report.Phases {
		if r.Checked == 0 || r.Checked != r.All.Questions-r.All.Refused || r.CutShort {
			t.Errorf("%s: %d answers were checked, with %v branches out: %+v", r.Phase, r.Checked, r.MeanOut, r.All)
		}
	}
	if len(report.Phases) != 3 {
		t.Fatalf("there are %d phases", len(report.Phases))
	}
	loss, cut, mended := report.Phases[0], report.Phases[1], report.Phases[2]
	// The operators ask at random, and now and then ask nothing about all branches in the second for which the host is surely away.
	// On a busy machine a question that is due in that second may leave only when the host is back.
	missed := func(q Record) bool {
		return q.At >= killed && q.At+q.Took < restarted && !strings.Contains(q.View, " in ")
	}
	if len(loss.Absences) != 1 || loss.MeanOut == 0 || loss.All.Exact == 1 && slices.ContainsFunc(loss.Questions, missed) {
		t.Errorf("with the absences %v, %v of the answers were exact and %v branches were out", loss.Absences, loss.All.Exact, loss.MeanOut)
	}
	escaped := func(q Record) bool { return q.Status == client.Exact && !strings.Contains(q.View, " in ") }
	if cut.MeanOut < .9 || slices.ContainsFunc(cut.Questions, escaped) {
		t.Errorf("with another host's branch cut off, %v branches were out, or an answer about all was exact", cut.MeanOut)
	}
	if mended.MeanOut > 0 || len(mended.Conditions) > 0 || mended.All.Exact != 1 {
		t.Errorf("after the cut, %v of the answers were exact and %v branches were out", mended.All.Exact, mended.MeanOut)
	}

	file, err := os.ReadFile(h.config.RecordFile)
	if err != nil {
		t.Fatal(err)
	}
	decoder, _ := zstd.NewReader(nil)
	defer decoder.Close()
	encoder, _ := zstd.NewWriter(nil)
	text, err := decoder.DecodeAll(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	check := func(file []byte) (Report, error) {
		config := Config{RecordFile: filepath.Join(t.TempDir(), "record"), Out: io.Discard}
		if err := os.WriteFile(config.RecordFile, file, 0o644); err != nil {
			t.Fatal(err)
		}
		return CheckRecord(t.Context(), config)
	}

	// The first row of an exact answer is made ten times as large, in its total and both bounds alike.
	row := regexp.MustCompile(`"rank":1,"key":"[^"]+",("(total|lower|upper)":"\d+",){3}`).Find(text)
	planted := regexp.MustCompile(`(\d)",`).ReplaceAll(row, []byte(`${1}0",`))
	report, err = check(encoder.EncodeAll(bytes.Replace(text, row, planted, 1), nil))
	if err == nil || !strings.Contains(err.Error(), "outside its bounds") || report.Phases[0].Wrong != 1 {
		t.Errorf("a wrong total, %s, gave %v", planted, err)
	}

	// A record may end anywhere: within a phase, between two, or within a chunk.
	checked, cutShort := 0, 0
	for eighths := 2; eighths < 8; eighths++ {
		report, err := check(file[:len(file)*eighths/8])
		now := 0
		for i, r := range report.Phases {
			now += r.Checked
			if r.CutShort && r.Checked > 0 {
				cutShort++
			}
			if whole := []Result{loss, cut, mended}[i]; !r.CutShort && r.Checked != whole.Checked {
				t.Errorf("%d eighths of a record had %d of the %d answers of %s, and did not say so", eighths, r.Checked, whole.Checked, r.Phase)
			}
		}
		if err != nil || now < checked {
			t.Errorf("%d eighths of a record had %d answers, and a shorter part %d: %v", eighths, now, checked, err)
		}
		checked = now
	}
	if cutShort == 0 {
		t.Error("no part of the record gave figures for a phase that was cut short")
	}
}

// A figure for first-time questions is false if the coordinator knows them from an earlier run, and one for familiar questions if it does not know them.
func TestManyHosts(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	const narrow, all = "familiar,by=requests,scope=prefix,times=1,gap=1s,wait=1m", "familiar,by=requests,scope=all,times=1,gap=1s,wait=1m"
	h := newTestHosts(t, narrow, "idle,for=10m")
	familiar := func(r Result) (each []bool) {
		for _, q := range r.Questions {
			each = append(each, q.Explain != nil && q.Explain.Familiar)
		}
		return each
	}
	check := func() Report {
		report, err := CheckRecord(t.Context(), h.config)
		if err != nil {
			t.Fatal(err)
		}
		if got := familiar(report.Phases[0]); !slices.Equal(got, []bool{false, true}) {
			t.Errorf("whether the coordinator knew a run's first question, and then the same again: %v", got)
		}
		for _, r := range report.Phases {
			if r.Checked != len(r.Questions) || r.ListedOnly > 0 {
				t.Errorf("%s: %d of %d answers were checked, %d of them in part", r.Phase, r.Checked, len(r.Questions), r.ListedOnly)
			}
		}
		return report
	}

	// The first run is cut short, and so leaves its data in the folder, with the view that the coordinator has saved.
	var kills []func()
	for host := range 4 {
		_, kill := h.start(host)
		kills = append(kills, kill)
	}
	for deadline := time.Now().Add(5 * time.Minute); h.clocks.Load() < 2; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the second phase did not begin")
		}
	}
	for _, kill := range kills {
		kill()
	}
	first := check()

	h.config.Phases = mustParse(t, narrow, all, "first,by=requests,scope=all,times=1,cut=r03", all)
	wait, _ := h.startAll()
	if err := wait(); err != nil {
		t.Fatal(err)
	}
	second := check()
	if was, is := first.Phases[0].Questions[0].View, second.Phases[0].Questions[0].View; was != is {
		t.Errorf("the first run asked about %s, and the second about %s", was, is)
	}
	if cut := second.Phases[2]; cut.All.Exact != 0 || cut.MeanOut < .9 || cut.Checked != 1 {
		t.Errorf("with another host's branch cut off, %v of the answers were exact and %v branches were out", cut.All.Exact, cut.MeanOut)
	}
	// A later phase finds the coordinator warm, and knows it: it asks no first-time question.
	if last := second.Phases[3]; !slices.Equal(familiar(last), []bool{true}) || last.All.Exact != 1 || len(last.Conditions) > 0 {
		t.Errorf("the last phase had the familiar questions %v, of which %v were exact, under %v", familiar(last), last.All.Exact, last.Conditions)
	}
	if a := second.Fleet.Audit; len(a.Restarted)+len(a.Lost) > 0 || a.Unconfirmed > 0 || a.Batches < 6 {
		t.Errorf("the audit is %+v", a)
	}
}

func TestTheHubFindsALostBatch(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	h := newTestHosts(t, briskLoad+"10s")
	wait, kill := h.startAll()
	time.Sleep(2 * time.Second)
	kill()
	data, _ := filepath.Glob(filepath.Join(h.config.Fleet.Dir, "*", "data", "b0003"))
	if len(data) != 1 || os.RemoveAll(data[0]) != nil || os.RemoveAll(h.notes) != nil {
		t.Fatalf("could not remove %v and the host's own notes", data)
	}
	h.start(2)
	_ = wait() // it fails too, if the host was back before the phase ended
	if _, err := CheckRecord(t.Context(), h.config); err == nil || !strings.Contains(err.Error(), "host 2: branches asked again") {
		t.Errorf("a host that came back without one branch's data gave %v", err)
	}
}

func TestARunOutlivesHostsThatNeverStartOrVanish(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	h := newTestHosts(t, briskLoad+"15s,wait=1s")
	h.config.Patience = 10 * time.Second
	wait, _ := h.start(0)
	h.start(1)
	_, kill := h.start(2)
	<-h.started
	time.Sleep(3 * time.Second)
	kill()
	if err := wait(); err != nil {
		t.Fatal(err)
	}
	report, err := CheckRecord(t.Context(), h.config)
	if err != nil {
		t.Fatal(err)
	}
	f, r := report.Fleet, report.Phases[0]
	if !slices.Equal(f.LeftOutHosts, []int{3}) || !slices.Equal(f.LeftOut, []int{4, 5}) || !slices.Equal(f.Audit.Lost, []int{2}) || f.Audit.Unconfirmed != 2 {
		t.Errorf("hosts %v were left out with branches %v, and the audit is %+v", f.LeftOutHosts, f.LeftOut, f.Audit)
	}
	if r.All.Exact == 0 || r.All.Exact == 1 {
		t.Errorf("%v of the answers were exact", r.All.Exact)
	}
}

func TestTheHubRejectsAStrangerAndOtherFlags(t *testing.T) {
	h := newTestHosts(t, briskLoad+"1s")
	h.start(0)
	stranger, other := h.config.Setup, h.config.Setup
	stranger.Fleet.PKI, other.Traffic.Rate = t.TempDir(), 1
	if _, err := pki.Init(stranger.Fleet.PKI); err != nil {
		t.Fatal(err)
	}
	place := h.config.Place
	place.Host = 1
	for want, setup := range map[string]Setup{"same --pki": stranger, "same flags": other} {
		if err := Join(t.Context(), setup, place, io.Discard); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
