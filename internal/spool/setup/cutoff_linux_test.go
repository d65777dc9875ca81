package setup

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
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

func TestTheNearestMountSaysWhetherASpoolIsReadOnly(t *testing.T) {
	const mounts = "2 1 8:1 /s /var/spool/squid rw,relatime - ext4 /dev/a rw\n1 0 8:1 / / ro,relatime - ext4 /dev/a rw\n"
	for path, want := range map[string]bool{"/var/spool/treetop/a": true, "/var/spool/squid/a": false, "/var/spool/squid2/a": true} {
		if got := isReadOnly(mounts, path); got != want {
			t.Errorf("%s gives %v", path, got)
		}
	}
}
