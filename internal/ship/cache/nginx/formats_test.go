package nginx

import (
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/ship/cache"
)

func TestTheFormatsOfALog(t *testing.T) {
	dir := t.TempDir()
	n := nginxStart{settings: dir + "/nginx.conf", prefixes: []string{dir}}
	if err := cache.WriteFile(n.settings, `http {
		log_format a escape=json '$host\t' "\"$request\""; log_format b '$uri';
		access_log a.log a buffer=1k; server { location / { access_log a.log; access_log b.log b; } } }`); err != nil {
		t.Fatal(err)
	}
	both := []string{"$host\t\"$request\"", combinedFormat}
	for log, want := range map[string][]string{"a.log": both, "a.log.2.gz": both, "b.log-20270109": {"$uri"}, "c.log": nil} {
		if got := n.formatsOf(dir + "/" + log); !slices.Equal(got, want) {
			t.Errorf("%s has the formats %q", log, got)
		}
	}
}
