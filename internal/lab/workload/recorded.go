package workload

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// recorded is real counts. They are loaded as they are, and live updates draw
// each branch's keys in proportion to their requests. All keys are in one pool.
type recorded struct {
	spec     Spec
	keys     []string
	items    map[string]Item
	branches []recording
}

type recording struct {
	weight float64
	rows   []Update
	// requests[i] sums the requests of rows[:i+1].
	requests []uint64
	// places has those of each item's rows.
	places map[Item][]int
	cache  cache
}

func readRecorded(spec Spec) (*recorded, []Branch, error) {
	paths, _ := filepath.Glob(filepath.Join(spec.Data, "*.tsv"))
	if len(paths) == 0 {
		return nil, nil, fmt.Errorf("%s holds no .tsv file: it needs one for each branch", spec.Data)
	}
	d := &recorded{spec: spec, items: map[string]Item{}}
	total := 0.0
	for _, path := range paths {
		rec, err := d.read(path)
		if err != nil {
			return nil, nil, err
		}
		d.branches = append(d.branches, rec)
		total += rec.weight
	}
	branches := make([]Branch, len(paths))
	for i, path := range paths {
		rec := &d.branches[i]
		rec.weight *= float64(len(paths)) / total
		branches[i] = Branch{
			Name:        strings.TrimSuffix(filepath.Base(path), ".tsv"),
			Weight:      rec.weight,
			Shelves:     []Shelf{{chainWide, len(d.keys)}},
			LoadBatches: uint64((len(rec.rows) + loadRows - 1) / loadRows),
		}
	}
	return d, branches, nil
}

func (d *recorded) read(path string) (recording, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return recording{}, err
	}
	rec := recording{places: map[Item][]int{}, cache: newCache(d.spec.Seed, len(d.branches))}
	var sum uint64
	for line := range strings.Lines(string(text)) {
		key, values, _ := strings.Cut(strings.TrimRight(line, "\r\n"), "\t")
		first, second, _ := strings.Cut(values, "\t")
		requests, err1 := strconv.ParseUint(first, 10, 50)
		bytes, err2 := strconv.ParseUint(second, 10, 50)
		if key == "" || err1 != nil || err2 != nil {
			return recording{}, fmt.Errorf("%s:%d: a row must be a key, its requests and its bytes, with tabs between", path, len(rec.rows)+1)
		}
		it, known := d.items[key]
		if !known {
			it = NewItem(chainWide, len(d.keys))
			d.items[key], d.keys = it, append(d.keys, key)
		}
		sum += requests
		u := Update{it, Values{requests, bytes}}
		if requests > 0 {
			rec.cache.countLoadedMisses(&u, bytes/requests, uint64(len(rec.rows)/loadRows))
		}
		rec.places[it] = append(rec.places[it], len(rec.rows))
		rec.rows, rec.requests = append(rec.rows, u), append(rec.requests, sum)
	}
	if sum == 0 {
		return recording{}, fmt.Errorf("%s counts no request: remove it", path)
	}
	rec.weight = float64(sum)
	return rec, nil
}

func (d *recorded) load(rows []Update, branch int, n uint64) []Update {
	rest := d.branches[branch].rows[n*loadRows:]
	return append(rows, rest[:min(loadRows, len(rest))]...)
}

func (d *recorded) loaded(branch int, it Item, first, end uint64) (sum Values) {
	rec := &d.branches[branch]
	for _, place := range rec.places[it] {
		if n := uint64(place / loadRows); first <= n && n < end {
			sum.Add(rec.rows[place].Values, 1)
		}
	}
	return sum
}

func (d *recorded) live(rows []Update, branch int, n uint64) []Update {
	rec := &d.branches[branch]
	r := newStream(d.spec.Seed, forLive, uint64(branch)).fork(n)
	for range d.spec.batchRows(rec.weight, &r) {
		i, _ := slices.BinarySearch(rec.requests, 1+r.next()%rec.requests[len(rec.requests)-1])
		row := rec.rows[i]
		rows = append(rows, Update{row.Item, Values{1, row.Values[1] / row.Values[0]}})
	}
	return rows
}

func (d *recorded) appendKey(b []byte, it Item) []byte { return append(b, d.keys[it.Rank()]...) }

func (d *recorded) item(key string) (Item, bool) {
	it, ok := d.items[key]
	return it, ok
}

// prefixes returns the directories up to three deep. A key that is in none has
// its first three characters stand for them.
func (d *recorded) prefixes() []string {
	widths := map[string]float64{}
	for _, key := range d.keys {
		plain, depth := !strings.Contains(key[1:], "/"), 0
		for end := 1; end < len(key) && depth < 3; end++ {
			if plain && utf8.RuneStart(key[end]) || end > 1 && key[end-1] == '/' {
				widths[key[:end]]++
				depth++
			}
		}
	}
	return widestFirst(widths)
}
