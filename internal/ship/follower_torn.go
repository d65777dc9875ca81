package ship

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// A full disk cuts a write short, and the cache's next line then follows the piece. If the cut came
// before the request, the two read as one line with an odd user's name, which any visitor can cause.
// But no visitor can make the file end there, so the follower remembers where it did. A buffered
// writer also stops inside lines, and is told apart by what comes next: the rest, and no whole line.
//
// Of lines that it did not see arrive, the follower knows only that a full disk cuts at the end of a page.

var leftUnfinished = accesslog.ErrCut.Error()

// beginsAnew reports whether a whole line follows the piece with which some lines start. They follow the text before.
func beginsAnew(scout *accesslog.Parser, before, lines []byte, piece int) bool {
	line, after, _ := bytes.Cut(lines, []byte{'\n'})
	if piece == 0 || piece >= len(line) || lastTime(scout, line[piece:]) == 0 {
		return false
	}
	rest := line[piece:]
	if !bytes.ContainsAny(line[:piece], " \t") {
		return startsWithAddress(rest) && !startsWithAddress(line)
	}
	neighbour := after
	if len(before) > 0 {
		neighbour = before[bytes.LastIndexByte(before[:len(before)-1], '\n')+1:]
	}
	return wordsBeforeTime(rest) == wordsBeforeTime(neighbour) && wordsBeforeTime(rest) >= 0
}

// pageCuts returns how many bytes of some lines follow each piece that a full disk may have left.
// The lines follow the text before, and end at an offset.
func pageCuts(before, lines []byte, end int64) (rests []int) {
	before = before[bytes.LastIndexByte(before[:max(0, len(before)-1)], '\n')+1:]
	text := slices.Concat(before, lines)
	for _, at := range accesslog.PageCuts(text, end-int64(len(text))) {
		if at > len(before) {
			rests = append(rests, len(text)-at)
		}
	}
	return rests
}

func startsWithAddress(line []byte) bool {
	word, _, _ := bytes.Cut(line, []byte{' '})
	_, err := netip.ParseAddr(string(word))
	return err == nil
}

// wordsBeforeTime returns -1 if the line has no time in brackets.
func wordsBeforeTime(line []byte) int {
	front, _, found := bytes.Cut(line, []byte{'['})
	if !found {
		return -1
	}
	return bytes.Count(front, []byte{' '})
}
