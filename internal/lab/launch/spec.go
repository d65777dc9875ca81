package launch

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/transport/pki"
)

// Regions is how many values the label region has.
const Regions = 48

// NoPart is the entry of Spec.Run for a host that runs no node.
const NoPart = "nothing"

const maxBranches = 16384

// A Spec describes a fleet, and which part of it runs on this host. Equal
// specs give equal rosters and links.
type Spec struct {
	// Dir holds the data and logs, and a fleet starts again on what it finds
	// there. "": a temporary folder, which Stop removes.
	Dir string
	// SecondDir, if it is set, has the data of all but the first DirHolds of this host's branches. It needs Dir.
	SecondDir string
	DirHolds  int
	// Binary is the treetop program. "": the one that is running.
	Binary string

	// Branches is the size of the whole fleet. It is ignored if Names is set.
	Branches int
	// Names are the branches' names. nil: b0000, b0001 and so on.
	Names []string
	// Regions, if set, has the region of each of Names. nil: r00 to r47 in turn.
	Regions []string
	// Coordinators share a real etcd if there are several. 0: one. It is
	// ignored if CoordinatorsAt is set.
	Coordinators int
	// Cores is how many each coordinator is held to. 0: it may use all.
	Cores int
	// EtcdMembers is how many the etcd has. 0: one. It is ignored if EtcdAt is set.
	EtcdMembers int
	Seed        uint64

	// Links is ReferenceLinks (also ""), FixedLinks, NoLinks, or one shape for all,
	// such as "512kbps/300ms".
	Links string
	// Loss, Burst and Jitter are as in netmodel.Shape.
	Loss, Burst float64
	Jitter      time.Duration
	// Bucket and Policed are as in netmodel.Shape, for every link. 0: as Links has it.
	Bucket  int
	Policed bool
	// Uplink is each link's rate from the branch, as a share of its rate to the
	// branch, which is the one in the roster. 0: as Links has it.
	Uplink float64
	// CrossTraffic is as in netmodel.Shape.
	CrossTraffic float64
	// Port limits each coordinator's own port, as netmodel.ParsePort reads it. "": no limit.
	Port string
	// WrongRates is the share of branches whose rate in the roster is two to
	// eight times too high or too low. 0: as Links has it.
	WrongRates float64
	// NoUDP is the share of the links that drop all UDP but carry TCP. SmallMTU is that of the links
	// that drop packets of over 1,200 bytes without a word.
	NoUDP, SmallMTU float64
	// TCP has every link carry TCP, for a run that takes UDP away later. It costs a file for each.
	TCP bool
	// Proxy, if set, is the branches' HTTPS_PROXY.
	Proxy string
	// Unshaped puts the links' rates in the roster but passes packets at once,
	// for a comparison that only counts bytes.
	Unshaped bool
	// TBF has Linux's tbf set the rates and buckets, and leaves the emulator the
	// delay and the loss. Policed links stay emulated, since tbf only shapes.
	TBF bool
	// DirectDisks spares the branches' reads and syncs a trip through the
	// launcher, where a large fleet's would queue. No disk can then be hung.
	// That is why it is off. Set it for a large fleet whose disks need not hang, as 'lab bench' does. The gain was not measured (journal 82).
	DirectDisks bool
	// StandIns gives each branch its link and its identity, but no process: see Branch.StandIn.
	StandIns bool

	// Tokens has the coordinators need Access's tokens on loopback too.
	Tokens bool

	// BranchArgs and CoordinatorArgs are added to the nodes' command lines, and
	// Env (NAME=VALUE) to their environments.
	BranchArgs, CoordinatorArgs, Env []string

	// CoordinatorsAt gives each coordinator's HOST:PORT, for both HTTP (TCP)
	// and branches (UDP). EtcdAt gives that of each member of etcd; several also
	// take the next port, for each other. Left out, they are picked.
	CoordinatorsAt, EtcdAt []string
	// Run lists the parts that this host runs: "branches:FIRST-LAST",
	// "coordinator:N" or "etcd:N", all counted from 0. nil: the whole fleet.
	Run []string
	// PKI is a folder made by `treetop pki init`, of which every host of one
	// fleet has a copy. It is only read. "": the fleet makes its own.
	PKI string
	// NoWait lets Start return before the branches have reached a coordinator.
	// It is off because a first question would find branches missing. Set it if the branches or the coordinators are on other hosts (journal 220).
	// There is no gain to measure.
	NoWait bool
}

