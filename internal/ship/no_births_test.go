package ship

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// hideBirths makes statx fail for the rest of the test, so that no file has a time of birth.
func hideBirths(t *testing.T) {
	runtime.LockOSThread() // the thread ends with the test
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_STATX, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_ = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) // without it the next call fails
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		knownbug.Lacks(t, "this kernel filters no system calls")
	}
}

// Bug 551. Two files that had no requests at the last look gain some, and are compressed and wiped.
func TestTwoWipedFilesWithNoTimesOfBirthHideNoDeletedOne(t *testing.T) {
	t.Parallel()
	for _, header := range []string{"", fileHeader} {
		for _, late := range []int{0, 5} {
			for _, rotations := range []int{2, 3, 4} {
				for _, deleted := range []string{".1", ".none"} {
					t.Run(fmt.Sprint(len(header), ", ", late, ", ", rotations, ", ", deleted), func(t *testing.T) {
						t.Parallel()
						hideBirths(t)
						w := newWorld(t)
						w.write(header)
						w.expectAll()
						w.rename("", ".1")
						w.put("", nil)
						w.expectAll()
						w.stop()
						w.expectAll()
						w.writeLines("/late", late)
						time.Sleep(20 * time.Millisecond)
						w.reopen()
						w.writeLines("/a", 5)
						for day := range rotations {
							w.rotateAfterATick("create", "shred", "compress", "delaycompress")
							time.Sleep(20 * time.Millisecond)
							w.writeLines(fmt.Sprint("/", day), 20)
						}
						w.remove(deleted)
						w.expectTruth()
					})
				}
			}
		}
	}
}

// newWipingWorld has an empty rotated file and an empty live one, which the shipper has open. The server writes to the rotated one.
func newWipingWorld(t *testing.T) *world {
	hideBirths(t)
	w := newWorld(t)
	w.expectAll()
	w.rename("", ".1")
	w.put("", nil)
	w.expectAll()
	return w
}

// The copy of the first wiped file has aged out, so that file takes the copy of the second.
func TestAWipedFileWhoseCopyHasAgedOutRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	for keeps := 2; keeps <= 4; keeps++ {
		t.Run(fmt.Sprint(keeps), func(t *testing.T) {
			t.Parallel()
			w := newWipingWorld(t)
			w.reopen()
			for day := range keeps {
				time.Sleep(20 * time.Millisecond)
				w.writeLines(fmt.Sprint("/", day), 20)
				time.Sleep(20 * time.Millisecond)
				w.logrotate(fmt.Sprint("rotate ", keeps), "create", "shred", "compress", "delaycompress")
			}
			w.expectAll()
			w.expectAdmitted(false)
		})
	}
}

// The times of the compressed files are as in TestAWipedFileWhoseCopyHasAgedOutRaisesNoAlarm.
func TestAWipedFileWithLinesFromAfterItsRotationHidesNoDeletedOne(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 551) {
		return
	}
	w := newWipingWorld(t)
	w.writeLines("/late", 5)
	time.Sleep(20 * time.Millisecond)
	w.reopen()
	w.writeLines("/a", 5)
	second, err := os.OpenFile(w.config.Log, os.O_WRONLY|os.O_APPEND, 0)
	w.must(err)
	defer second.Close()
	w.rotateAfterATick("create", "shred", "compress", "delaycompress")
	time.Sleep(20 * time.Millisecond)
	_, err = second.WriteString(w.line("/a", 1, 0))
	w.must(err)
	w.writeLines("/hot", 20)
	w.rotateAfterATick("create", "shred", "compress", "delaycompress")
	w.writeLines("/c", 20)
	w.remove(".1")
	w.expectTruth()
}

// Bug 580.
func TestARunningShipperCountsEqualRequestsWithNoTimesOfBirth(t *testing.T) {
	t.Parallel()
	looks := (*world).expectAll
	for _, way := range []string{"create", "copy"} {
		for _, packing := range []string{"compress\ndelaycompress", "compress"} {
			for _, n := range [][2]int{{1, 1}, {2, 100}, {100, 150}, {150, 100}} {
				for name, steps := range map[string][2]func(*world){"no look": {nothing, nothing}, "a look before": {looks, nothing}, "a look after": {nothing, looks}} {
					t.Run(fmt.Sprint(way, ", ", packing, ", ", n, ", ", name), func(t *testing.T) {
						t.Parallel()
						hideBirths(t)
						w := newNginxWorld(t)
						w.ask(0, 1)
						w.expectAll()
						w.rotateAfterATick("create", packing)
						w.expectAll()
						w.ask(60, n[0])
						steps[0](w)
						w.rotateAfterATick(way, packing)
						steps[1](w)
						w.ask(60, n[1])
						w.expectAll()
						for second := 61; second < 64; second++ {
							w.stop()
							w.expectAll()
							w.ask(second, 20)
							w.expectAll()
							w.rotateAfterATick("create", packing)
						}
						w.restore(0)
						w.expectAll()
						w.expectAdmitted(false)
					})
				}
			}
		}
	}
}
