package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

// trialLog writes a log in which /big has the most bytes and /small?v=1 the most requests. Each line ends with its suffix.
func trialLog(t *testing.T, big, small, last string) string {
	line := func(second int, url string, size int, suffix string) string {
		return fmt.Sprintf(`192.0.2.1 - - [17/May/2015:10:05:%02d +0000] "GET %s HTTP/1.1" 200 %d "-" "curl"%s`+"\n", second, url, size, suffix)
	}
	text := line(0, "/big", 9000, big)
	for i := range 30 {
		text += line(1+i, "/small?v=1", 10, small)
	}
	path := t.TempDir() + "/access.log"
	if err := os.WriteFile(path, []byte(text+last), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestTryRanksByWhatALogGives(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ big, small, last, flags, want string }{
		"a stock log":    {want: "exact by bytes: /big 9000 /small?v=1 300, 0 written off"},
		"a cache status": {big: " cache=MISS", small: " cache=HIT", want: "exact by bytes_saved: /small?v=1 300, 0 written off"},
		"a counter":      {flags: "--by requests --drop-query -k 1", want: "exact by requests: /small 30, 0 written off"},
		"a damaged line": {last: "192.0.2.1 - - [17/May/2015:10:06:00 +0000] \"GET /to\x00\x00\n", want: "incomplete by bytes: /big 9000 /small?v=1 300, 0 written off"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			code, stdout, stderr := runAsking(t.Context(), append(strings.Fields("try --once -o json "+c.flags), trialLog(t, c.big, c.small, c.last))...)
			var a client.Answer
			if err := json.Unmarshal([]byte(stdout), &a); code != map[client.Status]int{client.Incomplete: 3}[a.Status] || err != nil {
				t.Fatalf("exit %d, %v: %s", code, err, stderr)
			}
			got := fmt.Sprintf("%s by %s:", a.Status, a.By)
			for _, item := range a.Items {
				got += fmt.Sprintf(" %s %d", item.Key, item.Lower)
			}
			if got := fmt.Sprintf("%s, %d written off", got, len(a.WrittenOff)); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestTryNamesWhatIsWrong(t *testing.T) {
	t.Parallel()
	for want, args := range map[string][]string{
		"no such file":    {t.TempDir() + "/absent.log"},
		"is not a file":   {t.TempDir()},
		"bytes, requests": {"--by", "misses", trialLog(t, "", "", "")},
	} {
		if code, _, stderr := runAsking(t.Context(), append([]string{"try", "--once"}, args...)...); code == 0 || !strings.Contains(stderr, want) {
			t.Errorf("%v: exit %d and %q, want %q", args, code, stderr, want)
		}
	}
}

func TestAnInterruptedTryGivesOnlyTheReason(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithCancelCause(t.Context())
	stop(errors.New("interrupted"))
	if code, _, stderr := runAsking(ctx, "try", "--once", trialLog(t, "", "", "")); code == 0 || stderr != "treetop: interrupted\n" {
		t.Errorf("exit %d and %q", code, stderr)
	}
}

func TestTryAnswersUntilItIsStoppedAndLeavesNothing(t *testing.T) {
	log, temporary := trialLog(t, "", "", ""), t.TempDir()
	t.Setenv("TMPDIR", temporary)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	said, stderr := io.Pipe()
	root, code := newRootCommand(), make(chan int, 1)
	root.SetOut(io.Discard)
	root.SetErr(stderr)
	root.SetArgs([]string{"try", "--listen", anyLocalPort, log})
	go func() {
		code <- execute(ctx, root)
		stderr.Close()
	}()
	answer := ""
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if advice := regexp.MustCompile(`treetop (top .*)`).FindStringSubmatch(lines.Text()); advice != nil {
			_, answer, _ = runAsking(ctx, strings.Fields(advice[1])...)
			stop()
		}
	}
	left, err := os.ReadDir(temporary)
	if code := <-code; code != 0 || !strings.Contains(answer, "/big") || len(left) > 0 || err != nil {
		t.Errorf("exit %d, with %v left (%v), after this answer:\n%s", code, left, err, answer)
	}
}
