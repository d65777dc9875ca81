package doctor

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"
)

// probes is how many packets are sent before a port counts as silent.
const probes = 4

func checkUDP(ctx context.Context, addr string) Finding {
	const c = check("udp")
	took, err := probe(ctx, addr)
	switch {
	case err == nil:
		return c.ok("%s answers in %v", addr, took.Round(time.Millisecond))
	case errors.As(err, new(*net.DNSError)):
		return c.fail(err.Error(), "Check the name in --coordinator, and this machine's DNS.")
	case errors.Is(err, syscall.ECONNREFUSED):
		return c.fail(addr+" refuses UDP", "Start the coordinator, or check the port: it must be that of its --listen-branches. A firewall can also refuse it.")
	}
	return c.fail(fmt.Sprintf("%s does not answer: %v", addr, err),
		"If the coordinator is up, a firewall is dropping UDP. Let it out to that port and let replies back, here and at headquarters.")
}

func checkOwnPort(ctx context.Context, listen string) Finding {
	const c = check("udp")
	if _, err := probe(ctx, local(listen)); err != nil {
		return c.fail(fmt.Sprintf("%s does not answer: %v", local(listen), err), "Start the coordinator. If it is running, this machine's firewall is dropping UDP.")
	}
	host, _, _ := net.SplitHostPort(listen)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return c.warn(listen+" can be reached only from this machine", "Leave the host out of --listen-branches, unless a relay stands in front.")
	}
	return c.ok("%s answers from this machine; 'treetop doctor' at a branch tries the firewalls too", listen)
}

// probe returns the round trip to a coordinator's UDP port.
//
// Connections start with QUIC. A QUIC server answers a packet of a version that it does not know with
// the versions that it does (RFC 9000, section 6), which takes no identity and leaves no state.
func probe(ctx context.Context, addr string) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "udp", addr)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	// A long header, a reserved version, two connection ids of 8 bytes, and padding to the least size that is answered.
	id := []byte(rand.Text()[:8])
	packet, reply := make([]byte, 1200), make([]byte, 1500)
	copy(packet, fmt.Appendf(nil, "\xc0\x1a\x2a\x3a\x4a\x08%s\x08%[1]s", id))
	for range probes {
		sent := time.Now()
		if _, err := conn.Write(packet); err != nil {
			return 0, err
		}
		_ = conn.SetReadDeadline(sent.Add(patience / probes))
		n, err := conn.Read(reply)
		switch {
		case err == nil && n > 5 && string(reply[1:5]) == "\x00\x00\x00\x00" && bytes.Contains(reply[:n], id):
			return time.Since(sent), nil
		case err == nil:
			return 0, errors.New("what replies there is not a coordinator")
		case ctx.Err() == nil && !errors.Is(err, os.ErrDeadlineExceeded):
			return 0, err
		}
		if ctx.Err() != nil {
			break
		}
	}
	return 0, fmt.Errorf("%d packets got no reply", probes)
}
