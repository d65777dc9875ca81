package oldlogs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
	}
}
