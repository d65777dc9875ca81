package store

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// sendClient sends one request of a client, in a log's batch if it has a time.
func sendClient(t *testing.T, s *Store, producer string, number uint64, client string, ended int64) {
	t.Helper()
	b, values := s.NewBatch(producer, number), []uint64{1, 1}
	wantError(t, b.Add([]byte("/a"), values), nil)
	for _, of := range []item.Space{item.Clients, item.Agents} {
		b.NamesOf(of, 3, 0)
		wantError(t, b.AddOf(of, []byte(client), values), nil)
	}
	if ended != 0 {
		b.OfLog(new(endedAt(ended)))
	}
	must(s.Apply(t.Context(), b))
}

// allBytes returns the contents of every file of a store, once it has settled.
func allBytes(s *Store) (all []byte) {
	settle(s)
	settle(s) // the committer may have looked at the time just before the first
	for _, name := range must(s.opts.FS.List(s.opts.Dir)) {
		if file, err := s.opts.FS.Open(s.folder.Path(name)); err == nil {
			all = append(all, must(io.ReadAll(file))...)
			file.Close()
		}
	}
	return all
}

// A clientStory plants addresses in a machine, and knows which of them may still be kept.
type clientStory struct {
	*machine
	rng  *rand.Rand
	kept window.Personal
	// planted has the true time of each address's line. All up to expired have outlived some retention.
	planted map[string]int64
	expired int64
	// ordinary means that no clock has been wrong, and no timed backup restored, so that nothing may go early.
	ordinary bool
	// suspended means that only the wall clock has seen some time pass. Setting it back would then leave no trace of that.
	suspended bool
}

func (st *clientStory) plant() {
	// Keys share their starts on disk, so a search is for the rest.
	address, last := fmt.Sprintf("#%016x", st.rng.Uint64()), st.s.LastPlaced()
	when := st.Load()
	if st.ordinary && st.rng.IntN(2) == 0 { // a backlog, in order
		when = min(max(when-st.rng.Int64N(100*hour), last), when)
	}
	st.planted[address] = when
	sendClient(st.T, st.s, "", 0, fmt.Sprint(len(st.planted), address), when+st.wallError.Load())
}

func (st *clientStory) restore(backUp func(*Store, io.Writer) error) {
	var backup bytes.Buffer
	wantError(st.T, backUp(st.s, &backup), nil)
	st.s.Close()
	st.Add(st.rng.Int64N(30 * hour))
	st.opts.FS = vfs.NewMem()
	must(Restore(st.opts.FS, st.opts.Dir, &backup))
	st.restart()
	wantError(st.T, st.s.AcceptLoss(), nil)
}

func (st *clientStory) step(faults bool) {
	switch n := st.rng.IntN(14); {
	case n < 4:
		st.plant()
	case n < 7:
		st.Add(st.rng.Int64N([]int64{hour, 4 * hour, 30 * hour}[n-4]))
	case n == 7:
		st.meet(0)
		st.suspended = false
	case n == 8:
		st.reboot(st.rng.Int64N(hour))
	case n == 9:
		st.restore(func(s *Store, w io.Writer) error { return s.Backup(st.Context(), w) })
	case n == 10:
		st.kept.Seconds = []int64{0, 5, 24, 72, 72, 200}[st.rng.IntN(6)] * hour
	case !faults:
	case n == 11:
		st.ordinary = false
		st.restore(func(s *Store, w io.Writer) error {
			var backup bytes.Buffer
			err := s.BackupWithoutPersonal(st.Context(), io.MultiWriter(w, &backup))
			for address := range st.planted {
				if bytes.Contains(backup.Bytes(), []byte(address)) {
					st.Fatalf("a timed backup has %s", address)
				}
			}
			return err
		})
	case n == 12 && !st.suspended: // the wall clock is set back, and later right again
		st.ordinary = false
		st.wallError.Store(-st.rng.Int64N(1000 * hour))
		st.plant()
		st.Add(st.rng.Int64N(30 * hour))
		st.check()
		st.wallError.Store(0)
	default: // the machine is suspended, and only its wall clock goes on
		st.ordinary, st.suspended = false, true
		settle(st.s)
		seconds := st.rng.Int64N(30 * hour)
		st.booted.Add(seconds)
		st.Add(seconds)
	}
	st.s.KeepPersonal(st.kept)
}

