package squid

import (
	"bufio"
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

	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/spool"
)

// managerPatience must stay under the 10 s after which a Squid of several workers leaves a silent one
// out of its count.
const managerPatience = 4 * time.Second

// longRequest is the age from which an open request is expected to leave a line.
const longRequest = 100 * time.Millisecond

const managerPath = "/squid-internal-mgr/"

// errManagerRefuses is the cause of each reply that has no count.
var errManagerRefuses = errors.New("give Squid an http_port that intercepts nothing, and put 'http_access allow localhost manager' " +
	"before any line that denies it, with no cachemgr_passwd for 'info'")

var (
	plainAddress     = regexp.MustCompile(`^([\w.-]+|\[[[:xdigit:]:.]+\]):\d+$`)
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
	spool.SquidAnswer
	leaks bool
}

// getPage asks the manager for a page. The question's path has no host, so Squid answers it itself at
// any kind of port, and never passes it on.
func getPage(ctx context.Context, address, page string) (*http.Response, error) {
	// Squid's user can write the spool's note, and must not choose the path by way of its address.
	if !plainAddress.MatchString(address) {
		return nil, fmt.Errorf("%q is no host and port: %w", address, errManagerRefuses)
	}
	// Squid's stock rules let only localhost ask, whichever of the machine's addresses it listens at.
	from := net.IPv4(127, 0, 0, 1)
	if strings.HasPrefix(address, "[") {
		from = net.IPv6loopback
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
	transport := http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+managerPath+page, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", "treetop-keeper")        // deploy/caches/squid.conf knows it by this
	request.Header.Set("Cache-Control", "no-cache, no-store") // Squid 5 can be made to cache the page
	return transport.RoundTrip(request)
}

// listRequests notes in an answer how many requests the manager lists, apart from questions to itself.
// It notes nothing if the page was refused or cut short.
//
// The line of any request that began by BegunBy passes for that of a listed one, and a busy Squid ends many
// short requests while it is asked. So only long ones are counted, except before a stop, when each needs a line.
func listRequests(ctx context.Context, address string, a *spool.SquidAnswer) {
	ctx, cancel := context.WithTimeout(ctx, managerPatience)
	defer cancel()
	reply, err := getPage(ctx, address, "active_requests")
	if err != nil {
		return
	}
	defer reply.Body.Close()
	var all, long int64
	var isVisitors bool
	var lastLongStart float64
	lines := bufio.NewScanner(reply.Body)
	for lines.Scan() {
		var start, age float64
		if line := lines.Text(); strings.HasPrefix(line, "uri ") {
			isVisitors = !strings.Contains(line, managerPath)
			if isVisitors {
				all++
			}
		} else if isVisitors && strings.HasPrefix(line, "start ") {
			// An age is negative after the clock was set back.
			if _, err := fmt.Sscanf(line, "start %f (%f", &start, &age); err == nil && (age >= longRequest.Seconds() || age < 0) {
				long, lastLongStart = long+1, max(lastLongStart, start)
			}
		}
	}
	if lines.Err() != nil || reply.StatusCode != http.StatusOK {
		return
	}
	a.Listed, a.UnderWay, a.BegunBy = true, long, time.UnixMilli(int64(lastLongStart*1000)+1)
	if a.Last {
		a.UnderWay, a.BegunBy = all, time.Now()
	}
}

// askManager returns Squid's count of requests.
func askManager(ctx context.Context, address string) (a managersAnswer, _ error) {
	a.State = spool.Busy
	ctx, cancel := context.WithTimeout(ctx, managerPatience)
	defer cancel()
	reply, err := getPage(ctx, address, "info")
	if err != nil {
		return a, fmt.Errorf("asking Squid's manager at %s: %w", address, err)
	}
	defer reply.Body.Close()
	page, err := io.ReadAll(io.LimitReader(reply.Body, 64<<10))
	if err != nil {
		return a, fmt.Errorf("asking Squid's manager at %s: %w", address, err)
	}
	started, noStart := http.ParseTime(cache.Submatch(managersStart, string(page)))
	up, noUptime := time.ParseDuration(cache.Submatch(managersUptime, string(page)) + "s")
	requests, noCount := strconv.ParseInt(cache.Submatch(managersRequests, string(page)), 10, 64)
	if reply.StatusCode != http.StatusOK || errors.Join(noStart, noUptime, noCount) != nil {
		a.State = spool.Refusing
		return a, fmt.Errorf("the manager of Squid at %s gives no count of requests (%s): %w", address, reply.Status, errManagerRefuses)
	}
	a.SquidAnswer = spool.SquidAnswer{State: spool.Answered, Requests: uint32(requests), Started: started, Up: up}
	// Several workers answer through their coordinator, which adds neither header.
	a.leaks = strings.HasPrefix(string(page), "Squid Object Cache: Version 5.") && reply.Header.Get("Via")+reply.Header.Get("X-Cache") == ""
	return a, nil
}
