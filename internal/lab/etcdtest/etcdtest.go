// Package etcdtest runs a real etcd for tests.
package etcdtest

import (
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.uber.org/zap"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A Server is one etcd process on loopback, which ends with its test.
type Server struct {
	URL string
	// CertFile and KeyFile are set for a secure etcd. The one certificate is its authority's, its own and its clients'.
	CertFile, KeyFile string

	client          *http.Client
	t               testing.TB
	name, peer, dir string
	// members is the value of --initial-cluster.
	members string
	flags   []string
	process *exec.Cmd
}

// Start runs etcd. If none is installed it skips the test, or fails it under TREETOP_TEST_ALL=1.
func Start(t testing.TB, flags ...string) *Server { return start(t, false, flags) }

// StartSecure is Start for an etcd that speaks only TLS, and only to clients that show the server's CertFile.
func StartSecure(t testing.TB) *Server { return start(t, true, nil) }

func start(t testing.TB, secure bool, flags []string) *Server {
	t.Helper()
	s := newServer(t, "test", append([]string{"--heartbeat-interval=20", "--election-timeout=200"}, flags...))
	if secure {
		s.secure()
	}
	s.Restart()
	return s
}

func newServer(t testing.TB, name string, flags []string) *Server {
	tier.Slow(t)
	t.Helper()
	if _, err := exec.LookPath("etcd"); err != nil {
		if os.Getenv("TREETOP_TEST_ALL") == "1" {
			t.Fatal(err)
		}
		t.Skip("etcd is not installed; 'make test' installs it")
	}
	s := &Server{t: t, name: name, flags: flags, URL: freeURL(t), peer: freeURL(t), dir: t.TempDir()}
	s.client, s.members = http.DefaultClient, name+"="+s.peer
	t.Cleanup(s.Kill)
	return s
}

func (s *Server) secure() {
	host := strings.TrimPrefix(s.URL, "http://")
	s.URL = "https://" + host
	files, err := transport.SelfCert(zap.NewNop(), s.dir, []string{host}, 1, x509.ExtKeyUsageClientAuth)
	if err != nil {
		s.t.Fatal(err)
	}
	s.CertFile, s.KeyFile = files.CertFile, files.KeyFile
	config, err := transport.TLSInfo{CertFile: s.CertFile, KeyFile: s.KeyFile, TrustedCAFile: s.CertFile}.ClientConfig()
	if err != nil {
		s.t.Fatal(err)
	}
	s.client = &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
}

func freeURL(t testing.TB) string {
	// A child that another test forked meanwhile would keep the socket until it runs its program.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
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

// Pause stops etcd without closing its connections, until it is killed.
func (s *Server) Pause() { _ = s.process.Process.Signal(syscall.SIGSTOP) }

// Wipe empties the disk of an etcd that has been killed.
func (s *Server) Wipe() {
	if err := os.RemoveAll(filepath.Join(s.dir, "data")); err != nil {
		s.t.Fatal(err)
	}
}

// Restart runs etcd again at the same address, and waits until it is healthy.
func (s *Server) Restart() {
	s.t.Helper()
	s.launch()
	s.awaitHealth()
}

func (s *Server) launch() {
	s.t.Helper()
	log, err := os.Create(filepath.Join(s.dir, "log"))
	if err != nil {
		s.t.Fatal(err)
	}
	defer log.Close()
	process := exec.Command("etcd", "--name", s.name, "--data-dir", filepath.Join(s.dir, "data"),
		"--listen-client-urls", s.URL, "--advertise-client-urls", s.URL,
		"--listen-peer-urls", s.peer, "--initial-advertise-peer-urls", s.peer, "--initial-cluster", s.members)
	process.Args = append(process.Args, s.flags...)
	if s.CertFile != "" {
		process.Args = append(process.Args, "--cert-file", s.CertFile, "--key-file", s.KeyFile, "--trusted-ca-file", s.CertFile, "--client-cert-auth")
	}
	process.Stderr = log
	if err := process.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.process = process
}

func (s *Server) awaitHealth() {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if reply, err := s.client.Get(s.URL + "/health"); err == nil {
			reply.Body.Close()
			if reply.StatusCode == http.StatusOK {
				return
			}
		}
	}
	text, _ := os.ReadFile(filepath.Join(s.dir, "log"))
	s.t.Fatalf("etcd did not start:\n%s", text)
}
