package client

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// stage is a network of pretend coordinators, each named for how it behaves.
// Under synctest its seconds are exact and cost nothing.
type stage struct {
	start time.Time
	mu    sync.Mutex
	asked []string
}

func (s *stage) RoundTrip(r *http.Request) (*http.Response, error) {
	probe := r.URL.Path == "/readyz"
	if !probe {
		s.mu.Lock()
		s.asked = append(s.asked, r.URL.Host)
		s.mu.Unlock()
	}
	reply := func(after time.Duration, status int, body string) (*http.Response, error) {
		select {
		case <-time.After(after):
		case <-r.Context().Done():
			return nil, r.Context().Err()
		}
		header := http.Header{}
		if status == http.StatusTooManyRequests {
			header.Set("Retry-After", "4")
		}
		return &http.Response{StatusCode: status, Header: header, Body: io.NopCloser(strings.NewReader(body))}, nil
	}
	answer := fmt.Sprintf(`{"status": "exact", "branches": 3, "by": %q}`, r.URL.Host)
	if probe {
		answer = `{"status": "ready"}`
	}
	early := time.Since(s.start) < 3*time.Second
	switch host := r.URL.Host; {
	case host == "crashing" && !probe:
		time.Sleep(5 * time.Second)
		return nil, io.EOF
	case host == "dead", host == "rebooting" && early:
		return nil, syscall.ECONNREFUSED
	case (host == "stopping" || host == "replaced") && probe:
		return nil, syscall.ECONNREFUSED
	case host == "stopping":
		return reply(8*time.Second, 200, answer)
	case host == "replaced":
		return reply(24*time.Hour, 200, answer)
	case host == "unknown":
		return nil, errors.New("no such host")
	case host == "hung":
		return reply(24*time.Hour, 200, answer)
	case host == "stalling":
		return reply(5*time.Second-time.Since(s.start), 200, answer)
	case host == "swallowing" && !probe:
		return reply(time.Hour, 200, answer)
	case host == "slow" && !probe:
		return reply(10*time.Minute, 200, answer)
	case host == "far" && !probe:
		return reply(time.Minute, 200, answer)
	case host == "far":
		return reply(3*time.Second, 200, "")
	case host == "stuck" && !probe:
		return reply(24*time.Hour, 200, answer)
	case host == "stuck", host == "unready", host == "starting" && early:
		return reply(0, 503, `{"detail": "catching up"}`)
	case host == "swamped", host == "busy" && early:
		return reply(0, 429, `{"detail": "too many questions"}`)
	case probe && (strings.HasPrefix(host, "unverified") || host == "mending" && time.Since(s.start) < time.Minute):
		return reply(0, 200, `{"status": "unverified"}`)
	case strings.HasPrefix(host, "unverified"), host == "mending" && time.Since(s.start) < time.Minute:
		return reply(0, 200, fmt.Sprintf(`{"status": "incomplete", "branches": 3, "by": %q, "unverified": {"reason": "no etcd"}}`, host))
	case strings.HasPrefix(host, "missing") && !probe:
		missing := slices.Repeat([]string{`{"reason": "unreachable"}`}, int(host[len(host)-1]-'0'))
		return reply(0, 200, fmt.Sprintf(`{"status": "incomplete", "branches": 3, "by": %q, "missing": [%s]}`, host, strings.Join(missing, ",")))
	case host == "proxy":
		return reply(0, 502, "<html>")
	case host == "strict":
		return reply(0, 400, `{"detail": "no such counter"}`)
	case host == "stranger":
		return reply(0, 200, "{}")
	}
	return reply(0, 200, answer)
}

func onStage(t *testing.T, servers string) (*Client, *stage) {
	s := &stage{start: time.Now()}
	config := Config{Transport: s}
	for name := range strings.FieldsSeq(servers) {
		config.Servers = append(config.Servers, "http://"+name)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return c, s
}

func TestALoneServerMayTakeAnyTimeWithNoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := onStage(t, "slow")
		if _, err := c.Top(t.Context(), Question{}); err != nil {
			t.Error(err)
		}
	})
}

