package ship

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// An alarmModel says, for each poll beside logrotate, whether the shipper must say that the newest files have vanished.
// It goes by the schedule and by its own reading of the folder, and never by the outbox.
//
// The alarm is due when a shipper comes back that last saw an empty log, and rotation has taken both that file and the
// one before it. It is wrong at any other time. Only a poll that has run at the same time as logrotate leaves two
// answers, since it may have seen the folder before or after.
type alarmModel struct {
	*world
	has      func(option string) bool
	keeps    int
	day      int      // how many rotations are over
	rotating bool     // the next has begun
	outgoing sighting // the live file, just before that
	lossy    bool     // rotation may drop the lines that are written meanwhile
	alarms   int

	empty *emptyLog // what the shipper saw last, or nil if the log had lines or it has seen nothing
}

type emptyLog struct {
	day     int
	raced   bool // it may have seen something newer
	live    sighting
	rotated []sighting
	read    []sighting // those, and the ones that it has read since
}

// A sighting is all that a file shows of where it came from.
type sighting struct {
	inode          uint64
	born, modified unix.StatxTimestamp
	firstLine      string
	onlyHeader     bool // which every file has, so it tells as little as no line
}

func sight(path string) (s sighting) {
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat) // a file that is gone shows nothing
	s.inode, s.modified = stat.Ino, stat.Mtime
	if stat.Mask&unix.STATX_BTIME != 0 {
		s.born = stat.Btime
	}
	text, _ := os.ReadFile(path)
	if packed, err := gzip.NewReader(bytes.NewReader(text)); err == nil {
		text, _ = io.ReadAll(packed)
	}
	s.onlyHeader = strings.TrimLeft(string(text), "\x00") == fileHeader
	s.firstLine = string(text[:bytes.IndexByte(text, '\n')+1])
	return s
}

func (s sighting) hasLines() bool { return s.firstLine != "" }

func (m *alarmModel) sightRotated() (rotated []sighting) {
	for _, glob := range []string{"access?*", "old/*"} {
		paths, _ := filepath.Glob(filepath.Join(filepath.Dir(m.config.Log), glob))
		for _, path := range paths {
			if path != m.config.Log {
				rotated = append(rotated, sight(path))
			}
		}
	}
	return rotated
}

// predict says whether a shipper that has just come back may raise the alarm, and whether it must.
func (m *alarmModel) predict() (may, must bool) {
	e, day := m.empty, m.day
	if m.rotating {
		day++
	}
	if e == nil || day == e.day || e.day > 0 && day-e.day < m.keeps {
		return false, false
	}
	// Empty copies beside a log that has been written are also what copytruncate leaves of a loss.
	hasEmptyCopy := m.rotating || slices.ContainsFunc(m.sightRotated(), func(f sighting) bool { return !f.hasLines() })
	if m.has("copy") && (e.day == 0 && !e.raced || !hasEmptyCopy || sight(m.config.Log).modified == e.live.modified) {
		return false, false
	}
	if e.raced || m.rotating {
		onlyRenames := (m.has("create") || m.has("nocreate")) && m.has("nocompress")
		return !onlyRenames || e.live.born.Sec == 0, false
	}
	unread, tied, replaced := false, false, sight(m.config.Log).inode != e.live.inode || e.live.born.Sec != 0
	for _, f := range m.sightRotated() {
		if f.inode == e.live.inode && f.born == e.live.born && f.born.Sec != 0 || !f.hasLines() && f.modified == e.live.modified {
			return false, false
		}
		replaced = replaced && (f.inode != e.live.inode || f.born != e.live.born)
		unread = unread || f.hasLines() && !slices.ContainsFunc(e.read, func(old sighting) bool { return old.firstLine == f.firstLine })
		// Two rotations within one tick of the clock make empty files that nothing tells apart.
		tied = tied || !f.hasLines() && slices.ContainsFunc(e.rotated, func(old sighting) bool { return !old.hasLines() && old.modified == f.modified })
	}
	if m.has("copy") {
		return true, !tied
	}
	due := replaced && !m.has("copytruncate") || unread && slices.ContainsFunc(e.rotated, sighting.hasLines)
	if live := sight(m.config.Log); m.has("copytruncate") && live.modified != e.live.modified {
		// A file with only a header passes for an early copy of a live file that has one.
		onlyHeaders := live.hasLines() && !slices.ContainsFunc(m.sightRotated(), func(f sighting) bool { return !f.onlyHeader })
		return true, !tied && !onlyHeaders
	}
	return due, due && !tied
}

