package ship

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
)

// Varnish logs when a request began, once it has ended. So a client with slow requests can end one file and begin
// the next with the same lines, from several moments. The format that comes with Treetop must tell them apart.
func TestSlowRequestsAroundARotationRaiseNoDoubt(t *testing.T) {
	w := newNginxWorld(t)
	w.config.Rules.Format = "varnish"
	conf, err := os.ReadFile("../../deploy/caches/varnishncsa.conf")
	w.must(err)
	format := string(bytes.ReplaceAll(regexp.MustCompile(`-F '(.*)'`).FindSubmatch(conf)[1], []byte("%%"), []byte("%")))
	serve := func(seconds ...int) {
		for _, second := range seconds {
			w.want["shop/a"]++
			w.write(strings.NewReplacer("%h", "::1", "%l", "-", "%u", "-", "%t", fmt.Sprintf("[04/Jan/2027:23:59:%d +0000]", second),
				"%r", "GET http://shop/a HTTP/1.1", "%s", "200", "%b", "2", "%{Referer}i", "-", "%{User-agent}i", "-", "%{VSL:ReqHeader:Host}x", "shop",
				"%{Varnish:vxid}x", fmt.Sprint(w.want["shop/a"]), "%{Varnish:handling}x", "hit").Replace(format) + "\n")
		}
		w.expectAll()
	}
	serve(10, 57, 58)
	w.logrotate("rotate 2", "create")
	serve(57, 58)
}
