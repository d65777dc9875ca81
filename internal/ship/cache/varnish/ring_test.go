package varnish

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/ship/spool"
)

func TestAStartAtTheRingsEndParsesNothingBeforeIt(t *testing.T) {
	r := &ring{memory: make([]byte, wordsAt), segmentSize: 1 << 20, dialect: dialect{headSize: 8}}
	for _, word := range []uint32{tagBatch << 24, 8, 0xffff, 0} { // a batch whose record overruns it
		r.memory = binary.NativeEndian.AppendUint32(r.memory, word)
	}
	end := int64(len(r.memory)-wordsAt) / 4
	r.memory = binary.NativeEndian.AppendUint32(r.memory, endWord)
	binary.NativeEndian.PutUint32(r.memory[firstWordsAt+8:], 1<<31) // its second segment is unused
	path := filepath.Join(t.TempDir(), "varnish.spool")
	_, err := spool.Keep(path, 1<<20)
	out, unopened := spool.OpenLogger(path)
	if err != nil || unopened != nil {
		t.Fatal(err, unopened)
	}
	defer out.Close()
	c := copier{ring: r, out: out}
	if err := c.moveAfter(0); err != nil || c.note.Place != end {
		t.Errorf("it starts at %d of %d (%v)", c.note.Place, end, err)
	}
}

func TestARingOfAnUnknownLayoutIsALoss(t *testing.T) {
	c := copier{Config: Config{Spool: filepath.Join(t.TempDir(), "varnish.spool"), Name: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	folder := filepath.Join(c.Name, ringFolder)
	nameOwner(t, folder, os.Getpid())
	if err := os.WriteFile(filepath.Join(folder, ringPrefix+"1"), append([]byte("VSLHEAD9"), make([]byte, 4096)...), 0o600); err != nil {
		t.Fatal(err)
	}
	err := c.run(t.Context())
	if header, _ := os.ReadFile(c.Spool); !errors.Is(err, errUnknownLayout) || !bytes.Contains(header, []byte(`"cause":"run"`)) {
		t.Errorf("it left %.200s (%v)", header, err)
	}
}
