//go:build linux

package spool

import (
	"os"
	"syscall"
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestFreeKeepsTheFileSmall(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	for range 20 {
		s.expect(s.write(lines("a", 1000)))
	}
	var file syscall.Stat_t
	s.check(syscall.Stat(s.path, &file))
	if file.Blocks*512 > testReserve+1<<17 || collapses(s.cache) && file.Size > 1<<16 {
		t.Errorf("it is %d bytes long, and takes %d", file.Size, file.Blocks*512)
	}
}

func TestOutrunningTheReserveIsABreakUnlessItIsKept(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	half := lines("a", testReserve/2/90)
	s.write(half)
	_, err := Keep(s.path, testReserve)
	s.check(err)
	s.spool.steps = defaultSteps
	s.expect(half + s.write(half))
	s.expect(s.write(half+half), "reserve")
}

func BenchmarkReadAndFree(b *testing.B) {
	s := newShop(b, b.TempDir())
	s.spool.Reserve, s.spool.steps = DefaultReserve, defaultSteps
	second := lines("a", 3000)
	for b.Loop() {
		s.write(second)
		c, err := s.spool.Read(s.at, 1<<20)
		s.check(err)
		s.at = c.Next
		s.check(s.spool.Free(s.at))
	}
}

func (s *shop) isStalled() bool {
	c, err := s.spool.Read(s.at, 1)
	s.check(err)
	return c.Stalled != ""
}

func TestAFullDiskIsABreakWhereTheReserveDoesNotHold(t *testing.T) {
	holds, room := holdsReserve, diskRoom
	defer func() { holdsReserve, diskRoom = holds, room }()
	holdsReserve = func(*os.File) bool { return false }
	s := newShop(t, t.TempDir())
	s.expect(s.write(lines("before", 3)))
	diskRoom = func(*os.File) (int64, int64, error) { return 1 << 20, 1 << 30, nil }
	s.expect("", "full disk")
	if !s.isStalled() {
		t.Error("it passes for caught up")
	}
	diskRoom = room
	s.expect(s.write(lines("after", 3)), "full disk")
	s.expect(s.write(lines("later", 3)))
}

// onCopyingDisk returns a shop whose reserve does not hold, and whose disk has 1 GiB free at each look.
func onCopyingDisk(t *testing.T) (_ *shop, written *int64) {
	holds, room, writes := holdsReserve, diskRoom, machineWrites
	t.Cleanup(func() { holdsReserve, diskRoom, machineWrites = holds, room, writes })
	written = new(int64)
	holdsReserve, machineWrites = func(*os.File) bool { return false }, func() int64 { return *written }
	diskRoom = func(*os.File) (int64, int64, error) { return 1 << 30, 1 << 32, nil }
	return newShop(t, t.TempDir()), written
}

func TestADiskThatMayHaveFilledBetweenTwoLooksIsABreak(t *testing.T) {
	s, written := onCopyingDisk(t)
	for range 10 {
		*written += 400 << 20
		_, err := Keep(s.path, testReserve)
		s.check(err)
	}
	s.start()
	s.expect(s.write(lines("kept", 3)))
	*written += 1 << 30
	s.start()
	s.expect(s.write(lines("after", 3)), "filled and emptied")
	s.expect(s.write(lines("later", 3)))
}

func TestADiskThatFillsWithNoWritesBetweenTwoLooksIsABreak(t *testing.T) {
	if knownbug.Open(t, 1253, "the breaks are") {
		return
	}
	s, _ := onCopyingDisk(t)
	// Here fallocate takes all the room, the cache's lines are refused, and that file is deleted.
	s.expect(s.write(lines("after", 3)), "filled and emptied")
}

func TestASpoolThatWasOffIsABreakAtBothEnds(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	for _, off := range []bool{true, false} {
		s.check(SetOff(s.path, off))
		s.expect("", "taken out")
		if s.isStalled() != off {
			t.Errorf("it is stalled: %t", !off)
		}
	}
	s.check(SetOff(s.path, false))
	s.expect("")
}

func TestAChangeToALineThatNoKeeperHasSeenIsABreak(t *testing.T) {
	if knownbug.Open(t, 1269, "the changed line") {
		return
	}
	s := newShop(t, t.TempDir())
	s.write(lines("a", 1))
	_, err := s.spool.file.fd.WriteAt([]byte("b"), int64(headerSize+len(LineStart+"/")))
	s.check(err)
	s.drain()
	if len(s.breaks) == 0 {
		t.Errorf("the changed line %q is no break", &s.got)
	}
}
