package wire

// A key takes several times the bytes of all else that is sent of its item, and keys are much alike. So a page's keys travel deflated.

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
)

const (
	// Keys of fewer bytes than leastSqueezed gain nothing.
	leastSqueezed = 200
	// Keys inflate to at most mostInflation times their bytes, so a reply's length still bounds its memory.
	mostInflation = 4
)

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

// Squeeze moves a page's keys into its Squeezed, if that is shorter, and returns the page. No key is empty or has a control character.
func (page *Tell) Squeeze() *Tell {
	var text []byte
	for _, list := range keyLists(page) {
		for _, key := range *list {
			text = append(append(text, key...), '\n')
		}
		text = append(text, '\t')
	}
	if len(text) < leastSqueezed {
		return page
	}
	var out bytes.Buffer
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(&out)
	_, _ = w.Write(text) // a buffer takes all
	_ = w.Close()
	if out.Len() < len(text) {
		page.Squeezed = append(out.Bytes(), make([]byte, max(0, len(text)/mostInflation+1-out.Len()))...)
		for _, list := range keyLists(page) {
			*list = nil
		}
	}
	return page
}

// Unsqueeze puts a page's keys back in their places, if they are no more than most bytes.
func (page *Tell) Unsqueeze(most int) error {
	if len(page.Squeezed) == 0 {
		return nil
	}
	r := inflaters.Get().(io.Reader)
	defer inflaters.Put(r)
	_ = r.(flate.Resetter).Reset(bytes.NewReader(page.Squeezed), nil) // it reads nothing yet
	most = min(most, mostInflation*len(page.Squeezed))
	text, err := io.ReadAll(io.LimitReader(r, int64(most)+1))
	if err != nil || len(text) > most || bytes.Count(text, []byte("\n")) > MaxFields {
		return ErrSqueezed
	}
	for _, list := range keyLists(page) {
		lines, rest, _ := bytes.Cut(text, []byte("\t"))
		for line := range bytes.Lines(lines) {
			*list = append(*list, slices.Clip(bytes.TrimSuffix(line, []byte("\n"))))
		}
		text = rest
	}
	page.Squeezed = nil
	return nil
}
