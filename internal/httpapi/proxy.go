package httpapi

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A listener without tokens trusts the programs on its machine. A cache is one of those, but it
// fetches for strangers, so the listener must tell its requests from the rest. Most proxies say so in
// the request. Since any of them can be set not to, the kernel is also asked who has the other end
// of the connection, which no visitor can change.

var (
	// proxyHeaders are added by proxies, and never by a program that calls for itself.
	proxyHeaders = []string{"Via", "Forwarded", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip", "X-Varnish", "Proxy-Connection", "Surrogate-Capability"}
	// proxyAccounts are the users as which distributions run caches and web servers.
	proxyAccounts = []string{"proxy", "squid", "www-data", "nginx", "http", "www", "wwwrun", "apache", "varnish", "vcache", "haproxy", "tinyproxy", "privoxy", "caddy", "trafficserver", "ats"}
	// proxyUIDs are the fixed numbers of proxy, squid, www-data and apache, for a container that does not know its host's users.
	proxyUIDs = []uint32{13, 23, 33, 48}
	// proxyPrograms are the names of their processes. Varnish's worker is cache-main.
	proxyPrograms = []string{"squid", "squid3", "nginx", "openresty", "varnishd", "cache-main", "apache2", "httpd", "haproxy", "tinyproxy", "privoxy", "caddy", "envoy", "traefik", "traffic_server", "[TS_MAIN]", "lighttpd"}
	// tunnelPrograms pass bytes on unread. The kernel cuts a name at 15 bytes.
	tunnelPrograms = []string{
		"sshd", "sshd-session", "ssh", "dropbear", "socat", "stunnel", "stunnel4", "rinetd", "redir", "xinetd", "systemd-socket-", "danted", "microsocks", "3proxy",
		"slirp4netns", "pasta", "pasta.avx2", "passt", "passt.avx2", "tailscaled", "cloudflared", "ngrok", "frpc",
	}

	// errNoOwner means that no process has a socket open, as after a peer has hung up.
	errNoOwner = refusef("no program on this machine has the other end of its connection")
)

const nobody = 65534

// A refusal says why a request may be a stranger's. Any other error of a check means that it could not be made.
type refusal string

func (r refusal) Error() string { return string(r) }

func refusef(format string, args ...any) error { return refusal(fmt.Sprintf(format, args...)) }

// An owner is what the kernel knows of a socket: the user who made it, and the inode by which processes hold it.
type owner struct{ uid, inode uint32 }

// checkDirect refuses a request that a proxy has passed on.
func (s *Server) checkDirect(r *http.Request, right Right) error {
	err := proxyMark(r)
	if err == nil && s.knowsOwners {
		var peer *owner
		peer, err = connOf(r).checkPeer()
		// Any user may be running a relay that is not known. These two can read the data folder and its backups anyway.
		if err == nil && right == Admin && !peer.isRootOrSelf() {
			return Problemf(http.StatusForbidden, "without --tokens only root and the node's own user have the right admin: use sudo, or give the node --tokens and show one")
		}
	}
	if errors.Is(err, errNoOwner) {
		// Nobody is left to read the refusal. Strangers can cause it, so it is logged only now and then.
		if now, last := time.Now(), s.warnedOfHangUp.Load(); (last == nil || now.Sub(*last) >= time.Minute) && s.warnedOfHangUp.CompareAndSwap(last, &now) {
			s.log.Warn("refused a request whose sender had hung up, and so may have been a proxy: a program must wait for the reply, or show a token", "route", r.Pattern)
		}
	}
	if err != nil && !errors.As(err, new(refusal)) {
		// A client takes 403 as final, and a producer might drop its batch.
		return Laterf(http.StatusServiceUnavailable, "the node cannot tell at present which program is calling: %v. Send this again", err)
	}
	if err != nil {
		return Problemf(http.StatusForbidden, "without --tokens this node serves only programs that call it directly, and this request may be that of a proxy's visitor: %v. Call it directly as another user, or give it --tokens and show one", err)
	}
	return nil
}

// proxyMark says what in a request shows a proxy, or returns nil.
func proxyMark(r *http.Request) error {
	for _, name := range proxyHeaders {
		if r.Header[name] != nil {
			return refusef("it has the header %s", name)
		}
	}
	// A relay may pass on the calls of this machine's own programs. Forging that gains nothing over leaving the header out.
	if slices.ContainsFunc(r.Header["X-Forwarded-For"], func(from string) bool { return from != "127.0.0.1" && from != "::1" }) {
		return refusef("it has the header X-Forwarded-For")
	}
	if !strings.HasPrefix(r.RequestURI, "/") {
		return refusef("its target is a whole URL")
	}
	return nil
}

// checkPeer returns the owner of the other end, or says why that may be a proxy. A connection that has passed is not checked again.
func (c *conn) checkPeer() (*owner, error) {
	if peer := c.direct.Load(); peer != nil {
		return peer, nil
	}
	at, to := addrPort(c.RemoteAddr()), addrPort(c.LocalAddr())
	peer, err := socketOwner(at, to)
	if err == nil {
		err = peer.checkAccount()
	}
	if err == nil {
		err = c.listener.programs.check(peer, func() error {
			_, err := socketOwner(at, to)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	c.direct.Store(&peer)
	return &peer, nil
}

func addrPort(addr net.Addr) netip.AddrPort {
	ap := addr.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(ap.Addr().Unmap(), ap.Port())
}

func (o owner) isRootOrSelf() bool { return o.uid == 0 || int(o.uid) == os.Geteuid() }

// checkAccount refuses the users that proxies run as. It works where other users' processes are hidden, as under the systemd units.
func (o owner) checkAccount() error {
	if o.isRootOrSelf() {
		return nil
	}
	account, err := user.LookupId(strconv.Itoa(int(o.uid)))
	switch {
	case errors.As(err, new(user.UnknownUserIdError)), errors.Is(err, os.ErrNotExist):
		if slices.Contains(proxyUIDs, o.uid) {
			return refusef("it comes from the user %d", o.uid)
		}
	case err != nil:
		return fmt.Errorf("its user cannot be looked up: %w", err)
	case slices.Contains(proxyAccounts, account.Username):
		return refusef("it comes from the user %s", account.Username)
	}
	// Caches that were built from source run as nobody, and so do many other programs. Only their processes tell them apart.
	if _, err := os.Stat("/proc/1/comm"); o.uid == nobody && err != nil {
		return refusef("it comes from the user nobody")
	}
	return nil
}
