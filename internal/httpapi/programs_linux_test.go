package httpapi

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

var oneConnectionEach = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// A whole fleet may run on one machine. Allocations stand for work here, since they do not depend on how busy it is.
func TestANewConnectionDoesNotCostALookAtEveryProcess(t *testing.T) {
	const idle = 200
	for range idle {
		sleep := exec.Command("sleep", "60")
		check(t, sleep.Start())
		t.Cleanup(func() { _, _ = sleep.Process.Kill(), sleep.Wait() })
	}
	s := serve(t, t.Context(), Config{}, nil)
	cost := func(path string) float64 {
		var costs []float64
		for range 11 {
			costs = append(costs, testing.AllocsPerRun(1, func() {
				if status, _ := call(t, oneConnectionEach, "GET", s.URL()+path); status != http.StatusOK {
					t.Errorf("%s: got %d", path, status)
				}
			}))
		}
		slices.Sort(costs)
		return costs[len(costs)/2]
	}
	if extra := cost("/rightingest") - cost("/healthz"); extra > 2*idle {
		t.Errorf("finding the caller takes %.0f allocations", extra)
	}
}

// A script that starts a cache keeps its process id, and may well have called the node before.
func TestACallerThatBecomesAProxyIsRefused(t *testing.T) {
	s := serve(t, t.Context(), Config{}, nil)
	own, err := nameOf("/proc/self")
	check(t, err)
	defer os.WriteFile("/proc/self/comm", []byte(own), 0)
	for _, name := range []string{own, "haproxy", own} {
		check(t, os.WriteFile("/proc/self/comm", []byte(name), 0))
		if status, _ := call(t, oneConnectionEach, "GET", s.URL()+"/rightadmin"); (status == http.StatusOK) != (name == own) {
			t.Errorf("as %s: got %d", name, status)
		}
	}
}

// A flood of visitors can use up the node's files just when it reads a proxy's name.
func TestAProcessThatCannotBeReadIsNotTakenToHaveEnded(t *testing.T) {
	var files syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: files.Max}))
	s := search{visible: true}
	s.endsAt(place{pid: os.Getpid()}, "")
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &files))
	if s.suspicion == nil {
		t.Error("the process was passed over")
	}
}

func TestASenderThatHangsUpIsNotRefusedInSilence(t *testing.T) {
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
