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
	"math/bits"
	"slices"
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

// hexMarks has, for each byte, a bit for each of hexDigits that it is among, and hexValues its value there.
var hexMarks, hexValues = func() (marks, values [256]byte) {
	for mark, digits := range hexDigits {
		for value, digit := range digits {
			marks[digit], values[digit] = marks[digit]|1<<mark, byte(value)
		}
	}
	return marks, values
}()

// ErrSqueezed means that a page's keys do not inflate, or inflate too far.
var ErrSqueezed = errors.New("malformed keys")

var (
	deflaters = sync.Pool{New: func() any {
		w, _ := flate.NewWriter(nil, 6) // only a level off the scale is an error
		return w
	}}
	inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// AppendDeflated appends some text, deflated.
func AppendDeflated(to, text []byte) []byte {
	out, w := bytes.NewBuffer(to), deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(out)
	_, _ = w.Write(text) // a buffer takes all
	_ = w.Close()
	return out.Bytes()
}

// Inflate adds to a buffer the text that was deflated, or its first so many bytes.
func Inflate(text *bytes.Buffer, deflated []byte, most int) error {
	r := inflaters.Get().(io.Reader)
	defer inflaters.Put(r)
	_ = r.(flate.Resetter).Reset(bytes.NewReader(deflated), nil) // it reads nothing yet
	_, err := text.ReadFrom(io.LimitReader(r, int64(most)))
	return err
}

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
	s := squeezer{text: make([]byte, 0, plain+plain/8)}
	for _, list := range keyLists(page) {
		s.addList(*list)
	}
	s.digits.write(0, 7)
	out := AppendDeflated(protowire.AppendBytes(nil, s.digits.out), s.text)
	if len(out) < plain {
		page.Squeezed = append(out, make([]byte, max(0, plain/mostInflation+1-len(out)))...)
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

// addStart adds some text up to the end of its first run of digits, and returns what is left.
func (s *squeezer) addStart(text []byte) []byte {
	start, marks := firstRun(text)
	s.text, text = append(s.text, text[:start]...), text[start:]
	if len(text) == 0 {
		return nil
	}
	mark, n := byte(bits.TrailingZeros8(marks)), 0
	for ; n < min(len(text), math.MaxUint8) && hexMarks[text[n]]>>mark&1 != 0; n++ {
		s.digits.write(uint64(hexValues[text[n]]), 4)
	}
	s.text = append(s.text, mark, byte(n))
	return text[n:]
}

// firstRun returns where the first run of digits starts, or else the text's end, and the hexMarks that
// its first leastRun share. It tries each place from the far end, so in plain text it skips most bytes.
func firstRun(text []byte) (start int, marks byte) {
	for start+leastRun <= len(text) {
		i := start + leastRun - 1
		for marks = hexMarks[text[i]]; marks != 0 && i > start; marks &= hexMarks[text[i]] {
			i--
		}
		if marks != 0 {
			return start, marks
		}
		start = i + 1
	}
	return len(text), 0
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
	most = min(most, mostInflation*len(page.Squeezed))
	// The shortest key takes three bytes of text for its two.
	text := bytes.NewBuffer(make([]byte, 0, max(0, most)+bytes.MinRead))
	err := Inflate(text, page.Squeezed[n:], 2*most)
	u := unsqueezer{text: text, digits: bitReader{in: digits}, bytes: most, keys: MaxFields, failed: err != nil}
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
	text   *bytes.Buffer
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

// plain takes some of the text before the next mark or key's end. It looks only so far, or many marks would take quadratic time.
func (u *unsqueezer) plain() []byte {
	line, _, _ := bytes.Cut(u.text.Bytes()[:min(u.text.Len(), 256)], []byte{'\n'})
	for mark := range hexDigits {
		line, _, _ = bytes.Cut(line, []byte{byte(mark)})
	}
	return u.text.Next(len(line))
}

func (u *unsqueezer) list() (keys [][]byte) {
	var key []byte
	for n := u.number(u.keys); n > 0 && !u.failed; n-- {
		key = key[:u.number(len(key))]
		for c := u.next(); c != '\n' && !u.failed && len(key) < u.bytes; c = u.next() {
			if int(c) >= len(hexDigits) {
				key = append(append(key, c), u.plain()...)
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
