//go:build e2e

package deploy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// writeAccounts adds a site whose map keeps private pages out of the cache, and is in its own log.
func (s *shop) writeAccounts(inMap, inLocation string) {
	s.write("/etc/nginx/conf.d/z.conf", strings.ReplaceAll(`
		map $uri $private { `+inMap+` ~^/account 1; default 0; }
		log_format own '$request private=$private';
		server { listen HOST:7174; access_log off; return 200 "page of $remote_user"; }
		server { listen HOST:7173; access_log /var/log/nginx/shop.log own; include treetop/*.conf;
			location = /auth { return 204; }
			location / { `+inLocation+` auth_request /auth; proxy_cache all; proxy_cache_valid 1h;
				proxy_no_cache $private; proxy_cache_bypass $private; proxy_pass http://HOST:7174; } }`, "HOST", s.host))
}

func (s *shop) expectOwnPages() {
	s.Helper()
	for _, user := range []string{"ann", "bob"} {
		reply, err := http.Get("http://" + user + ":secret@" + s.host + ":7173/account")
		s.must(err)
		page, err := io.ReadAll(reply.Body)
		s.must(errors.Join(err, reply.Body.Close()))
		if string(page) != "page of "+user {
			s.Fatalf("%s was served the %s", user, page)
		}
	}
}

func TestASetUpChangesNoMapOfNginxs(t *testing.T) {
	t.Parallel()
	const updates = "proxy_cache_background_update on;"
	s := newShop(t, "nginx")
	s.writeAccounts("", "")
	s.open()
	s.expectOwnPages()
	s.expectCounted(s.serve("before", 10))

	t.Log("Subrequests that come later are a gap, and are logged only once that is harmless.")
	s.writeAccounts("", updates)
	if err := s.machine().Setup(t.Context(), "nginx"); err == nil || !strings.Contains(err.Error(), "$private") {
		t.Fatalf("the set-up ended with %v", err)
	}
	s.start("nginx")
	s.expectOwnPages()
	s.expectGap()
	s.writeAccounts("volatile;", updates)
	for range 2 {
		s.must(s.machine().Setup(t.Context(), "nginx"))
		if !strings.Contains(read(t, s.root+"/etc/nginx/conf.d/treetop-spool.conf"), "\nlog_subrequest on;") {
			t.Fatal("background updates are not logged")
		}
	}
	s.start("nginx")
	s.expectOwnPages()

	s.writeAccounts("", updates)
	doctor := []string{s.binary, "doctor", "--nginx-conf", s.root + "/etc/nginx/nginx.conf"}
	if said, _ := s.command(append(doctor, s.commandOf(s.shipper)[1:]...)).CombinedOutput(); !strings.Contains(string(said), "$private") {
		t.Errorf("of a map that came later, the doctor said:\n%s", said)
	}
}

func TestAMapThatComesAfterASetUpKeepsItsValue(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 2222, "bob was served the page of ann") {
		return
	}
	s := newShop(t, "nginx")
	s.write("/etc/nginx/conf.d/a.conf", "proxy_cache_background_update on;")
	s.open()
	s.writeAccounts("", "")
	s.start("nginx")
	s.expectOwnPages()
}

func TestASiteThatLogsSubrequestsOnlyWhereItMakesThemKeepsALaterMap(t *testing.T) {
	t.Parallel()
	const updates = "proxy_cache_background_update on; log_subrequest on;"
	s := newShop(t, "nginx")
	s.write("/etc/nginx/conf.d/a.conf", "log_subrequest off;")
	s.writeAccounts("volatile;", updates)
	s.open()
	s.writeAccounts("", updates)
	s.start("nginx")
	s.expectOwnPages()
	s.expectCounted(s.serve("after", 10))
}

func TestNginxKeepsItsBuiltInLog(t *testing.T) {
	t.Parallel()
	expectBuiltInLog(t, func(*shop, string) {})
}

func (s *shop) nameLog(log string) {
	s.write("/etc/nginx/conf.d/z.conf", "access_log "+strings.TrimPrefix(log, s.root)+";")
}

func TestALogThatNginxIsGivenLaterIsWrittenOnce(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 2229, "40 lines for 20 requests") {
		return
	}
	expectBuiltInLog(t, (*shop).nameLog)
}

func expectBuiltInLog(t *testing.T, afterSetUp func(s *shop, log string)) {
	s := newShop(t, "nginx")
	s.start("hq", branch)
	s.write("/etc/nginx/conf.d/treetop.conf", "")
	log, m := s.root+"/var/log/nginx/built-in.log", s.machine()
	m.Run = func(ctx context.Context, command ...string) (string, error) {
		said, err := s.run(ctx, command...)
		if slices.Contains(command, "-V") {
			said = strings.Replace(said, "--http-log-path=", "--http-log-path="+log+" ", 1) // the real one is the machine's
		}
		return said, err
	}
	s.must(errors.Join(m.Setup(t.Context(), "nginx"), m.Setup(t.Context(), "nginx")))
	afterSetUp(s, log)
	s.start("nginx")
	s.expectCounted(s.serve("after", 20))
	eventually(t, func() error {
		text, err := os.ReadFile(log)
		if n := strings.Count(string(text), "\n"); n != 20 {
			return errors.Join(err, fmt.Errorf("it has %d lines for 20 requests", n))
		}
		return nil
	})
}
