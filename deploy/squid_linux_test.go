//go:build e2e

package deploy

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/cache/squid"
	"github.com/fernway/treetop/internal/ship/spool"
)

const (
	squidsKeeper = "treetop-spool@squid"
	spoolsConf   = "/etc/squid/conf.d/00-treetop-spool.conf"
	// earlyConf comes before the spool's settings.
	earlyConf = "/etc/squid/conf.d/0-early.conf"
	bypass    = "acl lost urlpath_regex ^/lost\naccess_log none lost\n"
)

// openSquid returns a shop whose Squid has been compared with its spool.
func openSquid(t *testing.T) *shop {
	t.Parallel()
	s := newShop(t, "squid")
	s.open()
	s.expectVouched(s.serve("before", 100))
	return s
}

// awaitVouching waits until the branch is fed up to now, which takes a later comparison.
func (s *shop) awaitVouching() {
	s.Helper()
	now := time.Now()
	eventually(s.T, func() error {
		if state, err := spool.Look(s.spool); !state.Vouched.After(now) {
			return errors.Join(err, fmt.Errorf("the keeper has vouched up to %v", state.Vouched))
		}
		return nil
	})
}

// expectVouched is expectCounted once any loss would have been found, and shipped.
func (s *shop) expectVouched(visits ...*visit) {
	s.Helper()
	s.awaitVouching()
	s.expectCounted(append(visits, s.serve(fmt.Sprint("mark", time.Now().UnixNano()), 1))...)
}

// reloadSquid returns once Squid serves with its new settings.
func (s *shop) reloadSquid() {
	marker := fmt.Sprint("load", time.Now().UnixNano())
	s.write("/etc/squid/conf.d/zz-marker.conf", "reply_header_add X-Load "+marker+"\n")
	s.signal("squid", syscall.SIGHUP)
	eventually(s.T, func() error {
		reply, err := s.sendToSquid("GET /squid-internal-mgr/info HTTP/1.0\r\nUser-Agent: treetop-keeper\r\n\r\n")
		if !strings.Contains(reply, marker) {
			return errors.Join(err, errors.New("Squid has not reloaded"))
		}
		return nil
	})
}

func (s *shop) sendToSquid(text string) (string, error) {
	conn, err := net.Dial("tcp", s.address())
	if err != nil {
		return "", err
	}
	defer conn.Close()
	_, err = io.WriteString(conn, text)
	reply, unread := io.ReadAll(conn)
	return string(reply), errors.Join(err, unread)
}

func (s *shop) expectGapFor(reason string) {
	s.Helper()
	s.expectGap()
	if said := read(s.T, s.root+"/"+s.shipper+".out"); !strings.Contains(said, reason) {
		s.Errorf("the shipper does not say %q", reason)
	}
}

func (s *shop) needsTwoUsers() {
	if os.Getuid() != 0 {
		s.Skip("only root gives Squid and the keeper two users")
	}
}

func TestWhatKeepsSquidsRequestsOutOfItsSpoolIsAGap(t *testing.T) {
	t.Parallel()
	type change struct{ spoil, mend func(*shop) }
	chmod := func(path func(*shop) string, closed, open os.FileMode) change {
		return change{
			func(s *shop) { s.needsTwoUsers(); s.must(os.Chmod(path(s), closed)) },
			func(s *shop) { s.must(os.Chmod(path(s), open)) },
		}
	}
	for name, c := range map[string]change{
		"a bypass": {func(s *shop) { s.write(earlyConf, bypass) }, func(s *shop) { s.write(earlyConf, "") }},
		"no name": {
			func(s *shop) { s.write(spoolsConf, "") },
			func(s *shop) { s.write(spoolsConf, read(s.T, "caches/squid.conf")) },
		},
		"a closed file": { // the keeper would undo a chmod, or a chown to root
			func(s *shop) {
				s.needsTwoUsers()
				s.must(errors.Join(os.Chown(s.spool, 65534, 65534), os.Chmod(s.spool, 0o600)))
			},
			func(s *shop) { s.must(os.Chmod(s.spool, 0o666)) },
		},
		"a closed folder": chmod(func(s *shop) string { return s.root + "/var/spool" }, 0o750, 0o755),
	} {
		for how, load := range map[string]func(*shop){"reload": (*shop).reloadSquid, "restart": func(s *shop) { s.start("squid") }} {
			t.Run(name+" at a "+how, func(t *testing.T) {
				s := openSquid(t)
				c.spoil(s)
				s.expectVouched() // Squid has yet to load it
				load(s)
				c.mend(s) // and goes on with what it has loaded
				s.serve("lost", 1)
				s.awaitVouching()
				s.start("squid")
				s.expectGapFor("more requests than its spool has lines")
			})
		}
	}
}

