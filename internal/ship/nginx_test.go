//go:build e2e

package ship_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

const nginxConf = `
daemon off;
worker_processes 2;
pid DIR/nginx.pid;
events {}
http {
	log_format cached '$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent '
		'"$http_referer" "$http_user_agent" host=$host cache=$upstream_cache_status';
	access_log DIR/access.log cached;
	client_body_temp_path DIR/body;
	proxy_temp_path DIR/proxy;
	fastcgi_temp_path DIR/fastcgi;
	uwsgi_temp_path DIR/uwsgi;
	scgi_temp_path DIR/scgi;
	proxy_cache_path DIR/cache keys_zone=all:1m;
	server {
		listen unix:DIR/socket;
		location / {
			proxy_pass ORIGIN;
			proxy_cache all;
			proxy_cache_lock on; # or a second worker would fetch an object that the first has served but not yet stored
			proxy_cache_valid 200 1h;
			add_header X-Cache $upstream_cache_status;
		}
	}
}
`

func nginxConfig(t *testing.T) string {
	conf := nginxConf
	if os.Getuid() == 0 {
		conf = "user root;" + conf // nobody else may enter DIR
	}
	return conf
}

const logrotateConf = `
DIR/access.log {
	rotate 20
	create
	compress
	delaycompress
	postrotate
		kill -USR1 $(cat DIR/nginx.pid)
	endscript
}
`

// TestRealNginx holds a coordinator's answers against what the cache's own
// clients saw, while every process on the way is killed and the log is rotated.
func TestRealNginx(t *testing.T) {
	t.Parallel()
	nginx, logrotate := launchtest.Need(t, "nginx"), launchtest.Need(t, "logrotate")
	counters := []string{"requests", "bytes_saved", "bytes_missed"}
	countersFlag := "--counters=" + strings.Join(counters, ",")
	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks, BranchArgs: []string{countersFlag}, CoordinatorArgs: []string{countersFlag}})
	branch, dir := fleet.Branches[0], t.TempDir()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}

	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, _ := strconv.Atoi(path.Base(r.URL.Path))
		w.Header().Set("Content-Length", strconv.Itoa(100+n*n))
		_, _ = w.Write(make([]byte, 100+n*n))
	}))
	defer origin.Close()
	fill := strings.NewReplacer("DIR", dir, "ORIGIN", origin.URL).Replace
	must(os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(fill(nginxConfig(t))), 0o600))
	must(os.WriteFile(filepath.Join(dir, "logrotate.conf"), []byte(fill(logrotateConf)), 0o600))
	defer start(t, syscall.SIGTERM, nginx, "-p", dir, "-e", "stderr", "-c", "nginx.conf")()

	browser := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", filepath.Join(dir, "socket"))
	}}}
	eventually(t, func() error {
		conn, err := net.Dial("unix", filepath.Join(dir, "socket"))
		if err == nil {
			conn.Close()
		}
		return err
	})
	want := map[string]map[string]uint64{"requests": {}, "bytes_saved": {}, "bytes_missed": {}}
	popular := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.3, 2, 200)
	browse := func() {
		for range 300 {
			key := fmt.Sprint("cache/img/", popular.Uint64())
			reply, err := browser.Get(fmt.Sprint("http://", key, "?v=", rand.IntN(2)))
			must(err)
			size, err := io.Copy(io.Discard, reply.Body)
			must(err)
			reply.Body.Close()
			want["requests"][key]++
			if reply.Header.Get("X-Cache") == "HIT" {
				want["bytes_saved"][key] += uint64(size)
			} else {
				want["bytes_missed"][key] += uint64(size)
			}
		}
	}
	coordinator, err := fleet.Client()
	must(err)
	agrees := func() error {
		for _, counter := range counters {
			answer, err := coordinator.Top(t.Context(), client.Question{By: counter, K: 1000})
			if err != nil {
				return err
			}
			got := map[string]uint64{}
			for _, item := range answer.Items {
				got[item.Key] = uint64(item.Lower)
			}
			if answer.Status != client.Exact || !maps.Equal(got, want[counter]) {
				return fmt.Errorf("%s: %s %+v\n got %v\nwant %v", counter, answer.Status, answer.Missing, got, want[counter])
			}
		}
		return nil
	}
	startShipper := func() (kill func()) {
		return start(t, syscall.SIGKILL, launchtest.Binary(t), "ship", "--server", branch.URL, "--data", filepath.Join(dir, "outbox"),
			"--drop-query", countersFlag, filepath.Join(dir, "access.log"))
	}
	rotate := func() {
		if out, err := exec.Command(logrotate, "--force", "--state", filepath.Join(dir, "state"), filepath.Join(dir, "logrotate.conf")).CombinedOutput(); err != nil {
			t.Fatalf("logrotate: %v\n%s", err, out)
		}
	}

	killShipper := startShipper()
	defer func() { killShipper() }()
	browse()
	eventually(t, agrees)
	branch.Pause()
	must(branch.SaveData(filepath.Join(dir, "old-disk")))
	branch.Resume()
	for round := range 6 {
		browse()
		eventually(t, agrees) // the shipper has started, so it sees the rotation
		browse()
		rotate()
		if round%3 == 1 {
			branch.Kill()
			must(branch.Start())
		}
		browse()
		eventually(t, agrees)
		browse()
		killShipper()
		browse()
		killShipper = startShipper()
	}
	eventually(t, agrees)
	if len(want["bytes_saved"]) == 0 {
		t.Fatal("nginx never served from its cache")
	}

	// The outbox mends an old disk, and needs no rotated file for that.
	must(os.Remove(filepath.Join(dir, "access.log.3.gz")))
	branch.Kill()
	must(branch.RestoreData(filepath.Join(dir, "old-disk")))
	must(branch.Start())
	eventually(t, agrees)

	// Without the stored batches nothing can make it whole, and it must not pretend to be.
	killShipper()
	branch.Kill()
	segments, _ := filepath.Glob(filepath.Join(dir, "outbox", "*.batches"))
	for _, segment := range segments {
		must(os.Remove(segment))
	}
	killShipper = startShipper()
	must(branch.RestoreData(filepath.Join(dir, "old-disk")))
	must(branch.Start())
	eventually(t, func() error {
		reply, err := http.Get(branch.URL + "/readyz")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		var ready struct{ Owed map[string]uint64 }
		must(json.NewDecoder(reply.Body).Decode(&ready))
		owed := slices.Collect(maps.Keys(ready.Owed))
		if len(owed) == 0 || slices.ContainsFunc(owed, func(producer string) bool { return !strings.Contains(producer, ".lost-") }) {
			return fmt.Errorf("the branch is owed %v, want only what is lost", owed)
		}
		return nil
	})
	if answer, err := coordinator.Top(t.Context(), client.Question{}); err != nil || answer.Status == client.Exact {
		t.Fatalf("with lines lost, Top = %+v, %v", answer, err)
	}
}

// start runs a program, and returns the function that ends it with a signal.
func start(t *testing.T, signal syscall.Signal, program string, args ...string) (stop func()) {
	var output bytes.Buffer
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr = &output, &output
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	return func() {
		_ = cmd.Process.Signal(signal)
		_ = cmd.Wait()
		t.Logf("%s:\n%s", cmd.Args, &output)
	}
}

func eventually(t *testing.T, check func() error) {
	t.Helper()
	err := check()
	for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline); err = check() {
		time.Sleep(100 * time.Millisecond)
	}
	if err != nil {
		t.Fatal(err)
	}
}
