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
// the request. Since any of them can be set not to, the kernel is also asked which user has the other end
// of the connection, which no visitor can change.

var (
	// proxyHeaders are added by proxies, and never by a program that calls for itself.
	proxyHeaders = []string{"Via", "Forwarded", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip", "X-Varnish", "Proxy-Connection", "Surrogate-Capability"}
	// proxyAccounts are the users as which distributions run caches and web servers. Those built from source run as nobody.
	proxyAccounts = []string{"proxy", "squid", "www-data", "nginx", "http", "www", "wwwrun", "apache", "varnish", "vcache", "haproxy", "tinyproxy", "privoxy", "caddy", "trafficserver", "ats", "nobody"}
	// proxyUIDs are the fixed numbers of proxy, squid, www-data, apache and nobody, for a container that does not know its host's users.
	proxyUIDs = []uint32{13, 23, 33, 48, 65534}

	// errNoOwner means that no process has a socket open, as after a peer has hung up.
	errNoOwner = refusef("no program on this machine has the other end of its connection")
)

// A refusal says why a request may be a stranger's. Any other error of a check means that it could not be made.
type refusal string

func (r refusal) Error() string { return string(r) }

func refusef(format string, args ...any) error { return refusal(fmt.Sprintf(format, args...)) }

// checkDirect refuses a request that a proxy has passed on.
func (s *Server) checkDirect(r *http.Request, right Right) error {
	var uid uint32
	err := proxyMark(r)
	if err == nil {
		uid, err = connOf(r).checkPeer(s.ownerOf)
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
	return s.checkRight(r, uid, right)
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

// checkPeer returns the user at the other end, or says why that may be a proxy. A connection that has passed is not checked again.
func (c *conn) checkPeer(ownerOf ownerLookup) (uint32, error) {
	if uid := c.user.Load(); uid != nil {
		return *uid, nil
	}
	uid, err := ownerOf(addrPort(c.RemoteAddr()), addrPort(c.LocalAddr()))
	if err == nil {
		err = checkAccount(uid)
	}
	if err != nil {
		return 0, err
	}
	c.user.Store(&uid)
	return uid, nil
}

func addrPort(addr net.Addr) netip.AddrPort {
	ap := addr.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(ap.Addr().Unmap(), ap.Port())
}

func isRootOrSelf(uid uint32) bool { return uid == 0 || int(uid) == os.Geteuid() }

// checkAccount refuses the users that proxies run as.
func checkAccount(uid uint32) error {
	if isRootOrSelf(uid) {
		return nil
	}
	account, err := user.LookupId(strconv.Itoa(int(uid)))
	switch {
	case errors.As(err, new(user.UnknownUserIdError)), errors.Is(err, os.ErrNotExist):
		if slices.Contains(proxyUIDs, uid) {
			return refusef("it comes from the user %d", uid)
		}
	case err != nil:
		return fmt.Errorf("its user cannot be looked up: %w", err)
	case slices.Contains(proxyAccounts, account.Username):
		return refusef("it comes from the user %s", account.Username)
	}
	return nil
}
