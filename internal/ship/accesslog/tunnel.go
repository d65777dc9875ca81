package accesslog

import "strings"

// tunnelPath follows the host in the key of its tunnels. No URL's key has a space.
const tunnelPath = "/ (tunnel)"

// asTunnel makes a CONNECT that carried bytes a miss under its host. A proxy sees no URL in it and can
// cache none of it, but it fills the link all the same. A CONNECT that Squid decrypts carries
// nothing itself, since the requests in it have lines of their own.
func (e *entry) asTunnel() {
	// Squid 5 logs a tunnel that it has peeked into as a 500, however well that went.
	wasTunneled := e.outcome == tunneled
	if wasTunneled {
		e.outcome = miss
	}
	if e.method != "CONNECT" || e.key != "" {
		return
	}
	status, _ := statusCode(e.status.text)
	size, _ := number(e.size.text)
	host, _, _ := strings.Cut(objectKey("http://"+e.url, ""), "/")
	if status/100 != 2 && !wasTunneled || size == 0 || host == "" {
		e.fetched = 0
		return
	}
	e.status, e.uncacheable = some("200"), yes
	e.method, e.key, e.outcome, e.fetched, e.saved = "", host+tunnelPath, miss, size, 0
}
