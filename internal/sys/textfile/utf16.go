package textfile

import (
	"fmt"
	"io"
)

// A wholeUTF16 passes on text as it is, and fails at half a character of UTF-16. The decoder has no strict mode:
// it reads each half as U+FFFD, which would make different keys one.
type wholeUTF16 struct {
	r    io.Reader
	read int
	mark [2]byte
	// open means that the last unit began a surrogate pair.
	open bool
}

func (w *wholeUTF16) Read(p []byte) (int, error) {
	n, err := w.r.Read(p)
	first := w.read
	w.read += n
	copy(w.mark[min(first, len(w.mark)):], p[:n])
	var high int // the place of the high byte in a unit
	switch w.mark {
	case [2]byte{0xfe, 0xff}:
	case [2]byte{0xff, 0xfe}:
		high = 1
	default:
		return n, err
	}
	for i := (first + high) % 2; i < n; i += 2 {
		if closes := p[i]&0xfc == 0xdc; closes != w.open {
			return 0, halfAt(first + i)
		}
		w.open = p[i]&0xfc == 0xd8
	}
	if err == io.EOF && (w.open || w.read%2 == 1) {
		return 0, halfAt(w.read)
	}
	return n, err
}

func halfAt(offset int) error {
	return fmt.Errorf("the text is UTF-16, but has half of a character near byte %d", offset)
}