// poll polls, and fails if the alarm is not as predicted.
func (m *alarmModel) poll() error {
	m.t.Helper()
	var may, must, began bool
	var ship *shipper
	var looked time.Time
	if m.ship != nil {
		looked = m.ship.looked
	}
	if looked.IsZero() {
		may, must = m.predict()
	}
	var live sighting
	if !m.rotating {
		live = sight(m.config.Log)
	}
	during := m.during
	m.during = func() bool {
		ship, began = m.ship, began || m.ship.reading != nil
		return during()
	}
	err := m.world.poll()
	m.during = during
	began = began || m.ship != nil
	finished := ship != nil && !ship.looked.Equal(looked)

	alarms := strings.Count(m.log.String(), "have vanished")
	raised := alarms - m.alarms
	if raised > 1 || raised == 1 && !may || raised == 0 && must && began {
		m.t.Fatalf("%d alarms on day %d (rotating: %t), where it may come: %t, and must: %t; last seen: %+v\n%s", raised, m.day, m.rotating, may, must, m.empty, &m.log)
	}
	m.alarms = alarms
	if raised == 1 {
		m.t.Log("an alarm that had to come:", must)
		m.empty = nil
	}

	switch {
	case !began:
	case m.rotating && finished && m.outgoing.hasLines() && !(m.outgoing.onlyHeader && m.lossy):
		m.empty = nil
	case m.rotating && finished:
		m.empty = &emptyLog{day: m.day, raced: true, live: m.outgoing}
	case m.rotating && m.empty != nil:
		m.empty.raced = true
	case m.rotating:
	case live.hasLines():
		m.empty = nil
	case finished:
		m.empty = &emptyLog{day: m.day, live: live, rotated: m.sightRotated(), read: m.sightRotated()}
	case m.empty != nil:
		m.empty.read = append(m.empty.read, m.sightRotated()...)
	}
	return err
}

// One rotation loses nothing, and two that keep one file lose a day. They leave the same names and the same bytes, and
// no file that the shipper has seen. So a shipper that admits the loss must raise the alarm after both.
func TestALossCanLookLikeOneRotation(t *testing.T) {
	var folders [2]map[string]string
	for lostDays := range folders {
		w := newWorld(t)
		w.expectAll()
		w.stop()
		seen, err := os.Open(w.config.Log)
		w.must(err)
		defer seen.Close()
		for range lostDays {
			w.write("1 /lost 1\n")
			w.logrotate("rotate 1", "create", "compress")
		}
		w.write("2 /a 1\n")
		w.logrotate("rotate 1", "create", "compress")
		if deleted(seen) == nil {
			t.Fatal("the file that the shipper saw is still there")
		}
		paths, _ := filepath.Glob(w.path("*"))
		folders[lostDays] = map[string]string{}
		for _, path := range paths {
			folders[lostDays][filepath.Base(path)] = sight(path).firstLine
		}
		if lostDays > 0 {
			w.must(w.poll())
			w.expectAdmitted(true)
		}
	}
	if !reflect.DeepEqual(folders[0], folders[1]) {
		t.Errorf("the folders differ: %q", folders)
	}
}

// The sample of TestRealLogrotate seldom meets an alarm that is due. Here the shipper is away for each pair of nights, with and without lines.
func TestTheAlarmComesExactlyWhenItIsDue(t *testing.T) {
	for _, mode := range []string{"create", "copytruncate", "copy", "renamecopy"} {
		for _, packing := range []string{"nocompress", "compress", "delaycompress"} {
			t.Run(mode+", "+packing, func(t *testing.T) {
				t.Parallel()
				options := []string{"rotate 2", mode, strings.TrimPrefix(packing, "delay"), packing}
				for busy := range 8 {
					w := newWorld(t)
					m := &alarmModel{world: w, keeps: 2, has: func(option string) bool { return slices.Contains(options, option) }}
					for day := range 3 {
						if day == 1 {
							w.must(m.poll())
							w.stop()
						}
						if busy>>day&1 == 1 {
							w.writeLines("/a", 2)
						}
						w.logrotate(options...)
						m.day++
					}
					w.must(m.poll())
					w.expectCounted()
					w.expectAdmitted(m.alarms > 0)
				}
			})
		}
	}
}
