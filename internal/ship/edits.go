package ship

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// trimmedBytes is how much of the end of a log is looked for at the start of the next.
const trimmedBytes = 64 << 20

var (
	ncsaTime = regexp.MustCompile(`^\S+ \S+ (?:[^"\\]|\\.)*\[([^\]"]*)\] "`)
	anyTime  = regexp.MustCompile(`(?:\d{4}-\d\d-\d\d.|\d\d/\w{3}/\d{4}:)\d\d:\d\d:\d\d(?:[.,]\d+)?|\b\d{10}\.\d{3}\b`)
	// zonedTime is a time with its zone, if it has one.
	zonedTime = regexp.MustCompile(`(?:` + anyTime.String() + `)(?:Z| ?[+-]\d\d:?\d\d)?`)
	zone      = regexp.MustCompile(`^ ?([+-]\d\d):?(\d\d)`)
	// clientText is a field in quotes, or a URL. A field in quotes that starts with a time stays.
	clientText = regexp.MustCompile(`"(?:\[?(` + anyTime.String() + `))?(?:[^"\\]|\\.)*"|(?:^|\s)(?:\w+=)?(?:https?:/)?/\S*`)
	timeName   = regexp.MustCompile(`(?i)time|date|^(?:t|ts|msec|start\w*)$`)
	// clientObject is a field of JSON in which a web client may choose the names too.
	clientObject = regexp.MustCompile(`(?i)header|cookie|query|param|^args?$`)
	// clientName is a field of JSON whose value a web client may choose.
	clientName = regexp.MustCompile(`(?i)^(?:http|args?|cookies?)(?:_|$)|agent|refer|ur[il]$|path|query|host|user|header|^(?:key|request)$`)
)

// timeOf returns the time that the server wrote in a line, as it is spelt, or "" if it finds none.
// It does not look where a web client can put one.
func timeOf(line []byte) string {
	if m := ncsaTime.FindSubmatch(line); m != nil && line[0] != '{' {
		return cmp.Or(string(anyTime.Find(m[1])), string(m[1]))
	}
	var object map[string]json.RawMessage
	if json.Unmarshal(line, &object) != nil {
		return string(anyTime.Find(clientText.ReplaceAll(line, []byte("$1 "))))
	}
	return cmp.Or(timeIn(object, true), timeIn(object, false))
}

// timeIn returns the first time in an object, at any depth. With named, its field's name must say that it is one.
func timeIn(object map[string]json.RawMessage, named bool) string {
	for _, name := range slices.Sorted(maps.Keys(object)) {
		var inner map[string]json.RawMessage
		var at string
		if clientObject.MatchString(name) {
			continue
		} else if json.Unmarshal(object[name], &inner) == nil {
			at = timeIn(inner, named && !timeName.MatchString(name))
		} else if !clientName.MatchString(name) && (!named || timeName.MatchString(name)) {
			at = string(anyTime.Find(object[name]))
		}
		if at != "" {
			return at
		}
	}
	return ""
}

// madeFrom returns a stretch that f, which seems to be a new one, is an edited copy of.
func (s *inventory) madeFrom(f *file, c *cursor) (*cursor, error) {
	if c.ID != 0 {
		return nil, nil
	}
	for _, other := range slices.Backward(s.outbox.cursors) {
		if !agree(f.head, other.Head) && (s.isRewritten(f, other) || s.isRetimed(f, other) || s.isShifted(f, other)) {
			return other, nil
		}
	}
	if whole, err := s.pickedFrom(f); whole != nil || err != nil {
		return whole, err
	}
	if s.live != nil && s.live.ID != 0 && !f.live {
		if taken, err := isTakenFrom(f, s.series.live(), s.live.Offset); err != nil {
			return nil, err
		} else if taken {
			return s.notePicked(f, s.live)
		}
	}
	last := s.outbox.lastLive()
	for _, other := range s.outbox.cursors {
		if other != last && (other.Inode == 0 || other.Rotated) {
			continue // only a file that was lately live is trimmed into a new one
		}
		for _, rotated := range s.rotatedCopies(other) {
			if !f.live && f != rotated && sharedMoments(f, rotated) == comparedMoments && hasOnlyLinesOf(f, rotated) {
				return s.notePicked(f, other)
			}
			if found, err := startsInside(f, rotated, other.Offset); found || err != nil {
				return other, err
			}
		}
	}
	return nil, nil
}

