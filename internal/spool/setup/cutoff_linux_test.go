package setup

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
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
	} else if knownbug.Open(t, 2450, "the keeper finds Varnish sound") {
		return
	}
	path, service := t.TempDir()+"/varnish.spool", inPrivate(`"$1" -F -j none -f "" -T 127.0.0.1:0 -a 127.0.0.1:0 -n "$0/shop"`)
	if err := errors.Join(write(path, ""), syscall.Setxattr(path, "user.treetop.workdirs", []byte(dir+"/shop"), 0), service.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = service.Process.Signal(syscall.SIGTERM); _ = service.Wait() }()
	own := fmt.Sprint("/proc/", service.Process.Pid)
	for end := time.Now().Add(time.Minute); !exists(own+"/root"+dir+"/shop") && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	if varnishElsewhere(path, func(process string) bool { return process == own }) == "" {
		t.Error("the keeper finds Varnish sound")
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