func TestABypassThatCameAndWentWithNoKeeperIsAGap(t *testing.T) {
	s := openSquid(t)
	s.stop(squidsKeeper)
	s.write(earlyConf, bypass)
	s.reloadSquid()
	s.serve("lost", 1)
	s.write(earlyConf, "")
	s.reloadSquid()
	s.expectCounted(s.serve(strings.Repeat("x", 1500), 2000)) // the shipper frees these
	s.start(squidsKeeper)
	s.expectGapFor("more requests than its spool has lines")
}

func TestSettingsThatStopNamingTheSpoolBeforeAnyLookAreAGap(t *testing.T) {
	t.Parallel()
	s := newShop(t, "squid")
	s.start("hq", branch)
	s.must(s.machine().Setup(t.Context(), "squid"))
	s.stop(squidsKeeper)
	s.stop(s.shipper)
	s.start("squid")
	before := s.serve("before", 100)
	s.write(spoolsConf, "")
	s.start("squid")
	s.serve("lost", 100)
	s.start(squidsKeeper, s.shipper)
	eventually(t, func() error { return s.compare(before, client.Incomplete) })
}

func TestASquidThatNamesItsSpoolTwiceIsAGap(t *testing.T) {
	s := openSquid(t)
	s.write("/etc/squid/conf.d/z.conf", "access_log stdio:/var/spool/treetop/squid.spool logformat=treetop_spool\n")
	s.reloadSquid()
	doubled := s.serve("doubled", 1)
	for _, k := range doubled.keys {
		k.most = 2
	}
	eventually(t, func() error { return s.compare(doubled, client.Incomplete) })
}

// The limit refuses writes as a full disk does, and leaves no trace on the disk.
func TestWritesOfSquidsThatFailAreAGap(t *testing.T) {
	t.Parallel()
	s := newShop(t, "squid")
	s.write("/etc/squid/conf.d/treetop.conf", "access_log none\n")
	s.open()
	s.stop("squid")
	squid := s.command([]string{"sh", "-c", "trap '' XFSZ; exec prlimit --fsize=100000 " + strings.Join(s.commandOf("squid"), " ")})
	s.must(squid.Start())
	stop := sync.OnceFunc(func() { _ = squid.Process.Signal(syscall.SIGTERM); _ = squid.Wait() })
	defer stop()
	s.expectVouched(s.serve("before", 100))
	s.serve("lost", 1000)
	s.awaitVouching()
	stop()
	s.start("squid")
	s.expectGapFor("more requests than its spool has lines")
}

func TestTheLastQuestionFindsALossJustBeforeAStop(t *testing.T) {
	s := openSquid(t)
	s.stop(squidsKeeper)
	s.write(earlyConf, bypass)
	s.reloadSquid()
	s.serve("lost", 1)
	s.must(s.shell(s.binary + " spool ask-squid --stopping " + s.spool))
	s.write(earlyConf, "")
	s.start("squid", squidsKeeper)
	s.expectGapFor("more requests than its spool has lines")
}

func TestALossOutlastsAKeeperThatIsShutOutFromItsStart(t *testing.T) {
	s := openSquid(t)
	s.needsTwoUsers()
	s.stop(squidsKeeper)
	s.must(os.Chmod(s.root+"/var/spool", 0o750))
	s.must(s.shell("cp " + s.binary + " treetop"))
	keeper := s.command(strings.Fields("setpriv --reuid=65534 --regid=65534 --clear-groups ./treetop spool keep --every 1s " + s.spool))
	s.must(keeper.Start())
	defer func() { _ = keeper.Process.Kill(); _ = keeper.Wait() }()
	s.start("squid")
	s.serve("lost", 30)
	s.awaitUnfed("no keeper has compared")
	s.must(os.Chmod(s.root+"/var/spool", 0o755))
	s.awaitVouching()
	s.start("squid")
	s.expectGapFor("more requests than its spool has lines")
}

