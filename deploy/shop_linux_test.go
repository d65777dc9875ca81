//go:build e2e

package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/ship/setup"
	"github.com/fernway/treetop/internal/ship/spool"
)

// A shop is a packaged branch with a real cache, and its coordinator. All its files are under one
// folder, and it stands in for systemd, so the machine's own are not touched.
type shop struct {
	*testing.T
	cache, root, binary string
	shipper, spool      string // the unit, and the file
	host, origin        string
	hq                  *client.Client
	running             map[string]*process
	// ownFormat is that of Debian's varnishncsa.
	ownFormat string
	// varnishFlags are added to varnishd's.
	varnishFlags string
	// varnishWrapper is a command that is given varnishd's.
	varnishWrapper []string
	// squidsMode, if not empty, replaces the flag -N, with which Squid is one process.
	squidsMode string
	// shipperFlags are added to the shipper's.
	shipperFlags []string
	// keeperEvery, if not 0, replaces the second between the keeper's looks.
	keeperEvery time.Duration
}

const logger, branch = "treetop-varnishncsa", "treetop-branch"

// filmBytes is the size of /film, which is more than any socket's buffers hold.
const filmBytes = 40_000_000

type process struct {
	pid   int
	ended chan struct{}
}

func eachCache(t *testing.T, test func(t *testing.T, cache string)) {
	t.Parallel()
	for _, cache := range setup.Caches {
		t.Run(cache, func(t *testing.T) {
			t.Parallel()
			test(t, cache)
		})
	}
}

func newShop(t *testing.T, cache string) *shop {
	launchtest.Need(t, strings.Replace(cache, "varnish", "varnishd", 1))
	s := &shop{T: t, cache: cache, binary: launchtest.Binary(t), shipper: "treetop-ship@" + cache, running: map[string]*process{}}
	// Squid will not run as root, and the user that it becomes cannot enter the test's own folder.
	root, err := os.MkdirTemp("", "shop")
	s.must(errors.Join(err, os.Chmod(root, 0o755)))
	s.root, s.spool = root, root+"/var/spool/treetop/"+cache+".spool"
	s.host = fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "max-age=600")
		if r.URL.Path == "/film" {
			w.Header().Set("Content-Length", fmt.Sprint(filmBytes))
			_, _ = w.Write(make([]byte, filmBytes))
			return
		}
		fmt.Fprint(w, "an object")
	}))
	s.origin = origin.Listener.Addr().String()
	s.hq, err = client.New(client.Config{Servers: []string{"http://" + s.host + ":7170"}})
	s.must(err)
	t.Cleanup(func() {
		s.killAll()
		s.hq.Close()
		origin.Close()
		said, _ := filepath.Glob(root + "/*.out")
		for _, path := range said {
			text := read(t, path)
			if strings.Contains(text, "exited on signal 11") {
				t.Error("a worker of nginx has crashed")
			}
			if t.Failed() {
				t.Logf("%s:\n%s", filepath.Base(path), text[max(len(text)-2000, 0):])
			}
		}
		_ = os.RemoveAll(root)
	})
	for _, dir := range []string{"/var/spool/treetop", "/var/log/" + cache, "/var/lib/varnish", "/run"} {
		s.must(errors.Join(os.MkdirAll(root+dir, 0o755), os.Chmod(root+dir, 0o777)))
	}
	s.write("/usr/share/treetop/spool/"+cache+".conf", read(t, "caches/"+cache+".conf"))
	s.writeDebiansSettings()
	if cache == "nginx" {
		s.write("/usr/share/treetop/spool/nginx-uncounted.conf", read(t, "caches/nginx-uncounted.conf"))
		s.write(loadModuleFile, "load_module "+cachetest.NginxModule(t)+";")
	}
	s.write("/roster.csv", "name,kbps\nleeds,100000\n")
	for _, line := range []string{"pki init --dir pki", "pki issue --dir pki leeds"} {
		s.must(s.command(append([]string{s.binary}, strings.Fields(line)...)).Run())
	}
	return s
}

