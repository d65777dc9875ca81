package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
)

func TestAKnownTunnelGetsNoRight(t *testing.T) {
	s := serve(t, t.Context(), Config{}, nil)
	own, err := nameOf("/proc/self")
	check(t, err)
	defer os.WriteFile("/proc/self/comm", []byte(own), 0)
	for _, name := range []string{"sshd", "sshd-session", "ssh", "socat", "stunnel", "systemd-socket-proxyd"} {
		check(t, os.WriteFile("/proc/self/comm", []byte(name), 0))
		if status, _ := call(t, oneConnectionEach, "GET", s.URL()+"/rightingest"); status != http.StatusForbidden {
			t.Errorf("as %s: got %d", name, status)
		}
	}
}

// Such a user's program may be a relay that the node does not know, and a backup has every visitor's URLs.
func TestAnotherUserHasEveryRightButAdmin(t *testing.T) {
	s := serve(t, t.Context(), Config{}, nil)
	self := uint32(os.Geteuid())
	for uid, admin := range map[uint32]int{0: http.StatusOK, self: http.StatusOK, self + 1000: http.StatusForbidden} {
		for right, want := range map[Right]int{Ask: http.StatusOK, Ingest: http.StatusOK, Admin: admin} {
			near, far := net.Pipe()
			c := s.listener.newConn(near)
			c.direct.Store(&owner{uid: uid})
			request := httptest.NewRequestWithContext(context.WithValue(t.Context(), connKey{}, c), "GET", "/right"+string(right), nil)
			request.Host = "localhost"
			reply := httptest.NewRecorder()
			s.serve(reply, request)
			if reply.Code != want {
				t.Errorf("the user %d, with the right %s: got %d, want %d", uid, right, reply.Code, want)
			}
			check(t, far.Close())
		}
	}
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

// The node's user has a process that hides its sockets, as the sshd of a login does. An honest caller has the node's
// own name, as a shipper does, and is not among the newest processes. Root sees every socket, so the node runs as another user.
func TestAHiddenTunnelDoesNotShutOutItsUsersOtherPrograms(t *testing.T) {
	const partVariable, urlVariable = "TREETOP_TEST_PART", "TREETOP_TEST_URL"
	part := func(name, url string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
		cmd.Dir, cmd.Env = "/", append(os.Environ(), partVariable+"="+name, urlVariable+"="+url)
		return cmd
	}
	switch name := os.Getenv(partVariable); name {
	case "":
		node := part("node", "")
		if os.Geteuid() == 0 {
			node.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 61235, Gid: 61235}}
		}
		if out, err := node.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
	case "node":
		s := serve(t, t.Context(), Config{}, nil)
		start := func(name string) (status func() string) {
			cmd := part(name, s.URL())
			in, err := cmd.StdinPipe()
			check(t, err)
			out, err := cmd.StdoutPipe()
			check(t, err)
			check(t, cmd.Start())
			t.Cleanup(func() { _ = cmd.Wait() })
			lines := bufio.NewScanner(out)
			lines.Scan()
			return func() string {
				fmt.Fprintln(in)
				lines.Scan()
				return lines.Text()
			}
		}
		tunnel, shipper := start("tunnel"), start("shipper")
		for range 2 * newestPIDs {
			var thread sync.WaitGroup
			thread.Go(runtime.LockOSThread) // it ends with its goroutine, and so uses up an id
			thread.Wait()
		}
		if got := tunnel(); got != "403" {
			t.Errorf("the tunnel got %s", got)
		}
		if got := shipper(); got != "200" {
			t.Errorf("the shipper got %s", got)
		}
	default:
		if name == "tunnel" {
			check(t, os.WriteFile("/proc/self/comm", []byte("sshd"), 0))
			if _, _, errno := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_DUMPABLE, 0, 0); errno != 0 {
				t.Fatal(errno)
			}
		}
		fmt.Println("ready")
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			status, _ := call(t, oneConnectionEach, "GET", os.Getenv(urlVariable)+"/rightingest")
			fmt.Println(status)
		}
	}
}
