//go:build e2e

package accesslog

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/cachetest"
)

// nchan checks a subscriber with a copy of its request, which ends long before that does.
func TestARequestThatNchanCopiesHasItsOwnLine(t *testing.T) {
	t.Parallel()
	const nchan = "/usr/lib/nginx/modules/ngx_nchan_module.so"
	if _, err := os.Stat(nchan); err != nil && os.Getenv("TREETOP_TEST_ALL") != "1" || os.Getenv("TREETOP_TEST_NGINX_SOURCE") != "" {
		t.Skip("this needs Debian's nginx and libnginx-mod-nchan; `make test` installs them")
	}
	cache := cachetest.New(t, "nginx")
	checker := replyAtOnce(t, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
	cache.Run("nginx", "-p", cache.Dir, "-e", "stderr", "-c", cache.Write("nginx.conf", `
		load_module `+nchan+`; load_module `+cachetest.NginxModule(t)+`;
		daemon off; pid DIR/pid; events {}
		http {
			client_body_temp_path DIR/t; proxy_temp_path DIR/t; fastcgi_temp_path DIR/t;
			uwsgi_temp_path DIR/t; scgi_temp_path DIR/t;
			access_log off; treetop_spool DIR/nginx.spool;
			server {
				listen ADDRESS;
				location / { return 404; }
				location = /check { proxy_pass http://`+checker+`; }
				location = /news { nchan_subscriber; nchan_channel_id a; nchan_authorize_request /check; }
				location = /publish { nchan_publisher; nchan_channel_id a; nchan_message_buffer_length 0; }
			}
		}`))
	cache.Log(cache.Spool)
	const message = "hello"
	subscriber := visit{cache, t}.open(http.MethodGet, "/news", 0, "Connection: close")
	cachetest.Eventually(t, func() error {
		reply, err := http.Post("http://"+cache.Address+"/publish", "text/plain", strings.NewReader(message))
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if reply.StatusCode != http.StatusCreated {
			return fmt.Errorf("nobody has subscribed: %s", reply.Status)
		}
		return nil
	})
	if reply, err := io.ReadAll(subscriber); !strings.HasSuffix(string(reply), message) {
		t.Fatalf("the subscriber got %q (%v)", reply, err)
	}
	cachetest.Eventually(t, func() error {
		log := string(cache.Log(cache.Spool))
		if n := countAll(t, Rules{}, log).keys[cachetest.Host+"/news"]; n[requests] != 1 || n[bytesServed] != uint64(len(message)) {
			return fmt.Errorf("the spool has\n%s", log)
		}
		return nil
	})
}
