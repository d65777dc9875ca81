package ship

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// A person who copies, cuts and joins logs can leave a file that starts with lines of another. At a
// first run no gap excuses a guess, so the follower compares the bytes. It takes them for a copy, with
// a gap, unless honest traffic could well repeat them, as a load test does within a second. So they
// must span more than two seconds, or else last until a file ends and be telling (areTelling).

const (
	// leastCopiedLines is more than a client's retry repeats.
	leastCopiedLines = 3
	// tellingLines is more different lines than a client repeats in order within a second.
	tellingLines = 64
	// A file with no times is looked for in the live one, and in nearFiles on each side of it.
	nearFiles = 8
)

// endOfCopy returns how much of a new file, which starts with some lines, is a copy of part of another.
func (f *follower) endOfCopy(p *logPart, lines []byte) (end int64, _ error) {
	for _, q := range f.mayContain(p, lines) {
		n, err := f.copiedBytes(p, q, lines)
		q.stream, q.ahead = nil, nil // each takes megabytes
		if err != nil {
			return 0, err
		}
		end = max(end, n)
	}
	return end, nil
}

// mayContain returns the files within whose times a new one starts. Of those that have yet to be read,
// whose ends are unknown, that is the last to begin before it. With no times, any file may.
func (f *follower) mayContain(p *logPart, lines []byte) (found []*logPart) {
	var unread *logPart
	place := slices.Index(f.parts, p)
	for i, q := range f.parts {
		switch {
		case q == p || q.file == nil || p.Offset != 0:
		case q.Head == p.Head:
			found = append(found, q)
		case p.First == 0:
			if q.Live || p.Live || max(i-place, place-i) <= nearFiles {
				found = append(found, q)
			}
		case q.Origin != "":
			if begins := f.beginning(q); 0 < begins && begins < p.First && (unread == nil || begins > unread.begins) {
				unread = q
			}
		// A busy log's files meet within a second at each rotation, which is not worth reading one again.
		case q.First <= p.First && p.First < q.Last, p.First == q.Last && p.endOfLine(lines, q.Foot) > 0:
			found = append(found, q)
		}
	}
	if unread != nil {
		found = append(found, unread)
	}
	return found
}

// beginning returns the Unix time of an unread file's first request, or 0.
func (f *follower) beginning(q *logPart) int64 {
	if q.begins == 0 {
		opening, _ := q.text(0, tailBytes) // a file that cannot be read fails at its own turn
		_, q.begins = firstRequest(f.scout, opening[:bytes.LastIndexByte(opening, '\n')+1])
		q.stream, q.ahead = nil, nil
	}
	return q.begins
}

// copiedBytes returns how much of p is proved to be a copy of part of q.
func (f *follower) copiedBytes(p, q *logPart, lines []byte) (int64, error) {
	var spanning []byte
	if rest := linesAfter(f.scout, lines, p.First+1); rest != nil && p.First != 0 {
		spanning = lines[:len(lines)-len(rest)+bytes.IndexByte(rest, '\n')+1]
	}
	at, err := q.locate(leadingLines(lines, 1), leadingLines(lines, leastCopiedLines), leadingLines(lines, tellingLines), spanning)
	if at < 0 || at == 0 && q.Origin != "" || err != nil { // a file that starts alike finds this one at its own turn
		return 0, err
	}
	var shared int64
	for sharedLines := 0; ; {
		ours, err1 := p.decodable(shared, chunkBytes)
		theirs, err2 := q.decodable(at+shared, chunkBytes)
		if err := errors.Join(err1, err2); err != nil {
			return 0, err
		}
		n, shorter := 0, min(len(ours), len(theirs))
		for n < shorter && ours[n] == theirs[n] {
			n++
		}
		whole := bytes.LastIndexByte(ours[:n], '\n') + 1
		shared, sharedLines = shared+int64(whole), sharedLines+bytes.Count(ours[:whole], []byte{'\n'})
		if n == chunkBytes && whole > 0 {
			continue
		}
		endsFile := n == shorter && sharedLines >= leastCopiedLines && f.areTelling(p, lines[:min(shared, int64(len(lines)))])
		if endsFile || spanning != nil && shared >= int64(len(spanning)) {
			return shared, nil
		}
		return 0, nil
	}
}

// areTelling reports whether honest traffic is unlikely to repeat the first lines of a file. It is
// if they have more than one time, or else are many different ones, and not the rounds of a poller.
// Lines with no time need to be fewer, since nothing shows that they came so close together.
func (f *follower) areTelling(p *logPart, lines []byte) bool {
	if timesDiffer(f.scout, lines) {
		return true
	}
	least, different := tellingLines, map[string]bool{}
	if p.First == 0 {
		least = leastCopiedLines
	}
	for line := range bytes.Lines(lines) {
		different[string(line)] = true
		if len(different) == least {
			return !bytes.Contains(lines[1:], lines[:len(lines)/2])
		}
	}
	return false
}

// leadingLines returns up to n lines.
func leadingLines(text []byte, n int) []byte {
	end := 0
	for line := range bytes.Lines(text) {
		if n == 0 {
			break
		}
		end, n = end+len(line), n-1
	}
	return text[:end]
}

// locate returns where a file has the start of a text, or -1. It looks for ever longer openings of
// that text, until just one place is left, or none.
func (f *file) locate(openings ...[]byte) (int64, error) {
	slices.SortFunc(openings, func(a, b []byte) int { return len(a) - len(b) })
	found := int64(-1)
	for _, opening := range slices.DeleteFunc(openings, func(o []byte) bool { return len(o) == 0 }) {
		at, times, err := f.search(opening)
		if times > 0 {
			found = at
		}
		if times <= 1 || err != nil {
			return found, err
		}
	}
	return found, nil
}

// timesDiffer reports whether some lines have more than one time, as finely as they give it.
func timesDiffer(p *accesslog.Parser, lines []byte) bool {
	var first time.Time
	for r := range p.Records(lines) {
		if first.IsZero() {
			first = r.Ended
		} else if !r.Ended.IsZero() && !r.Ended.Equal(first) {
			return true
		}
	}
	return false
}

// search returns where a file first has some text, and whether it has that 0, 1 or 2 times, which
// stands for any more. The places may overlap, as in a run of equal lines. It finds no empty text.
func (f *file) search(wanted []byte) (first int64, times int, _ error) {
	for from := int64(0); len(wanted) > 0; from += chunkBytes {
		text, err := f.decodable(from, chunkBytes+int64(len(wanted))-1)
		if err != nil || len(text) == 0 {
			return first, times, err
		}
		at := bytes.Index(text, wanted)
		if at < 0 {
			continue
		} else if times == 1 {
			return first, 2, nil
		}
		first, times = from+int64(at), 1
		if bytes.Contains(text[at+1:], wanted) {
			return first, 2, nil
		}
	}
	return 0, 0, nil
}
