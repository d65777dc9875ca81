package mirror

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestChunksGiveBackTheirBytesOrNoneThatAreDamaged(t *testing.T) {
	t.Parallel()
	data := make([]byte, 2*chunkBytes+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var stream []byte
	w := newChunkWriter(func(chunk []byte) error {
		stream = append(stream, chunk...)
		return nil
	})
	for part := range slices.Chunk(data, 70_001) {
		_, _ = w.Write(part)
	}
	if err := w.upToDate(); err != nil {
		t.Fatal(err)
	}
	read := func(stream []byte) (got []byte, upToDate bool) {
		got, _ = io.ReadAll(&chunkReader{from: bytes.NewReader(stream), upToDate: func() { upToDate = true }})
		return got, upToDate
	}
	if got, upToDate := read(stream); !bytes.Equal(got, data) || !upToDate {
		t.Errorf("got %d bytes of %d; up to date: %v", len(got), len(data), upToDate)
	}
	for _, at := range []int{0, 2, 3, 4, chunkHead, chunkBytes + 20, len(stream) - chunkHead - 1} {
		damaged := slices.Clone(stream)
		damaged[at] ^= 4
		if got, upToDate := read(damaged); len(got) == len(data) || !bytes.HasPrefix(data, got) || upToDate {
			t.Errorf("damage at %d gave %d bytes; up to date: %v", at, len(got), upToDate)
		}
	}
}