func (s *shop) awaitUnfed(reason string) {
	s.Helper()
	eventually(s.T, func() error {
		reply, err := http.Get("http://" + s.host + ":7171/readyz")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if text, err := io.ReadAll(reply.Body); !strings.Contains(string(text), reason) {
			return errors.Join(err, fmt.Errorf("the branch says %s", text))
		}
		return nil
	})
}

func TestSquidsOrdinaryLifeMatchesItsCount(t *testing.T) {
	s := openSquid(t)
	var visits []*visit
	for i, event := range []func(){
		s.reloadSquid,
		func() { s.signal("squid", syscall.SIGUSR1) },
		func() { s.start("squid") },
		func() { s.kill(squidsKeeper); s.start(squidsKeeper) },
		func() { s.stop(squidsKeeper); s.start("squid", squidsKeeper) },
		func() { s.stop("squid"); s.awaitVouching(); s.start("squid") },
		func() { s.must(s.machine().Setup(t.Context(), "squid")) },
		func() {
			for _, text := range []string{"junk\r\n\r\n", "GET / HTTP/9\r\n\r\n", "GET http://shop.example:7071/ HTTP/1.0\r\n\r\n", "OPTIONS * HTTP/1.0\r\n\r\n"} {
				_, _ = s.sendToSquid(text) // it may hang up
			}
		},
	} {
		v := s.visit(fmt.Sprint("during", i), 500)
		event()
		s.awaitVouching()
		v.end()
		visits = append(visits, v)
	}
	s.expectVouched(visits...)
	answer, err := s.hq.Top(t.Context(), client.Question{By: "requests", K: 1})
	s.must(err)
	if len(answer.PartlyCounted) > 0 {
		t.Errorf("%v is partly counted", answer.PartlyCounted)
	}
}

// Squid logs a connection that sends nothing, and does not count it.
func TestEmptyConnectionsMakeUpForNoLoss(t *testing.T) {
	s := openSquid(t)
	s.write(earlyConf, bypass)
	s.reloadSquid()
	s.stop(squidsKeeper)
	for range 5 {
		conn, err := net.Dial("tcp", s.address())
		s.must(errors.Join(err, conn.Close()))
	}
	s.serve("lost", 1)
	s.start(squidsKeeper)
	s.expectGap()
}

// openSquidWithWorkers is for a test that has its own mounts.
func openSquidWithWorkers(t *testing.T) *shop {
	s := newShop(t, "squid")
	// Squid's workers talk through sockets in a folder that no setting moves.
	for _, line := range []string{"mount -t tmpfs none /dev/shm", "mount -t tmpfs none /run", "mkdir -m 777 /run/squid"} {
		s.must(s.shell(line))
	}
	s.squidsMode, s.keeperEvery = "--foreground", 50*time.Millisecond // Squid 5 is then asked each 1.2 s
	s.write("/etc/squid/conf.d/workers.conf", "workers 3\n")
	s.open()
	return s
}

// killWorkers kills those of Squid's children whose commands have a text.
func (s *shop) killWorkers(text string) {
	kids := strings.Fields(read(s.T, fmt.Sprintf("/proc/%d/task/%[1]d/children", s.running["squid"].pid)))
	kids = slices.DeleteFunc(kids, func(kid string) bool { return !strings.Contains(read(s.T, "/proc/"+kid+"/cmdline"), text) })
	s.must(s.shell("kill -KILL " + strings.Join(kids, " ")))
}

func TestSeveralWorkersOfSquidAreComparedTogether(t *testing.T) {
	t.Parallel()
	if withOwnMounts(t) {
		return
	}
	s := openSquidWithWorkers(t)
	var visits []*visit
	for i, event := range []func(){func() {}, func() { s.signal("squid", syscall.SIGHUP) }, func() { s.start("squid") }} {
		v := s.visit(fmt.Sprint("during", i), 1000)
		s.awaitVouching()
		event()
		s.awaitVouching()
		v.end()
		visits = append(visits, v)
	}
	s.expectVouched(visits...)
	s.killWorkers("(squid-1)")
	s.expectVouched(s.serve("after", 300))
	s.write(earlyConf, bypass)
	s.start("squid")
	s.serve("lost", 1)
	s.expectGapFor("more requests than its spool has lines")
}

func TestTheKeepersQuestionsAreInNoLog(t *testing.T) {
	s := openSquid(t)
	s.awaitVouching()
	s.stop("squid")
	s.awaitClosed(s.root + squidsLog)
	for _, log := range []string{s.spool, s.root + squidsLog} {
		if text := read(t, log); strings.Contains(text, "squid-internal-mgr") || !strings.Contains(text, "/before/") {
			t.Errorf("%s has %s", log, text)
		}
	}
}

