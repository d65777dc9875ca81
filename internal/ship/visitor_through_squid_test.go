package ship_test

import (
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// debianSquidRules are the access rules of Debian 12's squid.conf, in their order. The shop's own network, for which
// 127.0.0.2 stands, is let in by the line that conf.d/debian.conf has for that. conf.d/treetop.conf is read after it.
const debianSquidRules = `
acl localnet src 127.0.0.2
acl SSL_ports port 443
acl Safe_ports port 80 21 443 70 210 1025-65535 280 488 591 777
http_access deny !Safe_ports
http_access deny CONNECT !SSL_ports
http_access allow localhost manager
http_access deny manager
http_access allow localnet
TREETOP_CONF
http_access allow localhost
http_access deny all

http_port ADDRESS
access_log none
cache_log /dev/null
pid_filename none
pinger_enable off
dns_nameservers 127.0.0.1
visible_hostname test
shutdown_lifetime 0 seconds
`

// Whoever visits the caches is trusted with nothing. The guide puts a branch on the cache's machine, on loopback
// and with no tokens, and Squid fetches for its visitors whatever address they name.
func TestAVisitorOfSquidCannotReachTheBranchBesideIt(t *testing.T) {
	t.Parallel()
	squid := launchtest.Need(t, "squid")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks})
	branch := fleet.Branches[0].URL

	dir, err := os.MkdirTemp("", "visitor")
	check(err)
	defer os.RemoveAll(dir)
	check(os.Chmod(dir, 0o777))
	free, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	proxy := free.Addr().String()
	conf := strings.NewReplacer("ADDRESS", proxy, "TREETOP_CONF", deployed(t, "squid.conf")).Replace(debianSquidRules)
	check(os.WriteFile(filepath.Join(dir, "squid.conf"), []byte(conf), 0o644))
	check(free.Close())
	defer start(t, syscall.SIGTERM, squid, "-N", "-n", filepath.Base(dir), "-f", filepath.Join(dir, "squid.conf"))()

	const tsv, private = "text/tab-separated-values", "bank.example/reset?token=of-another-visitor"
	reply, err := http.Post(branch+"/v1/updates?producer=squid&batch=1", tsv, strings.NewReader("key\trequests\n"+private+"\t1\n"))
	check(err)
	reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		t.Fatalf("a program on the branch's machine got %s", reply.Status)
	}

	visitor := &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{
		Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: proxy}), DisableKeepAlives: true,
		DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext,
	}}
	eventually(t, func() (err error) {
		reply, err = visitor.Get(branch + "/v1/backup")
		return err
	})
	backup, _ := io.ReadAll(reply.Body)
	reply.Body.Close()
	if strings.Contains(string(backup), private) {
		t.Errorf("a visitor of the cache got the branch's backup (%s, %d bytes), with another visitor's URL in it", reply.Status, len(backup))
	}

	reply, err = visitor.Post(branch+"/v1/updates?producer=squid&batch=2", tsv, strings.NewReader("key\trequests\nforged.example/\t1000000\n"))
	check(err)
	reply.Body.Close()
	coordinator, err := fleet.Client()
	check(err)
	answer, err := coordinator.Top(t.Context(), client.Question{By: "requests", Wait: time.Minute})
	check(err)
	if len(answer.Items) != 1 || answer.Items[0].Key != private {
		t.Errorf("a visitor of the cache sent a batch under the shipper's name (%s), and the %s answer is now %+v", reply.Status, answer.Status, answer.Items)
	}
}