func (st *clientStory) check() {
	st.expired = max(st.expired, st.Load()-st.kept.Seconds)
	// Answers come first, since they may not wait for the deletion.
	p := st.s.PinFor(st.heard)
	defer p.Close()
	for _, hours := range []int64{0, 1, 4, 20, 49} {
		sel := item.Selection{Space: item.Clients, Since: min(hours, 1) * (st.Load()/hour - hours) * hour}
		table, err := p.Select(sel)
		if err != nil {
			continue
		}
		shown := map[string]bool{}
		for id := range table.Above(0) {
			key, _ := table.Key(id)
			shown[key[len(key)-17:]] = true
		}
		whole := sel.Since != 0 && must(p.Unnamed(sel)).Level(0) == 0
		for address, when := range st.planted {
			if shown[address] && st.hasExpired(address) || !shown[address] && whole && when >= sel.Since && st.ordinary {
				st.Fatalf("a line of %d s ago is shown: %v, in %d hours that are whole: %v; it keeps %+v", st.Load()-when, shown[address], hours, whole, st.kept)
			}
		}
	}
	files := allBytes(st.s)
	for address, when := range st.planted {
		stored := bytes.Contains(files, []byte(address))
		if stored && st.hasExpired(address) || !stored && st.ordinary && when > st.expired+hour {
			st.Fatalf("a line of %d s ago is stored: %v; it keeps %+v", st.Load()-when, stored, st.kept)
		}
	}
}

func (st *clientStory) hasExpired(address string) bool {
	return st.planted[address] < st.Load()-st.kept.Seconds
}

func TestAPlantedAddressIsInNoFileAndNoAnswerOnceItHasExpired(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			st := &clientStory{machine: newShop(t), rng: rand.New(rand.NewPCG(seed, 0)), kept: window.Personal{Seconds: 72 * hour}, planted: map[string]int64{}, ordinary: true}
			st.opts.limits.spaceBytes = 1 << 20
			st.restart()
			st.s.KeepPersonal(st.kept)
			for range 40 {
				st.step(seed%2 == 1)
				st.check()
			}
		})
	}
}

func TestClientsExpireWithNoBatchAndNoCoordinator(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(*machine){
		"time passes":                       func(m *machine) { m.Add(5*hour + 1) },
		"a boot finds an earlier time":      func(m *machine) { m.wallError.Store(-1000 * hour); m.reboot(0) },
		"a shorter setting has been missed": func(m *machine) { m.Add(1) },
	} {
		synctest.Test(t, func(t *testing.T) {
			m := newMachine(t)
			m.reboot(0)
			sendClient(t, m.s, "", 0, "198.51.100.77", 0)
			event(m)
			kept := window.Personal{Seconds: 5 * hour}
			if name == "a shorter setting has been missed" {
				kept.Since = m.Load()
			}
			m.s.KeepPersonal(kept)
			time.Sleep(time.Minute)
			m.s.mu.RLock()
			defer m.s.mu.RUnlock()
			if m.s.saved.spaces.HasPersonal() || m.s.spaces.HasPersonal() {
				t.Errorf("the client is kept after %s", name)
			}
		})
	}
}

func TestALineThatCountsOnArrivalExpiresByItsOwnTime(t *testing.T) {
	m := newShop(t)
	m.s.KeepPersonal(window.Personal{Seconds: hour})
	m.add(0, 1)
	sendClient(t, m.s, "log", 1, "198.51.100.77", m.Load()-50)
	m.Add(hour - 40)
	if bytes.Contains(allBytes(m.s), []byte("198.51.100.77")) {
		t.Error("it has a client that is over an hour old")
	}
}

func TestAReplayWithoutTimesKeepsItsClientsNoLonger(t *testing.T) {
	m := newShop(t)
	m.s.KeepPersonal(window.Personal{Seconds: 5 * hour})
	sendClient(t, m.s, "p", 1, "first", 0)
	m.wait(6 * 60)
	wantError(t, m.s.Owe(map[string]uint64{"p": 2}), nil)
	sendClient(t, m.s, "p", 2, "198.51.100.77", 0)
	if bytes.Contains(allBytes(m.s), []byte("198.51.100.77")) {
		t.Error("it has stored a client that may be six hours old")
	}
}

// b2086de3 wrote the fixture. In hour 30 it took a backlog with a line of hour 0, and one of hour 26.
func TestClientsOfFormat10ExpireByTheirLines(t *testing.T) {
	t.Parallel()
	c := newClock()
	c.Store(at(31))
	s := mustOpen(t, testOptions(newDisk(readImage("testdata/format10-clients")), c))
	for _, hours := range []int64{48, 24, 4} {
		s.KeepPersonal(window.Personal{Seconds: hours * hour})
		files := allBytes(s)
		if older, newer := bytes.Contains(files, []byte("older-client")), bytes.Contains(files, []byte("newer-client")); older != (hours > 31) || newer != (hours > 5) {
			t.Errorf("it keeps %d hours, and has the older client: %v, and the newer: %v", hours, older, newer)
		}
	}
}
