package launch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// runMarker begins each run's part of a log.
const runMarker = "--- started: "

// A Process is one node's program, through all of its restarts. It is safe for
// concurrent use.
//
// Nothing waits for the program to end, since that would take a thread for
// each. It is reaped when someone next asks about it, under mu, so a signal
// can never reach a stranger that has been given its id.
type Process struct {
	name, dir, log string
	path           string
	outside        string // a branch's file that is on the same disk, but not in dir
	args, env      []string
	readyURL       string
	http           *http.Client
	parent         *parent
	meek           bool // runs at the lowest priority

	mu      sync.Mutex
	cores   []int // those that the next run is held to, or nil
	pid     int   // 0: not running
	paused  bool
	death   error         // why the last run ended, if nobody asked it to
	pastCPU time.Duration // of the runs that have ended
}

// Start runs the program on the same ports and folder as before, with extra
// arguments for this run only. It does not wait for it: see WaitReady.
func (p *Process) Start(extraArgs ...string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.alive() {
		return fmt.Errorf("%s is already running", p.name)
	}
	env := p.env
	if p.cores != nil {
		env = (&exec.Cmd{Env: append(slices.Clip(env), fmt.Sprint("GOMAXPROCS=", len(p.cores)))}).Environ()
	}
	pid, err := p.parent.spawn(p.path, slices.Concat(p.args, extraArgs), env, p.log)
	if err != nil {
		return fmt.Errorf("starting %s: %w", p.name, err)
	}
	if p.meek {
		humble(pid)
	}
	p.pid, p.death = pid, nil
	if p.cores != nil {
		return confine(pid, p.cores)
	}
	return nil
}

// WaitReady returns once the program serves requests, or has died.
func (p *Process) WaitReady(ctx context.Context) error { return p.await(ctx, p.readyURL) }

// ErrOutdated means that a coordinator has started, but will not be ready before 'treetop accept-roster'.
var ErrOutdated = errors.New("has found that the fleet's store has gone back")

// await returns once a GET of url succeeds, or the program has died.
func (p *Process) await(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, 200*time.Millisecond) {
		why := probe(ctx, p.http, url)
		if !p.Running() {
			return errors.Join(fmt.Errorf("%s is not running", p.name), p.Err())
		}
		if why == nil {
			return nil
		}
		if errors.Is(why, ErrOutdated) {
			return fmt.Errorf("%s %w", p.name, why)
		}
		if err := sleep(ctx, pause); err != nil {
			return fmt.Errorf("%s is not ready (%v): %w\n%s", p.name, why, err, p.logTail())
		}
	}
}

func probe(ctx context.Context, client *http.Client, url string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		problem, _ := io.ReadAll(resp.Body) // what came of it is only quoted
		if bytes.Contains(problem, []byte(`"outdated: `)) {
			return fmt.Errorf("%w: %s", ErrOutdated, problem)
		}
		return errors.New(resp.Status)
	}
	return nil
}

// Kill ends the program as a crash would, and returns once it is gone.
func (p *Process) Kill() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.signal(syscall.SIGKILL) {
		p.wait(0)
	}
}

// Terminate asks the program to stop, and reports whether it did so cleanly.
// It kills the program if ctx ends first.
func (p *Process) Terminate(ctx context.Context) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.signal(syscall.SIGTERM) {
		return p.death
	}
	p.signal(syscall.SIGCONT)
	for {
		if status, ended := p.wait(syscall.WNOHANG); ended {
			if status.ExitStatus() == 0 {
				return nil
			}
			return p.describe(status)
		}
		if sleep(ctx, 5*time.Millisecond) != nil {
			_ = syscall.Kill(p.pid, syscall.SIGKILL)
		}
	}
}

// Pause freezes the program, and returns once all of its threads stand still.
func (p *Process) Pause() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.paused || !p.signal(syscall.SIGSTOP) {
		return
	}
	if status, ended := p.wait(syscall.WUNTRACED); ended {
		p.death = p.describe(status)
	} else {
		p.paused = true
	}
}

// Resume wakes a paused program.
func (p *Process) Resume() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.signal(syscall.SIGCONT)
	p.paused = false
}

// PID returns the program's process id, or 0 if it is not running.
func (p *Process) PID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.alive()
	return p.pid
}

// Running reports whether the program exists, paused or not.
func (p *Process) Running() bool { return p.PID() != 0 }

// Err is not nil if the latest run ended without being told to. It quotes the log.
func (p *Process) Err() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.alive()
	return p.death
}

// Log returns the path of the file that holds the output of all runs.
func (p *Process) Log() string { return p.log }

