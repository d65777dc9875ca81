package varnish

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// noProcess is beyond the greatest process id of Linux.
const noProcess = 1 << 23

func nameOwner(t *testing.T, folder string, pid int) {
	t.Helper()
	if err := errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(folder+"/_.index", fmt.Append(nil, "# ", pid, " 1\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
}

func TestAWorkerOutOfSightIsDeadOnlyIfItLogsNothing(t *testing.T) {
	for _, logs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := &ring{path: filepath.Join(t.TempDir(), ringFolder, "log"), memory: make([]byte, wordsAt+64), segmentSize: 2}
			r.headSize = 8
			nameOwner(t, filepath.Dir(r.path), noProcess)
			put := func(at int, word uint32) { binary.NativeEndian.PutUint32(r.memory[at:], word) }
			put(firstWordsAt+8, 1<<31) // Varnish is in its first segment
			put(wordsAt, endWord)
			var w workerWatch
			if w.isDead(r) {
				t.Error("it is dead before a ping was due")
			}
			if logs {
				put(wordsAt, 1<<24)
				put(wordsAt+8, endWord)
			}
			for range 2 {
				time.Sleep(time.Minute)
				if w.isDead(r) == logs {
					t.Errorf("it logs: %t, and is taken for %+v", logs, w)
				}
			}
		})
	}
}
