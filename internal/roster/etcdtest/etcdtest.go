// Package etcdtest runs a real etcd for tests.
package etcdtest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// A Server is a one-member etcd on loopback, which ends with its test.
type Server struct {
	URL string

	t         testing.TB
	peer, dir string
	process   *exec.Cmd
}

// Start runs etcd. If none is installed it skips the test, or fails it under TREETOP_TEST_ALL=1.
func Start(t testing.TB) *Server {
	t.Helper()
	if _, err := exec.LookPath("etcd"); err != nil {
		if os.Getenv("TREETOP_TEST_ALL") == "1" {
			t.Fatal(err)
		}
		t.Skip("etcd is not installed; 'make test' installs it")
	}
	s := &Server{t: t, URL: freeURL(t), peer: freeURL(t), dir: t.TempDir()}
	t.Cleanup(s.Kill)
	s.Restart()
	return s
}

func freeURL(t testing.TB) string {
	// With an address of its own, and a port that the kernel never hands out, no
	// other test's socket can take its place while etcd is down.
	l, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:7179", 1+rand.N(250), rand.N(250), 1+rand.N(250)))
	if err != nil {
		l, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	return "http://" + l.Addr().String()
}

// Kill ends etcd at once.
func (s *Server) Kill() {
	if s.process != nil {
		_ = s.process.Process.Kill()
		_ = s.process.Wait()
		s.process = nil
	}
}

// Wipe empties the disk of an etcd that has been killed.
func (s *Server) Wipe() {
	if err := os.RemoveAll(filepath.Join(s.dir, "data")); err != nil {
		s.t.Fatal(err)
	}
}

// Restart runs etcd again at the same address, and waits until it is healthy.
func (s *Server) Restart() {
	s.t.Helper()
	log, err := os.Create(filepath.Join(s.dir, "log"))
	if err != nil {
		s.t.Fatal(err)
	}
	defer log.Close()
	process := exec.Command("etcd", "--name", "test", "--data-dir", filepath.Join(s.dir, "data"),
		"--listen-client-urls", s.URL, "--advertise-client-urls", s.URL,
		"--listen-peer-urls", s.peer, "--initial-advertise-peer-urls", s.peer, "--initial-cluster", "test="+s.peer,
		"--heartbeat-interval", "20", "--election-timeout", "200")
	process.Stderr = log
	if err := process.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.process = process
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if reply, err := http.Get(s.URL + "/health"); err == nil {
			if reply.Body.Close(); reply.StatusCode == http.StatusOK {
				return
			}
		}
	}
	text, _ := os.ReadFile(log.Name())
	s.t.Fatalf("etcd did not start:\n%s", text)
}
