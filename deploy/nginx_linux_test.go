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
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/doctor"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/cache/nginx"
	"github.com/fernway/treetop/internal/ship/setup"
)

// loadModuleFile is the file of the module's package that loads it.
const loadModuleFile = "/etc/nginx/modules-enabled/50-mod-http-treetop.conf"

// writeAccounts adds a site whose map keeps private pages out of the cache, and is in its own log.
func (s *shop) writeAccounts() {
	s.write("/etc/nginx/conf.d/z.conf", strings.ReplaceAll(`
		map $uri $private { ~^/account 1; default 0; }
		log_format own '$request private=$private';
		server { listen HOST:7174; access_log off; return 200 "page of $remote_user"; }
		server { listen HOST:7173; access_log /var/log/nginx/shop.log own; include treetop/*.conf;
			location = /auth { return 204; }
			location / { auth_request /auth; proxy_cache all; proxy_cache_valid 1h;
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
	s := newShop(t, "nginx")
	s.write("/etc/nginx/conf.d/a.conf", "proxy_cache_background_update on;")
	s.writeAccounts()
	s.open()
	s.expectOwnPages()
	s.expectCounted(s.serve("after", 10))
}

func TestAnUpgradeStopsNginxLoggingSubrequests(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"4b159d91", "e805e1da"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			s := newShop(t, "nginx")
			s.write("/etc/nginx/conf.d/treetop-spool.conf", read(t, "testdata/nginx-"+release+".conf"))
			s.write("/etc/nginx/conf.d/a.conf", "proxy_cache_background_update on;")
			s.writeAccounts()
			s.must(s.command([]string{s.binary, "spool", "keep", s.spool}).Run())
			s.start("hq", branch, "nginx", "treetop-spool@nginx", s.shipper)
			before := s.serve("before", 10)
			s.must(nginx.StopLoggingSubrequests(t.Context(), cache.Machine(s.machine())))
			s.reloadNginx() // only to wait for the old workers' end
			s.expectOwnPages()
			s.expectCounted(before, s.serve("after", 10))
		})
	}
	if !strings.Contains(read(t, "package/postinst"), "treetop spool upgrade") {
		t.Error("the package does not take that step")
	}
}

func TestAMapThatComesAfterASetUpKeepsItsValue(t *testing.T) {
	t.Parallel()
	s := newShop(t, "nginx")
	s.write("/etc/nginx/conf.d/a.conf", "proxy_cache_background_update on;")
	s.open()
	s.writeAccounts()
	s.start("nginx")
	s.expectOwnPages()
}

// nginx writes its built-in log only while its settings name no other, and writes a log as often as it is named.
func TestASetUpGivesNginxNoLog(t *testing.T) {
	t.Parallel()
	s := newShop(t, "nginx")
	s.write("/etc/nginx/conf.d/treetop.conf", "")
	s.write("/etc/nginx/conf.d/z.conf", "access_log off;") // the built-in one is the machine's
	s.start("hq", branch)
	s.must(s.machine().Setup(t.Context(), "nginx"))
	all, err := s.run(t.Context(), "nginx", "-T")
	s.must(err)
	for line := range strings.Lines(all) {
		if word, _, _ := strings.Cut(line, " "); slices.Contains([]string{"map", "log_format", "log_subrequest", "proxy_no_cache"}, word) ||
			word == "access_log" && line != "access_log off;\n" {
			t.Errorf("the set-up has added %s", line)
		}
	}
}

func TestALogThatNginxIsGivenLaterIsWrittenOnce(t *testing.T) {
	t.Parallel()
	s := newShop(t, "nginx")
	s.start("hq", branch)
	s.write("/etc/nginx/conf.d/treetop.conf", "")
	s.changeSettings("server {", "#OWN\nserver {")
	s.changeSettings("proxy_cache all;", "proxy_cache all; access_log off;") // the built-in one is the machine's
	s.must(s.machine().Setup(t.Context(), "nginx"))
	s.changeSettings(" access_log off;", "")
	s.changeSettings("#OWN", "access_log "+s.ownLog()+";")
	s.start("nginx")
	s.expectCounted(s.serve("after", 20))
	s.stop("nginx")
	if n := strings.Count(read(t, s.ownLog()), "\n"); n != 20 {
		t.Errorf("it has %d lines for 20 requests", n)
	}
}

// changeSettings replaces some text of nginx.conf.
func (s *shop) changeSettings(old, changed string) {
	s.Helper()
	path := s.root + nginx.Settings
	text := read(s.T, path)
	if !strings.Contains(text, old) {
		s.Fatalf("nginx.conf lacks %q", old)
	}
	s.must(os.WriteFile(path, []byte(strings.Replace(text, old, changed, 1)), 0o644))
}

// addLocation gives the shop's server one that serves /name/.
func (s *shop) addLocation(name, directives string) {
	s.changeSettings("location / {", fmt.Sprintf("location /%s/ { %s proxy_pass http://%s; } location / {", name, s.rooted(directives), s.origin))
}

func TestEveryBlockOfNginxCountsWhateverItsLog(t *testing.T) {
	t.Parallel()
	s := newShop(t, "nginx")
	s.addLocation("off", "access_log off;")
	s.open()
	before := s.serve("off", 50)
	s.stop("treetop-spool@nginx")
	s.addLocation("own", "access_log /var/log/nginx/video.log;")
	s.addLocation("some", "access_log /var/log/nginx/video.log combined if=$arg_never;")
	s.start("nginx")
	s.expectCounted(before, s.serve("own", 50), s.serve("some", 50))
}

func TestABlockCanBeLeftOutAndOutlivesTheModule(t *testing.T) {
	t.Parallel()
	s := newShop(t, "nginx")
	s.addLocation("health", nginx.Uncounted)
	s.open()
	health := s.serve("health", 50)
	s.expectCounted(s.serve("after", 50))
	clear(health.keys)
	s.must(s.compare(health, client.Exact))
	s.removeModule()
	s.start("nginx")
	s.serve("health", 1)
}

// removeModule does what the removal of its package does. The result puts it back.
func (s *shop) removeModule() (restore func()) {
	move := func(from, to string) {
		s.must(errors.Join(os.Rename(s.root+loadModuleFile+from, s.root+loadModuleFile+to),
			os.Rename(s.root+"/etc/nginx/treetop-module"+from, s.root+"/etc/nginx/treetop-module"+to)))
	}
	move("", ".gone")
	return func() { move(".gone", "") }
}

func TestASetUpWithoutTheModuleSaysWhatToDo(t *testing.T) {
	t.Parallel()
	s := following(t, "nginx", "")
	s.must(os.Remove(s.root + loadModuleFile))
	err := s.machine().Setup(t.Context(), "nginx")
	if err == nil || !strings.Contains(err.Error(), "libnginx-mod-http-treetop") || !strings.Contains(err.Error(), nginx.PlainFormat) {
		t.Fatalf("the set-up ended with %v", err)
	}
	s.write("/etc/nginx/conf.d/treetop.conf", nginx.PlainFormat+"access_log /var/log/nginx/access.log treetop;")
	s.start("nginx")
	s.expectCounted(s.serve("plain", 100))
}

func TestALogThatOneBlockNamesTwiceIsAGap(t *testing.T) {
	t.Parallel()
	s := following(t, "nginx", "")
	s.write("/etc/nginx/conf.d/z.conf", "access_log /var/log/nginx/access.log;")
	s.reloadNginx()
	s.serve("twice", 10)
	s.expectGapFor("twice")
	if found := fmt.Sprint(doctor.Nginx(s.root+nginx.Settings, s.ownLog())); !strings.Contains(found, "z.conf:1") {
		t.Errorf("the doctor finds %s", found)
	}
}

func TestALogThatNginxWritesTwiceIsAGapUntilItsReload(t *testing.T) {
	t.Parallel()
	s := following(t, "nginx", "")
	s.write("/etc/nginx/conf.d/z.conf", "access_log /var/log/nginx/access.log;")
	s.reloadNginx()
	var probes cache.Probes
	var saved string
	// Each look is that of a shipper which has just been restarted.
	look := func(since time.Time) error {
		nginx.New(cache.Machine(s.machine()), "").AddProbes(&probes, "", nil)
		probes.CarryBuffers(saved)
		err := probes.ExtraLines(s.ownLog(), since)
		saved = probes.CarryBuffers(saved)
		return err
	}
	first := look(time.Now())
	s.write("/etc/nginx/conf.d/z.conf", "")
	edited := time.Now().Add(-time.Second)
	if unreloaded := look(time.Now()); first == nil || unreloaded == nil {
		t.Fatalf("got %v, and %v after the edit", first, unreloaded)
	}
	s.reloadNginx()
	if earlier, later := look(edited), look(time.Now()); earlier == nil || later != nil {
		t.Errorf("got %v for the lines from before the reload, and %v for later ones", earlier, later)
	}
}

// reloadNginx waits until no worker has the old settings.
func (s *shop) reloadNginx() {
	children := fmt.Sprintf("/proc/%d/task/%[1]d/children", s.running["nginx"].pid)
	workers := func() []string {
		return slices.DeleteFunc(strings.Fields(read(s.T, children)), func(pid string) bool {
			title, _ := os.ReadFile("/proc/" + pid + "/cmdline")
			return !strings.Contains(string(title), "worker")
		})
	}
	var old []string
	eventually(s.T, func() error {
		old = workers()
		if len(old) != 2 {
			return fmt.Errorf("the workers are %v", old)
		}
		return nil
	})
	s.signal("nginx", syscall.SIGHUP)
	eventually(s.T, func() error {
		if now := workers(); len(now) != 2 || slices.Contains(old, now[0]) || slices.Contains(old, now[1]) {
			return fmt.Errorf("the workers were %v, and are %v", old, now)
		}
		return nil
	})
}

func TestAWorkerWithoutTheModuleIsAGap(t *testing.T) {
	t.Parallel()
	const keeper = "treetop-spool@nginx"
	for name, story := range map[string]func(s *shop){
		"after a reload":  func(s *shop) { s.removeModule(); s.reloadNginx(); s.serve("lost", 10) },
		"after a restart": func(s *shop) { s.removeModule(); s.start("nginx"); s.serve("lost", 10) },
		"with settings that name no spool": func(s *shop) {
			s.write("/etc/nginx/conf.d/treetop-spool.conf", "")
			s.reloadNginx()
			s.serve("lost", 10)
		},
		"that began while the keeper was down": func(s *shop) {
			s.stop(keeper)
			s.removeModule()
			s.start("nginx")
			s.serve("lost", 10)
			s.start(keeper)
		},
		"that only the next set-up has seen": func(s *shop) {
			s.stop(keeper)
			s.write("/etc/nginx/conf.d/treetop-spool.conf", "")
			s.start("nginx")
			s.serve("lost", 10)
			s.must(s.machine().Setup(s.Context(), "nginx"))
		},
		"of a spool that was set up by hand": func(s *shop) {
			s.must(syscall.Removexattr(s.spool, "user.treetop.nginx"))
			eventually(s.T, func() error {
				_, err := syscall.Getxattr(s.spool, "user.treetop.nginx", nil)
				return err
			})
			s.removeModule()
			s.start("nginx")
			s.serve("lost", 10)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newShop(t, "nginx")
			s.open()
			before := s.serve("before", 10)
			s.expectCounted(before)
			story(s)
			s.awaitLoss()
			eventually(t, func() error { return s.compare(before, client.Incomplete) })
		})
	}
}

func (s *shop) awaitLoss() {
	eventually(s.T, func() error {
		if header, _, _ := strings.Cut(read(s.T, s.spool), "\n"); !strings.Contains(header, `"cause":"bypass"`) {
			return fmt.Errorf("the spool's header is %s", strings.TrimSpace(header))
		}
		return nil
	})
}

func TestNoWorkerAndNoKeeperIsNotCaughtUp(t *testing.T) {
	t.Parallel()
	s := newShop(t, "nginx")
	s.open()
	before := s.serve("before", 10)
	s.stop("treetop-spool@nginx")
	s.stop("nginx")
	s.awaitReadiness("no keeper runs", true)
	s.start("treetop-spool@nginx")
	s.awaitReadiness("no keeper runs", false)
	s.expectCounted(before)
}

func (s *shop) awaitReadiness(words string, wanted bool) {
	eventually(s.T, func() error {
		reply, err := http.Get("http://" + s.host + ":7171/readyz")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if text, err := io.ReadAll(reply.Body); err != nil || strings.Contains(string(text), words) != wanted {
			return errors.Join(err, fmt.Errorf("the branch says %s", text))
		}
		return nil
	})
}

func TestNginxsOrdinaryLifeIsNoGap(t *testing.T) {
	t.Parallel()
	s, unrelated := newShop(t, "nginx"), newShop(t, "nginx")
	s.open()
	unrelated.start("nginx")
	finish := s.holdOldWorker()
	v := s.visit("during", 0)
	for range 10 {
		s.start("treetop-spool@nginx") // so that it meets each worker anew
		s.signal("nginx", syscall.SIGUSR1)
		s.signal("nginx", syscall.SIGHUP)
		s.visit("between", 100).end()
	}
	v.end()
	held := finish()
	s.start("nginx")
	s.expectCounted(v, held, s.serve("after", 100))
}

// withEarlierSetUp returns a shop that has just been upgraded from a release whose spool was an
// access_log. One location reaches that by an include, and one does not at all.
func withEarlierSetUp(t *testing.T, release, inLocation string) *shop {
	s := newShop(t, "nginx")
	s.write("/etc/nginx/conf.d/treetop-spool.conf", read(t, "testdata/nginx-"+release+".conf"))
	s.write("/etc/nginx/treetop/spool.conf", "access_log /var/spool/treetop/nginx.spool treetop_spool;\n")
	s.write("/etc/tmpfiles.d/treetop-spool-nginx.conf", "")
	s.addLocation("own", inLocation+" include treetop/*.conf;")
	s.addLocation("health", "access_log off;")
	s.must(s.command([]string{s.binary, "spool", "keep", s.spool}).Run())
	s.start("hq", branch, "treetop-spool@nginx", s.shipper, "nginx")
	s.expectCounted(s.serve("first", 10))
	return s
}

func TestAMoveToTheModuleCountsEachRequestOnce(t *testing.T) {
	t.Parallel()
	for release, own := range map[string]string{
		"4b159d91": "access_log /var/log/nginx/own.log;",
		"e805e1da": "access_log /var/log/nginx/own.log combined if=$treetop_is_request; proxy_no_cache $treetop_note_fetch;",
	} {
		for _, how := range []string{"at once", "with a reload at each step"} {
			t.Run(release+" "+how, func(t *testing.T) {
				t.Parallel()
				s := withEarlierSetUp(t, release, own)
				if found := doctor.Nginx(s.root+nginx.Settings, s.spool); !strings.Contains(fmt.Sprint(found), "spool setup nginx") {
					t.Errorf("before the set-up, the doctor finds %v", found)
				}
				finish := s.holdOldWorker()
				inherited, included := s.visitEachOnce("during"), s.visitEachOnce("own")
				var notes strings.Builder
				m := s.machine()
				m.Notes = &notes
				m.Run = func(ctx context.Context, command ...string) (string, error) {
					if how != "at once" && command[0] == "nginx" {
						s.signal("nginx", syscall.SIGHUP)
						s.visit("between", 500).end()
					}
					return s.run(ctx, command...)
				}
				s.must(m.Setup(t.Context(), "nginx"))
				s.visit("between", 500).end()
				inherited.end()
				included.end()
				s.expectCounted(inherited, included, finish(), s.serve("health", 10))
				if strings.Count(notes.String(), "is counted too") != 1 || !strings.Contains(notes.String(), "/health/") {
					t.Errorf("the set-up said:\n%s", &notes)
				}
				if found := doctor.Nginx(s.root+nginx.Settings, s.spool); strings.Contains(fmt.Sprint(found), "spool setup nginx") {
					t.Errorf("after the set-up, the doctor finds %v", found)
				}
				s.must(s.machine().Remove(t.Context(), "nginx"))
				s.start("nginx")
				s.serve("own", 1)
			})
		}
	}
}

func TestASetUpRefusesToWriteEachLineTwice(t *testing.T) {
	t.Parallel()
	s := withEarlierSetUp(t, "e805e1da", "")
	s.addLocation("direct", "access_log /var/spool/treetop/nginx.spool treetop_spool;")
	if err := s.machine().Setup(t.Context(), "nginx"); err == nil || !strings.Contains(err.Error(), "count twice") {
		t.Fatalf("the set-up ended with %v", err)
	}
	s.start("nginx")
	s.expectCounted(s.serve("direct", 10), s.serve("own", 10))
}

func TestALogFromBesideAnEarlierSpoolHasSubrequests(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]func(setup.Machine, context.Context, string) error{
		"after the set-up": setup.Machine.Setup, "after a removal": setup.Machine.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := withEarlierSetUp(t, "e805e1da", "slice 1m; access_log /var/log/nginx/own.log;")
			log, m, before := s.root+"/var/log/nginx/own.log.2.gz", s.machine(), time.Now()
			s.must(errors.Join(step(m, t.Context(), "nginx"), os.Remove(s.spool)))
			if !errors.Is(nginx.ExtraLines(cache.Machine(m), log, before), nginx.ErrSubrequests) {
				t.Error("the log passes for clean")
			}
			if nginx.ExtraLines(cache.Machine(m), log, time.Now().Add(48*time.Hour)) != nil || nginx.ExtraLines(cache.Machine(m), s.ownLog(), before) != nil {
				t.Error("a later log, or one with no slices, is doubted")
			}
		})
	}
}

func TestALossThatAWatcherRecordedIsAGapAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	old := launchtest.BinaryAt(t, "e805e1da")
	s := withEarlierSetUp(t, "e805e1da", "")
	before := s.serve("before", 10)
	s.expectCounted(before)
	s.stop(s.shipper)
	s.addLocation("video", "access_log /var/log/nginx/video.log;")
	present := s.binary
	s.binary = old
	s.write("/var/spool/treetop/nginx.spool.accepted", "")
	s.start("nginx", "treetop-spool@nginx")
	s.awaitLoss()
	s.binary = present
	s.must(s.machine().Setup(t.Context(), "nginx"))
	eventually(t, func() error { return s.compare(before, client.Incomplete) })
}

func TestASecondSetUpIsAGapThoughThatOfTheRemovalWasAccepted(t *testing.T) {
	t.Parallel()
	s := newShop(t, "nginx")
	s.open()
	before := s.serve("before", 20)
	s.expectCounted(before)
	s.must(s.machine().Remove(t.Context(), "nginx"))
	s.awaitClosed(s.spool)
	s.start(s.shipper)
	eventually(t, func() error { return s.compare(before, client.Incomplete) })
	s.stop(s.shipper)
	eventually(t, func() error {
		said, err := s.command([]string{s.binary, "accept-loss", "--gaps", "--reason", "removed", "--server", "http://" + s.host + ":7170"}).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, said)
		}
		return s.compare(before, client.Exact)
	})
	s.serve("lost", 50)
	s.must(s.machine().Setup(t.Context(), "nginx"))
	s.expectGap()
}
