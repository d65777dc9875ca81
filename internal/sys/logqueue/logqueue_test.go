package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineIsWrittenBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		w := New(&out)
		fmt.Fprintln(w, "a")
		fmt.Fprintln(w, "b")
		if out.String() != "a\nb\n" {
			t.Errorf("the log has %q", &out)
		}
	})
}

func TestABlockedLogIsWaitedForOnceAndCountsWhatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, out := io.Pipe()
		w, began, line := New(out), time.Now(), strings.Repeat("x", 1023)+"\n"
		kept := 1 + mostBytes/len(line)
		for range kept + 7 {
			fmt.Fprint(w, line)
		}
		if took := time.Since(began); took != patience {
			t.Errorf("the writer waited %v", took)
		}
		go func() {
			synctest.Wait()
			out.Close()
		}()
		text, _ := io.ReadAll(reader)
		if rest, ok := strings.CutPrefix(string(text), strings.Repeat(line, kept)); !ok || !strings.HasSuffix(rest, " lines=7\n") {
			t.Errorf("the log has %d bytes, and ends in %.100q", len(text), rest)
		}
	})
}