// isRewritten reports whether f starts with the requests that c's stretch does, in other words. Masking the
// clients' addresses changes every line, but leaves its time.
func (s *inventory) isRewritten(f *file, c *cursor) bool {
	ours, theirs := slices.Collect(bytes.Lines(f.head)), slices.Collect(bytes.Lines(c.Head))
	times, sameKeys := map[string]bool{}, true
	for i := range min(len(ours), len(theirs)) {
		at := timeOf(ours[i])
		if at != timeOf(theirs[i]) {
			return false
		} else if at != "" {
			times[at], sameKeys = true, sameKeys && s.parser.pathOf(ours[i]) == s.parser.pathOf(theirs[i])
		}
	}
	if c == s.live || len(s.rotatedCopies(c)) > 0 {
		// A log that is rotated twice in a second has two stretches that start at the same time.
		return len(times) > 1 && !isRepeatedHour(ours[0], theirs[0], c)
	}
	return len(times) > 1 || len(times) == 1 && sameKeys
}

// isRepeatedHour reports whether two first lines that spell the same time are from either side of the end of summer time.
// Their zones then put them further apart than c's stretch lasts.
func isRepeatedHour(ours, theirs []byte, c *cursor) bool {
	last := bytes.TrimSpace(c.Tail)
	last = last[bytes.LastIndexByte(last, '\n')+1:]
	apart := momentOf(ours).Sub(momentOf(theirs)).Abs()
	return 0 < apart && apart <= zoneSlack && momentOf(last).Sub(momentOf(theirs)) <= apart
}

// isRetimed reports whether f is c's stretch with other times, as after a change of zone. Health checks also make one day's
// lines like another's. So the stretch must have gone as f came, and f must either start before the stretch was over, or be alike to its end where rotation cannot have made it.
func (s *inventory) isRetimed(f *file, c *cursor) bool {
	if len(c.Head) < headBytes || len(f.head) < headBytes || c == s.live || f.live && c.Rotated || !c.MissedSince.IsZero() {
		return false
	}
	ours, theirs := zonedTime.ReplaceAll(f.head, nil), zonedTime.ReplaceAll(c.Head, nil)
	if !agree(ours, theirs) || len(s.rotatedCopies(c)) > 0 {
		return false
	}
	first, _, _ := bytes.Cut(f.head, newline)
	theirFirst, _, _ := bytes.Cut(c.Head, newline)
	last := bytes.TrimSpace(c.Tail)
	last = last[bytes.LastIndexByte(last, '\n')+1:]
	// zoneSlack allows for the end of summer time, in a log that has no zones.
	if at := momentOf(first); !at.IsZero() && (at.Equal(momentOf(theirFirst)) || at.Before(momentOf(last).Add(-zoneSlack))) {
		return true
	}
	if !s.cameAlone(f) && !s.hasJustGone(c) {
		return false // during an outage, rotation may have deleted one of a monitor's files and made another
	}
	tail, _ := f.read(c.Offset-int64(len(c.Tail)), int64(len(c.Tail))+1) // a file that cannot be read is not counted either
	if len(tail) < len(c.Tail) || !bytes.Equal(zonedTime.ReplaceAll(tail[:len(c.Tail)], nil), zonedTime.ReplaceAll(c.Tail, nil)) {
		return false
	}
	// A monitor can write a whole day's lines again. Those are doubted only if they take the place of the live file's, to the byte.
	different := len(slices.CompactFunc(slices.SortedFunc(bytes.Lines(theirs), bytes.Compare), bytes.Equal))
	return different > monitorLines || !c.Rotated && c.Inode != 0 && len(tail) == len(c.Tail)
}

const (
	zoneSlack = 2 * time.Hour
	// monitorLines is how many different lines a log may start with, and yet have only a monitor's requests.
	monitorLines = 4
)

// momentOf returns the time of a line, in UTC if it has no zone, or the zero time.
func momentOf(line []byte) time.Time {
	text := timeOf(line)
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		return time.UnixMilli(int64(seconds * 1000))
	}
	at, err := time.Parse("02/Jan/2006:15:04:05", text)
	if err != nil && len(text) > len(time.DateOnly) {
		at, err = time.Parse(time.DateTime, text[:len(time.DateOnly)]+" "+text[len(time.DateOnly)+1:])
	}
	if err != nil {
		return time.Time{}
	}
	_, rest, _ := bytes.Cut(line, []byte(text))
	if m := zone.FindSubmatch(rest); m != nil {
		offset, _ := time.ParseDuration(string(m[1]) + "h" + string(m[2]) + "m")
		return at.Add(-offset)
	}
	return at
}

// startsInside reports whether f starts with lines that another file has from some point on, as when a log is trimmed to its last lines or bytes.
// They must be from more than one moment, since within a second a server can write the same lines twice.
func startsInside(f, other *file, near int64) (bool, error) {
	if f == other || other.spent {
		return false, nil
	}
	ours, err := f.read(f.begin, chunkBytes)
	if err != nil {
		return false, err
	}
	for offset := max(0, near-trimmedBytes); ; offset += chunkBytes {
		theirs, err := other.read(offset, chunkBytes+int64(len(f.head))+1)
		// The other file's own start, which may follow a hole, is no point inside it.
		if at := bytes.Index(theirs[min(len(theirs), 1):], f.head) + 1; err == nil && at > 0 && theirs[at-1] != 0 {
			theirs, err = other.read(offset+int64(at), int64(len(ours)))
			return err == nil && bytes.HasPrefix(ours, theirs) && spansMoments(wholeLines(theirs)), nil
		} else if err != nil || len(theirs) <= chunkBytes {
			return false, nil // a file that cannot be read must not hold up the others
		}
	}
}

