package launch

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"strings"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// With Spec.TBF, Linux's token bucket filter sets the links' rates on the loopback
// device. Each way of a link is one class of an htb that has no limit of its own,
// with a tbf in it. A packet crosses loopback twice, before the emulator and
// after, and is shaped on the branch's side. So the packets that wait in a tbf
// never fill the send buffer of a coordinator's socket.

// claimLoopback brings the loopback device up. One that is up already may be carrying other programs' packets.
func claimLoopback() error {
	lo, err := net.InterfaceByName("lo")
	if err != nil {
		return err
	}
	if lo.Flags&net.FlagUp != 0 {
		return errors.New("--tbf changes the loopback device, so it needs a fresh network namespace: put 'unshare -rn' before the command")
	}
	return batch("ip", "link set lo up")
}

// startTBF installs the htb, and lets the coordinators' packets pass it.
func (f *Fleet) startTBF() error {
	// Loopback adds an Ethernet header, which a link's rate does not count.
	commands := []string{"qdisc add dev lo root handle 1: stab overhead -14 htb"}
	for _, addr := range f.coordinatorAt {
		commands = append(commands, filter(1, "sport", addr, 0), filter(1, "dport", addr, 0))
	}
	return batch("tc", commands...)
}

// addTBF gives a link's two ways their rates and buckets. Addrs are the emulator's for that link.
func (f *Fleet) addTBF(shape netmodel.Shape, addrs []string) error {
	var commands []string
	for _, way := range []struct {
		kbps int
		port string
	}{{shape.UpRate(), "dport"}, {shape.Kbps, "sport"}} {
		class := f.tbfClasses.Add(1)
		shape.Kbps = way.kbps
		commands = append(commands,
			fmt.Sprintf("class add dev lo parent 1: classid 1:%x htb rate 10gbit quantum %d burst 1m cburst 1m", class, netmodel.MTU),
			fmt.Sprintf("qdisc add dev lo parent 1:%x tbf rate %dkbit burst %d limit %d", class, way.kbps, max(shape.Bucket, netmodel.MTU), shape.QueueBytes()))
		for _, addr := range addrs {
			commands = append(commands, filter(2, way.port, addr, class))
		}
	}
	return batch("tc", commands...)
}

// filter sends the UDP packets whose sport or dport is that of addr to a class. Class 0 has no queue.
func filter(priority int, port, addr string, class int32) string {
	parsed, _ := netip.ParseAddrPort(addr) // the launcher has picked it
	return fmt.Sprintf("filter add dev lo parent 1: protocol ip prio %d u32 match ip protocol 17 0xff match ip %s %d 0xffff flowid 1:%x", priority, port, parsed.Port(), class)
}

func batch(program string, commands ...string) error {
	cmd := exec.Command(program, "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	output, err := cmd.CombinedOutput()
	if err != nil {
		return fmt.Errorf("running %s (Debian: iproute2): %w: %s", program, err, output)
	}
	return nil
}
