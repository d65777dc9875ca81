package ship

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
)

// A branch that has lost its disk is sent all that the outbox has, which shows what that is.
func TestAnOutboxKeepsClientsOnlyAsLongAsTheFleetDoes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		keepFor := func(retention time.Duration) {
			w.fleet.SettingsVersion++
			w.fleet.PersonalSeconds = int64(retention.Seconds())
			w.must(w.poll())
		}
		wantClients := func(want int) {
			t.Helper()
			for range 5 { // each poll deletes from one segment
				w.must(w.poll())
			}
			w.restore(nil)
			w.expectExact()
			with := slices.DeleteFunc(w.backup(), func(a applied) bool { return !strings.Contains(a.others, "client\t") })
			if len(with) != want {
				t.Fatalf("%d batches have clients, want %d", len(with), want)
			}
		}
		w.serve("/off", 1)
		wantClients(0)
		keepFor(48 * time.Hour)
		for _, key := range []string{"/first", "/second"} {
			w.clock = time.Now()
			w.serve(key, 1)
			w.expectExact()
			time.Sleep(23 * time.Hour)
		}
		wantClients(2)
		time.Sleep(26 * time.Hour)
		wantClients(0)
		w.clock = time.Now()
		w.serve("/third", 1)
		wantClients(1)
		keepFor(0)
		wantClients(0)
		w.kill()
		w.serve("/last", 1)
		wantClients(0)
	})
}

// storedClients counts the frames of the outbox that have the world's client.
func (w *world) storedClients() (n int) {
	segments, err := listSegments(w.config.Dir)
	w.must(err)
	for _, s := range segments {
		data, err := os.ReadFile(s.path(w.config.Dir))
		w.must(err)
		for c := newCodec(); len(data) > 0; {
			b, err := c.unpack(data)
			w.must(err)
			if plain, _ := b.MarshalBinary(); bytes.Contains(plain, []byte("10.0.0.17")) {
				n++
			}
			_, length := frameAt(data)
			data = data[length:]
		}
	}
	return n
}

// stopAt stops the shipper, and dates its segments. Files have the real time, which is far ahead of a test's.
func (w *world) stopAt(written time.Time) {
	w.kill()
	segments, _ := listSegments(w.config.Dir)
	for _, s := range segments {
		w.must(os.Chtimes(s.path(w.config.Dir), time.Time{}, written))
	}
}

// expire runs ExpirePersonal, which reaches the world's branch only at the shipper's URL.
func (w *world) expire() {
	w.must(ExpirePersonal(w.t.Context(), w.config.Dir, func(server string) (*client.Client, error) {
		if server != w.config.Branch {
			return nil, errors.New("no branch is there")
		}
		return client.New(client.Config{Servers: []string{"http://branch"}, Transport: w.modelBranch})
	}, w.config.Logger))
}

func TestClientsLeaveAnOutboxByTheTimeOfTheirLines(t *testing.T) {
	t.Parallel()
	for _, stopped := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.fleet.SettingsVersion, w.fleet.PersonalSeconds = 1, 48*3600
			w.must(w.poll())
			for _, age := range []time.Duration{20 * 24, 40, 20, 0} {
				w.clock = time.Now().Add(-age*time.Hour - time.Minute)
				w.serve("/a", 1)
				w.expectExact()
			}
			for _, step := range []struct {
				hours time.Duration
				want  int
			}{{0, 3}, {7, 3}, {3, 2}, {20, 1}, {20, 0}} {
				if stopped {
					w.stopAt(w.clock)
				}
				time.Sleep(step.hours * time.Hour)
				w.expire()
				for i := 0; i < 3 && !stopped; i++ {
					w.must(w.poll())
				}
				if got := w.storedClients(); got != step.want {
					t.Fatalf("stopped: %v: after %d more hours %d batches have the client, want %d", stopped, step.hours, got, step.want)
				}
			}
			w.serve("/b", 1)
			w.restore(nil)
			w.expectExact()
		})
	}
}

func TestAnOutboxThatMissedAShorterSettingDeletesWhatThatWouldHave(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.fleet.SettingsVersion, w.fleet.PersonalSeconds = 1, 48*3600
		w.must(w.poll())
		w.serve("/a", 1)
		w.expectExact()
		had := w.storedClients()
		w.fleet.SettingsVersion, w.fleet.PersonalSince = 3, time.Now().Unix()
		for range 4 {
			w.must(w.poll())
		}
		if has := w.storedClients(); had != 1 || has != 0 {
			t.Errorf("%d batches had the client, and %d still have", had, has)
		}
	})
}

func TestAStoppedShippersOutboxHearsThatTheSettingIsGone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.config.Branch, w.fleet.SettingsVersion, w.fleet.PersonalSeconds = "http://branch", 1, 48*3600
		w.must(w.poll())
		w.serve("/a", 1)
		w.expectExact()
		w.stopAt(time.Now())
		w.expire()
		had := w.storedClients()
		w.fleet.SettingsVersion, w.fleet.PersonalSeconds = 2, 0
		w.expire()
		if has := w.storedClients(); had != 1 || has != 0 {
			t.Errorf("%d batches had the client, and %d still have", had, has)
		}
	})
}

func TestClientsOfLinesWithNoPastTimeExpireWhileTheirSegmentGrows(t *testing.T) {
	t.Parallel()
	for _, dated := range []string{"never", "ahead"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.fleet.SettingsVersion, w.fleet.PersonalSeconds = 1, 5*3600
			w.must(w.poll())
			o, times := w.ship.outbox, label{}
			if dated == "ahead" {
				times.Earliest = time.Now().Add(48 * time.Hour).Unix()
			}
			w.clock = time.Now()
			w.serve("/a", 1)
			w.must(w.read())
			b, err := o.get(o.current().Last)
			w.must(err)
			w.must(o.commit(nil, storedBatch{b.Batch, times}))
			for _, want := range []int{2, 2, 0} {
				time.Sleep(2*time.Hour + time.Minute)
				w.must(o.commit(nil, storedBatch{b.WithoutPersonal(), times}))
				w.must(w.read())
				if got := w.storedClients(); got != want {
					t.Fatalf("dated %s: at %v, %d batches have the client, want %d", dated, time.Now(), got, want)
				}
			}
		})
	}
}