// pickedFrom returns the stretch that f's lines were picked from, if f has come without a rotation and has only lines of the live file.
// That needs no times.
func (s *inventory) pickedFrom(f *file) (*cursor, error) {
	if f.live || f.unlisted {
		return nil, nil
	}
	sum := sumOf(f.head)
	if i := slices.IndexFunc(s.outbox.cursors, func(c *cursor) bool { return slices.Contains(c.Picked, sum) }); i >= 0 {
		return s.outbox.cursors[i], nil
	}
	live := s.series.live()
	if s.live == nil || !s.isUnrotated() || !s.outbox.LiveAlone || s.parser.mayBeHeader(f.head) {
		return nil, nil
	}
	// rotatelogs -n leaves the live file as it is, and goes on in a numbered one, perhaps with the same lines.
	if s.source.numberOf(f.path) >= 0 && live.version.Modified <= f.version.Modified || !hasOnlyLinesOf(f, live) {
		return nil, nil
	}
	return s.notePicked(f, s.live)
}

// notePicked has c remember that f is a part of its stretch, since later looks may not show that. It returns c.
func (s *inventory) notePicked(f *file, c *cursor) (*cursor, error) {
	if f.unlisted {
		return c, nil
	}
	if live := s.series.live(); live != nil {
		if err := live.checkHead(); err != nil {
			return nil, err
		}
	}
	if err := s.source.checkStill(s.series); err != nil {
		return nil, err
	}
	c.Picked = append(c.Picked, sumOf(f.head))
	return c, s.outbox.commit(nil, c)
}

// hasOnlyLinesOf reports whether other has each line of f's first chunk. The first may be only the end of a line, as tail -c leaves it.
// A file that cannot be read shows nothing.
func hasOnlyLinesOf(f, other *file) bool {
	text, _ := f.read(f.begin, chunkBytes)
	first := text[:bytes.IndexByte(text, '\n')+1]
	wanted := map[string]bool{}
	for line := range bytes.Lines(wholeLines(text)) {
		wanted[string(line)] = true
	}
	for offset := other.begin; len(wanted) > 0; offset += int64(len(text)) {
		text, _ = other.read(offset, chunkBytes)
		if len(text) == 0 {
			break
		} else if lines := wholeLines(text); len(lines) > 0 {
			text = lines
		}
		for line := range bytes.Lines(text) {
			delete(wanted, string(line))
			if bytes.HasSuffix(line, first) {
				delete(wanted, string(first))
			}
			if len(wanted) == 0 {
				return true
			}
		}
	}
	return false
}

// comparedMoments is more than a server's workers spend writing to both files at a rotation.
const comparedMoments = 4

// isTakenFrom reports whether a rotated file is a part of the live one, as tail or grep makes.
func isTakenFrom(f, live *file, near int64) (bool, error) {
	if n := sharedMoments(f, live); n < 2 || n == comparedMoments {
		return n == comparedMoments, nil
	}
	return startsInside(f, live, near)
}

// sharedMoments takes the first line of each of the first comparedMoments times in f, and returns
// how many of those, from the first on, other has in that order. A file that cannot be read shows nothing.
func sharedMoments(f, other *file) (n int) {
	text, _ := f.read(f.begin, chunkBytes)
	var lines [][]byte
	times := map[string]bool{"": true}
	for line := range bytes.Lines(wholeLines(text)) {
		if at := timeOf(line); !times[at] {
			times[at], lines = true, append(lines, line)
		}
		if len(lines) == comparedMoments {
			break
		}
	}
	for offset := other.begin; len(lines) > 1 && n < len(lines); offset += chunkBytes {
		theirs, _ := other.read(offset, chunkBytes+int64(len(text)))
		more := len(theirs) > chunkBytes
		for n < len(lines) {
			_, rest, found := bytes.Cut(theirs, lines[n])
			if !found {
				break
			}
			theirs, n = rest, n+1
		}
		if !more {
			break
		}
	}
	return n
}

// spansMoments reports whether some lines differ in their times or, if they have none that can be found, in anything.
func spansMoments(text []byte) bool {
	first, _, _ := bytes.Cut(text, newline)
	at := timeOf(first)
	for line := range bytes.Lines(text) {
		if timeOf(line) != at || at == "" && !bytes.Equal(bytes.TrimSuffix(line, newline), first) {
			return true
		}
	}
	return false
}
