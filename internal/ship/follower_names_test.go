package ship

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestANeighboursRotatedFilesAreNotRead(t *testing.T) {
	w := newWorld(t)
	put := func(part string) {
		w.must(os.WriteFile(filepath.Join(filepath.Dir(w.config.Log), "access"+part+".log"), []byte(w.lines("/"+part, 1)), 0o600))
	}
	for _, part := range []string{"-8080", "-8080.1", "-8080-20270106", "_18080.12", "-8080-2027-01-06", "-2083.1", "-2083.10", "-2020.1", "-2020-20270106"} {
		put(part)
	}
	clear(w.want)
	for _, part := range []string{".1", "-20270104", "-2027010412", "-2027-01", "_2027-01-04T12:00", ".2027-01-04-12_00_00", "-1799211306", "-04012027", "-270104.1"} {
		put(part)
	}
	w.expectExact()
}

// withoutPrivileges runs work on a thread that must obey the modes of files, even as root.
func withoutPrivileges(work func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0])
		done <- errors.Join(err, work())
	}()
	return <-done
}

func TestAFolderThatCannotBeListedIsNotEmpty(t *testing.T) {
	for _, glob := range []string{"old/1/access.log", "old/1/*", "*/*/access.log"} {
		for _, closed := range []string{"old", "old/1"} {
			w, dir := newWorld(t), t.TempDir()
			w.config.Rotated = []string{filepath.Join(dir, glob), filepath.Join(dir, "absent/*")}
			w.must(errors.Join(os.MkdirAll(dir+"/old/1", 0o700), os.Mkdir(dir+"/lost+found", 0), os.WriteFile(dir+"/plain", nil, 0),
				os.WriteFile(dir+"/old/1/access.log", []byte(w.lines("/a", 1)), 0o600), os.Chmod(filepath.Join(dir, closed), 0)))
			err := withoutPrivileges(w.poll)
			w.must(os.Chmod(filepath.Join(dir, closed), 0o700))
			if !errors.Is(err, os.ErrPermission) {
				t.Errorf("with %s closed, %s gave %v", closed, glob, err)
			}
			w.must(withoutPrivileges(w.poll))
			w.expectExact()
		}
	}
}

func TestAnUnreadableLogIsCountedLaterOrIsAGap(t *testing.T) {
	for _, days := range []int{1, 4} {
		w := newWorld(t)
		w.expectExact()
		for day := range days {
			_ = os.Rename(w.path(".1"), w.path(".2"))
			w.rotate(".1")
			w.must(os.Chmod(w.path(""), 0))
			w.serve(fmt.Sprint("/", day), 20)
			w.expectError(withoutPrivileges(w.poll), "permission denied")
		}
		for _, suffix := range []string{"", ".1", ".2"} {
			_ = os.Chmod(w.path(suffix), 0o600)
		}
		if days == 1 {
			w.expectExact()
		} else {
			w.expectGap("came and went")
		}
	}
}