func TestAVisitorWhoAsksAsTheKeeperDoesIsLogged(t *testing.T) {
	s := openSquid(t)
	for from, url := range map[byte]string{1: "http://shop.example", 2: ""} {
		for range 3 { // the origin has such a page, so two are hits
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, from)}}
			conn, err := dialer.Dial("tcp", s.address())
			s.must(err)
			fmt.Fprintf(conn, "GET %s/squid-internal-mgr/info HTTP/1.0\r\nUser-Agent: treetop-keeper\r\n\r\n", url)
			_, err = io.Copy(io.Discard, conn)
			s.must(errors.Join(err, conn.Close()))
		}
	}
	s.expectVouched()
	s.stop("squid")
	s.awaitClosed(s.root + squidsLog)
	for _, log := range []string{s.spool, s.root + squidsLog} {
		if n := strings.Count(read(t, log), "squid-internal-mgr"); n != 6 {
			t.Errorf("%s has %d of 6 requests", log, n)
		}
	}
}

func TestASitesStatsCollectionHidesNoLoss(t *testing.T) {
	s := openSquid(t)
	s.write("/etc/squid/conf.d/local.conf", "stats_collection deny all\n")
	s.write(earlyConf, bypass)
	s.reloadSquid()
	s.serve("lost", 1)
	s.expectGapFor("more requests than its spool has lines")
}

func TestARequestThatSquidNeitherLogsNorCountsIsTheTwinOfNone(t *testing.T) {
	s := openSquid(t)
	s.write(earlyConf, bypass+"stats_collection deny lost\n")
	s.reloadSquid()
	s.stop(s.shipper)
	left := func() string {
		page, err := s.sendToSquid("GET /squid-internal-mgr/info HTTP/1.0\r\nUser-Agent: treetop-keeper\r\n\r\n")
		s.must(err)
		_, lines, _ := strings.Cut(read(t, s.spool), spool.LineStart)
		return regexp.MustCompile(`HTTP requests received:.*`).FindString(page) + lines
	}
	before := left()
	s.serve("lost", 1)
	if after := left(); after != before || !strings.HasPrefix(after, "HTTP requests") {
		t.Errorf("the request has made %.100q of %.100q", after, before)
	}
}

// stopDuringADownload restarts Squid as its unit does, while a visitor has read only part of a film.
func (s *shop) stopDuringADownload() {
	conn, err := net.Dial("tcp", s.address())
	s.must(err)
	defer conn.Close()
	fmt.Fprint(conn, "GET http://shop.example/film HTTP/1.0\r\n\r\n")
	_, err = io.CopyN(io.Discard, conn, 100_000)
	s.must(errors.Join(err, s.shell(s.binary+" spool ask-squid --stopping "+s.spool)))
	s.serve("last", 1) // its line must not pass for the download's
	s.start("squid")
}

func TestALossWhileSquidStopsIsAGap(t *testing.T) {
	s := openSquid(t)
	s.write(earlyConf, "acl lost urlpath_regex ^/film\naccess_log none lost\n")
	s.reloadSquid()
	s.stopDuringADownload()
	s.expectGapFor("more requests than its spool has lines")
}

func TestADownloadThatSquidsStopCutsShortIsNoGap(t *testing.T) {
	s := openSquid(t)
	s.stopDuringADownload()
	s.expectVouched()
}

func TestASitesAccessLogNoneLeavesTheSpoolWhole(t *testing.T) {
	t.Parallel()
	s := newShop(t, "squid")
	s.write("/etc/squid/conf.d/local.conf", bypass)
	s.open()
	s.expectVouched(s.serve("lost", 10))
	if own := read(t, s.root+squidsLog); strings.Contains(own, "/lost/") {
		t.Errorf("the site's own log has %s", own)
	}
}

func TestASetUpFailsIfSquidsManagerIsClosedAndDoesNotOpenIt(t *testing.T) {
	t.Parallel()
	s := newShop(t, "squid")
	open := read(t, s.root+squid.Settings)
	s.must(os.WriteFile(s.root+squid.Settings, []byte(strings.Replace(open, "http_access allow all", "", 1)+"http_access deny manager\nhttp_access allow all\n"), 0o644))
	s.start("hq", branch, "squid")
	if err := s.machine().Setup(t.Context(), "squid"); err == nil || !strings.Contains(err.Error(), "http_access allow localhost manager") {
		t.Fatalf("the set-up ended with %v", err)
	}
	before := s.serve("before", 10)
	s.awaitUnfed("no keeper has compared")
	s.must(os.WriteFile(s.root+squid.Settings, []byte("http_access allow localhost manager\n"+read(t, s.root+squid.Settings)), 0o644))
	s.reloadSquid()
	s.expectVouched(before)
}

