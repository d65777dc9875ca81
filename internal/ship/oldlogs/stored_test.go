package oldlogs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

func TestALogThatIsRotatedAfterTheSurveyIsNotTakenForTheSame(t *testing.T) {
	log := func(key string) (text []byte) {
		for second := range 60 {
			text = fmt.Appendf(text, "192.0.2.1 - - [14/Nov/2023:22:13:%02d +0000] \"GET %s HTTP/1.1\" 200 2\n", second, key)
		}
		return text
	}
	for name, rotate := range map[string]func(path string) error{
		"renamed": func(path string) error {
			return errors.Join(os.Rename(path, path+".1"), os.WriteFile(path, log("/a"), 0o600))
		},
		"emptied":           func(path string) error { return os.Truncate(path, 0) },
		"cut":               func(path string) error { return os.Truncate(path, 2000) },
		"emptied, and full": func(path string) error { return os.WriteFile(path, log("/b"), 0o600) },
	} {
		path, rules := filepath.Join(t.TempDir(), "access.log"), accesslog.Rules{Counters: []string{"requests"}}
		if err := os.WriteFile(path, log("/a"), 0o600); err != nil {
			t.Fatal(err)
		}
		files, err := survey(t.Context(), []string{path}, rules, new(spill)) // which has no room
		if err := errors.Join(err, rotate(path)); err != nil {
			t.Fatal(err)
		}
		err = merge(t.Context(), files, rules, func(*file, *line) error { return nil }, func(int64) {})
		if err == nil || !strings.Contains(err.Error(), "was rotated") {
			t.Errorf("%s: %v", name, err)
		}
		files[0].lag = 3600
		if _, err := (&importer{Config: Config{Rules: rules}}).findLateLines(t.Context(), files, 1); err == nil {
			t.Errorf("%s: the search for late lines passes over it", name)
		}
	}
}

func TestACopyOfAnOldLogKeepsALastLineWithNoNewline(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.log")
	for age, want := range map[time.Duration]bool{time.Minute: true, 48 * time.Hour: false} {
		line := fmt.Sprintf("192.0.2.1 - - [%s] \"GET /a HTTP/1.1\" 200 2", time.Now().Add(-age).Format("02/Jan/2006:15:04:05 -0700"))
		if err := os.WriteFile(path, []byte(line+"\n"+line), 0o600); err != nil {
			t.Fatal(err)
		}
		f, err := newFile(path)
		if err != nil {
			t.Fatal(err)
		}
		f.stored.isLive, f.stored.isGuess = true, true // as for another user's file
		err = readWhole(t.Context(), []*file{f}, accesslog.Rules{Counters: []string{"requests"}}, new(spill))
		if err != nil || f.endsInPiece != want || (f.length == f.size) == want {
			t.Errorf("of lines from %v ago it takes %d of %d bytes: %v", age, f.length, f.size, err)
		}
	}
}
