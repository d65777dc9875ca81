package httpapi

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/user"
	"strconv"
	"testing"
)

func TestARequestThatShowsAProxyGetsNoRight(t *testing.T) {
	s := serve(t, t.Context(), Config{}, nil)
	for _, c := range []struct {
		header, value string
		want          int
	}{
		{"Via", "1.1 shop (squid/5.7)", 403},
		{"Forwarded", "for=192.0.2.1", 403},
		{"X-Varnish", "3", 403},
		{"X-Real-IP", "192.0.2.1", 403},
		{"X-Forwarded-For", "unknown", 403},
		{"X-Forwarded-For", "127.0.0.1, 192.0.2.1", 403},
		{"X-Forwarded-For", "127.0.0.1", 200},
	} {
		if got, _ := call(t, http.DefaultClient, "GET", s.URL()+"/rightingest", c.header, c.value); got != c.want {
			t.Errorf("%s: %s: got %d, want %d", c.header, c.value, got, c.want)
		}
	}
}

// A visitor may hang up as soon as the request is sent, and the kernel then calls the proxy's socket root's.
func TestOnlyAnOpenSocketHasAnOwner(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	at, to := addrPort(near.LocalAddr()), addrPort(near.RemoteAddr())
	// A program such as nc closes its half, and waits for the reply.
	check(t, near.(*net.TCPConn).CloseWrite())
	for name, lookUp := range map[string]func(at, to netip.AddrPort) (owner, error){"socketOwner": socketOwner, "readOwner": readOwner} {
		if o, err := lookUp(at, to); err != nil || int(o.uid) != os.Geteuid() || o.inode == 0 {
			t.Errorf("%s: got %+v, %v", name, o, err)
		}
	}
	check(t, near.Close())
	if o, err := socketOwner(at, to); !errors.Is(err, errNoOwner) {
		t.Errorf("a closed socket: got %+v, %v", o, err)
	}
	if o, err := socketOwner(to, netip.AddrPortFrom(at.Addr(), 1)); !errors.Is(err, errNoOwner) {
		t.Errorf("no connection, at a port that is listened on: got %+v, %v", o, err)
	}
}

func TestTheUsersOfCachesAreRefusedAndOthersAreNot(t *testing.T) {
	for name, refused := range map[string]bool{"proxy": true, "www-data": true, "vcache": true, "root": false, "daemon": false, "prometheus": false} {
		account, err := user.Lookup(name)
		if err != nil {
			continue
		}
		uid, _ := strconv.Atoi(account.Uid)
		if err := (owner{uid: uint32(uid)}).checkAccount(); uid != os.Geteuid() && (err != nil) != refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
	// The shipper's user is one that systemd makes up.
	check(t, owner{uid: 61234}.checkAccount())
}
