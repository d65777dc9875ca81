package setup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/ship/spool"
)

// managerPatience must stay under the 10 s after which a Squid of several workers leaves a silent one
// out of its count.
const managerPatience = 4 * time.Second

// errManagerRefuses is the cause of each reply that has no count.
var errManagerRefuses = errors.New("give Squid an http_port that intercepts nothing, and put 'http_access allow localhost manager' " +
	"before any line that denies it, with no cachemgr_passwd for 'info'")

var (
	managersStart    = regexp.MustCompile(`(?m)^Start Time:\t(.+)`)
	managersUptime   = regexp.MustCompile(`(?m)^\tUP Time:\t(\S+) seconds`)
	managersRequests = regexp.MustCompile(`(?m)^\tNumber of HTTP requests received:\t(\S+)`)
)

// managerAddresses returns where Squid takes plain HTTP, and so questions to its manager.
func managerAddresses(lines []squidLine) (addresses []string) {
	isOther := func(flag string) bool {
		return slices.Contains([]string{"intercept", "transparent", "tproxy", "require-proxy-header"}, flag)
	}
	for _, l := range lines {
		if l.words[0] != "http_port" || slices.ContainsFunc(l.words[2:], isOther) {
			continue
		}
		address := strings.ReplaceAll(l.words[1], "${process_number}", "1")
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			host, port = "", address
		}
		if host == "" || net.ParseIP(host).IsUnspecified() {
			host = "127.0.0.1"
		}
		addresses = append(addresses, net.JoinHostPort(host, port))
	}
	return addresses
}

// A managersAnswer also says whether the question has cost Squid memory. Each worker of a Squid 5 that
// has several leaks 6 kB for every question.
type managersAnswer struct {
	spool.Answer
	leaks bool
}

// askManager returns Squid's count of requests. The question's path has no host, so Squid answers it
// itself at any kind of port, and never passes it on.
func askManager(ctx context.Context, address string) (a managersAnswer, _ error) {
	a.State = spool.Busy
	ctx, cancel := context.WithTimeout(ctx, managerPatience)
	defer cancel()
	// Squid's stock rules let only localhost ask, whichever of the machine's addresses it listens at.
	from := net.IPv4(127, 0, 0, 1)
	if strings.HasPrefix(address, "[") {
		from = net.IPv6loopback
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
	transport := http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/squid-internal-mgr/info", nil)
	if err != nil {
		return a, err
	}
	request.Header.Set("User-Agent", "treetop-keeper")        // deploy/caches/squid.conf knows it by this
	request.Header.Set("Cache-Control", "no-cache, no-store") // Squid 5 can be made to cache the page
	reply, err := transport.RoundTrip(request)
	if err != nil {
		return a, fmt.Errorf("asking Squid's manager at %s: %w", address, err)
	}
	defer reply.Body.Close()
	page, err := io.ReadAll(io.LimitReader(reply.Body, 64<<10))
	if err != nil {
		return a, fmt.Errorf("asking Squid's manager at %s: %w", address, err)
	}
	started, noStart := http.ParseTime(words(managersStart, string(page)))
	up, noUptime := time.ParseDuration(words(managersUptime, string(page)) + "s")
	requests, noCount := strconv.ParseInt(words(managersRequests, string(page)), 10, 64)
	if reply.StatusCode != http.StatusOK || errors.Join(noStart, noUptime, noCount) != nil {
		a.State = spool.Refusing
		return a, fmt.Errorf("the manager of Squid at %s gives no count of requests (%s): %w", address, reply.Status, errManagerRefuses)
	}
	a.Answer = spool.Answer{State: spool.Answered, Requests: uint32(requests), Started: started, Up: up}
	// Several workers answer through their coordinator, which adds neither header.
	a.leaks = strings.HasPrefix(string(page), "Squid Object Cache: Version 5.") && reply.Header.Get("Via")+reply.Header.Get("X-Cache") == ""
	return a, nil
}
