package setup

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/spool"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestAServiceThatLeavesItsLoggersFolderIsCutOff(t *testing.T) {
	dir := t.TempDir()
	path := dir + "/varnish.spool"
	service := exec.Command(launchtest.Need(t, "varnishd"), "-F", "-j", "none", "-f", "", "-T", "127.0.0.1:0", "-a", "127.0.0.1:0", "-n", dir+"/shop")
	if err := errors.Join(write(path, ""), os.Symlink("shop", dir+"/link"), service.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = service.Process.Signal(syscall.SIGTERM); _ = service.Wait() }()
	for end := time.Now().Add(time.Minute); !exists(dir+"/shop") && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	isService := func(process string) bool { return process == fmt.Sprint("/proc/", service.Process.Pid) }
	for read, want := range map[string]bool{"shop": false, "link": false, "varnishd": true} {
		err := syscall.Setxattr(path, "user.treetop.workdirs", []byte(dir+"/"+read), 0)
		if why := varnishElsewhere(path, isService); err != nil || why != "" != want {
			t.Errorf("a logger of %s gives %q (%v)", read, why, err)
		}
		if why := varnishElsewhere(path, func(string) bool { return false }); why != "" {
			t.Errorf("an unrelated Varnish gives %q", why)
		}
	}
}

func TestAServiceWithAPrivateWorkingFolderIsCutOff(t *testing.T) {
	dir, varnishd := t.TempDir(), launchtest.Need(t, "varnishd")
	inPrivate := func(script string) *exec.Cmd {
		return exec.Command("unshare", "-m", "sh", "-c", `mount -t tmpfs tmpfs "$0" && exec `+script, dir, varnishd)
	}
	if inPrivate("true").Run() != nil {
		t.Skip("a private mount needs root")
	}
	service := inPrivate(`"$1" -F -j none -f "" -T 127.0.0.1:0 -a 127.0.0.1:0 -n "$0/shop"`)
	if err := service.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = service.Process.Signal(syscall.SIGTERM); _ = service.Wait() }()
	own := fmt.Sprint("/proc/", service.Process.Pid)
	for end := time.Now().Add(time.Minute); !exists(own+"/root"+dir+"/shop") && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	for logger, want := range map[string]bool{"/proc/self": true, own: false, "/proc/ended": false} {
		if why := varnishApart(func(process string) bool { return process == own }, []string{logger}); why != "" != want {
			t.Errorf("a logger with the mounts of %s gives %q", logger, why)
		}
	}
}

func TestASandboxDoesNotMoveAFolder(t *testing.T) {
	const machine = "1 0 8:1 / / rw - ext4 /dev/a rw\n2 1 8:2 / /var rw - ext4 /dev/b rw\n"
	for mount, same := range map[string]bool{
		"": true, "8:2 / /var": true, "8:2 /lib/varnish /var/lib/varnish": true, "0:9 / /var/lib/var": true,
		"0:9 / /var/lib/varnish": false, "8:2 /other /var/lib/varnish/shop": false,
	} {
		if place, _ := mountOf(machine+"3 2 "+mount+" ro", "/var/lib/varnish/shop"); place == "8:2/lib/varnish/shop" != same {
			t.Errorf("under %q it is at %s", mount, place)
		}
	}
}

func TestALossOutlastsAKeeperThatIsShutOutOfTheSpool(t *testing.T) {
	dropRights(t)
	for _, loaded := range []bool{true, false} {
		m := Machine{Root: t.TempDir()}
		w := watchOf(m)
		writeServer(t, m, "")
		_, err := spool.Keep(w.Spool, 1<<20)
		err = errors.Join(err, accept(w.Spool, nil))
		_, first := w.Look()
		err = errors.Join(err, first, os.Chmod(w.Spool, 0))
		writeServer(t, m, "access_log off;")
		if loaded {
			standInNginx(t, m.Root+NginxSettings)
		}
		found, _ := w.Look() // it says that it may not write
		err = errors.Join(err, os.Chmod(w.Spool, 0o600))
		header, unread := os.ReadFile(w.Spool)
		if err := errors.Join(err, unread); err != nil || len(found) == 0 {
			t.Fatal(found, err)
		} else if lost := strings.Contains(string(header), string(spool.Bypassed)); lost != loaded {
			t.Errorf("the bypass was loaded: %t. The spool has a loss: %t", loaded, lost)
		}
	}
}

