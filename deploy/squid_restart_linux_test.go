//go:build e2e

package deploy

import (
	"fmt"
	"net"
	"os"
	"testing"
)

// As in Debian's Squid, the stop takes a while. The port is closed meanwhile, and the keeper goes on asking.
func TestASlowStopOfSquidWithRequestsUnderWayIsNoGap(t *testing.T) {
	s := openSquid(t)
	conf, err := os.ReadFile(s.root + "/etc/squid/squid.conf")
	s.must(err)
	s.must(os.WriteFile(s.root+"/etc/squid/squid.conf", append(conf, "\nshutdown_lifetime 3 seconds\n"...), 0o644))
	s.reloadSquid()
	for _, sent := range []string{"", "GET http://shop.example/film HT", "POST http://shop.example/film HTTP/1.1\r\nContent-Length: 9\r\n\r\nx"} {
		conn, err := net.Dial("tcp", s.address())
		s.must(err)
		defer conn.Close()
		fmt.Fprint(conn, sent)
	}
	s.stopDuringADownload()
	s.expectVouched()
}
