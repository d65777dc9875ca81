package accesslog

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
)

// A full disk cuts a write short at the end of a page of the file, and the cache's next line follows
// the piece. If the cut came before the request, the two read as one line with an odd user's name.
// Where the piece ends is then all that tells of the lines that were refused in between.

const pageBytes = 4096

// ErrCut is the cause of the gap at such a piece.
var ErrCut = errors.New("the cache left a line unfinished, as when its disk is full")

// PageCuts returns the places in some lines at which a page of their file ends inside a line's first
// fields, and those fields begin again, or at which the file ends inside a line. The lines start at an offset in the file's text.
func PageCuts(lines []byte, offset int64) (cuts []int) {
	for at := pageBytes - int(offset%pageBytes); at < len(lines); at += pageBytes {
		// The fields before the time are far shorter than a page.
		before, after := lines[max(0, at-pageBytes):at], lines[at:min(len(lines), at+pageBytes)]
		start := bytes.LastIndexByte(before, '\n') + 1
		piece := before[start:]
		if len(piece) == 0 || after[0] == ' ' || bytes.Contains(piece, []byte(`] "`)) && bytes.Count(piece, []byte{'"'}) > 1 {
			continue
		}
		rest, neighbour, _ := bytes.Cut(after, []byte{'\n'})
		if start > 0 {
			neighbour = before[bytes.LastIndexByte(before[:start-1], '\n')+1 : start]
		}
		if usual := frontOf(neighbour); len(usual) > 0 && slices.Equal(frontOf(rest), usual) && beginsAs(piece, rest, usual) {
			cuts = append(cuts, at)
		}
	}
	if n := len(lines); n > 0 && (offset+int64(n))%pageBytes == 0 && lines[n-1] != '\n' && lines[n-1] != 0 {
		cuts = append(cuts, n)
	}
	return cuts
}

// beginsAs reports whether a piece starts with words of the usual kinds, and makes no usual line with the rest.
func beginsAs(piece, rest []byte, usual []wordKind) bool {
	if first, _, whole := bytes.Cut(piece, []byte{' '}); whole {
		return kindOfWord(first) == usual[0] && usual[0] != listWord
	}
	first, _, _ := bytes.Cut(rest, []byte{' '})
	return usual[0] == addressWord && len(bytes.Trim(piece, "0123456789abcdef.:")) == 0 && kindOfWord(slices.Concat(piece, first)) != addressWord
}

type wordKind byte

const (
	otherWord wordKind = iota
	addressWord
	dashWord
	listWord // of a list of proxies, which has any length
)

func kindOfWord(word []byte) wordKind {
	if _, err := netip.ParseAddr(string(word)); err == nil {
		return addressWord
	} else if string(word) == "-" {
		return dashWord
	} else if bytes.IndexByte(word, ',') >= 0 {
		return listWord
	}
	return otherWord
}

// frontOf returns the kinds of the words before a line's time in brackets, or nil if it has none.
func frontOf(line []byte) (kinds []wordKind) {
	front, after, _ := bytes.Cut(line, []byte(" ["))
	if word, _, _ := bytes.Cut(after, []byte{' '}); !isTime(field{text: "[" + string(word)}) {
		return nil
	}
	for word := range bytes.SplitSeq(front, []byte{' '}) {
		kinds = append(kinds, kindOfWord(word))
	}
	return kinds
}
