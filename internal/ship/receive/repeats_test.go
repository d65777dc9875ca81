package receive

import (
	"os"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"
)

func writeAt(path string, data []byte, offset int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.WriteAt(data, offset)
	return err
}

// The largest commit that fails, after the file has wrapped around, neither adds a sum nor costs one.
func TestTheMemoryHasJustTheLastCommittedSums(t *testing.T) {
	dir, at, requests := t.TempDir(), Position{}, uint64(0)
	open := func() *Memory {
		m, isWhole, err := OpenMemory(dir, at, writeAt)
		if err != nil || !isWhole {
			t.Fatal(isWhole, err)
		}
		return m
	}
	countNew := func(m *Memory, at *Position, from, to uint64) int {
		requests++
		r := &Request{Sum: xxh3.Uint128{Hi: requests}}
		for n := from; n < to; n++ {
			r.Records = append(r.Records, Record{Sum: xxh3.Uint128{Hi: 1, Lo: n}})
		}
		sorted, err := m.Sort([]*Request{r}, *at, Past{}, nil)
		if err != nil {
			t.Fatal(err)
		}
		m.Keep(sorted, at)
		return strings.Count(string(sorted.New), "\n")
	}
	const step, end = 100_000, 600_000
	m := open()
	for n := uint64(0); n < end; n += step {
		countNew(m, &at, n, n+step)
	}
	if len(m.records.has) != keptRecords {
		t.Errorf("it has %d sums in memory", len(m.records.has))
	}
	countNew(m, new(at), end, end+MostRecords)
	m = open()
	if n := countNew(m, &at, end-keptRecords-7, end-keptRecords+step); n != 7 {
		t.Errorf("%d of the oldest records are new, and not the 7 that are forgotten", n)
	}
	if n := countNew(m, &at, end-10, end+step); n != step {
		t.Errorf("%d records are new, of %d that were never committed", n, step)
	}
}
