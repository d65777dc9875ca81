//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/transport/pki"
)

// behind returns a link to the first coordinator that has a firewall.
func (r *rig) behind(firewall emulator.Firewall) *emulator.Link {
	links := emulator.New(1)
	r.Cleanup(links.Close)
	link := must(links.AddWithTCP(netmodel.Shape{RTT: 20 * time.Millisecond}, r.addrs[:1]))(r)
	link.SetFirewall(firewall)
	return link
}

func (n node) awaitTransport(name, want string) {
	n.Helper()
	n.eventually(func() error {
		if got := n.await(name, client.StateUp).Transport; got != want {
			return fmt.Errorf("%s is connected by %q, want %q", name, got, want)
		}
		return nil
	})
}

// program runs the real program to its end, with only these variables.
func (r *rig) program(env []string, args ...string) (output string, err error) {
	cmd := exec.CommandContext(r.Context(), launchtest.Binary(r.T), args...)
	cmd.Env = append([]string{}, env...)
	text, err := cmd.CombinedOutput()
	return string(text), err
}

func (r *rig) wantDoctor(env []string, addr string, parts ...string) {
	r.Helper()
	output, _ := r.program(env, "doctor", "branch", "--data", r.dir, "--identity", r.authority.Path("a"), "--listen", "127.0.0.1:1", "--coordinator", addr)
	if slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(output, part) }) || strings.Contains(output, "secret") {
		r.Errorf("want %q and no password, but the doctor says:\n%s", parts, output)
	}
}

func TestABranchBehindAFirewallIsCountedAndReturnsToUDP(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		firewall          emulator.Firewall
		transport, doctor string
	}{
		"no UDP":                 {emulator.Firewall{NoUDP: true}, "tcp", "The branch uses TCP"},
		"a small MTU":            {emulator.Firewall{MTU: launch.SmallMTU}, "udp-split", "Its MTU is under 1,280 bytes"},
		"no UDP and a small MTU": {emulator.Firewall{NoUDP: true, MTU: launch.SmallMTU}, "tcp", "The branch uses TCP"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "a")
			// As by default, HTTP has the same port.
			hq, link := r.coordinator(0, func(c *coordinator.Config) { c.HTTP.Addr = c.BranchAddr }), r.behind(c.firewall)
			var doctor sync.WaitGroup
			defer doctor.Wait()
			other := r.behind(c.firewall).Addrs()[0]
			doctor.Go(func() { r.wantDoctor(nil, other, c.doctor) })

			r.branch("a", func(c *branch.Config) { c.Coordinators = link.Addrs() }).send("p", 1, "/a", 3)
			hq.awaitTransport("a", c.transport)
			hq.wantReply("GET", "/metrics", "", 200, `treetop_link_transport_connections{transport="`+c.transport+`"} 1`)
			link.SetFirewall(emulator.Firewall{})
			hq.eventually(func() error {
				transport := hq.await("a", client.StateUp).Transport
				hq.want("k=1", "exact /a=3")
				if transport != "udp" {
					return fmt.Errorf("it is still on %s", transport)
				}
				return nil
			})
		})
	}
}

// The shop has no DNS either: only Squid knows the coordinator's name.
func TestABranchJoinsConnectsAndRenewsThroughSquid(t *testing.T) {
	r := newRig(t, 1, "a")
	hq := r.coordinator(0, func(c *coordinator.Config) { c.CertificateLifetime = 40 * time.Second })
	link, squid := r.behind(emulator.Firewall{NoUDP: true}), cachetest.New(t, "squid")
	_, port, _ := net.SplitHostPort(link.Addrs()[0])
	// This helper takes one name and password.
	helper := squid.Write("passwords", "#!/bin/sh\nwhile read line; do [ \"$line\" = 'shop a%20secret' ] && echo OK || echo ERR; done\n")
	r.check(os.Chmod(helper, 0o755))
	squid.RunSquid(`auth_param basic program ` + helper + `
		acl known proxy_auth REQUIRED
		acl treetop port ` + port + `
		http_access deny !treetop
		http_access allow known
		access_log none`)
	r.eventually(func() error {
		conn, err := net.Dial("tcp", squid.Address)
		if err == nil {
			conn.Close()
		}
		return err
	})
	addr, env := cachetest.Host+":"+port, []string{"HTTPS_PROXY=http://shop:a%20secret@" + squid.Address}

	var doctors sync.WaitGroup
	defer doctors.Wait()
	doctors.Go(func() { r.wantDoctor(env, addr, "through the proxy "+squid.Address+" answers") })
	doctors.Go(func() { r.wantDoctor(env, cachetest.Host+":1", "403 Forbidden", "allow CONNECT") })
	doctors.Go(func() { r.wantDoctor(append(env, "NO_PROXY=.example"), addr, "no proxy") })
	doctors.Go(func() {
		r.wantDoctor([]string{"https_proxy=http://shop:wrong-secret@" + squid.Address}, addr, "407", "wants a name and a password")
	})

	hq.awaitReady()
	invitation := must(r.program(nil, "invite", "--server", hq.url, "a"))(t)
	words := strings.Fields(invitation[strings.Index(invitation, "treetop join"):])
	identity := r.path("joined.pem")
	if output, err := r.program(env, "join", "--coordinator", addr, "--identity", identity, words[4]); err != nil {
		t.Fatal(err, output)
	}
	first := must(pki.Load(identity))(t).NotAfter()

	ctx, stop := context.WithCancel(t.Context())
	shop := exec.CommandContext(ctx, launchtest.Binary(t), "branch", "--data", r.path("a"), "--identity", identity, "--listen", "127.0.0.1:0", "--coordinator", addr)
	shop.Env, shop.Stderr = env, t.Output()
	r.check(shop.Start())
	defer func() { stop(); _ = shop.Wait() }()
	r.eventually(func() error {
		all, err := hq.api.Branches(t.Context())
		if err != nil || all.Branches[0].Transport != "tcp" {
			return fmt.Errorf("the branches are %+v: %v", all, err)
		}
		return nil
	})
	hq.want("k=1", "exact")
	r.eventually(func() error {
		if !must(pki.Load(identity))(t).NotAfter().After(first) {
			return fmt.Errorf("the certificate still ends at %v", first)
		}
		return nil
	})
}
