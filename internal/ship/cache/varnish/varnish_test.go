package varnish

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/ship/spool"
)

// A step that leaves records is followed by a pause, in which a busy Varnish overwrites them.
func TestOnlyALoggerThatIsStoppingLeavesRecordsUnread(t *testing.T) {
	tools := t.TempDir()
	if err := os.WriteFile(filepath.Join(tools, "varnishncsa"), []byte("#!/bin/sh\ncat >/dev/null\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", tools+":"+os.Getenv("PATH"))
	r := &ring{memory: make([]byte, wordsAt), segmentSize: chunkSize / 4}
	r.dialect = dialect{headSize: 8, tagBegin: 1, tagEnd: 2, tagLink: 3, tagLog: 4, tagTime: 5, needs: map[uint32][]string{1: anyText, 2: anyText, 4: anyText}}
	binary.NativeEndian.PutUint32(r.memory[firstWordsAt+8:], 1<<31) // as a step starts, Varnish is in its first segment
	head := r.requestHead()
	batch := slices.Concat(r.record(head, r.tagBegin, "req 1 rxreq"), r.record(head, r.tagLog, strings.Repeat("x", 60_000)), r.record(head, r.tagEnd, ""))
	for len(r.memory) < 3*chunkSize {
		r.memory = binary.NativeEndian.AppendUint32(r.memory, tagBatch<<24)
		r.memory = append(binary.NativeEndian.AppendUint32(r.memory, uint32(len(batch))), batch...)
	}
	end := int64(len(r.memory)-wordsAt) / 4
	r.memory = binary.NativeEndian.AppendUint32(r.memory, endWord)

	for _, stopping := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "varnish.spool")
		_, err := spool.Keep(path, 1<<20)
		out, unopened := spool.OpenLogger(path)
		if err != nil || unopened != nil {
			t.Fatal(err, unopened)
		}
		ctx, stop := context.WithCancel(t.Context())
		if stopping {
			stop()
		}
		c := copier{Config: Config{Spool: path}, ring: r, out: out, cursor: newCursor(r, 0)}
		if err := c.save(spool.LoggerNote{}); err != nil {
			t.Fatal(err)
		}
		if err := c.copy(ctx, false); err != nil || c.cursor.place < end != stopping {
			t.Errorf("with stopping=%t, it read to %d of %d (%v)", stopping, c.cursor.place, end, err)
		}
		stop()
		out.Close()
	}
}
