package launch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A Branch is a branch that runs on this host.
type Branch struct {
	Site
	*Process
	// URL takes updates, Dir is the data folder and Identity the bundle's path.
	URL, Dir, Identity string
	Link               *emulator.Link
	// OpenSocket is how a stand-in reaches its link. It is nil if the kernel must shape the packets.
	OpenSocket func() (net.PacketConn, error)

	fleet  *Fleet
	twinMu sync.Mutex
	twin   *Branch

	stateMu     sync.Mutex
	state       fault.State
	releaseDisk func()
	standIn     func(context.Context)
	stopStandIn func()
}

// A Coordinator is a coordinator that runs on this host.
type Coordinator struct {
	*Process
	URL, Dir string
	// Addr is where branches connect.
	Addr string
	// onHost is its place among this host's coordinators.
	onHost int
}

// SetCores holds the coordinator to so many cores from its next start, or with 0 lets it use all.
// It reports whether that is a change. A host's coordinators get different ones, as far as they go round.
func (c *Coordinator) SetCores(n int) (changed bool) {
	var cores []int
	all := ownCores()
	for i := range min(n, len(all)) {
		cores = append(cores, all[len(all)-1-(c.onHost*n+i)%len(all)])
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	changed, c.cores = !slices.Equal(c.cores, cores), cores
	return changed
}

// Twin returns a second branch with b's identity, as if b's machine had been
// cloned. It has its own address, link and data folder, and is not started.
// Every call returns the same twin.
func (b *Branch) Twin() (*Branch, error) {
	b.twinMu.Lock()
	defer b.twinMu.Unlock()
	if b.twin == nil {
		twin := &Branch{Site: b.Site, fleet: b.fleet}
		if err := b.fleet.addBranch(twin, b.Process.name+"+twin"); err != nil {
			return nil, err
		}
		b.twin = twin
	}
	return b.twin, nil
}

func (f *Fleet) addBranch(b *Branch, processName string) error {
	addr, err := f.addresses.next()
	if err != nil {
		return err
	}
	shape := b.Shape
	byKernel := f.spec.TBF && shape.Kbps > 0 && !shape.Policed
	if f.spec.Unshaped {
		shape = netmodel.Shape{}
	} else if byKernel {
		shape.Kbps, shape.UpKbps, shape.Bucket = 0, 0, 0
	}
	add := f.Emulator.Add
	if f.spec.TCP || b.Firewall.NoUDP {
		add = f.Emulator.AddWithTCP
	}
	b.Link, err = add(shape, f.coordinatorAt)
	if err != nil {
		return err
	}
	b.Link.SetFirewall(b.Firewall)
	if byKernel {
		if err := f.addTBF(b.Shape, b.Link.Addrs()); err != nil {
			return err
		}
	} else {
		b.OpenSocket = b.Link.OpenSocket
	}
	b.state = fault.State{Shape: shape}
	b.URL, b.Dir, b.Identity = "http://"+addr, f.dataDir(processName), f.identity(b.Name)
	if processName != b.Name { // a twin's machine has its own files beside the identity
		b.Identity = f.identity(processName)
		if err := os.Symlink(b.Name+".pem", b.Identity); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	args := []string{"treetop", "branch", "--data", b.Dir, "--identity", b.Identity, "--listen", addr}
	for _, coordinator := range b.Link.Addrs() {
		if f.spec.Proxy != "" {
			// No proxy is used for an address on loopback, nor for localhost without the dot.
			coordinator = strings.Replace(coordinator, "127.0.0.1:", "localhost.:", 1)
		}
		args = append(args, "--coordinator", coordinator)
	}
	// Go would give each branch threads for all of the machine's cores, and
	// thousands of branches would then use up the machine's process ids.
	env := []string{fmt.Sprint("GOMAXPROCS=", max(1, 2*runtime.NumCPU()/max(2, len(f.Branches))))}
	if f.spec.Proxy != "" {
		env = append(env, "HTTPS_PROXY="+f.spec.Proxy, "NO_PROXY=", "no_proxy=")
	}
	b.Process = f.addProcess(processName, f.Binary, append(args, f.spec.BranchArgs...), b.URL+"/readyz", env...)
	b.parent, b.outside = f.branchParent, b.Identity+".progress"
	// A question wakes all branches at once. More of them than cores would keep the links
	// and the coordinator, which in the field have their own machines, from running.
	b.meek = runtime.NumCPU() >= 4 && len(f.Branches) > max(runtime.NumCPU(), 16)
	return nil
}

// addCoordinator records where coordinator i is, and lays it out if it runs here.
func (f *Fleet) addCoordinator(i int, here bool) (err error) {
	c := new(Coordinator)
	if len(f.spec.CoordinatorsAt) > 0 {
		c.Addr = f.spec.CoordinatorsAt[i]
	} else {
		c.Addr, err = f.addresses.next()
		if err != nil {
			return err
		}
	}
	c.URL = "https://" + c.Addr
	if isLoopback(c.Addr) {
		c.URL = "http://" + c.Addr
	}
	f.coordinatorAt, f.CoordinatorURLs = append(f.coordinatorAt, c.Addr), append(f.CoordinatorURLs, c.URL)
	if !here {
		return nil
	}

	name, listen := fmt.Sprint("coordinator+", i), ListenAddress(c.Addr)
	// An address that was just picked may still be held by a child that another fleet is forking.
	if len(f.spec.CoordinatorsAt) > 0 {
		if err := checkFree(listen); err != nil {
			return fmt.Errorf("give other --coordinators-at: %w", err)
		}
	}
	c.Dir = f.dataDir(name)
	args := []string{"treetop", "coordinator", "--data", c.Dir, "--identity", f.identity(pki.Coordinator),
		"--roster", f.Roster, "--listen", listen, "--listen-branches", listen}
	// A --binary that is too old to know the flags ignores their variables.
	env := []string{"TREETOP_TPUT_WHOLE_LINK=true"}
	// The host cannot see what the emulated port drops, so it is told, as an operator would tell it of a thin line.
	if f.port.PacketsPerSecond > 0 {
		env = append(env, fmt.Sprint("TREETOP_PORT_PPS=", f.port.PacketsPerSecond))
	}
	if f.port.Kbps > 0 {
		env = append(env, fmt.Sprint("TREETOP_PORT_KBPS=", f.port.Kbps))
	}
	if f.etcdURLs != nil {
		args = append(args, "--etcd", strings.Join(f.etcdURLs, ","))
	}
	if slices.ContainsFunc(f.spec.EtcdAt, func(addr string) bool { return !isLoopback(addr) }) {
		args = append(args, "--etcd-plain") // the lab's etcd has no TLS, and needs a private network
	}
	if !isLoopback(c.Addr) || f.spec.Tokens {
		guard, err := f.Access.guard(filepath.Join(f.Dir, "pki", name), c.Addr)
		if err != nil {
			return err
		}
		args = append(args, guard...)
	}
	c.Process = f.addProcess(name, f.Binary, append(args, f.spec.CoordinatorArgs...), c.URL+"/readyz", env...)
	c.onHost = len(f.Coordinators)
	c.SetCores(f.spec.Cores)
	f.Coordinators = append(f.Coordinators, c)
	return nil
}

// CoordinatorIdentity returns the path of the coordinators' bundle.
func (f *Fleet) CoordinatorIdentity() string { return f.identity(pki.Coordinator) }

// NextAddress returns a free HOST:PORT on loopback, which stays free while a program that listens there starts again.
func (f *Fleet) NextAddress() (string, error) { return f.addresses.next() }

// addProcess lays out a program. Names other than branches' hold a '+', which
// no branch's name can.
func (f *Fleet) addProcess(name, path string, args []string, readyURL string, env ...string) *Process {
	// The launcher's own settings would pass for a node's flags of the same name.
	inherited := slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "TREETOP_") || strings.HasPrefix(v, "ETCD_")
	})
	p := &Process{
		name: name, dir: f.dataDir(name), log: filepath.Join(f.Dir, "logs", name+".log"),
		path: path, args: args, env: (&exec.Cmd{Env: slices.Concat(inherited, env, f.spec.Env)}).Environ(),
		readyURL: readyURL, http: f.http, parent: f.parent,
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.processes = append(f.processes, p)
	return p
}

func (f *Fleet) dataDir(processName string) string {
	if f.spec.SecondDir != "" && slices.IndexFunc(f.Branches, func(b *Branch) bool { return b.Name == processName }) >= f.spec.DirHolds {
		return filepath.Join(f.spec.SecondDir, processName)
	}
	return filepath.Join(f.Dir, "data", processName)
}

func findBinary(given string) (string, error) {
	if given == "" {
		path, _ := os.Executable()
		if _, err := os.Stat(path); err != nil {
			path = fmt.Sprintf("/proc/%d/exe", os.Getpid()) // the file has no name any more
		}
		return path, nil
	}
	path, err := exec.LookPath(given)
	if err != nil {
		return "", fmt.Errorf("--binary: %w", err)
	}
	return filepath.Abs(path)
}
