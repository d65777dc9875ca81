package ship

import (
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func (w *world) expectNotInOutbox(texts ...string) {
	w.t.Helper()
	paths, err := entriesOf(w.config.Dir)
	w.must(err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		w.must(err)
		for _, text := range texts {
			if strings.Contains(string(data), text) {
				w.t.Errorf("%s has %q", filepath.Base(path), text)
			}
		}
	}
}

func TestOnlyTheWaitingLinesOfADeletedFileAreAGap(t *testing.T) {
	t.Parallel()
	for _, isRunning := range []bool{true, false} {
		w := newWorld(t)
		w.serveUnlabelled("/deleted", 5)
		w.expectWait(0)
		w.rotate(".1")
		w.serveUnlabelled("/kept", 5)
		w.expectWait(0)
		w.remove(".1")
		if isRunning {
			w.expectError(w.poll(), "--log-format")
			if len(w.gaps()) != 1 || w.ship.reader.hasDeletedHeld() {
				t.Errorf("it has the gaps %v, and the deleted file open: %t", w.gaps(), w.ship.reader.hasDeletedHeld())
			}
		}
		w.declare()
		w.expectGap("lines that waited")
		delete(w.want, "shop.example/deleted")
		w.expectCounted()
	}
}

// That release copied the lines, with a filler for each dropped value, and went on in the log.
func TestLinesThatAnEarlierReleaseCopiedStillCount(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.Rules.DropParams = []string{"token"}
	w.serveSigned()
	w.expectWait(0)
	w.kill()
	copied, path := strings.ReplaceAll(w.content(""), "secret", "\x7f\x7f\x7f\x7f\x7f\x7f"), filepath.Join(w.config.Dir, heldFile)
	st, err := loadState(w.config.Dir)
	w.must(err)
	st.Position.Held = heldLines{To: int64(len(copied)), Sum: crc32.ChecksumIEEE([]byte(copied))}
	w.must(saveState(w.config.Dir, st))
	w.must(os.WriteFile(path, []byte(copied), 0o600))
	w.serveUnlabelled("/later", 3)
	w.expectWait(0)
	w.declare()
	w.expectExact()
	if _, err := os.Stat(path); err == nil {
		t.Error("the outbox still has the copy")
	}
}

// After copytruncate, each day's lines have had the same inode and offset.
func TestWaitingLinesCountOnceThroughCopiesAndTruncations(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for _, day := range []string{"3", "2", "1"} {
		w.serveUnlabelled("/day"+day, 5)
		w.expectError(w.poll(), "--log-format")
		w.put("."+day, w.content(""))
		w.truncate()
		w.expectError(w.poll(), "--log-format")
	}
	w.declare()
	w.must(w.poll())
	w.expectCounted()
}

func TestWaitingLinesAreNotReadFromALogThatHasFilledAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serveForwarded("a.example", 1)
	w.expectError(w.poll(), "--log-format")
	w.expectError(w.poll(), "--log-format")
	w.put(".1", w.content(""))
	w.truncate()
	w.write(strings.ReplaceAll(w.lines("/b", 10), " cache=", ` "10.0.0.18" cache=`))
	w.must(w.poll())
	w.expectCounted()
}

func TestWaitingLinesAreFoundInTheFolderThatRotationMovesThemTo(t *testing.T) {
	t.Parallel()
	for _, isCompressed := range []bool{false, true} {
		w := newWorld(t)
		old := filepath.Join(t.TempDir(), "access.log")
		for _, day := range []string{".2", ".1"} {
			w.serveUnlabelled("/day"+day, 5)
			w.expectWait(0)
			text := w.content("")
			w.must(os.Rename(w.config.Log, old+day))
			w.reopen()
			if isCompressed {
				w.must(errors.Join(os.WriteFile(old+day+".gz", []byte(pack(text)), 0o600), os.Remove(old+day)))
			}
			w.expectWait(0)
		}
		w.declare()
		w.expectExact()
	}
}
