//go:build linux

package spool

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A shop is a spool with a cache that appends to it, and a reader that commits in memory.
type shop struct {
	testing.TB
	path  string
	cache *os.File
	spool *Spool

	at     Position
	got    bytes.Buffer
	breaks []Break
}

const testReserve = 1 << 22

func newShop(t testing.TB, dir string) *shop {
	s := &shop{TB: t, path: filepath.Join(dir, "cache.spool")}
	s.start()
	s.reloadCache()
	t.Cleanup(func() { s.spool.Close(); s.cache.Close() })
	s.drain()
	return s
}

func (s *shop) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *shop) start() {
	s.Helper()
	if s.spool != nil {
		s.spool.Close()
	}
	var err error
	s.spool, err = Open(s.path)
	s.check(err)
	s.spool.Reserve, s.spool.steps = testReserve, steps{kept: 1024, punch: 8192, collapse: 32768}
}

func (s *shop) reloadCache() {
	s.Helper()
	s.cache.Close()
	var err error
	s.cache, err = os.OpenFile(s.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	s.check(err)
}

func (s *shop) write(text string) string {
	s.Helper()
	_, err := s.cache.WriteString(text)
	s.check(err)
	return text
}

func (s *shop) drain() {
	s.Helper()
	for {
		c, err := s.spool.Read(s.at, 1<<15)
		s.check(err)
		if c.Next == s.at {
			if c.Unread != 0 || len(c.Breaks) > 0 {
				s.Fatalf("no progress, with %d bytes unread and the breaks %v", c.Unread, c.Breaks)
			}
			return
		}
		s.got.Write(c.Lines)
		s.at, s.breaks = c.Next, append(s.breaks, c.Breaks...)
		s.check(s.spool.Free(s.at))
	}
}

// expect drains the spool, and checks what has been read and reported since the last call.
func (s *shop) expect(text string, reasons ...string) {
	s.Helper()
	s.drain()
	if got := s.got.String(); got != text {
		s.Fatalf("read %d bytes, want %d:\n%.200q\n%.200q", len(got), len(text), got, text)
	}
	if len(s.breaks) != len(reasons) {
		s.Fatalf("the breaks are %v, want %q", s.breaks, reasons)
	}
	for i, b := range s.breaks {
		if !strings.Contains(b.Reason, reasons[i]) || b.Until.Before(b.Since) {
			s.Fatalf("the breaks are %v, want %q", s.breaks, reasons)
		}
	}
	s.got.Reset()
	s.breaks = nil
}

func lines(name string, n int) string {
	var b strings.Builder
	for i := range n {
		fmt.Fprintf(&b, "%s/%s/%d %s\n", LineStart, name, i, strings.Repeat("x", i%150))
	}
	return b.String()
}

func TestReadSkipsWhatAPowerCutLeaves(t *testing.T) {
	t.Parallel()
	zeros := func(n int) string { return string(make([]byte, n)) }
	for name, left := range map[string]string{
		"half a line":         LineStart + "/torn 20",
		"half a mark":         LineStart[:4],
		"zeros":               zeros(5000),
		"megabytes of zeros":  zeros(2*longestLine + 7),
		"half a line, zeros":  LineStart + "/torn" + zeros(100),
		"a hole in a line":    LineStart + "/torn" + zeros(4096) + "end 200\n",
		"two cuts":            LineStart + "/one" + LineStart + "/two",
		"all but the newline": strings.TrimSuffix(lines("torn", 1), "\n"),
	} {
		for _, early := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", read before the cache starts: ", early), func(t *testing.T) {
				t.Parallel()
				s := newShop(t, t.TempDir())
				want := s.write(lines("before", 3))
				s.cutPower(left)
				if early {
					s.drain()
				}
				s.expect(want + s.write(lines("after", 3)))
			})
		}
	}
}

func TestReadPassesOnUnmarkedLines(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	s.cutPower("one\ntw\x00\x00three\n")
	s.expect("one\nthree\n")
}

func TestReadWaitsForALineToEnd(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	begun := s.write(LineStart + strings.Repeat("long", 20000))
	s.expect("")
	s.expect(begun + s.write("\n"))
	s.write(strings.Repeat("x", longestLine+10) + "\n")
	s.expect(s.write(lines("next", 1)), "over 1 MiB")
}

func TestReadResumesFromAStoredPosition(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	s.write("\x00\x00")
	s.write(lines("first", 9))
	c, err := s.spool.Read(s.at, 1<<20)
	s.check(err)
	second := s.write(lines("second", 9))
	stored, err := json.Marshal(c.Next)
	s.check(err)
	s.at = Position{}
	s.check(json.Unmarshal(stored, &s.at))
	s.start()
	s.expect(second)
}

