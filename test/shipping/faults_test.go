//go:build e2e

package shipping

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"time"
)

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

func upTo(rng *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(rng.Int64N(int64(most)))
}

// fault returns the function that records a fault's end.
func (f *fleet) fault(kind, subject string) (end func()) {
	e := event{Kind: kind, Began: time.Now(), Subject: subject}
	return func() { f.record.add(e) }
}

// outage returns a wait of a few seconds. In a long run some outlast the minute by which a line may be late.
func outage(ctx context.Context, rng *rand.Rand) (wait func()) {
	length := upTo(rng, 2*time.Second)
	if rng.IntN(30) == 0 && *faultsFor >= 2*grace {
		length = grace + upTo(rng, 30*time.Second)
	}
	return func() { sleep(ctx, length) }
}

func (f *fleet) restart(p *process, signal syscall.Signal, meanwhile func()) {
	defer f.fault(map[syscall.Signal]string{syscall.SIGKILL: "kill ", syscall.SIGTERM: "stop "}[signal]+p.args[0], p.name)()
	f.stop(p, signal)
	meanwhile()
	f.start(p)
}

func (f *fleet) pause(p *process, meanwhile func()) {
	defer f.fault("pause "+p.args[0], p.name)()
	f.signal(p, syscall.SIGSTOP)
	meanwhile()
	f.signal(p, syscall.SIGCONT)
}

func (f *fleet) backUp(s *site) {
	f.awaitReady(s.branch)
	defer f.fault("backup", s.name)()
	file := f.path(fmt.Sprint(s.name, len(s.backups), ".tar"))
	f.run("backup", "--server", s.branch.url, file)
	s.backups = append(s.backups, file)
}

// restore puts a backup in place of the branch's folder. A new machine lacks the note too, so the
// operator gives --no-new-producers. The manual asks for that at each restore until the branch is whole.
func (f *fleet) restore(s *site, backup string, newMachine bool) {
	defer f.fault(map[bool]string{false: "restore", true: "restore without the note"}[newMachine], s.name)()
	f.stop(s.branch, syscall.SIGKILL)
	f.check(os.RemoveAll(f.path(s.name)))
	if newMachine {
		note := f.path("pki", s.name+".pem.progress")
		f.check(errors.Join(os.RemoveAll(note), os.RemoveAll(note+".birthmark")))
	}
	needsFlag := newMachine || s.flaggedAt > s.wholeAt.Load()
	if needsFlag {
		s.flaggedAt = time.Now().UnixNano()
	}
	f.run("restore", backup, "--data", f.path(s.name), fmt.Sprint("--no-new-producers=", needsFlag))
	f.start(s.branch)
}

func someSignal(rng *rand.Rand) syscall.Signal {
	return pick(rng, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM)
}

func (f *fleet) troubleCoordinator(ctx context.Context) {
	rng := random("coordinator")
	for sleep(ctx, upTo(rng, 8*time.Second)); ctx.Err() == nil; sleep(ctx, 5*time.Second+upTo(rng, 15*time.Second)) {
		wait := func() { sleep(ctx, upTo(rng, 2*time.Second)) }
		if rng.IntN(3) == 0 {
			f.pause(f.coordinator, wait)
		} else {
			f.restart(f.coordinator, someSignal(rng), wait)
		}
	}
}

func (f *fleet) troubleBranch(ctx context.Context, s *site) {
	rng := random(s.name)
	for n := 0; ; n++ {
		sleep(ctx, time.Second+upTo(rng, 8*time.Second))
		if ctx.Err() != nil {
			return
		}
		switch {
		case s.restored && n%4 == 0:
			f.restore(s, pick(rng, s.backups...), rng.IntN(3) == 0)
		case s.restored && rng.IntN(3) == 0:
			f.backUp(s)
		case rng.IntN(3) == 0:
			f.pause(s.branch, outage(ctx, rng))
		default:
			f.restart(s.branch, someSignal(rng), outage(ctx, rng))
		}
	}
}

func (f *fleet) troubleShipper(ctx context.Context, l *accessLog) {
	rng := random("shipper of " + l.name)
	for sleep(ctx, upTo(rng, 4*time.Second)); ctx.Err() == nil; sleep(ctx, upTo(rng, 4*time.Second)) {
		x, wait, signal := rng.IntN(10), outage(ctx, rng), someSignal(rng)
		mayRotate := !l.isSpool() && (l.settled() || l.site.careless)
		switch {
		case x < 3 && mayRotate:
			f.rotate(l)
		case x < 4 && mayRotate:
			f.pause(l.shipper, func() { f.rotate(l); wait() })
		case x == 4 && mayRotate:
			f.pause(l.shipper, func() { wait(); f.rotate(l); time.Sleep(5 * writeEvery) })
		case x == 4 || !l.isSpool() && !mayRotate:
			f.pause(l.shipper, wait)
		case x < 7 && l.site.careless:
			f.restart(l.shipper, signal, func() { f.loseAFile(l); wait() })
		case x < 8 && l.site.careless:
			f.restart(l.shipper, signal, func() { f.rotate(l); wait() })
		default:
			f.restart(l.shipper, signal, wait)
			l.disturbedAt = l.written()
		}
	}
}
