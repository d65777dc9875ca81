package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// These folders were written by dc36fe0, 4c62676, 368bc46 and bae4d86b, with a retention of two hours. Each took 18 batches,
// and has freed slots and given them to new keys. They go on here until all of their files have expired.
func TestFoldersThatHaveForgottenKeysOpen(t *testing.T) {
	t.Parallel()
	for _, dir := range []string{"testdata/format1-retention", "testdata/format3", "testdata/format4", "testdata/format5"} {
		rng, c, m := rand.New(rand.NewPCG(1, 2)), newClock(), new(model)
		batch := func(n int) (lines []line) {
			for i := range 20 {
				lines = append(lines, line{fmt.Sprintf("/%c/%d", 'a'+i%3, 5*n+i*i/4), [2]uint64{uint64(i % 4), 1 << (i + n%18)}})
			}
			c.Store(at(0) + int64(n)*hour/3 + 10)
			m.add(c.Load(), lines)
			return lines
		}
		for n := range 18 {
			batch(n)
		}
		opts := testOptions(newDisk(readImage(dir)), c)
		opts.Retention = 2 * time.Hour
		s := mustOpen(t, opts)
		for n := 18; n < 32; n++ {
			p, thisHour := s.Pin(), c.Load()/hour*hour
			for _, sel := range []item.Selection{{}, {Counter: 1, Prefix: "/b"}, {Since: thisHour - hour}, {Counter: 1, Since: thisHour - hour, Until: thisHour}} {
				if err := m.check(rng, p, sel); err != nil {
					t.Fatalf("%s after %d batches: %v", dir, n, err)
				}
			}
			p.Close()
			mustSend(t, s, "p", uint64(n+1), batch(n)...)
			settle(s)
			s = reopen(t, s)
		}
	}
}

// 4c62676 wrote this folder. With two chunks, the order of a file's blocks matters.
func TestAFolderOfFormat3WithTwoChunksOpens(t *testing.T) {
	t.Parallel()
	rng, c, m := rand.New(rand.NewPCG(1, 2)), newClock(), new(model)
	for n := range 3 {
		var lines []line
		for i := n * 2000; i < rows.ChunkSlots+10; i++ {
			lines = append(lines, line{fmt.Sprint(i), [2]uint64{uint64(1 + i%3), uint64(1 + i%5 + n)}})
		}
		c.Store(at(int64(n)) + 10)
		m.add(c.Load(), lines)
	}
	p := mustOpen(t, testOptions(newDisk(readImage("testdata/format3-chunks")), c)).Pin()
	for _, sel := range []item.Selection{{}, {Counter: 1, Since: at(2)}, {Since: at(1), Until: at(2)}} {
		wantError(t, m.check(rng, p, sel), nil)
	}
}

// 4c62676 wrote this folder. It gained "errors" after batch 2, which its state says, and batch 4 left out bytes_saved, which its log says.
func TestWhatAnOlderReleaseKnewOfItsCountersIsKept(t *testing.T) {
	c := newClock()
	opts := testOptions(newDisk(readImage("testdata/format3-added")), c)
	opts.Counters = append(item.TrafficCounters(), "errors")
	s := mustOpen(t, opts)
	for range 3 {
		for counter, want := range []item.Span{{}, {1, 4}, {1, 5}, {1, 5}, {1, 2}} {
			if got := s.Pin().Coverage().Omission(counter).LeftOut; got != want {
				t.Errorf("at seq %d, %s is left out of %v, want %v", s.published().Seq, opts.Counters[counter], got, want)
			}
		}
		c.Add(step)
		sendNaming(t, s, 0b11111, "/a", 1, 1, 1, 1, 1)
		settle(s)
		s = reopen(t, s)
	}
}

// 368bc46 and bae4d86b wrote these folders. Each was restored with one batch of p, q and r. Since then
// q has called, and p has replayed batch 2 of 4. Format 5 has a claim of p's batch 3, and was shown
// the gap by batch 4. It has all that in its log, or in its state.
func TestAnUpgradeLeavesABranchAsFarBehind(t *testing.T) {
	for dir, hasClaim := range map[string]bool{"format4-behind": false, "format5-behind": true, "format5-behind-saved": true} {
		for _, third := range []uint64{1, 9} {
			c := newClock()
			c.Add(hour)
			s := mustOpen(t, testOptions(newDisk(readImage("testdata/"+dir)), c))
			wantError(t, s.Vouch(nil), nil)
			if h := s.Health(); !maps.Equal(h.Owed, map[string]uint64{"p": 4}) || !slices.Equal(h.Unheard, []string{"r"}) {
				t.Fatalf("%s is %+v", dir, h)
			}
			mustSend(t, s, "r", 2)
			mustSend(t, s, "p", 3, one("/a", third))
			s = reopen(t, s)
			wantBehind(t, s, true)
			mustSend(t, s, "p", 4, one("/a", 1))
			wantBehind(t, s, hasClaim && third != 1)
		}
	}
}

func TestABatchFromBeforeFormat5IsTooOldToCompare(t *testing.T) {
	s := mustOpen(t, testOptions(newDisk(readImage("testdata/format4-behind")), newClock()))
	_, err := send(s, "q", 2, one("/a", 1))
	if gap, ok := errors.AsType[*SkipError](err); !ok || *gap != (SkipError{Expected: 3, TooOld: true}) {
		t.Errorf("got %v", err)
	}
}