// Usage is what processes take of the machine.
type Usage struct {
	// CPU is the user and system time of all runs so far.
	CPU time.Duration
	// RSS is resident memory in bytes, and PeakRSS its highest in this run.
	// Private is the part of RSS that no file backs: unlike RSS it can be
	// summed, as it leaves out the program's code, which all nodes share.
	RSS, PeakRSS, Private int64
	Threads               int
}

// Add returns the usage of two sets of processes together.
func (u Usage) Add(v Usage) Usage {
	return Usage{u.CPU + v.CPU, u.RSS + v.RSS, u.PeakRSS + v.PeakRSS, u.Private + v.Private, u.Threads + v.Threads}
}

// Usage reads the program's usage. Of one that is not running only CPU is left.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.alive() {
		return Usage{CPU: p.pastCPU}
	}
	return UsageOf(p.pid).Add(Usage{CPU: p.pastCPU})
}

// UsageOf reads the usage of any process, such as the launcher's own. It is
// zero if there is no such process.
func UsageOf(pid int) (u Usage) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return u
	}
	if stat, err := proc.Stat(); err == nil {
		u.CPU, u.Threads = time.Duration(stat.CPUTime()*float64(time.Second)), stat.NumThreads
	}
	if status, err := proc.NewStatus(); err == nil {
		u.RSS, u.PeakRSS, u.Private = int64(status.VmRSS), int64(status.VmHWM), int64(status.RssAnon)
	}
	return u
}

// Wipe removes the data folder, and a branch's note beside its identity, as a new disk would. The program must not be running.
func (p *Process) Wipe() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.wipe()
}

// SaveData copies the data folder to dir, replacing whatever is there. The
// program must be paused or not running, so that the copy is of one moment.
func (p *Process) SaveData(dir string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.alive() && !p.paused {
		return fmt.Errorf("pause or kill %s before copying its data", p.name)
	}
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return copyFolder(dir, p.dir)
}

// RestoreData replaces the data folder with a copy of dir, as a disk that is
// rolled back would. The program must not be running.
func (p *Process) RestoreData(dir string) error {
	if err := p.Wipe(); err != nil {
		return err
	}
	return p.RestoreFolder(dir)
}

// RestoreFolder is RestoreData for a branch whose note is on another disk, and so survives.
func (p *Process) RestoreFolder(dir string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.alive() {
		return fmt.Errorf("kill %s before replacing its data", p.name)
	}
	if err := os.RemoveAll(p.dir); err != nil {
		return err
	}
	if err := copyFolder(p.dir, dir); err != nil {
		return err
	}
	// A branch would tell a copy by this file, but it cannot tell that of a whole disk.
	return os.RemoveAll(filepath.Join(p.dir, "birthmark"))
}

func copyFolder(to, from string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// The methods below need mu.

func (p *Process) wipe() error {
	if p.alive() {
		return fmt.Errorf("kill %s before replacing its data", p.name)
	}
	return errors.Join(os.RemoveAll(p.dir), os.RemoveAll(p.outside))
}

// alive reaps the program if it has died, and reports whether it still runs.
func (p *Process) alive() bool {
	if p.pid == 0 {
		return false
	}
	status, ended := p.wait(syscall.WNOHANG)
	if ended {
		p.death = p.describe(status)
	}
	return !ended
}

func (p *Process) signal(sig syscall.Signal) bool {
	return p.alive() && syscall.Kill(p.pid, sig) == nil
}

func (p *Process) wait(options int) (status syscall.WaitStatus, ended bool) {
	var usage syscall.Rusage
	pid, err := syscall.Wait4(p.pid, &status, options, &usage)
	for err == syscall.EINTR {
		pid, err = syscall.Wait4(p.pid, &status, options, &usage)
	}
	if err == nil && (pid == 0 || status.Stopped()) {
		return status, false
	}
	p.pid, p.paused = 0, false
	p.pastCPU += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	return status, true
}

func (p *Process) describe(status syscall.WaitStatus) error {
	how := fmt.Sprintf("exited with code %d", status.ExitStatus())
	if status.Signaled() {
		how = "was ended by a signal: " + status.Signal().String()
	}
	return fmt.Errorf("%s %s\n%s", p.name, how, p.logTail())
}

// logTail quotes the end of the log or, after a crash, the start of the
// crash's report, since that is where it gives the cause.
func (p *Process) logTail() string {
	const most = 20
	data, _ := os.ReadFile(p.log)
	text := strings.TrimSpace(string(data))
	text = text[max(0, strings.LastIndex(text, runMarker)):]
	lines := strings.Split(text, "\n")
	first := slices.IndexFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
	})
	if first < 0 {
		first = max(0, len(lines)-most)
	}
	return filepath.Base(p.log) + ":\n\t" + strings.Join(lines[first:min(len(lines), first+most)], "\n\t")
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
