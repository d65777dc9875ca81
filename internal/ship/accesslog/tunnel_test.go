package accesslog

import "testing"

func TestATunnelIsAMissUnderItsHost(t *testing.T) {
	const tunnel, spooled = "shop.example/ (tunnel) [1 0 1 512 0 512]", "\ttreetop squid1 1799067602.123 "
	for line, want := range map[string]string{
		spooled + "CONNECT 200 - TCP_TUNNEL 512 0 - - url=Shop.example:443 .":                                           tunnel,
		spooled + "CONNECT 200 - TCP_TUNNEL 512 0 - - url=%5B::1%5D:443 .":                                              "[::1]/ (tunnel) [1 0 1 512 0 512]",
		spooled + "CONNECT 200 - NONE_NONE 0 0 - - url=shop.example:443 .":                                              "ignored", // decrypted
		spooled + "CONNECT 403 - TCP_DENIED 3900 400 - - url=shop.example:443 .":                                        "ignored",
		`1799067602.123 9 192.0.2.1 TCP_TUNNEL/200 512 CONNECT shop.example:8443 - HIER_DIRECT/192.0.2.2 -`:             tunnel,
		`1799067602.123 9 192.0.2.1 TCP_TUNNEL/503 0 CONNECT shop.example:443 - HIER_NONE/- -`:                          "ignored",
		`192.0.2.1 - - [04/Jan/2027:13:00:02 +0000] "CONNECT shop.example:443 HTTP/1.1" 200 512 TCP_TUNNEL:HIER_DIRECT`: tunnel,
		// Squid 5 gives a tunnel that it has peeked into and spliced whichever status it last had.
		spooled + "CONNECT 500 - TCP_TUNNEL 512 0 - - url=shop.example:443 .":                                           tunnel,
		spooled + "CONNECT 500 - NONE_NONE 3900 400 - - url=shop.example:443 .":                                         "ignored",
		`1799067602.123 9 192.0.2.1 TCP_TUNNEL/500 512 CONNECT shop.example:443 - HIER_DIRECT/192.0.2.2 -`:              tunnel,
		`1799067602.123 9 192.0.2.1 TCP_TUNNEL_ABORTED/000 512 CONNECT shop.example:443 - ORIGINAL_DST/192.0.2.2 -`:     tunnel,
		`192.0.2.1 - - [04/Jan/2027:13:00:02 +0000] "CONNECT shop.example:443 HTTP/1.1" 500 512 TCP_TUNNEL:HIER_DIRECT`: tunnel,
		// No URL can pass for a tunnel.
		spooled + "GET 200 - TCP_MEM_HIT 612 100 - - url=http://shop.example/ (tunnel) .": "shop.example/%20(tunnel) [1 1 0 512 512 0]",
	} {
		if got := parse(t, Rules{}, line+"\n"); got != want {
			t.Errorf("%s\ngave %s, want %s", line, got, want)
		}
	}
}
