//go:build e2e

package deploy

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/ship/spool"
)

// withOwnMounts runs a test again in a process whose mounts nobody else sees, and which end with
// it. It reports whether it has, in which case the caller must return.
func withOwnMounts(t *testing.T) bool {
	const variable = "TREETOP_TEST_OWN_MOUNTS"
	if os.Getenv(variable) != "" {
		return false
	}
	loops, err := os.Open("/dev/loop-control")
	if err != nil || loops.Close() != nil || exec.Command("unshare", "--mount", "true").Run() != nil {
		knownbug.Lacks(t, "a disk of its own needs root, and loop devices")
	}
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command("unshare", "--mount", self, "-test.v", "-test.timeout=1h", "-faults-for", faultsFor.String(),
		"-fault-seed", fmt.Sprint(*faultSeed), "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	cmd.Env, cmd.WaitDelay = append(os.Environ(), variable+"=1"), time.Second
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Error(err)
	} else if strings.Contains(string(out), "--- SKIP") {
		t.SkipNow()
	}
	return true
}

func (s *shop) shell(line string) error {
	out, err := s.command(strings.Fields(line)).CombinedOutput()
	if err != nil {
		return errors.Join(err, errors.New(string(out)))
	}
	return nil
}

// addDisk puts the spool's folder on an ext4 of its own.
func (s *shop) addDisk(size string) {
	s.must(s.shell("mkfs.ext4 -q -b 4096 -m 0 -E lazy_itable_init=0,lazy_journal_init=0 disk " + size))
	s.must(s.shell("mount -t tmpfs none /dev/shm")) // a Squid that is killed leaves files there
	s.mount()
	s.must(os.Chmod(filepath.Dir(s.spool), 0o777))
	s.newBoot()
	s.must(s.shell("mount --bind boot /proc/sys/kernel/random/boot_id"))
	s.Cleanup(func() {
		s.killAll()
		_ = s.shell("umount --lazy " + filepath.Dir(s.spool))
	})
}

func (s *shop) newBoot() { s.write("/boot", rand.Text()[:8]+"-0\n") }

// mount leaves the journal to be committed only by syncs, so the disk is still while it is copied.
func (s *shop) mount() { s.must(s.shell("mount -o loop,commit=600 disk " + filepath.Dir(s.spool))) }

// cutPower kills the shop's processes, and keeps only what the kernel has sent to the disk.
func (s *shop) cutPower() {
	s.kill(s.shipper, logger, s.cache, branch, "treetop-spool@"+s.cache)
	s.must(s.shell("cp --sparse=always disk survivor"))
	eventually(s.T, func() error { return s.shell("umount " + filepath.Dir(s.spool)) })
	s.must(s.shell("mv survivor disk"))
	s.mount()
	s.newBoot()
}

// fillDisk leaves no room for anybody, until the function that it returns is called.
func (s *shop) fillDisk() (makeRoom func()) {
	filler, err := os.Create(filepath.Dir(s.spool) + "/filler")
	s.must(err)
	for _, size := range []int{1 << 20, 4096, 4096} {
		for err = nil; err == nil; {
			_, err = filler.Write(make([]byte, size))
		}
		s.must(filler.Sync())
	}
	if !errors.Is(err, syscall.ENOSPC) {
		s.Fatal(err)
	}
	return func() { s.must(errors.Join(filler.Truncate(0), filler.Sync(), filler.Close())) }
}

func TestANewSpoolOnBtrfsTakesLinesWhileNobodySeesItsDiskFull(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("mkfs.btrfs"); err != nil {
		t.Skip(err)
	}
	if withOwnMounts(t) {
		return
	}
	s := newShop(t, "nginx")
	s.must(errors.Join(s.shell("mkdir btrfs"), s.shell("truncate -s 1G disk"), s.shell("mkfs.btrfs -q disk")))
	if err := s.shell("mount -o loop disk btrfs"); err != nil {
		t.Skip("this kernel has no btrfs:", err)
	}
	defer func() { _ = s.shell("umount --lazy btrfs") }()
	path := s.root + "/btrfs/a.spool"
	_, err := spool.Keep(path, 1<<20)
	cache, unopened := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	filler, unmade := os.Create(s.root + "/btrfs/filler")
	s.must(errors.Join(err, unopened, unmade))
	defer cache.Close()
	defer filler.Close()
	for at, size := int64(0), int64(64<<20); size >= 4096; {
		if syscall.Fallocate(int(filler.Fd()), 0, at, size) == nil {
			at += size
		} else {
			size /= 2
		}
	}
	for range 2000 {
		_, err := cache.WriteString(spool.LineStart + "a line\n")
		s.must(err)
	}
	s.must(cache.Sync())
}
