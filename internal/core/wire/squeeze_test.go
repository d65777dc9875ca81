package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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
		return slices.SortedFunc(slices.Values(keys), bytes.Compare)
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
		out := bytes.NewBuffer([]byte{0})
		w, _ := flate.NewWriter(out, flate.BestCompression)
		_, _ = w.Write([]byte(text))
		_ = w.Close()
		return append(out.Bytes(), make([]byte, padding)...)
	}
	repeated := func(key string, n int) string {
		return string(binary.AppendUvarint(nil, uint64(n))) + strings.Repeat("\x00"+key+"\n", n) + "\x00\x00\x00"
	}
	if err := (&Tell{Squeezed: deflated(repeated("/a", 3), 0)}).Unsqueeze(1 << 20); err != nil {
		t.Fatal(err)
	}
	for name, squeezed := range map[string][]byte{
		"a bomb":                  deflated(repeated("/a", 3000), 0),
		"more than was asked":     deflated(repeated("/aaaaaaaaaaaaaa", 1<<16+1), 1<<19),
		"too many keys":           deflated(repeated("a", MaxFields+1), 1<<19),
		"cut short":               deflated(repeated("/a", 1), 0)[:4],
		"a bomb of shared starts": deflated("\x64\x00"+strings.Repeat("a", 100)+"\n"+strings.Repeat("\x64\n", 99)+"\x00\x00\x00", 200),
		"a start of nothing":      deflated("\x01\x01a\n\x00\x00\x00", 0),
		"too few digits":          deflated(repeated("\x00\x08", 1), 0),
	} {
		if err := (&Tell{Squeezed: squeezed}).Unsqueeze(1 << 20); !errors.Is(err, ErrSqueezed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestHashesInKeysTakeFourBitsADigit(t *testing.T) {
	r, want := rand.New(rand.NewPCG(1, 2)), &Tell{}
	for i := range 1000 {
		format := []string{"/img/%016x%016x.webp", "/a/%016X-%016X", "/%016x/é/%016X"}[i%3]
		want.Keys = append(want.Keys, fmt.Appendf(nil, format, r.Uint64(), r.Uint64()))
	}
	want.Keys = append(want.Keys, []byte(strings.Repeat("0a", 300)+"AB"), []byte("1234567"), []byte("12345678"))
	page := proto.CloneOf(want).Squeeze()
	slices.SortFunc(want.Keys, bytes.Compare)
	if size, err := proto.Size(page), page.Unsqueeze(1<<20); err != nil || !proto.Equal(page, want) || size > 18*len(want.Keys) {
		t.Errorf("%d bytes give %v, %v", size, page, err)
	}
}
