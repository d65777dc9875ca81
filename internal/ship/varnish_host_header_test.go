package ship_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// Varnish takes any Host header, and varnishncsa joins it to the path. The origin here has one site, and ignores that header.
// Nobody asks for /victim or for /img/b.bin, so neither may be counted.
func TestAHostHeaderCannotChooseAnotherObjectsKey(t *testing.T) {
	if knownbug.Open(t, 34) {
		return
	}
	got := countedBeforeALenientOrigin(t, [][2]string{{"shop.example/img", "/b.bin"}, {"shop.example/victim?x=", "/film.mp4"}, {"shop.example", "/honest"}})
	if got["shop.example/honest"] != 1 {
		t.Errorf("an honest request is not counted: %v", got)
	}
	for key, n := range got {
		if strings.HasPrefix(key, "shop.example/img/") || strings.HasPrefix(key, "shop.example/victim") {
			t.Errorf("an exact answer gives %d requests to %s, which nobody was served", n, key)
		}
	}
}

// countedBeforeALenientOrigin sends each host and path through a Varnish that is set up as deploy/caches says, and returns the requests of each key.
func countedBeforeALenientOrigin(t *testing.T, requests [][2]string) map[string]uint64 {
	varnishd, varnishncsa, dir := launchtest.Need(t, "varnishd"), launchtest.Need(t, "varnishncsa"), t.TempDir()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/first" {
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	defer origin.Close()
	_, port, _ := net.SplitHostPort(origin.Listener.Addr().String())
	must(os.WriteFile(dir+"/vcl", []byte(strings.ReplaceAll(varnishConf, "PORT", port)+`sub vcl_backend_fetch { set bereq.http.host = "origin"; }`), 0o644))
	sockets, err := os.MkdirTemp("", "varnish") // the test's own folder has too long a name for a socket
	must(err)
	defer os.RemoveAll(sockets)
	args := []string{"-F", "-j", "none", "-n", sockets + "/n", "-a", sockets + "/socket", "-T", "none", "-s", "malloc,4m", "-p", "vsl_space=2m", "-p", "thread_pool_min=10", "-f", dir + "/vcl"}
	settings, _ := filepath.Glob("../../deploy/caches/varnish*")
	for _, path := range settings {
		for _, parameter := range regexp.MustCompile(`\bvsl_\w+=\w+`).FindAllString(deployed(t, filepath.Base(path)), -1) {
			args = append(args, "-p", parameter)
		}
	}
	defer start(t, syscall.SIGTERM, varnishd, args...)()
	format, log := regexp.MustCompile(`-F '(.*)'`).FindStringSubmatch(deployed(t, "varnishncsa.conf"))[1], dir+"/varnishncsa.log"
	defer start(t, syscall.SIGKILL, varnishncsa, "-n", sockets+"/n", "-t", "60", "-a", "-w", log, "-F", strings.ReplaceAll(format, "%%", "%"))()

	send := func(host, path string) error {
		conn, err := net.Dial("unix", sockets+"/socket")
		if err != nil {
			return err
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: "+host+"\r\nConnection: close\r\n\r\n")
		_, err = http.ReadResponse(bufio.NewReader(conn), nil)
		return err
	}
	logged := func(text string, times int) error {
		if all, _ := os.ReadFile(log); strings.Count(string(all), text) < times {
			return fmt.Errorf("varnishncsa has logged only %q", all)
		}
		return nil
	}
	eventually(t, func() error { _ = send("shop.example", "/first"); return logged(" 404 ", 1) })
	for _, request := range requests {
		must(send(request[0], request[1]))
	}
	eventually(t, func() error { return logged(`" 200 `, len(requests)) })

	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks})
	if out, err := exec.Command(launchtest.Binary(t), "ship", "--once", "--server", fleet.Branches[0].URL, "--data", dir+"/ledger", "--format", "varnish", log).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	hq, err := fleet.Client()
	must(err)
	got := map[string]uint64{}
	eventually(t, func() error {
		answer, err := hq.Top(t.Context(), client.Question{By: "requests"})
		if err != nil || answer.Status != client.Exact {
			return fmt.Errorf("no exact answer: %+v, %v", answer, err)
		}
		for _, item := range answer.Items {
			got[item.Key] = uint64(item.Lower)
		}
		return nil
	})
	return got
}