func TestSquidOutlivesARotationJustAfterItsSpoolIsDeleted(t *testing.T) {
	s := openSquid(t)
	s.stop(squidsKeeper)
	s.stop(s.shipper)
	file := spool.Locate(s.spool)
	s.must(errors.Join(os.Remove(file), os.Chmod(filepath.Dir(s.spool), 0o555)))
	defer func() { _ = s.shell("chmod 777 var/spool/treetop") }()
	s.signal("squid", syscall.SIGUSR1)
	eventually(t, func() error {
		_, err := s.sendToSquid("GET http://shop.example/after HTTP/1.0\r\n\r\n")
		if text, _ := os.ReadFile(file); err == nil && !strings.Contains(string(text), "/after") {
			err = errors.New("Squid has not made its spool again")
		}
		return err
	})
	s.start(squidsKeeper, s.shipper)
	s.awaitVouching()
	// The gap lasts until the shipper's first read, which skips all that such a spool has.
	eventually(t, func() error {
		a, err := s.hq.Top(t.Context(), client.Question{By: "requests", K: 1})
		if err == nil && !slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Gap }) {
			err = fmt.Errorf("the answer is %s, and lacks %+v", a.Status, a.Missing)
		}
		return err
	})
	s.expectGap()
}

func TestATunnelThroughSquidIsCounted(t *testing.T) {
	t.Parallel()
	s := newShop(t, "squid")
	s.write("/etc/squid/conf.d/tunnels.conf", "acl tunnel method CONNECT\nalways_direct allow tunnel\n")
	s.open()
	conn, err := net.Dial("tcp", s.address())
	s.must(err)
	defer conn.Close()
	replies := bufio.NewReader(conn)
	fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\n\r\n", strings.Replace(s.origin, "127.0.0.1", "shop.example", 1))
	_, err = http.ReadResponse(replies, &http.Request{Method: http.MethodConnect})
	s.must(err)
	fmt.Fprint(conn, "GET /film HTTP/1.0\r\n\r\n")
	carried, err := io.Copy(io.Discard, replies)
	s.must(errors.Join(err, conn.Close()))
	const greeting = len("HTTP/1.1 200 Connection established\r\n\r\n")
	eventually(t, func() error {
		a, err := s.hq.Top(t.Context(), client.Question{By: "bytes_missed", K: 2})
		if err == nil && (a.Status != client.Exact || len(a.Items) != 1 || a.Items[0].Key != "shop.example/ (tunnel)" ||
			int64(a.Items[0].Lower) < carried || int64(a.Items[0].Lower) > carried+int64(greeting)) {
			err = fmt.Errorf("the tunnel carried %d bytes, and the answer is %s, with %+v", carried, a.Status, a.Items)
		}
		return err
	})
	s.expectVouched()
}

func TestSquidsEarlierSettingsAreCountedOnceAcrossTheSetUp(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"4b159d91", "e805e1da"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			s := newShop(t, "squid")
			s.write("/etc/squid/conf.d/treetop-spool.conf", read(t, "testdata/squid-"+release+".conf"))
			_, err := spool.Keep(s.spool, spool.DefaultReserve)
			s.must(errors.Join(err, os.Chmod(s.spool, 0o666)))
			s.start("hq", branch, "squid")
			backlog := s.serve("backlog", 1000)
			s.start(s.shipper)
			s.expectCounted(backlog)
			s.start(squidsKeeper)
			s.signal("squid", syscall.SIGUSR1)
			s.expectVouched(backlog)

			s.stop(s.shipper)
			during := s.visit("during", 500)
			s.must(s.machine().Setup(t.Context(), "squid"))
			s.awaitVouching()
			during.end()
			s.expectVouched(backlog, during)
			if a, err := s.hq.Top(t.Context(), client.Question{By: "requests", Contains: []string{"squid-internal"}}); err != nil || len(a.Items) > 0 {
				t.Errorf("the keeper's questions count: %+v (%v)", a, err)
			}
		})
	}
}
