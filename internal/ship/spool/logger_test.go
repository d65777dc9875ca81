//go:build linux

package spool

import (
	"math"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

func (s *shop) startLogger(old *Logger) *Logger {
	if old != nil {
		s.check(old.Close())
	}
	l, err := OpenLogger(s.path)
	s.check(err)
	s.Cleanup(func() { l.Close() })
	if old == nil {
		s.check(l.Save(LoggerNote{Source: "ring", Place: 1}))
	}
	return l
}

// appendPart leaves what a Logger does that is killed after n bytes.
func (s *shop) appendPart(l *Logger, text string, n int) {
	s.check(l.Append([]byte(text), 2))
	s.check(os.Truncate(s.path, int64(headerSize+n)))
}

func TestAppendFinishesWhatWasCutShort(t *testing.T) {
	t.Parallel()
	first, second := lines("first", 3), lines("second", 3)
	for _, n := range []int{0, 1, len(lines("first", 1)), len(first) - 1, len(first)} {
		s := newShop(t, t.TempDir())
		l := s.startLogger(nil)
		s.appendPart(l, first, n)
		s.drain()
		l = s.startLogger(l)
		note, err := l.Note()
		s.check(err)
		s.check(l.Save(*note))
		s.check(l.Append([]byte(map[int64]string{1: first + second, 2: second}[note.Place]), 3))
		s.expect(first + second)
	}
}

func TestAppendReportsLinesThatDifferFromThoseCutShort(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	l := s.startLogger(nil)
	s.appendPart(l, lines("old", 3), len(lines("old", 1))+12)
	l = s.startLogger(l)
	s.check(l.Append([]byte(lines("new", 3)), 2))
	s.check(l.Append([]byte(lines("later", 3)), 3))
	s.expect(lines("old", 1)+lines("later", 3), "could not tell")
}

func TestAnAbsentLoggerIsNoticed(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	l := s.startLogger(nil)
	keeper := Keeper{Path: s.path, Reserve: testReserve}
	for missed := range 3 {
		_, err := keeper.Keep()
		s.check(err)
		c, err := s.spool.Read(s.at, 1)
		s.check(err)
		if note := s.spool.file.header.Logger; note.Absent != (missed == 2) || (c.Stalled != "") != (missed > 0) {
			t.Errorf("after %d looks the note is %+v, and the reader says %q", missed, note, c.Stalled)
		}
		l.Close()
	}
}

func TestAChildThatIsBeingStartedKeepsNoLoggersLock(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	l := s.startLogger(nil)
	shared, err := syscall.Dup(int(l.file.fd.Fd())) // as a fork does
	s.check(err)
	defer syscall.Close(shared)
	s.startLogger(l)
}

func TestTheLargestHeaderFitsASector(t *testing.T) {
	t.Parallel()
	const century = 1e16 - 1 // bytes, at 3 MB a second
	name := strings.Repeat("x", 16)
	_, err := header{
		name, century, century, true, true, century, century, [2]int64{century, century}, 1e9, ReserveUsedUp, math.MaxUint32,
		&LoggerNote{name, name[:8], century, century, true, true}, &intent{century, century, math.MaxUint32, century}, checks{},
	}.encode()
	if err != nil {
		t.Error(err)
	}
}

// After a boot, the note is all that tells the next Logger that a paused one left requests behind.
func TestALoggerThatLagsIsAbsentUntilItAppends(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	l, keeper := s.startLogger(nil), Keeper{Path: s.path, Reserve: testReserve}
	isAbsent := func() bool {
		note, err := l.Note()
		s.check(err)
		return note.Absent
	}
	for _, lag := range []time.Duration{-time.Hour, time.Minute} {
		s.check(l.Reach(time.Now().Add(-lag)))
		for range 2 {
			_, err := keeper.Keep()
			s.check(err)
		}
		if isAbsent() != (lag > 0) {
			t.Errorf("with a lag of %v it is absent: %t", lag, isAbsent())
		}
	}
	s.check(l.Append([]byte(lines("a", 1)), 2))
	if isAbsent() {
		t.Error("it stays absent")
	}
}
