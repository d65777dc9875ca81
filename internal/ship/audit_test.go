package ship

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	bolt "go.etcd.io/bbolt"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// An oldShipper stands before a real branch. While old is set, it takes from each batch what earlier builds did not say.
type oldShipper struct {
	old, told atomic.Bool
}

func (o *oldShipper) RoundTrip(r *http.Request) (*http.Response, error) {
	if o.old.Load() {
		r.Header.Del(client.LacksKeysHeader)
	} else if r.Header.Get(client.LackedKeysHeader) == "true" {
		o.told.Store(true)
	}
	return http.DefaultTransport.RoundTrip(r)
}

// upgradeAfter ships some batches, each with so many lines of a terabyte, and leaves the outbox as 368bc46 would have. It then upgrades,
// and reports whether the branch is told that keys were left out.
func upgradeAfter(t *testing.T, logsGone bool, batches ...int) (told bool) {
	w, before := newWorld(t), new(oldShipper)
	connect := func() {
		c, err := client.New(client.Config{Servers: []string{w.useEmptyBranch("bytes")}, Transport: before})
		w.must(err)
		w.config.Client = c
	}
	connect()
	before.old.Store(true)
	for _, lines := range batches {
		w.write(strings.Repeat(w.line("/huge", maxLineValue, 1), lines))
		w.writeLines("/a", 1)
		w.expectARunToEndWell()
	}
	w.rename("", ".1")
	w.reopen()
	w.writeLines("/a", 1)
	w.expectARunToEndWell()
	l, err := openOutbox(w.config.Dir)
	w.must(err)
	l.Version, l.Rules[0].Shortens, l.Audited = 3, false, false
	w.must(l.commit(func(tx *bolt.Tx) error { return tx.DeleteBucket(amendmentBucket) }))
	w.must(l.db.Close())
	if !logsGone {
		w.put(".1.gz", pack(".gz", w.content(".1")))
	}
	w.must(os.Remove(w.path(".1")))

	before.old.Store(false)
	w.expectARunToEndWell()
	told = before.told.Swap(false)
	w.writeLines("/a", 1)
	w.expectARunToEndWell()
	if before.told.Load() && !told {
		t.Error("the branch was told only at the second start")
	}
	if told && !logsGone {
		connect()
		w.expectARunToEndWell()
		if !before.told.Load() {
			t.Error("an emptied branch was not told again")
		}
	}
	return told
}

func TestAnUpgradedShipperSaysIfAnEarlierBuildLeftKeysOut(t *testing.T) {
	const full = (item.MaxValue + 1) / maxLineValue
	for name, c := range map[string]struct {
		batches        []int
		logsGone, told bool
	}{
		"no counter was near full":                   {[]int{100, 100}, false, false},
		"none was, and the logs are gone":            {[]int{100, 100}, true, false},
		"a counter filled":                           {[]int{full - 1, 1}, false, true},
		"it filled, and the logs are gone":           {[]int{full - 1, 1}, true, true},
		"one batch had too much":                     {[]int{full + 10}, true, true},
		"a batch was too much for a counter of 2^41": {[]int{2, full - 1}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if told := upgradeAfter(t, c.logsGone, c.batches...); told != c.told {
				t.Errorf("the branch was told: %t", told)
			}
		})
	}
}

// The branch has nothing of the refused lines, and the outbox only their size and sum. So both are as if the lines had been of errors.
func TestAHugeBatchThatAnEarlierBuildLeftOutIsAdmittedWithoutItsLog(t *testing.T) {
	if knownbug.Open(t, 185) {
		return
	}
	if !upgradeAfter(t, true, 2, 1023) {
		t.Error("the branch was not told")
	}
}

func TestAnOutboxThatReplacesAnotherSaysIfACounterIsNearlyFull(t *testing.T) {
	w, before := newWorld(t), new(oldShipper)
	c, err := client.New(client.Config{Servers: []string{w.useEmptyBranch("bytes")}, Transport: before})
	w.must(err)
	w.config.Client, w.config.FromEnd = c, true
	w.expectARunToEndWell()
	w.write(strings.Repeat(w.line("/huge", maxLineValue, 1), 1023))
	w.expectARunToEndWell()
	w.must(os.RemoveAll(w.config.Dir))
	w.expectARunToEndWell()
	if !before.told.Load() {
		t.Error("the branch was not told")
	}
}

// An oldBranch is a real one that, while old is set, says nothing of its room and does not hear that a batch lacks keys.
type oldBranch struct{ oldShipper }

func (o *oldBranch) RoundTrip(r *http.Request) (*http.Response, error) {
	reply, err := o.oldShipper.RoundTrip(r)
	if err != nil || !o.old.Load() {
		return reply, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	changed := *reply
	changed.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(`"room"`), []byte(`"none"`))))
	return &changed, err
}

func TestABranchIsToldOfKeysThatWereLeftOutBeforeItsUpgrade(t *testing.T) {
	for _, c := range [][2]bool{{false, false}, {true, false}, {true, true}} {
		old, forgotten := c[0], c[1]
		w, branch := newWorld(t), new(oldBranch)
		c, err := client.New(client.Config{Servers: []string{w.useEmptyBranch("bytes")}, Transport: branch})
		w.must(err)
		w.config.Client = c
		w.expectARunToEndWell()
		branch.old.Store(old)
		for range 2 {
			w.write(strings.Repeat(w.line("/huge", maxLineValue, 1), 1000))
			w.writeLines("/a", 1)
			w.expectARunToEndWell()
		}
		if forgotten {
			l, err := openOutbox(w.config.Dir)
			w.must(err)
			w.must(l.commit(func(tx *bolt.Tx) error { return tx.DeleteBucket(amendmentBucket) }))
			w.must(l.db.Close())
		}
		branch.old.Store(false)
		w.expectARunToEndWell()
		if told := branch.told.Load(); told != old {
			t.Errorf("the branch was old: %t, and was told: %t", old, told)
		}
	}
}
