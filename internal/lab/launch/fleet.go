// Package launch runs a fleet of real processes on emulated links: all of it
// on one machine, or one host's part of a fleet that spans many.
//
// The launcher's own process carries the links, and no node outlives it, even
// if it is killed. Every node can be killed, paused, wiped and started again
// at the same address. It needs Linux.
package launch

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/sys/durable"
)

// patience is how long a fleet may make no progress in starting.
const patience = 3 * time.Minute

const minLauncherThreads = 4

// A Fleet is this host's part of a running fleet. Its fields do not change.
type Fleet struct {
	// Sites describes every branch, and CoordinatorURLs every coordinator,
	// on whichever host they run.
	Sites           []Site
	CoordinatorURLs []string

	// These run on this host. Etcd is the first of EtcdMembers, or nil.
	Branches     []*Branch
	Coordinators []*Coordinator
	EtcdMembers  []*Etcd
	Etcd         *Etcd

	Emulator *emulator.Emulator
	// Dir holds the folders pki, data and logs, and Roster, the path of roster.csv.
	Dir, Roster, Binary string
	// Access is what a client needs for coordinators that are not on loopback.
	Access Access

	spec          Spec
	port          netmodel.PortShape
	coordinatorAt []string
	etcdURLs      []string
	addresses     *addressBook
	parent        *parent
	// branchParent starts the branches, whose calls to their disks pass through disks.
	branchParent *parent
	disks        *disks
	lock         *os.File // on Dir
	http         *http.Client
	stop         sync.Once
	// tbfClasses counts the classes that addTBF has made.
	tbfClasses atomic.Int32

	mu        sync.Mutex
	processes []*Process
}

// Start starts this host's part of a fleet, and returns once its branches are
// connected. ctx governs only the start: call Stop when done.
func Start(ctx context.Context, spec Spec) (*Fleet, error) {
	l, err := spec.layout()
	if err != nil {
		return nil, err
	}
	// The links share this process with whatever feeds the fleet. With threads
	// to spare, the kernel wakes them on time; Go would let them wait their turn.
	if runtime.GOMAXPROCS(0) < minLauncherThreads {
		runtime.GOMAXPROCS(minLauncherThreads)
	}
	if spec.TBF {
		if err := claimLoopback(); err != nil {
			return nil, err
		}
	}
	addresses, err := newAddressBook()
	if err != nil {
		return nil, err
	}
	// Each host numbers its links from 0, so with one seed all hosts would lose the same packets.
	losses := spec.Seed + uint64(max(slices.Index(l.branchHere, true), 0))<<32
	f := &Fleet{Sites: l.sites, Emulator: emulator.New(losses), spec: spec, port: l.port, addresses: addresses, parent: newParent(nil), disks: newDisks()}
	intercept := f.disks.intercept
	if spec.DirectDisks {
		intercept = nil
	}
	f.branchParent = newParent(intercept)
	err = f.prepare(l)
	if err == nil {
		err = f.start(ctx)
	}
	if err != nil {
		f.Stop()
		return nil, err
	}
	return f, nil
}

// prepare writes the fleet's files and lays out its nodes, without starting any.
func (f *Fleet) prepare(l layout) (err error) {
	f.Binary, err = findBinary(f.spec.Binary)
	if err != nil {
		return err
	}
	if err := f.claimDir(); err != nil {
		return err
	}
	if err := errors.Join(f.writeRoster(), f.writeIdentities(l)); err != nil {
		return err
	}
	f.http = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{
		DisableKeepAlives: true,
		TLSClientConfig:   &tls.Config{RootCAs: f.Access.RootCAs},
	}}

	if err := f.addEtcd(l.etcdHere); err != nil {
		return err
	}
	for i, here := range l.coordinatorHere {
		if err := f.addCoordinator(i, here); err != nil {
			return err
		}
		if l.port != (netmodel.PortShape{}) {
			if err := f.Emulator.Limit(f.coordinatorAt[i], l.port); err != nil {
				return err
			}
		}
	}
	if f.spec.TBF {
		if err := f.startTBF(); err != nil {
			return err
		}
	}
	for i, here := range l.branchHere {
		if here {
			f.Branches = append(f.Branches, &Branch{Site: l.sites[i], fleet: f})
		}
	}
	for _, b := range f.Branches {
		if err := f.addBranch(b, b.Name); err != nil {
			return err
		}
	}
	return nil
}

