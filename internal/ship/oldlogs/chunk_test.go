package oldlogs

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

// mixedLog has about so many chunks of requests and errors, and now and then a line that cannot be read.
func mixedLog(chunks int) (text []byte) {
	random, at := rand.New(rand.NewPCG(1, 2)), time.Date(2020, 12, 1, 0, 0, 0, 0, time.UTC)
	for len(text) < chunks*chunkBytes {
		at = at.Add(100 * time.Millisecond)
		text = fmt.Appendf(text, `192.0.2.1 - - [%s] "GET /img/%d.jpg HTTP/1.1" %d %d "-" "curl/8" cache=%s content_type=image/%d`+"\n", at.Format("02/Jan/2006:15:04:05 -0700"),
			random.IntN(1e5), []int{200, 200, 200, 502}[random.IntN(4)], random.IntN(1e6), []string{"HIT", "MISS"}[random.IntN(2)], random.IntN(3))
		if random.IntN(5000) == 0 {
			text = append(text, "a torn/line\n"...)
		}
	}
	return text
}

func describe(key string, values []uint64, others *accesslog.Others, at, end int64, sum uint64) string {
	return fmt.Sprint(key, values, *others, at, end, sum)
}

func surveyed(t testing.TB, stored []byte, rules accesslog.Rules, s *spill) []*file {
	path := filepath.Join(t.TempDir(), "access.log")
	if err := os.WriteFile(path, stored, 0o600); err != nil {
		t.Fatal(err)
	}
	files, err := survey(t.Context(), []string{path}, rules, s)
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestLinesAreThoseOfOneParserWhateverRoomThereIsToKeepThem(t *testing.T) {
	t.Parallel()
	text, rules := mixedLog(12), accesslog.Rules{Counters: item.DefaultCounters()}
	parser, _ := accesslog.NewParser(rules)
	parser.CountsOthers = true
	var want []string
	var start int
	var unreadable int64
	for r := range parser.Records(text) {
		if r.Kind == accesslog.Traffic {
			want = append(want, describe(r.Key, r.Values, r.Others, r.Ended.Unix(), int64(r.End), xxh3.Hash(text[start:r.End])))
		} else {
			unreadable++
		}
		start = r.End
	}
	if unreadable == 0 || !strings.Contains(want[len(want)-1], "image/") {
		t.Fatalf("%d lines are unreadable, and the last is %s", unreadable, want[len(want)-1])
	}
	for name, c := range map[string]struct {
		dir    string
		room   int64
		isKept bool
	}{"enough": {t.TempDir(), 1 << 30, true}, "too little": {t.TempDir(), chunkBytes, false}, "no folder": {t.TempDir() + "/absent", 0, false}} {
		s := newSpill(c.dir)
		defer s.close()
		s.room = c.room
		files := surveyed(t, text, rules, s)
		if left, _ := os.ReadDir(c.dir); len(left) > 0 || (files[0].kept != nil) != c.isKept {
			t.Errorf("%s: kept is %v, and the folder has %v", name, files[0].kept != nil, left)
		}
		var got []string
		var gaps int64
		err := merge(t.Context(), files, rules, func(_ *file, l *line) error {
			gaps += l.unreadable
			if l.cause == nil {
				got = append(got, describe(l.key, l.values[:len(rules.Counters)], l.others, l.at, l.end, l.sum))
			}
			return nil
		}, func(int64) {})
		if err != nil || !slices.Equal(got, want) || gaps != unreadable {
			t.Errorf("%s: got %d lines, %d unreadable and %v, want %d and %d", name, len(got), gaps, err, len(want), unreadable)
		}
	}
}

func TestDamageToALogOrToItsKeptLinesEndsTheImport(t *testing.T) {
	t.Parallel()
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(mixedLog(4))
	_ = w.Close()
	rules := accesslog.Rules{Counters: []string{"requests"}}
	for want, stored := range map[string][]byte{"unexpected EOF": packed.Bytes()[:packed.Len()*3/4], "it is damaged": packed.Bytes()} {
		s := newSpill(t.TempDir())
		defer s.close()
		files, lines := surveyed(t, stored, rules, s), 0
		if len(stored) == packed.Len() {
			_, _ = s.file.WriteAt([]byte("damage"), s.used.Load()/2)
		}
		err := merge(t.Context(), files, rules, func(*file, *line) error { lines++; return nil }, func(int64) {})
		if err == nil || !strings.Contains(err.Error(), want) || lines == 0 {
			t.Errorf("got %v after %d lines, want %q", err, lines, want)
		}
	}
}

// BenchmarkLogToBatch times all that an import does but for sending.
func BenchmarkLogToBatch(b *testing.B) {
	text, rules, lines := mixedLog(200), accesslog.Rules{Counters: item.DefaultCounters()}, 0
	for b.Loop() {
		s, batch := newSpill(b.TempDir()), client.NewLogBatch(0, rules.Counters...)
		err := merge(b.Context(), surveyed(b, text, rules, s), rules, func(_ *file, l *line) error {
			lines++
			if l.cause != nil {
				return nil
			}
			l.others.AddTo(batch, l.values[:len(rules.Counters)])
			return batch.Add(l.key, l.values[:len(rules.Counters)]...)
		}, func(int64) {})
		s.close()
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(lines), "ns/line")
}