func TestFailOver(t *testing.T) {
	for _, test := range []struct {
		servers, want string
		asked         string // "" when jitter decides
		from, to      time.Duration
	}{
		{"good dead", "good", "good", 0, 0},
		{"dead unready proxy good", "good", "dead unready proxy good", 0, 0},
		{"busy good", "busy", "busy busy", 4 * time.Second, 5 * time.Second},
		{"dead swamped good", "good", "dead swamped swamped swamped good", 8 * time.Second, 10 * time.Second},
		{"hung good", "good", "hung good", 550 * time.Millisecond, 550 * time.Millisecond},
		{"stuck good", "good", "stuck good", 200 * time.Millisecond, 200 * time.Millisecond},
		{"stopping good", "stopping", "stopping", 8 * time.Second, 8 * time.Second},
		{"replaced good", "good", "replaced good", 11 * time.Second, 11 * time.Second},
		{"hung busy", "busy", "hung busy busy", 4550 * time.Millisecond, 4550 * time.Millisecond},
		{"slow good", "slow", "slow", 10 * time.Minute, 10 * time.Minute},
		{"swallowing good", "good", "swallowing good", 13 * time.Minute, 13*time.Minute + time.Second},
		{"far", "far", "far", time.Minute, time.Minute},
		{"stalling slow", "stalling", "stalling slow", 5 * time.Second, 5 * time.Second},
		{"busy dead", "busy", "busy busy", 4 * time.Second, 5 * time.Second},
		{"rebooting crashing", "rebooting", "rebooting crashing rebooting", 5 * time.Second, 6 * time.Second},
		{"starting", "starting", "", 3 * time.Second, 6 * time.Second},
		{"missing1 good", "missing1", "missing1", 0, 0},
		{"missing3 dead good missing1", "good", "missing3 dead good", 0, 0},
		{"missing2 hung missing3 stranger", "missing2", "missing2 hung missing3 stranger", 550 * time.Millisecond, 550 * time.Millisecond},
		{"unverified dead hung good", "good", "unverified good", 2 * time.Second, 2 * time.Second},
		{"unverified unverified2 unready", "unverified", "unverified", 0, 0},
		{"unverified missing1 good", "missing1", "unverified missing1", 0, 0},
		{"unverified missing2", "unverified", "unverified missing2", 0, 0},
		{"missing3 unverified", "unverified", "missing3 unverified", 0, 0},
		{"strict good", "error: no such counter (HTTP 400)", "strict", 0, 0},
		{"dead proxy", "error: http://dead: connection refused\nhttp://proxy: Bad Gateway (HTTP 502)", "", DefaultPatience - longestPause, DefaultPatience + longestPause/4},
		{"rebooting", "rebooting", "", 3 * time.Second, 6 * time.Second},
		{"unknown", "error: http://unknown: no such host", "unknown", 0, 0},
		{"swamped", "error: http://swamped: too many questions (HTTP 429)", "swamped swamped swamped swamped", 12 * time.Second, 15 * time.Second},
		{"hung", "error: http://hung: no sign of life for 18s", "hung", DefaultPatience, 20 * time.Second},
		{"stranger", `error: the reply is not from a Treetop coordinator: its status is ""`, "stranger", 0, 0},
	} {
		t.Run(test.servers, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, s := onStage(t, test.servers)
				answer, err := c.Top(t.Context(), Question{Wait: 10 * time.Minute})
				got := fmt.Sprint("error: ", err)
				if err == nil {
					got = answer.By
				}
				if got != test.want {
					t.Errorf("got %q, want %q", got, test.want)
				}
				if took := time.Since(s.start); took < test.from || took > test.to {
					t.Errorf("took %v, want %v to %v", took, test.from, test.to)
				}
				synctest.Wait() // for the attempts that have lost
				if asked := strings.Join(s.asked, " "); test.asked != "" && asked != test.asked {
					t.Errorf("asked %q, want %q", asked, test.asked)
				}
			})
		})
	}
}

func TestAHungServerCostsOnlyTheFirstQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := onStage(t, "hung good")
		for range 3 {
			if _, err := c.Top(t.Context(), Question{}); err != nil {
				t.Fatal(err)
			}
		}
		if asked := strings.Join(s.asked, " "); asked != "hung good good good" {
			t.Errorf("asked %q", asked)
		}
	})
}

func TestFailOverReturnsToTheFirstServerOnceItIsWell(t *testing.T) {
	for servers, want := range map[string]string{
		"rebooting good":      "rebooting good, good, rebooting, rebooting, rebooting, rebooting",
		"dead rebooting good": "dead rebooting good, good, rebooting, rebooting, rebooting, rebooting",
		"mending good":        "mending good, good, good, good, mending, mending",
		"hung good":           "hung good, good, good, good, good, good",
	} {
		synctest.Test(t, func(t *testing.T) {
			c, s := onStage(t, servers)
			var asked []string
			for i := range 6 {
				began := time.Now()
				if a, err := c.Top(t.Context(), Question{}); err != nil || a.Status != Exact || i > 0 && time.Since(began) > 0 {
					t.Fatalf("%s: got %v, %v after %v", servers, a, err, time.Since(began))
				}
				time.Sleep(20 * time.Second)
				synctest.Wait()
				asked, s.asked = append(asked, strings.Join(s.asked, " ")), nil
			}
			if got := strings.Join(asked, ", "); got != want {
				t.Errorf("%s: asked %s", servers, got)
			}
		})
	}
}

func TestTheContextEndsAQuestion(t *testing.T) {
	for _, servers := range []string{"slow good", "hung hung", "swamped"} {
		synctest.Test(t, func(t *testing.T) {
			c, s := onStage(t, servers)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if _, err := c.Top(ctx, Question{}); !errors.Is(err, context.DeadlineExceeded) || time.Since(s.start) != 3*time.Second {
				t.Errorf("%s: got %v after %v", servers, err, time.Since(s.start))
			}
		})
	}
}

func TestAQuestionOverTLS(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer sesame" {
			http.Error(w, `{"detail": "wrong token"}`, http.StatusUnauthorized)
			return
		}
		fmt.Fprintf(w, `{"status": "exact", "by": %q, "unlisted_upper": "18446744073709551615"}`, r.URL.RawQuery)
	}))
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	ask := func(config Config) (*Answer, error) {
		config.Servers = []string{server.URL + "/"}
		c, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		return c.Top(t.Context(), Question{K: 5, Prefix: "/a&b", Where: []string{"r=1", "r=2"}, MaxAge: time.Minute,
			Since: time.Date(2027, 1, 4, 9, 0, 0, 0, time.FixedZone("", 3600))})
	}

	answer, err := ask(Config{Token: "sesame", RootCAs: roots})
	want := url.Values{"k": {"5"}, "prefix": {"/a&b"}, "where": {"r=1", "r=2"}, "max_age": {"1m0s"}, "since": {"2027-01-04T08:00:00Z"}}
	if err != nil || answer.By != want.Encode() || *answer.UnlistedUpper != 1<<64-1 {
		t.Errorf("got %+v, %v", answer, err)
	}
	_, err = ask(Config{Token: "barley", RootCAs: roots})
	if p, ok := errors.AsType[*Problem](err); !ok || p.Status != http.StatusUnauthorized {
		t.Errorf("with a wrong token: %v", err)
	}
	if _, err := ask(Config{Token: "sesame"}); !errors.As(err, new(x509.UnknownAuthorityError)) {
		t.Errorf("with an unknown authority: %v", err)
	}
}

func TestNewRefusesBadServers(t *testing.T) {
	for _, servers := range [][]string{nil, {"127.0.0.1:7070"}, {"ftp://a"}, {"https://a?k=1"}, {"http://treetop.example"}} {
		if _, err := New(Config{Servers: servers, Token: "sesame"}); err == nil {
			t.Errorf("%q was accepted", servers)
		}
	}
}
