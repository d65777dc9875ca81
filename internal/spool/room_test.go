//go:build linux

package spool

import (
	"errors"
	"os"
	"syscall"
	"testing"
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

// The disk has room at each look, and may have been full between them.
func TestNoTimeIsWholeWhereTheReserveDoesNotHold(t *testing.T) {
	s := newShop(t, t.TempDir())
	s.expect(s.write(lines("before", 3)))
	holds := holdsReserve
	defer func() { holdsReserve = holds }()
	holdsReserve = func(*os.File) bool { return false }
	s.expect(s.write(lines("during", 3)), "ext4 or XFS")
	if !s.isStalled() {
		t.Error("it passes for caught up")
	}
	_, err := Keep(s.path, testReserve)
	s.check(err)
	if _, err := Keep(t.TempDir()+"/new"+Suffix, testReserve); !errors.Is(err, ErrUnfitDisk) {
		t.Errorf("making a spool there gives %v", err)
	}
	holdsReserve = holds
	s.expect(s.write(lines("after", 3)), "full disk")
	s.expect(s.write(lines("later", 3)))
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
