package wire

// A key takes several times the bytes of all else that is sent of its item, and keys are much alike. So a page's keys
// travel sorted, each without the start that it shares with the one before, and deflated. Hashes and other long
// numbers go apart, at four bits a digit: among letters they would take five, and lengthen the letters' codes too.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/flate"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// Keys of fewer bytes than leastSqueezed gain nothing.
	leastSqueezed = 200
	// Keys inflate to at most mostInflation times their bytes, so a reply's length still bounds its memory.
	mostInflation = 4
	// A run of fewer digits than leastRun stays in the text.
	leastRun = 8
)

// hexDigits is by the byte that marks a run of them.
var hexDigits = [...]string{"0123456789abcdef", "0123456789ABCDEF"}

// ErrSqueezed means that a page's keys do not inflate, or inflate too far.
var ErrSqueezed = errors.New("malformed keys")

var (
	deflaters = sync.Pool{New: func() any {
		w, _ := flate.NewWriter(nil, 6) // only a level off the scale is an error
		return w
	}}
	inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// keyLists returns the places in a page that hold keys. Where the page has no such part, the list is a new one.
func keyLists(page *Tell) []*[][]byte {
	lists := []*[][]byte{&page.Keys, new([][]byte), new([][]byte), new([][]byte)}
	if page.Listed != nil {
		lists[1] = &page.Listed.Keys
	}
	if page.Leaders != nil {
		lists[2] = &page.Leaders.Keys
	}
	if page.Leaders.GetEntries() != nil {
		lists[3] = &page.Leaders.Entries.Keys
	}
	return lists
}

// Squeeze moves a page's keys into its Squeezed, if that is shorter, and returns the page. It may
// change the order of each list. No key is empty or has a control character.
func (page *Tell) Squeeze() *Tell {
	plain := 0
	for _, list := range keyLists(page) {
		for _, key := range *list {
			plain += len(key) + 1
		}
	}
	if plain < leastSqueezed {
		return page
	}
	var s squeezer
	for _, list := range keyLists(page) {
		s.addList(*list)
	}
	s.digits.write(0, 7)
	out := bytes.NewBuffer(append(binary.AppendUvarint(nil, uint64(len(s.digits.out))), s.digits.out...))
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(out)
	_, _ = w.Write(s.text) // a buffer takes all
	_ = w.Close()
	if out.Len() < plain {
		page.Squeezed = append(out.Bytes(), make([]byte, max(0, plain/mostInflation+1-out.Len()))...)
		for _, list := range keyLists(page) {
			*list = nil
		}
	}
	return page
}

// A squeezer divides keys into text that deflates well, and hexadecimal digits that do not.
type squeezer struct {
	text   []byte
	digits bitWriter
}

func (s *squeezer) addList(keys [][]byte) {
	s.text = binary.AppendUvarint(s.text, uint64(len(keys)))
	var before []byte
	for _, key := range slices.SortedFunc(slices.Values(keys), bytes.Compare) {
		shared := 0
		for shared < min(len(key), len(before)) && key[shared] == before[shared] {
			shared++
		}
		s.text, before = binary.AppendUvarint(s.text, uint64(shared)), key
		for rest := key[shared:]; len(rest) > 0; {
			rest = s.addStart(rest)
		}
		s.text = append(s.text, '\n')
	}
}

// addStart adds a run of digits from the start of some text, or else one byte, and returns what is left.
func (s *squeezer) addStart(text []byte) []byte {
	for mark, digits := range hexDigits {
		n := 0
		for n < min(len(text), math.MaxUint8) && strings.IndexByte(digits, text[n]) >= 0 {
			n++
		}
		if n >= leastRun {
			s.text = append(s.text, byte(mark), byte(n))
			for _, digit := range text[:n] {
				s.digits.write(uint64(strings.IndexByte(digits, digit)), 4)
			}
			return text[n:]
		}
	}
	s.text = append(s.text, text[0])
	return text[1:]
}

// Unsqueeze puts a page's keys back in their lists, if they are no more than most bytes.
func (page *Tell) Unsqueeze(most int) error {
	if len(page.Squeezed) == 0 {
		return nil
	}
	digits, n := protowire.ConsumeBytes(page.Squeezed)
	if n < 0 {
		return ErrSqueezed
	}
	r := inflaters.Get().(io.Reader)
	defer inflaters.Put(r)
	_ = r.(flate.Resetter).Reset(bytes.NewReader(page.Squeezed[n:]), nil) // it reads nothing yet
	most = min(most, mostInflation*len(page.Squeezed))
	// The shortest key takes three bytes of text for its two.
	text, err := io.ReadAll(io.LimitReader(r, 2*int64(most)))
	u := unsqueezer{text: bytes.NewReader(text), digits: bitReader{in: digits}, bytes: most, keys: MaxFields, failed: err != nil}
	for _, list := range keyLists(page) {
		*list = append(*list, u.list()...)
	}
	if u.failed || u.digits.at > 8*len(digits) {
		return ErrSqueezed
	}
	page.Squeezed = nil
	return nil
}

// An unsqueezer reads what a squeezer has written.
type unsqueezer struct {
	text   *bytes.Reader
	digits bitReader
	// bytes and keys are how many more it may make.
	bytes, keys int
	failed      bool
}

func (u *unsqueezer) number(most int) int {
	n, err := binary.ReadUvarint(u.text)
	u.failed = u.failed || err != nil || n > uint64(most)
	if u.failed {
		return 0
	}
	return int(n)
}

func (u *unsqueezer) next() byte {
	c, err := u.text.ReadByte()
	u.failed = u.failed || err != nil
	return c
}

func (u *unsqueezer) list() (keys [][]byte) {
	var key []byte
	for n := u.number(u.keys); n > 0 && !u.failed; n-- {
		key = key[:u.number(len(key))]
		for c := u.next(); c != '\n' && !u.failed && len(key) < u.bytes; c = u.next() {
			if int(c) >= len(hexDigits) {
				key = append(key, c)
				continue
			}
			for range u.next() {
				key = append(key, hexDigits[c][u.digits.read(4)])
			}
		}
		keys, u.keys, u.bytes = append(keys, slices.Clone(key)), u.keys-1, u.bytes-len(key)-1
		u.failed = u.failed || u.bytes < 0
	}
	return keys
}
