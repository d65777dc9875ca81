//go:build e2e

package accesslog

import (
	"os"
	"regexp"
	"testing"

	"github.com/fernway/treetop/internal/lab/cachetest"
)

func TestTheManualsLinesNeedNoFlag(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../../../docs/guide/caches.md")
	if err != nil {
		t.Fatal(err)
	}
	for name, start := range map[string]func(*cachetest.Cache, string){
		"nginx": func(cache *cachetest.Cache, log string) {
			cache.Start(string(regexp.MustCompile(`(?m)^log_format .*`).Find(manual)) + "access_log " + log + " treetop;")
		},
		"varnish": func(cache *cachetest.Cache, log string) {
			cache.Start("").Varnishncsa("-w", log, "-F", string(regexp.MustCompile(`(?m)^varnishncsa -F '(.*)'`).FindSubmatch(manual)[1]))
		},
		"squid": func(cache *cachetest.Cache, log string) {
			cache.Start(string(regexp.MustCompile(`(?m)^strip_query_terms .*`).Find(manual)) + "\naccess_log stdio:" + log + " squid\n")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cache := cachetest.New(t, name)
			log := cache.Dir + "/own.log"
			start(cache, log)
			cache.Log(log)
			get("/kept/a?v=1", 2)(visit{cache, t})
			got := countAll(t, Rules{Counters: Measures[:3]}, string(cache.Log(log)))
			if got.keys[cachetest.Host+"/kept/a?v=1"] != [6]uint64{2, 1, 1} || got.waits != nil {
				t.Errorf("got %+v", got)
			}
		})
	}
}
