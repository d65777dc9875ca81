package wire

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/klauspost/compress/flate"
	"google.golang.org/protobuf/proto"
)

func TestKeysComeBackToTheirPlacesFromUnderHalfTheirBytes(t *testing.T) {
	keys := func(format string, n int) (keys [][]byte) {
		for i := range n {
			keys = append(keys, fmt.Appendf(nil, format, i))
		}
		return keys
	}
	for _, want := range []*Tell{
		{Keys: keys("/img/autumn/%d.webp", 100)},
		{Keys: keys("/a/%d", 1), Listed: &Entries{Keys: keys("/vidéo/%d.mp4", 100)}},
		{Leaders: &Leaders{Keys: keys("/b/%d", 2), Entries: &Entries{Keys: keys(strings.Repeat("/c", 1000)+"%d", 9)}}},
	} {
		page := proto.CloneOf(want).Squeeze()
		size := proto.Size(page)
		if err := page.Unsqueeze(1 << 20); err != nil || !proto.Equal(page, want) || 2*size > proto.Size(want) {
			t.Errorf("%d bytes of %d give %v, %v", size, proto.Size(want), page, err)
		}
	}
}

func TestKeysThatInflateTooFarAreRefused(t *testing.T) {
	deflated := func(text string, padding int) []byte {
		var out bytes.Buffer
		w, _ := flate.NewWriter(&out, flate.BestCompression)
		_, _ = w.Write([]byte(text))
		_ = w.Close()
		return append(out.Bytes(), make([]byte, padding)...)
	}
	for name, squeezed := range map[string][]byte{
		"a bomb":              deflated(strings.Repeat("/a\n", 3000), 0),
		"more than was asked": deflated(strings.Repeat("/aaaaaaaaaaaaaa\n", 1<<16+1), 1<<19),
		"too many keys":       deflated(strings.Repeat("a\n", MaxFields+1), 1<<19),
		"cut short":           deflated("/a\n\t\t\t\t", 0)[:3],
	} {
		if err := (&Tell{Squeezed: squeezed}).Unsqueeze(1 << 20); !errors.Is(err, ErrSqueezed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