func (s *shop) writeDebiansSettings() {
	user := map[bool]string{true: "user root;"}[os.Getuid() == 0]
	s.write("/etc/nginx/nginx.conf", user+`
		daemon off; pid /run/nginx.pid; worker_processes 2; include /etc/nginx/modules-enabled/*.conf; events {}
		http {
			client_body_temp_path /run/t; proxy_temp_path /run/t; fastcgi_temp_path /run/t;
			uwsgi_temp_path /run/t; scgi_temp_path /run/t;
			proxy_cache_path /run/cache keys_zone=all:8m;
			client_header_timeout 1h; # only a test ends a request that it holds
			include /etc/nginx/conf.d/*.conf;
			server { listen `+s.address()+`; proxy_cache all; location / { proxy_pass http://`+s.origin+`; } }
		}`)
	s.write("/etc/nginx/conf.d/treetop.conf", "access_log /var/log/nginx/access.log;")
	s.write("/etc/varnish/default.vcl", `vcl 4.1; backend origin { .host = "`+s.origin+`"; }`)
	s.write("/etc/hosts", "127.0.0.1 localhost shop.example\n")
	s.write("/etc/squid/conf.d/treetop.conf", "strip_query_terms off\naccess_log daemon:/var/log/squid/access.log squid\n")
	s.write("/etc/squid/squid.conf", `http_port `+s.address()+`
		cache_peer `+strings.Replace(s.origin, ":", " parent ", 1)+` 0 no-query no-digest no-netdb-exchange originserver
		never_direct allow all
		http_access allow all
		include /etc/squid/conf.d/*.conf
		cache_log /dev/null
		logfile_rotate 0
		pid_filename none
		pinger_enable off
		hosts_file /etc/hosts
		dns_nameservers 127.0.0.1
		visible_hostname test
		shutdown_lifetime 0 seconds
	`)
}

func (s *shop) address() string { return s.host + ":7172" }

func (s *shop) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// rooted moves the system's folders in a text into the shop's.
func (s *shop) rooted(text string) string {
	return regexp.MustCompile(`([\s:=])/(var|etc|run)/`).ReplaceAllString(text, "${1}"+s.root+"/$2/")
}

func (s *shop) write(path, text string) {
	s.Helper()
	s.must(os.MkdirAll(filepath.Dir(s.root+path), 0o755))
	s.must(os.WriteFile(s.root+path, []byte(s.rooted(text)), 0o644))
}

func (s *shop) followFile() string {
	return "/etc/systemd/system/" + s.shipper + ".service.d/follow.conf"
}

// commandOf returns a unit's command. The outbox and the counts share the spool's disk.
func (s *shop) commandOf(unit string) []string {
	words := func(line string, more ...string) []string { return append(strings.Fields(s.rooted(line)), more...) }
	const workdir = " -n /var/lib/varnish/varnishd "
	switch unit {
	case "nginx":
		return words("nginx -e stderr -c /etc/nginx/nginx.conf -p", s.root+"/usr/share/nginx")
	case "squid":
		return words("squid "+cmp.Or(s.squidsMode, "-N")+" -d 1 -f /etc/squid/squid.conf -n", filepath.Base(s.root))
	case "varnish":
		parameters := regexp.MustCompile(` -p \S+`).FindAllString(read(s.T, "caches/varnish.conf"), -1)
		command := words("varnishd -F -j none -T 127.0.0.1:0 -f /etc/varnish/default.vcl -s malloc,64m -a " + s.address() +
			workdir + strings.Join(parameters, "") + s.varnishFlags)
		command[0] = launchtest.Need(s.T, command[0])
		return slices.Concat(s.varnishWrapper, command)
	case "varnishadm":
		return words(unit + workdir + "-t 60")
	case "varnishncsa":
		return words(unit+workdir+"-a -w /var/log/varnish/varnishncsa.log -D -P /run/varnishncsa.pid -F", s.ownFormat)
	case logger:
		m := regexp.MustCompile(`(?s)/varnishncsa (-.*)\\\s+-F '(.*)'`).FindStringSubmatch(read(s.T, "caches/varnishncsa.conf"))
		return words(s.binary+" spool varnishncsa"+workdir+m[1], "-F", strings.ReplaceAll(m[2], "%%", "%"))
	case "treetop-spool@" + s.cache:
		return words(s.binary+" spool keep --every", cmp.Or(s.keeperEvery, time.Second).String(), s.spool)
	case s.shipper:
		log := []string{s.spool}
		if text, err := os.ReadFile(s.root + s.followFile()); err == nil {
			log = []string{"--format", s.cache, string(regexp.MustCompile(`LOG=(.*)`).FindSubmatch(text)[1])}
		}
		return words(s.binary+" ship --data /var/spool/treetop/outbox --name "+s.cache+" --server http://"+s.host+":7171", append(log, s.shipperFlags...)...)
	case branch:
		return words(fmt.Sprintf("%s branch --data /var/spool/treetop/branch --identity pki/leeds.pem --listen %s:7171 --coordinator %[2]s:7170", s.binary, s.host))
	case "hq":
		return words(fmt.Sprintf("%s coordinator --data hq --identity pki/coordinator.pem --roster roster.csv --listen %s:7170 --listen-branches %[2]s:7170", s.binary, s.host))
	}
	s.Fatalf("there is no unit %s", unit)
	return nil
}

func (s *shop) command(words []string) *exec.Cmd {
	cmd := exec.Command(launchtest.Need(s.T, words[0]), words[1:]...)
	cmd.Dir = s.root
	return cmd
}