func TestReadReportsBreaks(t *testing.T) {
	t.Parallel()
	overwrite := func(s *shop, place int64) {
		_, err := s.spool.file.fd.WriteAt([]byte("?"), place)
		s.check(err)
	}
	for name, c := range map[string]struct {
		harm   func(s *shop, old Position)
		reason string
	}{
		"emptied": {func(s *shop, _ Position) { s.check(os.Truncate(s.path, 0)) }, "emptied"},
		"emptied and regrown": {func(s *shop, _ Position) {
			s.check(os.Truncate(s.path, 0))
			s.write(lines("counted", 2000))
		}, "emptied"},
		"cut inside the header": {func(s *shop, _ Position) { s.check(os.Truncate(s.path, 600)) }, "emptied"},
		"damaged header":        {func(s *shop, _ Position) { overwrite(s, 40) }, "damaged"},
		"shortened":             {func(s *shop, _ Position) { s.check(os.Truncate(s.path, s.size()-10)) }, "shorter"},
		"rewritten":             {func(s *shop, _ Position) { overwrite(s, s.size()-10) }, "rewritten"},
		"new outbox":            {func(s *shop, _ Position) { s.at = Position{} }, "outbox is new"},
		"old outbox":            {func(s *shop, old Position) { s.at = old }, "outbox is older"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newShop(t, t.TempDir())
			old := s.at
			s.expect(s.write(lines("counted", 1000)))
			c.harm(s, old)
			// A reader that is killed before its commit is told again.
			_, err := s.spool.Read(s.at, 1<<20)
			s.check(err)
			s.start()
			s.expect("", c.reason)
			s.expect(s.write(lines("later", 1000)))
		})
	}
}

func TestABreakLastsUntilTheCacheWritesToTheNewSpool(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newShop(t, t.TempDir())
		began, unread := time.Now(), s.write(lines("unread", 5))
		s.check(os.Remove(s.path))
		s.expect(unread, "replaced")
		s.write(lines("lost", 5))
		time.Sleep(repeatEvery)
		s.expect("", "earlier spool")

		time.Sleep(time.Second)
		s.reloadCache()
		found := s.write(lines("found", 5))
		s.drain()
		if b := s.breaks[0]; b.Since.After(began) || b.Until.Before(time.Now()) {
			t.Errorf("the last break is %v", b)
		}
		s.expect(found, "earlier spool")
		time.Sleep(time.Hour)
		s.expect(s.write(lines("later", 5)))
	})
}

func TestACopyOfTheSpoolCountsNothingTwice(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	s.expect(s.write(lines("counted", 5)))
	unread := s.write(lines("unread", 5))
	text, err := os.ReadFile(s.path)
	s.check(err)
	s.check(os.Remove(s.path))
	s.check(os.WriteFile(s.path, text, 0o600))
	s.start()
	s.expect(unread, "copy")
	s.write(lines("lost", 5))
	s.reloadCache()
	s.expect(s.write(lines("found", 5)), "earlier spool")
}

func TestAFirstRunIsNoBreakHoweverOftenItIsKilled(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	want := s.write(lines("early", 5))
	s.at = Position{}
	_, err := s.spool.Read(s.at, 1<<20)
	s.check(err)
	s.start()
	s.expect(want)
}

func TestOpenRefuses(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	link := filepath.Join(t.TempDir(), "link.spool")
	s.check(os.Symlink(s.path+".other", link))
	for _, path := range []string{s.path, s.path + ".log", link} {
		if _, err := Open(path); err == nil {
			t.Errorf("opened %s", path)
		}
	}
}

func TestAFlippedBitInTheHeaderLosesNothingUnseen(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	for at := int64(0); at < 160; at += 7 {
		s.expect(s.write(lines("read", 3)))
		unread := s.write(lines("unread", 3))
		b := []byte{0}
		_, err := s.spool.file.fd.ReadAt(b, at)
		s.check(err)
		_, err = s.spool.file.fd.WriteAt([]byte{b[0] ^ 1<<(at%8)}, at)
		s.check(err)
		s.drain()
		if got := s.got.String(); got != unread && (got != "" || len(s.breaks) == 0) {
			t.Fatalf("after a flip in byte %d it read %q, with the breaks %v", at, got, s.breaks)
		}
		s.got.Reset()
		s.breaks = nil
	}
}

func TestALateLineInAReplacedSpoolIsABreak(t *testing.T) {
	t.Parallel()
	s := newShop(t, t.TempDir())
	worker := s.cache
	defer worker.Close()
	s.check(os.Remove(s.path))
	s.expect("", "replaced")
	s.cache = nil
	s.reloadCache()
	s.expect(s.write(lines("new", 1)), "earlier spool")
	_, err := worker.WriteString(lines("late", 1))
	s.check(err)
	s.expect("", "earlier spool")
	s.check(worker.Close())
	s.expect(s.write(lines("later", 1)))
}
