package ship

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// oldWorld has what the release that wrote a version of the outbox left: the outbox, the log's
// three files, and in sent.json the batches that its branch took.
func oldWorld(t *testing.T, version int) *world {
	w := newWorld(t)
	packed, err := os.Open(fmt.Sprintf("testdata/outbox-%d.tar.gz", version))
	w.must(err)
	defer packed.Close()
	plain, err := gzip.NewReader(packed)
	w.must(err)
	dir := filepath.Dir(w.config.Log)
	w.must(os.Mkdir(w.config.Dir, 0o700))
	for files := tar.NewReader(plain); ; {
		file, err := files.Next()
		if err == io.EOF {
			break
		}
		w.must(err)
		if file.Typeflag == tar.TypeReg {
			data, err := io.ReadAll(files)
			w.must(errors.Join(err, os.WriteFile(filepath.Join(dir, file.Name), data, 0o600)))
		}
	}
	var sent [][4]string
	data, err := os.ReadFile(filepath.Join(dir, "sent.json"))
	w.must(errors.Join(err, json.Unmarshal(data, &sent)))
	for _, s := range sent {
		w.applied = append(w.applied, applied{producer: s[0], body: s[1], lines: s[2], bookmark: s[3]})
	}
	w.want, w.clock = w.counted(), time.Date(2027, 1, 1, 9, 1, 0, 0, time.UTC)
	return w
}

func TestAnOldOutboxIsMigratedWithNoGap(t *testing.T) {
	t.Parallel()
	for version := 1; version <= 4; version++ {
		for name, before := range map[string]func(w *world){
			"in place":                func(*world) {},
			"its last batch not sent": func(w *world) { w.restore(w.applied[:len(w.applied)-1]) },
			"on the way to a spool": func(w *world) {
				old := w.config.Log
				w.moveToSpool()
				w.expectError(w.poll(), "--moved-from")
				w.config.MovedFrom = old
			},
		} {
			t.Run(fmt.Sprintf("version %d %s", version, name), func(t *testing.T) {
				w := oldWorld(t, version)
				w.serve("/unread", 5)
				before(w)
				w.serve("/new", 5)
				w.expectExact()
				if _, err := os.Stat(filepath.Join(w.config.Dir, oldFile)); !errors.Is(err, fs.ErrNotExist) || len(w.namesakes().Batches) != 1 {
					t.Errorf("the old outbox: %v; the producers: %v", err, w.namesakes().Batches)
				}
				w.kill()
				w.restore(nil)
				delete(w.want, "/missing") // only version 1 counted errors
				w.expectExact()
			})
		}
	}
}

func TestAnOldOutboxsBatchesAreSentWithTheirTimes(t *testing.T) {
	for _, labelled := range []bool{true, false} {
		w := oldWorld(t, 4)
		w.must(w.read())
		for o, index := w.ship.outbox, uint64(2); !labelled && index <= o.current().Last; index++ { // as it was first converted
			b, err := o.get(index)
			w.must(errors.Join(err, o.extend(o.segmentOf(index), o.appendFrame(nil, index, storedBatch{Batch: b.Batch})), o.save(o.state)))
		}
		w.restore(nil)
		w.expectExact()
		for _, a := range w.backup() {
			lines := a.described()
			known := lines.Ended.Within(w.clock.Unix()-3600, w.clock.Unix())
			unknown := lines.Ended[0] == 1 && lines.Ended[1] >= time.Now().Unix()-60
			if len(a.rows()) > 1 && (!lines.DatedLater || known != labelled || unknown == labelled) {
				t.Errorf("labelled: %t; a batch says %s", labelled, a.lines)
			}
		}
	}
}

func TestAnOldOutboxWhoseLogWasRotatedIsMigratedWithAGap(t *testing.T) {
	w := oldWorld(t, 4)
	w.serve("/unread", 5)
	w.rotate(".0")
	w.compress(".0")
	w.serve("/new", 5)
	w.expectGap("rotated while")
	w.expectCounted()
}

// An old outbox has no checksums, so only the log and the branch can show its damage.
//
//test:heavy
func TestAFlippedBitInAnOldOutboxCountsNothingTwice(t *testing.T) {
	t.Parallel()
	for bit := range 8 {
		t.Run(fmt.Sprint("bit ", bit), func(t *testing.T) {
			t.Parallel()
			flipInOldOutbox(oldWorld(t, 4), bit)
		})
	}
}

func flipInOldOutbox(w *world, bit int) {
	w.serve("/new", 5)
	path, backup := filepath.Join(w.config.Dir, oldFile), w.backup()
	data, err := os.ReadFile(path)
	w.must(err)
	for at := bit; at < len(data); at += 8 {
		if data[at] == 0 || at%tier.Size(127, 3) != 0 && at%4096 > tier.Size(0, 128) {
			continue
		}
		w.loseOutbox()
		w.restore(backup)
		w.confessed = false
		w.said.Reset()
		data[at] ^= 1 << bit
		w.must(errors.Join(os.Mkdir(w.config.Dir, 0o700), os.WriteFile(path, data, 0o600)))
		data[at] ^= 1 << bit
		fmt.Fprintln(&w.said, "a flip in byte", at)
		err := w.poll()
		w.expectNoneTwice()
		if err == nil && len(w.gaps()) == 0 && !w.confessed {
			w.expectCounted()
		}
	}
}

// The fixture's log is a copy, with other inodes, and so a gap.
func TestAnOutboxOfVersion5GoesOn(t *testing.T) {
	w := oldWorld(t, 5)
	w.restore(nil)
	w.serve("/new", 5)
	w.must(w.poll())
	w.expectCounted()
	if w.confessed {
		t.Error("a stored batch could not be read")
	}
}

func TestAConvertedOutboxLeavesErrorsToTheProducerThatHadThem(t *testing.T) {
	w := oldWorld(t, 4)
	w.config.Optional = true
	w.must(w.read())
	// By the second reply the shipper itself has counted the other.
	for _, counted := range [][]string{{"requests", "errors_4xx"}, {"requests", "errors_4xx", "errors_5xx"}} {
		branch := client.Namesakes{Counters: []string{"requests", "errors_4xx", "errors_5xx"}, Counted: counted}
		w.must(w.ship.sender.shunOthersCounters(&branch))
		if got := fmt.Sprint(branch.Counters); got != "[requests errors_5xx]" {
			t.Errorf("it would send %s", got)
		}
	}
}

func TestANewOutboxLeavesOutTheCountersThatTheLastOneDid(t *testing.T) {
	var last state
	last.Shunned = []string{"errors_4xx"}
	last.Position.Skipped.add(1e9, 2e9)
	w := newWorld(t)
	w.config.Optional = true
	w.must(w.read())
	for _, bookmark := range []string{last.bookmark(label{Latest: 2e9, Tag: 1}), ""} {
		branch := client.Namesakes{Counters: []string{"requests", "errors_4xx"}, Bookmark: bookmark}
		w.must(w.ship.sender.shunOthersCounters(&branch))
		if got := fmt.Sprint(branch.Counters); got != "[requests]" {
			t.Errorf("after %q it would send %s", bookmark, got)
		}
		w.must(w.ship.sender.takeOver(t.Context()))
	}
}
