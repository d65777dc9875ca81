//go:build e2e

package console

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/ship/cache"
	"github.com/fernway/treetop/internal/ship/cache/squid"
)

// Three real caches serve their shops, until a till at hull starts to retry a call that fails, with a new signature each time.
// The manual's three commands must find the shop, the object and the start, and so must a browser.
func TestWorkingAnIncident(t *testing.T) {
	t.Parallel()
	const failing, retries = "/error/stock", 40
	counters := "--counters=requests,bytes_saved,misses,bytes_missed,errors_4xx,errors_5xx"
	shops, args := []string{"hull", "ripon", "york"}, []string{counters, "--hour=1m"}
	fleet := launchtest.Start(t, launch.Spec{Names: shops, Regions: slices.Repeat([]string{"north"}, 3), Links: launch.NoLinks, BranchArgs: args, CoordinatorArgs: args})
	caches := map[string]*cachetest.Cache{}
	get := func(shop, path string) {
		if _, _, err := caches[shop].Send(caches[shop].Request(http.MethodGet, cachetest.Host, path)); err != nil {
			t.Fatal(err)
		}
	}
	for i, program := range []string{"nginx", "squid", "varnish"} {
		sendPast(t, fleet.Branches[i].URL, cachetest.Host+"/kept/a")
		cache := cachetest.New(t, program)
		cache.Run(launchtest.Binary(t), "ship", counters, "--server", fleet.Branches[i].URL, "--data", cache.Dir+"/outbox", cache.Spool)
		cachetest.Eventually(t, func() error {
			if info, err := os.Stat(cache.Spool); err != nil || info.Size() == 0 {
				return fmt.Errorf("the shipper has not made the spool: %v", err)
			}
			return os.Chmod(cache.Spool, 0o666) // for Squid's user
		})
		caches[shops[i]] = cache.Start("")
		if program == "squid" {
			keepComparing(t, cache)
		}
		for _, path := range []string{"/kept/a", "/kept/a", "/absent/b", "/error/c"} {
			get(shops[i], path)
		}
	}
	began := nextStep()
	time.Sleep(time.Until(began))
	for sent := 0; sent < retries || caches["hull"].Origin.Sent()[failing] < 2*cachetest.ObjectBytes; sent++ {
		get("hull", fmt.Sprint(failing, "?sig=", sent))
	}
	failures, ended := client.Count(caches["hull"].Origin.Fetches()[failing]), nextStep()

	manual, err := os.ReadFile("../../../docs/guide/asking.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(manual), "## An incident")
	recipe := strings.Split(strings.TrimSpace(strings.TrimPrefix(strings.Split(section, "```")[1], "sh")), "\n")
	if len(recipe) != 3 {
		t.Fatalf("the recipe is %q", recipe)
	}
	run := func(command string, answer any) error {
		out, err := exec.CommandContext(t.Context(), launchtest.Binary(t), append(strings.Fields(command)[1:], "--server", fleet.CoordinatorURLs[0], "--output", "json")...).Output()
		if len(out) == 0 {
			return fmt.Errorf("%s: %w", command, err)
		}
		return json.Unmarshal(out, answer)
	}
	cachetest.Eventually(t, func() error {
		var traffic client.Traffic
		var top client.Answer
		var history client.History
		if err := run(recipe[0], &traffic); err != nil {
			return err
		}
		all, shop := traffic.Total.Counters, traffic.Groups[0].Name
		if traffic.Status != client.Exact || shop != "hull" || all["errors_5xx"].Lower != failures+3 || all["requests"].Lower != 6 {
			return fmt.Errorf("after %d failures the traffic is %+v", failures, traffic)
		}
		// The caches have also refused some probes as they started.
		if err := run(recipe[0]+" --prefix "+cachetest.Host+"/absent/b", &traffic); err != nil || traffic.Total.Counters["errors_4xx"].Lower != 3 {
			return fmt.Errorf("three 404s are counted as %+v: %v", traffic.Total, err)
		}
		if err := run(recipe[1], &top); err != nil || len(top.Items) == 0 || top.Items[0].Key != cachetest.Host+failing {
			return fmt.Errorf("the top keys are %+v: %v", top.Items, err)
		}
		if top.Items[0].Before.Lower != 0 || top.Items[1].Before.Lower != cachetest.ObjectBytes {
			return fmt.Errorf("only the first key is new: %+v", top.Items)
		}
		if err := run(strings.Replace(recipe[2], "shop.example/api/stock", top.Items[0].Key, 1), &history); err != nil {
			return err
		}
		first := slices.IndexFunc(history.Points, func(p client.Point) bool { return p.Lower["bytes_missed"] > 0 })
		if first < 1 || !history.Points[first].Since.Equal(began) {
			return fmt.Errorf("it began at %v, and the history is %+v", began, history)
		}
		return nil
	})

	b := openTab(t)
	b.open(fleet.CoordinatorURLs[0] + "/?view=fleet")
	b.see("#list-title", "3 branches")
	b.choose("#fleet-colour", "link_share")
	b.see("#branches tbody tr", fmt.Sprintf(" %d", failures+1))
	b.click(`#map [title^="hull"]`)
	b.see("#ranking tbody tr", "/kept/a") // no one signed URL stands out
	b.eval(`document.querySelector("[name=group]").value = "path"`)
	b.choose("[name=sort]", "rise")
	// An hour ago is 60 of this fleet's, of which it keeps no steps.
	b.eval(fmt.Sprintf(`Object.assign(document.querySelector("[name=since]"), {value: %q}).oninput()`, began.UTC().Format(time.RFC3339)))
	// With no end, the earlier window would grow into the incident.
	b.eval(fmt.Sprintf(`document.querySelector("[name=until]").value = %q`, ended.UTC().Format(time.RFC3339)))
	b.ask("compare", ended.Sub(began).String())
	b.see("#ranking-title", "by rise in bytes missed")
	b.see("#ranking tbody tr", failing)
	b.see("#ranking tbody tr", "0 B new")
	b.photograph("rise")
	b.click("#ranking tbody a")
	b.see("#item-body", "hull north")
	seeStart := func(chart string) {
		b.eval(fmt.Sprintf(`document.querySelector('%s button[value="5m"]').click()`, chart))
		b.await(fmt.Sprintf(`document.querySelectorAll("%[1]s .column .known").length > 0 && document.querySelector("%[1]s .column:has(.known)").ariaLabel.match(/:\d\d(:\d\d)? /)[0]`, chart),
			strings.TrimSuffix(began.Format(":04:05"), ":00")+" ")
	}
	seeStart("#item-body")
	b.click("#item-body p a")
	b.see("#ranking tbody tr", "?sig=")
	seeStart("#over-time")
	b.photograph("incident")
	b.click("#ranking tbody a")
	b.see("#item-key", "?sig=0") // the calls tie, so the first leads
	b.see("#item-body .history", "The tallest is")
	seeStart("#item-body")

	// The overview has the failing path with its status, and leads by its shop to the server that gives it.
	b.open(fleet.CoordinatorURLs[0] + "/?period=15m")
	b.await(`document.querySelector(".errors .ranking tbody tr")?.textContent`, fmt.Sprintf("503/%s%s%d", cachetest.Host, failing, failures))
	b.photograph("errors")
	b.click(".errors .sources a")
	b.see("#ranking-scope", "name=hull")
	b.click(`#other-spaces a[href*="of=origin"]`)
	b.see("#ranking-title", "origins by errors 5xx")
	b.click("#ranking tbody a")
	b.see("#ranking tbody tr", "/503/")
}

// keepComparing does the keeper's work, without which Squid's shipper is never caught up once it has read a line.
func keepComparing(t *testing.T, c *cachetest.Cache) {
	cachetest.Eventually(t, func() error { return squid.Ask(t.Context(), c.Spool, c.Address, false) })
	var running sync.WaitGroup
	running.Go(func() {
		squid.New(cache.Machine{}, "").Witness(t.Context(), c.Spool, time.Second, slog.New(slog.DiscardHandler))
	})
	t.Cleanup(running.Wait)
}

// sendPast gives a new branch one miss of a key, a little over an hour ago.
func sendPast(t *testing.T, url, key string) {
	c, err := client.New(client.Config{Servers: []string{url}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	batch := client.NewLogBatch(time.Minute, "requests", "bytes_saved", "misses", "bytes_missed")
	err = batch.AddLine(time.Now().Add(-65*time.Minute), key, 1, 0, 1, cachetest.ObjectBytes)
	if err == nil {
		_, err = c.Deliver(t.Context(), client.Delivery{Producer: "past", Number: 1, Batch: batch})
	}
	if err != nil {
		t.Fatal(err)
	}
}