// RegisterFlags lets a command line fill the spec. Its present values are the defaults.
func (s *Spec) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.Dir, "dir", s.Dir, "the folder for data and logs, kept for the next start (default: a temporary one)")
	flags.StringVar(&s.Binary, "binary", s.Binary, "the treetop program that the nodes run (default: this one)")
	flags.IntVar(&s.Branches, "branches", s.Branches, "how many branches the fleet has")
	flags.IntVar(&s.Coordinators, "coordinators", max(s.Coordinators, 1), "how many coordinators; several share an etcd, which must be installed")
	flags.IntVar(&s.Cores, "cores", s.Cores, "how many cores each coordinator has (default: all, or 8 in a simulation)")
	flags.Uint64Var(&s.Seed, "seed", s.Seed, "the seed of all that is random")
	flags.StringVar(&s.Links, "links", cmp.Or(s.Links, ReferenceLinks), "the links: reference (unlike one another), fixed (the same rates, with no bucket and right in the roster), none, or one shape for all, such as 512kbps/300ms")
	flags.Float64Var(&s.Loss, "loss", s.Loss, "the share of packets lost, each way")
	flags.Float64Var(&s.Burst, "burst", s.Burst, "the mean number of packets lost in a row (default: losses are independent)")
	flags.DurationVar(&s.Jitter, "jitter", s.Jitter, "delay each packet by up to so much more, each way, which also reorders them")
	flags.IntVar(&s.Bucket, "bucket", s.Bucket, "give every link a token bucket of so many `BYTES`, such as 32768 (default: as --links has it)")
	// This tries every link with a policer, the hardest case for a link's test. It is off because --links already mixes in some. Turn it on after
	// a change to how rates are learned. It was not compared with a real policer, and its gain was not measured (journal 120).
	flags.BoolVar(&s.Policed, "policed", s.Policed, "with --bucket: drop the packets that find it empty, instead of queueing them")
	flags.Float64Var(&s.Uplink, "uplink", s.Uplink, "each link's rate from the branch, as a share of the rate in the roster (default: as --links has it)")
	flags.Float64Var(&s.CrossTraffic, "cross-traffic", s.CrossTraffic, "the share of each link that the site's other traffic asks for, in bursts")
	flags.StringVar(&s.Port, "coordinator-port", s.Port, "limits on each coordinator's own port, such as pps=140000,kbps=1000000,queue=2000,stall=50ms,every=5s (default: none)")
	flags.Float64Var(&s.WrongRates, "wrong-rates", s.WrongRates, "the share of branches whose rate in the roster is wrong by a factor of 2 to 8 (default: as --links has it)")
	flags.Float64Var(&s.NoUDP, "no-udp", s.NoUDP, "the share of links that drop all UDP, so that their branches use TCP; not in a simulation")
	flags.Float64Var(&s.SmallMTU, "small-mtu", s.SmallMTU, "the share of links that drop packets of over 1,200 bytes; not in a simulation")
	// This checks the emulator against real token buckets. It is off because it needs a network namespace, and the two agreed: 90.2% of answers
	// were exact, against 90.4% (journal 120). Turn it on after a change to the emulator, or to confirm a result.
	flags.BoolVar(&s.TBF, "tbf", s.TBF, "have Linux's tbf set the rates of the links that are not policed; run the command under 'unshare -rn'")
	flags.StringArrayVar(&s.BranchArgs, "branch-arg", s.BranchArgs, "an argument for every branch, such as --branch-arg=--hour=1m (repeatable)")
	flags.StringArrayVar(&s.CoordinatorArgs, "coordinator-arg", s.CoordinatorArgs, "an argument for every coordinator (repeatable)")
	flags.StringArrayVar(&s.Env, "env", s.Env, "NAME=VALUE for every node's environment, such as GOGC=50 (repeatable)")
	flags.StringSliceVar(&s.CoordinatorsAt, "coordinators-at", s.CoordinatorsAt, "each coordinator's HOST:PORT, for both TCP and UDP (default: picked, on loopback)")
}

// A Site is what a spec says of one branch.
type Site struct {
	// Index is the branch's place in the whole fleet, from 0.
	Index        int
	Name, Region string
	// Shape is the link as it really is; NominalKbps is what the roster says.
	Shape       netmodel.Shape
	NominalKbps int
	Firewall    emulator.Firewall
}

// Validate says what is wrong with the spec, if anything.
func (s Spec) Validate() error {
	_, err := s.layout()
	return err
}