func (f *Fleet) start(ctx context.Context) error {
	run := func(ctx context.Context, p *Process, url string) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := p.Start(); err != nil {
			return err
		}
		return p.await(ctx, url)
	}
	// No member is ready until most have started.
	var members errgroup.Group
	for _, m := range f.EtcdMembers {
		members.Go(func() error { return run(ctx, m.Process, m.readyURL) })
	}
	if err := members.Wait(); err != nil {
		return err
	}
	// A coordinator is not ready while it expects branches, so for now it need only listen.
	for _, c := range f.Coordinators {
		if err := run(ctx, c.Process, c.URL+"/healthz"); err != nil {
			return err
		}
	}
	if f.spec.StandIns {
		return f.spareCoordinators()
	}
	// A window keeps thousands of programs from competing to start.
	group, starting := errgroup.WithContext(ctx)
	group.SetLimit(max(8, 2*runtime.NumCPU()))
	for _, b := range f.Branches {
		group.Go(func() error { return run(starting, b.Process, b.readyURL) })
	}
	if err := group.Wait(); err != nil || f.spec.NoWait {
		return err
	}
	for _, c := range f.Coordinators {
		if err := c.WaitReady(ctx); err != nil {
			return err
		}
	}
	return f.WaitConnected(ctx)
}

// Client returns a client of the given coordinators, or else of all of them.
// It has an administrator's rights.
func (f *Fleet) Client(urls ...string) (*client.Client, error) {
	if len(urls) == 0 {
		urls = f.CoordinatorURLs
	}
	return client.New(client.Config{Servers: urls, Token: f.Access.Token, RootCAs: f.Access.RootCAs})
}

// WaitConnected returns once each of this host's running branches is connected
// (up or behind) to each running coordinator. Of the coordinators on other
// hosts, any that do not answer are taken not to be running, but one must.
func (f *Fleet) WaitConnected(ctx context.Context) error {
	fewest, progressed := len(f.Branches)*len(f.CoordinatorURLs)+1, time.Now()
	for {
		if err := f.Err(); err != nil {
			return err
		}
		waiting, why := f.unconnected(ctx)
		switch {
		case waiting == 0:
			return nil
		case waiting < fewest:
			fewest, progressed = waiting, time.Now()
		case time.Since(progressed) > patience:
			return fmt.Errorf("%d connections are not made after %v without progress: %w", waiting, patience, why)
		}
		// The list of a large fleet is dear, and many hosts may be asking for it.
		if err := sleep(ctx, 50*time.Millisecond+time.Duration(len(f.Sites))*time.Millisecond/4); err != nil {
			return fmt.Errorf("%w, with %d connections not yet made: %w", err, waiting, why)
		}
	}
}

// unconnected counts the connections still awaited, and describes one.
func (f *Fleet) unconnected(ctx context.Context) (waiting int, why error) {
	running := slices.DeleteFunc(slices.Clone(f.Branches), func(b *Branch) bool { return !b.Running() && !f.spec.StandIns })
	answered, silence := false, errors.New("no coordinator is running")
	for _, url := range f.CoordinatorURLs {
		i := slices.IndexFunc(f.Coordinators, func(c *Coordinator) bool { return c.URL == url })
		if len(running) == 0 || i >= 0 && !f.Coordinators[i].Running() {
			continue
		}
		states, err := f.StatesAt(ctx, url)
		if err != nil {
			silence = err
			if i >= 0 {
				waiting, why = waiting+len(running), err
			}
			continue
		}
		answered = true
		for _, b := range running {
			if state := states[b.Name]; state == "" || state == client.StateDown {
				waiting, why = waiting+1, fmt.Errorf("%s is down at %s; see %s", b.Name, url, b.Log())
			}
		}
	}
	if !answered {
		return len(running) * len(f.CoordinatorURLs), silence
	}
	return waiting, why
}

// WaitRestarted returns once the coordinator at url, which another host stops and starts, has been unready and is ready again.
func (f *Fleet) WaitRestarted(ctx context.Context, url string) error {
	for _, ready := range []bool{false, true} {
		for (probe(ctx, f.http, url+"/readyz") == nil) != ready {
			if err := sleep(ctx, 10*time.Millisecond); err != nil {
				return err
			}
		}
	}
	return nil
}

