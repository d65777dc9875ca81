package oldlogs

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

func TestALayoutThatIsUnclearAnywhereIsRefusedBeforeAnyLineCounts(t *testing.T) {
	t.Parallel()
	const line = `192.0.2.1 - - [10/Dec/2026:10:53:20 +0000] "GET /a HTTP/1.1" 200 10`
	clear := strings.Repeat(line+"\n", 2*chunkBytes/len(line))
	path := filepath.Join(t.TempDir(), "access.log")
	if err := os.WriteFile(path, []byte(clear+strings.Repeat(line+" shop.example\n", 3)), 0o600); err != nil {
		t.Fatal(err)
	}
	rules := accesslog.Rules{Counters: []string{"requests"}}
	if _, err := survey(t.Context(), []string{path}, rules, new(spill)); !errors.Is(err, accesslog.ErrUnclear) {
		t.Errorf("with no flag, the error is %v", err)
	}
	rules.LogFormats = []string{`$remote_addr - - [$time_local] "$request" $status $body_bytes_sent $host`}
	if _, err := survey(t.Context(), []string{path}, rules, new(spill)); err != nil {
		t.Error(err)
	}
}
