//go:build linux

package spool

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
)

func (s *shop) keep() {
	s.Helper()
	_, err := Keep(s.path, testReserve)
	s.check(err)
}

func (s *shop) size() int64 {
	info, err := os.Stat(s.path)
	s.check(err)
	return info.Size()
}

// damage overwrites the bytes that begin so far before the spool's end.
func (s *shop) damage(back int, with string) {
	_, err := s.spool.file.fd.WriteAt([]byte(with), s.size()-int64(back))
	s.check(err)
}

func TestKeepMakesDamageToUnreadLinesABreak(t *testing.T) {
	t.Parallel()
	lost := lines("lost", 9)
	for name, harm := range map[string]func(*shop){
		"zeroed":  func(s *shop) { s.damage(len(lost), strings.Repeat("\x00", len(lost))) },
		"erased":  func(s *shop) { s.damage(len(lost), strings.Repeat("\xff", len(lost))) },
		"cut off": func(s *shop) { s.check(os.Truncate(s.path, s.size()-int64(len(lost)))) },
	} {
		for when, earlier := range map[string]func(*shop){
			"in a new spool":    func(*shop) {},
			"after freeing":     func(s *shop) { s.expect(s.write(lines("read", 1000))) },
			"after a power cut": func(s *shop) { s.write(LineStart + "/torn\x00\x00") },
			"after a second power cut": func(s *shop) {
				s.write("\x00\x00")
				read := s.write(lines("read", 1000))
				s.keep()
				s.expect(read)
				s.write("\x00\x00")
			},
		} {
			t.Run(name+" "+when, func(t *testing.T) {
				t.Parallel()
				s := newShop(t, t.TempDir())
				earlier(s)
				before := s.write(lines("before", 3))
				s.write(lost)
				s.keep()
				harm(s)
				s.keep()
				after := s.write(lines("after", 3))
				s.keep()
				// A reader that is killed before its commit is told again.
				_, err := s.spool.Read(s.at, 1<<20)
				s.check(err)
				s.start()
				s.expect(before+after, "had been synced")
				s.keep()
				s.expect(s.write(lines("later", 3)))
			})
		}
	}
}

// Power cuts, looks and reads come in any order, and are no Break. Zeros over a line that the
// keeper has seen are then always one.
func TestKeepTellsPowerCutsFromDamage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Log("seed", seed)
		random := rand.New(rand.NewPCG(seed, 0))
		s := newShop(t, t.TempDir())
		var want string
		for range 40 {
			switch random.IntN(5) {
			case 0:
				want += s.write(lines("a", random.IntN(200)))
			case 1:
				line := lines("torn", 1)
				s.write(line[:random.IntN(len(line))])
				if random.IntN(2) == 0 {
					s.write(strings.Repeat("\x00", 1+random.IntN(40000)) + line[1+random.IntN(len(line)):])
				}
			case 2:
				s.start()
				s.expect(want)
				want = ""
			default:
				s.keep()
			}
		}
		s.write(lines("first after the last cut", 1))
		n := len(s.write(lines("b", 50)))
		s.keep()
		back := 1 + random.IntN(n)
		s.damage(back, strings.Repeat("\x00", 1+random.IntN(back)))
		s.drain()
		if len(s.breaks) == 0 {
			t.Fatal("the damage was no break")
		}
	}
}

// Lines have no checksum, and the header has room for only one stretch of torn ones. Each of these
// harms leaves the bytes of a history in which the cache and power cuts wrote the same.
func TestKeepCannotTellSomeDamageFromItsTwin(t *testing.T) {
	t.Parallel()
	lost, cut := lines("lost", 3), "\x00"+lines("next", 1)
	zeros := strings.Repeat("\x00", len(lost))
	for name, c := range map[string]struct {
		around, left string
		seen         bool
	}{
		"zeros since the last look":    {"", zeros, false},
		"zeros between two power cuts": {cut, zeros, true},
		"flipped bits":                 {"", lines("most", 3), true},
	} {
		var survivors []string
		for _, written := range []string{lost, c.left} {
			s := newShop(t, t.TempDir())
			s.write(lines("before", 3))
			s.keep()
			s.write(c.around + written + c.around)
			s.check(s.cache.Sync())
			if c.seen {
				s.keep()
			}
			s.damage(len(written+c.around), c.left)
			s.keep()
			text, err := os.ReadFile(s.path)
			s.check(errors.Join(err, s.spool.file.load()))
			s.spool.file.header.ID = "random"
			survivors = append(survivors, fmt.Sprintf("%+v %q", s.spool.file.header, text[headerSize:]))
		}
		if survivors[0] != survivors[1] {
			t.Errorf("%s: the histories are no twins:\n%s\n%s", name, survivors[0], survivors[1])
		}
	}
}

func BenchmarkKeep(b *testing.B) {
	s := newShop(b, b.TempDir())
	tenSeconds := lines("a", 45000)
	for b.Loop() {
		b.StopTimer()
		s.write(tenSeconds)
		b.StartTimer()
		_, err := Keep(s.path, DefaultReserve)
		s.check(err)
	}
}
