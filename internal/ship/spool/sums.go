package spool

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"
)

// A disk can change a byte of a line and leave its framing whole. So the Keeper runs one CRC over
// the lines that it syncs, and notes its value at some offsets. Two neighbouring notes check the
// stretch between them, and to delete one joins two stretches, so any backlog fits the header.
// The reader checks a stretch before it gives out any of its lines.

const (
	// stretchBytes is the length of a stretch until there are over mostSums.
	stretchBytes = 64 << 10
	// mostSums fit between the header's first sector and its last tailSize bytes.
	mostSums = 72
)

// checks is the part of a header that follows its first sector. A power cut can tear it, and an
// earlier release blanks it. Lines are then read unchecked, up to the Keeper's next note.
type checks struct {
	// Holds is that of the Logger's Note, for which the first sector has no room.
	Holds int64 `json:"holds,omitzero"`
	// Boot names the start of the machine in which the spool was last used.
	Boot string `json:"boot"`
	// Excused is the offset before which zeros need no further Break: they are from before that
	// boot, or have been recorded as a loss.
	Excused int64 `json:"excused"`
	// Off says that the spool is out of the cache's settings.
	Off bool `json:"off,omitzero"`
	// Squid is how far the lines have been compared with Squid's count of requests (squid_counter.go).
	Squid squidCounter `json:"squid,omitzero"`
	// Earlier is a file to which old workers of the cache may still write (workers.go).
	Earlier earlierFile `json:"earlier,omitzero"`
	// Sums are in the order of their offsets, each of which ends a line.
	Sums []sum `json:"sums,omitzero"`
}

type sum struct {
	Offset int64  `json:"o"`
	CRC    uint32 `json:"c"`
}

func (c checks) encode() []byte {
	fields, _ := json.Marshal(c) // it has only text and numbers
	return fmt.Appendf(nil, " %08x %s", crc32.ChecksumIEEE(fields), fields)
}

func decodeChecks(text []byte) (c checks) {
	var crc uint32
	var fields []byte
	if _, err := fmt.Sscanf(string(text), " %x %s", &crc, &fields); err != nil || crc != crc32.ChecksumIEEE(fields) || json.Unmarshal(fields, &c) != nil {
		return checks{}
	}
	return c
}

// stretchAt returns the sums around the byte at an offset, unless it has none or their stretch is partly freed.
// Even then, end is the next sum, if there is one.
func (h header) stretchAt(offset int64) (start, end sum, ok bool) {
	i, _ := slices.BinarySearchFunc(h.Checks.Sums, offset+1, func(s sum, o int64) int { return cmp.Compare(s.Offset, o) })
	if i == len(h.Checks.Sums) {
		return start, end, false
	} else if i == 0 {
		return start, h.Checks.Sums[0], false
	}
	start, end = h.Checks.Sums[i-1], h.Checks.Sums[i]
	return start, end, start.Offset >= h.Freed
}

// addStretch notes the checksum of whole lines that start at an offset.
func (h *header) addStretch(from int64, text []byte) {
	sums := slices.DeleteFunc(h.Checks.Sums, func(s sum) bool { return s.Offset < h.Freed })
	if len(sums) == 0 || sums[len(sums)-1].Offset != from {
		sums = []sum{{Offset: from}}
	}
	sums = append(sums, sums[len(sums)-1].over(text))
	for len(sums) > mostSums {
		joined, least := func(i int) int64 { return sums[i+1].Offset - sums[i-1].Offset }, 1
		for i := 2; i < len(sums)-1; i++ {
			if joined(i) < joined(least) {
				least = i
			}
		}
		sums = slices.Delete(sums, least, least+1)
	}
	h.Checks.Sums = sums
}

func (s sum) over(text []byte) sum {
	return sum{s.Offset + int64(len(text)), crc32.Update(s.CRC, crc32.IEEETable, text)}
}

// An audit is how far a reader has checked one stretch. A long one takes several readings.
type audit struct {
	start, end, reached sum
	// torn means that it has a torn line which the Keeper did not see.
	torn bool
}

// verify checks the stretches from Next on, and returns how many bytes may be taken, which is at
// least want unless damage or the end of the checking comes first.
//
// A damaged stretch at Next is a Break. If torn lines show where the damage is, the others are
// taken. Otherwise any line may have become another, and the whole stretch is skipped.
func (r *chunkBuilder) verify(want int64) (int64, error) {
	a, from := r.audit, r.Next.Offset
	for at := from; ; at = a.end.Offset {
		start, end, ok := r.header.stretchAt(at)
		if at-from >= want {
			return at - from, nil
		} else if !ok && end.Offset != 0 {
			return end.Offset - from, nil
		} else if !ok {
			return r.Unread, nil
		}
		if a.start != start || a.end != end || a.reached == end && at == start.Offset && end.Offset-at <= longestScan {
			*a = audit{start: start, end: end, reached: start}
		}
		if err := r.advance(a); err != nil {
			return 0, err
		}
		switch {
		case a.reached == end:
			continue
		case a.reached.Offset < end.Offset || at > from:
			return at - from, nil
		}
		if a.torn { // take reports those lines
			return end.Offset - from, nil
		}
		r.report(Damaged.String())
		r.Unread = r.end - end.Offset
		return 0, r.moveTo(end.Offset)
	}
}

// advance reads up to longestScan more of an audit's stretch.
func (f *file) advance(a *audit) error {
	from := a.reached.Offset
	text, err := f.bytesAt(from, min(a.end.Offset, from+longestScan))
	if err != nil {
		return err
	}
	a.reached = a.reached.over(text)
	if a.reached != a.end {
		for start, line := range linesFrom(from, text) {
			end := start + int64(len(line))
			if isTorn(line) {
				end = start + int64(remains('\n', line, false))
			} else if end < a.end.Offset || line[len(line)-1] == '\n' {
				continue
			}
			a.torn = a.torn || f.header.wasWhole(start, end)
		}
	}
	return nil
}
