package main

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnInterruptEndsAWaitForInput(t *testing.T) {
	for _, args := range [][]string{{"restore", "-", "--data", t.TempDir()}, {"roster", "-"}} {
		ctx, interrupt := context.WithCancel(t.Context())
		stdin, keyboard := io.Pipe()
		go func() {
			_, _ = keyboard.Write([]byte("n")) // returns once the command is reading
			time.AfterFunc(50*time.Millisecond, interrupt)
		}()
		limit := time.AfterFunc(10*time.Second, func() { keyboard.CloseWithError(io.ErrNoProgress) })
		var complaint strings.Builder
		root := newRootCommand()
		root.SetArgs(args)
		root.SetIn(stdin)
		root.SetErr(&complaint)
		if code := execute(ctx, root); code != exitFailure || !strings.Contains(complaint.String(), "canceled") {
			t.Errorf("%s ended with %d: %s", args[0], code, &complaint)
		}
		limit.Stop()
		keyboard.Close()
	}
}

func TestInputThatEndsJustBeforeAnInterruptIsNotWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for lag, want := range map[time.Duration]error{100 * time.Millisecond: context.Canceled, time.Second: nil} {
			ctx, interrupt := context.WithCancel(t.Context())
			timer := time.AfterFunc(lag, interrupt)
			root := newRootCommand()
			root.SetContext(ctx)
			root.SetIn(strings.NewReader("name,kbps\n"))
			if text, err := io.ReadAll(input(root)); !errors.Is(err, want) || string(text) != "name,kbps\n" {
				t.Errorf("with an interrupt after %v: %q, %v", lag, text, err)
			}
			timer.Stop()
		}
	})
}

func TestAFileThatIsNotRegularIsReadAsStandardInputIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, interrupt := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer interrupt()
		root := newRootCommand()
		root.SetContext(ctx)
		if _, err := readInput(root, os.DevNull); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it ended with %v", err)
		}
	})
}