func TestKeysThatFormat5SaysEarlierBatchesLackedAreInNoExactWindow(t *testing.T) {
	m := newShop(t)
	m.wait(1)
	mustSend(t, m.s, "p", 1, one("/a", 1))
	m.wait(6)
	wantError(t, m.s.alone(func(g *group) {
		var e manifest.Event
		wantError(t, json.Unmarshal([]byte(`{"naming":{"left_out":3,"lacks_keys":true,"lacked_keys":true}}`), &e), nil)
		g.addEvent(e)
		g.cutBeforeBatch(g.rows.Slots(), nil)
		g.entries = append(g.entries, manifest.BatchHeader{Seq: 2, At: g.now, Producer: "p", Number: 2}.Append(nil))
	}), nil)
	m.restart()
	m.wait(11)
	mustSend(t, m.s, "p", 3, one("/a", 4))
	m.wantLines(minutes(0), minutes(5), 1, item.CountersFull)
	m.wantLines(minutes(10), 0, 4, 0)
}

// It was restored beside its note, which has p's batches up to 3. A log's batch came ten minutes late, with a gap.
func TestAFolderOfFormat6Opens(t *testing.T) {
	m := newShop(t)
	m.Store(minutes(12))
	m.opts.FS = newDisk(readImage("testdata/format6"))
	m.restart()
	if h := m.s.Health(); !maps.Equal(h.Owed, map[string]uint64{"p": 3}) || len(h.Unheard) > 0 {
		t.Fatalf("it is %+v", h)
	}
	must(send(m.s, "p", 3, one("/a", 1)))
	wantBehind(t, m.s, false)
	m.wantLines(0, 0, 13, item.LinesLost)
}

// format7Batch returns the nth batch of the folder of format 7. A third of its keys have no misses.
func format7Batch(n int) map[string][]uint64 {
	batch := map[string][]uint64{}
	for i := range 20 {
		batch[fmt.Sprintf("/%c/%d", 'a'+i%3, 5*n+i*i/4)] = []uint64{uint64(1 + i%4), 1 << (i + n%18), uint64(i % 3), uint64(i % 3 * n)}
	}
	return batch
}

// fa30eee2 wrote this folder, with four counters and 20 keys of memory. It took a batch in each of 11 hours,
// and has a twelfth in its log. Here it gains the counters of errors, and goes on until its runs have been merged.
func TestAFolderOfFormat7WithATailOpensAndGainsTheErrors(t *testing.T) {
	t.Parallel()
	c := newClock()
	c.Store(at(11) + 10)
	opts := smallMemory(newDisk(readImage("testdata/format7")), c, 20)
	opts.Counters, opts.limits.denseCounters = nil, defaultLimits.denseCounters
	s := mustOpen(t, opts)
	oldest := s.editions.now.Load().editionInfo.Runs[0].Number
	var batches []map[string][]uint64
	for n := range 60 {
		batch := format7Batch(n % 30)
		batches = append(batches, batch)
		if n < 12 {
			continue
		}
		c.Store(at(int64(n)) + 10)
		b := s.NewBatch("p", uint64(n+1))
		for key, values := range batch {
			batch[key] = append(values, values[0]/4, values[2]/2*values[0])
			must(0, b.Add([]byte(key), batch[key]))
		}
		must(s.Apply(t.Context(), b))
		settle(s)
		if n%12 != 0 && n != 59 {
			continue
		}
		s = reopen(t, s)
		p := s.Pin()
		for counter := range item.DefaultCounters() {
			for first, since := range map[int]int64{0: 0, n - 7: at(int64(n - 7))} {
				want := map[item.ID]uint64{}
				for _, batch := range batches[first:] {
					for key, values := range batch {
						if counter < len(values) && values[counter] > 0 {
							want[testSecret.ID([]byte(key))] += values[counter]
						}
					}
				}
				table := must(p.Select(item.Selection{Counter: counter, Since: since}))
				if got := maps.Collect(table.Above(0)); !maps.Equal(got, want) {
					t.Fatalf("after batch %d, counter %d since batch %d has %v, want %v (%v)", n, counter, first, got, want, table.Err())
				}
			}
			if got := p.Coverage().Omission(counter).LeftOut; (got == item.Span{1, 12}) != (counter >= 4) {
				t.Errorf("counter %d is left out of %v", counter, got)
			}
		}
		p.Close()
	}
	if s.editions.now.Load().editionInfo.Runs[0].Number == oldest {
		t.Error("the oldest run has not been merged")
	}
}

// 4b159d91 wrote this folder. It would pass over the events and fields of format 9, so it must refuse a folder that has any.
func TestAFolderOfFormat8OpensAndIsThenOfALaterOne(t *testing.T) {
	d, c := newDisk(readImage("testdata/format8")), newClock()
	c.Store(at(2) + 20)
	opts := testOptions(d, c)
	opts.limits = defaultLimits
	s := mustOpen(t, opts)
	wantError(t, s.Keep("feeds", "nginx"), nil)
	newest := d.files()[disk.FileName(disk.LogKind, s.logEnd.Segment)]
	if format := newest[len(disk.Magic)]; format <= 8 {
		t.Errorf("a text is in a log of format %d", format)
	}
	s = reopen(t, s)
	wantValue(t, s, "/a", 0, 0, 15)
	wantValue(t, s, "/a", at(1), at(2), 2)
}
