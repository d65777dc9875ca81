//go:build linux

package spool

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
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
			"after a power cut": func(s *shop) { s.cutPower(LineStart + "/torn\x00\x00") },
			"after a second power cut": func(s *shop) {
				s.cutPower("\x00\x00")
				read := s.write(lines("read", 1000))
				s.keep()
				s.expect(read)
				s.cutPower("\x00\x00")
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
					s.cutPower(strings.Repeat("\x00", 1+random.IntN(40000)) + line[1+random.IntN(len(line)):])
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

// cutPower leaves some remains at the spool's end, and makes its next use the first of a boot.
func (s *shop) cutPower(left string) {
	f := s.spool.file
	s.check(f.locked(func() error {
		s.write(left)
		f.header.Checks.Boot = "earlier"
		return f.save()
	}))
}

// Whatever happens to bytes that the keeper has seen, no line is read that was not written, and
// a Break comes no later than the first line after a missing one.
func TestNoChangeToAKeptLineIsSilent(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 1))
		s := newShop(t, t.TempDir())
		s.expect(s.write(lines("read", random.IntN(500))))
		s.cutPower(LineStart + "/torn\x00")
		var want string
		for i := range 1 + random.IntN(4) + 2*mostSums*int(seed/23) {
			want += s.write(lines(fmt.Sprint(i), 1+random.IntN(1000)))
			s.keep()
		}
		cut := []string{"", "\x00\x00"}[seed%2]
		s.cutPower(cut)
		last := s.write(lines("last", 1))
		s.keep()
		back := 1 + random.IntN(len(want))
		s.damage(back+len(cut+last), strings.Repeat([]string{"?", "\x00", "\xff"}[seed%3], 1+random.IntN(min(back, 300))))
		s.keep()
		s.start()
		for rest := want + last; rest != ""; {
			c, err := s.spool.Read(s.at, 1<<15)
			s.check(errors.Join(err, s.spool.Free(c.Next)))
			if c.Next == s.at {
				break
			}
			s.at, s.breaks = c.Next, append(s.breaks, c.Breaks...)
			missed, after, found := strings.Cut(rest, string(c.Lines))
			if !found || missed != "" && len(s.breaks) == 0 {
				t.Fatalf("seed %d: it read %.200q, with the breaks %v", seed, c.Lines, s.breaks)
			}
			rest = after
			s.got.Write(c.Lines)
		}
		if lost := len(want) - s.got.Len(); len(s.breaks) == 0 || lost > 4*stretchBytes {
			t.Fatalf("seed %d: %d bytes were lost, with the breaks %v", seed, lost, s.breaks)
		}
	}
}

func TestZerosAreExcusedOnlyByABootAfterTheirLines(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*shop){
		"no keeper":                func(*shop) {},
		"a late keeper":            func(s *shop) { s.keep() },
		"a late keeper and a boot": func(s *shop) { s.keep(); s.cutPower("") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, t.TempDir())
			lost, after := s.write(lines("lost", 3)), s.write(lines("after", 3))
			s.damage(len(lost+after), strings.Repeat("\x00", len(lost)))
			then(s)
			s.expect(after, "damaged")
		})
	}
}

func TestTheMostSumsFitTheHeader(t *testing.T) {
	c := checks{Holds: 1 << 55, Boot: strings.Repeat("b", 40), Excused: 1 << 55, Off: true, Sums: slices.Repeat([]sum{{1 << 55, 1<<32 - 1}}, mostSums)}
	for _, e := range []earlierFile{{Master: 1 << 22, Started: 1 << 36}, {Born: 1 << 62}} {
		e.Inode, e.Reloaded = 1<<63, 1<<32
		c.Earlier = e
		c.Squid = squidCounter{true, true, true, 1 << 32, 1<<32 - 1, 1 << 32, 1 << 50, -1 << 20, 1 << 32, 1 << 32, 1 << 30, true, true, 1 << 20, 1 << 44}
		if n := len(c.encode()); n >= headerSize-sector-tailSize {
			t.Errorf("they take %d bytes", n)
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
