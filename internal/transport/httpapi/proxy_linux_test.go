package httpapi

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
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
	for _, lookUp := range ownerLookups {
		testOwnerLookup(t, lookUp)
	}
}

func TestANodeThatCannotTellItsCallersApartNeedsTokens(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	defer func(all []ownerLookup) { ownerLookups = all }(ownerLookups)
	forbidden := func(_, _ netip.AddrPort) (uint32, error) { return 0, syscall.EAFNOSUPPORT }
	ownerLookups = []ownerLookup{forbidden, ownerByProc}
	if got, _ := call(t, http.DefaultClient, "GET", serve(t, t.Context(), Config{}, nil).URL()+"/rightingest"); got != 200 {
		t.Errorf("without netlink, a local program gets %d", got)
	}
	ownerLookups = []ownerLookup{forbidden}
	_, err := Listen(Config{Addr: "127.0.0.1:0"}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	if err == nil || !strings.Contains(err.Error(), "--tokens") {
		t.Errorf("with no way to tell, Listen gives %v", err)
	}
}

func testOwnerLookup(t *testing.T, socketOwner ownerLookup) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	at, to := addrPort(near.LocalAddr()), addrPort(near.RemoteAddr())
	// A program such as nc closes its half, and waits for the reply.
	check(t, near.(*net.TCPConn).CloseWrite())
	if uid, err := socketOwner(at, to); err != nil || int(uid) != os.Geteuid() {
		t.Errorf("got %d, %v", uid, err)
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
	for name, refused := range map[string]bool{"proxy": true, "www-data": true, "vcache": true, "nobody": true, "root": false, "daemon": false, "prometheus": false} {
		account, err := user.Lookup(name)
		if err != nil {
			continue
		}
		uid, _ := strconv.Atoi(account.Uid)
		if err := checkAccount(uint32(uid)); uid != os.Geteuid() && (err != nil) != refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
	// The shipper's user is one that systemd makes up.
	check(t, checkAccount(61234))
}

// A client takes 403 as final, and a producer might drop its batch.
func TestACallerThatCannotBeCheckedIsToldToTryAgain(t *testing.T) {
	s := serve(t, t.Context(), Config{}, nil)
	near, err := net.Dial("tcp", s.listener.Addr().String())
	check(t, err)
	defer near.Close()
	replies := bufio.NewReader(near)
	get := func(path string) int {
		fmt.Fprintf(near, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path)
		reply, err := http.ReadResponse(replies, nil)
		if err != nil {
			return 0
		}
		_, _ = io.Copy(io.Discard, reply.Body)
		return reply.StatusCode
	}
	get("/healthz")
	var files syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: files.Max}))
	without := get("/rightingest")
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &files))
	if with := get("/rightingest"); without != http.StatusServiceUnavailable || with != http.StatusOK {
		t.Errorf("got %d while the node had no files, and then %d", without, with)
	}
}

func TestASenderThatHangsUpIsNotRefusedInSilence(t *testing.T) {
	tier.Slow(t)
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	check(t, err)
	defer file.Close()
	s, err := Listen(Config{Addr: "127.0.0.1:0"}, slog.New(slog.NewTextHandler(file, nil)), prometheus.NewRegistry())
	check(t, err)
	conn, err := net.Dial("tcp", s.listener.Addr().String())
	check(t, err)
	fmt.Fprint(conn, "GET /metrics HTTP/1.0\r\n\r\n")
	check(t, conn.Close())
	go s.Run(t.Context())
	eventually(t, "the log tells of it", func() bool {
		text, _ := os.ReadFile(file.Name())
		return strings.Contains(string(text), "hung up")
	})
}
