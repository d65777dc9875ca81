//go:build e2e

package accesslog

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/cachetest"
)

func TestTheModuleCountsTheBodyOfEachKindOfUpstream(t *testing.T) {
	t.Parallel()
	const size = 70_000
	body := strings.Repeat("x", size)
	cgi := "Status: 200\r\nContent-Length: 70000\r\nCache-Control: max-age=600\r\n\r\n" + body

	// gRPC is HTTP/2 with trailers.
	grpc := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, body)
		w.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
	}))
	grpc.Config.Protocols = new(http.Protocols)
	grpc.Config.Protocols.SetUnencryptedHTTP2(true)
	grpc.Start()
	t.Cleanup(grpc.Close)

	fetched, cached := counted{requests: 2, missed: 2 * size}, counted{requests: 2, hits: 1, missed: size, saved: size}
	for name, c := range map[string]struct {
		location, address string
		want              counted
	}{
		"gRPC":                {"grpc_pass", grpc.Listener.Addr().String(), fetched},
		"memcached":           {"set $memcached_key a; memcached_pass", replyAtOnce(t, "VALUE a 0 70000\r\n"+body+"\r\nEND\r\n"), fetched},
		"SCGI":                {"scgi_cache scgi; scgi_cache_key $uri; scgi_pass", replyAtOnce(t, cgi), cached},
		"SCGI, not buffered":  {"scgi_buffering off; scgi_pass", replyAtOnce(t, cgi), fetched},
		"uwsgi":               {"uwsgi_cache uwsgi; uwsgi_cache_key $uri; uwsgi_pass", replyAtOnce(t, cgi), cached},
		"uwsgi, not buffered": {"uwsgi_buffering off; uwsgi_pass", replyAtOnce(t, cgi), fetched},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := visit{cachetest.New(t, "nginx").Start(`scgi_cache_path DIR/scgi keys_zone=scgi:1m; uwsgi_cache_path DIR/uwsgi keys_zone=uwsgi:1m;
				server { listen ADDRESS; server_name shop.example; location = /a { ` + c.location + " " + c.address + `; } }`), t}
			for range 2 {
				if _, got, err := v.Send(v.Request(http.MethodGet, cachetest.Host, "/a")); string(got) != body {
					t.Fatalf("the reply has %d bytes (%v)", len(got), err)
				}
			}
			v.expectCounts("/a", c.want)
		})
	}
}

func TestTheModuleCountsNoBytesOfTLSOrHTTP2(t *testing.T) {
	t.Parallel()
	origin := httptest.NewTLSServer(&stallingOrigin{})
	t.Cleanup(origin.Close)
	key, err := x509.MarshalPKCS8PrivateKey(origin.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	v := visit{cachetest.New(t, "nginx"), t}
	v.Write("tls.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: origin.Certificate().Raw}))+
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	v.Start(`server { listen unix:DIR/tls ssl http2; ssl_certificate DIR/tls.pem; ssl_certificate_key DIR/tls.pem;
		location / { proxy_cache all; proxy_pass ` + origin.URL + `; } }`)
	for _, major := range []int{1, 2} {
		client := clientOf(v.Dir+"/tls", major == 2)
		client.Transport.(*http.Transport).TLSClientConfig = &tls.Config{InsecureSkipVerify: true}
		defer client.CloseIdleConnections()
		path := fmt.Sprint("/", major)
		for n := range uint64(2) {
			reply, err := client.Get("https://" + cachetest.Host + path)
			if err != nil || reply.ProtoMajor != major {
				t.Fatal(reply, err)
			}
			_, _ = io.Copy(io.Discard, reply.Body)
			reply.Body.Close()
			v.expectCounts(path, counted{requests: n + 1, hits: n, missed: object, saved: n * object})
		}
	}
}

func TestAWebSocketCountsWhileItIsOpen(t *testing.T) {
	origin := replyAtOnce(t, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: upgrade\r\n\r\n"+strings.Repeat("x", 70_000))
	s := newModuleSite(t, "proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade; proxy_pass http://"+origin+";")
	conn := s.open(http.MethodGet, "/chat", 0, "Upgrade: websocket", "Connection: upgrade")
	stream := bufio.NewReader(conn)
	if reply, err := http.ReadResponse(stream, nil); err != nil || reply.StatusCode != http.StatusSwitchingProtocols {
		t.Fatal(reply, err)
	} else if _, err := stream.Discard(70_000); err != nil {
		t.Fatal(err)
	}
	s.expectCounts("/chat", counted{missed: 70_000})
	conn.Close()
	cachetest.Eventually(t, func() error {
		if log := string(s.Log(s.Spool)); !strings.Contains(log, `"/chat" 0 70000 101 `) {
			return fmt.Errorf("the spool has only\n%s", log)
		}
		return nil
	})
}
