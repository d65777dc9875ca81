package ship_test

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// Bug 605.
func TestNginxPartsAQueryWithNoPathFromAForgedHost(t *testing.T) {
	t.Parallel()
	nginx := launchtest.Need(t, "nginx")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	origin := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer origin.Close()
	dir, err := os.MkdirTemp("", "nginx") // the test's own folder has too long a name for a socket
	must(err)
	defer os.RemoveAll(dir)
	// With a path in proxy_pass, nginx sends the origin a target that starts with a slash.
	must(os.WriteFile(dir+"/nginx.conf", []byte(strings.NewReplacer("DIR", dir, "ORIGIN", origin.URL+"/").Replace(nginxConfig(t))), 0o600))
	defer start(t, syscall.SIGTERM, nginx, "-p", dir, "-e", "stderr", "-c", "nginx.conf")()

	want := map[string]uint64{}
	for _, c := range []struct{ target, host, key string }{
		{"http://shop.example?next=/cart", "shop.example", "shop.example/?next=/cart"},
		{"/?next=/cart", "shop.example", "shop.example/?next=/cart"},
		{"http://shop.example?v=2", "shop.example", "shop.example/?v=2"},
		{"/cart", "shop.example?next=", "shop.example%3Fnext=/cart"},
	} {
		var conn net.Conn
		eventually(t, func() error { conn, err = net.Dial("unix", dir+"/socket"); return err })
		_, _ = io.WriteString(conn, "GET "+c.target+" HTTP/1.1\r\nHost: "+c.host+"\r\nConnection: close\r\n\r\n")
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must(err)
		conn.Close()
		if reply.StatusCode == http.StatusOK { // some releases refuse such a host
			want[c.key]++
		}
	}
	eventually(t, func() error {
		if text, _ := os.ReadFile(dir + "/access.log"); strings.Count(string(text), "\n") < 4 {
			return fmt.Errorf("nginx has logged only %q", text)
		}
		return nil
	})

	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks})
	if out, err := exec.Command(launchtest.Binary(t), "ship", "--once", "--server", fleet.Branches[0].URL, "--data", dir+"/outbox", "--format", "nginx", dir+"/access.log").CombinedOutput(); err != nil {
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
	if !maps.Equal(got, want) || got["shop.example/?next=/cart"] != 2 {
		t.Errorf("counted %v, want %v", got, want)
	}
}