func (s *shop) start(units ...string) {
	s.Helper()
	for _, unit := range units {
		s.stop(unit)
		said, err := os.OpenFile(s.root+"/"+unit+".out", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		s.must(err)
		cmd := s.command(s.commandOf(unit))
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = said, said, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
		started, ended := make(chan error), make(chan struct{})
		go func() {
			// That signal comes when the parent's thread ends, and a move that fails ends whichever thread it had.
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			started <- cmd.Start()
			_ = cmd.Wait()
			close(ended)
		}()
		s.must(errors.Join(<-started, said.Close()))
		p := &process{cmd.Process.Pid, ended}
		s.running[unit] = p
		eventually(s.T, func() (err error) {
			if unit == "varnishncsa" { // it forks
				text, _ := os.ReadFile(s.root + "/run/varnishncsa.pid")
				_, err = fmt.Sscan(string(text), &p.pid)
			} else if unit == s.cache {
				conn, err := net.Dial("tcp", s.address())
				if err != nil {
					return err
				}
				conn.Close()
			}
			return err
		})
	}
}

func (s *shop) signal(unit string, signal syscall.Signal) {
	if p := s.running[unit]; p != nil && !p.isAnothers(unit) {
		_ = syscall.Kill(p.pid, signal)
	}
}

// isAnothers reports whether a unit has ended by itself, and another process has been given its id.
func (p *process) isAnothers(unit string) bool {
	select {
	case <-p.ended:
		return unit != "varnishncsa" && syscall.Kill(p.pid, 0) == nil // that one has only forked
	default:
		return false
	}
}

func (s *shop) stop(unit string) {
	if p := s.running[unit]; p != nil {
		s.signal(unit, syscall.SIGTERM)
		<-p.ended
		delete(s.running, unit)
	}
}

// kill ends units at one moment, with their children.
func (s *shop) kill(units ...string) {
	for _, unit := range units {
		if p := s.running[unit]; p != nil {
			if !p.isAnothers(unit) {
				_ = syscall.Kill(-p.pid, syscall.SIGKILL)
			}
			s.signal(unit, syscall.SIGKILL)
			defer s.awaitEnd(unit, p)
			delete(s.running, unit)
		}
	}
}

// awaitEnd also waits for a cache's workers, which hold its port.
func (s *shop) awaitEnd(unit string, p *process) {
	<-p.ended
	if unit == s.cache {
		eventually(s.T, func() error {
			port, err := net.Listen("tcp", s.address())
			if err != nil {
				return err
			}
			return port.Close()
		})
	}
}

func (s *shop) killAll() {
	s.stop("squid") // or it leaves its shared memory behind
	for unit := range s.running {
		s.kill(unit)
	}
}

func (s *shop) machine() setup.Machine {
	return setup.Machine{Root: s.root, Run: s.run, Notes: s.Output()}
}

// run does what a command would do on a machine of its own.
func (s *shop) run(_ context.Context, command ...string) (string, error) {
	switch command[0] {
	case "systemd-tmpfiles":
		file, err := os.OpenFile(spool.Locate(s.spool), os.O_CREATE, 0)
		return "", errors.Join(err, file.Chmod(0o666), file.Close())
	case "systemctl":
		return s.systemctl(command[1], command[2:])
	}
	out, err := s.command(append(s.commandOf(command[0]), command[1:]...)).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, out)
	}
	return string(out), err
}

func (s *shop) systemctl(verb string, units []string) (string, error) {
	for _, unit := range units {
		switch {
		case verb == "restart":
			s.start(unit)
		case verb == "stop":
			s.stop(unit)
		case verb == "try-reload-or-restart":
			s.signal(unit, syscall.SIGHUP)
		case verb == "is-active" && s.running[unit] == nil:
			return "", errors.New("inactive")
		case verb == "show":
			return "ExecStart={ argv[]=/usr/sbin/varnishd -j unix,user=vcache -F -a :6081 -T localhost:6082 " +
				s.rooted("-f /etc/varnish/default.vcl -S /etc/varnish/secret -s malloc,256m ; }"), nil
		}
	}
	return "", nil
}

// open starts everything, as on a machine that was set up before its cache first ran.
func (s *shop) open() {
	s.Helper()
	s.start("hq", branch)
	s.must(s.machine().Setup(s.Context(), s.cache))
	s.awaitLogger()
	s.start(s.cache)
}

func (s *shop) awaitLogger() {
	eventually(s.T, func() error {
		if state := s.look(); s.cache == "varnish" && (!state.HasLogger || state.LoggerAbsent) {
			return errors.New("the logger has not started")
		}
		return nil
	})
}

// pause stops a unit for a while.
func (s *shop) pause(unit string, d time.Duration) {
	s.signal(unit, syscall.SIGSTOP)
	time.Sleep(d)
	s.signal(unit, syscall.SIGCONT)
}
