package receive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// A line of these tests is its Unix time, and padding.
func timeOfTestLine(line []byte) time.Time {
	at, _ := strconv.ParseInt(strings.Fields(string(line))[0], 10, 64)
	return time.Unix(at, 0)
}

func holesAfter(requests [][]Record) (holes []Hole) {
	var runs Runs
	now := time.Now()
	for _, records := range requests {
		var s Sorted
		for _, r := range records {
			s.pieces.add(r)
		}
		var lost []Hole
		runs, lost = runs.With(s, timeOfTestLine, now)
		holes = append(holes, lost...)
	}
	_, lost := runs.GiveUp(0, now)
	return append(holes, lost...)
}

// A collector sends three files of one log in any order, and may give a file's new name after its rotation.
func TestAHoleIsFoundJustWhenARequestIsDropped(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var requests [][]Record
		at, isShuffled := int64(1000), seed%2 == 0
		for range 3 {
			offset := int64(0)
			for n := range 6 {
				log := uint64(1)
				if n == 5 && !isShuffled {
					log = 2
				}
				var records []Record
				for range 2 + random.IntN(40) {
					at++
					text := fmt.Sprint(at, " ", strings.Repeat("x", 60+random.IntN(3000)))
					sent, inFile := text, text+[]string{"\n", "\r\n", "  \n\n"}[random.IntN(3)*min(len(records), 1)]
					if len(records) > 0 && random.IntN(9) == 0 {
						sent, inFile = sent+"\uFFFD", "\xe9"+inFile
					}
					records, offset = append(records, Record{Line: []byte(sent), Extent: extentOf(log, offset, []byte(sent))}), offset+int64(len(inFile))
				}
				requests = append(requests, records)
			}
		}
		dropped := requests[6*random.IntN(3)+1+random.IntN(3)]
		if isShuffled {
			random.Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
		}
		if holes := holesAfter(requests); len(holes) > 0 {
			t.Fatalf("seed %d: every line came, but it has the holes %v", seed, holes)
		}
		holes := holesAfter(slices.DeleteFunc(requests, func(r []Record) bool { return &r[0] == &dropped[0] }))
		want := Hole{timeOfTestLine(dropped[0].Line).Unix() - 1, timeOfTestLine(dropped[len(dropped)-1].Line).Unix() + 1}
		// Under a new name, the lines just before the hole are not known to be of the same log.
		if len(holes) != 1 || holes[0].Before != want.Before || holes[0].After > want.After || isShuffled && holes[0] != want {
			t.Fatalf("seed %d: it has the holes %v, and not %v", seed, holes, want)
		}
	}
}

func TestWhichOffsetsShowAHole(t *testing.T) {
	line := []byte("1000 " + strings.Repeat("x", 94))
	for name, c := range map[string]struct {
		offsetOf func(n int64) int64
		hasHole  bool
	}{
		"line numbers":                    {func(n int64) int64 { return n }, false},
		"a text that is part of its line": {func(n int64) int64 { return 200 * n }, false},
		"a start at the log's end":        {func(n int64) int64 { return 5000 + 100*n }, false},
		"more holes than are remembered":  {func(n int64) int64 { return 100 * (n + n/2) }, true},
	} {
		for _, perRequest := range []int{1, 1000} {
			var records []Record
			for n := range int64(2000) {
				records = append(records, Record{Line: line, Extent: extentOf(1, c.offsetOf(n), line)})
			}
			if holes := holesAfter(slices.Collect(slices.Chunk(records, perRequest))); len(holes) > 0 != c.hasHole {
				t.Errorf("%s, %d at a time, give %d holes", name, perRequest, len(holes))
			}
		}
	}
}

// A run starts in mid-file after an upgrade, or after a hole that was given up.
func TestALaterFileMayPassTheStartOfARun(t *testing.T) {
	var requests [][]Record
	send := func(at int, from, to int64) {
		line := []byte(fmt.Sprint(at, " ", strings.Repeat("x", 94)))
		var records []Record
		for n := from; n < to; n++ {
			records = append(records, Record{Line: line, Extent: extentOf(1, 100*n, line)})
		}
		requests = append(requests, records)
	}
	send(1000, 10, 20)
	send(1000, 5, 10) // out of order
	send(2000, 0, 5)
	send(2000, 5, 10)
	send(2000, 10, 15)
	send(3000, 0, 3)
	if holes := holesAfter(requests); len(holes) > 0 {
		t.Errorf("every line came, but it has the holes %v", holes)
	}
	send(4000, 7, 10)
	if holes := holesAfter(requests); len(holes) != 1 {
		t.Errorf("one request was dropped, but it has the holes %v", holes)
	}
}

func TestAHoleBeforeTheFirstRecordToArriveIsFound(t *testing.T) {
	request := func(n int64) (records []Record) {
		line := []byte(fmt.Sprint(1000+n, " ", strings.Repeat("x", 94)))
		for i := range int64(10) {
			records = append(records, Record{Line: line, Extent: extentOf(1, 100*(10*n+i), line)})
		}
		return records
	}
	for order, want := range map[string]int{"20": 1, "320": 1, "402": 2, "210": 0, "201": 0, "321": 0, "23": 0} {
		var requests [][]Record
		for _, n := range order {
			requests = append(requests, request(int64(n-'0')))
		}
		if holes := holesAfter(requests); len(holes) != want {
			t.Errorf("the requests %s leave the holes %v, not %d", order, holes, want)
		}
	}
}

// A collector starts at its log's end. Any one later line is minutes older than the others, as that of a long download.
func TestALateLineIsNoHole(t *testing.T) {
	for _, c := range []struct {
		size, step int64 // the lines of a request, and the bytes of a line with any trimmed blank
		order      string
	}{{1, 100, "0123"}, {3, 100, "0123"}, {3, 101, "0123"}, {3, 100, "0213"}} {
		for late := c.size; late < 4*c.size; late++ {
			var requests [][]Record
			for _, request := range c.order {
				var records []Record
				for i := range c.size {
					n := int64(request-'0')*c.size + i
					at := 2000 + n
					if n == late {
						at -= 600
					}
					line := []byte(fmt.Sprint(at, " ", strings.Repeat("x", 94)))
					records = append(records, Record{Line: line, Extent: extentOf(1, 5000+c.step*n, line)})
				}
				requests = append(requests, records)
			}
			if len(holesAfter(requests)) > 0 {
				t.Errorf("%v: line %d is late, and it has a hole", c, late)
			}
		}
	}
}