// StatesAt returns the state of each branch, by name, at one coordinator.
func (f *Fleet) StatesAt(ctx context.Context, url string) (map[string]client.State, error) {
	c, err := client.New(client.Config{Servers: []string{url}, Token: f.Access.Token, Transport: f.http.Transport, Patience: time.Second})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, f.http.Timeout)
	defer cancel()
	list, err := c.Branches(ctx)
	if err != nil {
		return nil, err
	}
	states := make(map[string]client.State, len(list.Branches))
	for _, b := range list.Branches {
		states[b.Name] = b.State
	}
	return states, nil
}

// KeepOnRoster takes all other branches off the roster. It returns once no coordinator lists them.
func (f *Fleet) KeepOnRoster(ctx context.Context, branches []int) error {
	var sites []Site
	for _, b := range branches {
		sites = append(sites, f.Sites[b])
	}
	c, err := f.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if _, err := c.SetRoster(ctx, rosterOf(sites), client.RosterEdit{Remove: true}); err != nil {
		return err
	}
	for _, url := range f.CoordinatorURLs {
		for {
			states, why := f.StatesAt(ctx, url)
			if len(states) == len(sites) {
				break
			}
			if err := sleep(ctx, time.Second/4); err != nil {
				return errors.Join(fmt.Errorf("%s has not taken the new roster", url), err, why)
			}
		}
	}
	return nil
}

// Err is not nil if some node has died without being told to.
func (f *Fleet) Err() error {
	var deaths []error
	for _, p := range f.allProcesses() {
		if err := p.Err(); err != nil {
			deaths = append(deaths, err)
		}
	}
	if len(deaths) > 1 {
		return fmt.Errorf("%d nodes have died; the first: %w", len(deaths), deaths[0])
	}
	return errors.Join(deaths...)
}

// BranchUsage sums the usage of this host's branches.
func (f *Fleet) BranchUsage() (sum Usage) {
	for _, b := range f.Branches {
		sum = sum.Add(b.Usage())
	}
	return sum
}

func (f *Fleet) allProcesses() []*Process {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.processes)
}

// Stop kills every node, which by their promises loses nothing, and returns
// once all are gone. It removes the folder if that was a temporary one.
func (f *Fleet) Stop() {
	f.stop.Do(func() {
		var group errgroup.Group
		group.SetLimit(2 * runtime.NumCPU())
		for _, p := range slices.Backward(f.allProcesses()) {
			group.Go(func() error {
				p.Kill()
				if f.spec.Dir == "" {
					return p.Wipe()
				}
				return nil
			})
		}
		for _, b := range f.Branches {
			if f.spec.StandIns {
				group.Go(func() error { b.StandIn(nil); return nil })
			}
		}
		_ = group.Wait() // what could not be wiped is tried again below
		f.parent.stop()
		f.branchParent.stop()
		f.Emulator.Close()
		f.addresses.claim.Close()
		if f.spec.Dir == "" && f.Dir != "" {
			os.RemoveAll(f.Dir)
		}
		if f.lock != nil {
			_ = syscall.Flock(int(f.lock.Fd()), syscall.LOCK_UN) // a child that is being started may share the descriptor
			f.lock.Close()
		}
	})
}

// claimDir makes the fleet's folder, and locks it against a second launcher.
func (f *Fleet) claimDir() (err error) {
	dir := f.spec.Dir
	if dir == "" {
		dir, err = os.MkdirTemp("", "treetop-lab-")
		if err != nil {
			return err
		}
	}
	f.Dir, err = filepath.Abs(dir)
	if err != nil {
		return err
	}
	for _, sub := range []string{"data", "logs"} {
		if err := os.MkdirAll(filepath.Join(f.Dir, sub), 0o755); err != nil {
			return err
		}
	}
	f.lock, err = os.Open(f.Dir)
	if err != nil {
		return err
	}
	if err := durable.TryLock(f.lock); err != nil {
		return fmt.Errorf("another fleet is running in %s: stop it, or give another --dir (%w)", f.Dir, err)
	}
	return nil
}