func TestALossOutlastsAKeeperThatIsShutOutFromItsStart(t *testing.T) {
	if knownbug.Open(t, 2503, "the spool has no loss") {
		return
	}
	dropRights(t)
	m := Machine{Root: t.TempDir()}
	w := watchOf(m)
	writeServer(t, m, "access_log off;")
	_, err := spool.Keep(w.Spool, 1<<20)
	err = errors.Join(err, accept(w.Spool, nil), os.Chmod(w.Spool, 0))
	found, _ := w.Look() // it says that it may not write
	writeServer(t, m, "")
	err = errors.Join(err, os.Chmod(w.Spool, 0o600))
	_, failure := watchOf(m).Look()
	header, unread := os.ReadFile(w.Spool)
	if err := errors.Join(err, failure, unread); err != nil || len(found) == 0 {
		t.Fatal(found, err)
	} else if !strings.Contains(string(header), string(spool.Bypassed)) {
		t.Error("the spool has no loss")
	}
}

func TestAGlanceFindsASquidThatStartedWithoutItsSpool(t *testing.T) {
	dir := t.TempDir()
	settings := dir + "/squid.conf"
	w := &Watch{Spool: dir + "/squid.spool", settings: map[string][]string{"squid": {settings}}}
	_, err := spool.Keep(w.Spool, 1<<20)
	w.hold.Renew(w.Spool)
	port, listened := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err, listened); err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	squid := exec.Command(dir+"/squid", "-c", "echo; read line", "-f", settings)
	if os.Geteuid() == 0 {
		squid.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1, Gid: 1}}
	}
	input, inErr := squid.StdinPipe()
	output, outErr := squid.StdoutPipe()
	err = errors.Join(inErr, outErr, os.Symlink("/bin/sh", squid.Path), os.Chmod(dir, 0o755), os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(w.Spool, 0),
		write(settings, fmt.Sprintf("http_port %s\naccess_log stdio:%s\n", port.Addr(), w.Spool)))
	if err != nil {
		t.Fatal(err)
	} else if err := squid.Start(); err != nil {
		knownbug.Lacks(t, fmt.Errorf("a process of another user: %w", err))
	}
	defer func() { input.Close(); _ = squid.Wait() }()
	_, err = output.Read(make([]byte, 1))
	dropRights(t)
	_ = w.Glance() // it says that it may not write
	err = errors.Join(err, os.Chmod(w.Spool, 0o600))
	if header, unread := os.ReadFile(w.Spool); errors.Join(err, unread) != nil || !strings.Contains(string(header), string(spool.CutOff)) {
		t.Errorf("the spool has no loss (%v)", errors.Join(err, unread))
	}
}

func TestAClosedFolderCutsASpoolOff(t *testing.T) {
	dir := t.TempDir()
	path, process := dir+"/spools/squid.spool", dir+"/process"
	err := errors.Join(write(process+"/status", "Uid:\t1\t1\t1\t1\nGid:\t1\t1\t1\t1\n"), write(path, ""), os.Chmod(path, 0o666),
		os.Chmod(dir, 0o755), os.Chmod(filepath.Dir(dir), 0o755))
	for mode, want := range map[os.FileMode]bool{0o750: true, 0o751: false} {
		err = errors.Join(err, os.Chmod(filepath.Dir(path), mode))
		if why := whyUnwritable(process, path); err != nil || strings.HasSuffix(why, "/spools") != want {
			t.Errorf("a folder of mode %o gives %q (%v)", mode, why, err)
		}
	}
}

func TestTheNearestMountSaysWhetherASpoolIsReadOnly(t *testing.T) {
	const mounts = "2 1 8:1 /s /var/spool/squid rw,relatime - ext4 /dev/a rw\n1 0 8:1 / / ro,relatime - ext4 /dev/a rw\n"
	for path, want := range map[string]bool{"/var/spool/treetop/a": true, "/var/spool/squid/a": false, "/var/spool/squid2/a": true} {
		if got := isReadOnly(mounts, path); got != want {
			t.Errorf("%s gives %v", path, got)
		}
	}
}