// Sites describes every branch of the fleet, on whichever host it runs.
func (s Spec) Sites() ([]Site, error) {
	n := cmp.Or(len(s.Names), s.Branches)
	if n < 1 || n > maxBranches {
		return nil, fmt.Errorf("--branches must be from 1 to %d, not %d", maxBranches, n)
	}
	if !(s.WrongRates >= 0 && s.WrongRates <= 1) {
		return nil, fmt.Errorf("--wrong-rates is a share from 0 to 1, not %v", s.WrongRates)
	}
	if !(s.Uplink >= 0 && s.Uplink <= 1) {
		return nil, fmt.Errorf("--uplink is a share from 0 to 1, not %v", s.Uplink)
	}
	if !(s.NoUDP >= 0 && s.NoUDP <= 1 && s.SmallMTU >= 0 && s.SmallMTU <= 1) {
		return nil, fmt.Errorf("--no-udp and --small-mtu are shares from 0 to 1, not %v and %v", s.NoUDP, s.SmallMTU)
	}
	sites, seen := make([]Site, n), make(map[string]bool)
	for i := range sites {
		name := fmt.Sprintf("b%04d", i)
		if len(s.Names) > 0 {
			name = s.Names[i]
		}
		if err := pki.CheckName(name); err != nil {
			return nil, err
		}
		if seen[name] {
			return nil, fmt.Errorf("two branches are named %s", name)
		}
		seen[name] = true

		shape, nominal, err := s.link(i)
		if err != nil {
			return nil, err
		}
		sites[i] = Site{Index: i, Name: name, Region: fmt.Sprintf("r%02d", i%Regions), Shape: shape, NominalKbps: nominal, Firewall: s.firewall(i)}
		if i < len(s.Regions) {
			sites[i].Region = s.Regions[i]
		}
	}
	return sites, nil
}

// A layout is a checked spec: the whole fleet, and this host's part of it.
type layout struct {
	sites        []Site
	coordinators int
	etcdMembers  int
	port         netmodel.PortShape

	branchHere, coordinatorHere, etcdHere []bool
}

func (s Spec) layout() (layout, error) {
	sites, err := s.Sites()
	if err != nil {
		return layout{}, err
	}
	l := layout{sites: sites, coordinators: cmp.Or(len(s.CoordinatorsAt), s.Coordinators, 1)}
	if l.coordinators < 1 {
		return l, fmt.Errorf("--coordinators must be at least 1, not %d", l.coordinators)
	}
	l.port, err = netmodel.ParsePort(s.Port)
	if err != nil {
		return l, fmt.Errorf("--coordinator-port: %w", err)
	}
	if s.TBF && (s.Unshaped || s.CrossTraffic > 0 || s.NoUDP > 0 || len(s.CoordinatorsAt) > 0) {
		return l, errors.New("--tbf does not go with unshaped links, --cross-traffic, --no-udp or --coordinators-at")
	}
	if s.Cores < 0 {
		return l, fmt.Errorf("--cores must be at least 1, not %d", s.Cores)
	}
	l.etcdMembers = cmp.Or(len(s.EtcdAt), s.EtcdMembers, min(l.coordinators-1, 1))
	for _, addr := range slices.Concat(s.CoordinatorsAt, s.EtcdAt) {
		if host, port, err := net.SplitHostPort(addr); err != nil || host == "" || port == "" || port == "0" {
			return l, fmt.Errorf("%q is not an address that others can reach: give HOST:PORT, such as 127.0.0.1:7070", addr)
		}
	}

	whole := len(s.Run) == 0
	l.branchHere = slices.Repeat([]bool{whole}, len(sites))
	l.coordinatorHere = slices.Repeat([]bool{whole}, l.coordinators)
	l.etcdHere = slices.Repeat([]bool{whole}, l.etcdMembers)
	for _, part := range s.Run {
		switch kind, which, _ := strings.Cut(part, ":"); {
		case kind == "branches":
			err = markRange(l.branchHere, which)
		case kind == "coordinator":
			err = markRange(l.coordinatorHere, which)
		case kind == "etcd":
			err = markRange(l.etcdHere, which)
		case part == NoPart:
		default:
			err = errors.New("a part is branches:FIRST-LAST, coordinator:N or etcd:N")
		}
		if err != nil {
			return l, fmt.Errorf("the part %s: %w", part, err)
		}
	}
	// Hosts share no queue, so each has the part of the port that falls to its branches.
	l.port = l.port.Part(len(slices.DeleteFunc(slices.Clone(l.branchHere), func(here bool) bool { return !here })), len(sites))
	switch {
	case whole:
	case s.PKI == "" || len(s.CoordinatorsAt) == 0:
		return l, errors.New("a part of a fleet needs --pki and the coordinators' addresses, the same on every host")
	case len(s.EtcdAt) == 0 && l.etcdMembers > 0 && slices.Contains(slices.Concat(l.etcdHere, l.coordinatorHere), true):
		return l, errors.New("a host that runs etcd, or one of several coordinators, needs etcd's address")
	}
	return l, nil
}

// markRange sets the elements that "N" or "FIRST-LAST" names.
func markRange(here []bool, text string) error {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, badFirst := strconv.Atoi(from)
	last, badLast := strconv.Atoi(to)
	if badFirst != nil || badLast != nil || first > last || last >= len(here) {
		return fmt.Errorf("give a number or a range within 0-%d", len(here)-1)
	}
	for i := first; i <= last; i++ {
		here[i] = true
	}
	return nil
}
